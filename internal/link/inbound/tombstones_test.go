package inbound

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

func TestOpeningOfAClosedStreamIsAnsweredOnlyInALaterEpoch(t *testing.T) {
	closed := NewTombstones()
	closed.RecordCloses(fleet.Fence{Term: 1}, &chunk.Content{Reports: []custody.Report{{Number: 2, IsClosed: true}}})
	for epoch := range uint64(2) {
		opening := chunk.Content{Reports: []custody.Report{{Number: 2, Spec: &custody.Spec{}}}}
		closed.FilterStaged(fleet.Fence{Epoch: epoch, Term: 1}, &opening, func(*Stream) {})
		if len(opening.Reports) != int(epoch) || epoch > 0 && opening.Reports[0].Spec != nil {
			t.Errorf("in epoch %d the reports are %+v, expected %d without a spec", epoch, opening.Reports, epoch)
		}
	}
}
