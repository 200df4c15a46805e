package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/sendqueue"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	completionPollInterval = 5 * time.Millisecond
	// A reader that has been behind for longer only reads. A backlog of connections can be answered, and one in the socket cannot.
	maxSharedBacklogAge = 10 * time.Millisecond
	coresPerSender      = 4
)

// Server runs an edge in real time, on a loop of its own, and owns its devices. It is safe for concurrent use.
type Server struct {
	Loop    *loop.Real
	edge    *Edge
	devices []tunnel.Device
	// sender is nil on a spacecraft.
	sender *sendqueue.Sender
	// ctx ends with the loop.
	ctx       context.Context
	closeOnce func() error
}

// Custody is the node to which a Server's edge connects.
type Custody interface {
	NewEdgeService(edgeLoop loop.Loop) shard.EdgeService
}

// newServer completes config, but for a Timing that is set.
func newServer(config *Config, custody Custody) *Server {
	var seed [32]byte
	rand.Read(seed[:])
	s := &Server{Loop: loop.NewReal()}
	*config = Config{
		Loop: s.Loop, Service: custody.NewEdgeService(s.Loop), Random: mathrand.New(mathrand.NewChaCha8(seed)), ReadWallClock: time.Now,
		Timing: cmp.Or(config.Timing, NewTiming()),
	}
	return s
}

// ServeGateway starts a gateway's edge on server. config.Tunnel defaults to that.
func ServeGateway(custody Custody, server *tunnel.Server, config GatewayConfig) (*Server, error) {
	s := newServer(&config.Config, custody)
	output := queuedTunnel{Tunnel: cmp.Or(config.Tunnel, Tunnel(server))}
	output.sender = sendqueue.New(s.Loop, (runtime.GOMAXPROCS(0)+coresPerSender/2)/coresPerSender, output.Tunnel.Send)
	config.Tunnel, s.sender = output, output.sender
	gateway, err := NewGateway(config)
	if s.devices = []tunnel.Device{server}; err != nil {
		return nil, errors.Join(err, s.closeDevices())
	}
	s.startLoop(gateway.Edge)
	server.SetSessionHandler(gateway)
	server.SetReceiver(func(packets [][]byte) {
		if server.GetBacklogAge() <= maxSharedBacklogAge {
			s.Loop.RunOnCaller(func() { gateway.ReceivePackets(packets) })
			return
		}
		s.Loop.RunAlone(func() {
			gateway.ReceivePackets(packets)
			s.sender.Flush()
		})
	})
	return s, nil
}

// queuedTunnel sends through a sendqueue.Sender.
type queuedTunnel struct {
	Tunnel
	sender *sendqueue.Sender
}

func (t queuedTunnel) Send(packets [][]byte) { t.sender.Send(getDestination(packets[0]), packets) }

func (t queuedTunnel) Disconnect(address netip.Addr) {
	t.sender.Drain(address)
	t.Tunnel.Disconnect(address)
}

// ServeSpacecraft starts a spacecraft's edge on devices, which become config.Payloads.
func ServeSpacecraft(custody Custody, devices map[netip.Addr]tunnel.Device, config SpacecraftConfig) (*Server, error) {
	s := newServer(&config.Config, custody)
	config.Payloads = map[netip.Addr]Device{}
	for address, device := range devices {
		config.Payloads[address], s.devices = device, append(s.devices, device)
	}
	spacecraft, err := NewSpacecraft(config)
	if err != nil {
		return nil, errors.Join(err, s.closeDevices())
	}
	s.startLoop(spacecraft.Edge)
	for address, device := range devices {
		device.SetReceiver(s.receiveOnLoop(func(packets [][]byte) { spacecraft.ReceivePackets(address, packets) }))
	}
	return s, nil
}

func (s *Server) startLoop(edge *Edge) {
	ctx, stopLoop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Loop.Run(ctx) })
	_, _ = loop.Call(ctx, s.Loop, s.Loop.Now) // RunOnCaller needs a running loop.
	s.edge, s.ctx = edge, ctx
	s.closeOnce = sync.OnceValue(func() error {
		edge.service.Close()
		s.Loop.Post(func() {
			edge.Stop()
			stopLoop()
		})
		running.Wait()
		return s.closeDevices()
	})
}

func (s *Server) closeDevices() (err error) {
	if s.sender != nil {
		s.sender.Close()
	}
	for _, device := range s.devices {
		err = errors.Join(err, device.Close())
	}
	return err
}

// receiveOnLoop returns a receiver that handles its packets on the reader's goroutine, so that none is copied, and a backlog stays in the socket.
func (s *Server) receiveOnLoop(receive func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) { s.Loop.RunOnCaller(func() { receive(packets) }) }
}

// GetCounters is Edge.GetCounters. It fails if ctx ends first.
func (s *Server) GetCounters(ctx context.Context) (Counters, error) {
	return loop.Call(ctx, s.Loop, s.edge.GetCounters)
}

// StopDialling waits until Edge.StopDialling is finished, or ctx has ended.
func (s *Server) StopDialling(ctx context.Context) {
	for {
		if isFinished, err := loop.Call(ctx, s.Loop, s.edge.StopDialling); isFinished || err != nil || sleep.For(ctx, completionPollInterval) != nil {
			return
		}
	}
}

// Close stops the edge, and closes its devices.
func (s *Server) Close() error { return s.closeOnce() }
