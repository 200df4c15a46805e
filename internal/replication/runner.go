package replication

import (
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

const (
	// A follower ignores appends while its state machine has this many bytes of commands to apply, and Raft repeats them.
	maxUnappliedBytes = 4 << 20
	// Freed bodies are reported together, because nothing waits for them.
	freeReportDelay = 100 * time.Millisecond
)

// machineRunner connects a group, on the host's loop, to its state machine, which may be on another loop.
// Calls keep their order in each direction. It implements Group, whose methods run on the machine's loop.
type machineRunner struct {
	group                             *group
	hostLoop, machineLoop             loop.Loop
	unappliedBytes                    atomic.Int64
	isThrottled, isPreferredThrottled atomic.Bool
	isRebuilding                      atomic.Bool

	// captures, on the host's loop, has the storage of each image whose state the machine has not yet captured.
	captures []*raftlog.Storage

	// The remaining fields belong to the machine's loop.
	machine     StateMachine
	leadingTerm uint64
	freed       []uint64
	freeTimer   loop.Timer
	// While isDecoding, the host's calls wait in deferredCalls.
	isDecoding    bool
	deferredCalls []func()
}

func startMachineRunner(g *group) *machineRunner {
	config := &g.host.config
	r := &machineRunner{group: g, hostLoop: config.Loop, machineLoop: config.GetMachineLoop(g.id)}
	r.runOnMachineLoop(func() {
		r.freeTimer = r.machineLoop.NewTimer(r.reportFreedBodies)
		r.machine = config.NewStateMachine(g.id, r)
	})
	return r
}

// runOnMachineLoop calls callback at once if the loops are the same, or if Open has not returned and so neither runs.
func (r *machineRunner) runOnMachineLoop(callback func()) {
	if r.machineLoop == r.hostLoop || !r.group.host.isOpen {
		callback()
	} else {
		r.machineLoop.PostFrom(r.hostLoop, func() { r.runAfterDecoding(callback) })
	}
}

func (r *machineRunner) runAfterDecoding(callback func()) {
	if r.isDecoding {
		r.deferredCalls = append(r.deferredCalls, callback)
	} else {
		callback()
	}
}

func (r *machineRunner) runOnHostLoop(callback func()) {
	if r.machineLoop == r.hostLoop {
		callback()
	} else {
		r.hostLoop.PostFrom(r.machineLoop, callback)
	}
}

// applyEntry passes the result to done, unless that is nil.
func (r *machineRunner) applyEntry(entry Entry, done func(any, error)) {
	isHalted := &r.group.host.isHalted
	r.unappliedBytes.Add(int64(len(entry.Command)))
	r.runOnMachineLoop(func() {
		if r.unappliedBytes.Add(-int64(len(entry.Command))); isHalted.Load() {
			return
		}
		if result := r.machine.Apply(entry); done != nil && !isHalted.Load() {
			done(result, nil)
		}
	})
}

func (r *machineRunner) hasBacklog() bool { return r.unappliedBytes.Load() >= maxUnappliedBytes }

// restoreState halts the host if snapshot is invalid.
func (r *machineRunner) restoreState(snapshot []byte) {
	mayDefer := len(snapshot) > 0 && r.machineLoop != r.hostLoop && r.group.host.isOpen
	r.runOnMachineLoop(func() {
		if decoder, isDecoder := r.machine.(SnapshotDecoder); isDecoder && mayDefer {
			r.restoreInBackground(decoder, snapshot)
		} else if err := r.machine.Restore(snapshot); err != nil {
			r.Halt(err)
		}
	})
}

func (r *machineRunner) restoreInBackground(decoder SnapshotDecoder, snapshot []byte) {
	var install func()
	var err error
	r.isDecoding = true
	r.machineLoop.RunInBackground(func() { install, err = decoder.DecodeSnapshot(snapshot) }, func() {
		if err != nil {
			r.Halt(err)
		} else {
			install()
		}
		calls := r.deferredCalls
		r.isDecoding, r.deferredCalls = false, nil
		for _, callback := range calls {
			r.runAfterDecoding(callback)
		}
	})
}

// captureState passes done the snapshot that follows the entries applied so far, after it has added
// the bodies that they free to saved. It never calls done if one of them halts the host.
func (r *machineRunner) captureState(saved *raftlog.Storage, done func(encode func() []byte)) {
	r.captures = append(r.captures, saved)
	r.runOnMachineLoop(func() {
		if r.group.host.isHalted.Load() {
			return
		}
		r.reportFreedBodies()
		encode := r.machine.Snapshot()
		r.runOnHostLoop(func() {
			r.captures[0], r.captures = nil, r.captures[1:]
			done(encode)
		})
	})
}

func (r *machineRunner) startLeading(term uint64) {
	r.runOnMachineLoop(func() {
		if !r.group.host.isHalted.Load() {
			r.leadingTerm = term
			r.machine.StartLeading(fleet.Fence{Epoch: term >> epochShift, Term: term & (1<<epochShift - 1)})
		}
	})
}

func (r *machineRunner) stopLeading(failed []proposal) {
	r.runOnMachineLoop(func() {
		r.leadingTerm = 0
		r.machine.StopLeading()
		for _, pending := range failed {
			pending.done(nil, ErrNotLeader)
		}
	})
}

// Propose implements Group. The leadership that the machine knows of may have ended, and another begun.
func (r *machineRunner) Propose(command, body []byte, done func(any, error)) {
	term, next := r.leadingTerm, newProposal(command, body, done)
	r.runOnHostLoop(func() {
		if g := r.group; term != 0 && term == g.leadingTerm {
			g.proposals, g.unsentCount = append(g.proposals, next), g.unsentCount+1
			g.scheduleFlush()
		} else {
			r.machineLoop.Post(func() { next.done(nil, ErrNotLeader) })
		}
	})
}

// IsThrottled implements Group.
func (r *machineRunner) IsThrottled(isPreferred bool) bool {
	return r.isPreferredThrottled.Load() || !isPreferred && r.isThrottled.Load()
}

// SetRebuilding implements Group.
func (r *machineRunner) SetRebuilding(isRebuilding bool) { r.isRebuilding.Store(isRebuilding) }

// ReadBody implements Group.
func (r *machineRunner) ReadBody(index uint64, done func([]byte, error)) {
	r.runOnHostLoop(func() {
		r.group.readBody(index, true, func(body []byte, err error) {
			r.runOnMachineLoop(func() { done(body, err) })
		})
	})
}

// FreeBody implements Group.
func (r *machineRunner) FreeBody(index uint64) {
	if r.freed = append(r.freed, index); r.machineLoop == r.hostLoop {
		r.reportFreedBodies()
	} else if !r.freeTimer.IsArmed() {
		r.freeTimer.Reset(freeReportDelay)
	}
}

func (r *machineRunner) reportFreedBodies() {
	freed := r.freed
	r.freed = nil
	r.runOnHostLoop(func() {
		r.group.storage.AddFreed(freed...)
		for _, saved := range r.captures {
			saved.AddFreed(freed...)
		}
	})
}

// Halt implements Group.
func (r *machineRunner) Halt(err error) { r.group.Halt(err) }
