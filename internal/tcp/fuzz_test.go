package tcp

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestMalformedPacketsAreCounted(t *testing.T) {
	s := newScript(t, Config{})
	syn := s.buildSegment(flagSYN, -1, 0, "data")
	packet := syn.encodePacket()
	for index := range packet {
		corrupted := slices.Clone(packet)
		corrupted[index] ^= 0x10
		s.stack.Input([][]byte{corrupted, packet[:index]})
	}
	expectEqual(t, "counters", s.stack.GetCounters(), Counters{MalformedPackets: 2 * uint64(len(packet))})
}

func FuzzParsePacket(f *testing.F) {
	for _, seed := range []segment{
		{flags: flagSYN, mss: 1380, hasWindowScale: true, windowScale: 7, isSACKPermitted: true, hasTimestamp: true},
		{flags: flagACK, hasTimestamp: true, sack: sackList{[maxSACKBlocks]sackBlock{{1, 2}, {3, 4}}, 2}, data: []byte("data")},
	} {
		seed.source, seed.destination = peerAddress, localAddress
		f.Add(seed.encodePacket())
	}
	f.Add(buildHostUnreachable(testFlow, 1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var first, second segment
		first.parsePacket(packet, true)
		parseUnreachable(packet)
		if !first.parsePacket(packet, false) || len(first.data) > maxMSS {
			return
		}
		encoded := first.encodePacket()
		if !second.parsePacket(encoded, true) || !bytes.Equal(second.encodePacket(), encoded) {
			t.Fatalf("segment %+v was decoded as %+v", first, second)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(Record{Flow: testFlow, IsActive: true, LocalISN: 7}.Encode())
	f.Add(Record{Flow: testFlow, IsEstablished: true}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeRecord(data)
		if err != nil {
			return
		}
		decoded, err := DecodeRecord(record.Encode())
		requireNoError(t, err)
		expectEqual(t, "record", decoded, record)
	})
}

// FuzzConnection sends a segment for each 7 bytes of input to a connection that has data in flight.
func FuzzConnection(f *testing.F) {
	const credit, downloadBytes = 200, 100
	f.Add([]byte{0x10, 5, 0, 9, 1, 0, 0, 0x11, 8, 50, 1, 0, 60, 90, 0x10, 0, 101, 250, 9, 0, 0})
	s := newScript(f, Config{})
	cancelled, cancel := context.WithCancel(f.Context())
	cancel()
	f.Fuzz(func(t *testing.T, input []byte) {
		s.t = t
		conn := s.openConn(Progress{Credit: credit})
		defer conn.Drop()
		_, err := conn.Write(t.Context(), make([]byte, downloadBytes))
		requireNoError(t, err)
		var saved uint64
		for fields := range slices.Chunk(input[:len(input)-len(input)%7], 7) {
			inbound := s.buildSegment(header.TCPFlags(fields[0]), int64(int8(fields[1])), int64(int8(fields[2])), strings.Repeat("x", int(fields[3])))
			inbound.window = uint16(fields[4])
			inbound.sack.addBlock(sackBlock{s.record.LocalISN + uint32(fields[5]), s.record.LocalISN + uint32(fields[6])})
			s.sendSegments(inbound)
			for len(s.output) > 0 {
				if outbound := <-s.output; outbound.hasFlag(flagACK) && toOffset(s.record.PeerISN, outbound.ack, 0) > int64(saved) {
					t.Fatalf("segment %+v acknowledges more than %d bytes", outbound, saved)
				}
			}
			for len(s.requests) > 0 {
				(<-s.requests).Ignore()
			}
			offset, data, _ := conn.Read(cancelled)
			expectEqual(t, "offset", offset, saved)
			saved += uint64(len(data))
			conn.Commit(saved, false, credit)
			if state := getState(conn); saved > credit || state.Acked > downloadBytes {
				t.Fatalf("read %d bytes with credit %d; state %+v after writing %d bytes", saved, credit, state, downloadBytes)
			}
		}
	})
}
