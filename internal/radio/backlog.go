package radio

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const maxUnreportedCount = 4096

// BacklogReport is the state of a transmit queue, Elapsed after the arrival of the batch marked SentAt.
type BacklogReport struct {
	SentAt, Elapsed time.Duration
	Bytes           int
}

// BacklogEstimator predicts the bytes that a batch sent now will find in a
// remote transmit queue. It drains a model of the queue at the link rate, and
// replays the batches in flight on top of each report, so the report's delay
// does not cause oscillation. The zero value has rate 0.
type BacklogEstimator struct {
	rateBPS   uint64
	updatedAt time.Duration
	bytes     float64
	// batches holds the last reported batch and all later ones.
	batches []sentBatch
}

type sentBatch struct {
	sentAt    time.Duration
	byteCount int
}

// GetBacklog returns the estimate in bytes.
func (e *BacklogEstimator) GetBacklog(now time.Duration) int {
	e.drainQueue(now)
	return int(math.Ceil(e.bytes))
}

// SetRate sets the rate in bit/s at which the queue drains from now on.
func (e *BacklogEstimator) SetRate(now time.Duration, rateBPS uint64) {
	e.drainQueue(now)
	e.rateBPS = rateBPS
}

// AddBatch records a batch, and returns the unique SentAt with which to mark it.
func (e *BacklogEstimator) AddBatch(now time.Duration, byteCount int) (sentAt time.Duration) {
	e.drainQueue(now)
	e.bytes += float64(byteCount)
	sentAt = now
	if count := len(e.batches); count > 0 {
		sentAt = max(now, e.batches[count-1].sentAt+1)
		e.batches = e.batches[max(0, count+1-maxUnreportedCount):]
	}
	e.batches = append(e.batches, sentBatch{sentAt, byteCount})
	return sentAt
}

// ApplyReport corrects the estimate. It returns false if the report is invalid or names no recorded batch.
func (e *BacklogEstimator) ApplyReport(now time.Duration, report BacklogReport) bool {
	index, isFound := slices.BinarySearchFunc(e.batches, report.SentAt, func(batch sentBatch, sentAt time.Duration) int {
		return cmp.Compare(batch.sentAt, sentAt)
	})
	if !isFound || report.Elapsed < 0 || report.Bytes < 0 || report.Bytes > math.MaxInt32 {
		return false
	}
	e.batches = e.batches[index:]
	e.updatedAt, e.bytes = report.SentAt+min(report.Elapsed, now-report.SentAt), float64(report.Bytes)
	for _, batch := range e.batches[1:] {
		e.drainQueue(batch.sentAt)
		e.bytes += float64(batch.byteCount)
	}
	return true
}

func (e *BacklogEstimator) drainQueue(until time.Duration) {
	if until > e.updatedAt {
		e.bytes = max(0, e.bytes-(until-e.updatedAt).Seconds()*float64(e.rateBPS)/8)
		e.updatedAt = until
	}
}

// ComputeQueueLimit returns the bytes at which a transmit queue refuses batches: one second at rateBPS, from 16 frames to 64 MiB.
func ComputeQueueLimit(rateBPS uint64) int {
	return int(min(max(rateBPS/8, 16*fleet.MaxFrameBytes), 64<<20))
}

// IsQueueStale reports whether a radio must discard its queue at a change of rate. Frames that were
// queued for a far higher rate would hold up the hop's acknowledgements for seconds or minutes.
func IsQueueStale(previousBPS, rateBPS uint64) bool {
	const maxSlowdown = 16
	return rateBPS == 0 || rateBPS < previousBPS/maxSlowdown
}
