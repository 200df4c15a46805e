package tcp

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const megabit = 1e6 / 8

// streamPattern repeats in every simulated stream. Its length is prime.
var streamPattern = generateBytes(4, 100_003)

// simulatedPath describes each direction between two machines.
type simulatedPath struct {
	roundTrip, jitter time.Duration
	// rate is in bytes a second, behind a queue of 100 ms.
	rate, lossRate float64
	// mtu, if not 0, is the size above which packets are dropped without an ICMP error.
	mtu int
	// lacksOptions removes SACK and timestamps.
	lacksOptions bool
}

// simulation runs two machines in virtual time. Both acknowledge bytes on receipt, and verify them.
type simulation struct {
	t testing.TB
	simulatedPath
	scheduler        *loop.Scheduler
	random           *rand.Rand
	sender, receiver *simulatedHost
	outputChecksum   uint32
}

type simulatedHost struct {
	*simulation
	timer                    loop.Timer
	machine                  machine
	peer                     *simulatedHost
	streamBytes, windowBytes int64
	readBytes, sentBytes     int64
	hasReadFIN               bool
	linkFreeAt               time.Duration
}

func startSimulation(t testing.TB, path simulatedPath, seed uint64, streamBytes int64) *simulation {
	s := &simulation{t: t, simulatedPath: path, scheduler: loop.NewScheduler(seed), random: rand.New(rand.NewPCG(seed, 0))}
	s.rate = cmp.Or(s.rate, 50*megabit)
	s.sender, s.receiver = s.addHost(testFlow), s.addHost(Flow{Local: peerAddress, Peer: localAddress})
	s.sender.peer, s.receiver.peer, s.sender.streamBytes = s.receiver, s.sender, streamBytes
	s.sender.runStep((*machine).probePeer)
	return s
}

func (s *simulation) addHost(flow Flow) *simulatedHost {
	const isn = math.MaxUint32 - 5000
	h := &simulatedHost{simulation: s, windowBytes: maxBufferBytes}
	shared := &sharedState{
		config: Config{MTU: tunnelMTU, KeepaliveInterval: defaultKeepaliveInterval, PeerTimeout: defaultPeerTimeout},
		budget: memoryBudget{limitBytes: defaultMemoryBudgetBytes},
	}
	h.machine = newMachine(shared, 0, Record{
		Flow: flow, IsEstablished: true, LocalISN: isn, PeerISN: isn, LocalTimestamp: isn, PeerTimestamp: isn, PeerMSS: tunnelMTU - minHeaderBytes,
		LocalWindowScale: localWindowScale, PeerWindowScale: localWindowScale, HasSACK: !s.lacksOptions, HasTimestamps: !s.lacksOptions,
	}, Progress{}, true)
	h.timer = s.scheduler.NewLoop().NewTimer(func() { h.runStep((*machine).handleDeadlines) })
	return h
}

func getPattern(start, end int64) []byte {
	data := streamPattern[start%int64(len(streamPattern)):]
	return data[:min(int64(len(data)), end-start)]
}

func (h *simulatedHost) runStep(step func(*machine)) {
	m := &h.machine
	m.now = h.scheduler.Now()
	step(m)
	h.readStream()
	for count := 1; count > 0 && m.sender.written < h.streamBytes; {
		count, _ = m.writeData(getPattern(m.sender.written, h.streamBytes), m.sender.written%3 > 0)
	}
	if m.phase == phaseOpen && m.sender.written == h.streamBytes {
		requireNoError(h.t, m.writeFIN())
	}
	output, _, deadline := m.finishStep()
	if output != nil {
		output.flushTo(h.sendPackets)
	}
	if h.timer.Stop(); deadline != noDeadline {
		h.timer.Reset(deadline - m.now)
	}
}

func (h *simulatedHost) readStream() {
	_, data, err := h.machine.readData()
	for ; data != nil; _, data, err = h.machine.readData() {
		for len(data) > 0 {
			expected := getPattern(h.readBytes, h.readBytes+int64(len(data)))
			if !bytes.HasPrefix(data, expected) {
				h.t.Fatalf("wrong bytes at offset %d", h.readBytes)
			}
			h.readBytes, data = h.readBytes+int64(len(expected)), data[len(expected):]
		}
	}
	if h.hasReadFIN = errors.Is(err, io.EOF); err != nil && (!h.hasReadFIN || h.readBytes != h.peer.streamBytes) {
		h.t.Fatalf("error %v after %d of %d bytes", err, h.readBytes, h.peer.streamBytes)
	}
	h.machine.commitBytes(math.MaxInt64, h.readBytes+h.windowBytes)
}

func (h *simulatedHost) sendPackets(packets [][]byte) {
	now := h.scheduler.Now()
	for _, packet := range clonePackets(packets) {
		run := make([]segment, 1)
		if !run[0].parsePacket(packet, true) {
			continue // ICMP
		}
		h.sentBytes += int64(len(run[0].data))
		h.outputChecksum = crc32.Update(h.outputChecksum, crc32.IEEETable, packet)
		if h.random.Float64() < h.lossRate || len(packet) > cmp.Or(h.mtu, tunnelMTU) || h.linkFreeAt > now+100*time.Millisecond {
			continue
		}
		h.linkFreeAt = max(h.linkFreeAt, now) + time.Duration(float64(len(packet))/h.rate*float64(time.Second))
		delay := h.linkFreeAt - now + h.roundTrip/2 + time.Duration(h.random.Float64()*float64(h.jitter))
		h.scheduler.Schedule(delay, func() { h.peer.runStep(func(m *machine) { m.handleRun(run) }) })
	}
}

// measureUtilization returns the goodput during the next duration, as a share of what the path can carry.
func (s *simulation) measureUtilization(duration time.Duration) float64 {
	initialBytes := s.receiver.readBytes
	s.scheduler.RunFor(duration)
	return float64(s.receiver.readBytes-initialBytes) / duration.Seconds() / (s.rate * fullDataBytes / tunnelMTU)
}

func (s *simulation) expectCompletion(timeout time.Duration) {
	s.t.Helper()
	if s.scheduler.RunFor(timeout); !s.receiver.hasReadFIN || !s.sender.machine.state.IsComplete {
		s.t.Fatalf("after %v, %d of %d bytes were read, and the sender's state is %+v", timeout, s.receiver.readBytes, s.sender.streamBytes, s.sender.machine.state)
	}
}

// rebuildMachine replaces the host's machine, as a new process does.
func (h *simulatedHost) rebuildMachine() {
	m := &h.machine
	progress := Progress{Saved: uint64(h.readBytes), IsFINSaved: h.hasReadFIN, Delivered: m.state.Acked / 2, Sent: uint64(h.streamBytes)}
	m.dropConnection()
	*m = newMachine(m.sharedState, h.scheduler.Now(), m.record, progress, true)
	h.runStep((*machine).probePeer)
}
