package statusapi

import (
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
)

// ConvertPath returns the API's form of a measured path.
func ConvertPath(path passlog.Backhaul) api.Path {
	convertDirection := func(direction passlog.BackhaulDirection) api.PathDirection {
		return api.PathDirection{Loss: float64(direction.LossPPM) / 1e6, RateBPS: direction.RateBPS, IsSaturated: direction.IsSaturated}
	}
	return api.Path{
		Transport: path.Transport, Relay: path.Relay, RoundTripSeconds: path.RoundTrip.Seconds(),
		ToPeer: convertDirection(path.Uplink), FromPeer: convertDirection(path.Downlink),
	}
}

func addBackhaul(report *api.PassReport, record *passlog.PassRecord) {
	if record.Backhaul != (passlog.Backhaul{}) {
		report.Backhaul = new(ConvertPath(record.Backhaul))
	}
	if record.DownlinkLimitedFor > lockTolerance {
		message := fmt.Sprintf("the station's backhaul limited the downlink for %s", record.DownlinkLimitedFor.Round(time.Second))
		report.Shortfalls = append(report.Shortfalls, api.Shortfall{Cause: "backhaul_downlink", Message: message, IsFault: true})
	}
}

// addPathMetrics describes the paths of one gateway, because each gateway is scraped.
func addPathMetrics(set *metrics.Set, gateway string, paths []api.NodePath) {
	for _, path := range paths {
		if path.Gateway != gateway {
			continue
		}
		set.AddGauge("path_info", "The transport of the path to a peer, and the gateway that relays it.", 1, metrics.Labels{"peer": path.Peer, "transport": path.Transport, "relay": path.Relay})
		set.AddGauge("path_round_trip_seconds", "Smoothed round trip to a peer.", path.RoundTripSeconds, metrics.Labels{"peer": path.Peer})
		for name, direction := range map[string]api.PathDirection{"to_peer": path.ToPeer, "from_peer": path.FromPeer} {
			labels := metrics.Labels{"peer": path.Peer, "direction": name}
			set.AddGauge("path_loss_ratio", "Fraction of recent packets lost.", direction.Loss, labels)
			set.AddGauge("path_rate_bytes_per_second", "Highest recent delivery rate.", float64(direction.RateBPS)/8, labels)
			set.AddBool("path_saturated", "Whether messages wait for the path.", direction.IsSaturated, labels)
		}
	}
}
