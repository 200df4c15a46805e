package udpsession

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	ms          = time.Millisecond
	megabit     = 1e6 / 8
	bulk        = StreamCount - 1
	bufferBytes = 200_000
	// patternPeriod is prime, so that a misplaced packet or page changes the content.
	patternPeriod = 65521
)

var pattern = func() []byte {
	period := make([]byte, patternPeriod)
	_, _ = rand.NewChaCha8([32]byte{}).Read(period)
	return bytes.Repeat(period, 2)
}()

func getContent(stream, offset, byteCount int) []byte {
	return pattern[(offset+stream)%patternPeriod:][:byteCount]
}

// conditions apply to each direction. The bottleneck has a queue of 100 ms.
type conditions struct {
	rate, loss, duplication float64
	roundTrip, jitter       time.Duration
	burstPackets, mtu       int
}

type testPair struct {
	conditions
	*loop.Scheduler
	t                testing.TB
	random           *rand.Rand
	sender, receiver *testEnd
}

type testEnd struct {
	*Session
	pair                        *testPair
	peer                        *testEnd
	timer                       loop.Timer
	writtenBytes, receivedBytes [StreamCount]int
	busyUntil                   time.Duration
	remainingBurstCount         int
	onReceive                   func(stream int)
	// socket holds the packets that have arrived. They wake the end from readAt on.
	socket                      []arrival
	readAt                      time.Duration
	wakeupCount, maxQueuedCount int
	// The process runs in the first fifth of each stopPeriod, unless that is 0.
	stopPeriod time.Duration
}

type arrival struct {
	time   time.Duration
	packet []byte
}

func startPair(t testing.TB, seed uint64, path conditions) *testPair {
	pair := &testPair{conditions: path, Scheduler: loop.NewScheduler(1), t: t, random: rand.New(rand.NewPCG(seed, 1))}
	pair.burstPackets = max(pair.burstPackets, 1)
	if pair.mtu == 0 {
		pair.mtu = 1500
	}
	pair.sender, pair.receiver = pair.startEnd(true), pair.startEnd(false)
	pair.sender.peer, pair.receiver.peer = pair.receiver, pair.sender
	pair.RunFor(30 * time.Second)
	return pair
}

func (p *testPair) startEnd(isDialer bool) *testEnd {
	end := &testEnd{pair: p, onReceive: func(int) {}}
	end.Session = NewSession(p.Now(), Config{IsDialer: isDialer, RoundTrip: p.roundTrip, BufferBytes: bufferBytes, Receive: func(stream int, data []byte) {
		if !bytes.Equal(data, getContent(stream, end.receivedBytes[stream], len(data))) {
			p.t.Fatalf("stream %d has wrong content at offset %d", stream, end.receivedBytes[stream])
		}
		end.receivedBytes[stream] += len(data)
		end.onReceive(stream)
	}})
	end.timer = p.NewLoop().NewTimer(end.readPackets)
	end.timer.Reset(0)
	return end
}

func (e *testEnd) writeBytes(stream, byteCount int) {
	for byteCount > 0 {
		count := min(byteCount, patternPeriod)
		e.WriteStream(e.pair.Now(), stream, getContent(stream, e.writtenBytes[stream], count))
		e.writtenBytes[stream] += count
		byteCount -= count
	}
	e.sendPackets()
}

func (e *testEnd) startWriting(stream int, rate float64, interval time.Duration) loop.Timer {
	return loop.StartTicker(e.pair.NewLoop(), interval, func() { e.writeBytes(stream, int(rate*interval.Seconds())) })
}

func (e *testEnd) postponeIfStopped() (isStopped bool) {
	if isStopped = e.stopPeriod > 0 && e.pair.Now()%e.stopPeriod >= e.stopPeriod/5; isStopped {
		e.timer.Reset(e.stopPeriod - e.pair.Now()%e.stopPeriod)
	}
	return isStopped
}

func (e *testEnd) readPackets() {
	if e.postponeIfStopped() {
		return
	}
	for _, queued := range e.socket {
		if _, err := e.ReceivePacket(queued.time, queued.packet); err != nil {
			e.pair.t.Fatal(err)
		}
	}
	e.wakeupCount++
	e.maxQueuedCount = max(e.maxQueuedCount, len(e.socket))
	e.socket, e.readAt = e.socket[:0], max(e.readAt, e.ScheduleRead(e.pair.Now()))
	e.sendPackets()
}

func (e *testEnd) sendPackets() {
	if e.postponeIfStopped() {
		return
	}
	now := e.pair.Now()
	for _, appendPacket := range []func(time.Duration, []byte) []byte{e.AppendPacket, e.AppendSizeProbe} {
		for packet := appendPacket(now, nil); packet != nil; packet = appendPacket(now, nil) {
			e.transmitPacket(packet)
		}
	}
	if e.GetDeadline(now) <= now {
		e.pair.t.Fatalf("deadline is %s, expected one after %s", e.GetDeadline(now), now)
	}
	deadline := e.GetDeadline(now)
	if e.readAt > now {
		deadline = min(deadline, e.readAt)
	} else if len(e.socket) > 0 {
		deadline = now
	}
	e.timer.Reset(deadline - now)
}

func (e *testEnd) transmitPacket(packet []byte) {
	path, now, wireBytes := e.pair, e.pair.Now(), len(packet)+28
	if e.busyUntil = max(e.busyUntil, now); wireBytes > path.mtu || e.busyUntil-now > 100*ms {
		return
	}
	e.busyUntil += time.Duration(float64(wireBytes) / path.rate * float64(time.Second))
	if e.remainingBurstCount == 0 && path.random.Float64() < path.loss/float64(path.burstPackets) {
		e.remainingBurstCount = path.burstPackets
	}
	if e.remainingBurstCount > 0 {
		e.remainingBurstCount--
		return
	}
	for isDue := true; isDue; isDue = path.random.Float64() < path.duplication {
		path.Schedule(e.busyUntil-now+path.roundTrip/2+time.Duration(path.random.Int64N(int64(path.jitter)+1)), func() {
			if e.peer.socket = append(e.peer.socket, arrival{path.Now(), bytes.Clone(packet)}); path.Now() >= e.peer.readAt {
				e.peer.readPackets()
			}
		})
	}
}

// measureRate returns the bytes a second that arrive in order on the bulk stream.
func (p *testPair) measureRate(duration time.Duration) float64 {
	before := p.receiver.receivedBytes[bulk]
	p.RunFor(duration)
	return float64(p.receiver.receivedBytes[bulk]-before) / duration.Seconds()
}

func (p *testPair) requireAllDelivered() {
	p.t.Helper()
	for _, end := range []*testEnd{p.sender, p.receiver} {
		if end.writtenBytes != end.peer.receivedBytes {
			p.t.Fatalf("%v bytes arrived, expected %v, on %+v", end.peer.receivedBytes, end.writtenBytes, p.conditions)
		}
		for index := range StreamCount {
			if chunkCount, pageCount := len(end.outbound[index].chunks), len(end.inbound[index].pages); chunkCount > 0 || pageCount > 1 {
				p.t.Fatalf("stream %d retains %d chunks and %d pages", index, chunkCount, pageCount)
			}
		}
	}
}

func requireRange(t *testing.T, name string, value, low, high float64) {
	t.Helper()
	if t.Logf("%s is %.3f", name, value); value < low || value > high {
		t.Errorf("%s is %.3f, expected %g to %g", name, value, low, high)
	}
}
