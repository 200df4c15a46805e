package statemachine

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (p *testPair) requireEventKinds(expected ...custody.EventKind) {
	p.t.Helper()
	var actual []custody.EventKind
	for _, event := range p.ground.GetRecentHistory().Events {
		actual = append(actual, event.Kind)
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("the events are %v, expected %v", actual, expected)
	}
}

func TestAbortedUploadIsReportedDemotedAndTruncated(t *testing.T) {
	const savedBytes = 1 << 20
	pair := newTestPair(t)
	aborted, later := pair.ground.openStream(0), pair.saveUpload(savedBytes)
	pair.ground.apply(later, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, 0)
	pair.ground.apply(aborted, custody.Command{Operation: &custody.Append{}}, savedBytes)
	pair.ground.apply(aborted, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	pair.requireEventKinds(custody.EventAbandoned)
	view := pair.ground.OpenView(pair.ground.GetQueue(1))
	defer view.Close()
	if first := view.ListPositions()[0].Number; first != later {
		t.Errorf("stream %d is scheduled first, expected %d", first, later)
	}
	pair.ground.release(aborted, savedBytes)
	pair.exchangeReports(aborted)
	pair.deliverToPayload(aborted, savedBytes)
	pair.exchangeReports(aborted)
	pair.requireState(aborted, custody.StateTruncated, savedBytes, 0)
}

func TestResumedUploadIsNoLongerDemoted(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 1<<20)
	pair.ground.apply(number, custody.Command{Operation: &custody.Abandon{}}, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 1 << 20}}, 1)
	if stream := pair.ground.getStream(number); stream.IsAbandoned || stream.Spec.Priority != fleet.PriorityNormal || stream.GetScheduleSequence() != stream.Sequence {
		t.Errorf("the resumed stream is %+v, expected its earlier rank", stream)
	}
}

func TestReplyToAClosedClientIsKeptOrReported(t *testing.T) {
	for replyBytes, isKept := range map[uint64]bool{5e6: true, maxUnreadReplyBytes + 1: false} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
		pair.ground.release(number, 100)
		pair.exchangeReports(number)
		pair.deliverToPayload(number, 100)
		pair.exchangeReports(number)
		pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, int(replyBytes))
		pair.space.release(number, replyBytes)
		pair.exchangeReports(number)
		if !isKept {
			pair.requireEventKinds(custody.EventAbandoned, custody.EventDelivered, custody.EventReplyDiscarded)
		} else if heldBytes := pair.ground.getStream(number).In.CountHeldBytes(); heldBytes != replyBytes {
			t.Errorf("%d reply bytes are kept, expected %d", heldBytes, replyBytes)
		}
	}
}

func TestP1OldDiskDoesNotReopenAnArchivedStream(t *testing.T) {
	pair := newTestPair(t)
	number := pair.space.openStream(0)
	opening := pair.space.BuildLinkStream(pair.space.getStream(number), pair.boot).Report
	pair.ground.saveReport(opening)
	pair.ground.saveReport(custody.Report{Number: number, IsUnknown: true})
	pair.ground.apply(0, custody.Command{Operation: &custody.Archive{Streams: []fleet.StreamID{{Spacecraft: 1, Number: number}}, LastFinishedAt: pair.now}}, 1)
	if result := pair.ground.saveReport(opening); pair.ground.getStream(number) != nil || len(result.Unknown) != 1 {
		t.Errorf("the repeated report gave %+v and the stream %+v, expected an unknown stream", result, pair.ground.getStream(number))
	}
	if opening.Number += 2; len(pair.ground.saveReport(opening).Unknown) > 0 {
		t.Error("the next stream number was not opened")
	}
}

func TestPayloadStreamWhoseReceiverResetsIsReportedAndKept(t *testing.T) {
	pair := newTestPair(t)
	number := pair.space.openStream(0)
	pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 10)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	pair.requireEventKinds(custody.EventAbandoned)
	if retainedCount := len(pair.ground.retained); retainedCount != 1 {
		t.Errorf("retainedCount is %d, expected 1", retainedCount)
	}
}

// The spacecraft reports its payload's ACKs later than the reply that follows them.
func TestSessionWhoseReplyPrecedesItsReceiptIsNotAbandoned(t *testing.T) {
	for name, test := range map[string]struct {
		savedBytes, replyBytes          int
		isFIN, isInContact, isAbandoned bool
	}{
		"reply":        {savedBytes: 100, replyBytes: 10, isInContact: true},
		"FIN":          {savedBytes: 100, isFIN: true, isInContact: true},
		"no reply":     {savedBytes: 100, isInContact: true, isAbandoned: true},
		"gap":          {savedBytes: 100, replyBytes: 10, isAbandoned: true},
		"large upload": {savedBytes: 1 << 20, replyBytes: 10, isInContact: true, isAbandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number := pair.ground.openStream(0)
			pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, test.savedBytes)
			pair.ground.release(number, min(uint64(test.savedBytes), custody.OpeningBytes))
			pair.exchangeReports(number)
			pair.space.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
			pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: test.isFIN}}, test.replyBytes)
			pair.space.release(number, uint64(test.replyBytes))
			pair.exchangeReports(number)
			pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, IsInContact: test.isInContact}}, 0)
			if stream := pair.ground.getStream(number); stream.IsAbandoned != test.isAbandoned || stream.Out.Delivered != 0 {
				t.Errorf("IsAbandoned is %t with %d bytes delivered, expected %t and 0", stream.IsAbandoned, stream.Out.Delivered, test.isAbandoned)
			}
		})
	}
}

func TestWholeUploadOnBoardIsNotAbandonedForALateReceipt(t *testing.T) {
	const savedBytes = 100_000
	for releasedBytes, isAbandoned := range map[uint64]bool{savedBytes: false, savedBytes / 2: true} {
		pair := newTestPair(t)
		number := pair.ground.openStream(0)
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, savedBytes)
		pair.ground.release(number, releasedBytes)
		pair.exchangeReports(number)
		pair.space.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
		pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 10)
		pair.space.release(number, 10)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, IsInContact: true}}, 0)
		if stream := pair.ground.getStream(number); stream.IsAbandoned != isAbandoned || stream.Out.Delivered != 0 {
			t.Errorf("IsAbandoned is %t with %d bytes on board and %d delivered, expected %t", stream.IsAbandoned, stream.Out.Durable, stream.Out.Delivered, isAbandoned)
		}
	}
}
