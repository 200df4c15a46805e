package history

// Header holds the format version and the workload's scenario.
type Header struct {
	Version         int     `json:"version"`
	Duration        float64 `json:"duration_s"`
	GatewayCount    int     `json:"gateways"`
	BackhaulDelayMS float64 `json:"backhaul_delay_ms"`
	QueueLimitBytes int64   `json:"queue_limit_bytes"`
}

// Contact is one row of the plan.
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
)

// Priorities of traffic, highest first.
const (
	PriorityExpedited = "expedited"
	PriorityNormal    = "normal"
	PriorityBulk      = "bulk"
)

// PullRequestBytes is the size of the request that a pull sends up.
const PullRequestBytes = 64

// Traffic is one row of offered traffic.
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
}

// UplinkBytes returns the number of bytes that the row's client sends.
func (t *Traffic) UplinkBytes() int64 {
	if t.Kind == KindPull {
		return PullRequestBytes
	}
	return t.Bytes
}

// Fault actions, as docs/benchmark.md defines them.
const (
	ActionKill               = "kill"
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
