package gateway

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/statusapi"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// listPaths returns this gateway's paths to the connected gateways, stations and recorders, by name.
func (c *Core) listPaths() map[string]transport.Path {
	paths, registry := map[string]transport.Path{}, c.Control.GetRegistry()
	for _, gateway := range registry.Gateways {
		paths[gateway.Name] = c.config.Network.GetPath(gateway.Name)
	}
	for _, station := range registry.Stations {
		paths[station.Name] = c.config.Network.GetPath(station.Name)
	}
	for _, recorder := range registry.Recorders {
		paths[recorder.Name] = c.config.Network.GetPath(recorder.Name)
	}
	maps.DeleteFunc(paths, func(name string, path transport.Path) bool { return name == c.config.Name || !path.IsConnected })
	return paths
}

// listRoundTrips returns the minimum round trip of each direct path, by peer and then by gateway.
func (r routeReports) listRoundTrips() map[string]map[string]time.Duration {
	roundTrips := map[string]map[string]time.Duration{}
	for gateway, report := range r {
		for peer, path := range report.Paths {
			if path.Relay != "" {
				continue
			}
			if roundTrips[peer] == nil {
				roundTrips[peer] = map[string]time.Duration{}
			}
			roundTrips[peer][gateway] = max(path.MinRoundTrip, 1)
		}
	}
	return roundTrips
}

func (c *Core) describePaths(status *api.Status, reports routeReports) {
	var tcpPeers []string
	for _, gateway := range slices.Sorted(maps.Keys(reports)) {
		for _, peer := range slices.Sorted(maps.Keys(reports[gateway].Paths)) {
			path := reports[gateway].Paths[peer]
			status.Paths = append(status.Paths, api.NodePath{Gateway: gateway, Peer: peer, Path: statusapi.ConvertPath(shard.SummarizePath(path))})
			if path.Relay != "" && gateway < peer && c.Control.GetRegistry().GetGateway(peer) != nil {
				addProblem(status, api.SeverityWarning, "gateway_unreachable", "repair the network between them", "%s reaches %s only through %s", gateway, peer, path.Relay)
			}
			if c.describePassLimits(status, gateway, peer, shard.SummarizePath(path)); path.Kind == transport.PathTCP {
				tcpPeers = append(tcpPeers, peer)
			}
		}
	}
	if slices.Sort(tcpPeers); len(tcpPeers) > 0 {
		addProblem(status, api.SeverityWarning, "udp_blocked", "allow UDP to the gateways' node port, unless disable_udp is set on purpose",
			"connections with %s use TCP, which does not fill a long or lossy path", strings.Join(slices.Compact(tcpPeers), ", "))
	}
}

// describePassLimits names each pass in progress whose radio is faster than the full path between its station and gateway.
func (c *Core) describePassLimits(status *api.Status, gateway, station string, path passlog.Backhaul) {
	now := c.Clock.Now()
	for _, contact := range c.Control.GetPlan().ListStationContacts(station, now, now) {
		checkDirection := func(name string, direction passlog.BackhaulDirection, radioBPS uint64) {
			if direction.IsSaturated && direction.RateBPS < radioBPS {
				addProblem(status, api.SeverityWarning, "backhaul_limited", "give the station a faster or less congested network",
					"the backhaul between %s and %s limits the %s of %s to %.1f of %.1f Mbit/s",
					station, gateway, name, contact.Spacecraft, float64(direction.RateBPS)/1e6, float64(radioBPS)/1e6)
			}
		}
		checkDirection("uplink", path.Uplink, contact.GetRate(now).UplinkBPS)
		checkDirection("downlink", path.Downlink, contact.GetRate(now).DownlinkBPS)
	}
}
