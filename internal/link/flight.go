package link

import (
	"cmp"
	"slices"
	"time"
)

const (
	initialRoundTrip = 400 * time.Millisecond
	// While later frames follow on its path, their acknowledgements reveal a frame's
	// loss. Its timeout is then this many times longer, so that a delay costs no airtime.
	busyTimeoutFactor = 3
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
	// probeCount numbers the frame's probe, and is 0 without one.
	probeCount uint32
	// acks holds the frame's encoded acknowledgements.
	acks [][]byte
	// inFlightCount includes this frame.
	inFlightCount int
}

// flight detects loss. A path keeps its frames in order, so a frame is lost once
// a later one of the same path is acknowledged. The timeout does not back off:
// the radio's time is paid for whether or not it is used.
type flight struct {
	frames   []sentFrame
	timedOut []sentFrame
	// suspended has the frames of an earlier pass whose acknowledgement is outstanding.
	suspended           []sentFrame
	acknowledgedEnd     uint64
	unsettledCount      int
	congestion          congestion
	roundTrip, variance time.Duration
	// isPathConfirmed says that the current path has returned an acknowledgement since it last stalled.
	isPathConfirmed bool
	unansweredSince time.Duration
}

// startPath forgets what was measured on the previous path.
func (f *flight) startPath() {
	f.isPathConfirmed, f.unansweredSince, f.congestion = false, 0, congestion{}
}

func (f *flight) isPathMeasured() bool { return f.congestion.minRoundTrip != 0 }

func (f *flight) addFrame(frame sentFrame) {
	f.unsettledCount++
	frame.inFlightCount = f.unsettledCount
	f.frames, f.unansweredSince = append(f.frames, frame), cmp.Or(f.unansweredSince, frame.sentAt)
}

func (f *flight) removeSettledFrames() {
	for len(f.frames) > 0 && f.frames[0].isSettled {
		f.frames = f.frames[1:]
	}
}

func (t *transfer) computeTimeout() time.Duration {
	roundTrip := t.flight.roundTrip
	if !t.flight.isPathMeasured() {
		roundTrip = max(roundTrip, initialRoundTrip)
	}
	return roundTrip + 4*t.flight.variance + 3*computeAckInterval(t.carrier.ReceiveBPS) + t.carrier.computeFrameQueueing()
}

func (t *transfer) isStalled(now time.Duration) bool {
	return t.flight.unansweredSince != 0 && now-t.flight.unansweredSince >= t.computeTimeout()
}

func (t *transfer) getTimeoutDeadline() time.Duration {
	frames := t.flight.frames
	if len(frames) == 0 {
		return Never
	}
	first, last, timeout := &frames[0], &frames[len(frames)-1], t.computeTimeout()
	if first.path != last.path {
		return first.sentAt + timeout
	}
	return min(first.sentAt+busyTimeoutFactor*timeout, last.sentAt+timeout)
}

func (t *transfer) detectTimeouts(now time.Duration) {
	f := &t.flight
	if f.isPathConfirmed && t.isStalled(now) {
		f.isPathConfirmed, t.nextProbeAt = false, now
	}
	for ; t.getTimeoutDeadline() <= now; f.removeSettledFrames() {
		frame := &f.frames[0]
		if t.settleFrame(frame, false); len(f.timedOut) < maxTimedOutFrames {
			f.timedOut = append(f.timedOut, *frame)
		}
	}
	for len(f.timedOut) > 0 && f.timedOut[0].sentAt+timedOutRetention < now {
		f.timedOut = f.timedOut[1:]
	}
}

func (t *transfer) settleFrame(frame *sentFrame, isAcknowledged bool) {
	if frame.isSettled {
		return
	}
	if isAcknowledged {
		for _, report := range frame.reports {
			if report.stream.isSpecAcked = true; report.template != nil {
				report.template.isAcked = true
			}
		}
	} else {
		t.config.Counters.LostFrames++
		t.requeueFrame(frame)
	}
	t.flight.unsettledCount--
	frame.isSettled, frame.pieces, frame.reports, frame.acks = true, nil, nil, nil
}

func (t *transfer) requeueFrame(frame *sentFrame) {
	if frame.probeCount == t.probeCount && !t.config.isOnBoard() {
		t.nextProbeAt = 0 // A new boot may still lack the time.
	}
	for _, ack := range frame.acks {
		t.receiver.acks.queueLostAck(ack)
	}
	for _, report := range frame.reports {
		if report.count == report.stream.reportCount {
			t.reports.markDue(report.stream)
		}
	}
	for _, lost := range frame.pieces {
		t.queueRetransmission(lost)
	}
}

func (t *transfer) receiveAck(now time.Duration, ack *acknowledgement) {
	f := &t.flight
	// A retransmitted acknowledgement says nothing about the path's present state.
	isLatest := ack.ranges[0].end >= f.acknowledgedEnd
	if isLatest {
		f.acknowledgedEnd = ack.ranges[0].end
		t.measureRoundTrip(now, ack)
		t.session.MarkAcknowledged(f.acknowledgedEnd)
	}
	f.suspended = slices.DeleteFunc(f.suspended, func(frame sentFrame) bool { return ack.containsFrame(frame.number) })
	var acknowledgedPaths []uint64
	ranges := ack.ranges
	for index := findFrame(f.frames, ranges[0].end) - 1; index >= 0; index-- {
		frame := &f.frames[index]
		for len(ranges) > 0 && ranges[0].start > frame.number {
			ranges = ranges[1:]
		}
		if len(ranges) == 0 {
			break
		}
		isAcknowledged := frame.number < ranges[0].end
		isOvertaken := slices.Contains(acknowledgedPaths, frame.path)
		if isAcknowledged && !isOvertaken {
			acknowledgedPaths = append(acknowledgedPaths, frame.path)
		}
		if isAcknowledged || isOvertaken {
			t.settleFrame(frame, isAcknowledged)
		}
	}
	if f.removeSettledFrames(); isLatest && slices.Contains(acknowledgedPaths, t.carrier.Path) {
		f.isPathConfirmed, f.unansweredSince = true, 0
		if index := findFrame(f.frames, ack.ranges[0].end); index < len(f.frames) {
			f.unansweredSince = f.frames[index].sentAt
		}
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
		if index := findFrame(frames, highest); index < len(frames) && frames[index].number == highest && frames[index].path == t.carrier.Path {
			sample := max(now-frames[index].sentAt-ack.delay, time.Millisecond)
			if !f.isPathMeasured() {
				// The variance keeps the timeout long enough for the frames on the previous path.
				f.roundTrip, f.variance = sample, max(sample, f.roundTrip-sample)/3
			}
			f.congestion.addSample(now, sample, t.computeAllowedDelay(), frames[index].inFlightCount)
			f.variance += ((sample - f.roundTrip).Abs() - f.variance) / 4
			f.roundTrip += (sample - f.roundTrip) / 8
		}
	}
}
