package edge

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestRestartTellsStalledLoginsFromIdleSessions(t *testing.T) {
	const earlierCount, laterCount = 7, 8
	for name, test := range map[string]struct{ exchangeCount, expectedCount int }{"stalled": {1, 2}, "password prompt": {6, 2}, "idle": {10, laterCount}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shardtest.NewRecords())
			filter := f.startFilteredPayload(func(header.TCP) bool { return false })
			listener, message := requireValue(f.payload.ListenTCP(22)), generateBytes(300)
			dialServer := func() net.Conn { return f.dialFrom(f.engineer, netip.AddrPortFrom(payloadService.Addr(), 22)) }
			f.SetContact(true)
			exchangeMessages := func(client net.Conn, exchangeCount int) {
				server := f.acceptFrom(listener)
				for range exchangeCount {
					requireValue(client.Write(message))
					f.expectBytes(server, message)
					requireValue(server.Write(message))
					f.expectBytes(client, message)
				}
			}
			for range earlierCount {
				exchangeMessages(dialServer(), test.exchangeCount)
			}
			f.restartBehindFilter(filter)
			exchangeMessages(dialServer(), 9)
			for range laterCount {
				requireValue(dialServer().Write(message))
			}
			for range test.expectedCount {
				f.acceptFrom(listener)
			}
			time.AfterFunc(time.Second, func() { _ = listener.Close() })
			if _, err := listener.Accept(); err == nil {
				t.Errorf("the server accepted more than %d later logins", test.expectedCount)
			}
		})
	}
}

// A restart makes the logins overdue at once.
func TestStalledLoginsDelayNoStreamToAnotherPort(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	filter := f.startFilteredPayload(func(header.TCP) bool { return false })
	sshListener, commandListener := requireValue(f.payload.ListenTCP(22)), requireValue(f.payload.ListenTCP(9001))
	sendText := func(port uint16, text string) *tunnel.TCPConn {
		client := f.dialFrom(f.engineer, netip.AddrPortFrom(payloadService.Addr(), port))
		requireValue(client.Write([]byte(text)))
		return client
	}
	f.SetContact(true)
	var servers []*tunnel.TCPConn
	for range 8 {
		sendText(22, "SSH-")
		servers = append(servers, f.acceptFrom(sshListener))
		f.expectBytes(servers[len(servers)-1], []byte("SSH-"))
	}
	f.restartBehindFilter(filter)
	for _, text := range []string{"SSH-9", "SSH-10", "SSH-11"} {
		sendText(22, text)
	}
	sendText(9001, "command")
	f.expectBytes(f.acceptFrom(commandListener), []byte("command"))
	for _, server := range servers {
		server.Abort()
	}
	for _, text := range []string{"SSH-9", "SSH-10", "SSH-11"} {
		f.expectBytes(f.acceptFrom(sshListener), []byte(text))
	}
}
