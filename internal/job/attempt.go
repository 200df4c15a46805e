package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file queues one attempt in three steps: it opens an empty stream, names it and its body in the record, and then fills it.
// So the record names every stream that has a byte, and pins the blob that the stream reads.

const (
	// The delay before an attempt doubles with each stalled one.
	minResumeDelay = 50 * time.Millisecond
	maxResumeDelay = 5 * time.Minute
)

// openAttempt waits until the next attempt may start, and ends with a write of the record.
func (s *Service) openAttempt(ctx context.Context, t *Transfer) error {
	waitCtx, cancel := context.WithTimeout(ctx, t.getAttemptDeadline().Sub(s.Clock.Now()))
	defer cancel()
	failure, err := s.waitForStart(waitCtx, t)
	if err == nil && failure == "" {
		err = s.prepareBody(waitCtx, t)
	}
	if err == nil && failure == "" && waitCtx.Err() == nil {
		var id fleet.StreamID
		if id, err = s.openStream(ctx, t); err == nil {
			return s.saveStream(ctx, t, id)
		}
	}
	refusal := findRefusal(err)
	pending, isPending := errors.AsType[dependencyPendingError](err)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case failure != "":
		return s.failForDependency(ctx, t, failure)
	case refusal != nil:
		return s.handleRefusal(ctx, t, refusal)
	case isPending && t.isUpdate():
		return s.holdForUpdate(ctx, t, pending.dependency)
	case isPending:
		t.endAttempt(0)
		return s.holdForDependency(ctx, t, pending.dependency)
	case waitCtx.Err() != nil && t.mayQueryReceipt() && !t.isQueryingReceipt() && !t.needsBody():
		return s.startReceiptQuery(ctx, t, "its lifetime has ended")
	case waitCtx.Err() != nil:
		return s.stopTransfer(ctx, t, api.JobExpired, t.Message)
	case errors.Is(err, ErrContentMissing):
		return s.stopTransfer(ctx, t, api.JobInterrupted, err.Error())
	case errors.Is(err, shard.ErrNotFound) && t.After != 0:
		return s.failForDependency(ctx, t, fmt.Sprintf("%s: stream %s was not found", protocol.ReasonDependencyFailed, t.GetStreamID(t.After)))
	case errors.Is(err, errDependencyEvicted):
		return s.failForDependency(ctx, t, err.Error())
	case errors.Is(err, shard.ErrForbidden), errors.Is(err, blob.ErrDerivation), errors.Is(err, shard.ErrRevoked) && rpc.GetCredential(ctx).TokenHash == "":
		return s.stopTransfer(ctx, t, api.JobFailed, err.Error())
	default:
		return err
	}
}

// waitForStart holds an attempt that is not due. failure, unless empty, says why it must never start.
func (s *Service) waitForStart(ctx context.Context, t *Transfer) (failure string, err error) {
	if t.IsWaiting {
		t.Message = "its stage had not started"
		return "", s.waitForStage(ctx, t)
	}
	if err = sleep.For(ctx, min(minResumeDelay<<t.StalledCount-minResumeDelay, maxResumeDelay)); err == nil && t.IsAwaitingDependency {
		if failure, err = s.waitForDependency(ctx, t); err == nil && failure == "" {
			t.IsAwaitingDependency, t.Message, t.Request.After = false, "", succeededJob
		}
	}
	if err == nil && t.isUpdate() && !t.isQueryingReceipt() {
		err = s.waitForEarlierUpdates(ctx, t)
	}
	return failure, err
}

func (t *Transfer) getAddresses() (device, payload netip.AddrPort) {
	return netip.AddrPortFrom(t.DeviceAddress, 0), netip.AddrPortFrom(t.PayloadAddress, protocol.Port)
}

func (s *Service) openStream(ctx context.Context, t *Transfer) (_ fleet.StreamID, err error) {
	open := shard.OpenRequest{
		Key: fmt.Sprintf("%s%s%d", custody.JobKeyPrefix, t.getKey(), t.Attempt), Label: t.JobID, Priority: t.Priority, IsUnstaged: t.IsUnstaged, Device: t.Device,
		Lifetime:     max(t.getAttemptDeadline().Sub(s.Clock.Now()), 1), // 0 would select the default.
		IsUnattended: !t.IsAttended || !t.IsFirstAttempt,
		IsKeyNew:     true, // The transfer's record, which is not in the history, names every stream that has carried a byte.
	}
	if open.DeviceAddress, open.PayloadAddress = t.getAddresses(); !t.IsFirstAttempt && t.Attempt > 0 {
		open.Key = custody.ResumptionKeyPrefix + open.Key
	}
	if open.After, err = s.resolveDependency(ctx, t); err != nil {
		return fleet.StreamID{}, err
	}
	attachment, err := s.Shards.OpenStream(ctx, open)
	if err != nil {
		return fleet.StreamID{}, err
	}
	attachment.Close()
	return attachment.GetInfo().ID, nil
}

// saveStream makes a new stream the transfer's, or cancels it if the transfer can no longer use it.
func (s *Service) saveStream(ctx context.Context, t *Transfer, id fleet.StreamID) error {
	t.Stream, t.Request.IsRepeat = id.Number, t.Request.IsRepeat || t.IsInDoubt && t.hasCommand()
	err := s.saveTransfer(ctx, t)
	if !errors.Is(err, shard.ErrConflict) {
		return err
	}
	stored, readErr := s.loadTransfer(ctx, t)
	if readErr == nil && stored.Attempt >= t.Attempt && (stored.Stream != 0 || stored.State != "") && stored.Stream != id.Number && stored.Body.Stream != id.Number {
		_, _ = s.Shards.CancelStream(ctx, id) // Otherwise it expires.
	}
	return err
}

// fillAttempt saves the request and the body in the transfer's stream. Unless isQueued, it has written the record instead.
func (s *Service) fillAttempt(ctx context.Context, t *Transfer) (isQueued bool, _ error) {
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.Stream))
	hasEnded := info.State.IsOutcome() || info.State == custody.StateUnconfirmed
	switch {
	case err != nil || info.End == custody.EndFIN || hasEnded && (info.SavedBytes > 0 || !t.IsAutomatic):
		return err == nil, err
	case !t.IsAutomatic:
		return false, s.stopTransfer(ctx, t, api.JobInterrupted, "its sender's upload was incomplete at the upgrade")
	case hasEnded: // FillStream repeats a refusal, and has no other effect.
	case info.SavedBytes > 0 || t.needsBody() && !t.hasBody(): // Release 0.3 was copying into the stream.
		t.endAttempt(info.DeliveredBytes)
		return false, s.saveTransfer(ctx, t)
	case t.needsBody():
		if err := s.Blobs.TouchBlobs(ctx, t.scope.Customer, t.Body.Blob); errors.Is(err, blob.ErrNotFound) {
			isFirstAttempt := t.IsFirstAttempt
			t.freeBody()
			t.endAttempt(0)
			t.IsFirstAttempt = isFirstAttempt
			return false, s.saveTransfer(ctx, t)
		} else if err != nil {
			return false, err
		}
	}
	source := custody.Source{Header: t.encodeRequest()}
	if t.needsBody() {
		source.Digest, source.BlobStart, source.BlobEnd = t.Body.Blob, uint64(t.Request.Offset-t.Body.BodyOffset), uint64(t.Request.BodyBytes-t.Body.BodyOffset)
	}
	err = s.Shards.FillStream(ctx, info.ID, custody.Fill{Source: source, Deadline: t.getAttemptDeadline()})
	if refusal := findRefusal(err); refusal != nil {
		t.Attempt, t.Stream = t.Attempt+1, 0 // The refusal has ended the stream.
		return false, s.handleRefusal(ctx, t, refusal)
	}
	return err == nil, err
}

// findRefusal returns nil also for a refusal that says nothing about the transfer, and soon ends.
func findRefusal(err error) *shard.RefusalError {
	if refusal, _ := errors.AsType[*shard.RefusalError](err); refusal != nil && refusal.Reason != shard.ReasonNoQuorum && refusal.Reason != shard.ReasonOverloaded {
		return refusal
	}
	return nil
}

// handleRefusal fails a transfer whose sender waits for its admission, or that can never fit. Others, and all later stages, wait for space until their deadline.
func (s *Service) handleRefusal(ctx context.Context, t *Transfer, refusal *shard.RefusalError) error {
	message := "refused: " + refusal.Reason
	if t.IsFirstAttempt && t.Stage == 0 || refusal.RetryAt == 0 {
		return s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: api.JobFailed, Message: message, ResumeOffset: t.ResumeOffset, Refusal: refusal}))
	}
	t.Message, t.StalledCount, t.IsFirstAttempt = message, min(t.StalledCount+1, maxStalledCount-1), false
	return s.saveTransfer(ctx, t)
}

// hasCommand reports whether the agent runs a program or a check, or sends a command.
func (t *Transfer) hasCommand() bool {
	return t.Request.Operation == protocol.OperationRun || t.Request.Command.Port != 0 || t.Request.Check.Command != ""
}

// setDeadline also sets that of the command and the check.
func (t *Transfer) setDeadline(deadline fleet.Time) {
	if t.Deadline, t.Request.Deadline = deadline, 0; t.hasCommand() || t.isUpdate() {
		t.Request.Deadline = deadline
	}
}

// startLifetime prepares a new or retried transfer.
func (s *Service) startLifetime(t *Transfer) error {
	registry := s.GetRegistry()
	if registry == nil || registry.GetCustomer(t.scope.Customer) == nil && !t.isUpdate() {
		return shard.ErrUnavailable
	}
	lifetime := cmp.Or(t.Lifetime, cmp.Or(registry.GetCustomer(t.scope.Customer), &fleet.Customer{}).GetPortRule(protocol.Port).Lifetime, fleet.DefaultStreamLifetime)
	t.setDeadline(s.Clock.Now().Add(min(lifetime, fleet.MaxLifetime)))
	if t.Request = t.Request.StampVersion(); t.Request.Command.Port != 0 {
		t.Request.JobID = t.JobID
	}
	if t.isQueryingReceipt() {
		t.Request.After = protocol.JobKey{}
	}
	t.Request.IsConfined = t.Request.IsConfined || grant.IsRestricted(registry, t.Engineer) || grant.IsRestricted(registry, t.GetOwner())
	t.IsAutomatic, t.IsFirstAttempt = true, t.Request.Operation != protocol.OperationList
	return nil
}
