package link

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// BenchmarkListDeparted has a pass that transmitted every stream of a full gateway, and heard no acknowledgement.
func BenchmarkListDeparted(b *testing.B) {
	s := &stager{outbox: &outbox{cursors: map[uint64]*cursor{}}}
	for number := range uint64(admission.DefaultGatewayStreamLimit) {
		s.outbox.cursors[number] = &cursor{view: &custody.LinkStream{}, departed: 1, next: 1}
	}
	for b.Loop() {
		if count := len(s.listUnprotected().Positions); count == 0 {
			b.Fatal("listUnprotected returned no stream")
		}
	}
}
