package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestContinuedUplinkOnlyUploadDeliversItsEnd(t *testing.T) {
	first := pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}
	f := newFixture(t, 1, earlierPass, first)
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4.5e6)
	f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9)
	f.runUntil(15)
	f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) { stream.Report.End = custody.EndFIN })
	f.plan = newFixture(t, 1, earlierPass, first, pass{"gs-2", 30, 56, uplinkBPS, 0, 10, 0}).plan
	f.runUntil(57)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 4.5e6, 4.5e6)
	if end := f.spaceStore.Streams[upload].PeerReport.End; end != custody.EndFIN {
		t.Errorf("End on board is %d, expected EndFIN", end)
	}
}
