package job

import (
	"context"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file orders a push or deletion for an agent whose state directory is newer than the job, and so may lack the version of a later one.

// verifyOrder follows a receipt with a StateID. It ends t, releases it, or asks again once a later job may have its outcome.
func (s *Service) verifyOrder(ctx context.Context, t *Transfer, info custody.StreamInfo, receipt protocol.Receipt) error {
	others, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: t.scope, MinCreatedAt: t.getCreationTime().Add(-maxCreationDelay)})
	if err != nil {
		return err
	}
	paths := s.newPathReader()
	isReleased := true
	for _, other := range others {
		if other.PayloadAddress != t.PayloadAddress || other.Request.Version <= t.Request.Version || !other.changesFiles() ||
			other.isRecordedInState(receipt.StateID, t) || paths.findOverlap(ctx, t, other) == changeNone {
			continue
		}
		if other.isRunning() {
			progress, err := s.GetProgress(ctx, other)
			if err != nil {
				return err
			}
			// A job that waits for a dependency, which may be t, is not installed.
			isReleased = isReleased && (other.IsAwaitingDependency || progress.DeliveredBytes == 0 && !other.IsInDoubt)
		} else if other.hasReachedAgent() || other.IsInDoubt {
			return s.finishTransfer(ctx, t, t.describeForgottenJob(other, receipt))
		}
	}
	if isIncomplete, err := s.mayLackLaterJobs(ctx, t); err != nil {
		return err
	} else if isIncomplete {
		message := fmt.Sprintf("this attempt changed nothing, though an earlier one may have: the gateways may no longer have a later job for the path, "+
			"and the agent's %s directory is newer than the job; a retry fails too, so cancel the job and create it again", protocol.StateDirectory)
		return s.finishTransfer(ctx, t, Outcome{State: api.JobFailed, Message: message, ResumeOffset: receipt.Offset})
	}
	if isReleased {
		t.Request.VerifiedStateID = receipt.StateID
	}
	return s.resumeTransfer(ctx, t, info, receipt)
}

// mayLackLaterJobs reports whether a restore, an override or an eviction may have removed the record of a job after t.
// Records are evicted in the order of their last writes, by age or once they fill the limit, so an older one rules an eviction out.
func (s *Service) mayLackLaterJobs(ctx context.Context, t *Transfer) (bool, error) {
	records, err := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: t.scope})
	createdAt, settledBytes, hasOlderRecord := fleet.FromTime(time.UnixMicro(t.Request.Version)), 0, false // Every later job has a higher version.
	for _, record := range records {
		if createdAt < record.LostAt {
			return true, err
		} else if !record.IsPending {
			settledBytes += recordtable.RecordOverheadBytes + len(record.Key) + len(record.Value)
			hasOlderRecord = hasOlderRecord || record.UpdatedAt < createdAt
		}
	}
	// Half of the limit allows for the records that retries have made pending again.
	return !hasOlderRecord && (settledBytes > limitBytesByKind[kindTransfer]/2 || s.Clock.Now().Sub(createdAt) > custody.Retention), err
}

// isRecordedInState reports whether the state directory that holds the job held has the versions of whatever t has changed, so that the agent orders the two.
// That is so if t is newer than the directory, or was released for it and has had no unknown effect before.
func (t *Transfer) isRecordedInState(stateID int64, held *Transfer) bool {
	createdAt := fleet.Time(stateID).ToTime().UnixMicro()
	return held.Request.Version < createdAt && createdAt <= t.Request.Version || t.Request.VerifiedStateID == stateID && (!t.IsInDoubt || t.hasReachedAgent())
}

func (t *Transfer) changesFiles() bool {
	return t.Request.Operation.IsPush() && !t.isUpdate() || t.Request.Operation == protocol.OperationDelete
}

// describeForgottenJob returns the outcome of t, which must not undo later. It names no job, which may be another account's.
func (t *Transfer) describeForgottenJob(later *Transfer, receipt protocol.Receipt) Outcome {
	cause := fmt.Sprintf("the agent's %s directory is newer than the job", protocol.StateDirectory)
	if !later.hasReachedAgent() {
		return t.markDoubt(Outcome{State: api.JobFailed, Message: "nothing was changed: a later job for the path may have reached the payload, and " + cause, ResumeOffset: receipt.Offset})
	}
	outcome := t.interpretReceipt(protocol.Receipt{Status: protocol.StatusSuperseded})
	if t.IsInDoubt = false; outcome.State == api.JobSuperseded {
		outcome.Message += "; this attempt changed none of its files, because " + cause
	}
	return outcome
}
