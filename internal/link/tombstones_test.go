package link

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOpeningOfAClosedStreamIsAnsweredOnlyInALaterEpoch(t *testing.T) {
	closed := tombstones{isClosed: map[uint64]bool{}}
	closed.recordCloses(fleet.Fence{Term: 1}, &content{reports: []custody.Report{{Number: 2, IsClosed: true}}})
	for epoch := range uint64(2) {
		opening := content{reports: []custody.Report{{Number: 2, Spec: &custody.Spec{}}}}
		closed.filterStaged(fleet.Fence{Epoch: epoch, Term: 1}, &opening, func(*inboundStream) {})
		if len(opening.reports) != int(epoch) || epoch > 0 && opening.reports[0].Spec != nil {
			t.Errorf("in epoch %d the reports are %+v, expected %d without a spec", epoch, opening.reports, epoch)
		}
	}
}
