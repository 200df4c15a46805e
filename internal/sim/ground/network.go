// Package ground emulates the ground network of a workload between the real sockets of unmodified nodes.
//
// Each gateway and station is a host: a network namespace whose TUN device leads to this package. The calling
// process is one more host, for the engineers, the operator and the radios. Packets of the operator are relayed
// unimpaired, and a veth pair joins each station to the radios. A Network is safe for concurrent use.
package ground

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const mtu = 1500

// Config describes a Network.
type Config struct {
	Gateways, Stations []string
	// Part, if set, limits the network to one machine's hosts: one of Gateways, or Stations.
	Part  *Part
	Paths workload.Network
	// BackhaulDelayMS is the delay of a station's path while no row of Paths matches it.
	BackhaulDelayMS float64
	// ReadClock returns the workload's time in seconds.
	ReadClock func() float64
}

// Network is a running ground network.
type Network struct {
	config          Config
	part            partIndex
	trunks          map[partIndex]*trunk
	maxHold         time.Duration // How long a trunk may hold a packet. It is 0 without a Part.
	poller          *rawio.Poller // Nil without a Part.
	addressByName   map[string]netip.Addr
	nameByAddress   map[netip.Addr]string
	hostByName      map[string]*host // The calling process is workload.Engineers.
	shapers         [][2]*shaper     // By row of Config.Paths and direction.
	isUnimpaired    atomic.Bool
	lostCount       atomic.Int64
	overflowedCount atomic.Int64
	packetCount     atomic.Int64
	trunkDropCount  atomic.Int64
	workers         sync.WaitGroup
}

// host is one network namespace, and the packets on their way to it.
type host struct {
	*namespace
	arrivals *delayQueue
	// sentBytes counts the host's packets on impaired paths, except those that met a full queue.
	sentBytes atomic.Int64
}

// IsIsolated reports whether the process is in an unused network namespace, as Start requires. See RunIsolated.
func IsIsolated() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(entry net.Interface) bool { return entry.Flags&net.FlagUp != 0 })
}

// Start creates the hosts. A process can start one Network in its life. The caller must call Close.
func Start(config Config) (*Network, error) {
	if !IsIsolated() {
		return nil, errors.New("a ground network needs a process with a network namespace of its own, as passvpn-bench starts")
	}
	n := newNetwork(config)
	if err := n.createHosts(); err != nil {
		n.Close()
		return nil, fmt.Errorf("create the ground network: %w", err)
	}
	if config.Part != nil {
		n.startPolling()
		return n, nil
	}
	for _, host := range n.hostByName {
		n.workers.Go(func() { n.relayPackets(host.device) })
		n.workers.Go(func() { writePackets(host.arrivals, host.device) })
	}
	return n, nil
}

func newNetwork(config Config) *Network {
	n := &Network{
		config: config, trunks: map[partIndex]*trunk{},
		addressByName: map[string]netip.Addr{}, nameByAddress: map[netip.Addr]string{}, hostByName: map[string]*host{},
	}
	for index := range config.Paths {
		n.shapers = append(n.shapers, [2]*shaper{newShaper(&config.Paths[index], uint64(2*index)), newShaper(&config.Paths[index], uint64(2*index+1))})
	}
	if config.Part != nil {
		n.part, n.maxHold = partIndex(config.Part.Index), min(max(config.Part.MinDelay, minBatchInterval), maxBatchInterval)
	}
	for index, name := range slices.Concat(config.Gateways, config.Stations) {
		address := n.part.getAddress(firstNodeOffset + index)
		if config.Part != nil && index < len(config.Gateways) {
			address = GetGatewayPartAddress(index)
		}
		n.addressByName[name], n.nameByAddress[address] = address, name
	}
	return n
}

func (n *Network) createHosts() error {
	isPolled, newQueue := n.config.Part != nil, newTimedQueue
	if isPolled {
		newQueue = newPolledQueue
	}
	own, err := configureOwnNamespace(n.part, isPolled)
	if err != nil {
		return err
	}
	n.hostByName[workload.Engineers] = &host{namespace: own, arrivals: newQueue()}
	for name, address := range n.addressByName {
		if findPart(address) != n.part {
			continue
		}
		created, err := createNamespace(address, isPolled)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		n.hostByName[name] = &host{namespace: created, arrivals: newQueue()}
		if workload.IsGateway(name) {
			continue
		}
		if err := connectRadio(own, created, n.part.getAddress(radioOffset), address); err != nil {
			return fmt.Errorf("connect %s to the radios: %w", name, err)
		}
	}
	if !isPolled {
		return nil
	}
	poller, err := rawio.NewPoller()
	if err != nil {
		return err
	}
	n.poller = poller
	return n.inheritTrunks()
}

// Close stops relaying. A host's namespace ends with its last process.
func (n *Network) Close() {
	if n.poller != nil { // Its tasks use the descriptors without a lock.
		n.poller.Close()
		n.workers.Wait()
	}
	for _, host := range n.hostByName {
		host.arrivals.close()
		host.close()
	}
	for _, trunk := range n.trunks {
		trunk.connection.Close()
	}
	n.workers.Wait()
}

// GetAddress returns the address of a gateway or station. Any other node has the address that stations reach unimpaired.
func (n *Network) GetAddress(node string) netip.Addr {
	if address, isFound := n.addressByName[node]; isFound {
		return address
	}
	return n.part.getAddress(radioOffset)
}

// GetEngineerRange returns the source addresses that the calling process must use for engineers.
func (n *Network) GetEngineerRange() netip.Prefix { return n.part.getEngineerRange() }

// RunOnHost calls action on the calling goroutine. The sockets and processes that it creates belong to the host of node.
func (n *Network) RunOnHost(node string, action func() error) error {
	if host := n.hostByName[node]; host != nil {
		return host.runInside(action)
	}
	return action()
}

// HasInitialOutage reports whether the path between two nodes loses every packet until after second 0.
func (n *Network) HasInitialOutage(first, second string) bool {
	return n.config.Paths.FindPath(first, second, 0, 0).IsOutage()
}

// GetSentBytes returns the size of the packets with which station has used its paths, until EndImpairment.
func (n *Network) GetSentBytes(station string) int64 { return n.hostByName[station].sentBytes.Load() }

// EndImpairment makes every path perfect from now on.
func (n *Network) EndImpairment() { n.isUnimpaired.Store(true) }

// Counters count IP packets from Start until EndImpairment.
type Counters struct {
	// PacketCount packets were sent. Of these, a path's loss took LostCount, and its full queue OverflowedCount.
	PacketCount, LostCount, OverflowedCount int64
	// UnreadCount further packets were dropped by the kernel, because the relay did not keep up.
	UnreadCount int64
	// TrunkDropCount further packets exceeded the capacity of the real network to another part.
	TrunkDropCount int64
}

// ReadCounters returns the counters so far.
func (n *Network) ReadCounters() (Counters, error) {
	counters := Counters{PacketCount: n.packetCount.Load(), LostCount: n.lostCount.Load(), OverflowedCount: n.overflowedCount.Load()}
	counters.TrunkDropCount = n.trunkDropCount.Load()
	for name, host := range n.hostByName {
		count, err := host.countUnreadPackets()
		if err != nil {
			return counters, fmt.Errorf("read the interface statistics of %s: %w", name, err)
		}
		counters.UnreadCount += count
	}
	return counters, nil
}
