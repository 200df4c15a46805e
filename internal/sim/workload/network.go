package workload

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// The groups that an end of a Path can name.
const (
	Gateways  = "gateways"
	Engineers = "engineers"
)

// Path gives the conditions of the ground network between A and B for an interval, each way.
// A Loss of 1 is an outage, and a RateBPS of 0 is unlimited.
type Path struct {
	A       string  `json:"a"`
	B       string  `json:"b"`
	Start   float64 `json:"start_s"`
	End     float64 `json:"end_s"`
	DelayMS float64 `json:"delay_ms"`
	Loss    float64 `json:"loss"`
	RateBPS int64   `json:"rate_bps"`
	// BurstPackets is the mean number of consecutive lost packets. Up to 1, losses are independent.
	BurstPackets float64 `json:"burst_packets,omitempty"`
}

// IsGateway reports whether name is that of a gateway.
func IsGateway(name string) bool { return strings.HasPrefix(name, "gateway-") }

func matchesEnd(end, name string) bool { return end == name || end == Gateways && IsGateway(name) }

// IsForward reports whether source matches A and destination matches B. Each is a node's name or Engineers.
func (p *Path) IsForward(source, destination string) bool {
	return matchesEnd(p.A, source) && matchesEnd(p.B, destination)
}

// HasEnds reports whether the path matches first and second, in either order.
func (p *Path) HasEnds(first, second string) bool {
	return p.IsForward(first, second) || p.IsForward(second, first)
}

// IsActiveAt reports whether the path applies at seconds. All earlier times have the conditions of second 0.
func (p *Path) IsActiveAt(seconds float64) bool {
	return p.Start <= max(seconds, 0) && max(seconds, 0) < p.End
}

// IsOutage reports whether the path loses every packet.
func (p *Path) IsOutage() bool { return p.Loss >= 1 }

// Network holds the rows of network.csv.
type Network []Path

// FindPath returns the conditions between first and second at seconds: the last matching row, or else
// a lossless path, which has backhaulDelayMS if an end is a station.
func (n Network) FindPath(first, second string, seconds, backhaulDelayMS float64) *Path {
	for index := len(n) - 1; index >= 0; index-- {
		if path := &n[index]; path.IsActiveAt(seconds) && path.HasEnds(first, second) {
			return path
		}
	}
	if isStation := func(name string) bool { return name != Engineers && !IsGateway(name) }; isStation(first) || isStation(second) {
		return &Path{DelayMS: backhaulDelayMS}
	}
	return &Path{}
}

// FindMinDelayMS returns the shortest delay of any path of the ground network until Duration. Outages have none.
func (w *Workload) FindMinDelayMS() float64 {
	stations, _ := w.ListNodes()
	gateways, minDelayMS := w.ListGateways(), float64(maxDelayMS)
	for index, gateway := range gateways {
		for _, peer := range slices.Concat(gateways[:index], stations, []string{Engineers}) {
			matching, changeTimes := Network{}, []float64{0}
			for _, path := range w.Network {
				if path.HasEnds(gateway, peer) {
					matching, changeTimes = append(matching, path), append(changeTimes, path.Start, path.End)
				}
			}
			for _, seconds := range changeTimes {
				if path := matching.FindPath(gateway, peer, seconds, w.BackhaulDelayMS); seconds < w.Duration && !path.IsOutage() {
					minDelayMS = min(minDelayMS, path.DelayMS)
				}
			}
		}
	}
	return minDelayMS
}

// readNetwork needs the other files, which define the stations.
func (w *Workload) readNetwork(input io.Reader) error {
	stations, _ := w.ListNodes()
	gatewayEnds := append(w.ListGateways(), Gateways)
	ends := slices.Concat(gatewayEnds, stations, []string{Engineers})
	columns := append(listColumns("a", "b", "start_s", "end_s", "delay_ms", "loss", "rate_bps"), table.Column{Name: "burst_packets", IsOptional: true})
	return table.ReadStrictRows(input, columns, func(row *table.Row) error {
		path := Path{
			A: row.GetText("a"), B: row.GetText("b"), Start: row.GetFloat("start_s"), End: row.GetFloat("end_s"),
			DelayMS: row.GetFloat("delay_ms"), Loss: row.GetFloat("loss"), RateBPS: int64(row.GetUint("rate_bps")),
		}
		if row.HasValue("burst_packets") {
			path.BurstPackets = row.GetFloat("burst_packets")
		}
		w.Network = append(w.Network, path)
		for _, end := range []string{path.A, path.B} {
			if !slices.Contains(ends, end) {
				return fmt.Errorf("an end of the path is %q, expected a gateway or station of the workload, %s or %s", end, Gateways, Engineers)
			}
		}
		if !slices.Contains(gatewayEnds, path.A) && !slices.Contains(gatewayEnds, path.B) {
			return fmt.Errorf("%s and %s exchange no packets: expected a gateway at one end", path.A, path.B)
		}
		return cmp.Or(
			checkInterval(path.Start, path.End), checkRange("delay_ms", path.DelayMS, 0, maxDelayMS),
			checkRange("loss", path.Loss, 0, 1), checkRange("burst_packets", path.BurstPackets, 0, 1e6),
		)
	})
}
