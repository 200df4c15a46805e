package controlplane

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// The body of proposeMethod is an encoded control.Command, which the leader checks and proposes unchanged.
	proposeMethod rpc.Method[proposeRequest, response] = "control.propose"
	// historyMethod returns the list of retained versions for 0, or else that version as a plan.Diff in the body,
	// which both sides convert off the loop.
	historyMethod rpc.Method[uint64, response] = "control.history"
	// reportGracePeriod lets every running node report after a restore or an override, since a change may be on fewer stations than a write quorum.
	reportGracePeriod  = 5 * time.Second
	reportPollInterval = 250 * time.Millisecond
	clockPollInterval  = 50 * time.Millisecond
)

type proposeRequest struct {
	// StartingGateway is set in the barrier that a gateway sends at its start. The response then has SoleCommits.
	StartingGateway string `cbor:",omitempty"`
	// ReservingAuthor is set in the barrier of ReserveCurrentView. A leader of release 0.4 ignores it.
	ReservingAuthor string `cbor:",omitempty"`
}

type response struct {
	Result      control.Result
	Error       *remoteError          `cbor:",omitempty"`
	Versions    []control.PlanVersion `cbor:",omitempty"`
	SoleCommits control.SoleCommits   `cbor:",omitempty"`
}

// remoteError is an error of package control in transit. Cause is the text of its sentinel.
type remoteError struct{ Cause, Message string }

func (e *remoteError) Error() string        { return e.Message }
func (e *remoteError) Is(target error) bool { return target.Error() == e.Cause }

func newRemoteError(err error) *remoteError {
	if err == nil {
		return nil
	}
	for _, cause := range []error{control.ErrNotFound, control.ErrConflict, control.ErrVersionMismatch, control.ErrForceRequired, control.ErrSignInRefused, control.ErrKeyReused} {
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

// machine is this gateway's replica of the control group. It executes entries
// off the loop, in order, because one entry can replace the whole plan or reindex the registry.
type machine struct {
	service *Service
	group   replication.Group
	// state is immutable. The replica's state is the result of executing pending on it.
	state   *control.State
	pending []*pendingEntry
	// fragments is the start of a command whose last entry has not been committed.
	fragments [][]byte
	// unservedFence is set from StartLeading until the entries of earlier terms have been executed.
	unservedFence      *fleet.Fence
	isOverrideProposed bool
	// checkedRevision is the highest revision for which checkRevision has proposed a barrier in this term.
	checkedRevision uint64
	// stationRevisions has the revision of each station that checkStationRevision has asked for its last change.
	stationRevisions map[string]uint64
	// planQueue is nil unless this replica leads.
	planQueue    *planQueue
	reservations *reservationQueue
}

// pendingEntry is a committed entry, and the result of machine.Apply.
type pendingEntry struct {
	index uint64
	parts [][]byte
	done  func(response)
}

// NewStateMachine returns the state machine for this gateway's replica of fleet.ControlGroup.
func (s *Service) NewStateMachine(group replication.Group) replication.StateMachine {
	s.machine = &machine{service: s, group: group, state: control.NewState()}
	return s.machine
}

func (m *machine) Apply(entry replication.Entry) any {
	parts := m.collectFragments(entry.Command)
	if parts == nil {
		return nil
	}
	added := &pendingEntry{entry.Index, parts, func(response) {}}
	if m.pending = append(m.pending, added); len(m.pending) == 1 {
		m.executePending()
	}
	return added
}

// CheckCommand accepts any fragment. Its command is checked when it is executed.
func (*machine) CheckCommand(command []byte) (err error) {
	if !isFragment(command) {
		_, err = decodeCommand(command)
	}
	return err
}

func decodeCommand(encoded []byte) (command control.Command, err error) {
	_, err = wire.DecodeStored(encoded, &command)
	return command, err
}

func (m *machine) executePending() {
	base, entries := m.state, slices.Clone(m.pending)
	var next *control.State
	var responses []response
	var err error
	m.service.config.Loop.RunInBackground(func() { next, responses, err = executeEntries(base, entries) }, func() {
		if m.state != base { // Restore has superseded these entries.
			return
		}
		if err != nil {
			m.group.Halt(err)
			return
		}
		m.state, m.pending = next, slices.Delete(m.pending, 0, len(entries))
		if len(m.pending) > 0 {
			m.executePending()
		}
		m.service.publishView(next.GetView())
		for index, entry := range entries {
			entry.done(responses[index])
		}
		if m.serveIfCurrent(); m.planQueue != nil {
			m.planQueue.startBatch() // It may have waited for the seed.
		}
	})
}

func executeEntries(base *control.State, entries []*pendingEntry) (*control.State, []response, error) {
	state, responses := base.Clone(), make([]response, len(entries))
	for index, entry := range entries {
		command, err := decodeCommand(slices.Concat(entry.parts...))
		if err != nil {
			return nil, nil, fmt.Errorf("entry %d: %w", entry.index, err)
		}
		result, err := state.Apply(command)
		responses[index] = response{Result: result, Error: newRemoteError(err)}
	}
	return state, responses, nil
}

func (m *machine) Snapshot() func() []byte {
	base, entries, fragments := m.state, slices.Clone(m.pending), m.fragments
	return func() []byte {
		state, _, err := executeEntries(base, entries)
		if err != nil {
			panic(err) // The node is about to halt, and no snapshot may omit the entry.
		}
		return append(wire.Encode(fragments), state.Snapshot()()...)
	}
}

func (m *machine) Restore(snapshot []byte) (err error) {
	var fragments [][]byte
	if len(snapshot) > 0 {
		if snapshot, err = wire.Decode(snapshot, &fragments); err != nil {
			return fmt.Errorf("decode control snapshot: %w", err)
		}
	}
	state, err := control.RestoreState(snapshot)
	if err != nil {
		return err
	}
	m.state, m.pending, m.fragments = state, nil, fragments
	m.service.publishView(state.GetView())
	return nil
}

// PreviewCommands publishes the view of the stored log, since recovery and its override need the latest placement and tokens.
func (m *machine) PreviewCommands(commands [][]byte) error {
	assembler := machine{fragments: slices.Clone(m.fragments)}
	var entries []*pendingEntry
	for index, command := range commands {
		if parts := assembler.collectFragments(command); parts != nil {
			entries = append(entries, &pendingEntry{index: uint64(index), parts: parts})
		}
	}
	state, _, err := executeEntries(m.state, entries)
	if err == nil {
		m.service.publishView(state.GetView())
	}
	return err
}

func (m *machine) StartLeading(fence fleet.Fence) {
	m.unservedFence, m.isOverrideProposed, m.planQueue = &fence, false, &planQueue{machine: m}
	m.checkedRevision, m.stationRevisions, m.reservations = 0, map[string]uint64{}, newReservationQueue(m.service.config.Loop)
	m.serveIfCurrent()
}

func (m *machine) serveIfCurrent() {
	if m.unservedFence == nil || len(m.pending) > 0 {
		return
	}
	config, fence := m.service.config, *m.unservedFence
	if !m.state.IsSeeded() && config.IsSeedUsed {
		config.Logger.Error("all control gateways are empty, but this cluster has run before; stop them, and run `passvpn cluster restore`")
		return
	}
	if m.state.IsSeeded() && fence.Epoch > m.state.GetOverrideEpoch() { // No change may reuse a revision that the override has lost.
		if !m.isOverrideProposed {
			m.isOverrideProposed = true
			m.service.forgetStationReports() // The override has its own read quorum.
			m.group.Propose(wire.Encode(m.buildOverrideCommand(fence.Epoch)), nil, nil)
		}
		return
	}
	now := config.Clock.Now()
	if !m.state.IsSeeded() && config.Seed.Records.Recovery.RestoredAt != 0 && now == 0 { // StampRestore needs the time.
		config.Loop.NewTimer(m.serveIfCurrent).Reset(clockPollInterval)
		return
	}
	if m.unservedFence = nil; !m.state.IsSeeded() {
		m.service.stationReports = nil // The stations of a new cluster may be installed later.
		m.group.Propose(wire.Encode(control.Command{Time: now, Seed: config.Seed.StampRestore(now), TracksJoins: true}), nil, nil)
	}
	m.checkRevision(m.service.GetView().GetRevision())
	m.pollReports(0)
	config.Router.Serve(fleet.ControlGroup, fence)
}

// isServing reports whether this replica leads, and has executed the entries of earlier terms.
func (m *machine) isServing() bool { return m.planQueue != nil && m.unservedFence == nil }

func (m *machine) StopLeading() {
	if m.unservedFence == nil {
		m.service.config.Router.Resign(fleet.ControlGroup)
	}
	m.unservedFence, m.planQueue, m.reservations = nil, nil, nil
}

func (s *Service) handlePropose(call *rpc.Incoming[proposeRequest, response]) {
	// A committed command that cannot be decoded would halt every replica.
	command, err := decodeCommand(call.Body)
	if err != nil {
		call.Reply(response{Error: newRemoteError(err)}, nil)
		return
	}
	queue, encoded := s.machine.reservations, slices.Clone(call.Body)
	queue.admitCommand(call.Request.ReservingAuthor, command.Registry, func() {
		if queue == s.machine.reservations { // Otherwise the caller repeats the call to the next leader.
			s.proposeCommand(call, command, encoded)
		}
	})
}

func (s *Service) proposeCommand(call *rpc.Incoming[proposeRequest, response], command control.Command, encoded []byte) {
	err := s.checkFirstMoves(command.Registry)
	if err == nil && command.Registry != nil {
		command, err = s.machine.state.PrepareRegistryCommand(command, s.HasEarlierRelease())
		encoded = wire.Encode(command)
	}
	if err != nil {
		call.Reply(response{Error: newRemoteError(err)}, nil)
		return
	}
	s.machine.group.Propose(encoded, nil, func(result any, err error) {
		// After a loss of leadership the caller repeats the call to the next leader.
		if err != nil {
			return
		}
		result.(*pendingEntry).done = func(reply response) {
			if gateway := call.Request.StartingGateway; gateway != "" {
				reply.SoleCommits = s.machine.state.GetSoleCommits()
				s.answerStartBarrier(gateway, func() { call.Reply(reply, nil) })
			} else {
				call.Reply(reply, nil)
			}
		}
	})
}

func (s *Service) handleHistory(call *rpc.Incoming[uint64, response]) {
	var reply response
	var body []byte
	history := s.machine.state.GetHistory()
	s.config.Loop.RunInBackground(func() { reply, body = queryHistory(history, call.Request) }, func() { call.Reply(reply, body) })
}

func queryHistory(history control.History, version uint64) (response, []byte) {
	if version == 0 {
		return response{Versions: history.Versions}, nil
	}
	retained, err := history.GetPlan(version)
	if err != nil {
		return response{Error: newRemoteError(err)}, nil
	}
	return response{}, wire.Encode(plan.ComputeDiff(&plan.Plan{}, retained))
}
