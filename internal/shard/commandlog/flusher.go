package commandlog

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

const (
	maxWaitingBytes        = 1 << 20
	commitDelaySampleCount = 64
	maxSpareCount          = 64
	// An entry costs each replica as much as 50 small writes. So a node earns credit for one prompt flush in each
	// flushInterval, and saves it for up to flushBurstTime. Without credit, commands join until there is some.
	flushInterval  = 5 * time.Millisecond
	flushBurstTime = 100 * time.Millisecond
	// The first writes of a tick wait for tickJoinDelay. For those of other gateways, they also wait
	// for the path's delay, and for the peerTickTime in which a loaded gateway sends its calls and this one handles them.
	tickJoinDelay = 2 * time.Millisecond
	peerTickTime  = 8 * time.Millisecond
)

// Flusher proposes the batches of a node's logs together, so that they share messages and an fsync.
// A log with a prompt command is flushed as soon as there is credit, and every log at the next tick.
type Flusher struct {
	// Counter is required for Options.IsCounted.
	Counter *replication.Counter
	// GetPathDelay, if not nil, returns the one-way delay from the farthest gateway, which is 0 without one.
	GetPathDelay func() time.Duration

	loop                   loop.Loop
	clock                  fleet.Clock
	tick                   time.Duration
	promptTimer, tickTimer loop.Timer
	// logs lists those with unsent batches.
	logs         []*Log
	waitingBytes int
	// isTickDue says that tickTimer is armed for the current tick.
	isTickDue   bool
	commitDelay time.Duration
	// unappliedCount counts the proposed commands of all logs. The flush credit is spent up to spentUntil.
	unappliedCount int
	spentUntil     time.Duration

	// spares has applied batches, whose arrays the next ones reuse.
	spares    []*batch
	scratch   []byte
	decoder   decoder
	streamIDs []fleet.StreamID
}

// NewFlusher returns a flusher whose ticks follow the multiples of tick in the time of clock.
func NewFlusher(target loop.Loop, clock fleet.Clock, tick time.Duration) *Flusher {
	flusher := &Flusher{loop: target, clock: clock, tick: tick}
	flusher.promptTimer, flusher.tickTimer = target.NewTimer(flusher.flushPromptLogs), target.NewTimer(flusher.Flush)
	return flusher
}

func (f *Flusher) scheduleFlush(log *Log, bodyBytes int, urgency Urgency) {
	log.waitingBytes += bodyBytes
	switch f.waitingBytes += bodyBytes; {
	case f.waitingBytes >= maxWaitingBytes:
		f.isTickDue = true
		f.tickTimer.Reset(0)
	case urgency == UrgencyPrompt:
		log.isPrompt = true
		f.schedulePromptFlush()
	case urgency == UrgencyOnTick && !f.isTickDue:
		f.isTickDue = true
		f.tickTimer.Reset(max(f.getJoinDelay()-time.Duration(f.clock.Now())%f.tick, tickJoinDelay))
	case !f.tickTimer.IsArmed():
		f.tickTimer.Reset(f.tick - (time.Duration(f.clock.Now())+f.tick-f.getJoinDelay())%f.tick)
	}
}

// getJoinDelay returns how long after a multiple of the tick its flush is due. The writes of a very distant gateway get a flush of their own.
func (f *Flusher) getJoinDelay() time.Duration {
	if f.GetPathDelay != nil {
		if delay := f.GetPathDelay(); delay > 0 {
			return min(delay, f.tick/2) + peerTickTime + tickJoinDelay
		}
	}
	return tickJoinDelay
}

// schedulePromptFlush aligns the delayed flushes of all of a node's loops, so that they share messages and an fsync too.
func (f *Flusher) schedulePromptFlush() {
	if f.promptTimer.IsArmed() {
		return
	}
	if now := f.loop.Now(); f.spentUntil > now+flushBurstTime {
		f.promptTimer.Reset(flushInterval - now%flushInterval)
	} else {
		f.promptTimer.Reset(0)
	}
}

// EndDeferral makes all waiting commands prompt.
func (f *Flusher) EndDeferral() {
	for _, log := range f.logs {
		f.scheduleFlush(log, 0, UrgencyPrompt)
	}
}

func (f *Flusher) flushPromptLogs() {
	// A single command is free, because a client that waits for each commit gains nothing from a delay.
	if now := f.loop.Now(); f.unappliedCount > 1 {
		f.spentUntil = min(max(f.spentUntil, now), now+flushBurstTime) + flushInterval
	}
	f.flushLogs(func(log *Log) bool { return log.isPrompt })
}

// Flush proposes all waiting commands now.
func (f *Flusher) Flush() { f.flushLogs(func(*Log) bool { return true }) }

func (f *Flusher) flushLogs(isSelected func(*Log) bool) {
	f.logs = slices.DeleteFunc(f.logs, func(log *Log) bool {
		if !isSelected(log) {
			return false
		}
		log.proposeUnsent()
		f.waitingBytes, log.waitingBytes, log.isPrompt = f.waitingBytes-log.waitingBytes, 0, false
		return true
	})
	if f.promptTimer.Stop(); len(f.logs) == 0 {
		f.tickTimer.Stop()
		f.isTickDue = false
	}
}

// GetCommitDelay returns how much longer than their log's shortest commit recent commands took, on average.
func (f *Flusher) GetCommitDelay() time.Duration { return f.commitDelay }

func (f *Flusher) addCommitDelay(delay time.Duration, commandCount int) {
	f.commitDelay += (delay - f.commitDelay) * time.Duration(min(commandCount, commitDelaySampleCount)) / commitDelaySampleCount
}
