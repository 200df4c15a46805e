package job

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file retries and cancels jobs.

// Retry describes the caller of RetryJob.
type Retry struct {
	Sender
	IsAttended bool `cbor:",omitempty"`
	// Content, unless zero, is another blob with the content of the push.
	Content encoder.Content `cbor:",omitzero"`
	// MaxFailures, unless nil, replaces that of a rollout.
	MaxFailures *int `cbor:",omitempty"`
}

// retryChange applies to the transfers that still have these attempts.
type retryChange struct {
	Retry
	Targets []retryTarget
}

type retryTarget struct {
	Spacecraft fleet.SpacecraftID
	Address    netip.Addr
	Attempt    int
}

// RetryJob gives a new lifetime to each of transfers that has ended without its effect, or is unconfirmed, and waits for their admission.
// It leaves one whose Attempt has changed since, as by a cancellation. It fails with ErrContentMissing before it changes any.
// A rollout continues from its first stage that has such a transfer, once it is not paused.
func (s *Service) RetryJob(ctx context.Context, transfers []*Transfer, retry Retry) error {
	var mutex sync.Mutex
	var retried []*Transfer
	pending, recovered := &retryChange{Retry: retry}, recoverRolloutState(transfers)
	if err := VisitTransfers(transfers, func(t *Transfer) error {
		target := retryTarget{t.scope.Spacecraft, t.PayloadAddress, t.Attempt}
		isDue, err := s.prepareRetry(ctx, t, retry)
		if !isDue {
			return err
		} else if t.Stream == 0 && t.needsBody() {
			err = s.touchBlob(ctx, t.scope.Customer, t.getSourceBlob())
		}
		mutex.Lock()
		defer mutex.Unlock()
		retried, pending.Targets = append(retried, t), append(pending.Targets, target)
		return err
	}); err != nil || len(retried) == 0 {
		return err
	}
	if err := s.checkRecordLimit(ctx, retried); err != nil {
		return err
	}
	first := retried[0]
	if err := s.changeJob(ctx, first, func(j *jobRecord) error {
		j.Change, j.stored.Blobs = &change{Retry: pending}, first.listBlobs()
		if rollout := newRolloutState(first); rollout != nil {
			previous := cmp.Or(j.Rollout, recovered)
			rollout.MaxFailures, rollout.IsPaused = *cmp.Or(retry.MaxFailures, &previous.MaxFailures), previous.IsPaused
			j.Rollout = rollout
		}
		return nil
	}); err != nil {
		return err
	}
	return s.admitTransfers(ctx, retried)
}

func (s *Service) retryTransfers(ctx context.Context, j *jobRecord) error {
	return visitConcurrently(j.Change.Retry.Targets, func(target retryTarget) error {
		key := NewTransfer(j.JobID, &fleet.Payload{Customer: j.stored.Customer, Spacecraft: target.Spacecraft, Address: target.Address}, Sender{}, protocol.Request{})
		for {
			t, err := s.loadTransfer(ctx, key)
			if errors.Is(err, ErrJobNotFound) || err == nil && t.Attempt != target.Attempt {
				return nil
			} else if err != nil {
				return err
			}
			if isDue, err := s.prepareRetry(ctx, t, j.Change.Retry.Retry); !isDue {
				return err
			}
			t.copyMaxFailures(j)
			if err := s.saveTransfer(ctx, t); !errors.Is(err, shard.ErrConflict) {
				return err
			}
		}
	})
}

// prepareRetry changes t to its next attempt, if it needs one, or revokes the cancellation of a delivered one.
func (s *Service) prepareRetry(ctx context.Context, t *Transfer, retry Retry) (isDue bool, _ error) {
	progress, err := s.GetProgress(ctx, t)
	if err == nil && t.IsCancelled && progress.State == api.JobDelivered { // The cancellation would stop the fallback from a rejected delta.
		t.Attempt, t.IsCancelled, t.IsDiscarded, t.HaltReason = t.Attempt+1, false, false, ""
		return true, nil
	}
	isUnconfirmed := progress.State == api.JobUnconfirmed // The agent installs one version once, so an attempt may follow it.
	if err != nil || !progress.State.IsRetryable() && !isUnconfirmed {
		return false, err
	}
	if progress.State == api.JobRolledBack {
		t.Request.Check.Round++
	}
	t.endAttempt(progress.DeliveredBytes)
	t.setSender(retry.Sender)
	t.IsAttended, t.Content, t.IsInDoubt = retry.IsAttended, cmp.Or(retry.Content, t.Content), t.IsInDoubt || isUnconfirmed
	t.Outcome, t.Request.Offset, t.BaseRank = Outcome{ResumeOffset: progress.ResumeOffset}, progress.ResumeOffset, min(t.BaseRank, rankWhole)
	t.IsCancelled, t.IsDiscarded, t.IsAwaitingDependency, t.StalledCount, t.EndedAt = false, false, false, 0, 0
	t.IsWaiting, t.HaltReason, t.WasPaused, t.HasSeparateReply = t.Rollout != nil, "", false, false
	err = s.startLifetime(t)
	return err == nil, err
}

// CancelJob cancels each transfer of the job that t belongs to. With isDiscarding, they also stop pinning its content.
func (s *Service) CancelJob(ctx context.Context, t *Transfer, isDiscarding bool) error {
	return s.changeJob(ctx, t, func(j *jobRecord) error {
		j.Change, j.CancelledAt = &change{IsCancelling: true, IsDiscarding: isDiscarding}, max(s.Clock.Now(), j.CancelledAt+1)
		if j.Rollout.isActive() {
			s.markHalted(j, string(api.JobCancelled))
		}
		return nil
	})
}

func (s *Service) cancelTransfers(ctx context.Context, j *jobRecord) error {
	transfers, err := s.ListTransfers(ctx, j.stored.Customer, 0, j.JobID)
	if err != nil {
		return err
	}
	return VisitTransfers(transfers, func(t *Transfer) error {
		for {
			err := s.cancelTransfer(ctx, t, j, j.Change.IsDiscarding)
			if !errors.Is(err, shard.ErrConflict) {
				return err
			}
			if t, err = s.loadTransfer(ctx, t); err != nil {
				return err
			}
		}
	})
}

// cancelTransfer stops a transfer unless the payload has all of it. It raises the attempt,
// so that no sender can retry from what it saw before the cancellation.
func (s *Service) cancelTransfer(ctx context.Context, t *Transfer, j *jobRecord, isDiscarding bool) error {
	progress, err := s.GetProgress(ctx, t)
	isRepeat, hasStream := t.CancelledAt >= j.CancelledAt, t.isRunning() && t.Stream != 0
	if err != nil || progress.State.IsFinal() && !progress.State.IsRetryable() || isRepeat && (!hasStream || !t.IsCancelled) {
		return err
	}
	t.WasPaused = t.WasPaused || j.isPaused()
	switch t.Attempt, t.CancelledAt, t.IsDiscarded = t.Attempt+1, j.CancelledAt, t.IsDiscarded || isDiscarding; {
	case hasStream:
		if t.IsCancelled = true; !isRepeat {
			err = s.saveTransfer(ctx, t)
		}
		if err == nil && progress.State != api.JobDelivered && !progress.State.IsFinal() {
			_, err = s.Shards.CancelStream(ctx, t.GetStreamID(t.Stream))
		}
		return err
	case t.State != "" && t.State != api.JobInterrupted:
		return s.saveTransfer(ctx, t)
	default:
		return s.stopTransfer(ctx, t, api.JobCancelled, "")
	}
}
