package statemachine

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRebookingBeforeTheFormerEndTakesNoEarlierBytes(t *testing.T) {
	for _, change := range []string{"another end", "shortened", "the same end"} {
		pair := newTestPair(t)
		number, first := pair.saveUpload(700), pair.newLockedPass("gs-01")
		pair.ground.release(number, 700)
		if pair.observePasses(false, first); change == "shortened" {
			shortened := pair.newLockedPass("gs-01")
			shortened.Contact.End = pair.now.Add(10 * time.Second)
			pair.observePasses(false, shortened)
		}
		pair.now = pair.now.Add(10 * time.Second)
		pair.observePasses(false)
		pair.now = pair.now.Add(5 * time.Second)
		second := pair.newLockedPass("gs-01")
		if second.Contact.ID = first.Contact.ID; change == "the same end" {
			second.Contact.End = first.Contact.End
		}
		pair.observePasses(false, second)
		earlier, later := buildTally(first.Contact, 500), buildTally(second.Contact, 200)
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveReports{Tallies: []passlog.Tally{earlier, later}}}, 0)
		pair.exchangeReports(number)
		var byteCounts []uint64
		for _, pass := range pair.ground.GetQueue(1).passLog.Passes {
			for _, traffic := range pass.Traffic {
				byteCounts = append(byteCounts, traffic.UplinkBytes)
			}
		}
		if expected := []uint64{500, 200}; !slices.Equal(byteCounts, expected) {
			t.Errorf("%s: the passes have %v bytes, expected %v", change, byteCounts, expected)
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
		second.Contact.Start, second.Contact.Rates = start, []fleet.RatePeriod{{Start: start, UplinkBPS: 100}}
		for range 3 {
			pair.observePasses(false, second)
			pair.now = pair.now.Add(time.Second)
		}
		recorded := pair.ground.GetQueue(1).ListReportedPasses(0, pair.now, pair.now)[0].Contact
		if bitCount := passlog.CountPlannedBits(recorded, recorded.Start, recorded.End); bitCount != 64000 || len(recorded.Rates) != 2 {
			t.Errorf("with startDelay %s, the record has %d planned bits in %+v, expected 64000 in 2 periods", startDelay, bitCount, recorded.Rates)
		}
	}
}
