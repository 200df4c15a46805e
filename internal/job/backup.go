package job

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const restoredMessage = "restored_from_backup; the payload may have finished since the backup, and a retry then gets its receipt"

// dropSatisfiedDependency clears t.After if t may be retried and that stream is delivered or its job has succeeded, which a restored cluster cannot know.
func (s *Service) dropSatisfiedDependency(ctx context.Context, t *Transfer) error {
	if t.After == 0 || t.hasReachedAgent() {
		return nil
	}
	if t.Request.After == succeededJob {
		t.After = 0
		return nil
	}
	if dependency, err := s.findDependencyTransfer(ctx, t); errors.Is(err, errDependencyEvicted) {
		return nil
	} else if err != nil || dependency != nil {
		if err == nil && dependency.hasSucceeded() {
			t.After = 0
		}
		return err
	}
	info, err := s.Shards.GetStream(ctx, t.GetStreamID(t.After))
	if errors.Is(err, shard.ErrNotFound) {
		return nil
	}
	if err == nil && info.State == custody.StateDelivered {
		t.After = 0
	}
	return err
}

// ExportJobs returns every job of spacecraft, oldest first, as a restore is to store it. A backup has no traffic, so a job without an outcome fails, with an event.
func (s *Service) ExportJobs(ctx context.Context, spacecraft fleet.SpacecraftID) (records []custody.KeyRecord, err error) {
	transfers, err := s.ListTransfers(ctx, 0, spacecraft, "")
	for _, t := range slices.Backward(transfers) {
		put := custody.PutRecord{LimitBytes: limitBytesByKind[kindTransfer]}
		if err := s.dropSatisfiedDependency(ctx, t); err != nil {
			return nil, err
		}
		if t.Rollout != nil && t.isRunning() {
			j, err := s.loadJobRecord(ctx, t.scope.Customer, t.JobID)
			if err != nil {
				return nil, err
			}
			t.WasPaused = j.isPaused()
		}
		if t.State == "" {
			t.Outcome, t.EndedAt, t.IsInDoubt = Outcome{State: api.JobFailed, Message: restoredMessage}, s.Clock.Now(), true
			put.Events = []custody.Event{t.buildOutcomeEvent()}
		}
		t.Stream, t.Body, t.ObsoleteStreams = 0, bodyLocation{}, nil
		put.Record = t.buildRecord()
		put.Record.Version = 0
		records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: t.GetStreamID(0)}, Job: &put})
	}
	replies, replyErr := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kindReply, Spacecraft: spacecraft}})
	for _, reply := range replies {
		put := custody.PutRecord{Record: recordtable.Record{RecordScope: reply.RecordScope, Key: reply.Key, Value: reply.Value}, LimitBytes: limitBytesByKind[kindReply]}
		records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: reply.Spacecraft}}, Job: &put})
	}
	return records, cmp.Or(err, replyErr)
}
