package edge

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func buildDataSegment(port uint16, sequence uint32, length int) header.IPv4 {
	packet := header.IPv4(buildPacket(deviceAddress, payloadService.Addr(), header.IPv4MinimumSize+header.TCPMinimumSize+length, 0))
	header.TCP(packet.Payload()).Encode(&header.TCPFields{SrcPort: port, DstPort: 7, SeqNum: sequence, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck})
	return packet
}

func TestSuspensionKeepsAnACKForEachOfThousandsOfConnections(t *testing.T) {
	const connectionCount = 8000
	var withheld withheldOutput
	for port := range uint16(connectionCount) {
		withheld.addPackets([][]byte{buildDataSegment(port, 0, 0), buildDataSegment(port, 0, 1000)})
	}
	ackCount := 0
	for _, packet := range withheld.listPackets() {
		if len(packet) <= maxACKBytes {
			ackCount++
		}
	}
	if ackCount != connectionCount || withheld.byteCount > maxWithheldBytes {
		t.Errorf("%d ACKs are withheld beside %d bytes of a download, expected %d and at most %d", ackCount, withheld.byteCount, connectionCount, maxWithheldBytes)
	}
}
