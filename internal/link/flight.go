package link

import (
	"cmp"
	"slices"
	"time"

	"passvpn/internal/fleet"
)

const (
	initialRoundTrip = 400 * time.Millisecond
	// A frame that timed out is remembered this long, so that a late acknowledgement still measures the round trip.
	timedOutRetention = 20 * time.Second
	maxTimedOutFrames = 4096
)

// sentFrame is a frame that needs an acknowledgement.
type sentFrame struct {
	number, path uint64
	sentAt       time.Duration
	pieces       []piece
	reports      []sentReport
	isSettled    bool
}

type repeat struct {
	stream *stream
	dueAt  time.Duration
}

// flight detects loss. A path keeps its frames in order, so a frame is lost once
// a later one of the same path is acknowledged. The timeout does not back off:
// the radio's time is paid for whether or not it is used.
type flight struct {
	frames              []sentFrame
	timedOut            []sentFrame
	repeats             []repeat
	roundTrip, variance time.Duration
	// isPathConfirmed says that the current path has returned an acknowledgement since its last timeout.
	isPathConfirmed bool
	unansweredSince time.Duration
}

func (f *flight) addFrame(frame sentFrame) {
	f.frames, f.unansweredSince = append(f.frames, frame), cmp.Or(f.unansweredSince, frame.sentAt)
}

func (f *flight) removeSettledFrames() {
	for len(f.frames) > 0 && f.frames[0].isSettled {
		f.frames = f.frames[1:]
	}
}

func (t *transfer) computeTimeout() time.Duration {
	queueing := t.carrier.computeAirtime(3*fleet.MaxFrameBytes) + ComputeAirtime(3*fleet.MaxFrameBytes, t.carrier.ReceiveBPS)
	return cmp.Or(t.flight.roundTrip, initialRoundTrip) + 4*t.flight.variance + 3*computeAckInterval(t.carrier.ReceiveBPS) + queueing
}

func (t *transfer) isStalled(now time.Duration) bool {
	return t.flight.unansweredSince != 0 && now-t.flight.unansweredSince >= t.computeTimeout()
}

func (t *transfer) getTimeoutDeadline() time.Duration {
	deadline := Never
	if len(t.flight.frames) > 0 {
		deadline = t.flight.frames[0].sentAt + t.computeTimeout()
	}
	if len(t.flight.repeats) > 0 {
		deadline = min(deadline, t.flight.repeats[0].dueAt)
	}
	return deadline
}

func (t *transfer) detectTimeouts(now time.Duration) {
	f := &t.flight
	for ; len(f.repeats) > 0 && f.repeats[0].dueAt <= now; f.repeats = f.repeats[1:] {
		s := f.repeats[0].stream
		t.reports.markDue(s)
		t.queueRetransmission(piece{stream: s, length: int(min(s.nextOffset, maxPlaintextBytes))})
	}
	for timeout := t.computeTimeout(); len(f.frames) > 0 && f.frames[0].sentAt+timeout <= now; f.removeSettledFrames() {
		frame := &f.frames[0]
		if t.settleFrame(frame, false); len(f.timedOut) < maxTimedOutFrames {
			f.timedOut = append(f.timedOut, *frame)
		}
		if frame.path == t.carrier.Path && f.isPathConfirmed {
			f.isPathConfirmed, t.nextProbeAt = false, now
		}
	}
	for len(f.timedOut) > 0 && f.timedOut[0].sentAt+timedOutRetention < now {
		f.timedOut = f.timedOut[1:]
	}
}

// abandonFlight counts every frame in flight as lost, so that no timer runs in a gap.
func (t *transfer) abandonFlight() {
	for index := range t.flight.frames {
		t.settleFrame(&t.flight.frames[index], false)
	}
	t.flight.frames, t.flight.timedOut = nil, nil
}

func (t *transfer) settleFrame(frame *sentFrame, isAcknowledged bool) {
	if frame.isSettled {
		return
	}
	for _, report := range frame.reports {
		if isAcknowledged {
			report.stream.isSpecAcked = true
		} else if report.count == report.stream.reportCount {
			t.reports.markDue(report.stream)
		}
	}
	if !isAcknowledged {
		t.config.Counters.LostFrames++
		for _, lost := range frame.pieces {
			t.queueRetransmission(lost)
		}
	}
	frame.isSettled, frame.pieces, frame.reports = true, nil, nil
}

func (t *transfer) receiveAck(now time.Duration, ack *acknowledgement) {
	f := &t.flight
	t.measureRoundTrip(now, ack)
	var acknowledgedPaths []uint64
	ranges := ack.ranges
	for index := findFrame(f.frames, ranges[0].end) - 1; index >= 0; index-- {
		frame := &f.frames[index]
		for len(ranges) > 0 && ranges[0].start > frame.number {
			ranges = ranges[1:]
		}
		isAcknowledged := len(ranges) > 0 && frame.number < ranges[0].end
		isOvertaken := slices.Contains(acknowledgedPaths, frame.path)
		if isAcknowledged && !isOvertaken {
			acknowledgedPaths = append(acknowledgedPaths, frame.path)
		}
		if isAcknowledged || isOvertaken {
			t.settleFrame(frame, isAcknowledged)
		}
	}
	if f.removeSettledFrames(); slices.Contains(acknowledgedPaths, t.carrier.Path) {
		f.isPathConfirmed, f.unansweredSince = true, 0
	}
}

// findFrame returns the index of the first frame with at least the given number.
func findFrame(frames []sentFrame, number uint64) int {
	index, _ := slices.BinarySearchFunc(frames, number, func(frame sentFrame, number uint64) int { return cmp.Compare(frame.number, number) })
	return index
}

func (t *transfer) measureRoundTrip(now time.Duration, ack *acknowledgement) {
	f, highest := &t.flight, ack.ranges[0].end-1
	for _, frames := range [...][]sentFrame{f.frames, f.timedOut} {
		if index := findFrame(frames, highest); index < len(frames) && frames[index].number == highest {
			sample := max(now-frames[index].sentAt-ack.delay, time.Millisecond)
			f.roundTrip = cmp.Or(f.roundTrip, sample)
			f.variance += ((sample - f.roundTrip).Abs() - f.variance) / 4
			f.roundTrip += (sample - f.roundTrip) / 8
		}
	}
}
