package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

// addPathRows shows the busiest path of each peer. The JSON output has all.
func addPathRows(output *session.Table, paths []api.NodePath) {
	paths = slices.SortedStableFunc(slices.Values(paths), func(a, b api.NodePath) int {
		return cmp.Or(cmp.Compare(a.Peer, b.Peer), cmp.Compare(b.FromPeer.RateBPS, a.FromPeer.RateBPS))
	})
	if len(paths) > 0 {
		output.AddRow()
		output.AddRow("NODE", "GATEWAY", "TRANSPORT", "ROUND TRIP", "TO NODE", "FROM NODE")
	}
	for _, path := range slices.CompactFunc(paths, func(a, b api.NodePath) bool { return a.Peer == b.Peer }) {
		output.AddRow(path.Peer, path.Gateway, formatTransport(path.Path), formatRoundTrip(path.Path), formatDirection(path.ToPeer), formatDirection(path.FromPeer))
	}
}

func formatBackhaul(path *api.Path) string {
	if path == nil {
		return ""
	}
	return fmt.Sprintf("%s, %s, downlink %s", formatTransport(*path), formatRoundTrip(*path), formatDirection(path.FromPeer))
}

func formatTransport(path api.Path) string {
	return path.Transport + session.SelectText(path.Relay != "", " through "+path.Relay, "")
}

func formatRoundTrip(path api.Path) string { return fmt.Sprintf("%.1f ms", 1000*path.RoundTripSeconds) }

func formatDirection(direction api.PathDirection) string {
	return fmt.Sprintf("%s %s, %.2f%% loss", session.SelectText(direction.IsSaturated, "full at", "peak"), session.FormatRate(direction.RateBPS), 100*direction.Loss)
}
