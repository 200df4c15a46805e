package edge

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/sendqueue"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// A reader that has been behind for longer only reads. A backlog of connections can be answered, and one in the socket cannot.
const maxSharedBacklogAge = 10 * time.Millisecond

// GatewayServer runs a GatewayGroup in real time, with a Server for each worker. It is safe for concurrent use.
type GatewayServer struct{ Workers []*Server }

// ServeGateway starts a gateway's edge on server, with as many workers as that has. config.Tunnel defaults to server.
func ServeGateway(custody Custody, server *tunnel.Server, config GatewayConfig) (*GatewayServer, error) {
	s, output := &GatewayServer{}, cmp.Or(config.Tunnel, Tunnel(server))
	var configs []GatewayConfig
	for range server.CountWorkers() {
		next := config
		worker := newServer(&next.Config, custody)
		worker.output = sendqueue.New(worker.Loop, output.Send)
		next.Tunnel = queuedTunnel{output, worker.output}
		s.Workers, configs = append(s.Workers, worker), append(configs, next)
	}
	group, err := NewGatewayGroup(configs...)
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	s.Workers[len(configs)-1].devices = []tunnel.Device{server}
	for index, worker := range s.Workers {
		worker.startLoop(group.Workers[index].Edge)
	}
	server.SetSessionHandler(group)
	server.SetReceiver(func(packets [][]byte) {
		isBehind := server.GetBacklogAge() > maxSharedBacklogAge
		group.SplitPackets(packets, func(index int, packets [][]byte) {
			worker, gateway := s.Workers[index], group.Workers[index]
			if !isBehind {
				worker.Loop.RunOnCaller(func() { gateway.ReceivePackets(packets) })
				return
			}
			worker.Loop.RunAlone(func() {
				gateway.ReceivePackets(packets)
				worker.output.Flush()
			})
		})
	})
	return s, nil
}

// queuedTunnel sends through a sendqueue.Queue.
type queuedTunnel struct {
	Tunnel
	queue *sendqueue.Queue
}

func (t queuedTunnel) Send(packets [][]byte) { t.queue.Send(getDestination(packets[0]), packets) }

func (t queuedTunnel) Disconnect(address netip.Addr) {
	t.queue.Flush()
	t.Tunnel.Disconnect(address)
}

// GetCounters sums Edge.GetCounters over the workers. It fails if ctx ends first.
func (s *GatewayServer) GetCounters(ctx context.Context) (Counters, error) {
	sum := Counters{Totals: map[string]uint64{}}
	for _, worker := range s.Workers {
		counters, err := worker.GetCounters(ctx)
		if err != nil {
			return Counters{}, err
		}
		sum.OpenConnections, sum.BufferedBytes = sum.OpenConnections+counters.OpenConnections, sum.BufferedBytes+counters.BufferedBytes
		sum.Totals[deviceDropsName] = 0 // Each worker has the whole tunnel's count.
		for name, count := range counters.Totals {
			sum.Totals[name] += count
		}
	}
	return sum, nil
}

// StopDialling is Server.StopDialling for all workers.
func (s *GatewayServer) StopDialling(ctx context.Context) {
	var stopping sync.WaitGroup
	for _, worker := range s.Workers {
		stopping.Go(func() { worker.StopDialling(ctx) })
	}
	stopping.Wait()
}

// Close stops the workers in order, so that each still handles the notices that the first has forwarded. The last closes the tunnel.
func (s *GatewayServer) Close() (err error) {
	for _, worker := range s.Workers {
		err = errors.Join(err, worker.Close())
	}
	return err
}
