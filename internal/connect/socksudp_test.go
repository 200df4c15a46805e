package connect

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// openUDPAssociation returns a socket that is connected to the SOCKS5 proxy's UDP relay.
func (f *fixture) openUDPAssociation() net.Conn {
	control := f.dialListener(f.session.GetSOCKSAddress())
	requireValue(io.WriteString(control, "\x05\x01\x00"+"\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"))
	expectText(f.t, control, "\x05\x00"+"\x05\x00\x00")
	socket := requireValue(net.Dial("udp", (&socksReader{source: control}).readAddress()))
	f.t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return socket
}

func TestSOCKSRelaysDatagramsAboveMTU(t *testing.T) {
	f := startFixture(t)
	receiver := requireValue(f.payload.ListenUDP(7))
	defer time.AfterFunc(testTimeout, func() { _ = receiver.Close() }).Stop()
	socket, buffer := f.openUDPAssociation(), make([]byte, 1<<16)
	for _, dataBytes := range []int{1392, 1393, 8000} {
		expected := strings.Repeat("0123456789", 800)[:dataBytes]
		requireValue(io.WriteString(socket, "\x00\x00\x00\x03\x07sat-001\x00\x07"+expected))
		if byteCount, _, err := receiver.ReadFrom(buffer); err != nil || string(buffer[:byteCount]) != expected {
			t.Fatalf("ReadFrom = %d, %v; expected the %d bytes sent", byteCount, err, dataBytes)
		}
	}
}
