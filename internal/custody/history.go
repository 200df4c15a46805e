package custody

import (
	"cmp"

	"github.com/google/btree"

	"passvpn/internal/fleet"
)

// MaxHistoryCount limits a shard's finished streams, and likewise its events.
// The customer that has the most loses its oldest, so none can erase another's.
const MaxHistoryCount = 16384

// history indexes the finished streams by customer and age.
type history struct {
	streams *btree.BTreeG[*Stream]
	counts  map[fleet.CustomerID]int
}

func newHistory() history {
	return history{
		streams: btree.NewG(treeDegree, func(a, b *Stream) bool {
			return cmp.Or(cmp.Compare(a.Spec.Customer, b.Spec.Customer), cmp.Compare(a.EndedAt, b.EndedAt), compareStreams(a, b)) < 0
		}),
		counts: map[fleet.CustomerID]int{},
	}
}

func (h *history) updateMembership(stream *Stream, sign int) {
	h.counts[stream.Spec.Customer] += sign
	if sign > 0 {
		h.streams.ReplaceOrInsert(stream)
	} else {
		h.streams.Delete(stream)
	}
}

func (m *Machine) trimHistory() {
	for m.history.streams.Len() > MaxHistoryCount {
		var oldest *Stream
		customer := findLargestCustomer(m.history.counts, func(count int) int { return count })
		m.history.streams.AscendGreaterOrEqual(&Stream{Spec: Spec{Customer: customer}}, func(stream *Stream) bool {
			oldest = stream
			return false
		})
		m.deleteStream(oldest)
	}
}

func findLargestCustomer[T any](values map[fleet.CustomerID]T, getSize func(T) int) (largest fleet.CustomerID) {
	largestSize := -1
	for customer, value := range values {
		if size := getSize(value); size > largestSize || size == largestSize && customer < largest {
			largest, largestSize = customer, size
		}
	}
	return largest
}
