package deterministic

import (
	"net/netip"
	"sync"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file runs package edge, WireGuard and TCP instead of the model. Their goroutines run between the
// scheduler's callbacks, on the clock of a synctest bubble. The Go runtime orders them, so such a run does not replay exactly.

// clockStep is the most by which the bubble's clock lags the scheduler's.
const clockStep = 2 * time.Millisecond

// clientKeepaliveInterval is the PersistentKeepalive of real clients.
const clientKeepaliveInterval = 25 * time.Second

// edgeGapTimeout is how long an edge may take to reset a connection whose acknowledged bytes a disk has lost. The model does so at once.
const edgeGapTimeout = 130 * time.Second

var gatewayKey = fleet.Key{1: 1}

// realEdges is the state of a run with Options.UsesRealEdge.
type realEdges struct {
	access  accessNetwork
	clients []*tunnel.LightClient
	hosts   map[netip.Addr]*tunnel.Host
	// payloadDevices has the spacecraft's end of each payload's interface.
	payloadDevices map[netip.Addr]tunnel.Device
	// openSockets has the sockets whose applications are running.
	openSockets map[*socket]bool

	mutex  sync.Mutex
	posted []func()
}

// postCallback runs callback on the scheduler's goroutine. Any goroutine may call it.
func (r *realEdges) postCallback(callback func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.posted = append(r.posted, callback)
}

// runPostedCallbacks returns once all other goroutines are blocked and have posted nothing more.
func (r *realEdges) runPostedCallbacks() {
	for synctest.Wait(); len(r.posted) > 0; synctest.Wait() {
		callback := r.posted[0]
		r.posted = r.posted[1:]
		callback()
	}
}

// sharedLoop lets any goroutine post to a virtual loop.
type sharedLoop struct {
	*loop.Virtual
	edges *realEdges
}

func (l sharedLoop) Post(callback func())       { l.edges.postCallback(func() { l.Virtual.Post(callback) }) }
func (l sharedLoop) PostAndRun(callback func()) { l.Post(callback) }

func (s *simulation) shareLoop(target *loop.Virtual) loop.Loop {
	if s.edges == nil {
		return target
	}
	return sharedLoop{target, s.edges}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// createHosts starts the IP stack of each device and payload.
func (s *simulation) createHosts() {
	r := &realEdges{hosts: map[netip.Addr]*tunnel.Host{}, payloadDevices: map[netip.Addr]tunnel.Device{}, openSockets: map[*socket]bool{}}
	s.edges = r
	for index := range s.seed.Records.Devices {
		record, key := &s.seed.Records.Devices[index], fleet.Key{1: 2, 2: byte(index), 3: byte(index >> 8)}
		record.PublicKey = pki.DerivePublicKey(key)
		client := requireValue(tunnel.NewLightClient(tunnel.ClientConfig{
			PrivateKey: key, ServerPublicKey: pki.DerivePublicKey(gatewayKey), Endpoint: buildEndpoint(gatewayAddress, index%len(s.gateways)),
			Socket: r.access.openSocket(buildEndpoint(clientAddress, index), func() bool { return true }),
			SelectNextEndpoint: func(unresponsive netip.AddrPort) netip.AddrPort {
				return buildEndpoint(gatewayAddress, int(unresponsive.Port())%len(s.gateways))
			},
		}))
		r.clients, r.hosts[record.Address] = append(r.clients, client), requireValue(tunnel.NewHost(client, record.Address))
	}
	for _, record := range s.seed.Records.Payloads {
		hostEnd, edgeEnd := tunnel.NewPipe(tunnel.MTU)
		r.hosts[record.Address], r.payloadDevices[record.Address] = requireValue(tunnel.NewHost(hostEnd, record.Address)), edgeEnd
	}
	for _, target := range r.hosts {
		go s.acceptConnections(requireValue(target.ListenTCP(defaultPort)))
		go s.acceptConnections(requireValue(target.ListenTCP(shortLifetimePort)))
	}
	loop.StartTicker(s.scheduler.NewLoop(), clientKeepaliveInterval, func() {
		for _, client := range r.clients {
			client.Send([][]byte{nil})
		}
	})
	loop.StartTicker(s.scheduler.NewLoop(), clockStep, func() { time.Sleep(clockStep) })
}

func (s *simulation) startGatewayEdge(started *process) {
	core := started.gateway
	server := requireValue(tunnel.NewServer(tunnel.ServerConfig{
		PrivateKey: gatewayKey, Registry: core.GetCurrentRegistry, Clock: core.Clock,
		Socket: s.edges.access.openSocket(buildEndpoint(gatewayAddress, started.node.index), started.isResponsive),
	}))
	config := edge.GatewayConfig{Config: s.buildEdgeConfig(started), Name: started.node.Name, Registry: core.GetCurrentRegistry, Tunnel: server}
	gateway := requireValue(edge.NewGateway(config))
	started.tunnel = server
	server.SetSessionHandler(gateway)
	server.SetReceiver(func(packets [][]byte) {
		packets = tunnel.ClonePackets(packets)
		config.Loop.Post(func() { gateway.ReceivePackets(packets) })
	})
}

func (s *simulation) buildEdgeConfig(started *process) edge.Config {
	edgeLoop := s.shareLoop(started.loop.NewChild())
	return edge.Config{Loop: edgeLoop, Service: started.shards.NewEdgeService(edgeLoop), Random: started.node.random.Rand, ReadWallClock: time.Now, Timing: edge.NewTiming()}
}

func (s *simulation) startSpacecraftEdge(started *process) {
	config := edge.SpacecraftConfig{Config: s.buildEdgeConfig(started), Payloads: map[netip.Addr]edge.Device{}}
	for _, payload := range s.seed.Records.Payloads {
		if int(payload.Spacecraft) == started.node.index+1 {
			config.Payloads[payload.Address] = processDevice{s.edges.payloadDevices[payload.Address], started}
		}
	}
	spacecraft := requireValue(edge.NewSpacecraft(config))
	for address, device := range config.Payloads {
		device.(processDevice).SetReceiver(func(packets [][]byte) {
			config.Loop.Post(func() { spacecraft.ReceivePackets(address, packets) })
		})
	}
}

// closeEdge does not wait, and accepts a nil receiver.
func (p *process) closeEdge() {
	if p != nil && p.tunnel != nil {
		go p.tunnel.Close()
	}
}

// closeEdges ends all goroutines, as the bubble requires.
func (s *simulation) closeEdges() {
	for _, member := range s.listNodes() {
		member.process.closeEdge()
	}
	for _, target := range s.edges.hosts {
		_ = target.Close()
	}
	for _, device := range s.edges.payloadDevices {
		_ = device.Close()
	}
	time.Sleep(time.Hour)
}

func (l sharedLoop) PostFrom(_ loop.Loop, callback func()) { l.Post(callback) }
