package cluster

import (
	"cmp"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

// This file lets a local cluster's spacecraft take updates.

const socketPollInterval = 500 * time.Millisecond

// OpenUpdateSource is deploy.OpenUpdateSource for the directory of a running local cluster.
func OpenUpdateSource(directory string) (*deploy.UpdateSource, error) {
	var stored state
	var manifest Manifest
	if err := cmp.Or(node.ReadJSONFile(filepath.Join(directory, ManifestFile), &manifest), node.ReadJSONFile(filepath.Join(directory, "launcher.json"), &stored)); err != nil {
		return nil, err
	}
	source := &deploy.UpdateSource{Deployment: cmp.Or(stored.Deployment, &deploy.Deployment{}), NodesPath: filepath.Join(directory, "config")}
	if len(manifest.Nodes) > 0 && len(manifest.Nodes[0].Command) > 0 {
		source.InstalledPath = manifest.Nodes[0].Command[0]
	}
	source.SetDevice = func(config *spacecraft.Config, payload *spacecraft.PayloadConfig) {
		payload.TUNName, payload.SocketPath = "", filepath.Join(filepath.Dir(config.Simulation.ControlSocket), payload.Address.String())
	}
	return source, nil
}

// startAddedPayloads simulates each payload whose socket an updated configuration has created.
func (c *Cluster) startAddedPayloads(ctx context.Context) {
	isHandled := map[netip.Addr]bool{}
	for sleep.For(ctx, socketPollInterval) == nil {
		entries, _ := os.ReadDir(c.socketDirectory)
		for _, entry := range entries {
			address, err := netip.ParseAddr(entry.Name())
			if err != nil || isHandled[address] || c.registry.GetPayloadByAddress(address) != nil {
				continue
			}
			current, err := c.operator.GetFleet(ctx)
			isHandled[address] = err == nil
			if index := slices.IndexFunc(current.Payloads, func(payload api.Payload) bool { return payload.Address == address }); index >= 0 {
				if err := c.startPayload(fleet.Payload{Name: current.Payloads[index].Name, Address: address}); err != nil {
					c.options.Logger.Warn("cannot simulate an added payload", "error", err)
				}
			}
		}
	}
}
