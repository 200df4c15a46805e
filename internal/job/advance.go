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
	switch {
	case t.isOverridden && t.isRunning():
		return s.failOverriddenTransfer(ctx, t)
	case len(t.ObsoleteStreams) > 0:
		for _, number := range t.ObsoleteStreams {
			if _, err := s.Shards.CancelStream(ctx, t.GetStreamID(number)); err != nil && !errors.Is(err, shard.ErrNotFound) {
				return err
			}
		}
		t.ObsoleteStreams = nil
		return s.saveTransfer(ctx, t)
	case t.Stream == 0:
		return s.openAutomaticStream(ctx, t)
	case t.IsAutomatic:
		if err := s.fillAutomaticStream(ctx, t); errors.Is(err, errBodyMissing) {
			return s.finishTransfer(ctx, t, t.buildInterruption())
		} else if err != nil {
			return err
		}
	}
	return s.settleAttempt(ctx, t)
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
		if err := s.saveListing(ctx, t, s.buildListing(info, receipt, reply.Bytes())); err != nil {
			return err
		}
	}
	if outcome := t.interpretReceipt(receipt); outcome.State != "" {
		t.IsInDoubt = false
		return s.finishTransfer(ctx, t, outcome)
	}
	isHeld := receipt.Status == protocol.StatusIncomplete && receipt.Offset >= t.Request.BodyBytes && t.Request.After.Version != 0
	if (isHeld || info.Reason == protocol.ReasonDependencyFailed) && !t.IsCancelled {
		if dependency, err := s.findDependencyTransfer(ctx, t); err != nil {
			return err
		} else if dependency != nil {
			if t.endAttempt(info.DeliveredBytes); isHeld {
				t.Request.Offset, t.ResumeOffset, t.IsInDoubt = t.Request.BodyBytes, t.Request.BodyBytes, false
			}
			t.IsAutomatic, t.IsAwaitingDependency, t.Message = true, true, "waiting for job "+dependency.JobID
			return s.saveTransfer(ctx, t)
		}
	}
	return s.resumeTransfer(ctx, t, info, receipt)
}

// interpretReceipt returns no state if another attempt can finish the transfer.
func (t *Transfer) interpretReceipt(receipt protocol.Receipt) Outcome {
	outcome := Outcome{Message: fmt.Sprintf("%.2000s", receipt.Message), Reply: receipt.CommandReply}
	switch receipt.Status {
	case 0, protocol.StatusIncomplete:
	case protocol.StatusOK:
		if outcome.State = api.JobCompleted; t.Request.Operation.IsPush() {
			outcome.State = api.JobInstalled
		}
	case protocol.StatusCommandFailed:
		outcome.State = api.JobCommandFailed
	case protocol.StatusSuperseded:
		outcome.State, outcome.Message = api.JobSuperseded, "a later job for the path has reached the payload"
		if t.IsInDoubt && t.Request.Command.Port != 0 && !receipt.IsCommandUnsent {
			outcome.State, outcome.Message = api.JobCommandFailed, "the receipt was lost, and a later job has replaced it on the payload; the command may have run"
		}
	case protocol.StatusBaseMissing:
		outcome.Message = "the base of the delta is not on board; a retry sends the whole file"
		fallthrough
	case protocol.StatusCorrupt:
		outcome.State, t.Request.Base = api.JobInterrupted, protocol.Digest{}
	default:
		outcome.State, outcome.ResumeOffset = api.JobFailed, min(max(receipt.Offset, 0), t.Request.BodyBytes)
	}
	return outcome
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
	t.IsInDoubt = receipt.Status == 0 && (t.IsInDoubt || info.DeliveredBytes+info.InDoubtBytes >= uint64(t.Request.CountStreamBytes()))
	outcome := Outcome{Message: info.Reason, ResumeOffset: estimatedOffset}
	switch {
	case info.State == custody.StateCancelled || info.State == custody.StateExpired || info.Reason == custody.ReasonOverridden || !protocol.IsTransient(info.Reason):
		outcome.State = api.JobState(info.State)
		outcome = t.markDoubt(outcome)
	case t.IsCancelled && !t.IsInDoubt:
		outcome.State = api.JobCancelled
	case t.StalledCount > maxStalledCount:
		outcome.State, outcome.Message = api.JobInterrupted, t.Message
	case nextOffset < t.Body.BodyOffset:
		outcome = t.buildInterruption()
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

func (t *Transfer) buildInterruption() Outcome {
	message := fmt.Sprintf("the payload has %d of %d bytes, and the gateways lack the rest", t.ResumeOffset, t.Request.BodyBytes)
	return Outcome{State: api.JobInterrupted, Message: message, ResumeOffset: t.ResumeOffset}
}

func (t *Transfer) markObsolete(number uint64) {
	if number != 0 && number != t.Body.Stream && !slices.Contains(t.ObsoleteStreams, number) {
		t.ObsoleteStreams = append(t.ObsoleteStreams, number)
	}
}

func (t *Transfer) freeBody() {
	number := t.Body.Stream
	t.Body = retainedBody{}
	t.markObsolete(number)
}

func (t *Transfer) endAttempt(uplinkBytes uint64) {
	t.markObsolete(t.Stream)
	t.Attempt, t.Stream, t.EarlierUplinkBytes = t.Attempt+1, 0, t.EarlierUplinkBytes+int64(uplinkBytes)
	t.SavedBytes, t.DeliveredBytes = 0, 0
}

// finishTransfer commits the outcome together with its event.
func (s *Service) finishTransfer(ctx context.Context, t *Transfer, outcome Outcome) error {
	if t.IsCancelled && outcome.State == api.JobInterrupted { // A waiting sender resumes an interrupted transfer.
		outcome.State = api.JobCancelled
		outcome = t.markDoubt(outcome)
	}
	t.freeBody()
	t.markObsolete(t.Stream)
	t.Outcome, t.EndedAt = outcome, s.Clock.Now()
	if err := s.separateReply(ctx, t); err != nil {
		return err
	}
	return s.saveTransfer(ctx, t, t.buildOutcomeEvent())
}

func (t *Transfer) buildOutcomeEvent() custody.Event {
	open := t.buildOpenRequest("")
	event := custody.Event{
		Customer: t.scope.Customer, Engineer: t.Engineer, Stream: t.GetStreamID(0), JobID: t.JobID, Path: t.Request.Path,
		DeviceAddress: open.DeviceAddress, PayloadAddress: open.PayloadAddress,
	}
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
