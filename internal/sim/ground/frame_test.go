package ground

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// buildFrame returns a single packet if segmentBytes is 0. A TCP segment has the sequence number 0 and a FIN.
func buildFrame(t testing.TB, protocol tcpip.TransportProtocolNumber, content string, segmentBytes uint16) frame {
	transport := make([]byte, header.UDPMinimumSize)
	if protocol == header.TCPProtocolNumber {
		transport = make([]byte, header.TCPMinimumSize)
		header.TCP(transport).Encode(&header.TCPFields{DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck | header.TCPFlagFin})
	}
	data := slices.Concat(make([]byte, virtioBytes+header.IPv4MinimumSize), transport, []byte(content))
	header.IPv4(data[virtioBytes:]).Encode(&header.IPv4Fields{
		TotalLength: uint16(len(data) - virtioBytes), Protocol: uint8(protocol), SrcAddr: header.IPv4Broadcast, DstAddr: header.IPv4Broadcast,
	})
	data[gsoTypeOffset] = byte(min(segmentBytes, 1))
	binary.NativeEndian.PutUint16(data[segmentSizeOffset:], segmentBytes)
	built, isValid := parseFrame(data)
	if !isValid {
		t.Fatalf("frame %x is invalid", data)
	}
	return built
}

func TestSegmentsOfAFrameAreImpairedAlone(t *testing.T) {
	const segmentBytes, segmentCount = 60, 1000
	content := strings.Repeat("0123456789a", segmentBytes*segmentCount/11)
	synctest.Test(t, func(t *testing.T) {
		network, queue, start := &Network{}, newTimedQueue(), time.Now()
		// A packet of 100 bytes takes 50 microseconds.
		path := newShaper(&workload.Path{Loss: 0.05, RateBPS: 16e6}, 1)
		network.impairFrame(buildFrame(t, header.TCPProtocolNumber, content, segmentBytes), path, queue, start)
		time.AfterFunc(time.Second, queue.close)
		arrivedCount, frameCount, previousEnd := 0, 0, 0
		for due := range queue.awaitPackets {
			arrived, isValid := parseFrame(due.data)
			segment := header.TCP(arrived.getPacket().Payload())
			offset, end := int(segment.SequenceNumber()), int(segment.SequenceNumber())+len(segment.Payload())
			lateness := time.Since(start) - time.Duration(end)*50*time.Microsecond/segmentBytes
			if !isValid || !arrived.getPacket().IsChecksumValid() || offset < previousEnd || string(segment.Payload()) != content[offset:end] ||
				segment.Flags().Contains(header.TCPFlagFin) != (end == len(content)) || lateness < 0 || lateness > 2*timerResolution {
				t.Fatalf("the frame of bytes %d to %d is wrong, or %s late", offset, end, lateness)
			}
			arrivedCount, frameCount, previousEnd = arrivedCount+arrived.countSegments(), frameCount+1, end
		}
		if lostCount := int(network.lostCount.Load()); lostCount < 25 || arrivedCount+lostCount != segmentCount || frameCount > segmentCount/5 {
			t.Errorf("%d segments arrived in %d frames and %d were lost, expected 5 %% of %d to be lost", arrivedCount, frameCount, lostCount, segmentCount)
		}
	})
}

func FuzzValidFrameSplitsIntoValidFrames(f *testing.F) {
	f.Add(buildFrame(f, header.TCPProtocolNumber, "content", 3).data)
	f.Add(buildFrame(f, header.UDPProtocolNumber, "content", 3).data)
	f.Add(buildFrame(f, header.UDPProtocolNumber, "", 0).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		whole, isValid := parseFrame(data)
		for index := 0; isValid && index < whole.countSegments(); index++ {
			output := make([]byte, whole.countBytes(index, index+1))
			whole.copySegments(output, index, index+1)
			if part, isValid := parseFrame(output); !isValid || part.countSegments() != 1 {
				t.Errorf("segment %d of %x is %x", index, data, output)
			}
		}
	})
}
