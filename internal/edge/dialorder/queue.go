// Package dialorder decides when each TCP handshake with one host may advance, so
// that the host accepts the connections in the order in which they were appended.
//
// # Invariants
//
//   - A handshake is committed only after, and completed only once the host has accepted, every earlier one that has not ended.
//   - The only exception is an earlier dial to another Target that is silent: it was refused, or ignored
//     MaxMissCount probes, each sent between two answers of the host. Time alone makes no dial silent.
//
// A Queue does no I/O, reads no clock, and is not safe for concurrent use. See journal/connection-order.md.
package dialorder

import (
	"net/netip"
	"time"
)

const (
	// ProbeInterval is the least time that a dial has to answer a probe.
	ProbeInterval = 200 * time.Millisecond
	// MaxMissCount is the number of ignored probes that makes a dial silent.
	MaxMissCount = 5
)

// Target is what a firewall or a listener can tell two dials apart by.
type Target struct {
	Source netip.Addr
	Port   uint16
}

type stage uint8

const (
	stageOffered    stage = iota
	stageDialling         // waiting for the SYN-ACK
	stageAnswered         // waiting for StartCommit
	stageCommitting       // waiting for FinishCommit
	stageCommitted        // waiting for StartCompletion
	stageCompleting       // the last ACK is sent; waiting for proof that it arrived
	stageRemoved
)

// Dial is one handshake's position in a Queue.
type Dial struct {
	// Number identifies the dial to the caller, and is not 0.
	Number uint64
	// Wake is called when a Start method that returned false may succeed. It must not call the Queue.
	Wake func()

	previous, next *Dial
	target         Target
	stage          stage
	// dialledAt is the start of the current handshake.
	dialledAt, probedAt time.Time
	// probeCount counts the unanswered probes that followed the answer to a redial. A dial's
	// first answer proves nothing: it may come from a half-open connection of an earlier process.
	probeCount  int
	wasAnswered bool
	// isAccepted says that the host has shown a socket. The dial may then be waiting for a commit, so its silence says nothing of its target.
	isAccepted bool
	// hasRetracted postpones the next commit until no earlier dial blocks this one, so that it is not retracted again.
	hasRetracted bool
	// mayBeDelivered says that an earlier process may have sent bytes, so that the handshake cannot be retracted.
	mayBeDelivered bool
}

// AllowRetraction records that the earlier process sent no byte for a dial from AppendCommitted.
func (d *Dial) AllowRetraction() { d.mayBeDelivered = false }

// IsSilent reports whether dials to other targets may overtake this one.
func (d *Dial) IsSilent() bool { return d.probeCount > MaxMissCount }

func (d *Dial) isWaitingForHost() bool { return d.stage == stageDialling || d.stage == stageCompleting }

// Queue has the dials that the host has yet to accept. The zero value is empty.
type Queue struct {
	first, last *Dial
	turns       turns
	// stageCounts has the number of dials in each stage after stageOffered.
	stageCounts [stageRemoved + 1]int
}

// turns has the one dial, if any, that may take each step.
type turns struct {
	commit, completion, redial *Dial
	// commitAfter is the number of the latest dial whose commit is in progress, or 0.
	commitAfter uint64
}

// AppendDial adds a dial that has yet to send its SYN.
func (q *Queue) AppendDial(dial *Dial) {
	if dial.previous = q.last; q.last == nil {
		q.first = dial
	} else {
		q.last.next = dial
	}
	q.last = dial
}

// AppendCommitted adds a handshake that an earlier process committed, and may not have completed.
func (q *Queue) AppendCommitted(dial *Dial, target Target) {
	q.AppendDial(dial)
	dial.target, dial.mayBeDelivered = target, true
	q.setStage(dial, stageCommitted)
}

// RemoveDial removes a dial that the host has accepted, or that has ended. Further calls do nothing.
func (q *Queue) RemoveDial(dial *Dial) {
	if dial.stage == stageRemoved {
		return
	}
	if dial.previous == nil {
		q.first = dial.next
	} else {
		dial.previous.next = dial.next
	}
	if dial.next == nil {
		q.last = dial.previous
	} else {
		dial.next.previous = dial.previous
		dial.next.Wake()
	}
	dial.previous, dial.next = nil, nil
	q.setStage(dial, stageRemoved)
}

// GetFirstDial returns the earliest dial, or nil.
func (q *Queue) GetFirstDial() *Dial { return q.first }

// FindSilentTargets returns the targets that have a silent dial.
func (q *Queue) FindSilentTargets() map[Target]bool {
	isSilent := map[Target]bool{}
	for dial := q.first; dial != nil; dial = dial.next {
		if dial.IsSilent() && !dial.isAccepted {
			isSilent[dial.target] = true
		}
	}
	return isSilent
}

// ListSilentDials returns the silent dials that await their SYN-ACK, in order.
func (q *Queue) ListSilentDials() (dials []*Dial) {
	for dial := q.first; dial != nil; dial = dial.next {
		if dial.IsSilent() && dial.stage == stageDialling {
			dials = append(dials, dial)
		}
	}
	return dials
}

// MaySendSYN reports whether every earlier dial has sent its first SYN.
func (q *Queue) MaySendSYN(dial *Dial) bool {
	return dial.previous == nil || dial.previous.stage != stageOffered
}

// RecordSYN records the start of a handshake. No answer to an earlier handshake of dial may be recorded after it.
func (q *Queue) RecordSYN(dial *Dial, target Target, now time.Time) {
	if dial.target, dial.dialledAt = target, now; dial.IsSilent() && dial.stage == stageDialling {
		return // A repeat after a refusal changes no turn.
	}
	if q.setStage(dial, stageDialling); dial.next != nil {
		dial.next.Wake()
	}
}

// RecordAnswer records a SYN-ACK. It returns the earlier dials that must repeat their latest segment now.
func (q *Queue) RecordAnswer(dial *Dial, now time.Time) (probes []*Dial) {
	probes = q.probeEarlierDials(dial, now)
	if dial.IsSilent() {
		q.clearProbeCounts(dial.target)
	}
	dial.probeCount, dial.wasAnswered = 0, true
	q.setStage(dial, stageAnswered)
	return probes
}

// RecordAcceptance records that the host has shown a socket for a completing dial.
func (q *Queue) RecordAcceptance(dial *Dial) {
	dial.isAccepted = true
	q.setStage(dial, dial.stage)
}

// NeedsHostProbe reports whether a committed dial directly follows one that waits for the host.
// If it cannot be retracted, no redial of its own tells a silent port from a host that is off.
func (q *Queue) NeedsHostProbe(dial *Dial) bool {
	isHostAwaited := false
	for blocking := range q.iterateBlocking {
		if !blocking.isWaitingForHost() {
			return isHostAwaited && blocking == dial
		}
		isHostAwaited = true
	}
	return false
}

// RecordHostAnswer is RecordAnswer for a SYN that a committed dial sent at sentAt, from another port.
// A dial that was never appended counts as the latest one.
func (q *Queue) RecordHostAnswer(dial *Dial, sentAt, now time.Time) (probes []*Dial) {
	dial.dialledAt = sentAt
	probes = q.probeEarlierDials(dial, now)
	dial.wasAnswered = true
	q.setStage(dial, dial.stage)
	return probes
}

func (q *Queue) probeEarlierDials(dial *Dial, now time.Time) (probes []*Dial) {
	for earlier := q.first; earlier != dial && earlier != nil; earlier = earlier.next {
		if !earlier.isWaitingForHost() {
			continue
		}
		if earlier.IsSilent() && earlier.target == dial.target && !dial.wasAnswered { // The port has opened.
			earlier.probeCount = 0
		}
		switch {
		case earlier.IsSilent():
			continue
		case dial.wasAnswered && (earlier.probeCount == 0 || dial.dialledAt.Sub(earlier.probedAt) >= ProbeInterval):
			earlier.probeCount++
		case earlier.probeCount > 0 || now.Sub(earlier.probedAt) < ProbeInterval:
			continue
		}
		earlier.probedAt, probes = now, append(probes, earlier)
	}
	return probes
}

// RecordRefusal records a RST in answer to the SYN of a dial that will be repeated.
func (q *Queue) RecordRefusal(dial *Dial) {
	if !dial.IsSilent() {
		dial.probeCount = MaxMissCount + 1
		q.setStage(dial, stageDialling)
	}
}

func (q *Queue) clearProbeCounts(target Target) {
	for dial := q.first; dial != nil; dial = dial.next {
		if dial.target == target {
			dial.probeCount = 0
		}
	}
}

// MustRedial reports whether dial is to start a new handshake after ProbeInterval. Its answer tells a silent port from a host that is off.
func (q *Queue) MustRedial(dial *Dial) bool { return q.turns.redial == dial }

// MayCommit reports whether StartCommit would succeed.
func (q *Queue) MayCommit(dial *Dial) bool { return q.turns.commit == dial }

// MayComplete reports whether StartCompletion would succeed.
func (q *Queue) MayComplete(dial *Dial) bool { return q.turns.completion == dial }

// StartCommit reports whether an answered dial may commit its handshake. Commits overlap, so
// this one must fail unless that of the dial numbered after has succeeded, if after is not 0.
func (q *Queue) StartCommit(dial *Dial) (after uint64, isStarted bool) {
	if q.turns.commit != dial {
		return 0, false
	}
	after = q.turns.commitAfter
	q.setStage(dial, stageCommitting)
	return after, true
}

// FinishCommit records the result of a commit. After a failure, the dial needs StartCommit again.
func (q *Queue) FinishCommit(dial *Dial, isCommitted bool) {
	if isCommitted {
		q.setStage(dial, stageCommitted)
	} else {
		q.setStage(dial, stageAnswered)
	}
}

// RetractCommits returns a committed or completing dial, and the committed ones behind it, to the stage before StartCommit.
// It returns their numbers in order, or nil if dial is in another stage. No commit may be in progress.
func (q *Queue) RetractCommits(dial *Dial) (numbers []uint64) {
	if dial.stage != stageCommitted && dial.stage != stageCompleting {
		return nil
	}
	for dial.hasRetracted = true; dial != nil && (numbers == nil || q.stageCounts[stageCommitted] > 0); dial = dial.next {
		if numbers == nil || dial.stage == stageCommitted && !dial.mayBeDelivered {
			numbers = append(numbers, dial.Number)
			q.setStage(dial, stageAnswered)
			dial.Wake()
		}
	}
	return numbers
}

// IsCommitted reports whether the dial waits for StartCompletion.
func (d *Dial) IsCommitted() bool { return d.stage == stageCommitted }

// StartCompletion reports whether a committed dial may send the last ACK of its handshake.
func (q *Queue) StartCompletion(dial *Dial, now time.Time) (isStarted bool) {
	if q.turns.completion != dial {
		return false
	}
	dial.probedAt = now
	q.setStage(dial, stageCompleting)
	return true
}

func (q *Queue) setStage(dial *Dial, next stage) {
	q.stageCounts[dial.stage]--
	q.stageCounts[next]++
	dial.stage = next
	q.turns = q.computeTurns()
	for _, ready := range [...]*Dial{q.turns.commit, q.turns.completion, q.turns.redial} {
		if ready != nil {
			ready.Wake()
		}
	}
}

// iterateBlocking yields the dials that later ones wait for: all but the silent ones, and those that wait behind a silent one of their target.
func (q *Queue) iterateBlocking(yield func(*Dial) bool) {
	isSilent := map[Target]bool{}
	for dial := q.first; dial != nil; dial = dial.next {
		switch {
		case dial.IsSilent():
			isSilent[dial.target] = isSilent[dial.target] || !dial.isAccepted
		case (dial.stage == stageAnswered || dial.stage == stageCommitted) && isSilent[dial.target]:
		case !yield(dial):
			return
		}
	}
}

func (q *Queue) computeTurns() (result turns) {
	isFirst, mayCommit, isHostAwaited := true, true, false
	remainingCounts := q.stageCounts
	for dial := range q.iterateBlocking {
		isRedialKnown := result.redial != nil || !isHostAwaited && remainingCounts[stageDialling]+remainingCounts[stageCompleting] == 0
		if !mayCommit && remainingCounts[stageCommitting] == 0 && (isRedialKnown || remainingCounts[stageAnswered] == 0) {
			return result // No later dial can change it.
		}
		remainingCounts[dial.stage]--
		switch {
		case dial.stage == stageOffered:
			return result // So are all later dials.
		case dial.stage == stageDialling, dial.stage == stageCompleting && dial.probeCount > 0:
			mayCommit, isHostAwaited = false, true
		case dial.stage == stageAnswered && mayCommit && dial.hasRetracted && !isFirst:
			mayCommit = false
		case dial.stage == stageAnswered && mayCommit:
			result.commit, mayCommit = dial, false
		case dial.stage == stageAnswered && isHostAwaited && result.redial == nil:
			result.redial = dial
		case dial.stage == stageCommitting:
			// An earlier dial waits for this result, so that no commit depends on a later one.
			result.commit, result.commitAfter = nil, dial.Number
		case dial.stage == stageCommitted && isFirst:
			result.completion = dial
		}
		isFirst = false
	}
	return result
}
