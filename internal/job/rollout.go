package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file runs the stages of a job of any operation. The leader of the job record reads the transfers, commits each decision to that record,
// and only then starts or halts transfers. It keeps nothing in memory, so any gateway can take any step.

const (
	// The leader reads the transfers after a tenth of the time since its last decision, within these bounds, and rolloutDelayPerTarget later for each target.
	minRolloutInterval    = 100 * time.Millisecond
	maxRolloutInterval    = 3 * time.Second
	rolloutDelayPerTarget = 500 * time.Microsecond
	// orphanCheckInterval is the mean time between two reads of the job record by all the job's transfers, if they all wait.
	orphanCheckInterval = time.Second
)

// The events of a rollout.
const (
	eventStageStarted     custody.EventKind = "stage_started"
	eventRolloutPaused    custody.EventKind = "rollout_paused"
	eventRolloutResumed   custody.EventKind = "rollout_resumed"
	eventRolloutHalted    custody.EventKind = "rollout_halted"
	eventRolloutCompleted custody.EventKind = "rollout_completed"
)

var (
	// ErrRolloutState reports a pause, resumption or halt that a job does not allow.
	ErrRolloutState = errors.New("the job has no rollout in progress")
	errHalted       = fmt.Errorf("%w", ErrRolloutState)
)

// rolloutState is the part of a job record that decides which transfers may start.
type rolloutState struct {
	// StartedStageCount rises once the earlier stages have ended. A retry resets it.
	StartedStageCount int    `cbor:",omitempty"`
	MaxFailures       int    `cbor:",omitempty"`
	IsPaused          bool   `cbor:",omitempty"`
	HaltReason        string `cbor:",omitempty"`
	// HasEnded says that no transfer waits, and that none is still to be halted.
	HasEnded    bool `cbor:",omitempty"`
	TargetCount int
	// Event has the job, and the first target of the latest stage.
	Event custody.Event
}

// newRolloutState returns nil unless the job of t has stages.
func newRolloutState(t *Transfer) *rolloutState {
	if t.Rollout == nil {
		return nil
	}
	return &rolloutState{MaxFailures: *cmp.Or(t.MaxFailures, &t.Rollout.MaxFailures), TargetCount: t.TargetCount, Event: t.buildEvent()}
}

// recoverRolloutState is newRolloutState for a job whose record is gone. The latest retry has set the latest deadline.
func recoverRolloutState(transfers []*Transfer) *rolloutState {
	if len(transfers) == 0 || transfers[0].Rollout == nil {
		return nil
	}
	rollout := newRolloutState(slices.MaxFunc(transfers, func(a, b *Transfer) int { return cmp.Compare(a.Deadline, b.Deadline) }))
	for _, t := range transfers {
		if rollout.IsPaused = rollout.IsPaused || t.WasPaused; t.State == api.JobHalted || t.IsWaiting && t.State.IsRetryable() {
			rollout.HaltReason = cmp.Or(rollout.HaltReason, t.HaltReason, t.Message, string(t.State))
		}
	}
	return rollout
}

// copyMaxFailures gives t the present limit of its job, if j has that.
func (t *Transfer) copyMaxFailures(j *jobRecord) {
	if j.Rollout == nil || t.Rollout == nil {
		return
	}
	if t.MaxFailures = nil; j.Rollout.MaxFailures != t.Rollout.MaxFailures {
		t.MaxFailures = new(j.Rollout.MaxFailures)
	}
}

func (r *rolloutState) isActive() bool { return r != nil && !r.HasEnded }

func (j *jobRecord) isPaused() bool { return j.Rollout != nil && j.Rollout.IsPaused }

// addEvent makes the event a part of the next write of j.
func (j *jobRecord) addEvent(kind custody.EventKind, reason string) {
	event := j.Rollout.Event
	event.Kind, event.Reason = kind, reason
	j.Change = cmp.Or(j.Change, &change{})
	j.Change.Event = &event
}

// startStage needs one of transfers to be in stage.
func (j *jobRecord) startStage(stage int, transfers []*Transfer) {
	first := transfers[slices.IndexFunc(transfers, func(t *Transfer) bool { return t.Stage == stage })]
	j.Rollout.StartedStageCount, j.Rollout.Event = stage+1, first.buildEvent()
	j.addEvent(eventStageStarted, fmt.Sprintf("stage %d of %d", stage+1, len(first.Rollout.StageSizes)))
}

// markHalted keeps the reason of an earlier halt.
func (s *Service) markHalted(j *jobRecord, reason string) {
	if j.Rollout.HaltReason == "" {
		j.Rollout.HaltReason, j.CancelledAt = reason, max(s.Clock.Now(), j.CancelledAt+1)
		j.addEvent(eventRolloutHalted, reason)
	}
}

// summarizeTransfers returns the first stage that has a running transfer, or -1. A target whose spacecraft is gone counts as a failure, and so does each of targetCount that transfers lack.
func (s *Service) summarizeTransfers(transfers []*Transfer, targetCount int) (runningStage, failureCount int) {
	registry := s.GetRegistry()
	runningStage, failureCount = -1, max(targetCount-len(transfers), 0)
	for _, t := range transfers {
		switch {
		case t.hasSucceeded():
		case !t.isRunning() || registry != nil && registry.IsSpacecraftRemoved(t.scope.Spacecraft):
			failureCount++
		case runningStage < 0 || t.Stage < runningStage:
			runningStage = t.Stage
		}
	}
	return runningStage, failureCount
}

func describeFailures(failureCount, maxFailures int) string {
	return fmt.Sprintf("the failure count is %d, and max_failures is %d", failureCount, maxFailures)
}

// advanceRollout is advanceJob for an active rollout whose changes are applied. j was read before the transfers, so its write fails if a retry has changed those.
func (s *Service) advanceRollout(ctx context.Context, j *jobRecord) (isOutdated bool, _ error) {
	rollout := j.Rollout
	transfers, err := s.ListTransfers(ctx, j.stored.Customer, 0, j.JobID)
	if err != nil {
		return false, err
	}
	evictedCount, err := s.countEvictedSuccesses(ctx, j, transfers)
	if err != nil {
		return false, err
	}
	switch runningStage, failureCount := s.summarizeTransfers(transfers, rollout.TargetCount-evictedCount); {
	case rollout.HaltReason != "":
		if err := s.visitUnlessOutdated(ctx, j, transfers, func(t *Transfer) error { return s.haltTransfer(ctx, t, j) }); err != nil {
			return false, err
		}
		rollout.HasEnded = true
	case failureCount > rollout.MaxFailures:
		s.markHalted(j, describeFailures(failureCount, rollout.MaxFailures))
	case runningStage < 0:
		rollout.HasEnded = true
		j.addEvent(eventRolloutCompleted, fmt.Sprintf("%d of %d targets have succeeded", rollout.TargetCount-failureCount, rollout.TargetCount))
	case runningStage >= rollout.StartedStageCount && !rollout.IsPaused:
		j.startStage(runningStage, transfers)
	default:
		due := slices.DeleteFunc(transfers, func(t *Transfer) bool {
			return !t.IsWaiting || !t.isRunning() || t.isOverridden || t.Stage >= rollout.StartedStageCount
		})
		return false, s.visitUnlessOutdated(ctx, j, due, func(t *Transfer) error {
			t.IsWaiting = false
			return s.saveTransfer(ctx, t)
		})
	}
	return true, s.saveJobRecord(ctx, j)
}

// visitUnlessOutdated fails with shard.ErrConflict unless j is still current, so that no earlier decision changes a transfer that a retry has restarted.
func (s *Service) visitUnlessOutdated(ctx context.Context, j *jobRecord, transfers []*Transfer, visit func(*Transfer) error) error {
	if len(transfers) == 0 {
		return nil
	}
	if latest, err := s.loadJobRecord(ctx, j.stored.Customer, j.JobID); err != nil || latest.stored.Version != j.stored.Version {
		return cmp.Or(err, shard.ErrConflict)
	}
	return VisitTransfers(transfers, visit)
}

// haltTransfer cancels t if its current attempt can have an effect, and nothing of that has been released to the link.
func (s *Service) haltTransfer(ctx context.Context, t *Transfer, j *jobRecord) error {
	if !t.isRunning() || t.isQueryingReceipt() || t.IsCancelled && t.HaltReason == "" {
		return nil
	}
	progress, err := s.GetProgress(ctx, t)
	if err != nil || progress.State != api.JobWaiting && progress.State != api.JobSaving && progress.State != api.JobQueued {
		return err
	}
	t.HaltReason = j.Rollout.HaltReason
	return s.cancelTransfer(ctx, t, j, false)
}

// followJob takes the steps of j until the stored record has changed.
func (s *Service) followJob(ctx context.Context, j *jobRecord) error {
	for startedAt := time.Now(); ; {
		if isOutdated, err := s.advanceJob(ctx, j); isOutdated || err != nil || !j.Rollout.isActive() {
			return err
		}
		interval := min(max(time.Since(startedAt)/10, minRolloutInterval), maxRolloutInterval)
		if err := sleep.For(ctx, interval+time.Duration(j.Rollout.TargetCount)*rolloutDelayPerTarget); err != nil {
			return err
		}
	}
}

// waitForStage returns only an error: the start of the stage is a write of the record of t, which ends ctx.
func (s *Service) waitForStage(ctx context.Context, t *Transfer) error {
	for {
		if err := sleep.For(ctx, rand.N(2*orphanCheckInterval*time.Duration(max(t.TargetCount, 1)))); err != nil {
			return err
		}
		if err := s.haltOrphanedRollout(ctx, t); err != nil {
			return err
		}
	}
}

// haltOrphanedRollout halts the job of the waiting transfer t if an override has lost the job record that would start t.
// A rollout also ends without starting a transfer whose spacecraft was removed, which then fails.
func (s *Service) haltOrphanedRollout(ctx context.Context, t *Transfer) error {
	if registry := s.GetRegistry(); registry == nil {
		return shard.ErrUnavailable
	} else if registry.IsSpacecraftRemoved(t.scope.Spacecraft) {
		return cmp.Or(s.stopTransfer(ctx, t, api.JobFailed, spacecraftRemovedMessage), shard.ErrConflict)
	}
	j, err := s.loadJobRecord(ctx, t.scope.Customer, t.JobID)
	if err != nil || j.stored.IsPending {
		return err
	}
	if stored, err := s.loadTransfer(ctx, t); err != nil || stored.version != t.version {
		return cmp.Or(err, shard.ErrConflict)
	}
	isPaused := j.isPaused()
	j.Rollout = newRolloutState(t)
	j.Rollout.IsPaused = isPaused
	s.markHalted(j, custody.ReasonOverridden)
	return s.saveJobRecord(ctx, j)
}

// changeRollout is changeJob for a rollout that has neither completed nor halted.
func (s *Service) changeRollout(ctx context.Context, t *Transfer, modify func(*jobRecord)) error {
	return s.changeJob(ctx, t, func(j *jobRecord) error {
		switch {
		case t.Rollout == nil:
			return fmt.Errorf("%w: %s has no stages; to stop it, cancel it", ErrRolloutState, t.JobID)
		case j.Rollout != nil && j.Rollout.HaltReason != "":
			return fmt.Errorf("%w: %s has halted (%s); to continue it, retry it", errHalted, t.JobID, j.Rollout.HaltReason)
		case !j.Rollout.isActive():
			return fmt.Errorf("%w: %s has ended", ErrRolloutState, t.JobID)
		}
		modify(j)
		return nil
	})
}

// SetPaused pauses or resumes the rollout that t belongs to. Once a pause has returned, no further stage starts.
func (s *Service) SetPaused(ctx context.Context, t *Transfer, isPaused bool) error {
	return s.changeRollout(ctx, t, func(j *jobRecord) {
		if isPaused && !j.Rollout.IsPaused {
			j.addEvent(eventRolloutPaused, "")
		} else if !isPaused && j.Rollout.IsPaused {
			j.addEvent(eventRolloutResumed, "")
		}
		j.Rollout.IsPaused = isPaused
	})
}

// HaltJob ends each target of the rollout of t that has not started. A repeat changes nothing.
func (s *Service) HaltJob(ctx context.Context, t *Transfer, reason string) error {
	err := s.changeRollout(ctx, t, func(j *jobRecord) { s.markHalted(j, reason) })
	if errors.Is(err, errHalted) {
		_, err = s.finishSteps(ctx, t.scope.Customer, t.JobID)
	}
	return err
}

// DescribeRollout returns nil for a job without stages. transfers, which may be a part of the job, were read before the call.
func (s *Service) DescribeRollout(ctx context.Context, transfers []*Transfer) (*api.Rollout, error) {
	first := transfers[0]
	if first.Rollout == nil {
		return nil, nil
	}
	j, err := s.loadJobRecord(ctx, first.scope.Customer, first.JobID)
	if err == nil && j.Rollout == nil && len(transfers) < first.TargetCount { // Without the record, only all transfers tell the state.
		transfers, err = s.ListTransfers(ctx, first.scope.Customer, 0, first.JobID)
	}
	if err != nil {
		return nil, err
	} else if len(transfers) == 0 {
		return nil, ErrJobNotFound
	}
	rollout := cmp.Or(j.Rollout, recoverRolloutState(transfers))
	described := &api.Rollout{State: api.RolloutRunning, Reason: rollout.HaltReason, MaxFailures: rollout.MaxFailures, StageSizes: first.Rollout.StageSizes}
	switch runningStage, failureCount := s.summarizeTransfers(transfers, len(transfers)); { // The leader's decision may be a moment away.
	case rollout.HaltReason != "":
		described.State = api.RolloutHalted
	case runningStage < 0 && failureCount > rollout.MaxFailures:
		described.State, described.Reason = api.RolloutHalted, describeFailures(failureCount, rollout.MaxFailures)
	case rollout.HasEnded || runningStage < 0 && (j.Rollout == nil || len(transfers) == first.TargetCount):
		described.State = api.RolloutCompleted
	case rollout.IsPaused:
		described.State = api.RolloutPaused
	}
	return described, nil
}
