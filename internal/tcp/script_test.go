package tcp

import (
	"math"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// script drives a Stack segment by segment.
type script struct {
	t        testing.TB
	stack    *BlockingStack
	record   Record
	output   chan segment
	icmp     chan []byte
	requests chan BlockingRequest
}

func newScript(t testing.TB, config Config) *script {
	s := &script{
		t: t, output: make(chan segment, 1<<12), icmp: make(chan []byte, 64), requests: make(chan BlockingRequest, maxRequestsPerPeer+1),
		record: Record{
			Flow: testFlow, IsEstablished: true, LocalISN: math.MaxUint32 - 2, PeerISN: math.MaxUint32 - 5, PeerMSS: 1380,
			PeerTimestamp: 1000, LocalWindowScale: 7, PeerWindowScale: 7, HasWindowScale: true, HasSACK: true, HasTimestamps: true,
		},
	}
	config.MTU = tunnelMTU
	queueRequest := func(request BlockingRequest) { s.requests <- request }
	if config.Output == nil {
		config.Output = s.collectOutput
	}
	var err error
	s.stack, err = NewBlocking(config, BlockingHandlers{OnSYN: queueRequest, OnUnknownFlow: queueRequest})
	requireNoError(t, err)
	t.Cleanup(s.stack.Close)
	return s
}

func (s *script) collectOutput(packets [][]byte) {
	for _, packet := range clonePackets(packets) {
		var outbound segment
		if !outbound.parsePacket(packet, true) {
			s.icmp <- packet
			continue
		}
		select {
		case s.output <- outbound:
		default:
		}
	}
}

// openConn rebuilds a connection, answers its probe, and discards its output so far.
func (s *script) openConn(progress Progress) *BlockingConn {
	conn, err := s.stack.Rebuild(s.record, progress)
	requireNoError(s.t, err)
	s.sendSegments(s.buildSegment(flagACK, int64(progress.Saved), int64(progress.Delivered), ""))
	s.discardOutput()
	return conn
}

func (s *script) discardOutput() {
	for len(s.output) > 0 {
		<-s.output
	}
}

func (s *script) buildSegment(flags header.TCPFlags, offset, ack int64, data string) segment {
	return segment{
		source: s.record.Flow.Peer, destination: s.record.Flow.Local, flags: flags, window: math.MaxUint16,
		sequence: toSequence(s.record.PeerISN, offset), ack: toSequence(s.record.LocalISN, ack), data: []byte(data),
	}
}

func (s *script) sendSegments(segments ...segment) {
	packets := make([][]byte, len(segments))
	for index := range segments {
		packets[index] = segments[index].encodePacket()
	}
	s.stack.Input(packets)
}

func (s *script) sendData(offset int64, data string) {
	s.sendSegments(s.buildSegment(flagACK, offset, 0, data))
}

func (s *script) waitForSegment() segment {
	s.t.Helper()
	select {
	case outbound := <-s.output:
		return outbound
	case <-time.After(testTimeout):
		s.t.Fatal("no segment was sent")
		return segment{}
	}
}

// waitForFlags skips segments, such as timed probes, until one has exactly these flags.
func (s *script) waitForFlags(flags header.TCPFlags) segment {
	s.t.Helper()
	for {
		if outbound := s.waitForSegment(); outbound.flags == flags {
			return outbound
		}
	}
}

// expectACK checks the next segment. sackEdges are the start and end offsets of its SACK blocks.
func (s *script) expectACK(ack int64, sackEdges ...int64) segment {
	s.t.Helper()
	var sack sackList
	for index := 0; index < len(sackEdges); index += 2 {
		sack.addBlock(sackBlock{toSequence(s.record.PeerISN, sackEdges[index]), toSequence(s.record.PeerISN, sackEdges[index+1])})
	}
	outbound := s.waitForSegment()
	if actual := toOffset(s.record.PeerISN, outbound.ack, ack); outbound.flags != flagACK || actual != ack || outbound.sack != sack {
		s.t.Fatalf("segment with flags %v, ACK %d, SACK %v; expected ACK %d, SACK %v", outbound.flags, actual, outbound.sack, ack, sack)
	}
	return outbound
}

func (s *script) expectNoOutput() {
	s.t.Helper()
	if len(s.output) > 0 {
		s.t.Fatalf("unexpected segment %+v", <-s.output)
	}
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func getState(conn *BlockingConn) State {
	state, _ := conn.GetState()
	return state
}
