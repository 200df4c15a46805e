package cluster

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Network gives nodes hosts of their own, and delays the backhauls in place of the stations. Package ground implements it.
type Network interface {
	// GetAddress returns the address on which node listens.
	GetAddress(node string) netip.Addr
	// RunOnHost calls action on the calling goroutine, so that a process that it starts is on the host of node.
	RunOnHost(node string, action func() error) error
	// HasInitialOutage reports whether two nodes cannot connect while the cluster starts.
	HasInitialOutage(first, second string) bool
}

// loopback is the default Network. It delays nothing.
type loopback struct{}

func (loopback) GetAddress(string) netip.Addr                  { return netip.MustParseAddr(loopbackHost) }
func (loopback) RunOnHost(_ string, action func() error) error { return action() }
func (loopback) HasInitialOutage(_, _ string) bool             { return false }

// RunOnHost calls action so that the sockets that it opens reach the loopback ports of node.
func (c *Cluster) RunOnHost(node string, action func() error) error {
	return c.options.Network.RunOnHost(c.getHost(node), action)
}

// getHost returns the name by which the Network knows the host of node. A recorder shares that of its station.
func (c *Cluster) getHost(node string) string {
	if record := c.registry.GetRecorder(node); record != nil {
		return record.Stations[0]
	}
	return node
}

// hasInitialOutage reports whether any station or gateway, of any part, cannot reach a gateway while the cluster starts.
func (c *Cluster) hasInitialOutage() bool {
	hasOutage := func(name string) bool {
		return slices.ContainsFunc(c.registry.Gateways, func(gateway fleet.Gateway) bool { return c.options.Network.HasInitialOutage(name, gateway.Name) })
	}
	return slices.ContainsFunc(c.registry.Gateways, func(gateway fleet.Gateway) bool { return hasOutage(gateway.Name) }) ||
		slices.ContainsFunc(c.registry.Stations, func(station fleet.Station) bool { return hasOutage(station.Name) })
}
