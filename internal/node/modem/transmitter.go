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
	// announcedRate is that of the last rate header, which was written at announcedAt.
	announcedRate airtime.Rate
	announcedAt   time.Duration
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
	frame := make([]byte, t.config.FrameBytes)
	for t.queuedBytes > 0 {
		now := t.loop.Now()
		if t.idleAt > now+writeLead {
			t.timer.Reset(t.idleAt - now - writeLead*3/4)
			return
		}
		if frame = t.buildFrame(now, frame[:0]); t.config.IsFrameSizeFixed {
			frame = append(frame, make([]byte, t.config.FrameBytes-len(frame))...)
		}
		if frameEnd := max(t.idleAt, now) + t.rate.ComputeTime(len(frame)+t.config.FrameOverheadBytes); frameEnd > t.end {
			t.discardQueue()
		} else {
			t.idleAt = frameEnd
			t.writeFrame(frame)
		}
	}
}

// buildFrame tells the spacecraft the rate of an uplink that has been slower than the configured one.
func (t *transmitter) buildFrame(now time.Duration, buffer []byte) []byte {
	buffer = append(buffer, t.header...)
	isReduced := t.announcedRate != 0 || uint64(t.rate) < t.config.UplinkBPS
	hasRoom := len(buffer)+2*fragmentHeaderBytes < t.config.FrameBytes
	if !t.isUplink || !isReduced || !hasRoom || t.rate == t.announcedRate && now < t.announcedAt+rateHeaderInterval {
		return t.appendFragments(buffer, t.config.FrameBytes, t.isUplink)
	}
	t.announcedRate, t.announcedAt = t.rate, now
	return appendRateHeader(t.appendFragments(buffer, t.config.FrameBytes-fragmentHeaderBytes, true), t.rate)
}

func (t *transmitter) buildBacklogReport(now time.Duration) radio.BacklogReport {
	modemBytes := airtime.Rate(t.computePayloadRate(uint64(t.rate))).CountBytes(max(t.idleAt-now, 0))
	return radio.BacklogReport{SentAt: t.lastSentAt, Elapsed: now - t.lastArrival, Bytes: t.queuedBytes + modemBytes}
}
