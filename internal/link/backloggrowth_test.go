package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBacklogThatGrowsInAGapCausesNoWorkAndIsSentInTheNextPass(t *testing.T) {
	const number, writeCount, writeBytes = 2, 20, 100
	p, workCount := newConnectedPair(t), 0
	p.ground.store.OpenStream(number, 1, fleet.PriorityNormal, writeBytes)
	p.waitUntilDrained(time.Minute)
	p.setCarrier(0, 0, 0)
	p.scheduler.RunFor(time.Second)
	p.ground.store.AppendBytes(number, writeBytes)
	p.ground.store.Subscribe(func(number uint64) {
		workCount++
		p.groundLink.refreshStream(number)
	}, func() {})
	for range writeCount {
		p.ground.store.AppendBytes(number, writeBytes)
	}
	if workCount != 0 {
		t.Errorf("%d writes without a contact notified the link %d times", writeCount, workCount)
	}
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.waitUntilDrained(time.Minute)
	p.ground.store.AppendBytes(number, writeBytes)
	p.ground.store.AppendBytes(number, writeBytes)
	if p.waitUntilDrained(time.Minute); p.space.store.ReceivedBytes != (writeCount+4)*writeBytes {
		t.Errorf("the spacecraft has %d bytes, expected %d", p.space.store.ReceivedBytes, (writeCount+4)*writeBytes)
	}
}
