// Package commandlog packs a shard's commands into the entries of its Raft group.
//
// An entry costs messages, a log record and an index entry on every replica, whatever its size.
// So the commands of one turn of the loop share an entry, and their bodies are concatenated.
// Custody names a command's body by a reference: the entry's index and an offset in its body.
// See journal/small-writes.md. Everything runs on the node's loop.
package commandlog

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// maxBatchBytes keeps an entry of small commands in the urgent class of the network and of the segment log.
const maxBatchBytes = 15 << 10

// ApplyFunc executes a committed command, whose body has the given reference and length. It passes the result to observer.
type ApplyFunc func(reference uint64, command *custody.Command, bodyBytes int, observer Observer)

// Observer gets the result of a proposed command, or nil if the leadership ends first.
type Observer interface{ ObserveResult(result *custody.Result) }

// ObserverFunc is a function as an Observer.
type ObserverFunc func(*custody.Result)

// ObserveResult implements Observer.
func (f ObserverFunc) ObserveResult(result *custody.Result) { f(result) }

var noObserver Observer = ObserverFunc(func(*custody.Result) {})

// Log is one replica's log of commands.
type Log struct {
	// Prefetch, unless nil, gets the streams of an entry's commands before the first is applied. It must not keep ids.
	Prefetch func(ids []fleet.StreamID)

	flusher *Flusher
	group   replication.Group
	apply   ApplyFunc
	// extraReferences has, by entry index, the number of retained bodies beyond the first.
	extraReferences map[uint64]int

	isLeading                     bool
	unsent, inFlight              []*batch
	minCommitTime, lastCommitTime time.Duration
	// waitingBytes counts the bodies of unsent, and isPrompt says that it has a command with UrgencyPrompt.
	waitingBytes int
	isPrompt     bool
	// mayHoldCredit says that unsent has a body other than a held write or a small merge.
	mayHoldCredit bool
}

// batch is an entry that this replica proposes.
type batch struct {
	// body has the small bodies. largeBody, unless nil, replaces it.
	encoded, body, largeBody []byte
	observers                []Observer
	isCounted, hasMerges     bool
	// isExclusive says that no further command may join.
	isExclusive bool
	proposedAt  time.Duration
}

// Urgency says when a command is flushed.
type Urgency uint8

// The urgencies.
const (
	// UrgencyPrompt is for a command that a client or a radio waits for.
	UrgencyPrompt Urgency = iota
	// UrgencyOnTick is for a write that its gateway has held for the current tick.
	UrgencyOnTick
	// UrgencyNextTick is for any other command.
	UrgencyNextTick
)

// Options are the optional parts of a proposal.
type Options struct {
	Urgency Urgency
	// IsCounted makes the command's entry go through Flusher.Counter.
	IsCounted bool
}

// NewLog returns the log of a replica that does not lead.
func (f *Flusher) NewLog(group replication.Group, apply ApplyFunc) *Log {
	return &Log{flusher: f, group: group, apply: apply, extraReferences: map[uint64]int{}}
}

// Propose appends a command, and takes ownership of body. Within one leadership, commands apply in order and
// none is skipped. observer runs right after the command is applied.
func (l *Log) Propose(command *custody.Command, body []byte, options Options, observer Observer) {
	if !l.isLeading {
		l.flusher.loop.Post(func() { observer.ObserveResult(nil) })
		return
	}
	last := l.addCommand(command, len(body))
	if len(body) > maxBatchBytes {
		last.largeBody, last.isExclusive = body, true
	} else { // A small body is copied, so that the cache does not retain the message around it.
		last.body = append(last.body, body...)
	}
	last.observers, last.isCounted = append(last.observers, observer), last.isCounted || options.IsCounted
	l.mayHoldCredit = l.mayHoldCredit || len(body) > maxBatchBytes || len(body) > 0 && options.Urgency != UrgencyOnTick && !custody.IsOperation[custody.Merge](command)
	l.flusher.unappliedCount++
	l.flusher.scheduleFlush(l, len(body), options.Urgency)
}

// addCommand encodes command into the last unsent batch, or into a new one if that is full.
func (l *Log) addCommand(command *custody.Command, bodyBytes int) *batch {
	if len(l.unsent) == 0 {
		l.flusher.logs = append(l.flusher.logs, l)
	}
	l.flusher.scratch = appendCommand(l.flusher.scratch[:0], command, bodyBytes)
	isMerge := custody.IsOperation[custody.Merge](command)
	if count := len(l.unsent); count == 0 || needsOwnEntry(command) || !l.unsent[count-1].accepts(len(l.flusher.scratch), bodyBytes, isMerge) {
		next := l.flusher.takeSpare()
		*next = batch{encoded: append(next.encoded[:0], batchVersion), body: next.body[:0], observers: next.observers[:0], isExclusive: needsOwnEntry(command)}
		l.unsent = append(l.unsent, next)
	}
	last := l.unsent[len(l.unsent)-1]
	last.encoded, last.hasMerges = append(last.encoded, l.flusher.scratch...), last.hasMerges || isMerge
	return last
}

func (f *Flusher) takeSpare() (spare *batch) {
	if len(f.spares) == 0 {
		return &batch{}
	}
	spare, f.spares = f.spares[len(f.spares)-1], f.spares[:len(f.spares)-1]
	return spare
}

// accepts keeps merged bytes apart from new ones. Those are merged within seconds, and their entry can then be freed.
func (b *batch) accepts(commandBytes, bodyBytes int, isMerge bool) bool {
	return !b.isExclusive && len(b.encoded)+len(b.body)+commandBytes+bodyBytes <= maxBatchBytes &&
		(bodyBytes == 0 || len(b.body) == 0 || isMerge == b.hasMerges)
}

func (l *Log) proposeUnsent() {
	for _, next := range l.unsent {
		propose := l.group.Propose
		if next.isCounted {
			propose = l.flusher.Counter.Propose
		}
		body := next.largeBody
		if body == nil {
			body = bytes.Clone(next.body)
		}
		propose(next.encoded, body, func(any, error) {})
		next.largeBody, next.proposedAt = nil, l.flusher.loop.Now()
	}
	l.inFlight, l.unsent = append(l.inFlight, l.unsent...), nil
}

// StartLeading follows replication.StateMachine.StartLeading. From then on, each applied entry is the oldest of inFlight.
func (l *Log) StartLeading() { l.isLeading, l.minCommitTime = true, 0 }

// StopLeading fails all unapplied commands. Those that were flushed may still be committed.
func (l *Log) StopLeading() {
	failed := append(l.inFlight, l.unsent...)
	l.isLeading, l.inFlight, l.unsent = false, nil, nil
	for _, next := range failed {
		l.flusher.unappliedCount -= len(next.observers)
		for _, observer := range next.observers {
			observer.ObserveResult(nil)
		}
	}
}

// GetCommitTimes returns the shortest commit of this leadership, or 0, and the latest.
func (l *Log) GetCommitTimes() (shortest, latest time.Duration) {
	return l.minCommitTime, l.lastCommitTime
}

// Apply executes the commands of a committed entry. If one is unknown, it executes none and halts the group.
func (l *Log) Apply(entry replication.Entry) {
	commands, err := l.flusher.decoder.decodeEntry(entry)
	if err != nil {
		l.group.Halt(fmt.Errorf("entry %d: %w", entry.Index, err))
		return
	}
	bodyCount, ids := 0, l.flusher.streamIDs[:0]
	for index := range commands {
		bodyCount, ids = bodyCount+min(commands[index].bodyBytes, 1), append(ids, commands[index].command.Stream)
	}
	if l.flusher.streamIDs = ids; l.Prefetch != nil {
		l.Prefetch(ids)
	}
	l.RetainBodies(entry.Index, bodyCount)
	committed := l.takeCommitted()
	for index := range commands {
		next, observer := &commands[index], noObserver
		if committed != nil {
			observer = committed.observers[index]
		}
		l.apply(next.reference, &next.command, next.bodyBytes, observer)
	}
	if committed != nil && len(l.flusher.spares) < maxSpareCount {
		clear(committed.observers)
		l.flusher.spares = append(l.flusher.spares, committed)
	}
}

// takeCommitted returns nil on a follower.
func (l *Log) takeCommitted() *batch {
	if len(l.inFlight) == 0 {
		return nil
	}
	committed := l.inFlight[0]
	l.inFlight[0], l.inFlight = nil, l.inFlight[1:]
	l.flusher.unappliedCount -= len(committed.observers)
	elapsed := l.flusher.loop.Now() - committed.proposedAt
	l.minCommitTime, l.lastCommitTime = min(cmp.Or(l.minCommitTime, elapsed), elapsed), elapsed
	l.flusher.addCommitDelay(elapsed-l.minCommitTime, len(committed.observers))
	if !committed.isExclusive {
		l.flusher.addSmallEntry(elapsed - l.minCommitTime)
	}
	return committed
}
