package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

// A report without bytes would connect to the payload, whose idle timeout would then fail the upload.
func TestLastSegmentDoesNotOpenAnUploadWhoseOpeningWasLost(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 22, uplinkBPS, 0, 10, 0}, buildPass("gs-2", 32, 60))
	f.addFade("gs-1", 13.5, 16)
	f.runUntil(4)
	f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 5e5)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1e6)
	f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) { stream.Report.End = custody.EndFIN })
	f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9) // It leaves no time for a repeat.
	f.runUntil(31)
	if f.spaceStore.Streams[upload] != nil {
		t.Errorf("the upload is open on board with %v durable bytes, expected no stream", f.countDurableBytes(upload))
	}
	f.runUntil(60)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 1e6, 1e6)
}
