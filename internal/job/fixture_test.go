package job

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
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

func (*recordingShards) OpenStream(context.Context, shard.OpenRequest) (shard.Attachment, error) {
	return nil, shard.ErrUnavailable
}

func (*recordingShards) Now() fleet.Time { return 1 }
