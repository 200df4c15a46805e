package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/sendqueue"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const completionPollInterval = 5 * time.Millisecond

// Server runs an edge in real time, on a loop of its own, and owns its devices. It is safe for concurrent use.
type Server struct {
	Loop    *loop.Real
	edge    *Edge
	devices []tunnel.Device
	// output is nil on a spacecraft.
	output *sendqueue.Queue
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
		Timing: cmp.Or(config.Timing, timeouts.NewTiming()),
	}
	return s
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
			if edge.Stop(); s.output != nil {
				s.output.Flush()
			}
			stopLoop()
		})
		running.Wait()
		return s.closeDevices()
	})
}

func (s *Server) closeDevices() (err error) {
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
