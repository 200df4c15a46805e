package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestNewLeaderLearnsWhatACutOffStationDelivered(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 15), buildPass("gs-2", 20, 30))
	f.runUntil(3)
	f.addBacklog(f.groundStore, 3, 600e3)
	f.runUntil(9)
	f.cutBackhaul("gs-1")
	f.runUntil(17)
	expectedBytes := float64(f.spaceStore.ReceivedBytes)
	f.changeLeader()
	f.runUntil(30)
	var talliedBytes float64
	isCounted := map[passlog.Tally]bool{}
	for _, tally := range f.groundStore.Tallies {
		if isCutOff := tally.ContactTag == passlog.ComputeContactTag("contact-2"); isCutOff != tally.IsAutonomous {
			t.Fatalf("tally is %+v, expected IsAutonomous only for the cut-off station", tally)
		} else if isCutOff && !isCounted[tally] {
			talliedBytes, isCounted[tally] = talliedBytes+float64(tally.Bytes), true
		}
	}
	f.assertRange("tallied bytes", talliedBytes, max(expectedBytes, 1e6), expectedBytes)
}

func TestDownlinkSourceIsTheStationThatHearsTheSpacecraft(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 1, 30, uplinkBPS, 2e6, 10, 0}, pass{"gs-2", 3, 30, 0, 2e6, 10, 0})
	f.addFade("gs-1", 5, 15)
	f.addBacklog(f.spaceStore, 1, 1e9)
	for index, expected := range []fleet.ContactID{"contact-1", "contact-2", "contact-1"} {
		if f.runUntil(float64(4 + 10*index)); f.groundStore.DownlinkSource != expected {
			t.Errorf("at second %d, the source is %q, expected %q", 4+10*index, f.groundStore.DownlinkSource, expected)
		}
	}
}
