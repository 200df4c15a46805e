package tunnel

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// requireConnection fails if the connection needs one of WireGuard's own timers.
func requireConnection(t *testing.T, host *Host, destination netip.AddrPort) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), device.KeepaliveTimeout-time.Second)
	defer cancel()
	if _, err := host.DialTCP(ctx, destination); err != nil {
		t.Fatal(err)
	}
}

// addOneSidedSession leaves the server with a current session that the client lacks, as crossed handshakes can.
func addOneSidedSession(server *testServer) {
	known := server.getPeer(clientAddress)
	known.mutex.Lock()
	defer known.mutex.Unlock()
	oneSided := *known.current
	oneSided.localIndex, oneSided.remoteIndex = known.allocateIndex(), known.current.remoteIndex+1
	known.activateSession(&oneSided)
}

func TestServerRepliesOnTheSessionThatTheClientUsed(t *testing.T) {
	server := startServer(t)
	host := startHost(t, requireValue(NewClient(server.buildClientConfig())), clientAddress)
	requireValue(host.Ping(newContext(t), echoService.Addr()))
	addOneSidedSession(server)
	requireValue(host.Ping(newContext(t), echoService.Addr())) // It is not retransmitted.
}

func TestServerRenewsASessionThatASilentClientLacks(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	serverHost := startHost(t, server, echoService.Addr())
	clientHost := startHost(t, requireValue(NewClient(server.buildClientConfig())), clientAddress)
	requireValue(clientHost.ListenTCP(80))
	requireValue(clientHost.Ping(newContext(t), echoService.Addr()))
	addOneSidedSession(server)
	requireConnection(t, serverHost, netip.AddrPortFrom(clientAddress, 80))
}

func TestClientRecoversFromUnansweredSegments(t *testing.T) {
	for name, newClient := range clientConstructors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startServer(t), startServer(t)
			config := first.buildClientConfig()
			config.SelectNextEndpoint = func(unresponsive netip.AddrPort) netip.AddrPort {
				if first.isClosed() {
					return second.endpoint
				}
				return unresponsive
			}
			host := startHost(t, newClient(config), clientAddress)
			requireValue(host.Ping(newContext(t), echoService.Addr()))
			first.Disconnect(clientAddress)
			requireConnection(t, host, echoService)
			_ = first.Close()
			requireConnection(t, host, echoService)
		})
	}
}

func TestClientKeepsItsSessionWithAGatewayThatOnlyWithholdsACKs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newPingedClient()
		for _, isReachable := range []bool{true, false} {
			client.isReachable.Store(isReachable)
			client.answers.recordSentPackets([][]byte{buildSYN()})
			if time.Sleep(time.Minute); client.hasStartedHandshake.Load() == isReachable {
				t.Errorf("isReachable is %t, and so is hasStartedHandshake", isReachable)
			}
		}
	})
}

func buildSYN() []byte {
	syn := make(header.IPv4, header.IPv4MinimumSize+header.TCPMinimumSize)
	syn.Encode(&header.IPv4Fields{TotalLength: uint16(len(syn)), Protocol: uint8(header.TCPProtocolNumber)})
	header.TCP(syn.Payload()).Encode(&header.TCPFields{DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn})
	return syn
}

func TestSpuriousTimeoutLengthensTheNextOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newPingedClient()
		for index, expectsHandshake := range []bool{true, false, true} {
			client.answers.recordSentPackets([][]byte{buildSYN()})
			time.Sleep(2 * clientAnswerTimeout)
			if isAnswering := client.ProbeGateway(clientAddress); client.hasStartedHandshake.Swap(false) != expectsHandshake || isAnswering == expectsHandshake {
				t.Errorf("delay %d: isAnswering is %t, and expectsHandshake is %t", index, isAnswering, expectsHandshake)
			}
			client.answers.recordAnswer()
			time.Sleep(slowPathDuration / 2)
		}
	})
}

func TestProbeFindsOnlyAGatewayThatAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newPingedClient()
		for _, isReachable := range []bool{true, false} {
			if client.isReachable.Store(isReachable); client.ProbeGateway(clientAddress) != isReachable {
				t.Errorf("ProbeGateway returned %t, expected %t", !isReachable, isReachable)
			}
		}
	})
}

func TestUnansweredProbesTimeOutOnASlowPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, start := newPingedClient(), time.Now()
		client.answers.spuriousAt = start
		for client.ProbeGateway(clientAddress) {
		}
		if elapsed, expected := time.Since(start), clientAnswerTimeout<<slowPathDoublings; elapsed < expected || elapsed > expected+probeInterval {
			t.Errorf("the gateway counted as answering for %s, expected %s", elapsed, expected)
		}
	})
}

// pingedClient has a gateway that answers only pings.
type pingedClient struct {
	*port
	isReachable, hasStartedHandshake atomic.Bool
}

func (c *pingedClient) GetEndpoint() netip.AddrPort { return echoService }
func (c *pingedClient) renewSession(netip.AddrPort) { c.hasStartedHandshake.Store(true) }
func (c *pingedClient) cancelHandshake()            {}
func (c *pingedClient) watchHandshake() func() bool { return c.isClosed }

func (c *pingedClient) Send(packets [][]byte) {
	if reply := tcp.BuildEchoReply(packets[0]); reply != nil && c.isReachable.Load() {
		c.deliverPackets([][]byte{reply})
	}
}

func TestUnansweredRenewalKeepsTheSession(t *testing.T) {
	for name, newClient := range clientConstructors {
		t.Run(name, func(t *testing.T) {
			server := startServer(t)
			client := newClient(server.buildClientConfig())
			host := startHost(t, client, clientAddress)
			requireValue(host.Ping(newContext(t), echoService.Addr()))
			server.getPeer(clientAddress).initiations.SetBurst(0)
			client.renewSession(netip.AddrPort{})
			requireValue(host.Ping(newContext(t), echoService.Addr()))
			client.cancelHandshake()
			requireValue(host.Ping(newContext(t), echoService.Addr()))
		})
	}
}

func newPingedClient() *pingedClient {
	client := &pingedClient{port: newPort()}
	client.enableRecovery(client, &handshakeRepeater{}, func(endpoint netip.AddrPort) netip.AddrPort { return endpoint })
	return client
}
