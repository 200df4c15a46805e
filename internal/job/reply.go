package job

import (
	"context"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// A longer reply has a record and a limit of its own, so that it evicts no job.
const maxInlineReplyBytes = 128

// getReplyKey differs for each round of a check, which has its own output.
func (t *Transfer) getReplyKey() string {
	if round := t.Request.Check.Round; round > 0 {
		return fmt.Sprintf("%s%d/", t.getKey(), round)
	} else if t.Request.Operation == protocol.OperationRun { // A reply can outlast its job, whose ID is then free.
		return fmt.Sprintf("%s%d/", t.getKey(), t.Request.Version)
	}
	return t.getKey()
}

func (s *Service) separateReply(ctx context.Context, t *Transfer) error {
	if len(t.Reply) <= maxInlineReplyBytes {
		return nil
	}
	record := recordtable.Record{RecordScope: t.scope, Key: t.getReplyKey(), Value: t.Reply}
	record.Kind, t.Reply, t.HasSeparateReply = kindReply, nil, true
	return shard.IgnoreConflict(s.putRecord(ctx, record))
}

// GetReply returns the reply to a transfer's command. isEvicted says that later replies have taken its space.
func (s *Service) GetReply(ctx context.Context, t *Transfer) (reply []byte, isEvicted bool, err error) {
	if !t.HasSeparateReply {
		return t.Reply, false, nil
	}
	record, err := shard.GetRecord(ctx, s.Shards, kindReply, t.scope, t.getReplyKey())
	return record.Value, record.Version == 0, err
}
