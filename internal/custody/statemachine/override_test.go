package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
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
	p.ground.apply(0, custody.Command{Operation: &custody.RecordOverride{Epoch: 1}}, 0)
}

func TestOverrideTransmitsACancelledStreamOnlyAfterARetry(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		pair := newTestPair(t)
		pair.commitBoot()
		number := pair.saveUpload(100)
		dependent := pair.ground.openStream(number)
		pair.ground.apply(dependent, custody.Command{Operation: &custody.Append{IsFIN: true}}, 7)
		if isReleased {
			pair.ground.release(number, 50)
		}
		survivor := pair.ground.Snapshot()()
		pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
		pair.overrideFrom(survivor)
		pair.requireState(number, custody.StateFailed, 0, 100)
		pair.requireState(dependent, custody.StateFailed, 0, 7)
		pair.ground.release(number, 100)
		if view := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot); view.Report.Spec != nil || view.SendStart != view.SendEnd || !view.Report.IsCut {
			t.Fatalf("the link's view is %+v, expected only a cut", view)
		}
		pair.ground.saveReport(custody.Report{Number: number, IsUnknown: true})
		pair.requireState(number, custody.StateFailed, 0, 100)

		retry := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{}}, 0).Stream.ID.Number
		if dependency := pair.ground.apply(dependent, custody.Command{Operation: &custody.Retry{}}, 0).Stream.Dependency; dependency != retry {
			t.Errorf("the dependent's retry follows stream %d, expected %d", dependency, retry)
		}
		waitingStream{pair, retry}.requireDelivery()
	}
}

func TestOverrideCutsAStreamThatWaitsOnBoard(t *testing.T) {
	s := startWaitingStream(t, true)
	s.overrideFrom(s.ground.Snapshot()())
	s.exchangeReports(s.number)
	if stream := s.space.getStream(s.number); stream != nil {
		t.Errorf("the spacecraft still has the stream %+v", stream)
	}
	s.requireState(s.number, custody.StateFailed, 0, 100)
}

func TestOverrideConfirmsNoExpiryAndNoCancellation(t *testing.T) {
	pair := newTestPair(t)
	expired, cancelled := pair.saveUpload(100), pair.saveUpload(100)
	pair.ground.release(cancelled, 100)
	pair.ground.apply(cancelled, custody.Command{Operation: &custody.Cancel{}}, 0)
	snapshot := pair.ground.Snapshot()()
	pair.now = pair.now.Add(2 * testLifetime)
	pair.overrideFrom(snapshot)
	pair.advanceTime(1)
	pair.requireState(expired, custody.StateFailed, 0, 100)
	if pair.ground.BuildLinkStream(pair.ground.getStream(cancelled), pair.boot).Report.Spec != nil {
		t.Error("the cancelled stream is opened again, so the spacecraft would report that it has delivered nothing")
	}
}

func TestOverrideMarksOnlyPendingRecords(t *testing.T) {
	pair := newTestPair(t)
	for key, isPending := range map[string]bool{"pending": true, "settled": false} {
		pair.ground.apply(0, custody.Command{Operation: &custody.PutRecord{Record: recordtable.Record{Key: key, IsPending: isPending}, LimitBytes: 1 << 20}}, 0)
	}
	before := pair.ground.GetRecordView().ListPendingRecords()[0]
	pair.overrideFrom(pair.ground.Snapshot()())
	if failure := pair.ground.apply(0, custody.Command{Operation: &custody.PutRecord{Record: before}}, 0).Failure; failure != custody.FailureConflict {
		t.Errorf("a write from before the override has the failure %v, expected a conflict", failure)
	}
	if records := pair.ground.GetRecordView().ListRecords(recordtable.RecordFilter{}); len(records) != 2 || !records[0].IsOverridden || records[1].IsOverridden {
		t.Errorf("the records are %+v, expected IsOverridden only in the pending one", records)
	}
}

func TestOverrideDiscardsQueuedDatagrams(t *testing.T) {
	pair := newTestPair(t)
	class := custody.Class{Customer: 1}
	pair.saveUpload(1)
	queue := pair.ground.GetQueue(1)
	queue.setDatagrams(class, []custody.Datagram{{Index: 1000, Length: 10, Deadline: pair.now.Add(testLifetime)}})
	queue.chargeDatagram(class, &queue.datagrams[class][0], +1)
	pair.ground.retained[1000] = true
	pair.overrideFrom(pair.ground.Snapshot()())
	if events := pair.ground.GetRecentHistory().Events; len(pair.ground.GetQueue(1).datagrams[class]) > 0 || len(events) != 2 || events[1].Kind != custody.EventOutcomeUnknown {
		t.Errorf("the events are %+v, expected failed, outcome_unknown and no datagram", events)
	}
}

func TestOverrideLeavesTheLengthOfAnUnfinishedUploadInDoubt(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	pair.overrideFrom(pair.ground.Snapshot()())
	pair.ground.saveReport(custody.Report{Number: number, Durable: 13, Delivered: 13})
	pair.requireState(number, custody.StateFailed, 0, custody.UnknownInDoubtBytes)
}

func TestLaterOverrideOfAnotherLogUsesHigherNumbers(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var lastNumber, lastSequence uint64
	for _, streamCount := range []int{20, 1} {
		ground := newTestPair(t).ground
		now = now.Add(time.Second)
		ground.apply(0, custody.Command{Operation: &custody.RecordOverride{Epoch: fleet.ComputeOverrideEpoch(now, 0)}}, 0)
		if number, sequence := ground.openStream(0), ground.GetOverrideEvent().Sequence; number <= lastNumber || sequence <= lastSequence {
			t.Errorf("the stream number is %d and the sequence %d, expected more than %d and %d", number, sequence, lastNumber, lastSequence)
		}
		for range streamCount {
			lastNumber, lastSequence = ground.openStream(0), ground.history.LastSequence
		}
	}
}

func TestOverrideRefusesToExtendAnUpload(t *testing.T) {
	for _, isTentative := range []bool{false, true} {
		pair := newTestPair(t)
		number := pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: custody.Spec{Lifetime: testLifetime}, IsTentative: isTentative}}, 0).Stream.ID.Number
		pair.overrideFrom(pair.ground.Snapshot()())
		if pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 200).HasAppended {
			t.Errorf("with IsTentative %t, the append was saved", isTentative)
		}
		pair.requireState(number, custody.StateFailed, 0, custody.UnknownInDoubtBytes)
	}
}

func TestOverrideForgetsTheDataKey(t *testing.T) {
	pair := newTestPair(t)
	pair.ground.apply(0, custody.Command{Operation: &custody.SaveBoot{Boot: custody.KnownBoot{ID: 1, DataSalt: 7}}}, 0)
	pair.overrideFrom(pair.ground.Snapshot()())
	if salt := pair.ground.GetQueue(1).GetLastBoot().DataSalt; salt != 0 {
		t.Errorf("the salt is %d, expected 0: its key's segments do not mark streams that may have been delivered", salt)
	}
}

func TestRestartOnADiskThatLacksStreamsRepeatsNoNumber(t *testing.T) {
	ground := newTestPair(t).ground
	snapshot := ground.Snapshot()()
	lostNumber := ground.openStream(0)
	machine, err := RestoreMachine(1, false, snapshot)
	if err != nil {
		t.Fatal(err)
	}
	ground.Machine = machine
	ground.apply(0, custody.Command{Operation: &custody.RecordRestarts{Count: 1}}, 0)
	if number := ground.openStream(0); number <= lostNumber {
		t.Errorf("the new stream has number %d, expected more than %d", number, lostNumber)
	}
}

func TestStreamThatLostCommandsHaveFinishedDoesNotBlameTheSpacecraft(t *testing.T) {
	for expectedKind, prepareStream := range map[custody.EventKind]func(*testPair, uint64){
		custody.EventFailed: func(pair *testPair, number uint64) {
			pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
		},
		custody.EventReplyExpired: func(pair *testPair, number uint64) {
			pair.ground.saveReport(custody.Report{Number: number, Durable: 100, Delivered: 100, Stop: custody.StopComplete})
		},
	} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.release(number, 100)
		prepareStream(pair, number)
		pair.overrideFrom(pair.ground.Snapshot()())
		pair.ground.saveReport(custody.Report{Number: number, IsUnknown: true})
		events := pair.ground.GetRecentHistory().Events
		if last := events[len(events)-1]; last.Kind != expectedKind || last.Reason != custody.ReasonOverridden {
			t.Errorf("the last event is %s with the reason %s, expected %s with %s", last.Kind, last.Reason, expectedKind, custody.ReasonOverridden)
		}
	}
}
