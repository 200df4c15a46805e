package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRebookingBeforeTheFormerEndTakesNoEarlierBytes(t *testing.T) {
	for _, isShortened := range []bool{false, true} {
		pair := newTestPair(t)
		number, first := pair.saveUpload(700), pair.newLockedPass("gs-01")
		pair.ground.release(number, 700)
		if pair.observePasses(false, first); isShortened {
			shortened := pair.newLockedPass("gs-01")
			shortened.Contact.End = pair.now.Add(10 * time.Second)
			pair.observePasses(false, shortened)
		}
		pair.now = pair.now.Add(10 * time.Second)
		pair.observePasses(false)
		pair.now = pair.now.Add(5 * time.Second)
		second := pair.newLockedPass("gs-01")
		second.Contact.ID = first.Contact.ID
		pair.observePasses(false, second)
		earlier := Tally{ContactTag: ComputeContactTag(first.Contact.ID), Customer: 1, Bytes: 500, StationTag: ComputeStationTag("gs-01"), ContactEnd: first.Contact.End}
		later := earlier
		later.Bytes, later.ContactEnd = 200, second.Contact.End
		pair.ground.apply(0, Command{SaveReports: &SaveReports{Tallies: []Tally{earlier, later}}}, 0)
		pair.exchangeReports(number)
		var byteCounts []uint64
		for _, pass := range pair.ground.GetQueue(1).passLog.Passes {
			for _, traffic := range pass.Traffic {
				byteCounts = append(byteCounts, traffic.UplinkBytes)
			}
		}
		if expected := []uint64{500, 200}; !slices.Equal(byteCounts, expected) {
			t.Errorf("with isShortened %t, the passes have %v bytes, expected %v", isShortened, byteCounts, expected)
		}
	}
}

func TestRestoredOrPostponedContactKeepsItsRecord(t *testing.T) {
	for _, isPostponed := range []bool{false, true} {
		pair := newTestPair(t)
		first := pair.newLockedPass("gs-01")
		first.IsLocked = !isPostponed
		pair.observePasses(false, first)
		pair.now = pair.now.Add(10 * time.Second)
		pair.observePasses(false)
		second := pair.newLockedPass("gs-01")
		if second.Contact.ID = first.Contact.ID; !isPostponed {
			second.Contact.Start = first.Contact.Start
		}
		pair.observePasses(false, second)
		if count := len(pair.ground.GetQueue(1).passLog.Passes); count != 1 {
			t.Errorf("with isPostponed %t, there are %d records, expected 1", isPostponed, count)
		}
	}
}

func TestReplannedPassKeepsItsElapsedVolume(t *testing.T) {
	for _, startDelay := range []time.Duration{0, 55 * time.Second, time.Minute} {
		pair := newTestPair(t)
		first := pair.newLockedPass("gs-01")
		pair.observePasses(false, first)
		pair.now = pair.now.Add(time.Minute)
		second, start := first, first.Contact.Start.Add(startDelay)
		second.Contact = new(*first.Contact)
		second.Contact.Start, second.Contact.Rates = start, []fleet.RateSegment{{Start: start, UplinkBPS: 100}}
		for range 3 {
			pair.observePasses(false, second)
			pair.now = pair.now.Add(time.Second)
		}
		recorded := pair.ground.GetQueue(1).ListReportedPasses(0, pair.now, pair.now)[0].Contact
		if bitCount := CountPlannedBits(recorded, recorded.Start, recorded.End); bitCount != 64000 || len(recorded.Rates) != 2 {
			t.Errorf("with startDelay %s, the record has %d planned bits in %+v, expected 64000 in 2 segments", startDelay, bitCount, recorded.Rates)
		}
	}
}
