package fileservice

import (
	"cmp"
	"context"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const restoredMessage = "restored_from_backup; the payload may have finished since the backup, and a retry then gets its receipt"

// ExportJobs returns every job, oldest first, as a restore is to store it. A backup has no traffic, so a job without an outcome fails, with an event.
func (s *Service) ExportJobs(ctx context.Context) (records []custody.KeyRecord, err error) {
	transfers, err := s.ListTransfers(ctx, 0, 0, "")
	for _, t := range slices.Backward(transfers) {
		put := custody.PutRecord{LimitBytes: limitBytesByKind[kindTransfer]}
		if t.State == "" {
			t.Outcome, t.EndedAt = Outcome{State: api.JobFailed, Message: restoredMessage}, s.Clock.Now()
			put.Events = []custody.Event{t.buildOutcomeEvent()}
		}
		t.Stream, t.Body, t.ObsoleteStreams = 0, retainedBody{}, nil
		put.Record = custody.Record{RecordScope: t.scope, Key: t.getKey(), Value: wire.Encode(t)}
		records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: t.GetStreamID(0)}, Job: &put})
	}
	replies, replyErr := s.Shards.ListRecords(ctx, custody.RecordFilter{RecordScope: custody.RecordScope{Kind: kindReply}})
	for _, reply := range replies {
		put := custody.PutRecord{Record: custody.Record{RecordScope: reply.RecordScope, Key: reply.Key, Value: reply.Value}, LimitBytes: limitBytesByKind[kindReply]}
		records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: reply.Spacecraft}}, Job: &put})
	}
	return records, cmp.Or(err, replyErr)
}
