package controlplane

import (
	"errors"
	"fmt"

	"passvpn/internal/control"
	"passvpn/internal/fleet"
	"passvpn/internal/plan"
	"passvpn/internal/replication"
	"passvpn/internal/rpc"
	"passvpn/internal/wire"
)

const (
	// The payload of proposeMethod is an encoded control.Command, which the leader proposes without decoding it.
	proposeMethod rpc.Method[struct{}, response] = "control.propose"
	// historyMethod returns the contacts of the requested plan version, or for 0 the list of retained versions.
	historyMethod rpc.Method[uint64, response] = "control.history"
)

type response struct {
	Result   control.Result
	Error    *remoteError          `cbor:",omitempty"`
	Versions []control.PlanVersion `cbor:",omitempty"`
	Plan     *plan.Diff            `cbor:",omitempty"`
}

// remoteError is an error of package control in transit. Cause is the text of its sentinel.
type remoteError struct{ Cause, Message string }

func (e *remoteError) Error() string        { return e.Message }
func (e *remoteError) Is(target error) bool { return target.Error() == e.Cause }

func newRemoteError(err error) *remoteError {
	if err == nil {
		return nil
	}
	for _, cause := range []error{control.ErrNotFound, control.ErrConflict, control.ErrVersionMismatch} {
		if errors.Is(err, cause) {
			return &remoteError{cause.Error(), err.Error()}
		}
	}
	return &remoteError{control.ErrInvalid.Error(), err.Error()}
}

// getError returns the error of the call, or else that of the command.
func (r response) getError(callErr error) error {
	if callErr != nil {
		return fmt.Errorf("call the control group: %w", callErr)
	}
	if r.Error != nil {
		return r.Error
	}
	return nil
}

// machine is this gateway's replica of the control group.
type machine struct {
	service *Service
	group   replication.Group
	state   *control.State
}

// NewStateMachine returns the state machine for this gateway's replica of fleet.ControlGroup.
func (s *Service) NewStateMachine(group replication.Group) replication.StateMachine {
	s.machine = &machine{service: s, group: group, state: control.NewState()}
	return s.machine
}

func (m *machine) Apply(entry replication.Entry) any {
	var command control.Command
	if _, err := wire.Decode(entry.Command, &command); err != nil {
		return response{Error: newRemoteError(fmt.Errorf("decode control entry %d: %w", entry.Index, err))}
	}
	result, err := m.state.Apply(command)
	m.service.publishView(m.state.GetView())
	return response{Result: result, Error: newRemoteError(err)}
}

func (m *machine) Snapshot() func() []byte { return m.state.Snapshot() }

func (m *machine) Restore(snapshot []byte) error {
	state, err := control.RestoreState(snapshot)
	if err != nil {
		return err
	}
	m.state = state
	m.service.publishView(state.GetView())
	return nil
}

func (m *machine) StartLeading(fence fleet.Fence) {
	if config := m.service.config; !m.state.IsSeeded() {
		m.group.Propose(wire.Encode(control.Command{Time: config.Clock.Now(), Seed: config.Seed}), nil, nil)
	}
	m.service.config.Router.Serve(fleet.ControlGroup, fence)
}

func (m *machine) StopLeading() { m.service.config.Router.Resign(fleet.ControlGroup) }

func (s *Service) handlePropose(call *rpc.Incoming[struct{}, response]) {
	s.machine.group.Propose(call.Payload, nil, func(result any, err error) {
		// After a loss of leadership the caller repeats the call to the next leader.
		if err == nil {
			call.Reply(result.(response), nil)
		}
	})
}

func (s *Service) handleHistory(call *rpc.Incoming[uint64, response]) {
	var reply response
	history := s.machine.state.GetHistory()
	s.config.Loop.RunInBackground(func() { reply = queryHistory(history, call.Request) }, func() { call.Reply(reply, nil) })
}

func queryHistory(history control.History, version uint64) response {
	if version == 0 {
		return response{Versions: history.Versions}
	}
	retained, err := history.GetPlan(version)
	if err != nil {
		return response{Error: newRemoteError(err)}
	}
	diff := plan.ComputeDiff(&plan.Plan{}, retained)
	return response{Plan: &diff}
}
