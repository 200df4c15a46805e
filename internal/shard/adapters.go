package shard

import (
	"context"
	"errors"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// IgnoreConflict is for a write that another caller, or a repeat of the call, may have made first.
func IgnoreConflict(err error) error {
	if errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}

// GetRecord returns the first record of kind whose key starts with key, or one with version 0. A zero spacecraft in scope matches any.
func GetRecord(ctx context.Context, store RecordStore, kind string, scope recordtable.RecordScope, key string) (recordtable.Record, error) {
	scope.Kind = kind
	records, err := store.ListRecords(ctx, recordtable.RecordFilter{RecordScope: scope, KeyPrefix: key})
	if len(records) == 0 {
		return recordtable.Record{RecordScope: scope, Key: key}, err
	}
	return records[0], err
}

// NewStreamReader adapts Service.ReadReply or ReadUndelivered.
func NewStreamReader(ctx context.Context, read func(context.Context, fleet.StreamID, uint64) ([]byte, error), id fleet.StreamID, offset uint64) io.Reader {
	return &streamReader{ctx: ctx, read: read, id: id, offset: offset}
}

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
