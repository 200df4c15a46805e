package connect

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// waitForUnsavedBytes returns once the drain would find an unsaved connection, or after testTimeout.
func (f *fixture) waitForUnsavedBytes() {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, unsaved, _ := f.session.readRelayProgress(drain{}); len(unsaved) > 0 {
			break
		}
	}
}

func TestCloseReportsUnsavedHTTPUpload(t *testing.T) {
	f := startFixture(t)
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	requireValue(io.WriteString(local, "PUT http://sat-001/a HTTP/1.1\r\nHost: sat-001\r\nContent-Length: 100\r\n\r\nstart"))
	remote := requireValue(f.listener.Accept())
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	requireValue(http.ReadRequest(bufio.NewReader(remote)))
	for _, server := range f.servers {
		_ = server.Close()
	}
	requireValue(io.WriteString(local, "unsaved"))
	f.waitForUnsavedBytes()
	f.session.drainTimeout = 0
	if err := f.session.Close(); !errors.Is(err, ErrUnsavedBytes) || !strings.Contains(err.Error(), remote.LocalAddr().String()) {
		t.Fatalf("Close = %v, expected ErrUnsavedBytes for %s", err, remote.LocalAddr())
	}
}

func TestCloseReportsADialThatIsRefusedMeanwhile(t *testing.T) {
	f := startFixture(t)
	f.isUplinkDown.Store(true)
	_ = f.listener.Close()
	requireValue(io.WriteString(f.dialListener(f.session.GetListeners().Forwards[0].ListenAddress), "command"))
	f.waitForUnsavedBytes()
	go func() {
		for !f.session.isDraining.Load() {
			time.Sleep(time.Millisecond)
		}
		f.isUplinkDown.Store(false)
	}()
	if err := f.session.Close(); !errors.Is(err, ErrUnsavedBytes) || !strings.Contains(err.Error(), "sat-001:80") {
		t.Fatalf("Close = %v, expected ErrUnsavedBytes for sat-001:80", err)
	}
}
