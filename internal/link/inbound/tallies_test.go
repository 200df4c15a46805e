package inbound

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

func TestTallyIsRepeatedUntilItHasAReceipt(t *testing.T) {
	const encoded = "090bc3fcdec50e07ac02010000"
	var set TallySet
	expectSegment := func(number uint64, expected string) {
		t.Helper()
		var builder chunk.Builder
		if set.FillSegment(&builder, number); hex.EncodeToString(builder.Plaintext) != expected {
			t.Fatalf("segment %d is %x, expected %q", number, builder.Plaintext, expected)
		}
	}
	set.addBytes(chunk.Origin{Permit: &session.Permit{Contact: "a", End: 100}, IsAutonomous: true}, 7, 300)
	expectSegment(1, encoded)
	set.ApplyReceipt(chunk.RangeSet{{Start: 2, End: 3}})
	expectSegment(3, encoded)
	set.ApplyReceipt(chunk.RangeSet{{Start: 2, End: 4}})
	expectSegment(4, "")

	set.StartSession(100)
	expectSegment(0, encoded)
	set.ApplyReceipt(chunk.RangeSet{{Start: 0, End: 1}})
	set.StartSession(101)
	expectSegment(0, "")
}

func TestTalliesTellApartTheBookingsOfOneContactID(t *testing.T) {
	const hour = fleet.Time(time.Hour)
	contacts := []*fleet.Contact{{ID: "a", Station: "gs-1", End: hour}, {ID: "a", Station: "gs-2", End: hour}, {ID: "a", Station: "gs-1", Start: hour / 2, End: hour}}
	var set TallySet
	var builder chunk.Builder
	for _, contact := range contacts {
		set.addBytes(chunk.Origin{Permit: &session.Permit{Contact: contact.ID, StationTag: passlog.ComputeStationTag(contact.Station), Start: contact.Start, End: contact.End.Add(time.Minute)}}, 7, 300)
	}
	set.FillSegment(&builder, 1)
	decoded, err := chunk.DecodeSegment(builder.Plaintext)
	if err != nil || len(decoded.Tallies) != len(contacts) {
		t.Fatalf("decodeSegment returned %+v and %v, expected %d tallies", decoded.Tallies, err, len(contacts))
	}
	for index, received := range decoded.Tallies {
		if !received.MatchesContact(contacts[index]) || received.ContactStart != contacts[index].Start {
			t.Errorf("tally %+v is not that of contact %d", received, index)
		}
	}
}
