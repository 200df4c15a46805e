package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

const testTimeout = 30 * time.Second

var testAuthority, _ = pki.GenerateAuthority()

type testNode struct {
	*TLS
	messages    chan []byte
	disconnects chan Peer
}

func issueIdentity(t testing.TB, authority pki.Authority, name string) *pki.Identity {
	pair, _ := authority.IssueCertificate(name, fleet.RoleGateway)
	identity, err := pki.ParseIdentity(authority.Certificate+testAuthority.Certificate, pair)
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

func startNode(t testing.TB, authority pki.Authority, name string) *testNode {
	return startNodeWithIdentity(t, issueIdentity(t, authority, name), PathUDP, "127.0.0.1:0")
}

// startPair returns nodes a and b, which are not yet connected.
func startPair(t testing.TB, kind PathKind) (a, b *testNode) {
	return startNodeWithIdentity(t, issueIdentity(t, testAuthority, "a"), kind, "127.0.0.1:0"), startNode(t, testAuthority, "b")
}

func runOnEachTransport(t *testing.T, test func(t *testing.T, a, b *testNode)) {
	for _, kind := range []PathKind{PathUDP, PathTCP} {
		t.Run(string(kind), func(t *testing.T) {
			a, b := startPair(t, kind)
			test(t, a, b)
		})
	}
}

func startNodeWithIdentity(t testing.TB, identity *pki.Identity, kind PathKind, address string) *testNode {
	nodeLoop := loop.NewReal()
	network, err := NewTLS(TLSConfig{Identity: identity, IsUDPDisabled: kind == PathTCP, Loop: nodeLoop, ListenAddress: address, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	node := &testNode{network, make(chan []byte, 16), make(chan Peer, 1024)}
	network.SetHandler(ProtocolRPC, func(_ Peer, message []byte) {
		select {
		case node.messages <- message:
		case <-t.Context().Done():
		}
	})
	network.OnDisconnect(func(peer Peer) { node.disconnects <- peer })
	if network.StartAccepting(); kind == PathUDP && !network.acceptsUDP { // Another process has that port number for UDP.
		network.Close()
		return startNodeWithIdentity(t, identity, kind, address)
	}
	go nodeLoop.Run(t.Context())
	t.Cleanup(network.Close)
	return node
}

func (n *testNode) dialNode(peer *testNode) {
	n.SetPeerAddresses(map[string]string{peer.config.Identity.Name: peer.GetListenAddress()})
}

func (n *testNode) isConnected() bool { return len(n.ListConnectedPeers()) > 0 }

func receiveValue[T any](t testing.TB, source chan T) T {
	t.Helper()
	select {
	case value := <-source:
		return value
	case <-time.After(testTimeout):
		t.Fatal("timeout while receiving")
		return *new(T)
	}
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout while waiting for a condition")
		}
	}
}

func requireDelivery(t *testing.T, sender, receiver *testNode, class Class, byteCounts ...int) {
	t.Helper()
	buildMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, byteCounts[index]) }
	for index := range byteCounts {
		message := buildMessage(index)
		if !sender.Send(receiver.config.Identity.Name, ProtocolRPC, class, message[:len(message)/3], message[len(message)/3:]) {
			t.Fatalf("message %d was dropped", index)
		}
	}
	for index := range byteCounts {
		if message := receiveValue(t, receiver.messages); !bytes.Equal(message, buildMessage(index)) {
			t.Fatalf("message %d has %d bytes or wrong content, expected %d", index, len(message), byteCounts[index])
		}
	}
}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, dialer, listener *testNode) {
		dialer.dialNode(listener)
		byteCounts := slices.Repeat([]int{0, 1, 1500, tlsRecordBytes, 2 * maxInboxBytes, 7}, 4)
		for class := range ClassCount {
			requireDelivery(t, dialer, listener, class, byteCounts...)
			requireDelivery(t, listener, dialer, class, byteCounts...)
			requireDelivery(t, dialer, dialer, class, 3)
		}
	})
}

func TestMessagesArriveThroughSmallSocketBuffers(t *testing.T) {
	a, b := startPair(t, PathUDP)
	a.socketBufferBytes = 208 << 10
	a.dialNode(b)
	requireTransport(t, a, b, PathUDP)
	requireDelivery(t, b, a, ClassBulk, slices.Repeat([]int{1, 2 * maxInboxBytes}, 4)...)
}

func TestSimultaneousDialsAgreeOnOneConnection(t *testing.T) {
	for range 10 {
		runOnEachTransport(t, func(t *testing.T, a, b *testNode) {
			a.dialNode(b)
			b.dialNode(a)
			previous := uint32(0)
			for sequence, receivedCount := uint32(1), 0; receivedCount < 50; sequence++ {
				b.Send("a", ProtocolRPC, ClassBulk, binary.BigEndian.AppendUint32(nil, sequence))
				if time.Sleep(time.Millisecond); sequence > 30_000 {
					t.Fatalf("%d of %d messages arrived", receivedCount, sequence)
				}
				for ; len(a.messages) > 0; receivedCount++ {
					current := binary.BigEndian.Uint32(<-a.messages)
					if current <= previous {
						t.Fatalf("message %d arrived after %d", current, previous)
					}
					previous = current
				}
			}
		})
	}
}

func TestPeerIsReconnectedAtItsNewAddress(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, dialer, first *testNode) {
		dialer.dialNode(first)
		waitUntil(t, dialer.isConnected)
		first.Close()
		if peer := receiveValue(t, dialer.disconnects); peer != (Peer{"b", fleet.RoleGateway}) {
			t.Fatalf("disconnected peer is %+v", peer)
		}
		waitUntil(t, func() bool { return !dialer.isConnected() }) // On TCP, the first report may be that of another class's connection.
		if dialer.Send("b", ProtocolRPC, ClassBulk, []byte("stale")) {
			t.Fatal("Send accepted a message for a disconnected peer")
		}
		second := startNode(t, testAuthority, "b")
		dialer.dialNode(second)
		waitUntil(t, dialer.isConnected)
		requireDelivery(t, dialer, second, ClassBulk, 100)
	})
}

func TestRestartedPeerReplacesItsHalfOpenConnection(t *testing.T) {
	listener := startNode(t, testAuthority, "a")
	writeToNode(t, listener, prependHello(byte(ProtocolRPC), 0, 0, 0, 0))
	receiveValue(t, listener.messages)
	restarted := startNode(t, testAuthority, "b")
	restarted.dialNode(listener)
	receiveValue(t, listener.disconnects)
	requireDelivery(t, listener, restarted, ClassBulk, 100)
}

func TestRestartedPeerReplacesAConnectionThatALowerNameDialed(t *testing.T) {
	a, b := startPair(t, PathUDP)
	a.dialNode(b)
	waitUntil(t, a.isConnected)
	a.SetPeerAddresses(nil)
	restarted := startNode(t, testAuthority, "b")
	restarted.dialNode(a)
	receiveValue(t, a.disconnects)
	requireDelivery(t, a, restarted, ClassBulk, 100)
}

func TestUntrustedPeersAreRejected(t *testing.T) {
	for name, connect := range map[string]func(listener *testNode){
		"another authority": func(listener *testNode) {
			authority, _ := pki.GenerateAuthority()
			startNode(t, authority, "b").dialNode(listener)
		},
		"wrong name": func(listener *testNode) {
			startNode(t, testAuthority, "b").SetPeerAddresses(map[string]string{"c": listener.GetListenAddress()})
		},
		"revoked": func(listener *testNode) {
			startNode(t, testAuthority, "b").dialNode(listener)
			waitUntil(t, listener.isConnected)
			listener.SetAuthorizer(func(peer Peer) bool { return peer.Name != "b" })
		},
	} {
		listener := startNode(t, testAuthority, "a")
		connect(listener)
		waitUntil(t, func() bool { return listener.GetCounters().RejectedConnectionCount >= 4 })
		if listener.isConnected() {
			t.Errorf("%s: the peer is connected", name)
		}
	}
}

func TestQueueToABlockedPeerIsBounded(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, sender, receiver *testNode) {
		sender.dialNode(receiver)
		waitUntil(t, sender.isConnected)
		message := make([]byte, 64<<10)
		for sentBytes := 0; sender.Send("b", ProtocolRPC, ClassBulk, message); sentBytes += len(message) {
			if sentBytes > 4*maxQueueBytes {
				t.Fatalf("Send accepted %d bytes", sentBytes)
			}
		}
		if counters := sender.GetCounters(); counters.DroppedMessageCount != 1 || !sender.Send("b", ProtocolRPC, ClassUrgent, message) {
			t.Errorf("counters are %+v, expected 1 drop and an unaffected urgent class", counters)
		}
	})
}

func TestFullSocketNeitherBlocksTheLoopNorLosesBytes(t *testing.T) {
	const messageBytes, messageCount = 100_000, 200
	sender, receiver := startNode(t, testAuthority, "a"), startNode(t, testAuthority, "b")
	sender.dialNode(receiver)
	waitUntil(t, sender.isConnected)
	buildMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, messageBytes) }
	results := make(chan bool, 1)
	for index := range messageCount {
		sender.config.Loop.Post(func() { results <- sender.Send("b", ProtocolRPC, ClassBulk, buildMessage(index)) })
		if !receiveValue(t, results) {
			t.Fatalf("message %d was dropped", index)
		}
	}
	for index := range messageCount {
		if !bytes.Equal(receiveValue(t, receiver.messages), buildMessage(index)) {
			t.Fatalf("message %d has wrong content", index)
		}
	}
}

// writeToNode completes the TLS handshake as node b, and writes data.
func writeToNode(t *testing.T, listener *testNode, data []byte) *tls.Conn {
	config := issueIdentity(t, testAuthority, "b").BuildNodeTLSConfig(func(pki.Credential) error { return nil })
	stream, err := tls.Dial("tcp", listener.GetListenAddress(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stream.Close() })
	_, _ = stream.Write(data)
	return stream
}

func prependHello(data ...byte) []byte {
	return append(hello{minVersion: minGroundVersion, maxVersion: maxGroundVersion}.encodeBytes(), data...)
}

var malformedStreams = [][]byte{
	hello{maxVersion: modemVersion}.encodeBytes(),
	hello{minVersion: maxGroundVersion + 1, maxVersion: maxGroundVersion + 1}.encodeBytes(),
	{maxGroundVersion, byte(ClassCount), 0, 0, 0, 0, 0, 0, 0, 0},
	prependHello(byte(ProtocolRPC), 255, 255, 255, 255),
}

func TestMalformedStreamIsCounted(t *testing.T) {
	listener := startNode(t, testAuthority, "a")
	for index, data := range malformedStreams {
		writeToNode(t, listener, data)
		waitUntil(t, func() bool { return listener.GetCounters().RejectedConnectionCount == uint64(index+1) })
	}
}

func TestPeerOfAnEarlierReleaseIsListedUntilItIsUpgraded(t *testing.T) {
	listener := startNode(t, testAuthority, "a")
	writeToNode(t, listener, hello{minVersion: 2, maxVersion: 2}.encodeBytes())
	waitUntil(t, func() bool { return len(listener.ListIncompatiblePeers()) == 1 })
	if listener.isConnected() {
		t.Fatal("a peer of version 2 is connected")
	}
	startNode(t, testAuthority, listener.ListIncompatiblePeers()[0]).dialNode(listener)
	waitUntil(t, func() bool { return listener.isConnected() && len(listener.ListIncompatiblePeers()) == 0 })
}

func TestStationCannotSendALargeMessage(t *testing.T) {
	listener := startNode(t, testAuthority, "a")
	pair, _ := testAuthority.IssueCertificate("gs-1", fleet.RoleStation)
	station, _ := pki.ParseIdentity(testAuthority.Certificate, pair)
	stream, err := tls.Dial("tcp", listener.GetListenAddress(), station.BuildNodeTLSConfig(func(pki.Credential) error { return nil }))
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	_, _ = stream.Write(prependHello())
	_, _ = stream.Write(append(binary.BigEndian.AppendUint32([]byte{byte(ProtocolRPC)}, maxStationMessageBytes), make([]byte, maxStationMessageBytes)...))
	receiveValue(t, listener.messages)
	_, _ = stream.Write(binary.BigEndian.AppendUint32([]byte{byte(ProtocolRPC)}, maxStationMessageBytes+1))
	waitUntil(t, func() bool { return listener.GetCounters().RejectedConnectionCount == 1 })
}

func FuzzListenerClosesAnyEndedStream(f *testing.F) {
	for _, data := range malformedStreams {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := writeToNode(t, startNode(t, testAuthority, "a"), data)
		_ = stream.CloseWrite()
		waitUntil(t, func() bool {
			_, err := stream.Read(make([]byte, 64))
			return err != nil
		})
	})
}

func BenchmarkThroughput(b *testing.B) {
	for _, variant := range []struct {
		kind      PathKind
		byteCount int
	}{{PathUDP, 1500}, {PathTCP, 1500}, {PathUDP, 256 << 10}, {PathTCP, 256 << 10}} {
		b.Run(fmt.Sprintf("%s/%d", variant.kind, variant.byteCount), func(b *testing.B) {
			byteCount := variant.byteCount
			sender, receiver := startPair(b, variant.kind)
			message, window := make([]byte, byteCount), make(chan struct{}, 4<<20/byteCount)
			receiver.config.Loop.Post(func() { receiver.SetHandler(ProtocolRPC, func(Peer, []byte) { <-window }) })
			sender.dialNode(receiver)
			b.SetBytes(int64(byteCount))
			for b.Loop() {
				window <- struct{}{}
				sender.Send("b", ProtocolRPC, ClassBulk, message)
			}
		})
	}
}
