package fileservice

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

const workPollInterval = leadertask.PollInterval

var ignoreConflict = shard.IgnoreConflict

func (s *Service) getRecord(ctx context.Context, kind string, scope custody.RecordScope, key string) (custody.Record, error) {
	return shard.GetRecord(ctx, s.Shards, kind, scope, key)
}

// streamReader adapts shard.Service.ReadReply or ReadUndelivered to io.Reader.
type streamReader struct {
	ctx    context.Context
	read   func(context.Context, fleet.StreamID, uint64) ([]byte, error)
	id     fleet.StreamID
	offset uint64
	unread []byte
}

func (r *streamReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.unread) == 0 {
		r.unread, err = r.read(r.ctx, r.id, r.offset)
	}
	byteCount = copy(buffer, r.unread)
	r.unread, r.offset = r.unread[byteCount:], r.offset+uint64(byteCount)
	return byteCount, err
}
