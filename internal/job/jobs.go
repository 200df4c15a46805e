package job

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file has the changes that clients ask for.

const (
	// AdmissionTimeout is how long a request waits for its transfers to be queued. Their leaders continue after that.
	AdmissionTimeout = 10 * time.Second
	// recordTimeout is how long the open of a deletion's stream and its record may continue after the client has disconnected.
	recordTimeout = 5 * time.Second
)

var (
	// ErrJobNotFound reports that a job lacks a target.
	ErrJobNotFound = errors.New("the job has no such record")
	// ErrJobIDInUse reports a new job with the ID of a different one.
	ErrJobIDInUse = errors.New("the job_id belongs to a job with another content, path, command or targets; use a new job_id")
)

// CreateJob stores results of NewTransfer, which are all the targets of one job, and waits for their admission. A repeat changes nothing.
func (s *Service) CreateJob(ctx context.Context, transfers []*Transfer) error {
	first := transfers[0]
	if isStored, err := s.findEqualJob(ctx, transfers); err != nil {
		return err
	} else if isStored {
		return s.admitTransfers(ctx, transfers)
	}
	if err := s.assignVersion(ctx, transfers); err != nil {
		return err
	}
	for _, t := range transfers {
		if err := s.startLifetime(t); err != nil {
			return err
		}
	}
	if len(transfers) == 1 && first.Request.Operation == protocol.OperationDelete {
		if err := s.createDeletion(ctx, first); err != nil {
			return err
		}
	} else if err := s.StoreTransfers(ctx, transfers); err != nil {
		return err
	}
	if _, err := s.findEqualJob(ctx, transfers); err != nil { // A concurrent request may have had the same ID.
		return err
	}
	return s.admitTransfers(ctx, transfers)
}

// findEqualJob reports whether the job of transfers is stored. It fails with ErrJobIDInUse if another push has its ID.
func (s *Service) findEqualJob(ctx context.Context, transfers []*Transfer) (isStored bool, _ error) {
	first := transfers[0]
	if !first.Request.Operation.IsPush() { // The gateways choose its ID, so only its own shard must answer.
		_, err := s.loadTransfer(ctx, first)
		if errors.Is(err, ErrJobNotFound) {
			return false, nil
		}
		return err == nil, err
	}
	stored, err := s.LoadJob(ctx, first.scope.Customer, first.JobID)
	if err != nil || len(stored) == 0 {
		return false, err
	}
	isTarget := map[netip.Addr]bool{}
	for _, t := range transfers {
		isTarget[t.PayloadAddress] = true
	}
	if max(stored[0].TargetCount, len(stored)) != len(transfers) || slices.ContainsFunc(stored, func(t *Transfer) bool {
		return !isTarget[t.PayloadAddress] || t.Request.Operation != first.Request.Operation || t.Request.File != first.Request.File || t.Request.Command != first.Request.Command
	}) {
		return false, ErrJobIDInUse
	}
	return true, nil
}

// createDeletion stores t only once it has a stream, so that a full queue refuses the request, and leaves no job.
func (s *Service) createDeletion(ctx context.Context, t *Transfer) error {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx)) // A stream that no record names stays empty until it expires.
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(recordTimeout, cancel) })()
	id, err := s.openStream(extended, t)
	if err != nil {
		return err
	}
	return shard.IgnoreConflict(s.saveStream(extended, t, id))
}

// admitTransfers queues the stored transfers before the response, so that their streams precede the caller's next ones.
// It fails only if ctx ends: the leaders repeat any step.
func (s *Service) admitTransfers(ctx context.Context, transfers []*Transfer) error {
	stepCtx, cancel := context.WithTimeout(ctx, AdmissionTimeout)
	defer cancel()
	_ = VisitTransfers(transfers, func(t *Transfer) error {
		for isQueued := false; !isQueued; {
			stored, err := s.loadTransfer(stepCtx, t)
			if err != nil || !stored.isRunning() || !stored.IsFirstAttempt && stored.Attempt > 0 {
				return err
			}
			if isQueued, err = s.queueTransfer(stepCtx, stored); shard.IgnoreConflict(err) != nil {
				return err
			} else if isQueued {
				s.tasks.StartTask(s.buildTask(stored.buildRecord()))
			}
		}
		return nil
	})
	return ctx.Err()
}

// Retry describes the caller of RetryJob.
type Retry struct {
	Sender
	IsAttended bool
	// Content, unless zero, is another blob with the content of the push.
	Content encoder.Content
}

// RetryJob gives a new lifetime to each of transfers that has ended without its effect, or is unconfirmed, and waits for their admission.
// It leaves one whose Attempt has changed since, as by a cancellation. It fails with ErrContentMissing before it changes any.
func (s *Service) RetryJob(ctx context.Context, transfers []*Transfer, retry Retry) error {
	var mutex sync.Mutex
	var retried []*Transfer
	if err := VisitTransfers(transfers, func(t *Transfer) error {
		isDue, err := s.prepareRetry(ctx, t, retry)
		mutex.Lock()
		defer mutex.Unlock()
		if isDue {
			retried = append(retried, t)
		}
		return err
	}); err != nil {
		return err
	}
	if err := VisitTransfers(retried, func(t *Transfer) error {
		for {
			err, attempt := s.saveTransfer(ctx, t), t.Attempt-1
			if !errors.Is(err, shard.ErrConflict) {
				return err
			}
			if t, err = s.loadTransfer(ctx, t); err != nil || t.Attempt != attempt {
				return err
			}
			if isDue, err := s.prepareRetry(ctx, t, retry); !isDue {
				return err
			}
		}
	}); err != nil {
		return err
	}
	return s.admitTransfers(ctx, retried)
}

// prepareRetry changes t to its next attempt, if it needs one, or revokes the cancellation of a delivered one.
func (s *Service) prepareRetry(ctx context.Context, t *Transfer, retry Retry) (isDue bool, _ error) {
	progress, err := s.GetProgress(ctx, t)
	if err == nil && t.IsCancelled && progress.State == api.JobDelivered { // The cancellation would stop the fallback from a rejected delta.
		t.Attempt, t.IsCancelled, t.IsDiscarded = t.Attempt+1, false, false
		return true, nil
	}
	isUnconfirmed := progress.State == api.JobUnconfirmed // The agent installs one version once, so an attempt may follow it.
	if err != nil || !progress.State.IsRetryable() && !isUnconfirmed {
		return false, err
	}
	t.endAttempt(progress.DeliveredBytes)
	t.Sender, t.IsAttended, t.Content, t.IsInDoubt = retry.Sender, retry.IsAttended, cmp.Or(retry.Content, t.Content), t.IsInDoubt || isUnconfirmed
	t.Outcome, t.Request.Offset, t.BaseRank = Outcome{ResumeOffset: progress.ResumeOffset}, progress.ResumeOffset, min(t.BaseRank, rankWhole)
	t.IsCancelled, t.IsDiscarded, t.IsAwaitingDependency, t.StalledCount, t.EndedAt = false, false, false, 0, 0
	if err = s.startLifetime(t); err == nil && t.needsBody() {
		err = s.TouchContent(ctx, t.scope.Customer, t.Content)
	}
	return err == nil, err
}

// cancelTransfer stops a transfer unless the payload has all of it. It raises the attempt,
// so that no sender can retry from what it saw before the cancellation.
func (s *Service) cancelTransfer(ctx context.Context, t *Transfer, cancelledAt fleet.Time, isDiscarding bool) error {
	for {
		progress, err := s.GetProgress(ctx, t)
		isRepeat, hasStream := t.CancelledAt >= cancelledAt, t.isRunning() && t.Stream != 0
		if err != nil || progress.State.IsFinal() && !progress.State.IsRetryable() || isRepeat && (!hasStream || !t.IsCancelled) {
			return err
		}
		switch t.Attempt, t.CancelledAt, t.IsDiscarded = t.Attempt+1, cancelledAt, t.IsDiscarded || isDiscarding; {
		case hasStream:
			if t.IsCancelled = true; !isRepeat {
				err = s.saveTransfer(ctx, t)
			}
			if err == nil && progress.State != api.JobDelivered && !progress.State.IsFinal() {
				_, err = s.Shards.CancelStream(ctx, t.GetStreamID(t.Stream))
			}
		case t.State != "" && t.State != api.JobInterrupted:
			err = s.saveTransfer(ctx, t)
		default:
			err = s.stopTransfer(ctx, t, api.JobCancelled, "")
		}
		if !errors.Is(err, shard.ErrConflict) {
			return err
		}
		if t, err = s.loadTransfer(ctx, t); err != nil {
			return err
		}
	}
}
