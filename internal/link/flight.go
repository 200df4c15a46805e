package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/reporter"
)

// This file finds the session's segments that were lost beyond the hop's repair. It has no
// timeout, because a backhaul's queue can hold a segment for seconds. One lane of one path keeps
// its order, so a segment is lost once a later one of that lane has arrived.

const (
	// A segment of an earlier path is lost once one has arrived that was sent this much later.
	pathSkew = 500 * time.Millisecond
)

type sentSegment struct {
	number  uint64
	sentAt  time.Duration
	ranges  []byteRange
	reports []reporter.SentReport
	hasTime bool
	// datagrams has those whose last fragment is in the segment, without their packets.
	datagrams []custody.TakenDatagram
}

func (s *sentSegment) hasContent() bool {
	return len(s.ranges)+len(s.reports)+len(s.datagrams) > 0 || s.hasTime
}

// laneFlight is the unsettled segments of one lane of one path, in order.
type laneFlight struct {
	path     uint64
	lane     hop.Lane
	segments []sentSegment
	// contentCount is the number of them whose loss matters.
	contentCount int
}

type flight struct{ lanes []*laneFlight }

func (f *flight) addSegment(path uint64, lane hop.Lane, segment sentSegment) {
	index := slices.IndexFunc(f.lanes, func(other *laneFlight) bool {
		return other.path == path && other.lane == lane
	})
	if index < 0 {
		index, f.lanes = len(f.lanes), append(f.lanes, &laneFlight{path: path, lane: lane})
	}
	if f.lanes[index].segments = append(f.lanes[index].segments, segment); segment.hasContent() {
		f.lanes[index].contentCount++
	}
}

// getFloor returns the lowest unsettled number, or limit if that is lower.
func (f *flight) getFloor(limit uint64) uint64 {
	for _, lane := range f.lanes {
		limit = min(limit, lane.segments[0].number)
	}
	return limit
}

// settleSegments calls onLost for each segment with content that receipt shows lost. It returns the
// latest segment that receipt newly shows received and its path, which is 0 if there is none.
func (f *flight) settleSegments(receipt chunk.RangeSet, onLost func(*sentSegment)) (latest sentSegment, latestPath uint64) {
	overtakenCounts := make([]int, len(f.lanes))
	for laneIndex, lane := range f.lanes {
		for index := 0; index < len(lane.segments) && lane.segments[index].number < receipt[0].End; index++ {
			if segment := &lane.segments[index]; receipt.ContainsNumber(segment.number) {
				if overtakenCounts[laneIndex] = index + 1; segment.number >= latest.number {
					latest, latestPath = *segment, lane.path
				}
			}
		}
	}
	for laneIndex, lane := range f.lanes {
		for count := 0; len(lane.segments) > 0; count++ {
			segment := &lane.segments[0]
			if count >= overtakenCounts[laneIndex] && (lane.path >= latestPath || segment.sentAt+pathSkew > latest.sentAt) {
				break
			}
			if segment.hasContent() {
				if lane.contentCount--; !receipt.ContainsNumber(segment.number) {
					onLost(segment)
				}
			}
			lane.segments[0], lane.segments = sentSegment{}, lane.segments[1:]
		}
	}
	f.lanes = slices.DeleteFunc(f.lanes, func(lane *laneFlight) bool { return len(lane.segments) == 0 })
	return latest, latestPath
}

// abandonSegments counts the selected segments as lost. Those with datagrams are never sent again, so they wait for a receipt instead.
func (f *flight) abandonSegments(isSelected func(*laneFlight, *sentSegment) bool, onLost func(*sentSegment)) {
	f.removeSegments(func(lane *laneFlight, sent *sentSegment) bool {
		return len(sent.datagrams) == 0 && isSelected(lane, sent)
	}, onLost)
}

func (f *flight) removeSegments(isSelected func(*laneFlight, *sentSegment) bool, onLost func(*sentSegment)) {
	f.lanes = slices.DeleteFunc(f.lanes, func(lane *laneFlight) bool {
		lane.segments = slices.DeleteFunc(lane.segments, func(segment sentSegment) bool {
			isLost := isSelected(lane, &segment)
			if isLost && segment.hasContent() {
				lane.contentCount--
				onLost(&segment)
			}
			return isLost
		})
		return len(lane.segments) == 0
	})
}
