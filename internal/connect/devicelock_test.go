package connect

import (
	"errors"
	"testing"
)

func TestSecondSessionOfADeviceIsRefusedUntilTheFirstIsClosed(t *testing.T) {
	f := startFixture(t)
	config := Config{Profile: f.session.config.Profile}
	if _, err := Start(config); !errors.Is(err, ErrDeviceInUse) {
		t.Fatalf("Start = %v, expected %v", err, ErrDeviceInUse)
	}
	local, remote := f.openConnection()
	transferText(t, local, remote, "request")
	_ = f.session.Close()
	_ = requireValue(Start(config)).Close()
}
