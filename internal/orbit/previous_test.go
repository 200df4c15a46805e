package orbit

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func bookPasses(t *testing.T, request Request) Booking {
	t.Helper()
	booking, err := BookPasses(request)
	requireNoError(t, err)
	return booking
}

func TestPreviousContactsAreKeptUnchanged(t *testing.T) {
	request := buildRequest(t, 1, 1, 4)
	passes := bookPasses(t, request).Contacts
	addPrevious := func(id fleet.ContactID, contact fleet.Contact, offset time.Duration) {
		contact.ID, contact.Start, contact.End = id, contact.Start.Add(offset), contact.Start.Add(offset+2*time.Minute)
		contact.Rates = []fleet.RatePeriod{{Start: contact.Start, DownlinkBPS: 9600}, {Start: contact.Start.Add(time.Minute), UplinkBPS: 1200}}
		request.Previous = append(request.Previous, contact)
	}
	passes[1].Station, passes[2].Spacecraft = "rented", "other"
	addPrevious("first-part", passes[0], 0)
	addPrevious("second-part", passes[0], 3*time.Minute)
	addPrevious("other-station", passes[1], 0)
	addPrevious("other-spacecraft", passes[2], 3*time.Minute)
	addPrevious("after-end", passes[0], 2*day)
	for index := range request.Sites {
		request.Sites[index].AntennaCount = 1
	}
	booking := bookPasses(t, request)
	for _, expected := range request.Previous {
		if !slices.ContainsFunc(slices.Concat(booking.Contacts, booking.Retained), func(actual fleet.Contact) bool { return reflect.DeepEqual(actual, expected) }) {
			t.Errorf("the booking lacks %+v", expected)
		}
	}
	reserved := request.Previous[3]
	if slices.ContainsFunc(booking.Contacts, func(c fleet.Contact) bool { return c.Station == reserved.Station && c.ContainsTime(reserved.Start) }) {
		t.Errorf("the antenna of %+v is booked twice", reserved)
	}
}

func TestShortRequestBooksAVisiblePass(t *testing.T) {
	request := buildRequest(t, 1, 1, 1)
	request.Start = bookPasses(t, request).Contacts[0].Start
	for duration := 10 * time.Minute; duration <= 3*time.Hour; duration += 10 * time.Minute {
		if request.End = request.Start.Add(duration); len(bookPasses(t, request).Contacts) == 0 {
			t.Errorf("a request of %s has no contact", duration)
		}
	}
}

func TestShorterWindowKeepsEveryPreviousContact(t *testing.T) {
	request := buildRequest(t, 1, 300, 24)
	for index := range request.Sites {
		request.Sites[index].AntennaCount = 2
	}
	request.Previous = bookPasses(t, request).Contacts
	for _, duration := range []time.Duration{3 * time.Hour, 7 * time.Hour, 12 * time.Hour} {
		request.End = request.Start.Add(duration)
		booking := bookPasses(t, request)
		if index := slices.IndexFunc(booking.Shortfalls, func(s Shortfall) bool { return s.Kind == ShortfallDropped }); index >= 0 || booking.AdjustedCount > 0 {
			t.Errorf("a window of %s adjusts %d contacts; a contact is dropped: %t", duration, booking.AdjustedCount, index >= 0)
		}
	}
}

func buildPartnerContact(request *Request, offset time.Duration) fleet.Contact {
	start := request.Start.Add(offset)
	return fleet.Contact{
		ID: fleet.ContactID("partner-" + offset.String()), Station: "partner", Spacecraft: request.Spacecraft[0].getName(),
		Start: start, End: start.Add(6 * time.Minute), Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 9600}},
	}
}

func TestContactAcrossTheWindowsEndCountsTowardTheMaximum(t *testing.T) {
	request := buildRequest(t, 1, 1, 24)
	request.Policy.MinPassesPerDay = request.Policy.MaxPassesPerDay
	request.Previous = []fleet.Contact{buildPartnerContact(&request, day-time.Minute)}
	if booking := bookPasses(t, request); len(booking.Contacts)+len(booking.Retained) != request.Policy.MaxPassesPerDay || len(booking.Shortfalls) > 0 {
		t.Errorf("%d new and %d copied contacts, shortfalls %v", len(booking.Contacts), len(booking.Retained), booking.Shortfalls)
	}
}

func TestContactsWithoutASiteAreNeverDropped(t *testing.T) {
	request := buildRequest(t, 1, 1, 1)
	for index := range request.Policy.MaxPassesPerDay + 2 {
		request.Previous = append(request.Previous, buildPartnerContact(&request, time.Duration(index)*80*time.Minute))
	}
	if booking := bookPasses(t, request); !reflect.DeepEqual(booking.Contacts, request.Previous) {
		t.Errorf("%d contacts, expected the %d previous ones", len(booking.Contacts), len(request.Previous))
	}
}

func TestGapToACopiedContactIsReported(t *testing.T) {
	request := buildRequest(t, 1, 1, 1)
	request.End, request.Sites[0].ElevationMask = request.Start.Add(2*time.Hour), 89
	for offset, shortfallCount := range map[time.Duration]int{4 * time.Hour: 1, 2 * time.Hour: 0, 5 * day: 0} {
		request.Previous = []fleet.Contact{buildPartnerContact(&request, 0), buildPartnerContact(&request, offset)}
		if booking := bookPasses(t, request); len(booking.Shortfalls) != shortfallCount {
			t.Errorf("next contact after %s: shortfalls %v, expected %d", offset, booking.Shortfalls, shortfallCount)
		}
	}
}
