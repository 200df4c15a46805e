package tcp

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	ms             = time.Millisecond
	unlimitedBytes = math.MaxInt64 / 2
)

func expectRange(t *testing.T, name string, value, low, high float64) {
	t.Helper()
	if t.Logf("%s is %.3f", name, value); value < low || value > high {
		t.Errorf("%s is %.3f, expected %g to %g", name, value, low, high)
	}
}

func TestSenderFillsALossyPath(t *testing.T) {
	for _, path := range []simulatedPath{
		{roundTrip: 2 * ms, lossRate: 0.01, rate: 20 * megabit},
		{roundTrip: 80 * ms, lossRate: 0.005},
		{roundTrip: 250 * ms, lossRate: 0.01},
		{roundTrip: 80 * ms, jitter: 3 * ms, rate: 20 * megabit},
		{roundTrip: 1500 * ms, rate: 4 * megabit},
	} {
		t.Run(fmt.Sprint(path.roundTrip, ",", path.lossRate), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, path, 1, unlimitedBytes)
			s.scheduler.RunFor(20 * path.roundTrip)
			expectRange(t, "utilization", s.measureUtilization(max(10*time.Second, 40*path.roundTrip)), 0.93, 1.05)
			expectRange(t, "transmissions of each byte", float64(s.sender.sentBytes)/float64(s.sender.machine.sender.sent), 1, 1.1)
		})
	}
}

func TestMachineIsDeterministic(t *testing.T) {
	runTransfer := func() uint32 {
		s := startSimulation(t, simulatedPath{roundTrip: 20 * ms, jitter: ms, lossRate: 0.05}, 1, 500_000)
		s.expectCompletion(time.Minute)
		return s.outputChecksum
	}
	expectEqual(t, "checksum of the second run's packets", runTransfer(), runTransfer())
}

func TestSenderResumesAtFullRateAndSizeAfterAnOutage(t *testing.T) {
	for name, endOutage := range map[string]func(*simulation){
		"network": func(s *simulation) { s.scheduler.RunFor(maxRetransmissionTimeout) },
		"sender":  func(s *simulation) { s.sender.rebuildMachine() },
		"receiver": func(s *simulation) {
			s.receiver.rebuildMachine()
			s.scheduler.RunFor(s.roundTrip * 3 / 2)
			s.sender.runStep(func(m *machine) { m.handleUnreachable(toSequence(m.record.LocalISN, s.receiver.readBytes)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, simulatedPath{roundTrip: 30 * ms, lossRate: 0.01, rate: 20 * megabit}, 1, unlimitedBytes)
			s.scheduler.RunFor(2 * time.Second)
			s.lossRate = 1
			s.scheduler.RunFor(10 * time.Second)
			s.lossRate = 0.01
			endOutage(s)
			expectRange(t, "utilization in the first second", s.measureUtilization(time.Second), 0.7, 1.2)
			expectEqual(t, "dataBytes", s.sender.machine.sender.flight.pathMTU.dataBytes, fullDataBytes)
		})
	}
}

func TestLateACKsCauseOnlyProbes(t *testing.T) {
	s := startSimulation(t, simulatedPath{roundTrip: 20 * ms}, 1, 5_000_000)
	s.receiver.windowBytes = 100_000
	s.scheduler.RunFor(300 * ms)
	s.receiver.linkFreeAt = s.scheduler.Now() + 95*ms
	s.expectCompletion(time.Minute)
	expectRange(t, "retransmitted bytes", float64(s.sender.sentBytes-s.sender.streamBytes), fullDataBytes, 3*fullDataBytes)
}

func TestSenderFindsThePathMTUWithoutICMP(t *testing.T) {
	for _, mtu := range []int{576, 1200, 1340, 1419} {
		path := simulatedPath{roundTrip: 40 * ms, rate: 2 * megabit, mtu: mtu}
		startSimulation(t, path, 1, 5000).expectCompletion(2 * time.Second)

		s := startSimulation(t, path, 1, unlimitedBytes)
		s.scheduler.RunFor(5 * time.Second)
		discovery, dataBytes := &s.sender.machine.sender.flight.pathMTU, float64(fullDataBytes-tunnelMTU+mtu)
		expectRange(t, "dataBytes", float64(discovery.dataBytes), dataBytes-searchPrecisionBytes, dataBytes)
		s.mtu, s.receiver.windowBytes = 0, 0
		s.scheduler.RunFor(searchRetryInterval)
		s.receiver.windowBytes = maxBufferBytes
		s.scheduler.RunFor(5 * time.Second)
		expectEqual(t, "dataBytes after the path has changed", discovery.dataBytes, fullDataBytes)
	}
}

func TestMTUFromAnICMPErrorExpires(t *testing.T) {
	s := startSimulation(t, simulatedPath{roundTrip: time.Second}, 1, unlimitedBytes)
	s.receiver.windowBytes = 10_000
	s.scheduler.RunFor(5 * time.Second)
	s.sender.runStep(func(m *machine) {
		m.handleFragmentationNeeded(toSequence(m.record.LocalISN, m.sender.peerAck), tunnelMTU-100)
	})
	for _, expected := range []int64{fullDataBytes - 100, fullDataBytes} {
		s.scheduler.RunFor(searchRetryInterval * 2 / 3)
		expectEqual(t, "dataBytes", s.sender.machine.sender.flight.pathMTU.dataBytes, expected)
	}
}

func TestReorderedSegmentDoesNotShrinkThePeersWindow(t *testing.T) {
	s := newScript(t, Config{})
	conn, older := s.openConn(Progress{Credit: 4096}), s.buildSegment(flagACK, 0, 0, "")
	older.window = 0
	s.sendSegments(s.buildSegment(flagACK, 0, 0, "data"), older)
	expectEqual(t, "peerWindowEnd", conn.conn.machine.sender.peerWindowEnd, math.MaxUint16<<7)
}

func TestReorderWindowShrinksAfterReorderingEnds(t *testing.T) {
	s := startSimulation(t, simulatedPath{roundTrip: 40 * ms, jitter: 30 * ms, rate: 10 * megabit}, 1, 1<<30)
	s.scheduler.RunFor(5 * time.Second)
	r := &s.sender.machine.sender.flight.recovery
	expectEqual(t, "growth of the window", r.reorderCount > 0, true)
	s.jitter, s.lossRate = 0, 0.01
	s.scheduler.RunFor(20 * time.Second)
	expectEqual(t, "reorderCount", r.reorderCount, 0)
}

func TestEndHostRepeatsItsSYNQuicklyDuringAFailover(t *testing.T) {
	m := newMachine(&sharedState{config: Config{MTU: tunnelMTU, IsEndHost: true}}, 0, Record{Flow: testFlow, IsActive: true}, Progress{}, false)
	m.probePeer()
	for _, expected := range slices.Concat(slices.Repeat([]time.Duration{200 * ms}, 15), slices.Repeat([]time.Duration{2 * time.Second}, 30)) {
		output, _, deadline := m.finishStep()
		expectEqual(t, "presence of a SYN", output != nil, true)
		expectEqual(t, "interval", deadline-m.now, expected)
		m.now = deadline
		m.handleDeadlines()
	}
	m.handleRun([]segment{{flags: flagACK, ack: 1}})
	expectEqual(t, "ISN after the probe of a rebuilt connection", m.record.LocalISN, 0)
	m.handleRun([]segment{{flags: flagSYN | flagACK, ack: 1, window: 1000}})
	_, err := m.writeData([]byte("command"), false)
	requireNoError(t, err)
	_, _, deadline := m.finishStep()
	expectEqual(t, "retransmission timeout after the slow handshake", deadline-m.now, maxInitialTimeout)
}

// FuzzTransfer checks that both directions arrive whole on any path, with outages and rebuilds.
func FuzzTransfer(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed, uint8(seed*37), uint8(seed*11), uint16(seed*97), uint32(seed*7919))
	}
	f.Fuzz(func(t *testing.T, seed uint64, roundTrip, loss uint8, mtu uint16, byteCount uint32) {
		s := startSimulation(t, simulatedPath{
			roundTrip: time.Duration(roundTrip) * ms, jitter: time.Duration(seed%4) * ms, lossRate: float64(loss) / 1000,
			mtu: minMTU + int(mtu%2000), lacksOptions: seed%5 == 0,
		}, seed, int64(byteCount%300_000))
		s.receiver.streamBytes, s.receiver.windowBytes = s.random.Int64N(30_000), 1000<<s.random.IntN(10)
		for range 3 {
			s.scheduler.RunFor(time.Duration(s.random.IntN(20)) * (s.roundTrip/2 + ms))
			lossRate := s.lossRate
			s.lossRate = 1
			s.scheduler.RunFor(ms << s.random.IntN(14))
			s.lossRate = lossRate
			[]*simulatedHost{s.sender, s.receiver}[s.random.IntN(2)].rebuildMachine()
		}
		s.expectCompletion(time.Hour)
	})
}

// FuzzSender gives a sender an arbitrary ACK, ICMP error or delay for each 6 bytes of input.
func FuzzSender(f *testing.F) {
	f.Add(generateBytes(5, 600))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := startSimulation(t, simulatedPath{roundTrip: 10 * ms}, 1, 150_000)
		s.scheduler.RunFor(35 * ms)
		s.lossRate = 1
		for fields := range slices.Chunk(input[:len(input)-len(input)%6], 6) {
			s.sender.runStep(func(m *machine) {
				getSequence := func(field byte) uint32 {
					return toSequence(m.record.LocalISN, min(m.sender.peerAck+int64(int8(field))*fullDataBytes/4, m.sender.written))
				}
				ack := segment{flags: flagACK, sequence: toSequence(m.record.PeerISN, 1), ack: getSequence(fields[1]), window: uint16(fields[2])}
				ack.hasTimestamp, ack.timestampEcho = true, m.getTimestamp()-uint32(fields[5])
				switch fields[0] % 8 {
				case 0:
					m.handleFragmentationNeeded(ack.ack, 8*int(fields[2]))
				case 1:
					m.handleUnreachable(ack.ack)
				case 2, 3:
					m.handleRun([]segment{ack})
				default:
					ack.sack.addBlock(sackBlock{getSequence(fields[3]), getSequence(fields[4])})
					m.handleRun([]segment{ack})
				}
			})
			s.scheduler.RunFor(time.Duration(fields[0]/8) * time.Duration(fields[0]/8) * ms)
			checkScoreboard(t, &s.sender.machine.sender)
		}
	})
}

func checkScoreboard(t *testing.T, s *sender) {
	if s.flight == nil {
		return
	}
	var recount scoreboard
	actual, end, isProbing := &s.flight.scoreboard, min(s.peerAck, s.sent), false
	for index := actual.ranges.first; index < actual.ranges.end; index++ {
		sent := actual.ranges.getItem(index)
		expectEqual(t, "start of a range", max(sent.start, s.peerAck), end)
		recount.countRange(sent, 1)
		end, isProbing = sent.end, isProbing || sent.isMTUProbe
	}
	expectEqual(t, "end of the ranges", end, s.sent)
	expectEqual(t, "inFlightBytes", actual.inFlightBytes, recount.inFlightBytes)
	expectEqual(t, "lostCount", actual.lostCount, recount.lostCount)
	expectEqual(t, "isProbing", s.flight.pathMTU.isProbing, isProbing)
}

func TestSlowFirstACKDoesNotSlowLaterRecovery(t *testing.T) {
	for _, lacksOptions := range []bool{false, true} {
		s := startSimulation(t, simulatedPath{roundTrip: 20 * time.Second, lacksOptions: lacksOptions}, 1, 20*fullDataBytes)
		s.scheduler.RunFor(39 * time.Second)
		s.lossRate = 1
		s.scheduler.RunFor(20 * time.Second)
		s.lossRate, s.roundTrip = 0, 20*ms
		s.expectCompletion(20 * time.Second)
	}
}

// Linux 6.1 advertises a window of at most 3 MiB by default.
func TestLostRetransmissionsRarelyStallASmallWindow(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, simulatedPath{roundTrip: 250 * ms, lossRate: 0.01}, 1, unlimitedBytes)
	s.receiver.windowBytes = 3 << 20
	s.scheduler.RunFor(5 * time.Second)
	expectRange(t, "utilization", s.measureUtilization(15*time.Second), 0.9, 1)
}
