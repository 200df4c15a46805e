package job

import (
	"cmp"
	"context"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const restoredMessage = "restored_from_backup; the payload may have finished since the backup, and a retry then gets its receipt"

// dropSatisfiedDependency clears t.After if t may be retried and that dependency is satisfied, which a restored cluster cannot know.
func (s *Service) dropSatisfiedDependency(ctx context.Context, t *Transfer) error {
	isSatisfied, err := s.hasSatisfiedDependency(ctx, t)
	if isSatisfied {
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
		if t.Rollout != nil {
			j, err := s.loadJobRecord(ctx, t.scope.Customer, t.JobID)
			if err != nil {
				return nil, err
			}
			if t.copyMaxFailures(j); j.Rollout != nil {
				t.WasPaused = j.isPaused()
			}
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
	for _, kind := range []string{kindReply, kindSuccess} {
		others, listErr := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kind, Spacecraft: spacecraft}})
		err = cmp.Or(err, listErr)
		slices.SortFunc(others, func(a, b recordtable.Record) int { return cmp.Compare(a.Version, b.Version) })
		for _, other := range others {
			put := custody.PutRecord{Record: recordtable.Record{RecordScope: other.RecordScope, Key: other.Key, Value: other.Value}, LimitBytes: limitBytesByKind[kind]}
			records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: other.Spacecraft}}, Job: &put})
		}
	}
	return records, err
}
