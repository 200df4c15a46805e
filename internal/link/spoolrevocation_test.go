package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestNothingArrivesAfterAConfirmedRevocation(t *testing.T) {
	const number = 2
	for name, isLost := range map[string]func(frame []byte) bool{
		"fade":                func([]byte) bool { return true },
		"loss of full frames": func(frame []byte) bool { return len(frame) > 500 },
	} {
		p := newConnectedPair(t)
		p.routeFrame = func(sender *side, frame []byte) []time.Duration {
			if p.scheduler.Now() < 6*time.Second && isLost(frame) {
				return nil
			}
			return deliverOnce(sender, frame)
		}
		p.ground.store.OpenStream(number, 1, fleet.PriorityNormal, 1000)
		p.scheduler.RunFor(500 * time.Millisecond)
		p.ground.store.UpdateStream(number, func(stream *linktest.Stream) {
			if stream.Report.IsCut = true; len(p.groundLink.ListSpools(number)) != 1 {
				t.Errorf("%s: the reply to the cancellation lists no station", name)
			}
		})
		p.waitUntil(10*time.Second, "the confirmation", func() bool { return len(p.groundLink.ListSpools(number)) == 0 })
		receivedBytes := p.space.store.ReceivedBytes
		if p.scheduler.RunFor(10 * time.Second); p.space.store.ReceivedBytes != receivedBytes || name == "fade" && receivedBytes != 0 {
			t.Errorf("%s: %d bytes were on board at the confirmation, and %d later", name, receivedBytes, p.space.store.ReceivedBytes)
		}
	}
}
