package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// ExportKeys implements Service.
func (s queryService) ExportKeys(ctx context.Context, writePage func([]custody.KeyRecord) error) error {
	for _, shard := range s.ListShards(0, 0) {
		if err := s.exportShardKeys(ctx, shard, writePage); err != nil {
			return err
		}
	}
	return nil
}

// exportShardKeys reads in the order in which a stream moves: unfinished, finished, archived.
// It writes the archived streams first, so that a later stream with the same key replaces one of them.
func (s queryService) exportShardKeys(ctx context.Context, shard fleet.GroupID, writePage func([]custody.KeyRecord) error) error {
	router, recent := s.GetHost(shard).router, map[fleet.StreamID]custody.KeyRecord{}
	page, err := protocol.MethodListRecentKeys.Invoke(ctx, router, shard, struct{}{}, s.getCallOptions())
	if err != nil {
		return err
	}
	for _, record := range page {
		recent[record.Stream.ID] = record
	}
	for after := (custody.KeyRecord{}); ; after = page[len(page)-1] {
		if page, err = protocol.MethodListArchivedKeys.Invoke(ctx, router, shard, after, s.getCallOptions()); err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		for index := range page {
			delete(recent, page[index].Stream.ID)
		}
		if err := writePage(page); err != nil {
			return err
		}
	}
	return writePage(slices.SortedFunc(maps.Values(recent), func(a, b custody.KeyRecord) int {
		return cmp.Or(cmp.Compare(a.Stream.ID.Spacecraft, b.Stream.ID.Spacecraft), cmp.Compare(a.Stream.ID.Number, b.Stream.ID.Number))
	}))
}
