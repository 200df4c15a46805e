package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestReleasedStreamKeepsItsNeighborsWhenItsPriorityChanges(t *testing.T) {
	for _, change := range []custody.Command{{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, {Operation: &custody.Detach{Stop: custody.StopReset}}} {
		pair := newTestPair(t)
		firstNormal, firstBulk, changed := pair.saveUpload(1), pair.saveUpload(1), pair.ground.openStream(0)
		lastNormal, lastBulk := pair.saveUpload(1), pair.saveUpload(1)
		pair.ground.apply(changed, custody.Command{Operation: &custody.Append{}}, 1<<20)
		pair.ground.apply(firstBulk, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, 0)
		pair.ground.apply(lastBulk, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, 0)
		pair.ground.release(lastNormal, 1)
		pair.ground.release(lastBulk, 1)
		pair.ground.apply(changed, change, 0)
		for number, expected := range map[uint64]uint64{changed: firstNormal, lastNormal: changed, lastBulk: firstBulk} {
			if actual := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.After; actual != expected {
				t.Errorf("Report.After of stream %d is %d, expected %d", number, actual, expected)
			}
		}
	}
}

func TestStreamThatIsConfirmedLateIsNotOvertakenByLaterOnes(t *testing.T) {
	pair := newTestPair(t)
	spec := pair.ground.getStream(pair.saveUpload(1)).Spec
	late := pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec, Engineer: pair.ground.getStream(2).Engineer, IsTentative: true}}, 0).Stream.ID.Number
	concurrent := pair.saveUpload(1)
	pair.ground.release(concurrent, 1)
	pair.ground.apply(late, custody.Command{Operation: &custody.Append{}}, 1)
	last := pair.saveUpload(1)
	pair.ground.release(last, 1)
	for number, expected := range map[uint64]uint64{late: concurrent, last: late} {
		if actual := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.After; actual != expected {
			t.Errorf("Report.After of stream %d is %d, expected %d", number, actual, expected)
		}
	}
}

func TestP5StreamIsNotConnectedAfterItsDeadline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(10)
	pair.ground.release(number, 10)
	pair.exchangeReports(number)
	pair.advanceTime(2 * testLifetime) // The spacecraft applies no Expire command.
	if deliveredBytes := pair.deliverToPayload(number, 10); deliveredBytes != 0 {
		t.Errorf("deliveredBytes is %d after the deadline, expected 0", deliveredBytes)
	}
}

func TestLateStreamFollowsEarlierOnesInARestoredCluster(t *testing.T) {
	pair := newTestPair(t)
	spec := pair.ground.getStream(pair.saveUpload(1)).Spec
	openStream := func(isTentative bool) uint64 {
		return pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec, Engineer: 9, IsTentative: isTentative, RegistryVersion: fleet.GetBaseVersion(5)}}, 0).Stream.ID.Number
	}
	late, earlier := openStream(true), openStream(false)
	for _, number := range []uint64{earlier, late} {
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 1)
		pair.ground.release(number, 1)
	}
	if actual := pair.ground.BuildLinkStream(pair.ground.getStream(late), pair.boot).Report.After; actual != earlier {
		t.Errorf("Report.After of the late stream is %d, expected %d", actual, earlier)
	}
}

// requireOrder releases the streams, and checks that each names the previous one as its predecessor.
func (p *testPair) requireOrder(numbers ...uint64) {
	p.t.Helper()
	for _, number := range numbers {
		p.ground.release(number, 1)
	}
	for index, number := range numbers[1:] {
		if actual := p.ground.BuildLinkStream(p.ground.getStream(number), p.boot).Report.After; actual != numbers[index] {
			p.t.Errorf("Report.After of stream %d is %d, expected %d", number, actual, numbers[index])
		}
	}
}

func TestLateStreamStaysBeforeLaterTentativeOnes(t *testing.T) {
	pair := newTestPair(t)
	spec := pair.ground.getStream(pair.saveUpload(1)).Spec
	openTentative := func() uint64 {
		return pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec, Engineer: 1, IsTentative: true}}, 0).Stream.ID.Number
	}
	first, concurrent, second, third := openTentative(), pair.saveUpload(1), openTentative(), openTentative()
	pair.ground.release(concurrent, 1)
	for _, number := range []uint64{first, second, third} {
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 1)
	}
	pair.requireOrder(concurrent, first, second, third)
}

func (p *testPair) saveDependent(dependency uint64, byteCount int) uint64 {
	number := p.ground.openStream(dependency)
	p.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, byteCount)
	return number
}

func TestDependentsOfOneStreamKeepTheirOrder(t *testing.T) {
	for _, isOtherReleased := range []bool{false, true} {
		pair := newTestPair(t)
		dependency := pair.saveUpload(custody.OpeningBytes + 1)
		first, other, second := pair.saveDependent(dependency, 1), pair.saveUpload(1), pair.saveDependent(dependency, 1)
		expected := []uint64{first, other, second}
		if pair.ground.release(dependency, 1); isOtherReleased {
			pair.ground.release(other, 1)
			expected = []uint64{other, first, second}
		}
		pair.ground.release(dependency, custody.OpeningBytes+1)
		pair.exchangeReports(dependency)
		pair.deliverToPayload(dependency, custody.OpeningBytes+1)
		pair.exchangeReports(dependency)
		pair.requireOrder(expected...)
	}
}

func TestPriorityChangeFollowsAMovedStreamOnlyIfNoNewerOneIsQueued(t *testing.T) {
	for _, hasNewerStream := range []bool{false, true} {
		pair := newTestPair(t)
		spec := pair.ground.getStream(pair.saveUpload(1)).Spec
		late := pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec, Engineer: 1, IsTentative: true}}, 0).Stream.ID.Number
		released, changed := pair.saveUpload(1), pair.saveUpload(1)
		pair.ground.apply(changed, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, 0)
		expected := []uint64{released, late, changed}
		if hasNewerStream {
			expected = []uint64{released, changed, pair.saveUpload(1), late}
		}
		pair.ground.release(released, 1)
		pair.ground.apply(late, custody.Command{Operation: &custody.Append{}}, 1)
		pair.ground.apply(changed, custody.Command{Operation: &custody.SetPriority{Priority: spec.Priority}}, 0)
		pair.requireOrder(expected...)
	}
}

func TestAPIStreamsAreOrderedByTheirFirstUse(t *testing.T) {
	for name, test := range map[string]struct{ hasDependency, hasReleasedSuccessor bool }{"plain": {}, "dependents": {true, false}, "overtaken dependents": {true, true}} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			earlier := pair.saveUpload(custody.OpeningBytes + 1)
			open := custody.Open{Spec: pair.ground.getStream(earlier).Spec, Engineer: 1, IsTentative: true, IsOrderedByFirstUse: true}
			if test.hasDependency {
				open.Dependency = earlier
			}
			var opened []uint64
			for range 3 {
				opened = append(opened, pair.ground.apply(0, custody.Command{Operation: &open}, 0).Stream.ID.Number)
			}
			expected := []uint64{opened[2], opened[0], opened[1]}
			pair.ground.apply(expected[0], custody.Command{Operation: &custody.Confirm{}}, 0)
			for _, number := range []uint64{opened[0], opened[1], opened[2]} {
				pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 1)
			}
			if test.hasReleasedSuccessor {
				pair.ground.release(pair.saveUpload(1), 1)
			}
			pair.ground.release(earlier, custody.OpeningBytes+1)
			pair.requireOrder(expected...)
		})
	}
}
