package job

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file creates jobs.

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
	ErrJobIDInUse = errors.New("the job_id belongs to a job with another content, path, command, stages or targets; use a new job_id")
)

// CreateJob stores results of NewTransfer, which are all the targets of one job, and waits for their admission. A repeat changes nothing.
func (s *Service) CreateJob(ctx context.Context, transfers []*Transfer) error {
	first := transfers[0]
	if isStored, err := s.findEqualJob(ctx, transfers); err != nil {
		return err
	} else if isStored {
		return s.admitTransfers(ctx, transfers)
	}
	if err := s.checkRecordLimit(ctx, transfers); err != nil {
		return err
	}
	if err := s.assignVersion(ctx, transfers); err != nil {
		return err
	}
	for _, t := range transfers {
		if err := s.startLifetime(t); err != nil {
			return err
		}
	}
	var err error
	switch {
	case !needsOnlyOwnShard(transfers):
		err = s.StoreTransfers(ctx, transfers)
	case first.Request.Operation == protocol.OperationDelete:
		err = s.createDeletion(ctx, first)
	default:
		err = s.createTransfers(ctx, transfers, false)
	}
	if err != nil {
		return err
	}
	return s.admitTransfers(ctx, transfers)
}

// needsOnlyOwnShard reports whether a job has one target, and an ID that the gateways derive from its request, so that it needs no job record.
func needsOnlyOwnShard(transfers []*Transfer) bool {
	operation := transfers[0].Request.Operation
	return len(transfers) == 1 && transfers[0].TargetCount == 0 && (operation == protocol.OperationDelete || operation == protocol.OperationList)
}

// hashIntent identifies what the sender has asked of the target, without what the gateways set.
func (t *Transfer) hashIntent() string {
	request := t.Request
	request.Offset, request.BodyBytes, request.Base, request.Version, request.Conditions, request.Check.Round = 0, 0, fleet.Digest{}, 0, protocol.Conditions{}, 0
	return protocol.Digest(sha256.Sum256(wire.Encode([]any{t.PayloadAddress, request, t.Image.Name, t.Rollout, t.Stage}))).String()
}

// findEqualJob reports whether the job of transfers is stored. It fails with ErrJobIDInUse if another has its ID, which can outlast its job record.
func (s *Service) findEqualJob(ctx context.Context, transfers []*Transfer) (isStored bool, _ error) {
	first := transfers[0]
	if needsOnlyOwnShard(transfers) {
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
	if !hasEqualIntents(stored, transfers) {
		return false, ErrJobIDInUse
	}
	return true, nil
}

// hasEqualIntents reports whether stored, which are the kept transfers of a job, were created for requested.
func hasEqualIntents(stored, requested []*Transfer) bool {
	isRequested := map[string]bool{}
	for _, t := range requested {
		isRequested[t.hashIntent()] = true
	}
	return max(stored[0].TargetCount, len(stored)) == len(requested) && !slices.ContainsFunc(stored, func(t *Transfer) bool { return !isRequested[t.hashIntent()] })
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
			if err != nil || !stored.isRunning() || stored.IsWaiting || !stored.IsFirstAttempt && stored.Attempt > 0 {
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
