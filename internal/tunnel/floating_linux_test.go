package tunnel

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"
)

func TestServerSendsFromFloatingAddress(t *testing.T) {
	floating, server := netip.MustParseAddr("127.0.0.9"), &testServer{}
	server.setRevoked(false)
	server.Server = requireValue(NewServer(ServerConfig{
		PrivateKey: serverKey, ListenAddress: netip.MustParseAddrPort("0.0.0.0:0"), FloatingAddress: floating, Registry: server.currentRegistry.Load,
	}))
	server.endpoint = netip.AddrPortFrom(floating, server.GetPort())
	startEchoHost(t, server)
	client := requireValue(NewLightClient(server.buildClientConfig()))
	checkEcho(t, dialEcho(t, startHost(t, client, clientAddress)), 1<<20)
	if actual := client.GetEndpoint(); actual != server.endpoint {
		t.Errorf("replies come from %s, expected %s", actual, server.endpoint)
	}

	if !server.HoldsFloatingAddress() || !server.UsesFloatingAddress(clientAddress) {
		t.Error("the server does not hold the floating address, or does not use it for the client")
	}

	// Like a NAT, a connected socket accepts only its peer's address.
	socket := requireValue(net.DialUDP("udp", net.UDPAddrFromAddrPort(loopback), net.UDPAddrFromAddrPort(server.endpoint)))
	defer socket.Close()
	server.Connect(clientAddress.Next(), socket.LocalAddr().(*net.UDPAddr).AddrPort())
	_ = socket.SetReadDeadline(time.Now().Add(time.Minute))
	if byteCount, err := socket.Read(make([]byte, MTU)); byteCount != device.MessageInitiationSize {
		t.Errorf("received %d bytes and error %v, expected an initiation", byteCount, err)
	}
}
