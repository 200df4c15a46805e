// Package pacer runs one end of a hop on a node's loop, and builds its
// frames so that the radio's queue is short but never empty.
package pacer

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

const (
	// A saturated link is refilled in batches of this much airtime.
	batchTime = 18 * time.Millisecond
	// Batches that were lost on the way count as backlog until a later one arrives. So
	// one frame is sent regardless, once the queue should have been empty for this long.
	backlogTimeout = 100 * time.Millisecond
	// A refill goes to the modem in messages of about this size, so that the radio need not wait until all of it is built.
	maxMessageBytes = 252 << 10
	// One turn of the loop builds at most this many, so that a late refill delays no acknowledgement or disk read.
	maxMessageCount = 32
	// The next turn follows after turnGap.
	turnGap = 10 * time.Microsecond
)

// Endpoint is a source of frames with its modem.
type Endpoint interface {
	// Advance does what is due. It returns the rate at which frames may be sent now, and when to call it again.
	Advance(now time.Duration) (rate airtime.Rate, deadline time.Duration)
	// AppendFrame appends the frame that will follow backlogBytes, if there is anything to send.
	AppendFrame(now time.Duration, buffer []byte, backlogBytes int) []byte
	// GetSendDeadline returns when AppendFrame will have a frame although nothing else has happened.
	GetSendDeadline() time.Duration
	IsInteractive(now time.Duration) bool
	GetBacklog() int
	SendFrames(batch radio.Batch)
}

// Pacer drives one endpoint. It is used on the loop.
type Pacer struct {
	loop       loop.Loop
	endpoint   Endpoint
	timer      loop.Timer
	rate       airtime.Rate
	refillAt   time.Duration
	lastSentAt time.Duration
	depth      queueDepth
	// scratch is reused for each message.
	scratch radio.Batch
	// isBehind says that the last turn reached maxMessageCount.
	isBehind, isStopped bool
}

// New returns a pacer that waits for ScheduleRun.
func New(nodeLoop loop.Loop, endpoint Endpoint) *Pacer {
	p := &Pacer{loop: nodeLoop, endpoint: endpoint}
	p.timer = nodeLoop.NewTimer(p.runEndpoint)
	return p
}

// ScheduleRun follows any input to the endpoint.
func (p *Pacer) ScheduleRun() {
	if !p.isStopped {
		p.timer.Reset(0)
	}
}

// Stop ends the pacer for good.
func (p *Pacer) Stop() {
	p.isStopped = true
	p.timer.Stop()
}

func (p *Pacer) runEndpoint() {
	now := p.loop.Now()
	rate, deadline := p.endpoint.Advance(now)
	if p.isBehind = false; rate != p.rate {
		p.rate, p.refillAt = rate, 0
	}
	if rate > 0 && now >= p.refillAt && p.fillQueue(now) {
		_, deadline = p.endpoint.Advance(now)
	}
	if rate > 0 {
		deadline = min(deadline, cmp.Or(p.refillAt, p.endpoint.GetSendDeadline()))
	}
	if p.isBehind {
		p.timer.Reset(turnGap)
	} else if deadline != airtime.Never {
		p.timer.Reset(max(deadline-now, time.Millisecond))
	}
}

// fillQueue reports whether it sent a frame. It sets refillAt or isBehind, unless the endpoint has no more frames.
func (p *Pacer) fillQueue(now time.Duration) bool {
	if p.refillAt != 0 {
		p.depth.observeDelay(now - p.refillAt)
		p.refillAt = 0
	}
	p.depth.isInteractive, p.depth.isFast = p.endpoint.IsInteractive(now), p.rate >= minFastRate
	targetBytes, backlog := max(p.rate.CountBytes(p.depth.advanceDepth(now)), 1), p.endpoint.GetBacklog()
	targetBytes = min(targetBytes, radio.ComputeQueueLimit(uint64(p.rate))*7/8)
	if now > p.lastSentAt+p.rate.ComputeTime(backlog)+backlogTimeout {
		backlog = min(backlog, targetBytes-1)
	}
	initialBacklog, isDrained := backlog, false
	for count := 0; count < maxMessageCount && backlog < targetBytes && !isDrained; count++ {
		backlog, isDrained = p.sendMessage(now, backlog, targetBytes)
	}
	if backlog >= targetBytes {
		// All links of a node refill at multiples of batchTime, and so share one wakeup.
		p.refillAt = (now + batchTime + p.rate.ComputeTime(backlog-targetBytes)).Truncate(batchTime)
	} else if !isDrained {
		p.isBehind = true
	}
	return backlog > initialBacklog
}

// sendMessage returns the backlog after one message, and whether the endpoint has no more frames.
func (p *Pacer) sendMessage(now time.Duration, backlog, targetBytes int) (_ int, isDrained bool) {
	batch := p.scratch[:0]
	for backlog < targetBytes && len(batch) < maxMessageBytes && !isDrained {
		lengthBefore := len(batch)
		batch = batch.BuildFrame(func(buffer []byte) []byte { return p.endpoint.AppendFrame(now, buffer, backlog) })
		backlog, isDrained = backlog+max(len(batch)-lengthBefore-radio.LengthBytes, 0), len(batch) == lengthBefore
	}
	if len(batch) >= maxMessageBytes { // New memory costs less than a copy into it.
		p.scratch = make(radio.Batch, 0, maxMessageBytes+2*fleet.MaxFrameBytes)
	} else {
		p.scratch, batch = batch, slices.Clone(batch)
	}
	if len(batch) > 0 {
		p.lastSentAt = now
		p.endpoint.SendFrames(batch)
	}
	return backlog, isDrained
}
