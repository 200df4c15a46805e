package blob

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// Collection marks and sweeps, and keeps no count across shards that an override of one could make wrong.
// It fixes a time, reads the records of every shard, and removes the unlisted blobs that were not touched since that time.
// A record that the read has missed is followed by a touch, so any gateway may collect, however late its command arrives.

func (s *Store) runCollections() {
	for sleep.For(s.ctx, s.config.Timing.CollectionInterval) == nil {
		customers, _ := s.config.Shards.ListLedBlobStores(s.ctx) // It fails only when s.ctx ends.
		for _, customer := range customers {
			if err := s.collectStore(s.ctx, customer); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Info("the collection of a blob store will be repeated", "customer", customer, "error", err)
			}
		}
	}
}

func (s *Store) collectStore(ctx context.Context, customer fleet.CustomerID) error {
	if registry := s.config.GetRegistry(); registry != nil && registry.GetTombstone(fleet.TombstoneKey{Customer: customer}).Name != "" {
		if err := s.deleteAllPins(ctx, customer); err != nil {
			return err
		}
	}
	usage, err := s.config.Shards.QueryBlobs(ctx, blobtable.Query{Customer: customer})
	if err != nil {
		return err
	} else if usage.FreeBytes < usage.UsedBytes && usage.UsedBytes+usage.FreeBytes < usage.QuotaBytes { // The disks are short, and other customers need them.
		return s.CollectGarbage(ctx, customer, s.config.Timing.ShortIdleTime)
	}
	return s.CollectGarbage(ctx, customer, s.config.Timing.IdleTime)
}

func (s *Store) deleteAllPins(ctx context.Context, customer fleet.CustomerID) error {
	pins, err := s.ListPins(ctx, customer, "", "", math.MaxInt32)
	for _, pin := range pins {
		if err == nil {
			err = s.DeletePin(ctx, customer, pin.Name)
		}
	}
	return err
}

// MakeSpace collects after a refusal. Concurrent calls for one customer share a collection.
func (s *Store) MakeSpace(ctx context.Context, customer fleet.CustomerID) error {
	_, err := joinCall(ctx, &s.collections, fmt.Sprint(customer), func() (struct{}, error) {
		return struct{}{}, s.CollectGarbage(s.ctx, customer, s.config.Timing.ShortIdleTime)
	})
	return err
}

// joinCall runs call unless one with key is running, and waits for the result until ctx ends.
func joinCall[Value any](ctx context.Context, calls *singleflight.Group, key string, call func() (Value, error)) (Value, error) {
	select {
	case result := <-calls.DoChan(key, func() (any, error) { return call() }):
		return result.Val.(Value), result.Err
	case <-ctx.Done():
		return *new(Value), ctx.Err()
	}
}

// CollectGarbage removes the uploads and unpinned blobs that have been unused for idleTime. It removes nothing unless every shard answers.
func (s *Store) CollectGarbage(ctx context.Context, customer fleet.CustomerID, idleTime time.Duration) error {
	now := s.config.Clock.Now()
	if now == 0 || s.config.GetRegistry() == nil { // An old registry may lack shards.
		return shard.ErrUnavailable
	}
	idleSince := now.Add(-idleTime)
	listRecordedBlobs := sync.OnceValues(func() (map[fleet.Digest]bool, error) { return s.config.Shards.ListRecordedBlobs(ctx, customer) })
	// The removal of a pin's parent frees the pin's blobs for the next iteration.
	for previousBytes := uint64(math.MaxUint64); ; {
		answer, err := s.config.Shards.QueryBlobs(ctx, blobtable.Query{Customer: customer, IdleSince: idleSince})
		if err != nil || answer.UsedBytes >= previousBytes {
			return err
		}
		garbage := answer.Garbage
		if previousBytes = answer.UsedBytes; len(garbage.Digests) > 0 {
			isListed, err := listRecordedBlobs()
			if err != nil {
				return err
			}
			garbage.Digests = slices.DeleteFunc(garbage.Digests, func(digest fleet.Digest) bool { return isListed[digest] })
		}
		if err := s.removeGarbage(ctx, customer, idleSince, garbage); err != nil || len(garbage.PinNames) == 0 {
			return err
		}
	}
}

func (s *Store) removeGarbage(ctx context.Context, customer fleet.CustomerID, idleSince fleet.Time, garbage blobtable.Garbage) error {
	var batches []blobtable.Garbage
	for digests := range slices.Chunk(garbage.Digests, loop.SliceLength) {
		batches = append(batches, blobtable.Garbage{Digests: digests})
	}
	for ids := range slices.Chunk(garbage.UploadIDs, loop.SliceLength) {
		batches = append(batches, blobtable.Garbage{UploadIDs: ids})
	}
	for names := range slices.Chunk(garbage.PinNames, loop.SliceLength) {
		batches = append(batches, blobtable.Garbage{PinNames: names})
	}
	for _, batch := range batches {
		if _, err := s.runCommand(ctx, blobtable.Command{Customer: customer, Collect: &blobtable.Collect{IdleSince: idleSince, Garbage: batch}}); err != nil {
			return err
		}
	}
	return nil
}
