package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// The extents of a run start in one block of RunBlockBytes, and have their deadlines in one interval.
	RunBlockBytes = 256 << 10
	// A merged extent has its last byte's deadline, so the interval is how late the first byte may expire.
	MaxRunInterval     = 2 * time.Second
	RunLifetimeDivisor = 100
	// maxCoarseRunInterval replaces MaxRunInterval in coarse merging, except for a buffer's first extent, whose deadline cuts the stream.
	maxCoarseRunInterval = 15 * time.Minute
	// MinRunExtentCount is the length of the shortest run that is merged.
	MinRunExtentCount = 4
)

// Merge replaces extents by the entry's body, which has the same bytes from Offset on.
type Merge struct {
	Offset    uint64
	IsInbound bool `cbor:",omitempty"`
}

// MergeScope says which runs are worth a merge.
type MergeScope struct {
	// MaxExtentBytes exceeds the mean size of a run's extents.
	MaxExtentBytes uint64
	// IsCoarse includes writes that were far apart.
	IsCoarse bool
}

// GetBuffer returns the buffer of one direction.
func (s *Stream) GetBuffer(isInbound bool) *Buffer {
	if isInbound {
		return &s.In.Buffer
	}
	return &s.Out.Buffer
}

// FindMergeableRun returns the first run that ends above start and at or below end, or nil. The run holds the bytes
// from offset on.
func (s *Stream) FindMergeableRun(isInbound bool, start, end uint64, scope MergeScope) (run []Extent, offset uint64) {
	buffer := s.GetBuffer(isInbound)
	fineInterval := fleet.Time(max(min(s.Spec.Lifetime/RunLifetimeDivisor, MaxRunInterval), 1))
	interval := fineInterval
	if scope.IsCoarse {
		interval *= max(fleet.Time(min(s.Spec.Lifetime/RunLifetimeDivisor, maxCoarseRunInterval))/fineInterval, 1)
	}
	extents, first := buffer.Extents[:buffer.CountExtentsThrough(end)], buffer.CountExtentsThrough(start)
	sharesFirstInterval := func(index int, length fleet.Time) bool {
		return extents[index].Deadline/length == extents[0].Deadline/length
	}
	continuesRun := func(index int) bool {
		return index > 0 && index < len(extents) && extents[index].Offset/RunBlockBytes == extents[index-1].Offset/RunBlockBytes &&
			extents[index].Deadline/interval == extents[index-1].Deadline/interval &&
			sharesFirstInterval(index, fineInterval) == sharesFirstInterval(index-1, fineInterval) &&
			sharesFirstInterval(index, 1) == sharesFirstInterval(index-1, 1) // The first extent's deadline is the stream's, so it must not move.
	}
	for continuesRun(first) {
		first--
	}
	for last := first; last < len(extents); last++ {
		if continuesRun(last + 1) {
			continue
		}
		// In a run that can still grow, an extent is rewritten only with as many new bytes, so a byte is rewritten a logarithmic number of times.
		isLast := last == len(extents)-1
		for isLast && first < last && extents[first].End-extents[first].Offset > extents[last].End-extents[first].End {
			first++
		}
		run = extents[first : last+1]
		if len(run) >= MinRunExtentCount && extents[last].End-run[0].Offset < uint64(len(run))*scope.MaxExtentBytes {
			return run, buffer.GetExtentStart(first)
		}
		first = last + 1
	}
	return nil, 0
}

// GetExtentStart returns the first offset that is read from the extent at index.
func (b *Buffer) GetExtentStart(index int) uint64 {
	if index == 0 {
		return b.Start
	}
	return b.Extents[index-1].End
}
