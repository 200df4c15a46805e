package fileservice

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// This file has what an export commits.

const (
	// A record of kindExport has a unique key and no value, for the events of a bucket, or says that the bucket has parts.
	kindExport = "export"
	// exportLimitBytes is what one customer keeps of them on one spacecraft.
	exportLimitBytes = 128 << 10
)

// A lane's record in movedPartsKeys is pending while a bucket may have parts of an incomplete file, so that an empty inbox
// keeps its exporter. Its value is the result of formatBucket, or empty in a record of release 0.3.
var movedPartsKeys = map[inbox.Lane]string{inbox.LaneRoutine: "parts/", inbox.LaneExpedited: "expedited-parts/"}

func formatBucket(config fleet.Bucket) string { return config.URL + " at " + config.Endpoint }

// exportRecorder commits for one lane of one customer on one spacecraft. It is safe for concurrent use.
type exportRecorder struct {
	*Service
	scope  recordtable.RecordScope
	bucket fleet.Bucket
	lane   inbox.Lane
}

func (s *Service) newRecorder(key leadertask.Key, lane inbox.Lane) exportRecorder {
	key.Scope.Kind = kindExport
	return exportRecorder{s, key.Scope, key.Bucket, lane}
}

func (s *Service) putRecord(ctx context.Context, record recordtable.Record, events ...custody.Event) error {
	return s.Shards.PutRecord(ctx, custody.PutRecord{Record: record, LimitBytes: exportLimitBytes, Events: events})
}

func (r exportRecorder) getMovedPartsRecord(ctx context.Context) (recordtable.Record, error) {
	return shard.GetRecord(ctx, r.Shards, kindExport, r.scope, movedPartsKeys[r.lane])
}

// markMovedParts follows the creation of a part, and precedes the freeing of its stream. It changes the record's
// version even if that is pending, so that nobody settles it with an earlier listing of the bucket.
func (r exportRecorder) markMovedParts(ctx context.Context) error {
	for isRepeat := false; ; isRepeat = true {
		record, err := r.getMovedPartsRecord(ctx)
		if err != nil || isRepeat && record.IsPending {
			return err
		}
		events := r.listStrandedPartEvents(record)
		record.IsPending, record.Value = true, []byte(formatBucket(r.bucket))
		if err := r.putRecord(ctx, record, events...); !errors.Is(err, shard.ErrConflict) {
			return err
		}
	}
}

// listStrandedPartEvents returns an event if record says that another bucket than r's has parts.
func (r exportRecorder) listStrandedPartEvents(record recordtable.Record) []custody.Event {
	if !record.IsPending || len(record.Value) == 0 || string(record.Value) == formatBucket(r.bucket) {
		return nil
	}
	return []custody.Event{{
		Kind: custody.EventStoreFailed, Customer: r.scope.Customer, Stream: fleet.StreamID{Spacecraft: r.scope.Spacecraft},
		Reason: fmt.Sprintf("the former bucket %s may have the only parts of an incomplete file; copy its %s directory to the next bucket, or that directory's files to %[2]s in the destination of receive",
			record.Value, inbox.PartDirectory),
	}}
}

// reportStrandedParts publishes the result of listStrandedPartEvents once.
func (r exportRecorder) reportStrandedParts(ctx context.Context, record recordtable.Record) error {
	events := r.listStrandedPartEvents(record)
	record.Value = nil
	return r.putRecord(ctx, record, events...)
}

func (r exportRecorder) buildEvent(kind custody.EventKind, info custody.StreamInfo) custody.Event {
	return custody.Event{
		Kind: kind, Customer: r.scope.Customer, Stream: fleet.StreamID{Spacecraft: r.scope.Spacecraft}, Lag: r.Clock.Now().Sub(info.OpenedAt),
		DeviceAddress: info.Spec.DeviceAddress, PayloadAddress: netip.AddrPortFrom(info.Spec.PayloadAddress.Addr(), protocol.Port),
	}
}

// isDuplicateFile reports whether the agent sent file twice, and its object came from a stream other than streams. That one has the event.
func (r exportRecorder) isDuplicateFile(ctx context.Context, file inbox.StoredFile, streams []inbox.Stream) (bool, error) {
	id, err := fleet.ParseStreamID(file.OriginID)
	if err != nil || id.Spacecraft != r.scope.Spacecraft || file.IsFromOwnParts || slices.ContainsFunc(streams, func(stream inbox.Stream) bool { return stream.ID == file.OriginID }) {
		return false, nil
	}
	if _, err = r.Shards.GetStream(ctx, id); errors.Is(err, shard.ErrNotFound) {
		return false, nil
	}
	return true, err
}

// recordFiles publishes the events of stored files. info describes their last stream. The record keeps a new leader from repeating the events.
func (r exportRecorder) recordFiles(ctx context.Context, info custody.StreamInfo, streams []inbox.Stream, files []inbox.StoredFile) error {
	var events []custody.Event
	var storedBytes uint64
	for _, file := range files {
		if isDuplicate, err := r.isDuplicateFile(ctx, file, streams); err != nil {
			return err
		} else if isDuplicate {
			continue
		}
		event := r.buildEvent(custody.EventStored, info)
		event.Path, event.SavedBytes, event.DeliveredBytes = file.Location, uint64(file.Bytes), uint64(file.Bytes)
		if file.WrittenAt != 0 {
			event.Age = max(r.Clock.Now().Sub(file.WrittenAt), 0)
		}
		events, storedBytes = append(events, event), storedBytes+uint64(file.Bytes)
	}
	if len(events) == 0 {
		return nil
	}
	err := r.putRecord(ctx, recordtable.Record{RecordScope: r.scope, Key: files[0].Stream.ID}, events...)
	if err == nil {
		r.updateExport(r.scope.Customer, func(export *customerExport) {
			export.totals.StoredFileCount += uint64(len(events))
			export.totals.StoredBytes += storedBytes
		})
	}
	return shard.IgnoreConflict(err)
}
