package cluster

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

// Part makes a Cluster one machine's part of a deployment that spans several machines.
// The cluster runs Gateways, and the stations and spacecraft of Options.Fleet.
// It is ready when the nodes of all parts are.
type Part struct {
	Deployment *deploy.Deployment
	Gateways   []string
	// StartTime is second 0 of the schedule, and is the same in every part.
	StartTime time.Time
}

// GenerateDeployment returns the deployment of a fleet whose gateways are at addresses. Each is a
// host:port for other nodes; the API and WireGuard use the next two ports.
func (f *Fleet) GenerateDeployment(addresses []string) (*deploy.Deployment, error) {
	if len(addresses) != f.GatewayCount {
		return nil, fmt.Errorf("got %d gateway addresses, expected %d, one for each gateway of the workload", len(addresses), f.GatewayCount)
	}
	// The recorders keep their ports, which lie above those that any part allocates.
	description, err := f.buildDescription(portRange{Base: maxPort}, loopback{})
	if err != nil {
		return nil, err
	}
	for index, address := range addresses {
		host, portText, _ := net.SplitHostPort(address)
		port, _ := strconv.Atoi(portText)
		if maxFirstPort := math.MaxUint16 + 1 - portsPerGateway; host == "" || port < 1 || port > maxFirstPort {
			return nil, fmt.Errorf("gateway address is %q, expected host:port with a port from 1 to %d", address, maxFirstPort)
		}
		gateway := &description.Gateways[index]
		gateway.NodeAddress = address
		gateway.APIAddress, gateway.WireGuardAddress = net.JoinHostPort(host, strconv.Itoa(port+1)), net.JoinHostPort(host, strconv.Itoa(port+2))
	}
	return deploy.Generate(description)
}

// isLocalNode reports whether this cluster runs the named node.
func (c *Cluster) isLocalNode(name string) bool {
	part, source := c.options.Part, c.state.Fleet
	return part == nil || slices.Contains(part.Gateways, name) || slices.Contains(source.Stations, name) ||
		slices.ContainsFunc(source.Spacecraft, func(spacecraft deploy.Spacecraft) bool { return spacecraft.Name == name })
}
