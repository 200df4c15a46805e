package link

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

func TestTallyIsRepeatedUntilItHasAReceipt(t *testing.T) {
	const encoded = "090bc3fcdec50e07ac02010000"
	var set tallySet
	expectSegment := func(number uint64, expected string) {
		t.Helper()
		var builder segmentBuilder
		if set.fillSegment(&builder, number); hex.EncodeToString(builder.plaintext) != expected {
			t.Fatalf("segment %d is %x, expected %q", number, builder.plaintext, expected)
		}
	}
	set.addBytes(origin{&session.Permit{Contact: "a", End: 100}, true}, 7, 300)
	expectSegment(1, encoded)
	set.applyReceipt(rangeSet{{2, 3}})
	expectSegment(3, encoded)
	set.applyReceipt(rangeSet{{2, 4}})
	expectSegment(4, "")

	set.startSession(100)
	expectSegment(0, encoded)
	set.applyReceipt(rangeSet{{0, 1}})
	set.startSession(101)
	expectSegment(0, "")
}

func TestTalliesTellApartTheBookingsOfOneContactID(t *testing.T) {
	const hour = fleet.Time(time.Hour)
	contacts := []*fleet.Contact{{ID: "a", Station: "gs-1", End: hour}, {ID: "a", Station: "gs-2", End: hour}, {ID: "a", Station: "gs-1", Start: hour / 2, End: hour}}
	var set tallySet
	var builder segmentBuilder
	for _, contact := range contacts {
		set.addBytes(origin{permit: &session.Permit{Contact: contact.ID, StationTag: custody.ComputeStationTag(contact.Station), Start: contact.Start, End: contact.End.Add(permitGrace)}}, 7, 300)
	}
	set.fillSegment(&builder, 1)
	decoded, err := decodeSegment(builder.plaintext)
	if err != nil || len(decoded.tallies) != len(contacts) {
		t.Fatalf("decodeSegment returned %+v and %v, expected %d tallies", decoded.tallies, err, len(contacts))
	}
	for index, received := range decoded.tallies {
		if !received.MatchesContact(contacts[index]) || received.ContactStart != contacts[index].Start {
			t.Errorf("tally %+v is not that of contact %d", received, index)
		}
	}
}
