package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

// A slow client has each TCP segment committed by itself, and every extent costs memory.
// The leader therefore rewrites each run of small extents as one (journal/backlog-memory.md).

// A stream that was merged is likely to save as many extents again. Its array gets room for up to maxSpareExtentCount.
const maxSpareExtentCount = 20

// IterateUsage yields what each customer holds in each queue, read-only and in no order.
func (m *Machine) IterateUsage(yield func(fleet.CustomerID, *admission.Usage) bool) {
	for _, queue := range m.queues.Iterate {
		prefetch.LoadObject(&queue.usage)
	}
	for _, queue := range m.queues.Iterate {
		queue.usage.PrefetchAll()
	}
	for _, queue := range m.queues.Iterate {
		for _, usage := range queue.usage.Iterate {
			prefetch.LoadObject(usage)
		}
	}
	for _, queue := range m.queues.Iterate {
		for customer, usage := range queue.usage.Iterate {
			if !yield(customer, usage) {
				return
			}
		}
	}
}

// mergeExtents replaces the extents that merged covers. It reports false if they have been freed.
func mergeExtents(b *custody.Buffer, merged custody.Extent, result *custody.Result) bool {
	first, end := b.CountExtentsThrough(merged.Offset), b.CountExtentsThrough(merged.End)
	if first == end || b.GetExtentStart(first) < merged.Offset || b.Extents[end-1].End != merged.End {
		return false
	}
	for _, extent := range b.Extents[first:end] {
		merged.Deadline, result.FreedBodies = max(merged.Deadline, extent.Deadline), append(result.FreedBodies, extent.Index)
	}
	extents := make([]custody.Extent, 0, len(b.Extents)-(end-first)+1+min(end-first, maxSpareExtentCount))
	b.Extents = append(append(append(extents, b.Extents[:first]...), merged), b.Extents[end:]...)
	return true
}
