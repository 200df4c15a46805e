package job

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file makes a change of a job's transfers, which are in several shards, all or nothing. One pending record has the
// whole change before any transfer does. Its shard's leader finishes what an interrupted request has left.

const (
	maxIntentBytes     = 1 << 20
	maxConcurrentCalls = 128
)

// ErrJobTooLarge reports a job whose targets do not fit in one record.
var ErrJobTooLarge = errors.New("the job is too large; split its targets")

// intent is the value of a pending record of kindIntent, before compression.
type intent struct {
	// Creations has the transfers of a new job.
	Creations []creation `cbor:",omitempty"`
	// CancelledJobID names a job whose transfers are to be cancelled.
	CancelledJobID string `cbor:",omitempty"`
	IsDiscarding   bool   `cbor:",omitempty"`
}

type creation struct {
	Spacecraft fleet.SpacecraftID
	Transfer   []byte
}

// VisitTransfers calls visit concurrently, and returns the first error.
func VisitTransfers(transfers []*Transfer, visit func(*Transfer) error) error {
	return visitConcurrently(transfers, visit)
}

func visitConcurrently[Item any](items []Item, visit func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for _, item := range items {
		group.Go(func() error { return visit(item) })
	}
	return group.Wait()
}

// StoreTransfers stores all the targets of one job as they are, or none. A repeat changes nothing.
func (s *Service) StoreTransfers(ctx context.Context, transfers []*Transfer) error {
	if len(transfers) == 1 {
		return s.createTransfers(ctx, transfers, false)
	}
	var change intent
	targets := map[string]bool{}
	for _, t := range transfers {
		targets[t.getKey()] = true
	}
	for _, t := range transfers {
		t.TargetCount = len(targets)
		change.Creations = append(change.Creations, creation{t.scope.Spacecraft, wire.Encode(t)})
	}
	return s.commitIntent(ctx, transfers[0], "create", change)
}

// CancelJob cancels each transfer of the job that t belongs to. With isDiscarding, they also stop pinning its content.
func (s *Service) CancelJob(ctx context.Context, t *Transfer, isDiscarding bool) error {
	return s.commitIntent(ctx, t, rand.Text(), intent{CancelledJobID: t.JobID, IsDiscarding: isDiscarding})
}

// commitIntent stores change beside t, unless its job has a change with that name, and applies it.
func (s *Service) commitIntent(ctx context.Context, t *Transfer, name string, change intent) error {
	var compressed bytes.Buffer
	if err := protocol.Compress(&compressed, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
		return protocol.CopyFrom(bytes.NewReader(wire.Encode(change)))(encoder)
	}); err != nil {
		return err
	} else if compressed.Len() > maxIntentBytes {
		return fmt.Errorf("%w: they take %d bytes, expected at most %d", ErrJobTooLarge, compressed.Len(), maxIntentBytes)
	}
	record := custody.Record{RecordScope: t.scope, Key: t.JobID + "/" + name + "/", IsPending: true, Value: compressed.Bytes(), Blobs: t.listBlobs()}
	record.Kind = kindIntent
	if err := shard.IgnoreConflict(s.putRecord(ctx, record)); err != nil {
		return err
	}
	record, err := shard.GetRecord(ctx, s.Shards, kindIntent, t.scope, record.Key)
	if err != nil || !record.IsPending {
		return err
	}
	return s.applyIntent(ctx, record)
}

// applyIntent may run any number of times, also after the record is settled.
func (s *Service) applyIntent(ctx context.Context, record custody.Record) error {
	var change intent
	err := protocol.Decompress(bytes.NewReader(record.Value), func(input io.Reader) error {
		encoded, readErr := io.ReadAll(input)
		_, err := wire.DecodeStored(encoded, &change)
		return cmp.Or(readErr, err)
	})
	if err != nil {
		return err
	}
	if change.CancelledJobID != "" {
		err = s.cancelTransfers(ctx, record, change)
	} else {
		err = s.applyCreations(ctx, record, change.Creations)
	}
	if err != nil {
		return err
	}
	record.IsPending, record.Value, record.Blobs = false, nil, nil
	return shard.IgnoreConflict(s.putRecord(ctx, record))
}

func (s *Service) applyCreations(ctx context.Context, record custody.Record, creations []creation) (err error) {
	transfers := make([]*Transfer, len(creations))
	for index, created := range creations {
		scope := custody.RecordScope{Kind: kindTransfer, Customer: record.Customer, Spacecraft: created.Spacecraft}
		if transfers[index], err = decodeTransfer(custody.Record{RecordScope: scope, Value: created.Transfer}); err != nil {
			return err
		}
	}
	return s.createTransfers(ctx, transfers, record.IsOverridden)
}

// createTransfers touches the blobs after it has written the records that pin them.
func (s *Service) createTransfers(ctx context.Context, transfers []*Transfer, isOverridden bool) error {
	err := VisitTransfers(transfers, func(t *Transfer) error {
		if isOverridden && t.isRunning() {
			return shard.IgnoreConflict(s.failOverriddenTransfer(ctx, t))
		}
		return shard.IgnoreConflict(s.saveTransfer(ctx, t))
	})
	if err == nil {
		err = s.Blobs.TouchBlobs(ctx, transfers[0].scope.Customer, transfers[0].listBlobs()...)
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil // Each transfer ends as interrupted, or does without its base.
	}
	return err
}

func (s *Service) cancelTransfers(ctx context.Context, record custody.Record, change intent) error {
	transfers, err := s.ListTransfers(ctx, record.Customer, 0, change.CancelledJobID)
	if err != nil {
		return err
	}
	return VisitTransfers(transfers, func(t *Transfer) error { return s.cancelTransfer(ctx, t, record.CreatedAt, change.IsDiscarding) })
}

// LoadJob returns the transfers of a job, in the order of their addresses. It first finishes a creation that is in progress.
func (s *Service) LoadJob(ctx context.Context, customer fleet.CustomerID, jobID string) ([]*Transfer, error) {
	transfers, err := s.ListTransfers(ctx, customer, 0, jobID)
	if err == nil && (len(transfers) == 0 || len(transfers) < transfers[0].TargetCount) {
		var record custody.Record
		if record, err = shard.GetRecord(ctx, s.Shards, kindIntent, custody.RecordScope{Customer: customer}, jobID+"/create/"); err == nil && record.IsPending {
			err = s.applyIntent(ctx, record)
		}
		if err == nil && record.Version != 0 {
			transfers, err = s.ListTransfers(ctx, customer, 0, jobID)
		}
	}
	slices.SortFunc(transfers, func(a, b *Transfer) int { return a.PayloadAddress.Compare(b.PayloadAddress) })
	return transfers, err
}
