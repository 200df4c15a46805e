package plan

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestVolumeWindowSpansContacts(t *testing.T) {
	current, now := &Plan{}, fleet.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for _, delay := range []time.Duration{time.Hour, 5 * time.Hour, 5*time.Hour + 10*time.Minute} {
		start := now.Add(delay)
		current, _ = applyEdit(t, current, Edit{IsMerge: true, Contacts: []fleet.Contact{{
			ID: fleet.ContactID(delay.String()), Spacecraft: "sat-1", Station: "gs-1", Start: start, End: start.Add(time.Minute),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e6, DownlinkBPS: 1e6}},
		}}})
	}
	passBytes, _ := current.GetUplinkVolume("sat-1", now, now.Add(2*time.Hour))
	for bytes, expected := range map[uint64]fleet.Time{
		passBytes - 1:      now.Add(31 * time.Minute),
		passBytes + 1000:   now.Add(4*time.Hour + 41*time.Minute),
		2*passBytes + 1000: 0,
	} {
		if actual := current.FindVolumeWindow("sat-1", now, 30*time.Minute, bytes); actual != expected {
			t.Errorf("the window for %d bytes starts at %s, expected %s", bytes, actual, expected)
		}
	}
}
