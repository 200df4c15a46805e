package inbound

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

type tally struct {
	passlog.Tally
	permit *session.Permit
	// With isSent, the segment segmentNumber had the current value.
	isSent, isReceived bool
	segmentNumber      uint64
}

// TallySet counts, on board, the uplink bytes by contact and customer. A tally is in every segment
// that has reports until the ground has it, so that no report of saved bytes overtakes their tally.
type TallySet struct{ tallies []*tally }

func (s *TallySet) addBytes(from chunk.Origin, customer fleet.CustomerID, byteCount int) {
	index := slices.IndexFunc(s.tallies, func(t *tally) bool {
		return t.Customer == customer && t.permit.Contact == from.Permit.Contact && t.StationTag == from.Permit.StationTag && t.ContactStart == from.Permit.Start
	})
	if index < 0 {
		added := &tally{Tally: passlog.Tally{ContactTag: passlog.ComputeContactTag(from.Permit.Contact), Customer: customer, StationTag: from.Permit.StationTag, ContactStart: from.Permit.Start}}
		s.tallies = append(s.tallies[max(len(s.tallies)+1-chunk.MaxTallyCount, 0):], added)
		index = len(s.tallies) - 1
	}
	t := s.tallies[index]
	t.Bytes, t.IsAutonomous = t.Bytes+uint64(byteCount), t.IsAutonomous || from.IsAutonomous
	t.permit, t.isSent, t.isReceived = from.Permit, false, false
}

// StartSession drops the received tallies whose permit ended before now. The last leader may not have committed the others.
func (s *TallySet) StartSession(now fleet.Time) {
	s.tallies = slices.DeleteFunc(s.tallies, func(t *tally) bool { return t.isReceived && t.permit.End < now })
	for _, t := range s.tallies {
		t.isSent, t.isReceived = false, false
	}
}

// FillSegment adds the tallies that the ground may lack.
func (s *TallySet) FillSegment(builder *chunk.Builder, segmentNumber uint64) {
	for _, t := range s.tallies {
		if !t.isReceived {
			builder.AddTally(t.Tally)
		}
		if !t.isSent {
			t.isSent, t.segmentNumber = true, segmentNumber
		}
	}
}

// ApplyReceipt settles the tallies whose segment receipt covers.
func (s *TallySet) ApplyReceipt(receipt chunk.RangeSet) {
	for _, t := range s.tallies {
		if t.isSent && !t.isReceived && t.segmentNumber < receipt[0].End {
			t.isReceived = receipt.ContainsNumber(t.segmentNumber)
			t.isSent = t.isReceived
		}
	}
}
