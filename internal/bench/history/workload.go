package history

import "github.com/kovarra-orbital/passvpn/internal/sim/workload"

// Header holds the format version and the workload's scenario. A QueueLimitBytes of 0 means the product's default.
type Header struct {
	Version           int     `json:"version"`
	Duration          float64 `json:"duration_s"`
	GatewayCount      int     `json:"gateways"`
	BackhaulDelayMS   float64 `json:"backhaul_delay_ms"`
	QueueLimitBytes   int64   `json:"queue_limit_bytes"`
	HasEarlierContact bool    `json:"has_earlier_contact,omitempty"`
	// RecorderLimitBytes is 0 without recorders.
	RecorderLimitBytes int64 `json:"recorder_limit_bytes,omitempty"`
	// HasBucket says that files go on from the inbox to a bucket.
	HasBucket bool `json:"has_bucket,omitempty"`
}

// The rows of a workload.
type (
	// Contact is one row of the plan.
	Contact = workload.Contact
	// Radio gives the real conditions of one link for an interval.
	Radio = workload.Radio
	// Path gives the conditions of the ground network between two ends for an interval.
	Path = workload.Path
	// Phase is an interval with figures of its own.
	Phase = workload.Phase
	// Traffic is one row of offered traffic.
	Traffic = workload.Traffic
)

// Kinds of traffic.
const (
	KindPush     = workload.KindPush
	KindCommand  = workload.KindCommand
	KindPull     = workload.KindPull
	KindDatagram = workload.KindDatagram
	KindFile     = workload.KindFile
)

// Priorities of traffic, highest first.
const (
	PriorityExpedited = "expedited"
	PriorityNormal    = "normal"
	PriorityBulk      = "bulk"
)

// PullRequestBytes is the size of the request that a pull sends up.
const PullRequestBytes = 64

// GetUplinkBytes returns the number of bytes that the client of row sends.
func GetUplinkBytes(row *Traffic) int64 {
	switch row.Kind {
	case KindPull:
		return PullRequestBytes
	case KindFile:
		return 0
	}
	return row.Bytes
}

// GetWriteBytes returns the size of each write of a paced row, or of each read of a paced pull.
func GetWriteBytes(row *Traffic) int64 {
	const writesPerSecond, maxDefaultBytes = 50, 64 << 10
	if row.WriteBytes > 0 {
		return row.WriteBytes
	}
	return min(max(row.RateBPS/8/writesPerSecond, 1), maxDefaultBytes)
}

// GetWriteDelay returns the seconds from the first write of a paced push to the one that starts at offset.
func GetWriteDelay(row *Traffic, offset int64) float64 {
	return 8 * float64(offset) / float64(row.RateBPS)
}

// GetSampleInterval returns the resolution of the counters of row. It is coarse for
// slow rows with write_bytes, so that the history does not grow with the number of their writes.
func GetSampleInterval(row *Traffic) float64 {
	const maxCoarseBPS, coarseInterval = 16_000, 1.0
	if row.Kind == KindPush && row.WriteBytes > 0 && row.RateBPS > 0 && row.RateBPS <= maxCoarseBPS {
		return coarseInterval
	}
	return SampleInterval
}

// Fault actions, as docs/internals/benchmark.md defines them.
const (
	ActionKill               = "kill"
	ActionPowerLoss          = "power_loss"
	ActionTerminate          = "terminate"
	ActionPayloadOff         = "payload_off"
	ActionPause              = "pause"
	ActionPartition          = "partition"
	ActionPartitionIn        = "partition_in"
	ActionPartitionOut       = "partition_out"
	ActionWipe               = "wipe"
	ActionOldDisk            = "old_disk"
	ActionTruncateDisk       = "truncate_disk"
	ActionFlipBits           = "flip_bits"
	ActionKillDuringRecovery = "kill_during_recovery"
	ActionClockSkew          = "clock_skew"
	ActionCancelContacts     = "cancel_contacts"
	// ActionFillDisk is applied from outside the runner, and then inserted into the history.
	ActionFillDisk = "fill_disk"
)

// Fault is a fault with the times at which it really held.
type Fault struct {
	Action string `json:"action"`
	Target string `json:"target"`
	// Start is taken just before the fault is applied.
	Start float64 `json:"start_s"`
	// End is taken just after it is undone: the process was started for the last
	// time or continued, or the partition was healed. It does not wait for readiness.
	End   float64 `json:"end_s"`
	Value float64 `json:"value,omitempty"`
}
