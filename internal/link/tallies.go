package link

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// maxTallyCount limits the tallies on board and in a segment. The bytes of a dropped one count toward the ground's preferred route.
const maxTallyCount = 64

// origin is how a staged segment arrived.
type origin struct {
	permit       *session.Permit
	isAutonomous bool
}

type tally struct {
	custody.Tally
	permit *session.Permit
	// With isSent, the segment segmentNumber had the current value.
	isSent, isReceived bool
	segmentNumber      uint64
}

// tallySet counts, on board, the uplink bytes by contact and customer. A tally is in every segment
// that has reports until the ground has it, so that no report of saved bytes overtakes their tally.
type tallySet struct{ tallies []*tally }

func (s *tallySet) addBytes(from origin, customer fleet.CustomerID, byteCount int) {
	index := slices.IndexFunc(s.tallies, func(t *tally) bool {
		return t.Customer == customer && t.permit.Contact == from.permit.Contact && t.StationTag == from.permit.StationTag && t.ContactStart == from.permit.Start
	})
	if index < 0 {
		added := &tally{Tally: custody.Tally{ContactTag: custody.ComputeContactTag(from.permit.Contact), Customer: customer, StationTag: from.permit.StationTag, ContactStart: from.permit.Start}}
		s.tallies = append(s.tallies[max(len(s.tallies)+1-maxTallyCount, 0):], added)
		index = len(s.tallies) - 1
	}
	t := s.tallies[index]
	t.Bytes, t.IsAutonomous = t.Bytes+uint64(byteCount), t.IsAutonomous || from.isAutonomous
	t.permit, t.isSent, t.isReceived = from.permit, false, false
}

// startSession drops the received tallies whose permit ended before now. The last leader may not have committed the others.
func (s *tallySet) startSession(now fleet.Time) {
	s.tallies = slices.DeleteFunc(s.tallies, func(t *tally) bool { return t.isReceived && t.permit.End < now })
	for _, t := range s.tallies {
		t.isSent, t.isReceived = false, false
	}
}

func (s *tallySet) fillSegment(builder *segmentBuilder, segmentNumber uint64) {
	for _, t := range s.tallies {
		if !t.isReceived {
			builder.addTally(t.Tally)
		}
		if !t.isSent {
			t.isSent, t.segmentNumber = true, segmentNumber
		}
	}
}

func (s *tallySet) applyReceipt(receipt rangeSet) {
	for _, t := range s.tallies {
		if t.isSent && !t.isReceived && t.segmentNumber < receipt[0].end {
			t.isReceived = receipt.containsNumber(t.segmentNumber)
			t.isSent = t.isReceived
		}
	}
}
