package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

// The End waits for the two-way pass because of the known issue parity-6.
func TestUploadFinishedInAnUplinkOnlyPassDeliversItsBytesAndThenItsEnd(t *testing.T) {
	first := pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}
	later := []pass{earlierPass, first, {"gs-2", 30, 56, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 70, 80)}
	f := newFixture(t, 1, earlierPass, first)
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4.5e6)
	f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9)
	f.runUntil(15)
	f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) { stream.Report.End = custody.EndFIN })
	f.plan = newFixture(t, 1, later...).plan
	f.runUntil(57)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 4.5e6, 4.5e6)
	f.runUntil(75)
	if end := f.spaceStore.Streams[upload].PeerReport.End; end != custody.EndFIN {
		t.Errorf("End on board is %d, expected EndFIN", end)
	}
}

// The repair waits for the two-way pass because of the known issue parity-3.
func TestTwoWayPassRepairsAFadeThatAContinuedUploadSkipped(t *testing.T) {
	for name, test := range map[string]struct {
		applied conditions
		start   float64
	}{
		"overlap":   {defaultConditions, 24},
		"handover":  {defaultConditions, 26},
		"gap, live": {conditionsWithoutStaging, 40},
	} {
		f := newFixtureWithConditions(t, 1, test.applied, earlierPass,
			pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}, pass{"gs-2", test.start, test.start + 30, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 90, 120))
		f.addFade("gs-1", 14, 16)
		f.runUntil(11)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 5e6)
		f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) {
			stream.StageableUntil, stream.Report.End = toTime(10_000), custody.EndFIN
		})
		f.runUntil(121)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload), 5e6, 5e6)
	}
}
