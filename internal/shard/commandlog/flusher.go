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
	// Prompt commands wait for the tick from a standing delay of 1/standingDelayDivisor of it. The tick doubles until it exceeds that delay, up to maxTickFactor times its length.
	standingDelayDivisor, maxTickFactor = 4, 4
	// That ends the delay, which would return at once. So they go on waiting for backedUpTime.
	backedUpTime = 10 * time.Second
)

// Flusher proposes the batches of a node's logs together, so that they share messages and an fsync.
// A log with a prompt command is flushed as soon as there is credit, and every log at the next tick.
// An entry costs the main loop of each replica the same, whatever its size. So while all are late, small prompt commands wait for the tick too, and that lengthens.
type Flusher struct {
	// Counter is required for Options.IsCounted.
	Counter *replication.Counter
	// GetPathDelay, if not nil, returns the one-way delay from the farthest gateway, which is 0 without one.
	GetPathDelay func() time.Duration
	// IsAdaptive makes fewer entries while all are late.
	IsAdaptive bool

	loop                   loop.Loop
	clock                  fleet.Clock
	tick                   time.Duration
	promptTimer, tickTimer loop.Timer
	// logs lists those with unsent batches.
	logs         []*Log
	waitingBytes int
	// tickTimer expires at tickDueAt, which suits the urgencies of isTickArmedFor.
	tickDueAt      time.Duration
	isTickArmedFor [UrgencyNextTick + 1]bool
	// heldWritesAt is the cluster time of the latest tick's first command with UrgencyOnTick.
	heldWritesAt  time.Duration
	commitDelay   time.Duration
	standing      standingDelay
	backedUpUntil time.Duration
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
		f.armTickTimer(0)
	case urgency == UrgencyPrompt && (bodyBytes > maxBatchBytes || !f.isBackedUp()):
		f.schedulePromptFlush(log)
	case !f.isTickArmedFor[urgency]:
		f.isTickArmedFor[urgency] = true
		f.armTickTimer(f.computeTickDelay(urgency))
	}
}

// isBackedUp reports whether entries wait so long for each other that a command gains more from fewer of them than it loses by a tick.
func (f *Flusher) isBackedUp() bool {
	return f.unappliedCount > 1 && f.loop.Now() < f.backedUpUntil
}

// addSmallEntry follows the commit of an entry that was delay late.
func (f *Flusher) addSmallEntry(delay time.Duration) {
	now := f.loop.Now()
	if f.standing.addEntry(now, delay); f.IsAdaptive && f.standing.getDelay() >= f.tick/standingDelayDivisor {
		f.backedUpUntil = now + backedUpTime
	}
}

// computeTickDelay returns when a command that waits for a tick is due.
func (f *Flusher) computeTickDelay(urgency Urgency) time.Duration {
	now, joinDelay, interval := time.Duration(f.clock.Now()), f.getJoinDelay(), f.tick
	for f.isBackedUp() && interval < maxTickFactor*f.tick && f.standing.getDelay() >= interval {
		interval *= 2
	}
	switch urgency {
	case UrgencyOnTick:
		if f.heldWritesAt = now; now%interval < f.tick {
			return max(joinDelay-now%interval, tickJoinDelay)
		}
	case UrgencyNextTick:
		if (now - f.heldWritesAt).Abs() < maxTickFactor*f.tick { // Held writes follow within two ticks, and their entry takes it along.
			interval = max(interval, 2*f.tick)
		}
	case UrgencyPrompt:
	}
	return interval - (now+interval-joinDelay)%interval
}

// armTickTimer keeps an earlier expiry.
func (f *Flusher) armTickTimer(delay time.Duration) {
	if dueAt := f.loop.Now() + delay; !f.tickTimer.IsArmed() || dueAt < f.tickDueAt {
		f.tickDueAt = dueAt
		f.tickTimer.Reset(delay)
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
func (f *Flusher) schedulePromptFlush(log *Log) {
	if log.isPrompt = true; f.promptTimer.IsArmed() {
		return
	}
	if now := f.loop.Now(); f.spentUntil > now+flushBurstTime {
		f.promptTimer.Reset(flushInterval - now%flushInterval)
	} else {
		f.promptTimer.Reset(0)
	}
}

// EndDeferral flushes the logs whose waiting bodies may hold credit.
func (f *Flusher) EndDeferral() {
	for _, log := range f.logs {
		if log.mayHoldCredit {
			f.schedulePromptFlush(log)
		}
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
		f.waitingBytes, log.waitingBytes, log.isPrompt, log.mayHoldCredit = f.waitingBytes-log.waitingBytes, 0, false, false
		return true
	})
	if f.promptTimer.Stop(); len(f.logs) == 0 {
		f.tickTimer.Stop()
		clear(f.isTickArmedFor[:])
	}
}

// GetCommitDelay returns how much longer than their log's shortest commit recent commands took, on average.
func (f *Flusher) GetCommitDelay() time.Duration { return f.commitDelay }

func (f *Flusher) addCommitDelay(delay time.Duration, commandCount int) {
	f.commitDelay += (delay - f.commitDelay) * time.Duration(min(commandCount, commitDelaySampleCount)) / commitDelaySampleCount
}
