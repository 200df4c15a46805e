package cluster

import (
	"fmt"
	"io"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/connect"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/payload"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// Forward hands a TCP port of DemoCustomer's payload on Spacecraft to the server at Destination, a host:port.
type Forward struct {
	Spacecraft  string
	Port        uint16
	Destination string
}

// GetPayloadDirectory returns the directory of a simulated payload's files.
func (c *Cluster) GetPayloadDirectory(payloadName string) string {
	return c.joinPath("payloads", payloadName)
}

// GetPayloadHost returns the IP stack of a simulated payload, or nil if there is none.
func (c *Cluster) GetPayloadHost(payloadName string) *tunnel.Host {
	stored, _ := c.payloadHosts.Load(payloadName)
	host, _ := stored.(*tunnel.Host)
	return host
}

func (c *Cluster) resolveForwards() error {
	c.forwards = map[string]map[uint16]string{}
	for _, forward := range c.options.Forwards {
		name := deploy.FormatPayloadName(DemoCustomer, forward.Spacecraft)
		switch {
		case c.registry.GetPayloadByName(name) == nil:
			return fmt.Errorf("cannot forward a port of %q: the fleet has no such spacecraft", forward.Spacecraft)
		case c.forwards[name][forward.Port] != "":
			return fmt.Errorf("%s:%d is forwarded twice", forward.Spacecraft, forward.Port)
		case c.forwards[name] == nil:
			c.forwards[name] = map[uint16]string{}
		}
		c.forwards[name][forward.Port] = forward.Destination
	}
	return nil
}

func (c *Cluster) startPayloads() error {
	for _, record := range c.registry.Payloads {
		if c.options.TUNNames[record.Name] == "" && c.isLocalNode(c.registry.GetSpacecraft(record.Spacecraft).Name) {
			if err := c.startPayload(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) startPayload(record fleet.Payload) error {
	attach := c.options.AttachPayload
	if attach == nil {
		attach = c.startSimulatedPayload
	}
	device := tunnel.DialSocket(c.getPayloadSocket(&record))
	c.closers = append(c.closers, device)
	closer, err := attach(record, device)
	if err != nil {
		return fmt.Errorf("start payload %s: %w", record.Name, err)
	}
	c.closers = append(c.closers, closer)
	return nil
}

func (c *Cluster) startSimulatedPayload(record fleet.Payload, device *tunnel.Socket) (io.Closer, error) {
	started, err := payload.Start(payload.Config{
		Device: device, Address: record.Address, Directory: c.GetPayloadDirectory(record.Name), Forwards: c.forwards[record.Name],
	})
	if err != nil {
		return nil, err
	}
	c.payloadHosts.Store(record.Name, started.GetHost())
	if c.forwards[record.Name][protocol.Port] != "" {
		return started, nil
	}
	c.closers = append(c.closers, started)
	return c.startFileAgent(started.GetHost(), c.GetPayloadDirectory(record.Name))
}

// proxyDrainTimeout is short, because a stop may follow faults that keep the gateways from answering.
const proxyDrainTimeout = 2 * time.Second

func (c *Cluster) startSOCKSProxy() error {
	if !c.hasDemoEngineer() {
		return nil
	}
	deployment := c.state.Deployment
	session, err := connect.Start(connect.Config{
		DrainTimeout: proxyDrainTimeout,
		Profile:      deployment.BuildProfile(deployment.Credentials[DemoEngineer][socksDeviceIndex]),
		SOCKSAddress: c.state.Ports.getAddress(socksPortIndex),
	})
	if err != nil {
		return fmt.Errorf("start the SOCKS proxy: %w", err)
	}
	c.proxy = session
	return nil
}
