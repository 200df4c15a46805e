package connect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestIdleSessionStartsAHandshakeAfterARestore(t *testing.T) {
	f := startFixture(t)
	device := f.session.config.Profile.DeviceAddress
	requireValue(f.cluster.NewClient(apitest.Engineer).Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: 7, LifetimeSeconds: 2}, strings.NewReader("x")))
	f.waitForNotice("expired") // The session follows the events.
	hasSession := func(server *tunnel.Server) bool { return server.HasActiveSession(device, testTimeout) }
	waitForSession := func() {
		t.Helper()
		for deadline := time.Now().Add(testTimeout); !slices.ContainsFunc(f.servers, hasSession); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("no gateway has a session with %s after %s", device, testTimeout)
			}
		}
	}
	waitForSession()
	for _, server := range f.servers {
		server.Disconnect(device)
	}
	records := f.cluster.Registry.Load().Records
	records.Recovery.RestoredAt = f.cluster.Now()
	f.cluster.SetRecords(records)
	f.waitForNotice("restored")
	waitForSession()
}
