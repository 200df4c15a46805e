package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestArrivalInALaterPassIsReportedDelayed(t *testing.T) {
	for name, test := range map[string]struct {
		firstPassBytes uint64
		isSavedLater   bool
		expected       []EventKind
	}{
		"missed pass":          {0, false, []EventKind{EventDelayed}},
		"partly missed pass":   {300, false, []EventKind{EventDelayed}},
		"late report":          {700, false, nil},
		"bytes after the pass": {700, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number, first, savedBytes := pair.ground.openStream(0), pair.newLockedPass("gs-01").Contact, uint64(700)
			pair.ground.apply(number, Command{Append: &Append{}}, 700)
			pair.ground.release(number, 700)
			pair.ground.apply(0, Command{SetEstimates: []Estimate{{Number: number, Arrival: first.Start, PassEnd: first.End}}}, 0)
			pair.observePasses(false, PassObservation{Contact: first, StagedBytes: 700, IsCutOff: true})
			pair.now = first.End.Add(time.Minute)
			second := pair.newLockedPass("gs-02")
			if pair.observePasses(false, second); test.isSavedLater {
				pair.ground.apply(number, Command{Append: &Append{Offset: 700}}, 100)
				pair.ground.release(number, 800)
				savedBytes = 800
			}
			pair.ground.apply(0, Command{SaveReports: &SaveReports{Peer: pair.boot, Tallies: []Tally{
				{ContactTag: ComputeContactTag(first.ID), Customer: 1, Bytes: test.firstPassBytes},
				{ContactTag: ComputeContactTag(second.Contact.ID), Customer: 1, Bytes: 1000},
			}}}, 0)
			pair.ground.saveReport(Report{Number: number, Durable: savedBytes - 1})
			pair.ground.saveReport(Report{Number: number, Durable: savedBytes})
			pair.requireEventKinds(test.expected...)
		})
	}
}

func TestPassThatWasCutBeforeAWriteHidesNoSlipAfterARestart(t *testing.T) {
	for name, test := range map[string]struct {
		isSavedBeforeCut, isCutOff bool
		expected                   []EventKind
	}{
		"saved after the cut":             {expected: []EventKind{EventDelayed}},
		"saved before the cut":            {isSavedBeforeCut: true},
		"the station did not get the cut": {isCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number, first := pair.ground.openStream(0), pair.newLockedPass("gs-01")
			if pair.observePasses(false, first); test.isSavedBeforeCut {
				pair.ground.apply(number, Command{Append: &Append{}}, 7)
			}
			first.IsCutOff = test.isCutOff
			pair.observePasses(false, first)
			pair.now = pair.now.Add(time.Second)
			pair.observePasses(false)
			pair.now = pair.now.Add(time.Second)
			pair.ground.apply(number, Command{Append: &Append{}}, 7)
			pair.ground.release(number, 7)
			pair.ground.apply(0, Command{SetEstimates: []Estimate{{Number: number, Arrival: pair.now, PassEnd: first.Contact.End}}}, 0)
			for index := range byte(2) {
				pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID, StartedBefore: pair.now, Secret: fleet.Key{index + 1}}}, 0)
			}
			pair.now = first.Contact.End.Add(time.Minute)
			second := pair.newLockedPass("gs-02")
			pair.observePasses(false, second)
			pair.ground.apply(0, Command{SaveReports: &SaveReports{Peer: pair.boot, Tallies: []Tally{{ContactTag: ComputeContactTag(second.Contact.ID), Customer: 1, Bytes: 7}}}}, 0)
			pair.ground.saveReport(Report{Number: number, Durable: 7})
			pair.requireEventKinds(test.expected...)
		})
	}
}
