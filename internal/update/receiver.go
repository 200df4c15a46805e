package update

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// drainTimeout lets an early receipt leave before unread input causes a RST.
const drainTimeout = time.Second

// ErrExpired is the result of Receiver.WaitForPass after the deadline.
var ErrExpired = errors.New("no two-way pass was long enough for the switch before the deadline")

// Receiver is the part of the running slot that answers the jobs of updates.
type Receiver struct {
	Identity
	// OpenStore creates the store if it is absent.
	OpenStore func() (Store, error)
	// Running is the slot of this process. It has the text of its configuration even if that is the installed one, whose file may be edited before the next start.
	Running Slot
	// RescueCause is empty unless the current slot has failed, and this is a rescue process.
	RescueCause string
	// OpenInstalled opens the installed executable.
	OpenInstalled func() (reader vfs.Reader, size int64, err error)
	HashInstalled func() InstalledFiles
	// WaitForPass returns when the ground can confirm a trial.
	WaitForPass func(ctx context.Context, deadline fleet.Time, trialTimeout time.Duration) error
	Logger      *slog.Logger

	// bodyName has bodyBytes that this process has verified or synced.
	bodyName  string
	bodyBytes int64
}

// Serve takes one connection at a time, so updates apply in the order of their streams.
// It returns nil if the process must now restart with CauseSwitch. The job then asks the next process for the outcome.
func (r *Receiver) Serve(ctx context.Context, listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		receipt := r.AnswerRequest(ctx, connection)
		if receipt.Status == 0 {
			return ctx.Err()
		}
		_, _ = connection.Write(protocol.EncodeMessage(receipt)) // The job repeats a request that has no receipt.
		_ = connection.SetReadDeadline(time.Now().Add(drainTimeout))
		_, _ = io.Copy(io.Discard, connection)
		_ = connection.Close()
	}
}

// AnswerRequest returns the zero receipt if the trial is due, or if ctx has ended.
func (r *Receiver) AnswerRequest(ctx context.Context, input io.Reader) protocol.Receipt {
	request, err := protocol.ReadMessage[protocol.Request](input)
	if err != nil {
		return protocol.Receipt{Status: protocol.StatusIncomplete}
	}
	receipt, err := r.applyRequest(ctx, request, input)
	switch {
	case ctx.Err() != nil:
		return protocol.Receipt{}
	case errors.Is(err, ErrExpired):
		return protocol.Receipt{Status: protocol.StatusExpired, Message: err.Error(), Offset: request.BodyBytes}
	case err != nil:
		r.Logger.Warn("refused an update", "error", err)
		return protocol.BuildFailure(err)
	}
	return receipt
}

func (r *Receiver) applyRequest(ctx context.Context, request protocol.Request, input io.Reader) (receipt protocol.Receipt, err error) {
	manifest, err := r.verifyManifest(request.Update)
	if err != nil {
		return receipt, err
	}
	store, err := r.OpenStore()
	if err != nil {
		return receipt, err
	}
	state, err := r.settleState(store)
	if err != nil {
		return protocol.Receipt{Status: protocol.StatusIncomplete}, nil // The outcome is not final yet, so it is no failure either.
	}
	if manifest.Serial <= state.Serial {
		return state.buildReceipt(manifest.Serial), nil
	}
	// An update changes only what it names, although a fallback may be running.
	current := Slot{state.Current.Executable, cmp.Or(state.Current.Config, r.Running.Config)}
	if state.Serial == 0 {
		current = r.Running
	}
	candidate := current
	if manifest.Config != nil {
		if candidate.Config, err = completeConfig(manifest.Config, current.Config); err != nil {
			return receipt, err
		}
	}
	if request.File = manifest.GetExecutable(); !request.Digest.IsZero() {
		if receipt, err = r.receiveExecutable(store, current, request, input); err != nil || receipt.Status != 0 {
			return receipt, err
		}
		candidate.Executable = request.Digest
	} else if !store.hasExecutable(current.Executable) {
		return receipt, fmt.Errorf("the executable with sha256 %.12s is damaged on board, so the update needs --executable too", current.Executable)
	}
	if err := r.WaitForPass(ctx, request.Deadline, manifest.TrialTimeout); err != nil {
		return receipt, err
	}
	installed := r.HashInstalled()
	if request.Digest.IsZero() && state.Serial != 0 { // An executable that was installed by hand since the start is still to replace the running one.
		installed.Executable = state.Installed.Executable
	}
	state.Current, state.Other, state.Phase = current, candidate, phaseTrial
	state.Serial, state.TrialTimeout, state.Installed = manifest.Serial, manifest.TrialTimeout, installed
	return receipt, store.saveState(&state)
}

// settleState ends the previous update, because a request has reached the slot that runs after it.
func (r *Receiver) settleState(store Store) (State, error) {
	state, err := store.LoadState()
	switch {
	case err != nil: // A refusal would prevent all further updates.
		r.Logger.Error("replacing a damaged state", "error", err)
		return state, nil
	case state.Phase == phaseConfirmed && r.RescueCause != "":
		state.settleUpdate("the new version was kept, but the spacecraft is in rescue mode: " + r.RescueCause)
		state.Outcomes[len(state.Outcomes)-1].IsKept = true
	case state.Phase == phaseConfirmed:
		state.settleUpdate("")
	case state.Phase == phaseTrial:
		state.Other = state.Current
		state.settleUpdate("the spacecraft could not record the end of the trial")
	default:
		return state, nil
	}
	if err = store.saveState(&state); err != nil {
		r.Logger.Error("cannot record the outcome of an update", "error", err)
	}
	return state, err
}

// buildReceipt answers a serial that cannot have a further trial.
func (s *State) buildReceipt(serial int64) protocol.Receipt {
	switch index := slices.IndexFunc(s.Outcomes, func(known outcome) bool { return known.Serial == serial }); {
	case index < 0 && len(s.Outcomes) == maxOutcomeCount && serial < s.Outcomes[0].Serial:
		return protocol.BuildFailure(fmt.Errorf("the spacecraft has tried %d later updates, and no longer knows whether it tried this one", maxOutcomeCount))
	case index < 0:
		return protocol.Receipt{Status: protocol.StatusSuperseded}
	case s.Outcomes[index].IsKept:
		return protocol.Receipt{Status: protocol.StatusFailed, Message: s.Outcomes[index].Failure}
	case s.Outcomes[index].Failure != "":
		return protocol.Receipt{Status: protocol.StatusRolledBack, Message: s.Outcomes[index].Failure}
	default:
		return protocol.Receipt{Status: protocol.StatusOK}
	}
}
