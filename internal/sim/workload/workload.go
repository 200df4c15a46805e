// Package workload reads a workload directory: a fleet's contact plan, radio
// conditions, ground network, traffic and faults. Times are seconds from the workload's start.
// A Workload is immutable after Load.
package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Workload is the content of a workload directory. Rows are in file order.
type Workload struct {
	Scenario
	Contacts []Contact
	Radio    []Radio
	Traffic  []Traffic
	Faults   []Fault
	Network  Network
	Phases   []Phase
}

// Scenario is scenario.json. A QueueLimitBytes of 0 means the product's default.
type Scenario struct {
	Duration        float64 `json:"duration_s"`
	GatewayCount    int     `json:"gateways"`
	BackhaulDelayMS float64 `json:"backhaul_delay_ms"`
	QueueLimitBytes int64   `json:"queue_limit_bytes"`
	// RecorderLimitBytes, if not 0, gives each station a recorder with that much disk.
	RecorderLimitBytes int64 `json:"recorder_limit_bytes,omitempty"`
	// HasEarlierContact gives each spacecraft with a contact a short pass before second 0.
	HasEarlierContact bool `json:"has_earlier_contact,omitempty"`
}

// Contact is one row of the plan. Adjacent rows of one link are one pass with a rate change.
type Contact struct {
	Station     string  `json:"station"`
	Spacecraft  string  `json:"spacecraft"`
	Start       float64 `json:"start_s"`
	End         float64 `json:"end_s"`
	UplinkBPS   int64   `json:"uplink_bps"`
	DownlinkBPS int64   `json:"downlink_bps"`
}

// Radio gives the real conditions of one link for an interval. A Loss of 1 is loss of carrier.
type Radio struct {
	Station     string  `json:"station"`
	Spacecraft  string  `json:"spacecraft"`
	Start       float64 `json:"start_s"`
	End         float64 `json:"end_s"`
	DelayMS     float64 `json:"delay_ms"`
	Loss        float64 `json:"loss"`
	BurstFrames float64 `json:"burst_frames"`
}

// Kinds of traffic.
const (
	KindPush     = "push"
	KindCommand  = "command"
	KindPull     = "pull"
	KindDatagram = "datagram"
	KindFile     = "file"
)

// Traffic is one row of offered traffic. Priority is the name of a fleet.Priority.
type Traffic struct {
	Start      float64 `json:"start_s"`
	Customer   string  `json:"customer"`
	Engineer   string  `json:"engineer"`
	Spacecraft string  `json:"spacecraft"`
	Kind       string  `json:"kind"`
	Bytes      int64   `json:"bytes"`
	RateBPS    int64   `json:"rate_bps"`
	Priority   string  `json:"priority"`
	Lifetime   float64 `json:"lifetime_s"`
	// WriteBytes, if not 0, is the size of each write of a paced row.
	WriteBytes int64 `json:"write_bytes,omitempty"`
}

// Fault is one row of the fault schedule. Action is in lower case; whoever runs the faults validates it.
type Fault struct {
	At       float64 `json:"at_s"`
	Action   string  `json:"action"`
	Target   string  `json:"target"`
	Duration float64 `json:"duration_s"`
	Value    float64 `json:"value"`
}

// Phase is an interval for which the report gives separate figures.
type Phase struct {
	Name  string  `json:"name"`
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
}

// ToDuration converts a workload's seconds, to the nearest microsecond.
func ToDuration(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1e6)) * time.Microsecond
}

// ListGateways returns the gateways' names: gateway-1 and onward.
func (s Scenario) ListGateways() []string {
	names := make([]string, s.GatewayCount)
	for index := range names {
		names[index] = fmt.Sprintf("gateway-%d", index+1)
	}
	return names
}

const recorderSuffix = "-recorder"

// FormatRecorderName returns the name of the recorder of station.
func FormatRecorderName(station string) string { return station + recorderSuffix }

// findStation returns the station whose recorder is called name, or else name.
func findStation(name string) string { return strings.TrimSuffix(name, recorderSuffix) }

// ListRecorders returns the recorder of each station, if the workload has recorders.
func (w *Workload) ListRecorders() (recorders []string) {
	if w.RecorderLimitBytes > 0 {
		stations, _ := w.ListNodes()
		for _, station := range stations {
			recorders = append(recorders, FormatRecorderName(station))
		}
	}
	return recorders
}

// ListNodes returns the sorted names of all stations and spacecraft in any file.
func (w *Workload) ListNodes() (stations, spacecraft []string) {
	isStation, isSpacecraft := map[string]bool{}, map[string]bool{}
	for _, row := range w.Contacts {
		isStation[row.Station], isSpacecraft[row.Spacecraft] = true, true
	}
	for _, row := range w.Radio {
		isStation[row.Station], isSpacecraft[row.Spacecraft] = true, true
	}
	for _, row := range w.Traffic {
		isSpacecraft[row.Spacecraft] = true
	}
	for _, row := range w.Faults {
		switch {
		case isStation[row.Target] || isSpacecraft[row.Target]:
		case strings.HasPrefix(row.Target, "gs-"):
			isStation[findStation(row.Target)] = true
		case strings.HasPrefix(row.Target, "sat-"):
			isSpacecraft[row.Target] = true
		}
	}
	return slices.Sorted(maps.Keys(isStation)), slices.Sorted(maps.Keys(isSpacecraft))
}
