package job

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file decides whether a push continues an earlier job. Only the gateways can, because a restricted account sees no other account's jobs.

const (
	// maxCreationDelay exceeds the time by which the record of a job with a higher version can precede another, when both are created at once.
	maxCreationDelay = 10 * time.Minute
	// maxConcurrentScans limits the spacecraft whose jobs one request has in memory.
	maxConcurrentScans = 8
)

// Match is a stored job with the file and command of a push, whose files no later job is known to change.
// It equals the push and has a target that is neither installed nor cancelled, or a restore or an override has left one of its targets in doubt.
type Match struct {
	Transfers []*Transfer
	// IsContinuable says that a retry of the job has the effect of the push: no later job may have changed its files,
	// the sender owns it, and each of its running targets uses the sender's device, so that no other revocation cancels it.
	IsContinuable bool
}

// changeCertainty says whether a later job changes the files of a push.
type changeCertainty int

const (
	changeNone changeCertainty = iota
	changePossible
	changeCertain
)

// FindMatch returns the match of a push, which has results of NewTransfer, or the zero value. The content of the push need not be in the store.
func (s *Service) FindMatch(ctx context.Context, push []*Transfer) (Match, error) {
	stored, err := s.loadLatestEqualJob(ctx, push)
	if err != nil || stored == nil {
		return Match{}, err
	}
	isEqual := hasEqualIntents(stored, push) && stored[0].encodeStreamOptions() == push[0].encodeStreamOptions()
	isInDoubt := slices.ContainsFunc(stored, (*Transfer).hasOpenDoubt)
	if !isEqual && !isInDoubt {
		return Match{}, nil
	}
	match, isUnfinished, isRunning := Match{Transfers: stored, IsContinuable: isEqual}, false, false
	certainties, states := make([]changeCertainty, len(stored)), make([]api.JobState, len(stored))
	paths := s.newPathReader()
	var group errgroup.Group
	group.SetLimit(maxConcurrentScans)
	for index, t := range stored {
		group.Go(func() error {
			progress, err := s.GetProgress(ctx, t)
			if states[index] = progress.State; err == nil {
				certainties[index], err = s.findLaterChange(ctx, t, paths)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || slices.Contains(states, api.JobSuperseded) || slices.Contains(certainties, changeCertain) {
		return Match{}, err
	}
	for index, t := range stored {
		isUnfinished = isUnfinished || !states[index].IsInstalled() && states[index] != api.JobCancelled
		isRunning = isRunning || !states[index].IsFinal()
		keepsOtherSender := !states[index].IsFinal() && states[index] != api.JobUnconfirmed && t.Sender != push[0].Sender
		match.IsContinuable = match.IsContinuable && certainties[index] == changeNone && t.GetOwner() == push[0].Engineer && !keepsOtherSender
	}
	if isInDoubt || isUnfinished && (match.IsContinuable || isRunning) {
		return match, nil
	}
	return Match{}, nil
}

// hasOpenDoubt reports whether t is in doubt since a restore or an override, and no later cancellation has given it up.
func (t *Transfer) hasOpenDoubt() bool {
	return t.IsInDoubt && t.State.IsRetryable() && t.getCreationTime() < t.lostAt && t.CancelledAt <= max(t.EndedAt, t.lostAt)
}

// loadLatestEqualJob returns the transfers of the latest job with the file and command of push on its first target, if that has as many targets.
func (s *Service) loadLatestEqualJob(ctx context.Context, push []*Transfer) ([]*Transfer, error) {
	first := push[0]
	earlier, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: first.scope, Conditions: []recordtable.Condition{{Substrings: [][]byte{first.Request.Digest[:]}}}})
	index := slices.IndexFunc(earlier, first.hasEqualEffect)
	if err != nil || index < 0 {
		return nil, err
	}
	stored, err := s.LoadJob(ctx, first.scope.Customer, earlier[index].JobID)
	if err != nil || len(stored) != len(push) {
		return nil, err
	}
	return stored, nil
}

func (t *Transfer) hasEqualEffect(other *Transfer) bool {
	return t.PayloadAddress == other.PayloadAddress && t.Request.Operation == other.Request.Operation && t.Request.File == other.Request.File && t.Request.Command == other.Request.Command
}

// encodeStreamOptions omits IsAttended, which a retry sets.
func (t *Transfer) encodeStreamOptions() string {
	options := t.StreamOptions
	options.IsAttended = false
	return string(wire.Encode(options))
}

// findLaterChange searches the jobs of all accounts on the payload of t. A restore or an override since t may have lost any of them.
func (s *Service) findLaterChange(ctx context.Context, t *Transfer, paths *pathReader) (certainty changeCertainty, _ error) {
	createdAt := t.getCreationTime()
	if createdAt < t.lostAt {
		certainty = changePossible
	}
	others, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: t.scope, MinCreatedAt: createdAt.Add(-maxCreationDelay)})
	for _, other := range others {
		if other.PayloadAddress != t.PayloadAddress || other.JobID == t.JobID || other.Request.Version < t.Request.Version || other.Request.Operation == protocol.OperationList {
			continue
		}
		overlap := paths.findOverlap(ctx, t, other)
		if overlap == changeNone {
			continue
		}
		switch progress, err := s.GetProgress(ctx, other); {
		case err != nil:
			return certainty, err
		case t.hasEqualEffect(other) || !progress.State.IsRetryable():
			certainty = max(certainty, overlap)
		case other.EarlierUplinkBytes > 0 || progress.DeliveredBytes > 0 || !slices.Contains([]api.JobState{api.JobCancelled, api.JobExpired, api.JobHalted}, progress.State):
			certainty = max(certainty, changePossible)
		}
		if certainty == changeCertain {
			break
		}
	}
	return certainty, err
}
