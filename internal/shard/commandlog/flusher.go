package commandlog

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

const (
	maxWaitingBytes        = 1 << 20
	commitDelaySampleCount = 64
	// An entry costs each replica as much as 50 small writes. So a node earns credit for one flush in each
	// flushInterval, and saves it for up to flushBurstTime. Without credit, commands join until there is some.
	flushInterval  = 5 * time.Millisecond
	flushBurstTime = 100 * time.Millisecond
)

// Flusher proposes the batches of all of a node's logs together, so that they share messages and an fsync.
// It does so as soon as it has credit, or after a delay if all of their commands may wait.
type Flusher struct {
	// Counter is required for Options.IsCounted.
	Counter *replication.Counter

	loop     loop.Loop
	maxDelay time.Duration
	timer    loop.Timer
	// logs lists those with unsent batches.
	logs         []*Log
	waitingBytes int
	isDue        bool
	commitDelay  time.Duration
	// unappliedCount counts the proposed commands of all logs. The flush credit is spent up to spentUntil.
	unappliedCount int
	spentUntil     time.Duration

	scratch []byte
	decoder decoder
}

// NewFlusher returns a flusher that delays commands with Options.MayWait by up to maxDelay.
func NewFlusher(target loop.Loop, maxDelay time.Duration) *Flusher {
	flusher := &Flusher{loop: target, maxDelay: maxDelay}
	flusher.timer = target.NewTimer(flusher.Flush)
	return flusher
}

func (f *Flusher) scheduleFlush(payloadBytes int, mayWait bool) {
	switch f.waitingBytes += payloadBytes; {
	case f.waitingBytes >= maxWaitingBytes:
		f.timer.Reset(0)
	case f.isDue, mayWait && f.timer.IsArmed():
	case mayWait:
		f.armAtMultiple(f.maxDelay)
	case f.spentUntil > f.loop.Now()+flushBurstTime:
		f.armAtMultiple(flushInterval)
	default:
		f.timer.Reset(0)
	}
	f.isDue = f.isDue || !mayWait || f.waitingBytes >= maxWaitingBytes
}

// armAtMultiple aligns the delayed flushes of all of a node's loops, so that they share messages and an fsync too.
func (f *Flusher) armAtMultiple(interval time.Duration) {
	f.timer.Reset(interval - f.loop.Now()%interval)
}

// EndDeferral has the commands with Options.MayWait flushed as soon as any other would be.
func (f *Flusher) EndDeferral() {
	if len(f.logs) > 0 {
		f.scheduleFlush(0, false)
	}
}

// Flush proposes all waiting commands now.
func (f *Flusher) Flush() {
	// A single command is free, because a client that waits for each commit gains nothing from a delay.
	if now := f.loop.Now(); f.unappliedCount > 1 {
		f.spentUntil = min(max(f.spentUntil, now), now+flushBurstTime) + flushInterval
	}
	for _, log := range f.logs {
		log.proposeUnsent()
	}
	f.logs, f.waitingBytes, f.isDue = f.logs[:0], 0, false
	f.timer.Stop()
}

// GetCommitDelay returns how much longer than their log's shortest commit recent commands took, on average.
func (f *Flusher) GetCommitDelay() time.Duration { return f.commitDelay }

func (f *Flusher) addCommitDelay(delay time.Duration, commandCount int) {
	f.commitDelay += (delay - f.commitDelay) * time.Duration(min(commandCount, commitDelaySampleCount)) / commitDelaySampleCount
}
