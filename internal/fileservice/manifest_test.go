package fileservice

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestListingReplacesOneFromBeforeAClockCorrection(t *testing.T) {
	now := fleet.Time(1000 * time.Hour)
	for storedAt, expected := range map[fleet.Time]int{now: 1, now.Add(time.Hour): 2} {
		shards := &recordingShards{}
		service := &Service{Config: Config{Shards: shards, Clock: fleet.ClockFunc(func() fleet.Time { return now })}}
		for _, listedAt := range []fleet.Time{storedAt, now.Add(-time.Second)} {
			if err := service.saveListing(t.Context(), &Transfer{}, listing{ListedAt: listedAt}); err != nil {
				t.Fatal(err)
			}
		}
		if len(shards.puts) != expected {
			t.Errorf("%d listings were stored with a first one of %s, expected %d", len(shards.puts), storedAt, expected)
		}
	}
}

func TestVersionsOrderAJobAndAListingAcrossAClockCorrection(t *testing.T) {
	// The times are in seconds. The correction is from about 4000 to 400, and it is now 500.
	for name, test := range map[string]struct {
		version, endedAt, listVersion, listedAt int64
		expected                                bool
	}{
		"slow earlier job":                 {100, 300, 200, 210, true},
		"fast later job":                   {205, 206, 200, 210, false},
		"running job":                      {300, 0, 200, 210, false},
		"correction after the job":         {3900, 3910, 3901, 410, false},
		"correction after the listing":     {3901, 410, 3900, 3910, true},
		"slow job since the correction":    {3900, 420, 3901, 410, true},
		"earlier job since the correction": {3900, 405, 3901, 410, false},
		"job between two corrections":      {7900, 3910, 7901, 410, false},
	} {
		job := &Transfer{Request: protocol.Request{Version: test.version * 1e6}, EndedAt: fleet.Time(test.endedAt * 1e9)}
		if actual := hasEndedAfterListing(job, fleet.Time(test.listedAt*1e9), fleet.Time(500*time.Second), test.listVersion*1e6); actual != test.expected {
			t.Errorf("%s: hasEndedAfterListing = %t, expected %t", name, actual, test.expected)
		}
	}
}
