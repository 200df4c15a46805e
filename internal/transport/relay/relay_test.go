package relay

import (
	"encoding/binary"
	"encoding/hex"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const hopDelay = 300 * time.Millisecond

var roles = map[string]fleet.Role{"s1": fleet.RoleStation, "s2": fleet.RoleStation, "g1": fleet.RoleGateway, "g2": fleet.RoleGateway, "g3": fleet.RoleGateway}

// flow is the numbered messages from one node to another.
type flow struct {
	sentCount, lastNumber uint64
	mayHaveGap            bool
}

// fixture has every node exchange numbered messages with every gateway.
type fixture struct {
	*loop.Scheduler
	t        *testing.T
	memory   *transport.Memory
	networks map[string]*Network
	flows    map[string]*flow
	isDown   map[string]bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Scheduler: loop.NewScheduler(1), t: t, networks: map[string]*Network{}, flows: map[string]*flow{}, isDown: map[string]bool{}}
	f.memory = transport.NewMemory(f.Scheduler)
	f.memory.GetConditions = func(from, to transport.Peer) transport.Conditions {
		return transport.Conditions{Delay: hopDelay, IsDown: f.isDown[from.Name+to.Name] || f.isDown[to.Name+from.Name]}
	}
	names := []string{"g1", "g2", "g3", "s1", "s2"}
	for _, name := range names {
		nodeLoop := f.NewLoop()
		network := New(nodeLoop, f.memory.AddNode(transport.Peer{Name: name, Role: roles[name]}, nodeLoop), transport.Peer{Name: name, Role: roles[name]}, 1)
		f.networks[name] = network
		network.OnDisconnect(func(peer transport.Peer) { f.flows[peer.Name+name].mayHaveGap = true })
		network.SetHandler(transport.ProtocolBackhaul, func(from transport.Peer, message []byte) {
			received, number := f.flows[from.Name+name], binary.BigEndian.Uint64(message)
			if from.Role != roles[from.Name] || number <= received.lastNumber || number > received.lastNumber+1 && !received.mayHaveGap {
				t.Fatalf("%s received message %d from %v after %d", name, number, from, received.lastNumber)
			}
			received.lastNumber, received.mayHaveGap = number, false
		})
		for _, other := range names {
			sent := &flow{}
			f.flows[name+other] = sent
			loop.StartTicker(nodeLoop, 50*time.Millisecond, func() {
				if (roles[other] == fleet.RoleGateway || roles[name] == fleet.RoleGateway) && network.Send(other, transport.ProtocolBackhaul, transport.ClassBulk, binary.BigEndian.AppendUint64(nil, sent.sentCount+1)) {
					sent.sentCount++
				}
			})
		}
	}
	f.RunFor(time.Second)
	return f
}

// requireTraffic checks that s1 and g1 exchange messages through relay, within timeout.
func (f *fixture) requireTraffic(relay string, timeout time.Duration) {
	f.t.Helper()
	f.RunFor(timeout)
	for _, ends := range [][2]string{{"s1", "g1"}, {"g1", "s1"}} {
		checked := f.flows[ends[0]+ends[1]]
		sentCount := checked.sentCount
		f.RunFor(time.Second)
		if path := f.networks[ends[0]].GetPath(ends[1]); checked.lastNumber <= sentCount || !path.IsConnected || path.Relay != relay || relay != "" && path.RoundTrip < 4*hopDelay {
			f.t.Fatalf("%v: flow is %+v and path %+v, expected traffic through %q", ends, checked, path, relay)
		}
	}
}

func TestStationFindsARelayAndReturnsToTheDirectPath(t *testing.T) {
	f := newFixture(t)
	f.isDown["s1g1"] = true
	f.requireTraffic("g2", 2500*time.Millisecond)
	f.isDown["g1g2"] = true
	f.requireTraffic("g3", 12*time.Second)
	f.isDown["g1g2"] = false
	f.memory.RemoveNode("g3")
	f.requireTraffic("g2", 3*time.Second)
	f.isDown["s1g1"] = false
	f.requireTraffic("", time.Second)
}

func TestLossAtTheRelayIsReportedAsADisconnect(t *testing.T) {
	f := newFixture(t)
	f.isDown["s1g1"] = true
	f.requireTraffic("g2", 5*time.Second)
	f.isDown["g1g2"] = true
	f.RunFor(100 * time.Millisecond)
	f.isDown["g1g2"] = false
	f.requireTraffic("g2", 5*time.Second)
}

func TestHeaderFormatIsStable(t *testing.T) {
	const expected = "01a7" + "0101" + "02626731" + "0407" + "0505" + "0602" + "0709" + "0803"
	head := header{Kind: kindProbe, To: "g1", CircuitID: 7, Protocol: transport.ProtocolBackhaul, Class: transport.ClassBulk, Sequence: 9, SentAt: 3}
	if encoded := hex.EncodeToString(wire.Encode(head)); encoded != expected {
		t.Errorf("header is %s, expected %s", encoded, expected)
	}
}

func FuzzStationSpeaksOnlyInItsOwnName(f *testing.F) {
	for _, head := range []header{{From: "s2"}, {To: "g1", From: "s2"}, {To: "s2", From: "g1"}} {
		probe := head
		probe.Kind, probe.Path, head.Sequence, head.Protocol = kindProbe, &transport.Path{}, 1, transport.ProtocolRPC
		f.Add(wire.Encode(probe), wire.Encode(head))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		cluster := newFixture(t)
		cluster.isDown["s1g1"], cluster.isDown["s2g1"], cluster.isDown["s2g2"], cluster.isDown["s1s2"] = true, true, true, true
		for name, network := range cluster.networks {
			network.SetHandler(transport.ProtocolBackhaul, func(transport.Peer, []byte) {})
			network.SetHandler(transport.ProtocolRPC, func(from transport.Peer, _ []byte) {
				if from != (transport.Peer{Name: "s1", Role: fleet.RoleStation}) || roles[name] != fleet.RoleGateway {
					t.Errorf("%s received a message of s1 from %v", name, from)
				}
			})
		}
		for _, message := range [][]byte{first, second} {
			for _, relay := range []string{"g2", "g3"} {
				cluster.networks["s1"].inner.Send(relay, transport.ProtocolRelay, transport.ClassUrgent, message)
			}
		}
		cluster.RunFor(2 * time.Second)
	})
}

// startAnnouncements makes each gateway call the others. It returns the time at which the second of two gateways last heard the first.
func (f *fixture) startAnnouncements() map[string]time.Duration {
	heardAt, gateways := map[string]time.Duration{}, []string{"g1", "g2", "g3"}
	for _, name := range gateways {
		network := f.networks[name]
		network.SetHandler(transport.ProtocolRPC, func(from transport.Peer, _ []byte) {
			if heardAt[from.Name+name] = f.Now(); from.Role != fleet.RoleGateway {
				f.t.Fatalf("%s received an announcement from %v", name, from)
			}
		})
		loop.StartTicker(network.loop, 100*time.Millisecond, func() {
			for _, other := range gateways {
				if other != name {
					network.Send(other, transport.ProtocolRPC, transport.ClassUrgent)
				}
			}
		})
	}
	return heardAt
}

func TestGatewaysWithoutAPathAreRelayedUntilItReturns(t *testing.T) {
	f := newFixture(t)
	heardAt := f.startAnnouncements()
	for _, relay := range []string{"g2", ""} {
		f.isDown["g1g3"] = relay != ""
		f.RunFor(4 * time.Second)
		for _, ends := range [][2]string{{"g1", "g3"}, {"g3", "g1"}} {
			if silence, path := f.Now()-heardAt[ends[0]+ends[1]], f.networks[ends[0]].GetPath(ends[1]); silence > hopDelay || path.Relay != relay {
				t.Fatalf("%v: the silence is %v and the path %+v, expected announcements through %q", ends, silence, path, relay)
			}
		}
	}
}

func TestSilentConnectionIsClosedOnlyIfItsGatewayRuns(t *testing.T) {
	f, closeCount := newFixture(t), 0
	f.startAnnouncements()
	f.networks["g1"].CloseConnection = func(string) { closeCount++ }
	for _, name := range []string{"g1", "g3"} {
		paused := f.networks[name].loop.(*loop.Virtual)
		paused.Pause()
		f.RunFor(8 * time.Second)
		paused.Resume()
		if f.RunFor(8 * time.Second); closeCount != 0 {
			t.Fatalf("a pause of %s closed a connection", name)
		}
	}
	f.memory.Route = func(from, to transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
		return 0, from.Name+to.Name != "g3g1"
	}
	if f.RunFor(8 * time.Second); closeCount == 0 {
		t.Error("the connection that drops g3's messages is still open")
	}
}

type unconnectedPeerNetwork struct {
	transport.Network
	peer string
}

func (n unconnectedPeerNetwork) GetPath(peer string) transport.Path {
	path := n.Network.GetPath(peer)
	path.IsReleaseUnknown = peer == n.peer
	return path
}

func TestRelayedGatewayDoesNotTakeTheReleaseOfItsRelay(t *testing.T) {
	f := newFixture(t)
	f.startAnnouncements()
	f.isDown["g1g3"], f.networks["g1"].inner = true, unconnectedPeerNetwork{f.networks["g1"].inner, "g3"}
	f.RunFor(4 * time.Second)
	if path := f.networks["g1"].GetPath("g3"); path.Relay != "g2" || !path.IsReleaseUnknown {
		t.Errorf("the path is %+v, expected an unknown release through g2", path)
	}
}
