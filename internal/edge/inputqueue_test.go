package edge

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func buildDataSegment(port uint16, sequence uint32, length int) header.IPv4 {
	packet := header.IPv4(buildPacket(deviceAddress, payloadService.Addr(), header.IPv4MinimumSize+header.TCPMinimumSize+length, 0))
	header.TCP(packet.Payload()).Encode(&header.TCPFields{SrcPort: port, DstPort: 7, SeqNum: sequence, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck})
	return packet
}

func TestInputQueueSharesTurnsAndMemoryBetweenCustomers(t *testing.T) {
	const flowCount, heavyCustomer, lightCustomer = 8000, fleet.CustomerID(1), fleet.CustomerID(2)
	queue, heavy, light, now := newInputQueue(), &peer{}, &peer{}, time.Now()
	for _, sequence := range []uint32{0, 100, 0, 100} { // The second two are retransmissions.
		for port := range uint16(flowCount) {
			queue.addSegment(now, heavy, heavyCustomer, buildDataSegment(port, sequence, 100))
		}
	}
	for sequence := uint32(0); queue.addSegment(now, heavy, heavyCustomer, buildDataSegment(flowCount, sequence, 1000)); sequence += 1000 {
	}
	if !queue.addSegment(now.Add(time.Second), light, lightCustomer, buildDataSegment(1, 0, 100)) || queue.byteCount > maxInputBytes {
		t.Fatalf("another customer has no room at %d queued bytes", queue.byteCount)
	}
	if overdue := queue.takeOverdueSegments(now.Add(pauseDelay)); len(overdue) != 1 || len(overdue[heavy]) != flowCount+1 || len(queue.takeOverdueSegments(now.Add(pauseDelay))) > 0 {
		t.Errorf("%d flows of %d peers are overdue, expected each of the first customer's once", len(overdue[heavy]), len(overdue))
	}
	if first, second := queue.takeTurn(), queue.takeTurn(); first[0].sourcePort != 0 || len(first[0].segments) != 2 || len(second) != 1 || second[0].peer != light {
		t.Errorf("the turns have %d and %d flows, expected the oldest flow with 2 segments, and then the other customer", len(first), len(second))
	}
	for len(queue.takeTurn()) > 0 {
	}
	if queue.byteCount != 0 || len(queue.flows) != 0 {
		t.Errorf("%d bytes and %d flows remain, expected none", queue.byteCount, len(queue.flows))
	}
}

func TestSuspensionKeepsAnACKForEachOfThousandsOfConnections(t *testing.T) {
	const connectionCount = 8000
	table, device := withheldTable{byPeer: map[*peer]*withheldOutput{}}, &peer{}
	for port := range uint16(connectionCount) {
		table.addPackets(device, [][]byte{buildDataSegment(port, 0, 0)})
	}
	if count := len(table.byPeer[device].packets); count != connectionCount {
		t.Errorf("%d ACKs are withheld, expected %d", count, connectionCount)
	}
}
