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

// GatewayServer runs a GatewayGroup in real time, with a Server for each partition. It is safe for concurrent use.
type GatewayServer struct{ Partitions []*Server }

// ServeGateway starts a gateway's edge on server, with as many partitions as that has. config.Tunnel defaults to server.
func ServeGateway(custody Custody, server *tunnel.Server, config GatewayConfig) (*GatewayServer, error) {
	s, output := &GatewayServer{}, cmp.Or(config.Tunnel, Tunnel(server))
	var configs []GatewayConfig
	for range server.CountPartitions() {
		next := config
		partition := newServer(&next.Config, custody)
		partition.output = sendqueue.New(partition.Loop, output.Send)
		next.Tunnel = queuedTunnel{output, partition.output}
		s.Partitions, configs = append(s.Partitions, partition), append(configs, next)
	}
	group, err := NewGatewayGroup(configs...)
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	s.Partitions[len(configs)-1].devices = []tunnel.Device{server}
	for index, partition := range s.Partitions {
		partition.startLoop(group.Partitions[index].Edge)
	}
	server.SetSessionHandler(group)
	server.SetReceiver(func(packets [][]byte) {
		isBehind := server.GetBacklogAge() > maxSharedBacklogAge
		group.SplitPackets(packets, func(index int, packets [][]byte) {
			partition, gateway := s.Partitions[index], group.Partitions[index]
			if !isBehind {
				partition.Loop.RunOnCaller(func() { gateway.ReceivePackets(packets) })
				return
			}
			partition.Loop.RunAlone(func() {
				gateway.ReceivePackets(packets)
				partition.output.Flush()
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

// GetCounters sums Edge.GetCounters over the partitions. It fails if ctx ends first.
func (s *GatewayServer) GetCounters(ctx context.Context) (Counters, error) {
	sum := Counters{Totals: map[string]uint64{}}
	for _, partition := range s.Partitions {
		counters, err := partition.GetCounters(ctx)
		if err != nil {
			return Counters{}, err
		}
		sum.OpenConnections, sum.BufferedBytes = sum.OpenConnections+counters.OpenConnections, sum.BufferedBytes+counters.BufferedBytes
		sum.Totals[deviceDropsName] = 0 // Each partition has the whole tunnel's count.
		for name, count := range counters.Totals {
			sum.Totals[name] += count
		}
	}
	return sum, nil
}

// StopDialling is Server.StopDialling for all partitions.
func (s *GatewayServer) StopDialling(ctx context.Context) {
	var stopping sync.WaitGroup
	for _, partition := range s.Partitions {
		stopping.Go(func() { partition.StopDialling(ctx) })
	}
	stopping.Wait()
}

// Close stops the partitions in order, so that each still handles the notices that the first has forwarded. The last closes the tunnel.
func (s *GatewayServer) Close() (err error) {
	for _, partition := range s.Partitions {
		err = errors.Join(err, partition.Close())
	}
	return err
}
