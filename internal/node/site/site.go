// Package site starts what the nodes of a ground site share: stations and recorders
// follow the registry, take cluster time from the gateways, and renew their leases.
package site

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/node/renewal"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// GenerationFileName is an optional file beside certificate_file, with controlplane.FollowerConfig.RestoredGeneration.
// It is not a setting, because a station of an earlier release refuses an unknown one.
const GenerationFileName = "restored_generation.json"

// ListGateways returns the sorted names of the peers that are not in radios.
func ListGateways(config *node.Config, radios []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(config.Peers)), func(name string) bool { return slices.Contains(radios, name) })
}

// StartServices starts to follow the gateways. The node dials its configured peers, the registered gateways and its recorder,
// except those that were removed. The caller must call FlushView on the follower after the loop has stopped.
func StartServices(runtime *node.Runtime, config *node.Config, radios []string) (*controlplane.Follower, *clock.Clock, error) {
	view := vfs.FilePath(filepath.Join(config.DataDirectory, "view"))
	if err := node.FindUnknownFormats(map[string]error{"view": controlplane.CheckStoredView(view), "lease": renewal.CheckStoredLease(config.DataDirectory)}); err != nil {
		return nil, nil, err
	}
	var restoredGeneration uint64
	if err := node.ReadJSONFile(filepath.Join(filepath.Dir(config.CertificateFile), GenerationFileName), &restoredGeneration); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	follower := controlplane.NewFollower(controlplane.FollowerConfig{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger,
		Store: view, MarkStore: vfs.FilePath(filepath.Join(config.DataDirectory, "mark")),
		Gateways: ListGateways(config, radios), RestoredGeneration: restoredGeneration,
	})
	followPeers := func() {
		registry, addresses := follower.GetRegistry(), map[string]string{}
		isRemoved := func(name string) bool { return follower.IsRemoved(name) && !slices.Contains(radios, name) }
		for _, gateway := range registry.Gateways {
			addresses[gateway.Name] = gateway.NodeAddress
		}
		if recorder := registry.GetStationRecorder(config.Name); recorder != nil {
			addresses[recorder.Name] = recorder.Address
		}
		maps.Copy(addresses, config.Peers)
		maps.DeleteFunc(addresses, func(name, _ string) bool { return isRemoved(name) })
		runtime.Transport.SetPeerAddresses(addresses)
		runtime.Transport.SetAuthorizer(func(peer transport.Peer) bool { return !isRemoved(peer.Name) })
	}
	follower.OnChange(followPeers)
	followPeers()
	clusterClock := clock.New(clock.Config{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger, ListSources: follower.ListSources, GetUTCOffset: follower.GetUTCOffset,
	})
	renewal.StartOnRuntime(runtime, config.DataDirectory, clusterClock, renewal.Config{Control: follower})
	return follower, clusterClock, nil
}
