package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// overrideFrom replaces the ground with an earlier snapshot, and records the override.
func (p *testPair) overrideFrom(snapshot []byte) {
	machine, err := RestoreMachine(1, false, snapshot)
	if err != nil {
		p.t.Fatal(err)
	}
	p.ground.Machine = machine
	for index := range p.ground.index {
		p.ground.retained[index+1] = true
	}
	p.ground.apply(0, Command{RecordOverride: 1}, 0)
}

func TestOverrideDeliversAStreamThatTheSpacecraftNeverSaw(t *testing.T) {
	pair := newTestPair(t)
	pair.commitBoot()
	number := pair.saveUpload(100)
	pair.overrideFrom(pair.ground.Snapshot()())
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 100)
	pair.exchangeReports(number)
	pair.requireState(number, StateDelivered, 100, 0)
}

func TestOverrideSendsNoStreamThatALostLogMayHaveDelivered(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		pair := newTestPair(t)
		pair.commitBoot()
		number := pair.saveUpload(100)
		dependent := pair.ground.openStream(number)
		pair.ground.apply(dependent, Command{Append: &Append{IsFIN: true}}, 7)
		snapshot := pair.ground.Snapshot()()
		if isRestarted { // With a counter, the ID stays.
			pair.startProcess(pair.boot.ID)
		}
		pair.now += 2
		pair.overrideFrom(snapshot)
		pair.ground.release(number, 100)
		if spec := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.Spec; (spec == nil) != isRestarted {
			t.Errorf("with isRestarted %t, the report has the spec %v", isRestarted, spec)
		}
		if !pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).NeedsHandshake {
			t.Errorf("with isRestarted %t, NeedsHandshake is false", isRestarted)
		}
		pair.ground.saveReport(Report{Number: number, IsUnknown: true}) // Without a restart, its tombstone answers.
		pair.requireState(number, StateFailed, 0, 100)
		pair.requireState(dependent, StateFailed, 0, 7)
	}
}

func TestOverrideConfirmsNoExpiry(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	snapshot := pair.ground.Snapshot()()
	pair.now = pair.now.Add(2 * testLifetime)
	pair.overrideFrom(snapshot)
	pair.advanceTime(1)
	if state := pair.ground.getStream(number).State; state != StateUnconfirmed {
		t.Errorf("the stream is %s, expected unconfirmed", state)
	}
}

func TestOverrideDiscardsQueuedDatagrams(t *testing.T) {
	pair := newTestPair(t)
	class := Class{Customer: 1}
	pair.saveUpload(1)
	queue := pair.ground.GetQueue(1)
	queue.setDatagrams(class, []Datagram{{Index: 1000, Length: 10, Deadline: pair.now.Add(testLifetime)}})
	queue.chargeDatagram(class, &queue.datagrams[class][0], +1)
	pair.ground.retained[1000] = true
	pair.overrideFrom(pair.ground.Snapshot()())
	if events := pair.ground.GetRecentHistory().Events; len(pair.ground.GetQueue(1).datagrams[class]) > 0 || len(events) != 1 || events[0].Kind != EventOutcomeUnknown {
		t.Errorf("the events are %+v, expected outcome_unknown and no datagram", events)
	}
}

func TestOverrideLeavesTheLengthOfAnUnfinishedUploadInDoubt(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	pair.overrideFrom(pair.ground.Snapshot()())
	pair.ground.saveReport(Report{Number: number, Durable: 13, Delivered: 13})
	pair.requireState(number, StateFailed, 0, unknownInDoubtBytes)
}

func TestLaterOverrideOfAnotherLogUsesHigherNumbers(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var lastNumber, lastSequence uint64
	for _, streamCount := range []int{20, 1} {
		ground := newTestPair(t).ground
		now = now.Add(time.Second)
		ground.apply(0, Command{RecordOverride: fleet.ComputeOverrideEpoch(now, 0)}, 0)
		if number, sequence := ground.openStream(0), ground.GetOverrideEvent().Sequence; number <= lastNumber || sequence <= lastSequence {
			t.Errorf("the stream number is %d and the sequence %d, expected more than %d and %d", number, sequence, lastNumber, lastSequence)
		}
		for range streamCount {
			lastNumber, lastSequence = ground.openStream(0), ground.history.LastSequence
		}
	}
}

func TestOverrideRefusesToExtendAKeyedUpload(t *testing.T) {
	for _, lostBytes := range []uint64{0, 100} {
		pair := newTestPair(t)
		pair.commitBoot()
		number := pair.ground.openStream(0)
		pair.ground.getStream(number).Out.IsHashed = true
		pair.ground.apply(number, Command{Append: &Append{}}, 100)
		snapshot := pair.ground.Snapshot()()
		pair.ground.apply(number, Command{Append: &Append{Offset: 100}}, int(lostBytes))
		pair.ground.release(number, 100+lostBytes)
		pair.ground.transmit(number, pair.space)
		pair.deliverToPayload(number, 100+lostBytes)
		pair.overrideFrom(snapshot)
		if pair.ground.apply(number, Command{Append: &Append{Offset: 100, IsFIN: true}}, 200).HasAppended {
			t.Fatalf("with %d lost bytes, the append was saved", lostBytes)
		}
		pair.requireState(number, StateUnconfirmed, 0, unknownInDoubtBytes)
		pair.exchangeReports(number)
		if lostBytes > 0 {
			pair.requireState(number, StateFailed, 0, unknownInDoubtBytes)
			continue
		}
		pair.space.apply(number, Command{Detach: &Detach{Stop: StopCut, Delivered: 100}}, 0)
		pair.exchangeReports(number)
		pair.requireState(number, StateFailed, 100, 0)
	}
}

func TestOverrideAcceptsAnAppendThatCannotReplaceLostBytes(t *testing.T) {
	for isHashed, addedBytes := range map[bool]int{false: 100, true: 0} {
		pair := newTestPair(t)
		number := pair.ground.openStream(0)
		pair.ground.getStream(number).Out.IsHashed = isHashed
		pair.ground.apply(number, Command{Append: &Append{}}, 100)
		pair.overrideFrom(pair.ground.Snapshot()())
		if !pair.ground.apply(number, Command{Append: &Append{Offset: 100, IsFIN: true}}, addedBytes).HasAppended {
			t.Errorf("with IsHashed %t, a FIN after %d bytes was refused", isHashed, addedBytes)
		}
	}
}

func TestOverrideOpensNoCompleteEmptyStreamAfterARestart(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		pair := newTestPair(t)
		pair.commitBoot()
		number := pair.saveUpload(0)
		snapshot := pair.ground.Snapshot()()
		if isRestarted {
			pair.startProcess(pair.boot.ID)
		}
		pair.now += 2
		pair.overrideFrom(snapshot)
		pair.ground.release(number, 0)
		if spec := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.Spec; (spec == nil) != isRestarted {
			t.Errorf("with isRestarted %t, the report has the spec %v", isRestarted, spec)
		}
	}
}
