package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLiveStreamIsNotReleasedWhileAPassHasNoUplink(t *testing.T) {
	const number, byteCount = 2, 100
	p := newConnectedPair(t)
	p.groundLink.config.IsStagingEnabled = false
	p.rates.Send, p.contacts[0].Rates.Send = 0, 0
	p.ground.store.OpenStream(number, 1, fleet.PriorityNormal, byteCount)
	if p.scheduler.RunFor(5 * time.Second); p.ground.store.Streams[number].SendLimit != 0 {
		t.Errorf("SendLimit is %d without an uplink, expected 0", p.ground.store.Streams[number].SendLimit)
	}
	p.rates.Send, p.contacts[0].Rates.Send = testRateBPS, testRateBPS
	p.waitUntil(5*time.Second, "the uplink", func() bool { return p.space.store.ReceivedBytes == byteCount })
}
