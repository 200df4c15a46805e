package job

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file limits the unfinished jobs on a spacecraft. Only a request can be refused: a change that a job record has must reach every transfer.

// unlimitedBytes is a custody.PutRecord.LimitBytes that no scope reaches, and whose multiples fit 32 bits.
const unlimitedBytes = math.MaxInt32 / 16

// checkRecordLimit precedes the commit of a creation or a retry, and fails with shard.ErrRecordLimit if the spacecraft of one of transfers has too many unfinished ones.
func (s *Service) checkRecordLimit(ctx context.Context, transfers []*Transfer) error {
	full, err := s.Shards.ListRecords(ctx, recordtable.NewFullScopeFilter(getCommonScope(transfers), limitBytesByKind[kindTransfer]))
	for _, record := range full {
		if slices.ContainsFunc(transfers, func(t *Transfer) bool { return t.scope == record.RecordScope }) {
			return shard.ErrRecordLimit
		}
	}
	return err
}

// getCommonScope returns the scope of transfers, without a spacecraft if they have several.
func getCommonScope(transfers []*Transfer) recordtable.RecordScope {
	scope := transfers[0].scope
	if slices.ContainsFunc(transfers, func(t *Transfer) bool { return t.scope != scope }) {
		scope.Spacecraft = 0
	}
	return scope
}

// putCommittedRecord is putRecord for the effect of a committed change, which may exceed the limit of pending records.
func (s *Service) putCommittedRecord(ctx context.Context, record recordtable.Record, events ...custody.Event) error {
	if err := s.putRecord(ctx, record, events...); !errors.Is(err, shard.ErrRecordLimit) {
		return err
	}
	return s.Shards.PutRecord(ctx, custody.PutRecord{Record: record, LimitBytes: unlimitedBytes, Events: events})
}
