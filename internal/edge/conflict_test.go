package edge

import (
	"sync/atomic"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// lateFence fails each Attach once isFenced is set, although no status shows the fence.
type lateFence struct {
	testService
	isFenced *atomic.Bool
}

func (s lateFence) Attach(id fleet.StreamID, epoch uint64, done func(shard.EdgeAttachment, error)) {
	if s.isFenced.Load() {
		s.post(func() { done(nil, shard.ErrFenced) })
	} else {
		s.testService.Attach(id, epoch, done)
	}
}

func TestOnlyTheOwnerResetsAConnectionThatBlocksItsDial(t *testing.T) {
	const conflict = 12345
	for name, test := range map[string]struct {
		hasSuccessor bool
		flags        header.TCPFlags
	}{
		"owner": {false, header.TCPFlagAck}, "former owner": {true, header.TCPFlagAck},
		"owner, half-open": {false, header.TCPFlagAck | header.TCPFlagSyn}, "former owner, half-open": {true, header.TCPFlagAck | header.TCPFlagSyn},
	} {
		hasSuccessor := test.hasSuccessor
		t.Run(name, func(t *testing.T) {
			var isFenced, wasReset atomic.Bool
			f, _ := startLossyFixture(t, func(service testService) testService { return lateFence{service, &isFenced} })
			f.startPayload()
			f.connectPair()
			f.client.SetReceiver(func(packets [][]byte) { // The device has a connection on every flow to alertService.
				for _, packet := range packets {
					switch segment := header.TCP(header.IPv4(packet).Payload()); {
					case len(segment) < header.TCPMinimumSize || segment.DestinationPort() != alertService.Port():
					case segment.Flags() == header.TCPFlagSyn:
						isFenced.Store(hasSuccessor)
						f.client.Send([][]byte{buildACK(packet, conflict, test.flags)})
					case segment.Flags() == header.TCPFlagRst && segment.SequenceNumber() == conflict:
						wasReset.Store(true)
					}
				}
			})
			f.dialFrom(f.payload, alertService)
			f.waitUntil("the conflict is resolved", func() bool { return wasReset.Load() || f.gateway.GetCounters().Totals["fenced_devices"] > 0 })
			if wasReset.Load() == hasSuccessor {
				t.Errorf("wasReset is %t, expected %t", hasSuccessor, !hasSuccessor)
			}
		})
	}
}

// buildACK returns an empty answer to a TCP packet.
func buildACK(packet header.IPv4, ack uint32, flags header.TCPFlags) []byte {
	answer, segment := header.IPv4(buildPacket(getDestination(packet), getSource(packet), header.IPv4MinimumSize+header.TCPMinimumSize, 0)), header.TCP(packet.Payload())
	answer[9] = uint8(header.TCPProtocolNumber) // A gateway verifies no checksum.
	header.TCP(answer.Payload()).Encode(&header.TCPFields{
		SrcPort: segment.DestinationPort(), DstPort: segment.SourcePort(), AckNum: ack, DataOffset: header.TCPMinimumSize, Flags: flags,
	})
	return answer
}
