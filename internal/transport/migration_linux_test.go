package transport

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

func TestListenerSendsOnlyPingsToAnUnvalidatedAddress(t *testing.T) {
	const pingPacketBytes = 31
	a, b := startPair(t, PathUDP)
	nat := startNAT(t, b)
	a.SetPeerAddresses(map[string]string{"b": nat.address})
	requireTransport(t, a, b, PathUDP)
	disconnectCount := len(a.disconnects) + len(b.disconnects)

	duplicator, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(nat.target)))
	if err != nil {
		t.Fatal(err)
	}
	defer duplicator.Close()
	var maxPacketBytes atomic.Int64
	go nat.forwardPackets(duplicator, func(packet []byte, _ netip.AddrPort) {
		maxPacketBytes.Store(max(maxPacketBytes.Load(), int64(len(packet))))
	})
	nat.duplicator.Store(duplicator)
	requireDelivery(t, a, b, ClassUrgent, 100)
	waitUntil(t, func() bool { return maxPacketBytes.Load() > 0 })
	if maxPacketBytes.Load() == pingPacketBytes {
		requireTransport(t, a, b, PathUDP)
	}
	if count := len(a.disconnects) + len(b.disconnects) - disconnectCount; count > 0 || maxPacketBytes.Load() != pingPacketBytes {
		t.Errorf("the unvalidated address got a packet of %d bytes, and %d connections were closed; expected %d and 0", maxPacketBytes.Load(), count, pingPacketBytes)
	}
}

func TestDualStackListenerValidatesEachNewAddress(t *testing.T) {
	a, b := startNode(t, testAuthority, "a"), startNodeWithIdentity(t, issueIdentity(t, testAuthority, "b"), PathUDP, ":0")
	_, port, _ := net.SplitHostPort(b.GetListenAddress())
	nat := startNATTo(t, "127.0.0.9:"+port)
	a.SetPeerAddresses(map[string]string{"b": nat.address})
	requireTransport(t, a, b, PathUDP)
	disconnectCount := len(a.disconnects) + len(b.disconnects)
	for range 3 {
		nat.rebindUDP(t)
		requireTransport(t, a, b, PathUDP)
	}
	if count := len(a.disconnects) + len(b.disconnects) - disconnectCount; count > 0 {
		t.Errorf("%d connections were closed, expected 0", count)
	}
}

func TestUnvalidatedAddressGetsUrgentBytesOnlyLateAndInProportion(t *testing.T) {
	var validation pathValidation
	first, second, start := rawio.Address{1}, rawio.Address{2}, time.Hour
	for _, step := range []struct {
		elapsed       time.Duration
		source        rawio.Address
		expectedBytes int
	}{{0, first, 0}, {urgentCopyDelay - 1, first, 0}, {urgentCopyDelay, first, 3*100*maxAmplification - maxPingPacketBytes}, {2 * urgentCopyDelay, second, 0}, {3 * urgentCopyDelay, second, 2*100*maxAmplification - maxPingPacketBytes}} {
		if urgentBytes := validation.recordPacket(start+step.elapsed, step.source, 100); urgentBytes != step.expectedBytes {
			t.Errorf("after %s, source %d may get %d bytes, expected %d", step.elapsed, step.source[0], urgentBytes, step.expectedBytes)
		}
	}
}
