package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
)

func TestNewLeaderUsesAReceiveOnlyPassButNoOldReport(t *testing.T) {
	const number, byteCount = 3, 100_000
	p := newConnectedPair(t)
	builder := p.spaceLink.channel.startSegment()
	builder.addReport(custody.Report{Number: number, Saved: 1})
	stale := p.spaceLink.channel.sealSegment(p.getTime(), hop.LaneControl, builder, nil)
	p.space.store.OpenStream(number, 1, fleet.PriorityNormal, byteCount)
	p.waitUntilDrained(5 * time.Second)
	p.setCarrier(0, 0, 0)
	p.scheduler.RunFor(time.Minute)
	p.changeLeader(6)
	p.setCarrier(2, 0, testRateBPS)
	p.groundLink.ReceiveSegment(p.getTime(), bytes.Clone(stale))
	if p.scheduler.RunFor(20 * time.Millisecond); p.ground.store.Streams[number].PeerReport.Saved != byteCount {
		t.Error("the new leader saved a report that is older than a committed one")
	}
	p.space.store.AppendBytes(number, byteCount)
	p.space.store.OpenStream(number+2, 1, fleet.PriorityNormal, byteCount)
	p.waitUntil(5*time.Second, "the downlink", func() bool { return p.ground.store.ReceivedBytes == 3*byteCount })
}
