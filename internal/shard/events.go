package shard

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
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// In a cursor, the entry of restoreCursorKey is the time of the latest restore that the reader knows of.
const restoreCursorKey = ^fleet.GroupID(0)

func buildRestoreEvent(restoredAt fleet.Time) custody.Event {
	return custody.Event{Kind: custody.EventRestored, Shard: restoreCursorKey, Sequence: uint64(restoredAt), Time: restoredAt, Count: 1}
}

// ListEvents implements Service. The cursor holds the last sequence read from each shard.
func (s queryService) ListEvents(ctx context.Context, filter EventFilter) ([]custody.Event, string, error) {
	shards := s.listShards(filter.Customer, 0)
	if filter.Cursor == api.CursorNow {
		cursor, err := s.findLatestCursor(ctx, shards)
		return nil, cursor, err
	}
	after, err := decodeCursor(filter.Cursor)
	if err != nil {
		return nil, "", ErrInvalidCursor
	}
	var notices []custody.Event
	// A restore restarts all sequences.
	if restoredAt := s.config.GetRegistry().Recovery.RestoredAt; after[restoreCursorKey] < uint64(restoredAt) {
		after, notices = nil, []custody.Event{buildRestoreEvent(restoredAt)}
	}
	request := eventsRequest{Customer: filter.Customer, Engineer: filter.Engineer, After: after, Limit: cmp.Or(max(filter.Limit, 0), defaultListLimit)}
	pages, err := gatherFromShards(ctx, s.hostSet, shards, methodListEvents, request)
	events := s.localEvents.listEvents(request)
	for _, page := range pages {
		events = append(events, page.Events...)
	}
	events = append(notices, interleaveEvents(events)...)
	events = events[:min(len(events), request.Limit)]
	return events, encodeCursor(after, events, pages), err
}

func (s queryService) findLatestCursor(ctx context.Context, shards []fleet.GroupID) (string, error) {
	request := eventsRequest{After: map[fleet.GroupID]uint64{}}
	for _, shard := range shards {
		request.After[shard] = math.MaxUint64
	}
	pages, err := gatherFromShards(ctx, s.hostSet, shards, methodListEvents, request)
	after := map[fleet.GroupID]uint64{0: s.localEvents.getLastSequence(), restoreCursorKey: uint64(s.config.GetRegistry().Recovery.RestoredAt)}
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
func encodeCursor(after map[fleet.GroupID]uint64, events []custody.Event, pages []eventPage) string {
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

func (r *replica) handleListEvents(call *rpc.Incoming[eventsRequest, []eventPage]) {
	request, after, recent := call.Request, call.Request.After[r.id], r.machine.GetRecentHistory()
	override := r.machine.GetOverrideEvent()
	readPage := func(reader history.Reader) ([]eventPage, error) {
		events, err := reader.ListEvents(history.Scope{Customer: request.Customer, Engineer: request.Engineer}, after, max(request.Limit, 1))
		events = insertOverrideEvent(events, override, after, max(request.Limit, 1))
		page := eventPage{Shard: r.id, Events: events, LastSequence: reader.Recent.LastSequence}
		if len(events) >= max(request.Limit, 1) {
			page.LastSequence = events[len(events)-1].Sequence
		}
		return []eventPage{page}, err
	}
	switch {
	case after >= recent.LastSequence:
		call.Reply([]eventPage{{Shard: r.id, LastSequence: recent.LastSequence}}, nil)
	case len(recent.Events) > 0 && after+1 >= recent.Events[0].Sequence: // A follower does not wait while the index is rebuilt.
		call.ReplyInBackground(func() []eventPage {
			pages, _ := readPage(history.Reader{Recent: recent}) // Only a table can fail.
			return pages
		})
	default:
		replyFromHistory(r, call, readPage)
	}
}

func (r *replica) scheduleRepeats() {
	if r.isServing() && r.machine.HasUnpublishedRepeats() {
		armTimer(r.repeatTimer, custody.RepeatWindow)
	}
}

// publishRepeats logs an empty command, since any command ends the repeat window.
func (r *replica) publishRepeats() {
	if r.isServing() && r.machine.HasUnpublishedRepeats() {
		r.proposeCommand(custody.Command{}, nil, nil)
	}
}
