package channel

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

const (
	// A rate in bit/s times a duration in nanoseconds is a whole number of nanobits.
	nanobitsPerByte = 8 * int64(time.Second)
	maxBatchBytes   = 256 << 10
)

// source is one sender's part of a transmitter.
type source struct {
	link        *link // nil for the spacecraft.
	rateBPS     uint64
	queuedBytes int
	// lastSentAt marks the last batch, which arrived at lastArrival.
	lastSentAt  time.Duration
	lastArrival fleet.Time
}

type queuedBatch struct {
	source *source
	batch  radio.Batch
}

// transmitter serializes frames in order of arrival, each at its source's rate.
// It computes their times arithmetically, so a late timer costs no airtime.
type transmitter struct {
	queue []queuedBatch
	// sentNanobits of the first frame had been transmitted at updatedAt.
	sentNanobits int64
	updatedAt    fleet.Time
}

// enqueueBatch requires updatedAt to be the present.
func (t *transmitter) enqueueBatch(sender *source, frames radio.Frames) (isAccepted bool) {
	sender.lastSentAt, sender.lastArrival = frames.SentAt, t.updatedAt
	if sender.rateBPS == 0 || sender.queuedBytes >= radio.ComputeQueueLimit(sender.rateBPS) {
		return false
	}
	t.queue = append(t.queue, queuedBatch{sender, frames.Batch})
	sender.queuedBytes += frames.Batch.CountBytes()
	return true
}

// setRate discards the sender's frames if radio.IsQueueStale says so, and returns their length.
func (t *transmitter) setRate(sender *source, rateBPS uint64) (discardedBytes int) {
	isStale := radio.IsQueueStale(sender.rateBPS, rateBPS)
	if sender.rateBPS = rateBPS; !isStale || sender.queuedBytes == 0 {
		return 0
	}
	if t.queue[0].source == sender {
		t.sentNanobits = 0
	}
	t.queue = slices.DeleteFunc(t.queue, func(queued queuedBatch) bool { return queued.source == sender })
	discardedBytes, sender.queuedBytes = sender.queuedBytes, 0
	return discardedBytes
}

func (t *transmitter) buildReport(sender *source) radio.BacklogReport {
	report := radio.BacklogReport{SentAt: sender.lastSentAt, Elapsed: t.updatedAt.Sub(sender.lastArrival), Bytes: sender.queuedBytes}
	if len(t.queue) > 0 && t.queue[0].source == sender {
		report.Bytes -= int(t.sentNanobits / nanobitsPerByte)
	}
	return report
}

// getNextFrameEnd returns the time at which the first frame's last bit leaves.
func (t *transmitter) getNextFrameEnd() fleet.Time {
	if len(t.queue) == 0 {
		return plan.MaxTime
	}
	frame, _ := t.queue[0].batch.CutFrame()
	remainingNanobits, rateBPS := int64(len(frame))*nanobitsPerByte-t.sentNanobits, int64(t.queue[0].source.rateBPS)
	return t.updatedAt.Add(time.Duration((max(0, remainingNanobits) + rateBPS - 1) / rateBPS))
}

// transmitUntil calls emit, with a batch of one frame, for each frame that ends by until.
func (t *transmitter) transmitUntil(until fleet.Time, emit func(sender *source, frame radio.Batch, end fleet.Time)) {
	for len(t.queue) > 0 {
		head, end := &t.queue[0], t.getNextFrameEnd()
		t.sentNanobits += int64(min(end, until)-t.updatedAt) * int64(head.source.rateBPS)
		if end > until {
			break
		}
		frame, rest := head.batch.CutFrame()
		t.updatedAt, t.sentNanobits = end, t.sentNanobits-int64(len(frame))*nanobitsPerByte
		head.source.queuedBytes -= len(frame)
		emit(head.source, head.batch[:len(head.batch)-len(rest)], end)
		if head.batch = rest; len(rest) == 0 {
			*head, t.queue = queuedBatch{}, t.queue[1:]
		}
	}
	if t.updatedAt = until; len(t.queue) == 0 {
		t.sentNanobits = 0
	}
}

// propagation is one direction of a link: fades, then delay.
type propagation struct {
	deliveredAt fleet.Time
	inFlight    []delayedFrame
	isFaded     bool
	sampledAt   fleet.Time
	totals      Totals
}

type delayedFrame struct {
	arrival fleet.Time
	frame   radio.Batch
}

// addFrame takes a frame whose transmission at rateBPS ended at end. Fades are
// a two-state Markov process in continuous time, sampled at the end of each frame.
func (p *propagation) addFrame(frame radio.Batch, end fleet.Time, rateBPS uint64, state linkState, random *rand.Rand) {
	if state.loss > 0 {
		probability := state.loss
		if state.burstFrames > 0 {
			meanFadeSeconds := state.burstFrames * 8 * fleet.MaxFrameBytes / float64(rateBPS)
			correlation := math.Exp(-end.Sub(p.sampledAt).Seconds() / (meanFadeSeconds * (1 - state.loss)))
			if probability *= 1 - correlation; p.isFaded {
				probability += correlation
			}
		}
		p.isFaded, p.sampledAt = random.Float64() < probability, end
	}
	frameBytes := len(frame) - radio.LengthBytes
	p.totals.FrameCount++
	p.totals.TransmittedBytes += frameBytes
	p.totals.LastFrameTime = end.ToTime()
	if state.loss > 0 && p.isFaded {
		p.totals.LostBytes += frameBytes
		return
	}
	p.inFlight = append(p.inFlight, delayedFrame{end.Add(state.delay), frame})
}

func (p *propagation) getNextArrival() fleet.Time {
	if len(p.inFlight) == 0 {
		return plan.MaxTime
	}
	return p.inFlight[0].arrival
}

func (p *propagation) getNextDelivery() fleet.Time {
	return max(p.getNextArrival(), findNextMultiple(p.deliveredAt, busyDeliveryInterval))
}

// appendArrivals moves up to maxBatchBytes of arrived frames to parts, which
// must not be empty. Frames that are adjacent in memory share a part, so none is copied.
func (p *propagation) appendArrivals(parts [][]byte, now fleet.Time) [][]byte {
	for byteCount := 0; byteCount < maxBatchBytes && p.getNextArrival() <= now; {
		frame, last := p.inFlight[0].frame, parts[len(parts)-1]
		p.inFlight[0], p.inFlight = delayedFrame{}, p.inFlight[1:]
		byteCount += len(frame)
		if len(last) < cap(last) && &last[:len(last)+1][len(last)] == &frame[0] {
			parts[len(parts)-1] = last[:len(last)+len(frame)]
		} else {
			parts = append(parts, frame)
		}
	}
	return parts
}

func (p *propagation) discardFrames() {
	for _, discarded := range p.inFlight {
		p.totals.LostBytes += discarded.frame.CountBytes()
	}
	p.inFlight = nil
}
