package link

import (
	"maps"
	"slices"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/link/schedule"
	"passvpn/internal/link/session"
)

const (
	timeSyncInterval = 10 * time.Second
	// probeInterval repeats the first frame of a path until the path has returned an acknowledgement.
	probeInterval = 100 * time.Millisecond
)

// transfer is the state of one session.
type transfer struct {
	config  *Config
	store   Store
	session *session.Session
	onWork  func()
	carrier Carrier
	streams map[uint64]*stream

	// releases orders the traffic that custody has yet to release; transmissions what it has released.
	releases      schedule.Scheduler[*stream]
	transmissions schedule.Scheduler[*stream]
	releasedBytes int
	bypassBytes   int
	datagrams     datagramQueue
	reports       reportQueue
	flight        flight
	receiver      receiver
	nextProbeAt   time.Duration
	// hasUntrackedFrames says that frames were sent in a receive-only pass.
	hasUntrackedFrames bool
	plaintext          []byte
}

// stream is the link's state of one stream in one session.
type stream struct {
	number    uint64
	view      custody.LinkStream
	isRemoved bool
	outbound
	reportState
	inbound
}

func newTransfer(config *Config, established *session.Session, onWork func()) *transfer {
	t := &transfer{config: config, store: config.Store, session: established, onWork: onWork, streams: map[uint64]*stream{}}
	t.datagrams.isStale = true
	for _, number := range t.store.ListStreams() {
		t.refreshStream(number)
	}
	return t
}

func (t *transfer) addStream(number uint64) *stream {
	if t.streams[number] == nil {
		s := &stream{number: number}
		s.releaseItem.Value, s.transmitItem.Value, t.streams[number] = s, s, s
	}
	return t.streams[number]
}

// refreshStream reads custody's view of a stream, and returns nil if custody has none.
func (t *transfer) refreshStream(number uint64) *stream {
	view, exists := t.store.GetStream(number)
	if !exists && t.streams[number] == nil {
		return nil
	}
	s := t.addStream(number)
	if s.view, s.isRemoved = view, !exists; s.isRemoved {
		s.view = custody.LinkStream{}
		delete(t.streams, number)
	}
	t.updateOutbound(s)
	t.updateReport(s)
	t.updateInbound(s)
	return t.streams[number]
}

func (t *transfer) setCarrier(carrier Carrier) {
	previous := t.carrier
	t.carrier = carrier
	if carrier.Path == previous.Path && carrier.isTwoWay() == previous.isTwoWay() {
		return
	}
	t.flight.isPathConfirmed, t.flight.unansweredSince, t.nextProbeAt = false, 0, 0
	if !carrier.isTwoWay() {
		t.abandonFlight()
		t.dropDatagrams()
	}
	isResuming := t.hasUntrackedFrames && carrier.SendBPS > 0
	if carrier.isTwoWay() && !isResuming {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(t.streams)) {
		s := t.streams[number]
		for index := range s.lost {
			s.lost[index].data = nil // read again after the gap, so that a gap holds no memory
		}
		if isResuming {
			s.lost, s.nextOffset, s.hasSentReport = nil, 0, false
			t.refreshStream(number)
		}
	}
	t.hasUntrackedFrames = t.hasUntrackedFrames && !isResuming
}

func (c Carrier) isTwoWay() bool { return c.SendBPS > 0 && c.ReceiveBPS > 0 }

func (t *transfer) advance(now time.Duration) {
	t.flushReceived(now)
	t.detectTimeouts(now)
	t.releaseTraffic()
}

func (t *transfer) getDeadlines() (advanceAt, sendAt time.Duration) {
	return min(t.receiver.getFlushDeadline(), t.getTimeoutDeadline()), min(t.getAckDeadline(), t.reports.getDeadline(), t.nextProbeAt)
}

func (t *transfer) appendFrame(now time.Duration, buffer []byte) []byte {
	record := sentFrame{sentAt: now, path: t.carrier.Path}
	plaintext := t.appendDueAck(now, t.plaintext[:0])
	ackBytes := len(plaintext)
	if now >= t.nextProbeAt {
		plaintext = t.appendProbe(now, plaintext)
	}
	plaintext = t.appendDatagrams(plaintext)
	plaintext = t.appendReports(now, plaintext, &record)
	plaintext = t.appendStreamData(now, plaintext, &record)
	if t.plaintext = plaintext; len(plaintext) == 0 {
		return buffer
	}
	buffer, record.number = t.session.Seal(buffer, plaintext)
	switch {
	case !t.carrier.isTwoWay():
		t.hasUntrackedFrames = true
	case len(plaintext) > ackBytes:
		t.flight.addFrame(record)
	}
	return buffer
}

// appendProbe asks for an acknowledgement and, from the ground, gives the time.
// A frame that a station held back can only give a time that is too early.
func (t *transfer) appendProbe(now time.Duration, plaintext []byte) []byte {
	t.nextProbeAt = now + timeSyncInterval
	if !t.flight.isPathConfirmed && t.carrier.isTwoWay() {
		t.nextProbeAt = now + max(probeInterval, t.carrier.computeAirtime(maxPlaintextBytes))
	}
	var milliseconds uint64
	if t.config.Clock != nil {
		milliseconds = uint64(t.config.Clock.Now()) / uint64(time.Millisecond)
	}
	return appendVarints(plaintext, uint64(chunkTime), milliseconds)
}

func (t *transfer) receiveFrame(now time.Duration, number uint64, plaintext []byte) error {
	chunks, err := decodeChunks(t.receiver.chunks[:0], plaintext)
	if t.receiver.chunks = chunks; err != nil {
		return err
	}
	isAccepted, needsAck := true, false
	for index := range chunks {
		next := &chunks[index]
		needsAck = needsAck || next.kind != chunkAck
		switch next.kind {
		case chunkAck:
			t.receiveAck(now, next.ack)
		case chunkTime:
			if t.config.SetTime != nil {
				t.config.SetTime(next.time)
			}
		case chunkReport:
			t.receiveReport(number, next.report)
		case chunkDatagram:
			t.store.DeliverDatagram(slices.Clone(next.data))
		case chunkData, chunkDataToEnd:
			isAccepted = t.receiveStreamData(next) && isAccepted
		}
	}
	if clear(chunks); isAccepted {
		t.receiver.acks.addFrame(now, number, needsAck)
	} else {
		t.config.Counters.DeferredFrames++
	}
	return nil
}
