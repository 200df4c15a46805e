package controlplane

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The request of changePlanMethod is a request ID, and its body an encoded
// control.PlanChange. The body of the response is an encoded control.PlanResult.
const changePlanMethod rpc.Method[string, response] = "control.change_plan"

type planCall = rpc.Incoming[string, response]

// planQueue resolves plan changes on the leader in the order of their arrival, so
// that they never conflict. It lasts for one term. The API's request limit bounds it.
type planQueue struct {
	machine *machine
	waiting []*planCall
	// isBusy is set from the start of a batch until all of its entries have been executed.
	isBusy    bool
	startedAt time.Duration
}

// resolvedChange is the log entries of a command, and the answer to give once they are committed.
type resolvedChange struct {
	entries [][]byte
	result  []byte
	err     error
}

func (s *Service) handleChangePlan(call *planCall) {
	queue := s.machine.planQueue
	queue.waiting = append(queue.waiting, call)
	call.OnCancel(func() {
		queue.waiting = slices.DeleteFunc(queue.waiting, func(other *planCall) bool { return other == call })
	})
	queue.startBatch()
}

func (q *planQueue) startBatch() {
	if q.isBusy || len(q.waiting) == 0 || !q.machine.state.IsSeeded() {
		return
	}
	config := q.machine.service.config
	calls, state, now := q.waiting, q.machine.state, config.Clock.Now()
	q.waiting, q.isBusy, q.startedAt = nil, true, config.Loop.Now()
	var changes []resolvedChange
	config.Loop.RunInBackground(func() { changes = resolveChanges(state.Clone(), calls, now) }, func() { q.proposeBatch(calls, changes) })
}

// resolveChanges resolves each call against the result of the previous one. A rejected
// change becomes a barrier, whose commit shows that state was not a deposed leader's.
func resolveChanges(state *control.State, calls []*planCall, now fleet.Time) []resolvedChange {
	changes := make([]resolvedChange, len(calls))
	for index, call := range calls {
		var change control.PlanChange
		if _, err := wire.Decode(call.Body, &change); err != nil {
			changes[index] = resolvedChange{entries: splitCommand(wire.Encode(control.Command{})), err: fmt.Errorf("decode plan change: %w", err)}
			continue
		}
		command, result, err := state.ResolvePlanChange(call.Request, change, now)
		changes[index] = resolvedChange{splitCommand(wire.Encode(command)), wire.Encode(result), err}
		if index < len(calls)-1 {
			_, _ = state.Apply(command) // The committed entry reports any error.
		}
	}
	return changes
}

func (q *planQueue) proposeBatch(calls []*planCall, changes []resolvedChange) {
	remainingCount, hasFailedEntry := len(calls), false
	config := &q.machine.service.config
	resolvedAt := config.Loop.Now()
	finishCall := func() {
		if remainingCount--; remainingCount == 0 {
			config.Logger.Info("finished plan requests", "count", len(calls), "resolve_time", resolvedAt-q.startedAt, "commit_time", config.Loop.Now()-resolvedAt)
			q.isBusy = false
			q.startBatch()
		}
	}
	var proposals []proposal
	for index, change := range changes {
		for _, entry := range change.entries {
			proposals = append(proposals, proposal{entry: entry})
		}
		proposals[len(proposals)-1].done = func(entry any, err error) {
			if err != nil { // The caller repeats the call to the next leader.
				finishCall()
				return
			}
			entry.(*pendingEntry).done = func(reply response) {
				defer finishCall()
				if hasFailedEntry { // A registry change invalidated an entry on which this one is based.
					q.waiting = append(q.waiting, calls[index])
					return
				}
				hasFailedEntry, reply.Error = reply.Error != nil, cmp.Or(reply.Error, newRemoteError(change.err))
				calls[index].Reply(reply, change.result)
			}
		}
	}
	q.proposeEntries(proposals)
}

type proposal struct {
	entry []byte
	done  func(any, error)
}

// proposeEntries pauses after each fragmentBytes, so that the loop serves other work.
func (q *planQueue) proposeEntries(proposals []proposal) {
	for byteCount := 0; len(proposals) > 0 && q.machine.planQueue == q; proposals = proposals[1:] {
		if byteCount >= fragmentBytes {
			q.machine.service.config.Loop.NewTimer(func() { q.proposeEntries(proposals) }).Reset(fragmentInterval)
			return
		}
		byteCount += len(proposals[0].entry)
		q.machine.group.Propose(proposals[0].entry, nil, proposals[0].done)
	}
}
