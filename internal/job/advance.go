package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// maxStalledCount limits consecutive automatic attempts that bring no new byte to the payload.
const maxStalledCount = 16

const overriddenMessage = custody.ReasonOverridden + "; the job may have been finished or cancelled, and a retry gets its receipt or sends it"

// advanceTransfer takes a pending transfer's next step, which ends with a write of its record.
func (s *Service) advanceTransfer(ctx context.Context, t *Transfer) error {
	if isQueued, err := s.queueTransfer(ctx, t); !isQueued {
		return err
	}
	return s.settleAttempt(ctx, t)
}

// queueTransfer takes one of the steps before the wait for the payload. Unless isQueued, it has written the record, or has failed.
func (s *Service) queueTransfer(ctx context.Context, t *Transfer) (isQueued bool, _ error) {
	switch {
	case t.isOverridden && t.isRunning():
		return false, s.failOverriddenTransfer(ctx, t)
	case len(t.ObsoleteStreams) > 0:
		for _, number := range t.ObsoleteStreams {
			if _, err := s.Shards.CancelStream(ctx, t.GetStreamID(number)); err != nil && !errors.Is(err, shard.ErrNotFound) {
				return false, err
			}
		}
		t.ObsoleteStreams = nil
		return false, s.saveTransfer(ctx, t)
	case t.isRunning() && s.findDenial(t) != nil:
		return s.stopDeniedTransfer(ctx, t)
	case t.Stream == 0:
		return false, s.openAttempt(ctx, t)
	default:
		return s.fillAttempt(ctx, t)
	}
}

// settleAttempt waits for the stream's outcome and the agent's receipt, and then ends or resumes the transfer.
func (s *Service) settleAttempt(ctx context.Context, t *Transfer) error {
	info, err := s.Shards.WaitForOutcome(ctx, t.GetStreamID(t.Stream))
	if err != nil {
		return err
	}
	t.SavedBytes, t.DeliveredBytes = info.SavedBytes, info.DeliveredBytes
	encoded, err := io.ReadAll(io.LimitReader(shard.NewStreamReader(ctx, s.Shards.ReadReply, info.ID, 0), protocol.MaxListingBytes))
	if err != nil && !errors.Is(err, shard.ErrCut) && !errors.Is(err, shard.ErrFreed) {
		return err
	}
	reply := bytes.NewBuffer(encoded)
	receipt, receiptErr := protocol.ReadMessage[protocol.Receipt](reply)
	if isListing := t.Request.Operation == protocol.OperationList; receiptErr != nil || isListing && err != nil {
		receipt = protocol.Receipt{}
	} else if isListing && receipt.Status == protocol.StatusOK {
		registry := s.GetRegistry()
		if registry == nil {
			return shard.ErrUnavailable
		}
		if err := s.saveListing(ctx, t, buildListing(registry, info, receipt, reply.Bytes())); err != nil {
			return err
		}
	}
	if t.Platform = cmp.Or(fmt.Sprintf("%.100s", receipt.Platform), t.Platform); t.isQueryNegative(receipt.Status) {
		return s.finishReceiptQuery(ctx, t)
	} else if receipt.Status == protocol.StatusArchiveRejected {
		return s.replaceArchive(ctx, t, receipt)
	}
	if outcome := t.interpretReceipt(receipt); outcome.State == api.JobExpired {
		t.IsInDoubt = t.IsInDoubt && !t.isUpdate() // A spacecraft answers so only for a serial above all that it has tried.
		return s.finishTransfer(ctx, t, t.markDoubt(outcome))
	} else if outcome.State != "" {
		if t.IsInDoubt = false; outcome.State.IsInstalled() || outcome.State == api.JobCompleted {
			if err := s.recordVersions(ctx, t); err != nil {
				return err
			}
		}
		return s.finishTransfer(ctx, t, outcome)
	}
	if receipt.Status == protocol.StatusBaseMissing || receipt.Status == protocol.StatusCorrupt {
		return s.replaceBody(ctx, t, receipt)
	}
	if receipt.StateID != 0 && !t.IsCancelled {
		return s.verifyOrder(ctx, t, info, receipt)
	}
	isHeld := receipt.Status == protocol.StatusIncomplete && receipt.Offset >= t.Request.BodyBytes && t.Request.After.Version != 0
	if (isHeld || info.Reason == protocol.ReasonDependencyFailed) && !t.IsCancelled {
		if dependency, err := s.findDependencyTransfer(ctx, t); errors.Is(err, errDependencyEvicted) {
			return s.failForDependency(ctx, t, err.Error())
		} else if err != nil {
			return err
		} else if dependency != nil {
			if t.endAttempt(info.DeliveredBytes); isHeld {
				t.Request.Offset, t.ResumeOffset = t.Request.BodyBytes, t.Request.BodyBytes
			}
			return s.holdForDependency(ctx, t, dependency)
		} else if !isHeld && t.mayQueryReceipt() {
			return s.failForDependency(ctx, t, info.Reason)
		}
	}
	return s.resumeTransfer(ctx, t, info, receipt)
}

// isOutcomeStatus reports whether a receipt ends its transfer.
func isOutcomeStatus(status protocol.Status) bool {
	return !slices.Contains([]protocol.Status{0, protocol.StatusIncomplete, protocol.StatusBaseMissing, protocol.StatusCorrupt, protocol.StatusArchiveRejected}, status)
}

// interpretReceipt returns no state if another attempt can finish the transfer.
func (t *Transfer) interpretReceipt(receipt protocol.Receipt) Outcome {
	outcome := Outcome{Message: fmt.Sprintf("%.2000s", receipt.Message), Reply: receipt.CommandReply}
	if !isOutcomeStatus(receipt.Status) {
		return outcome
	}
	switch receipt.Status {
	case protocol.StatusOK:
		if outcome.State = api.JobCompleted; t.Request.Operation.IsPush() {
			outcome.State = api.JobInstalled
		}
	case protocol.StatusCommandFailed:
		outcome.State = api.JobCommandFailed
	case protocol.StatusExpired:
		outcome.State, outcome.ResumeOffset = api.JobExpired, min(max(receipt.Offset, 0), t.Request.BodyBytes)
	case protocol.StatusRolledBack:
		outcome.State = api.JobRolledBack
	case protocol.StatusSuperseded:
		outcome.State, outcome.Message = api.JobSuperseded, "a later job for the path has reached the payload"
		if t.isUpdate() {
			outcome.Message = supersededUpdateMessage
		}
		if t.IsInDoubt && t.Request.Command.Port != 0 && !receipt.IsCommandUnsent {
			outcome.State, outcome.Message = api.JobCommandFailed, "the receipt was lost, and a later job has replaced it on the payload; the command may have run"
		}
	default:
		outcome.State, outcome.ResumeOffset = api.JobFailed, min(max(receipt.Offset, 0), t.Request.BodyBytes)
	}
	return outcome
}

// replaceBody follows a receipt that rejects the body.
func (s *Service) replaceBody(ctx context.Context, t *Transfer, receipt protocol.Receipt) error {
	t.Message = cmp.Or(fmt.Sprintf("%.2000s", receipt.Message), "the payload lacks the base of the first delta")
	if t.IsCancelled {
		return s.stopTransfer(ctx, t, api.JobCancelled, "")
	}
	if t.endAttempt(t.DeliveredBytes); !t.rejectBody(receipt.Status == protocol.StatusCorrupt) {
		return s.stopTransfer(ctx, t, api.JobFailed, t.Message)
	}
	t.IsAutomatic = true
	return s.saveTransfer(ctx, t)
}

// resumeTransfer starts an automatic attempt: from the agent's offset if receipt has one, or else without a body, to ask for it.
func (s *Service) resumeTransfer(ctx context.Context, t *Transfer, info custody.StreamInfo, receipt protocol.Receipt) error {
	nextOffset, estimatedOffset := t.Request.BodyBytes, t.estimateResumeOffset(info)
	t.Message = cmp.Or(protocol.DescribeFailure(info.Reason), "the receipt was lost")
	if t.StalledCount++; receipt.Status == protocol.StatusIncomplete {
		if nextOffset = min(max(receipt.Offset, 0), nextOffset); nextOffset > t.ResumeOffset {
			t.StalledCount = 0
		}
		t.ResumeOffset, estimatedOffset, t.Message = nextOffset, nextOffset, fmt.Sprintf("resumed at %d of %d bytes", nextOffset, t.Request.BodyBytes)
	}
	t.IsInDoubt = t.IsInDoubt || receipt.Status == 0 && t.mayHaveArrived(info)
	outcome := Outcome{Message: info.Reason, ResumeOffset: estimatedOffset}
	switch {
	case info.State == custody.StateCancelled || info.State == custody.StateExpired && !t.mayQueryReceipt() || info.Reason == custody.ReasonOverridden || !protocol.IsTransient(info.Reason):
		outcome.State = api.JobState(info.State)
		outcome = t.markDoubt(outcome)
	case t.IsCancelled && (!t.IsInDoubt || receipt.Status != 0):
		outcome.State = api.JobCancelled
		outcome = t.markDoubt(outcome)
	case t.StalledCount > maxStalledCount:
		outcome.State, outcome.Message = api.JobFailed, fmt.Sprintf("%d attempts brought no new byte to the payload: %s", t.StalledCount, t.Message)
		outcome = t.markDoubt(outcome)
	default:
		t.endAttempt(min(info.DeliveredBytes+info.InDoubtBytes, info.SavedBytes))
		t.Request.Offset, t.IsAutomatic = nextOffset, true
		return s.saveTransfer(ctx, t)
	}
	return s.finishTransfer(ctx, t, outcome)
}

// failOverriddenTransfer treats t as a restore does. The commands that an override has lost may have finished or cancelled it.
func (s *Service) failOverriddenTransfer(ctx context.Context, t *Transfer) error {
	t.IsInDoubt = true
	return s.finishTransfer(ctx, t, Outcome{State: api.JobFailed, Message: overriddenMessage, ResumeOffset: t.ResumeOffset})
}

// stopTransfer ends a transfer without a receipt.
func (s *Service) stopTransfer(ctx context.Context, t *Transfer, state api.JobState, message string) error {
	return s.finishTransfer(ctx, t, t.markDoubt(Outcome{State: state, Message: message, ResumeOffset: t.ResumeOffset}))
}

// markDoubt fails a transfer that stops although the agent may have finished it.
func (t *Transfer) markDoubt(outcome Outcome) Outcome {
	if t.IsInDoubt {
		outcome.State, outcome.Message = api.JobFailed, "the payload may have finished, but its receipt was lost; a retry gets the receipt"
	}
	return outcome
}

// markHalt renames a cancellation that a halt has caused.
func (t *Transfer) markHalt(outcome Outcome) Outcome {
	if outcome.State == api.JobCancelled && t.HaltReason != "" {
		outcome.State, outcome.Message = api.JobHalted, t.HaltReason
	}
	return outcome
}

func (t *Transfer) markObsolete(number uint64) {
	if number != 0 && number != t.Body.Stream && !slices.Contains(t.ObsoleteStreams, number) {
		t.ObsoleteStreams = append(t.ObsoleteStreams, number)
	}
}

func (t *Transfer) endAttempt(uplinkBytes uint64) {
	t.markObsolete(t.Stream)
	t.Attempt, t.Stream, t.EarlierUplinkBytes = t.Attempt+1, 0, t.EarlierUplinkBytes+int64(uplinkBytes)
	t.SavedBytes, t.DeliveredBytes, t.IsFirstAttempt = 0, 0, false
}

// finishTransfer commits the outcome together with its event.
func (s *Service) finishTransfer(ctx context.Context, t *Transfer, outcome Outcome) error {
	if t.Body.Stream != 0 {
		t.freeBody()
	}
	t.markObsolete(t.Stream)
	outcome = s.markDenial(t, outcome)
	t.Outcome, t.EndedAt = t.markHalt(outcome), s.Clock.Now()
	if err := s.separateReply(ctx, t); err != nil {
		return err
	}
	if isSatisfied, err := s.hasSatisfiedDependency(ctx, t); err != nil {
		return err
	} else if isSatisfied { // A retry can follow the expiry of the dependency's history.
		t.Request.After = succeededJob
	}
	if t.hasSucceeded() {
		if err := s.recordSuccess(ctx, t); err != nil {
			return err
		}
	}
	return s.saveTransfer(ctx, t, t.buildOutcomeEvent())
}

// buildEvent returns an event without a kind.
func (t *Transfer) buildEvent() custody.Event {
	event := custody.Event{
		Customer: t.scope.Customer, Engineer: t.GetOwner(), Stream: t.GetStreamID(0), JobID: t.JobID, Path: t.Request.Path,
	}
	event.DeviceAddress, event.PayloadAddress = t.getAddresses()
	return event
}

func (t *Transfer) buildOutcomeEvent() custody.Event {
	event := t.buildEvent()
	switch t.State {
	case api.JobInstalled:
		event.Kind = custody.EventInstalled
	case api.JobCompleted:
		event.Kind = custody.EventJobCompleted
	default:
		event.Kind, event.Reason = custody.EventJobFailed, strings.TrimSuffix(fmt.Sprintf("%s: %s", t.State, t.Message), ": ")
	}
	return event
}
