package deploy

import (
	"bytes"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestRestoreKeepsTheMembershipForAnOverride(t *testing.T) {
	path := t.TempDir()
	directory, err := initializeExample(t, path, "", "")
	requireSuccess(t, err)
	expected := wire.Encode(control.ExtractRecordedMembership(&directory.Records))
	for _, gateways := range [][]GatewayEntry{{{fleet.Gateway{Name: "new"}, "192.0.2.99"}}, nil} {
		requireSuccess(t, directory.RestoreBackup("", gateways))
		directory, err = OpenDirectory(path)
		requireSuccess(t, err)
		if actual, err := directory.ReadMembership(); err != nil || !bytes.Equal(wire.Encode(actual), expected) {
			t.Fatalf("the membership is %+v (%v), expected the one from before the restores", actual, err)
		}
	}
	directory.Records.Version++
	if actual, err := directory.ReadMembership(); err != nil || actual != nil {
		t.Errorf("the membership for later, suspended records is %+v (%v), expected none", actual, err)
	}
}
