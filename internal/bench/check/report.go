package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// The values of Violation.Promise.
const (
	PromiseP1       = "P1"
	PromiseP2       = "P2"
	PromiseP3       = "P3"
	PromiseP4       = "P4"
	PromiseP5       = "P5"
	PromiseOutcome  = "true_outcome"
	PromiseRefusal  = "wrongful_refusal"
	PromiseSYNOrder = "syn_order"
)

// Infinite stands for an infinite number of seconds, which JSON cannot express.
const Infinite = 1e9

const (
	// maxListedCount bounds the listed violations of each promise, and the listed reasons for invalidity.
	maxListedCount = 100
	// worstCount bounds the measurements listed for each figure.
	worstCount = 10
)

// Report is the content of report.json. docs/internals/benchmark.md defines each figure.
// A nil figure had nothing to measure. Times are in seconds.
type Report struct {
	// IsValid says that the run counts: it has no violation and no invalid reason.
	IsValid         bool           `json:"valid"`
	InvalidReasons  []string       `json:"invalid_reasons"`
	Violations      []Violation    `json:"violations"`
	ViolationCounts map[string]int `json:"violation_counts"`

	UplinkYield           Yield    `json:"uplink_yield"`
	DownlinkYield         Yield    `json:"downlink_yield"`
	CommandDelayP99       *float64 `json:"command_delay_p99_s"`
	LiveCommandDelayP99   *float64 `json:"live_command_delay_p99_s"`
	UplinkIdleMax         float64  `json:"uplink_idle_max_s"`
	HandoverStallMax      float64  `json:"handover_stall_max_s"`
	FailoverStallMax      float64  `json:"failover_stall_max_s"`
	LateForwardingMax     float64  `json:"late_forwarding_max_s"`
	LateFrameCount        int64    `json:"late_frame_count"`
	RejectedFrameCount    int64    `json:"rejected_frame_count"`
	SaveLatencyP99        *float64 `json:"save_latency_p99_s"`
	ConnectionResetCount  int      `json:"connection_reset_count"`
	DatagramDeliveryRatio *float64 `json:"datagram_delivery_ratio"`
	GatewayRSSMaxBytes    *int64   `json:"gateway_rss_max_bytes"`
	GatewayCPUPerGB       *float64 `json:"gateway_cpu_s_per_gb"`
	Ingest                *Ingest  `json:"ingest"`

	DownlinkRadioYield    *float64 `json:"downlink_radio_yield"`
	DownlinkFlowYield     *float64 `json:"downlink_flow_yield"`
	BackhaulUtilization   *float64 `json:"backhaul_utilization"`
	ExpeditedFileDelayP99 *float64 `json:"expedited_file_delay_p99_s"`
	FileAgeP90            *float64 `json:"file_age_p90_s"`

	AnswerDelayMax           float64 `json:"answer_delay_max_s"`
	OverloadRefusalCount     int64   `json:"overload_refusal_count"`
	RefusalsWithinShareCount int64   `json:"refusals_within_share_count"`
	// The next four need phases.csv.
	GoodputRatioMin   *float64 `json:"goodput_ratio_min"`
	LatencyRecovery   *float64 `json:"latency_recovery_s"`
	LeaderChangeCount *int     `json:"leader_change_count"`
	Phases            []Phase  `json:"phases,omitempty"`

	Network history.Packets `json:"network"`
	Totals  Totals          `json:"totals"`
	// Worst lists the worst measurements behind each figure, worst first.
	Worst     map[string][]Measurement `json:"worst"`
	Failovers []Failover               `json:"failovers,omitempty"`
	Handovers []Handover               `json:"handovers,omitempty"`
	Passes    []Pass                   `json:"passes,omitempty"`
}

// Violation is one broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// Yield summarizes the scored passes of one direction.
type Yield struct {
	Mean      *float64 `json:"mean"`
	Worst     *float64 `json:"worst"`
	PassCount int      `json:"pass_count"`
}

// Totals describes the size of a run. Byte counts and CPU time leave out the drain.
type Totals struct {
	RowCount                 int            `json:"row_count"`
	RefusedRowCount          int            `json:"refused_row_count"`
	OutcomeCounts            map[string]int `json:"outcome_counts"`
	SavedBytes               int64          `json:"saved_bytes"`
	UplinkBytes              int64          `json:"uplink_bytes"`
	DownlinkBytes            int64          `json:"downlink_bytes"`
	GatewayCPUSeconds        float64        `json:"gateway_cpu_s"`
	GatewayRSSWithDrainBytes int64          `json:"gateway_rss_with_drain_bytes"`
}

// Measurement is one value of a figure, with its start time and what it was measured on.
type Measurement struct {
	Value   float64 `json:"value"`
	Time    float64 `json:"at_s"`
	Subject string  `json:"subject,omitempty"`
}

// Pass is the detail of one spacecraft's overlapping or adjacent contacts.
type Pass struct {
	Spacecraft string        `json:"spacecraft"`
	Stations   []string      `json:"stations"`
	Start      float64       `json:"start_s"`
	End        float64       `json:"end_s"`
	Uplink     PassDirection `json:"uplink"`
	Downlink   PassDirection `json:"downlink"`
}

// PassDirection is one direction of a Pass.
type PassDirection struct {
	// Yield is DeliveredBytes / CapacityBytes, or nil if the pass is not scored.
	Yield          *float64 `json:"yield"`
	DeliveredBytes int64    `json:"delivered_bytes"`
	// CapacityBytes is the integral of the best link's rate x (1 - loss) / 8 over the backlog time.
	CapacityBytes  float64       `json:"capacity_bytes"`
	BacklogSeconds float64       `json:"backlog_s"`
	LongestStalls  []Measurement `json:"longest_stalls,omitempty"`
}

// Handover is the detail of one overlap of two stations.
type Handover struct {
	Spacecraft string  `json:"spacecraft"`
	From       string  `json:"from"`
	To         string  `json:"to"`
	Start      float64 `json:"start_s"`
	End        float64 `json:"end_s"`
	// TransmitStall is the longest time without data on the radio's uplink.
	TransmitStall Measurement `json:"transmit_stall"`
	// DeliveryStall is the longest time without new bytes at a payload, waits for retransmissions included.
	DeliveryStall Measurement `json:"delivery_stall"`
}

// Failover holds the longest halts after one gateway fault.
type Failover struct {
	history.Fault
	DeliveryStall        Measurement `json:"delivery_stall"`
	AcknowledgementStall Measurement `json:"acknowledgement_stall"`
	AcceptanceStall      Measurement `json:"acceptance_stall"`
}

func newReport() *Report {
	return &Report{
		IsValid:         true,
		InvalidReasons:  []string{},
		Violations:      []Violation{},
		ViolationCounts: map[string]int{},
		Totals:          Totals{OutcomeCounts: map[string]int{}},
		Worst:           map[string][]Measurement{},
	}
}

func (r *Report) addViolation(promise, format string, arguments ...any) {
	r.IsValid = false
	r.ViolationCounts[promise]++
	if r.ViolationCounts[promise] <= maxListedCount {
		r.Violations = append(r.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) addInvalidReason(format string, arguments ...any) {
	r.IsValid = false
	if len(r.InvalidReasons) < maxListedCount {
		r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(format, arguments...))
	}
}

// addExample lists one occurrence behind a figure that is a count or a ratio.
func (r *Report) addExample(figure string, time float64, subject string) {
	if len(r.Worst[figure]) < worstCount {
		r.Worst[figure] = append(r.Worst[figure], Measurement{Value: 1, Time: time, Subject: subject})
	}
}

// recordWorst lists the largest positive measurements under figure, and returns the largest value or 0.
func (r *Report) recordWorst(figure string, measurements ...Measurement) float64 {
	largest := selectLargest(measurements, worstCount)
	if len(largest) == 0 {
		return 0
	}
	r.Worst[figure] = largest
	return largest[0].Value
}

func measureInterval(window interval, subject string) Measurement {
	return Measurement{Value: min(window.getLength(), Infinite), Time: window.start, Subject: subject}
}

func (m *Measurement) keepLonger(window interval, subject string) {
	if window.getLength() > m.Value {
		*m = measureInterval(window, subject)
	}
}

func sortMeasurements(measurements []Measurement) {
	slices.SortStableFunc(measurements, func(a, b Measurement) int { return cmp.Compare(a.Value, b.Value) })
}

// selectLargest sorts measurements, and returns up to count positive ones, largest first.
func selectLargest(measurements []Measurement, count int) []Measurement {
	sortMeasurements(measurements)
	var largest []Measurement
	for _, measurement := range slices.Backward(measurements) {
		if len(largest) == count || measurement.Value <= 0 {
			break
		}
		largest = append(largest, measurement)
	}
	return largest
}

// findPercentile sorts measurements, and returns their nearest-rank percentile, or nil if there are none.
func findPercentile(measurements []Measurement, percent int) *float64 {
	if len(measurements) == 0 {
		return nil
	}
	sortMeasurements(measurements)
	return new(measurements[(len(measurements)*percent+99)/100-1].Value)
}
