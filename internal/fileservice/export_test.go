package fileservice

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// recordingShards knows every stream, attaches to none, and records the writes.
type recordingShards struct {
	Shards
	puts []custody.PutRecord
}

func (s *recordingShards) PutRecord(_ context.Context, put custody.PutRecord) error {
	s.puts = append(s.puts, put)
	return nil
}

func (s *recordingShards) ListRecords(_ context.Context, filter recordtable.RecordFilter) (records []recordtable.Record, _ error) {
	for _, put := range s.puts {
		if put.Record.Version = 1; put.Record.Kind == filter.Kind {
			records = append(records, put.Record)
		}
	}
	return records, nil
}

func (*recordingShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: custody.StateQueued}, nil
}

func (*recordingShards) Attach(context.Context, fleet.StreamID, uint64) (shard.Attachment, error) {
	return nil, shard.ErrUnavailable
}

func (*recordingShards) Now() fleet.Time { return 1 }

func (s *recordingShards) listEvents() (events []custody.Event) {
	for _, put := range s.puts {
		events = append(events, put.Events...)
	}
	return events
}

func newTestExporter(shards *recordingShards, mayRemoveParts bool) *exporter {
	service := &Service{Config: Config{Shards: shards, Clock: shards}, exports: map[fleet.CustomerID]*customerExport{}}
	key := leadertask.Key{Scope: recordtable.RecordScope{Spacecraft: 1}}
	return &exporter{exportRecorder: service.newRecorder(key, inbox.LaneRoutine), forwarder: &forwarder{mayRemoveParts: &mayRemoveParts}}
}

func TestFileThatWasSentTwiceHasOneStoredEvent(t *testing.T) {
	for originID, expectedCount := range map[string]int{"": 1, "1-3": 1, "1-1": 0} {
		shards := &recordingShards{}
		e := newTestExporter(shards, true)
		_ = e.FinishStreams(t.Context(), []inbox.Stream{{ID: "1-3"}}, []inbox.StoredFile{{OriginID: originID}})
		if events := shards.listEvents(); len(events) != expectedCount {
			t.Errorf("with the origin %q, stream 1-3 has the events %+v, expected %d", originID, events, expectedCount)
		}
	}
}
