package link

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// modelHolder is a holder without limits or delay, whose segments a test can change.
type modelHolder struct {
	isReachable bool
	// isWithholding makes it list its segments, but deliver none.
	isWithholding bool
	// claimsAllRanges makes it answer that it has whatever a query asks for.
	claimsAllRanges bool
	// segments is sorted by stream and start.
	segments []heldSegment
	// request has the leader's key and credit. delivery has its epoch and counts.
	request  segment.Request
	delivery segment.Delivery
	cursors  map[uint64]segment.Position
	queries  []*segment.Query
}

type heldSegment struct {
	segment.Label
	sealed []byte
}

// modelHolders implements segment.Network.
type modelHolders map[string]*modelHolder

func (m modelHolders) ListHolders(fleet.SpacecraftID) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(name string) bool { return !m[name].isReachable })
}

func (modelHolders) IsSaturated() bool { return false }

func (m modelHolders) IsHolderReachable(tag uint32) bool {
	return slices.ContainsFunc(m.ListHolders(0), func(name string) bool { return segment.ComputeHolderTag(name) == tag })
}

func (m modelHolders) SendQuery(name string, query *segment.Query) {
	m[name].queries = append(m[name].queries, query)
}

func (m modelHolders) SendRequest(name string, request *segment.Request) {
	h := m[name]
	if request.Number == 0 {
		h.delivery, h.cursors = segment.Delivery{Epoch: request.Epoch, IsLeader: true}, map[uint64]segment.Position{}
	}
	h.request, h.delivery.RequestCount = *request, request.Number+1
	for _, position := range request.Positions {
		if previous := h.cursors[position.Stream]; !position.IsRewound {
			position.Next, position.IsRewound = max(position.Next, previous.Next), previous.IsRewound
		}
		h.cursors[position.Stream] = position
		request.Discards = append(request.Discards, segment.Range{Stream: position.Stream, End: position.Committed})
	}
	h.segments = slices.DeleteFunc(h.segments, func(held heldSegment) bool {
		return slices.ContainsFunc(request.Discards, func(discarded segment.Range) bool {
			return held.KeyID == request.KeyID && held.Stream == discarded.Stream && held.Start >= discarded.Start && held.End <= discarded.End
		})
	})
}

func (h *modelHolder) addSegment(sealed []byte) {
	label, _, _ := segment.ParseLabel(sealed)
	index, _ := slices.BinarySearchFunc(h.segments, label, func(held heldSegment, added segment.Label) int {
		return cmp.Or(cmp.Compare(held.Stream, added.Stream), cmp.Compare(held.Start, added.Start))
	})
	h.segments = slices.Insert(h.segments, index, heldSegment{label, sealed})
}

// serveLeader gives the leader what it has asked for.
func (p *pair) serveLeader(name string, h *modelHolder) {
	delivery := h.delivery
	var ranges []segment.Range
	for _, held := range h.segments {
		cursor := h.cursors[held.Stream]
		if held.KeyID != h.request.KeyID {
			continue
		}
		ranges = append(ranges, held.Range)
		if !h.isWithholding && held.End > cursor.Next && !cursor.IsPaused && (!cursor.IsRewound || held.Start <= cursor.Next) && h.delivery.SentBytes < h.request.LimitBytes {
			cursor.Next, cursor.IsRewound, h.delivery.SentBytes = held.End, false, h.delivery.SentBytes+uint64(len(held.sealed))
			h.cursors[held.Stream], delivery.Segments = cursor, append(delivery.Segments, bytes.Clone(held.sealed))
		}
	}
	p.groundLink.ReceiveDelivery(p.getTime(), name, &delivery)
	for _, query := range h.queries {
		if h.claimsAllRanges {
			ranges = query.Ranges
		}
		p.groundLink.ReceiveInventory(name, &segment.Inventory{QueryID: query.ID, Ranges: segment.NewRangeSet(slices.Clone(ranges))})
	}
	h.queries = nil
}
