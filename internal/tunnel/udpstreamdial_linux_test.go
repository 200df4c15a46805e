package tunnel

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestUDPStreamOutlivesAnICMPErrorIfTheServerAnswers(t *testing.T) {
	// The first write finds the port closed, which leaves an error on the socket.
	server := requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback)))
	serverAddress := server.LocalAddr().(*net.UDPAddr)
	socket := requireValue(net.DialUDP("udp4", nil, serverAddress))
	defer socket.Close()
	_ = server.Close()
	requireValue(socket.Write([]byte{0}))
	server = requireValue(net.ListenUDP("udp4", serverAddress))
	defer server.Close()

	device, cookie := udpStreamDevice{newPort(), socket, newStallDetector(socket, time.Hour), time.Hour}, netip.MustParseAddrPort("10.0.0.1:1")
	isFinished := make(chan struct{})
	go func() {
		device.readPackets(cookie)
		close(isFinished)
	}()
	_ = server.SetReadDeadline(time.Now().Add(time.Minute))
	_, client, err := server.ReadFromUDPAddrPort(make([]byte, cookieMessageBytes))
	if err != nil {
		t.Fatalf("the client sent no probe: %v", err)
	}
	requireValue(server.WriteToUDPAddrPort(encodeCookieMessage(kindCookie, cookie), client))
	requireValue(server.WriteToUDPAddrPort(encodeCookieMessage(kindCookieRejection, cookie), client))
	if <-isFinished; device.stall.isProbing.Load() {
		t.Error("the answer did not end the probe")
	}
}
