package plan

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestHorizonBelongsToEachSpacecraft(t *testing.T) {
	const day = 24 * time.Hour
	now := fleet.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	mergeContact := func(spacecraft string, delay time.Duration) Edit {
		start := now.Add(delay)
		return Edit{IsMerge: true, Contacts: []fleet.Contact{{
			ID: fleet.ContactID(spacecraft), Spacecraft: spacecraft, Station: "gs-1", Start: start, End: start.Add(time.Minute),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e6, DownlinkBPS: 1e6}},
		}}}
	}
	for name, test := range map[string]struct {
		edits []Edit
		// expected has the horizons of sat-1 and sat-2, after now.
		expected [2]time.Duration
	}{
		"another spacecraft's contact": {[]Edit{mergeContact("sat-2", time.Hour)}, [2]time.Duration{0, time.Hour + time.Minute}},
		"distant booking":              {[]Edit{mergeContact("sat-1", -time.Hour), mergeContact("sat-2", 10*day)}, [2]time.Duration{0, 10*day + time.Minute}},
		"after a stated horizon":       {[]Edit{{Horizon: now - 1}, mergeContact("sat-2", 10*day)}, [2]time.Duration{0, 10*day + time.Minute}},
		"moved booking":                {[]Edit{mergeContact("sat-2", 10*day), mergeContact("sat-2", 9*day)}, [2]time.Duration{0, 9*day + time.Minute}},
		"before a kept contact":        {[]Edit{{Horizon: now.Add(day), Contacts: mergeContact("sat-2", 2*day).Contacts}, mergeContact("sat-1", time.Hour)}, [2]time.Duration{day, day}},
		"before a repeated contact":    {[]Edit{{Horizon: now.Add(day), Contacts: mergeContact("sat-2", 2*day).Contacts}, mergeContact("sat-2", 2*day)}, [2]time.Duration{day, day}},
		"within a stated horizon":      {[]Edit{{Horizon: now.Add(3 * day)}, mergeContact("sat-2", 2*day)}, [2]time.Duration{3 * day, 3 * day}},
	} {
		t.Run(name, func(t *testing.T) {
			current := &Plan{}
			for _, edit := range test.edits {
				current, _ = applyEdit(t, current, edit)
			}
			for index, spacecraft := range []string{"sat-1", "sat-2"} {
				_, isKnown := current.GetUplinkVolume(spacecraft, now, now.Add(time.Hour))
				actual, expected := max(current.GetSpacecraftHorizon(spacecraft), now).Sub(now), test.expected[index]
				if actual != expected || isKnown != (expected >= time.Hour) {
					t.Errorf("%s has its horizon in %s, expected %s; isKnown is %t for the next hour", spacecraft, actual, expected, isKnown)
				}
			}
		})
	}
}
