package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Data segments are not the session's, so they do not disprove the hint.
func TestStaleHintBesideADownloadCostsAtMostOneHandshake(t *testing.T) {
	const byteCount = 100_000
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, byteCount)
	p.groundLink.ReceiveFrame(p.getTime(), bytes.Clone(noSessionHint))
	if p.scheduler.RunFor(time.Second); p.ground.counters.Sessions > 2 || !p.groundLink.GetStatus().IsConfirmed || p.ground.store.ReceivedBytes != byteCount {
		t.Errorf("%d bytes arrived in %d sessions, and the status is %+v; expected %d in at most 2", p.ground.store.ReceivedBytes, p.ground.counters.Sessions, p.groundLink.GetStatus(), byteCount)
	}
}
