package tcp

import (
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const fullDataBytes = tunnelMTU - minHeaderBytes - timestampOptionBytes

// buildBatch returns full packets, whose sequence numbers setBatchOffset supplies.
func (s *script) buildBatch() [][]byte {
	inbound := s.buildSegment(flagACK, 0, 0, strings.Repeat("x", fullDataBytes))
	inbound.hasTimestamp = true
	packets := make([][]byte, maxRunSegments-2)
	for index := range packets {
		packets[index] = inbound.encodePacket()
	}
	return packets
}

func (s *script) setBatchOffset(packets [][]byte, offset int64) {
	for index, packet := range packets {
		header.TCP(header.IPv4(packet).Payload()).SetSequenceNumber(toSequence(s.record.PeerISN, offset+int64(index*fullDataBytes)))
	}
}

// BenchmarkReceive measures this package alone: packets in, Read, Commit, ACK out.
func BenchmarkReceive(b *testing.B) {
	const credit = 1 << 60
	s := newScript(b, Config{IsInputAuthenticated: true, Output: func([][]byte) {}})
	conn, packets := s.openConn(Progress{Credit: credit}), s.buildBatch()
	b.SetBytes(int64(len(packets) * fullDataBytes))
	for saved := uint64(0); b.Loop(); {
		s.setBatchOffset(packets, int64(saved))
		s.stack.Input(packets)
		_, data, err := conn.Read(b.Context())
		if err != nil || len(data) != len(packets)*fullDataBytes {
			b.Fatalf("Read returned %d bytes and error %v", len(data), err)
		}
		saved += uint64(len(data))
		conn.Commit(saved, false, credit)
	}
}

// BenchmarkSend measures this package alone: Write, packets out, one ACK in for each batch.
func BenchmarkSend(b *testing.B) {
	acks := make(chan uint32, 1<<14)
	s := newScript(b, Config{IsInputAuthenticated: true, Output: func(packets [][]byte) {
		var last segment
		if last.parsePacket(packets[len(packets)-1], false) && len(last.data) > 1 {
			acks <- last.sequence + uint32(len(last.data))
		}
	}})
	conn, data := s.openConn(Progress{}), make([]byte, 1<<20)
	startGoroutine(b, func() {
		for answer := s.buildSegment(flagACK, 0, 0, ""); ; s.sendSegments(answer) {
			select {
			case answer.ack = <-acks:
			case <-b.Context().Done():
				return
			}
		}
	})
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := conn.Write(b.Context(), data)
		requireNoError(b, err)
	}
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkRebuildIdleConnection(b *testing.B) {
	s := newScript(b, Config{})
	initialBytes := getHeapBytes()
	for b.Loop() {
		s.record.Flow.Peer = netip.AddrPortFrom(s.record.Flow.Peer.Addr().Next(), peerAddress.Port())
		s.openConn(Progress{Credit: 64 << 10})
	}
	b.ReportMetric((getHeapBytes()-initialBytes)/float64(b.N), "heap-B/conn")
}

// runTransferBenchmarks measures verified transfers, which include the peer's work.
func runTransferBenchmarks(b *testing.B, startPeer peerFactory) {
	const size = 64 << 20
	distant := pathConditions{delay: 15 * time.Millisecond}
	lossy := pathConditions{delay: distant.delay, lossRate: 0.001}
	for name, s := range map[string]scenario{
		"upload commit=5ms":           {uploadBytes: size, commitDelay: 5 * time.Millisecond},
		"upload commit=40ms":          {uploadBytes: size, commitDelay: 40 * time.Millisecond},
		"upload rtt=30ms loss=0.1%":   {uploadBytes: size / 8, commitDelay: 40 * time.Millisecond, path: lossy},
		"download":                    {downloadBytes: size},
		"download rtt=30ms":           {downloadBytes: size, path: distant},
		"download rtt=30ms loss=0.1%": {downloadBytes: size / 8, path: lossy},
	} {
		b.Run(name, func(b *testing.B) {
			s.creditBytes = 8 << 20
			var duration time.Duration
			for b.Loop() {
				duration += runScenario(b, startPeer, s)
			}
			b.ReportMetric(float64(b.N*(s.uploadBytes+s.downloadBytes))*8e-6/duration.Seconds(), "Mbit/s")
		})
	}
}
