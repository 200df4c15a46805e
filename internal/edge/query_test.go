package edge

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestQueryForTheLatestConnectionNamesNoEarlierOne(t *testing.T) {
	t.Parallel()
	f, inboxPort := startSpaceSegment(t, shardtest.NewRecords()), fleet.InboxPort{}.Encode()
	f.startPayload()
	var sourcePorts [2]uint16
	for index := range sourcePorts {
		sourcePorts[index] = netip.MustParseAddrPort(f.dialFrom(f.payload, netip.AddrPortFrom(fleet.InboxAddress, inboxPort)).LocalAddr().String()).Port()
	}
	socket, buffer := requireValue(f.payload.DialUDP(fleet.TimeAddress)), make([]byte, fleet.MaxFrameBytes)
	f.closeAtEnd(socket)
	for index, sourcePort := range sourcePorts {
		for _, isLatest := range []bool{false, true} {
			requireValue(socket.Write(wire.Encode(receipt.Query{SourcePort: sourcePort, InboxPort: inboxPort, IsLatest: isLatest})))
			var answer receipt.Answer
			requireValue(wire.Decode(buffer[:requireValue(socket.Read(buffer))], &answer))
			if isNamed := index == 1 || !isLatest; (answer.Key.Port == sourcePort) != isNamed || (answer.Key.Number != 0) != isNamed {
				t.Errorf("connection %d with IsLatest %t has the key %+v, expected one only if %t", index, isLatest, answer.Key, isNamed)
			}
		}
	}
}
