package tunnel

import (
	"slices"
	"sync/atomic"
	"testing"

	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const expiredPacketID, currentPacketID = 1, 2

// expiringHandler reports the packet with the IP identification expiredPacketID as expired.
type expiringHandler struct{ *testServer }

func (h expiringHandler) ResendPackets(packets [][]byte) {
	go h.Send(slices.DeleteFunc(packets, func(packet []byte) bool { return header.IPv4(packet).ID() == expiredPacketID }))
}

func TestExpiredPacketIsNotSentAfterAHandshake(t *testing.T) {
	server := startServer(t)
	server.SetSessionHandler(expiringHandler{server})
	client := requireValue(NewLightClient(server.buildClientConfig()))
	requireValue(startHost(t, client, clientAddress).Ping(newContext(t), echoService.Addr()))
	var firstID atomic.Uint32
	client.SetReceiver(func(packets [][]byte) {
		for _, packet := range packets {
			firstID.CompareAndSwap(0, uint32(header.IPv4(packet).ID()))
		}
	})
	idle := server.getPeer(clientAddress)
	idle.mutex.Lock()
	idle.current.createdAt = idle.current.createdAt.Add(-device.RejectAfterTime)
	idle.mutex.Unlock()
	buildPacket := func(id byte) []byte {
		return slices.Concat([]byte{0: 0x45, 3: 20, 5: id, 11: 0}, echoService.Addr().AsSlice(), clientAddress.AsSlice())
	}
	server.Send([][]byte{buildPacket(expiredPacketID), buildPacket(currentPacketID)})
	waitUntil(t, "a packet arrives", func() bool { return firstID.Load() != 0 })
	if id := firstID.Load(); id != currentPacketID {
		t.Errorf("the first packet has the ID %d, expected %d", id, currentPacketID)
	}
}
