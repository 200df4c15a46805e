package fileservice

import (
	"context"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has what the gateways remember of parts. Each record kind has a limit of its own, so that small files evict none of it.

const (
	// A record of kindTransfer has no value. It says that the file of a transfer has been stored.
	kindTransfer = "export-transfer"
	// transferLimitBytes holds about 2,700 of them.
	transferLimitBytes = 512 << 10
	// minEvictingTransferCount is below the number at which one is evicted.
	minEvictingTransferCount = transferLimitBytes / 256
	// The only record of kindMoves has a moveState.
	kindMoves = "export-moves"
	// fenceDuration exceeds the check and the commit of a change of bucket.
	fenceDuration = 2 * time.Minute
)

var errFenced = errors.New("the bucket is being changed")

// moveState describes the parts that leave the inbox for a bucket.
type moveState struct {
	// LastOpenedAt is at least the OpenedAt of each of their streams.
	LastOpenedAt fleet.Time `cbor:",omitempty"`
	// No part leaves for FencedBucket, which is a result of formatBucket, until FencedUntil.
	FencedBucket string     `cbor:",omitempty"`
	FencedUntil  fleet.Time `cbor:",omitempty"`
}

// updateMoveState commits the result of change, unless that fails or changes nothing.
func (r exportRecorder) updateMoveState(ctx context.Context, change func(*moveState) error) error {
	for {
		record, err := shard.GetRecord(ctx, r.Shards, kindMoves, r.scope, "")
		var stored moveState
		if err == nil && record.Version != 0 {
			_, err = wire.Decode(record.Value, &stored)
		}
		if err != nil {
			return err
		}
		state := stored
		if err := change(&state); err != nil || state == stored {
			return err
		}
		if record.Value = wire.Encode(state); ctx.Err() != nil {
			return ctx.Err()
		} else if err := r.putRecord(ctx, record); !errors.Is(err, shard.ErrConflict) {
			return err
		}
	}
}

// admitMovedPart follows the creation of a part, and precedes the freeing of its stream. So a fence either stops it, or precedes a listing that has it.
func (r exportRecorder) admitMovedPart(ctx context.Context, info custody.StreamInfo) error {
	if err := r.updateMoveState(ctx, func(state *moveState) error {
		state.LastOpenedAt = max(state.LastOpenedAt, info.OpenedAt)
		return r.checkFence(state)
	}); err != nil {
		return err
	}
	return r.markMovedParts(ctx)
}

func (r exportRecorder) checkFence(state *moveState) error {
	if key, _ := findBucketKey(r.GetRegistry(), r.scope); key.Bucket != r.bucket || state.FencedBucket == formatBucket(r.bucket) && r.Clock.Now() < state.FencedUntil {
		return errFenced
	}
	return nil
}

// setFence keeps parts from leaving for r's bucket until the given time.
func (r exportRecorder) setFence(ctx context.Context, until fleet.Time) error {
	return r.updateMoveState(ctx, func(state *moveState) error {
		state.FencedBucket, state.FencedUntil = formatBucket(r.bucket), until
		return nil
	})
}

// clearFence undoes setFence, unless another change has set its own.
func (r exportRecorder) clearFence(ctx context.Context, until fleet.Time) error {
	return r.updateMoveState(ctx, func(state *moveState) error {
		if state.FencedUntil == until {
			state.FencedBucket, state.FencedUntil = "", 0
		}
		return nil
	})
}

// findLastMovedPart returns moveState.LastOpenedAt. If that is 0, the records of release 0.4 give a bound.
func (r exportRecorder) findLastMovedPart(ctx context.Context) (lastOpenedAt fleet.Time, err error) {
	if err = r.updateMoveState(ctx, func(state *moveState) error {
		lastOpenedAt = state.LastOpenedAt
		return nil
	}); err != nil || lastOpenedAt != 0 {
		return lastOpenedAt, err
	}
	for _, r.lane = range inbox.Lanes {
		record, err := r.getMovedPartsRecord(ctx)
		if lastOpenedAt = max(lastOpenedAt, record.UpdatedAt); err != nil {
			return 0, err
		}
	}
	return lastOpenedAt, nil
}

// getTransferRecord hashes transferID, which a payload has chosen.
func (r exportRecorder) getTransferRecord(ctx context.Context, transferID string) (recordtable.Record, error) {
	return shard.GetRecord(ctx, r.Shards, kindTransfer, r.scope, protocol.HashNames(transferID)[:32])
}

func (r exportRecorder) isTransferStored(ctx context.Context, transferID string) (bool, error) {
	record, err := r.getTransferRecord(ctx, transferID)
	return record.Version != 0, err
}

// recordUnrecordedFile takes an object whose transfer has no record. It publishes the object's event, unless that record may have been evicted.
func (r exportRecorder) recordUnrecordedFile(ctx context.Context, file inbox.StoredFile) error {
	id, err := fleet.ParseStreamID(file.OriginID)
	if err != nil || id.Spacecraft != r.scope.Spacecraft {
		return nil
	}
	origin, err := r.Shards.GetStream(ctx, id)
	if errors.Is(err, shard.ErrNotFound) || err == nil && r.Clock.Now().Sub(origin.OpenedAt) >= fleet.InboxRetention {
		return nil
	} else if err != nil {
		return err
	}
	filter := recordtable.RecordFilter{RecordScope: r.scope, MinCreatedAt: origin.OpenedAt}
	filter.Kind = kindTransfer
	if later, err := r.Shards.ListRecords(ctx, filter); err != nil || len(later) >= minEvictingTransferCount {
		return err
	}
	files := []inbox.StoredFile{file}
	if err := r.recordFiles(ctx, origin, nil, files); err != nil {
		return err
	}
	return r.recordTransfers(ctx, files)
}

// recordTransfers follows the events of files, and precedes the removal of their parts.
func (r exportRecorder) recordTransfers(ctx context.Context, files []inbox.StoredFile) error {
	for _, file := range files {
		for _, transferID := range file.TransferIDs {
			record, err := r.getTransferRecord(ctx, transferID)
			if err == nil && record.Version == 0 {
				err = shard.IgnoreConflict(r.Shards.PutRecord(ctx, custody.PutRecord{Record: record, LimitBytes: transferLimitBytes}))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
