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

// ExportKeys implements Service. It reads in the order in which a stream moves: unfinished, finished, archived.
func (s queryService) ExportKeys(ctx context.Context) ([]custody.KeyRecord, error) {
	records := map[fleet.StreamID]custody.KeyRecord{}
	addRecords := func(page []custody.KeyRecord) {
		for _, record := range page {
			records[record.Stream.ID] = record
		}
	}
	for _, shard := range s.ListShards(0, 0) {
		page, err := protocol.MethodListRecentKeys.Invoke(ctx, s.GetHost(shard).router, shard, struct{}{}, s.getCallOptions())
		addRecords(page)
		for page = make([]custody.KeyRecord, 1); err == nil && len(page) > 0; addRecords(page) {
			page, err = protocol.MethodListArchivedKeys.Invoke(ctx, s.GetHost(shard).router, shard, page[len(page)-1], s.getCallOptions())
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(records), func(a, b custody.KeyRecord) int {
		return cmp.Or(cmp.Compare(a.Stream.ID.Spacecraft, b.Stream.ID.Spacecraft), cmp.Compare(a.Stream.ID.Number, b.Stream.ID.Number))
	}), nil
}
