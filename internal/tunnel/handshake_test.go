package tunnel

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestInitiationsCarryTheClusterTime(t *testing.T) {
	first := startServer(t)
	client := requireValue(NewClient(first.buildClientConfig()))
	host := startHost(t, client, clientAddress)
	checkEcho(t, dialEcho(t, host), 1000)
	clientEndpoint, now := first.GetEndpoint(clientAddress), fleet.FromTime(time.Now())
	first.Disconnect(clientAddress)
	for _, step := range []struct {
		clusterTime fleet.Time
		isAccepted  bool
	}{{0, false}, {now.Add(2 * time.Hour), true}, {now.Add(time.Hour), false}, {now.Add(3 * time.Hour), true}} {
		server := requireValue(NewServer(ServerConfig{
			PrivateKey: serverKey, ListenAddress: loopback, Registry: first.currentRegistry.Load,
			Clock: fleet.ClockFunc(func() fleet.Time {
				if step.clusterTime == 0 {
					return 0
				}
				return step.clusterTime.Add(time.Since(now.ToTime()))
			}),
		}))
		startEchoHost(t, server)
		tryTakeover := func() bool {
			server.Connect(clientAddress, clientEndpoint)
			time.Sleep(100 * time.Millisecond)
			known := server.getPeer(clientAddress)
			known.mutex.Lock()
			isActive := known.current != nil
			known.mutex.Unlock()
			return isActive && client.GetEndpoint() == netip.AddrPortFrom(loopback.Addr(), server.GetPort())
		}
		if step.isAccepted {
			waitUntil(t, "the client roams", tryTakeover)
			checkEcho(t, dialEcho(t, host), 1000)
		}
		for range 2 {
			if !step.isAccepted && tryTakeover() {
				t.Fatalf("the client accepted a handshake at cluster time %s", step.clusterTime)
			}
		}
		server.Disconnect(clientAddress)
	}
}

func buildInitiation(initiator *peer) []byte {
	return requireValue(initiator.createInitiation(initiator.local.identities[0], time.Now()))
}

// handshakeRelay joins a server's and a client's peer through a socket from which a test passes each message on.
type handshakeRelay struct {
	serverSide, clientSide *peer
	socket                 *net.UDPConn
	path                   udpPath
}

func startHandshakeRelay(t *testing.T) *handshakeRelay {
	server, socket := startServer(t), requireValue(listenUDP(loopback))
	client := requireValue(NewLightClient(server.buildClientConfig()))
	t.Cleanup(func() { _, _ = client.Close(), socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	return &handshakeRelay{server.loadPeer(derivePublicKey(clientKey)), client.gateway, socket, udpPath{remote: socket.LocalAddr().(*net.UDPAddr).AddrPort()}}
}

// fetchResponse returns the responder's response to a new initiation.
func (r *handshakeRelay) fetchResponse(t *testing.T, initiator, responder *peer) []byte {
	if err := responder.local.acceptInitiation(buildInitiation(initiator), r.path); err != nil {
		t.Fatal(err)
	}
	message := make([]byte, device.MessageResponseSize)
	for readWord(message, 0) != device.MessageResponseType {
		requireValue(r.socket.Read(message))
	}
	return message
}

func TestInvalidResponseLeavesTheHandshakeUsable(t *testing.T) {
	for name, damage := range map[string]func([]byte){
		"low-order ephemeral key": func(message []byte) { clear(message[12:44]) },
		"wrong tag":               func(message []byte) { message[44] ^= 1 },
	} {
		r := startHandshakeRelay(t)
		response := r.fetchResponse(t, r.serverSide, r.clientSide)
		invalid := bytes.Clone(response)
		damage(invalid)
		if first, second := r.serverSide.acceptResponse(invalid, r.path), r.serverSide.acceptResponse(response, r.path); first == nil || second != nil {
			t.Errorf("a response with a %s gave %v, and the valid one then %v", name, first, second)
		}
	}
}

func TestCrossedHandshakesLeaveAnInitiatorToRekey(t *testing.T) {
	r := startHandshakeRelay(t)
	toServer, toClient := r.fetchResponse(t, r.serverSide, r.clientSide), r.fetchResponse(t, r.clientSide, r.serverSide)
	if first, second := r.serverSide.acceptResponse(toServer, r.path), r.clientSide.acceptResponse(toClient, r.path); first != nil || second != nil {
		t.Fatal(first, second)
	}
	for sender, receiver := range map[*peer]*peer{r.serverSide: r.clientSide, r.clientSide: r.serverSide} {
		requireValue(receiver.openTransport(time.Now(), sender.current.appendMessage(nil, nil), r.path))
		if !receiver.current.isInitiator {
			t.Error("the session that the peer initiated replaced the newer one")
		}
	}
}

func TestUnconfirmedInitiationDoesNotRedirectASession(t *testing.T) {
	r := startHandshakeRelay(t)
	if err := r.serverSide.acceptResponse(r.fetchResponse(t, r.serverSide, r.clientSide), r.path); err != nil {
		t.Fatal(err)
	}
	startHandshakeRelay(t).fetchResponse(t, r.clientSide, r.serverSide)
	if endpoint := r.serverSide.getEndpoint(); endpoint != r.path.remote {
		t.Errorf("the endpoint is %s, expected %s", endpoint, r.path.remote)
	}
}

func TestUnconfirmedSessionIsErased(t *testing.T) {
	r := startHandshakeRelay(t)
	index := readWord(r.fetchResponse(t, r.clientSide, r.serverSide), 1)
	r.serverSide.mutex.Lock()
	if keyedAt, deadline := r.serverSide.keyedAt, r.serverSide.tickDeadline; keyedAt.IsZero() || deadline.IsZero() {
		t.Errorf("keyedAt is %s and tickDeadline is %s, expected a scheduled erasure", keyedAt, deadline)
	}
	r.serverSide.keyedAt = r.serverSide.keyedAt.Add(-keyErasureTime)
	r.serverSide.scheduleTick(time.Now(), 0)
	r.serverSide.mutex.Unlock()
	waitUntil(t, "the session's index is released", func() bool { return r.serverSide.local.findPeer(index) == nil })
}

func TestHandshakesOfOnePeerAreRateLimited(t *testing.T) {
	r := startHandshakeRelay(t)
	response := r.fetchResponse(t, r.serverSide, r.clientSide)
	for kind, isAccepted := range map[string]func() bool{
		"initiations": func() bool {
			return r.serverSide.local.acceptInitiation(buildInitiation(r.clientSide), r.path) == nil
		},
		"responses": func() bool { return r.serverSide.local.policy.(*Server).admitUnderLoad(response, r.path) },
	} {
		start, acceptedCount := time.Now(), 0
		for range 50 {
			if isAccepted() {
				acceptedCount++
			}
		}
		if limit := handshakeBurstCount + int(time.Since(start)/device.HandshakeInitationRate); acceptedCount < handshakeBurstCount || acceptedCount > limit {
			t.Errorf("%d %s were accepted, expected %d to %d", acceptedCount, kind, handshakeBurstCount, limit)
		}
	}
}

func TestConnectLeavesAHandshakeOfTheDeviceAlone(t *testing.T) {
	server := startServer(t)
	known := server.loadDevice(func(registry *fleet.Registry) *fleet.Device { return registry.GetDeviceByAddress(clientAddress) })
	source, committed := netip.AddrPortFrom(loopback.Addr(), server.GetPort()), requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback)))
	defer committed.Close()
	for _, age := range []time.Duration{-time.Hour, confirmationTimeout} { // No delay of the test ends the first.
		known.mutex.Lock()
		known.endpoint, known.next = udpPath{remote: source}, &session{createdAt: time.Now().Add(-age)}
		known.mutex.Unlock()
		server.Connect(clientAddress, committed.LocalAddr().(*net.UDPAddr).AddrPort())
		if expected := age > 0; known.isInitiating() != expected || (known.getEndpoint() != source) != expected {
			t.Errorf("%s after the device's initiation, isInitiating is %t with endpoint %s, expected %t", age, known.isInitiating(), known.getEndpoint(), expected)
		}
	}
}
