package fileservice

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// recordingShards knows every stream, opens and attaches to none, and records the writes.
type recordingShards struct {
	Shards
	puts []custody.PutRecord
}

func (s *recordingShards) PutRecord(_ context.Context, put custody.PutRecord) error {
	s.puts = append(s.puts, put)
	return nil
}

func (s *recordingShards) ListRecords(_ context.Context, filter custody.RecordFilter) (records []custody.Record, _ error) {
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

func (*recordingShards) OpenStream(context.Context, shard.OpenRequest) (shard.Attachment, error) {
	return nil, shard.ErrUnavailable
}

func (*recordingShards) Now() fleet.Time { return 1 }

func TestFileThatWasSentTwiceHasOneStoredEvent(t *testing.T) {
	for originID, expectedCount := range map[string]int{"": 1, "1-3": 1, "1-1": 0} {
		shards := &recordingShards{}
		e := &exporter{Service: &Service{Config: Config{Shards: shards, Clock: shards}, exports: map[fleet.CustomerID]*customerExport{}}, scope: custody.RecordScope{Spacecraft: 1}}
		_ = e.FinishStreams(t.Context(), []inbox.Stream{{ID: "1-3"}}, []inbox.StoredFile{{OriginID: originID}})
		if events := shards.puts[0].Events; len(events) != expectedCount {
			t.Errorf("with the origin %q, stream 1-3 has the events %+v, expected %d", originID, events, expectedCount)
		}
	}
}

func TestLongReplyTakesNoSpaceFromTheJobHistory(t *testing.T) {
	shards, transfer := &recordingShards{}, &Transfer{scope: custody.RecordScope{Kind: kindTransfer}}
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	if err := service.finishTransfer(t.Context(), transfer, Outcome{Reply: make([]byte, 16_000)}); err != nil {
		t.Fatal(err)
	}
	if put := shards.puts[len(shards.puts)-1]; put.LimitBytes/len(put.Record.Value) < 3000 {
		t.Errorf("the job has %d of the history's %d bytes, expected room for 3000 jobs", len(put.Record.Value), put.LimitBytes)
	}
	if reply, _, err := service.GetReply(t.Context(), transfer); len(reply) != 16_000 {
		t.Errorf("the reply has %d bytes with error %v, expected 16000", len(reply), err)
	}
}
