package modem

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

// writeLead is how long before the end of its last frame the modem gets the next. It absorbs timer delay.
const writeLead = 10 * time.Millisecond

// rateHeaderInterval is below silenceTimeout, so a spacecraft that hears a slow uplink learns its rate before it loses lock.
const rateHeaderInterval = silenceTimeout / 2

// transmitter paces frames at the link's rate. A modem cannot recall a frame, so the queue must be here.
type transmitter struct {
	fragmenter
	config *Config
	loop   loop.Loop
	timer  loop.Timer
	// header precedes the fragments of each modem frame.
	header     []byte
	writeFrame func(frame []byte)

	isUplink bool
	rate     airtime.Rate
	// No frame is written whose airtime would last beyond end.
	end time.Duration
	// idleAt is when the modem will have transmitted the frames written so far.
	idleAt                  time.Duration
	lastSentAt, lastArrival time.Duration
	// These describe the last rate header, which a station wrote, or a spacecraft received, at announcedAt.
	announcedNumber uint8
	announcedRate   airtime.Rate
	announcedAt     time.Duration
	isEchoQueued    bool
	backlog         backlogEstimator
}

// computePayloadRate returns the part of a modem's rate that full link frames get.
func (t *transmitter) computePayloadRate(rateBPS uint64) uint64 {
	share := float64(t.config.FrameBytes-len(t.header)-fragmentHeaderBytes) / float64(t.config.FrameBytes+t.config.FrameOverheadBytes)
	return uint64(math.Ceil(float64(rateBPS) * share * fleet.MaxFrameBytes / (fleet.MaxFrameBytes + fragmentHeaderBytes)))
}

// acceptFrames reports false if the queue is full or the rate is 0.
func (t *transmitter) acceptFrames(frames radio.Frames) bool {
	t.lastSentAt, t.lastArrival = frames.SentAt, t.loop.Now()
	if t.rate == 0 || t.queuedBytes >= radio.ComputeQueueLimit(uint64(t.rate)) {
		return false
	}
	t.enqueueBatch(frames.Batch)
	t.writeDueFrames()
	return true
}

func (t *transmitter) writeDueFrames() {
	buffer := make([]byte, 0, t.config.FrameBytes)
	for t.queuedBytes > 0 || len(t.repairs) > 0 {
		now := t.loop.Now()
		if t.idleAt > now+writeLead {
			t.timer.Reset(t.idleAt - now - writeLead*3/4)
			return
		}
		frame, hasRateHeader := t.buildFrame(now, buffer)
		if t.config.IsFrameSizeFixed {
			frame = append(frame, make([]byte, t.config.FrameBytes-len(frame))...)
		}
		frameTime := t.rate.ComputeTime(len(frame) + t.config.FrameOverheadBytes)
		frameEnd := max(t.idleAt, now) + frameTime
		if frameEnd+t.backlog.queueDelay > t.end {
			t.discardQueue()
			return
		}
		if t.idleAt, t.backlog.airtime = frameEnd, t.backlog.airtime+frameTime; hasRateHeader {
			t.backlog.probes[t.announcedNumber] = probe{frameEnd, t.backlog.airtime}
		}
		t.writeFrame(frame)
	}
}

// buildFrame reports whether it has added a rate header.
func (t *transmitter) buildFrame(now time.Duration, buffer []byte) (frame []byte, hasRateHeader bool) {
	buffer = append(buffer, t.header...)
	hasRoom := len(buffer)+2*fragmentHeaderBytes < t.config.FrameBytes
	hasRateHeader = hasRoom && t.isUplink && (t.rate != t.announcedRate || now >= t.announcedAt+rateHeaderInterval)
	hasEcho := hasRoom && t.isEchoQueued && now-t.announcedAt <= maxHoldTime
	limitBytes := t.config.FrameBytes
	if hasRateHeader || hasEcho {
		limitBytes -= fragmentHeaderBytes
	}
	var extension []byte
	if limitBytes-len(buffer) > 2*fragmentHeaderBytes {
		extension = t.buildExtension(limitBytes-len(buffer), t.isUplink)
	} else {
		t.repairs = nil
	}
	switch buffer = t.appendFragments(buffer, limitBytes-len(extension), t.isUplink); {
	case len(buffer) == len(t.header): // A trailer needs a fragment.
		hasRateHeader = false
	case hasRateHeader:
		t.announcedNumber, t.announcedRate, t.announcedAt, t.isEchoQueued = t.announcedNumber+1, t.rate, now, false
		buffer = appendRateHeader(buffer, t.announcedNumber, t.rate)
	case hasEcho:
		buffer, t.isEchoQueued = appendEcho(buffer, t.announcedNumber, now-t.announcedAt), false
	}
	return append(buffer, extension...), hasRateHeader
}

// queueEcho has the next downlink frame echo the rate header that has just arrived.
func (t *transmitter) queueEcho(number uint8) {
	t.announcedNumber, t.announcedAt, t.isEchoQueued = number, t.loop.Now(), true
}

// handleEcho delays the next uplink frame if the modem has fallen behind.
func (t *transmitter) handleEcho(number uint8, holdTime time.Duration) {
	t.idleAt = max(t.idleAt, t.backlog.addEcho(number, t.loop.Now()-holdTime))
}

func (t *transmitter) buildBacklogReport(now time.Duration) radio.BacklogReport {
	modemBytes := airtime.Rate(t.computePayloadRate(uint64(t.rate))).CountBytes(max(t.idleAt-now, 0))
	return radio.BacklogReport{SentAt: t.lastSentAt, Elapsed: now - t.lastArrival, Bytes: t.queuedBytes + t.countRepairBytes() + modemBytes}
}
