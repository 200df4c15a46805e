package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// saveOnBoard opens a payload's stream, and saves 10 bytes at the start of each of count intervals.
func (p *testPair) saveOnBoard(count int, interval time.Duration) uint64 {
	number := p.space.openStream(0)
	for index := range uint64(count) {
		p.space.apply(number, custody.Command{Operation: &custody.Append{Offset: 10 * index}}, 10)
		p.advanceTime(interval)
	}
	return number
}

func TestP5PayloadBytesKeepTheirDeadlinesOnTheGround(t *testing.T) {
	const writeCount, interval = 3, testLifetime / 6
	for deliveredCount := range uint64(writeCount) {
		pair := newTestPair(t)
		deadline := pair.now.Add(testLifetime + time.Duration(deliveredCount)*interval)
		number := pair.saveOnBoard(writeCount, interval)
		for index := range uint64(writeCount) {
			pair.space.release(number, 10*(index+1))
			pair.exchangeReports(number)
		}
		pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 10 * deliveredCount}}, 0)
		if pair.advanceTime(deadline.Sub(pair.now) - 1); pair.ground.getStream(number).State != custody.StateActive {
			t.Fatalf("with deliveredCount %d, the stream ended before its deadline", deliveredCount)
		}
		if pair.advanceTime(custody.DeadlineResolution); pair.ground.getStream(number).State != custody.StateExpired {
			t.Errorf("with deliveredCount %d, the stream is %s after its deadline", deliveredCount, pair.ground.getStream(number).State)
		}
	}
}

func TestP5GroundConnectsNoStreamAfterItsDeadline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveOnBoard(1, testLifetime/2)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	pair.now = pair.now.Add(testLifetime/2 + custody.DeadlineResolution)
	if failure := pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0).Failure; failure != custody.FailureCut {
		t.Errorf("Attach gave failure %d, expected FailureCut", failure)
	}
}

func TestPeerDeadlinesAreBoundedAndNeverEarly(t *testing.T) {
	const byteCount = uint64(testLifetime / time.Second)
	in, start := custody.Inbound{}, newTestPair(t).now
	for offset := range byteCount {
		addPeerDeadlines(&in, []custody.DeadlineMark{{End: offset + 1, Deadline: start.Add(time.Duration(offset) * time.Second)}}, testLifetime)
	}
	if len(in.PeerDeadlines) > 2*custody.MaxDeadlineMarkCount {
		t.Errorf("the stream has %d marks, expected at most %d", len(in.PeerDeadlines), 2*custody.MaxDeadlineMarkCount)
	}
	for in.Delivered = range byteCount {
		dropPeerDeadlines(&in)
		if excess := in.PeerDeadlines[0].Deadline.Sub(start) - time.Duration(in.Delivered)*time.Second; excess < 0 || excess > testLifetime/custody.MaxDeadlineMarkCount {
			t.Fatalf("the deadline of byte %d is %v late", in.Delivered, excess)
		}
	}
}

func TestP5LifetimeStartsAtTheSaveWithoutAClock(t *testing.T) {
	const uptimeAtSave, uptimeAtPass = 10 * time.Minute, 30 * time.Minute
	pair := newTestPair(t)
	startTime := pair.now
	pair.now = 0
	number := pair.space.openStream(0)
	pair.space.apply(number, custody.Command{MaxClockLag: uptimeAtSave, Operation: &custody.Append{}}, 10)
	pair.now = startTime.Add(uptimeAtPass)
	pair.space.apply(0, custody.Command{Uptime: uptimeAtPass, Operation: &custody.Expire{}}, 0)
	if actual, expected := pair.space.getStream(number).Out.GetDeadline(), startTime.Add(uptimeAtSave+testLifetime); actual != expected {
		t.Errorf("the deadline is %v, expected %v", actual, expected)
	}
}

func TestP5BytesSavedWithoutAClockBehindEarlierOnesAreReportedWithADeadline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveOnBoard(1, time.Minute)
	startTime := pair.now
	pair.now = 0
	pair.space.apply(number, custody.Command{Operation: &custody.Append{Offset: 10}}, 10)
	pair.now = startTime.Add(time.Minute)
	pair.space.apply(number, custody.Command{Uptime: time.Minute, Operation: &custody.Release{Limit: 20}}, 0)
	report := pair.space.BuildLinkStream(pair.space.getStream(number), pair.boot).Report
	if expected := custody.RoundDeadline(startTime.Add(testLifetime)); report.LastDeadline != expected {
		t.Errorf("LastDeadline is %v, expected %v", report.LastDeadline, expected)
	}
}

func TestP5ConnectionThatIsRebuiltAfterItsDeadlineGetsNoBytes(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveOnBoard(1, 0)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
	pair.now = pair.now.Add(testLifetime + custody.DeadlineResolution)
	if in := pair.ground.apply(number, custody.Command{Operation: &custody.Attach{}}, 0).Stream.In; !in.IsOverdue(pair.now) {
		t.Errorf("the inbound direction is %+v, expected overdue bytes, which no edge may read", in)
	}
	if in := pair.answerProgressRequest(number, 9).In; !in.IsCut || in.CountHeldBytes() != 0 {
		t.Errorf("the inbound direction is %+v, expected a cut without bytes", in)
	}
}

func TestP5BytesInTheMiddleOfATransferKeepTheirDeadline(t *testing.T) {
	const interval = 2 * time.Second
	for writeBytes, writeCount := range map[uint64]uint64{10: 32, admission.LargeExtentBytes: 3 * custody.MaxDeadlineMarkCount} {
		pair := newTestPair(t)
		number, deliveredCount := pair.space.openStream(0), writeCount-3
		deadline := pair.now.Add(testLifetime + time.Duration(deliveredCount)*interval)
		for index := range writeCount {
			pair.space.apply(number, custody.Command{Operation: &custody.Append{Offset: writeBytes * index}}, int(writeBytes))
			pair.advanceTime(interval)
		}
		marks := pair.space.getStream(number).ListOutboundDeadlines(0, writeCount*writeBytes)
		pair.space.release(number, writeCount*writeBytes)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.SaveDeadlines{Marks: marks}}, 0)
		pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: writeBytes * deliveredCount}}, 0)
		if actual := pair.ground.getStream(number).In.GetDeadline(); actual != custody.RoundDeadline(deadline) {
			t.Errorf("with writeBytes %d, the oldest byte expires %v after its deadline", writeBytes, actual.Sub(deadline))
		}
	}
}

func TestDeadlinesOfSlowWritesAreLateByAFractionOfTheirDuration(t *testing.T) {
	const lifetime, segmentBytes = 72 * time.Hour, 1000
	for _, writeCount := range []uint64{85, 1000, 9000} {
		pair := newTestPair(t)
		sender := custody.Stream{Spec: custody.Spec{Customer: 1, Lifetime: lifetime}}
		for offset := range writeCount {
			appendExtent(&sender.Out.Buffer, custody.Extent{Offset: offset, End: offset + 1, Deadline: custody.RoundDeadline(pair.now.Add(lifetime + time.Duration(offset)*time.Second))})
		}
		pair.ground.saveReport(custody.Report{Number: 1, Spec: &sender.Spec, Saved: writeCount, LastDeadline: getLastDeadline(&sender.Out.Buffer)})
		for start := uint64(0); start < writeCount; start += segmentBytes {
			pair.ground.apply(1, custody.Command{Operation: &custody.SaveDeadlines{Marks: sender.ListOutboundDeadlines(start, min(start+segmentBytes, writeCount))}}, 0)
		}
		marks, maxExcess := pair.ground.getStream(1).In.PeerDeadlines, time.Duration(0)
		for _, extent := range sender.Out.Extents {
			excess := marks[custody.FindDeadlineMark(marks, extent.End)].Deadline.Sub(extent.Deadline)
			if maxExcess = max(maxExcess, excess); excess < 0 {
				t.Fatalf("the deadline of byte %d is %v early", extent.Offset, -excess)
			}
		}
		t.Logf("with writeCount %d, %d marks are at most %v late", writeCount, len(marks), maxExcess)
		if limit := time.Duration(writeCount) * time.Second / 100; maxExcess > limit || len(marks) > 2*custody.MaxDeadlineMarkCount {
			t.Errorf("expected at most %d marks and %v", 2*custody.MaxDeadlineMarkCount, limit)
		}
	}
}

func TestP5SmallWriteToAnUnreportedConnectionKeepsItsDeadlineOnBoard(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	transmitWrite := func(offset uint64, delay time.Duration) {
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: offset}}, 10)
		pair.advanceTime(delay)
		pair.ground.release(number, offset+10)
		pair.ground.transmit(number, pair.space)
	}
	transmitWrite(0, 0)
	pair.deliverToPayload(number, 10)
	deadline := pair.now.Add(testLifetime)
	transmitWrite(10, testLifetime/2)
	if actual := pair.space.getStream(number).In.GetDeadline(); actual != custody.RoundDeadline(deadline) {
		t.Errorf("the second write expires on board %v after its deadline", actual.Sub(deadline))
	}
}
