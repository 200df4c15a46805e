package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// eventsPerShardCall is how many events make the cost of a call and of a search in the index small beside their own.
const eventsPerShardCall = 64

// ListEvents implements Service.
func (s queryService) ListEvents(ctx context.Context, filter shard.EventFilter) ([]custody.Event, string, error) {
	pages, err := s.ListEventPages(ctx, filter, 1)
	return pages[0].Events, pages[0].Cursor, err
}

// ListEventPages implements Service. A cursor holds the last sequence read from each shard.
func (s queryService) ListEventPages(ctx context.Context, filter shard.EventFilter, maxPageCount int) ([]shard.EventPage, error) {
	shards := s.ListShards(filter.Customer, 0)
	if s.GetRegistry().GetTombstone(fleet.TombstoneKey{Customer: filter.Customer}).Name != "" { // A tombstone does not name the customer's shards.
		shards = s.ListShards(0, 0)
	}
	if filter.Cursor == api.CursorNow {
		cursor, err := s.findLatestCursor(ctx, shards)
		return []shard.EventPage{{Cursor: cursor}}, err
	}
	after, err := decodeCursor(filter.Cursor)
	if err != nil {
		return []shard.EventPage{{}}, shard.ErrInvalidCursor
	}
	var notices []custody.Event
	// A restore restarts all sequences.
	if restoredAt := s.GetRegistry().Recovery.RestoredAt; after[protocol.RestoreCursorKey] < uint64(restoredAt) {
		after, notices = nil, []custody.Event{protocol.BuildRestoreEvent(restoredAt)}
	}
	pageLength := cmp.Or(max(filter.Limit, 0), shard.DefaultListLimit)
	pageCount := max(min(maxPageCount, len(shards)*eventsPerShardCall/pageLength), 1)
	request := protocol.EventsRequest{Customer: filter.Customer, Engineer: filter.Engineer, After: after, Limit: pageCount * pageLength}
	pages, err := s.fetchEventPages(ctx, shards, request)
	events := s.LocalEvents.listEvents(request)
	for _, page := range pages {
		events = append(events, page.Events...)
	}
	events = append(notices, interleaveEvents(events)...)
	events = events[:min(len(events), request.Limit)]
	var results []shard.EventPage
	for start := 0; start == 0 || start < len(events); start += pageLength {
		end := min(start+pageLength, len(events))
		results = append(results, shard.EventPage{Events: events[start:end], Cursor: encodeCursor(after, events[:end], pages)})
	}
	return results, err
}

// fetchEventPages returns a page for each of shards. Together they have the request's first Limit events, in the order of interleaveEvents.
func (s queryService) fetchEventPages(ctx context.Context, shards []fleet.GroupID, request protocol.EventsRequest) ([]protocol.EventPage, error) {
	pages := make([]protocol.EventPage, len(shards))
	for index, shard := range shards {
		pages[index] = protocol.EventPage{Shard: shard, LastSequence: request.After[shard]}
	}
	return pages, mergeShards(ctx, s.hostSet, listing[protocol.EventsRequest, protocol.EventPage]{
		shards: shards, method: protocol.MethodListEvents, limit: request.Limit,
		buildRequest: func(index, itemCount int) protocol.EventsRequest {
			next, page := request, &pages[index]
			next.After, next.Limit = map[fleet.GroupID]uint64{page.Shard: page.LastSequence}, itemCount-len(page.Events)
			return next
		},
		addReply: func(index int, reply []protocol.EventPage) []sortKey {
			page := &pages[index]
			for _, added := range reply {
				page.Events, page.LastSequence = append(page.Events, added.Events...), added.LastSequence
			}
			keys, latestTime := make([]sortKey, len(page.Events)), fleet.Time(0)
			for position := range keys {
				latestTime = max(latestTime, page.Events[position].Time)
				keys[position] = sortKey{int64(latestTime), int64(index), int64(position)}
			}
			return keys
		},
	})
}

func (s queryService) findLatestCursor(ctx context.Context, shards []fleet.GroupID) (string, error) {
	request := protocol.EventsRequest{After: map[fleet.GroupID]uint64{}, Limit: 1}
	for _, shard := range shards {
		request.After[shard] = math.MaxUint64
	}
	pages, err := s.fetchEventPages(ctx, shards, request)
	pages = slices.DeleteFunc(pages, func(page protocol.EventPage) bool { return page.LastSequence == math.MaxUint64 })
	after := map[fleet.GroupID]uint64{0: s.LocalEvents.getLastSequence(), protocol.RestoreCursorKey: uint64(s.GetRegistry().Recovery.RestoredAt)}
	return encodeCursor(after, nil, pages), err
}

// interleaveEvents sorts by time, but keeps each shard's events in sequence so that any prefix has a cursor.
func interleaveEvents(events []custody.Event) []custody.Event {
	sortTimes, order := make([]fleet.Time, len(events)), make([]int, len(events))
	latestTimes := map[fleet.GroupID]fleet.Time{}
	for index := range events {
		shard := events[index].Shard
		latestTimes[shard] = max(latestTimes[shard], events[index].Time)
		sortTimes[index], order[index] = latestTimes[shard], index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(sortTimes[a], sortTimes[b]), a-b) })
	sorted := make([]custody.Event, len(events))
	for position, index := range order {
		sorted[position] = events[index]
	}
	return sorted
}

// encodeCursor also skips the events of other readers, so that an idle follower reads no archived ones.
func encodeCursor(after map[fleet.GroupID]uint64, events []custody.Event, pages []protocol.EventPage) string {
	next := map[fleet.GroupID]uint64{}
	maps.Copy(next, after)
	for index := range events {
		next[events[index].Shard] = events[index].Sequence
	}
	for _, page := range pages {
		if len(page.Events) == 0 || page.Events[len(page.Events)-1].Sequence == next[page.Shard] {
			next[page.Shard] = max(next[page.Shard], page.LastSequence)
		}
	}
	return base64.RawURLEncoding.EncodeToString(wire.Encode(next))
}

func decodeCursor(cursor string) (after map[fleet.GroupID]uint64, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	if err == nil && cursor != "" {
		_, err = wire.Decode(encoded, &after)
	}
	return after, err
}
