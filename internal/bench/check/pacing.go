package check

import (
	"iter"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// pacingStepSeconds is the resolution with which the writes of paced pushes are compared with a link's capacity.
const pacingStepSeconds = 1.0

func (r *row) isPacedPush() bool { return r.RateBPS > 0 && !r.isPull() && !r.isDatagram() }

// countWrittenBytes returns the bytes that a paced push had written at time, less those that were cut.
func (r *row) countWrittenBytes(time float64) int64 {
	if time < r.firstByteAt || time >= min(r.clientResetAt, findUplinkBacklog(r).end) {
		return r.delivered.getValueAt(time)
	}
	return r.countDueBytes(time - r.firstByteAt)
}

// countDueBytes returns the bytes that a paced push has written seconds after its first write.
func (r *row) countDueBytes(seconds float64) int64 {
	writeBytes := float64(history.GetWriteBytes(r.Traffic))
	return int64(min(float64(r.Bytes), writeBytes*(1+math.Floor(seconds*float64(r.RateBPS)/8/writeBytes))))
}

// findWriteTime returns when a paced push was due to write the byte at offset.
func (r *row) findWriteTime(offset int64) float64 {
	return r.firstByteAt + history.GetWriteDelay(r.Traffic, offset-offset%history.GetWriteBytes(r.Traffic))
}

func (r *row) hasSmallWrites() bool {
	return r.isPacedPush() && r.WriteBytes > 0 && r.WriteBytes <= operationBytes
}

// iterateWaits yields the gaps of counter, a count of the row's uplink bytes, in which its next byte had been written.
func (r *row) iterateWaits(counter series, windows intervalSet) iter.Seq[interval] {
	return func(yield func(interval) bool) {
		for gap := range counter.iterateGaps(windows) {
			if r.isPacedPush() {
				writtenAt := r.findWriteTime(counter.getValueAt(gap.start))
				// A shorter gap may hide updates that were not sampled.
				if gap.getLength() < 2*history.GetSampleInterval(r.Traffic) && writtenAt > gap.start-backlogTailSeconds {
					continue
				}
				gap.start = max(gap.start, writtenAt)
			}
			if gap.getLength() > 0 && !yield(gap) {
				return
			}
		}
	}
}

// computePacedCapacity returns the bytes of paced pushes that an ideal uplink would have carried during windows.
func (s *spacecraft) computePacedCapacity(windows intervalSet) (total float64) {
	sumBytes := func(count func(*row) int64) (sum float64) {
		for _, row := range s.pacedRows {
			sum += float64(count(row))
		}
		return sum
	}
	for _, window := range windows {
		initialBytes := sumBytes(func(row *row) int64 { return row.delivered.getValueAt(window.start) })
		carriedBytes := initialBytes
		for step := (interval{end: window.start}); step.end < window.end; {
			step = interval{step.end, min(window.end, step.end+max(pacingStepSeconds, window.getLength()/maxProbeCount))}
			writtenBytes := sumBytes(func(row *row) int64 { return row.countWrittenBytes(step.end) })
			carriedBytes = max(carriedBytes, min(writtenBytes, carriedBytes+s.computeCapacity(uplink, intervalSet{step})))
		}
		total += carriedBytes - initialBytes
	}
	return total
}
