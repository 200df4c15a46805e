package job

import (
	"context"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file keeps the successes of a rollout's targets apart from their transfers, which any later jobs can evict while the rollout runs.

// recordSuccess precedes the record of the success of t.
func (s *Service) recordSuccess(ctx context.Context, t *Transfer) error {
	if t.Rollout == nil {
		return nil
	}
	record := recordtable.Record{RecordScope: t.scope, Key: t.getKey()}
	record.Kind = kindSuccess
	return shard.IgnoreConflict(s.putRecord(ctx, record))
}

// countEvictedSuccesses counts the targets of the rollout j that have succeeded, and are not among its transfers.
func (s *Service) countEvictedSuccesses(ctx context.Context, j *jobRecord, transfers []*Transfer) (int, error) {
	if len(transfers) >= j.Rollout.TargetCount {
		return 0, nil
	}
	isKept := map[string]bool{}
	for _, t := range transfers {
		isKept[t.getKey()] = true
	}
	records, err := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kindSuccess, Customer: j.stored.Customer}, KeyPrefix: j.JobID + "/"})
	return len(slices.DeleteFunc(records, func(record recordtable.Record) bool { return isKept[record.Key] })), err
}
