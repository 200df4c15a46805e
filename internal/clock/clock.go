// Package clock gives every node cluster time without trusting any one wall clock.
//
// Cluster time is the node's monotonic time plus an offset. It never decreases, and is never
// corrected: UTC is cluster time plus the registry's UTC offset, and a correction changes only that.
// On a control gateway it slews, at a bounded rate, toward the wall clocks of a majority of control
// gateways that agree within AgreementBound; without such a majority it holds over. Other nodes follow
// the control gateways' cluster time and never read a wall clock. A spacecraft gets it over the link
// (Onboard). They step back only if their sources have restarted with no clock that kept running.
//
// Now and the Get methods are safe for concurrent use; the rest runs on the loop.
package clock

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// AgreementBound is the largest difference between clocks that agree.
const AgreementBound = 100 * time.Millisecond

const (
	startupProbeInterval = 50 * time.Millisecond
	probeInterval        = time.Second
	sampleLifetime       = 5 * time.Second
	// maxQueueDelay bounds a sample's error, which is half of its round trip, beyond what the path makes unavoidable.
	maxQueueDelay = time.Second
	// The first probe may wait for a connection, so one sample is not enough.
	minSampleCount = 2
	maxSampleCount = 4
)

// Config describes a node's clock.
type Config struct {
	// Name is this node's name.
	Name    string
	Loop    loop.Loop
	Network transport.Network
	// ListSources returns the names of the control gateways. A station may list all gateways.
	ListSources func() []string
	// ListStations, if not nil, returns the names of the stations, whose clocks keep the time across a reboot.
	ListStations func() []string
	// ReadWallClock is nil on a station. It is read only while ListSources includes Name.
	ReadWallClock func() time.Time
	// ResumedTime, unless 0, is the time that the previous process's clock would read now.
	ResumedTime fleet.Time
	// StoredTime, unless 0, is a time that cluster time has reached before this start, even on another boot.
	StoredTime fleet.Time
	// GetUTCOffset returns the registry's. It is safe for concurrent use.
	GetUTCOffset func() time.Duration
	// CorrectUTCOffset asks the control group to commit another. A control gateway repeats the call until it has.
	CorrectUTCOffset func(time.Duration)
	// OnStepBack, if not nil, is called after Now has decreased.
	OnStepBack func(error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Status describes the clock's health.
type Status struct {
	IsSynchronized bool
	// IsHoldover says that the node has no reference, and keeps its last offset.
	IsHoldover bool
	// SkewedGateways lists the control gateways whose wall clock differs from
	// UTC by more than AgreementBound.
	SkewedGateways []Skew
	// DroppedMessageCount counts malformed, unauthorized and late messages.
	DroppedMessageCount uint64
}

// Skew is a gateway's wall clock minus UTC.
type Skew struct {
	Gateway string
	Offset  time.Duration
}

// Clock implements fleet.Clock on a gateway or a station.
type Clock struct {
	config         Config
	time           slewedTime
	samples        map[string][]sample
	timer          loop.Timer
	readyCallbacks []func()
	referencedAt   time.Duration
	// resumedOffset is Config.ResumedTime minus the monotonic time, or 0.
	resumedOffset time.Duration
	// startDeadline ends the wait for the last sources. It is 0 until a majority has answered.
	startDeadline time.Duration
	status        atomic.Pointer[Status]
	droppedCount  atomic.Uint64
	// intendedUTCOffset is the UTC offset of the last start of all control gateways. It counts only while their wall clocks confirm it.
	intendedUTCOffset  time.Duration
	isBehindWallClocks bool
	// isCorrecting says that intendedUTCOffset awaits its commit.
	isCorrecting atomic.Bool
}

// message is a probe or its reply. SentAt is the prober's monotonic time.
type message struct {
	IsReply               bool
	SentAt                time.Duration
	WallTime, ClusterTime fleet.Time
	// ResumedTime is 0 once there is a ClusterTime.
	ResumedTime fleet.Time  `cbor:",omitempty"`
	Stored      storedState `cbor:",omitzero"`
}

// storedState is a source's Config.StoredTime and UTC offset. Once it has cluster time, UTCOffset is the intended one.
type storedState struct {
	Time      fleet.Time
	UTCOffset time.Duration
}

// sample is one source's clocks minus the local monotonic time.
type sample struct {
	receivedAt, roundTrip                       time.Duration
	wallOffset, clusterOffset, resumedOffset    time.Duration
	hasWallTime, hasClusterTime, hasResumedTime bool
	stored                                      storedState
}

// New starts a clock, which handles transport.ProtocolClock.
func New(config Config) *Clock {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	clock := &Clock{config: config, time: slewedTime{loop: config.Loop}, samples: map[string][]sample{}}
	if config.ResumedTime != 0 {
		clock.resumedOffset = time.Duration(config.ResumedTime) - config.Loop.Now()
	}
	clock.status.Store(&Status{})
	config.Network.SetHandler(transport.ProtocolClock, clock.handleMessage)
	clock.timer = config.Loop.NewTimer(clock.probeSources)
	clock.timer.Reset(0)
	return clock
}

// Now implements fleet.Clock.
func (c *Clock) Now() fleet.Time { return c.time.readTime() }

// GetStatus returns the clock's health.
func (c *Clock) GetStatus() Status {
	status := *c.status.Load()
	status.DroppedMessageCount = c.droppedCount.Load()
	return status
}

// OnReady adds a callback that runs once on the loop, as soon as Now is not zero.
func (c *Clock) OnReady(callback func()) {
	if c.Now() != 0 {
		c.config.Loop.Post(callback)
		return
	}
	c.readyCallbacks = append(c.readyCallbacks, callback)
}

func (c *Clock) isSource() bool {
	return c.config.ReadWallClock != nil && slices.Contains(c.config.ListSources(), c.config.Name)
}

func (c *Clock) probeSources() {
	for _, name := range slices.Concat(c.config.ListSources(), c.listProbedStations()) {
		if name != c.config.Name {
			c.sendProbe(name)
		}
	}
	c.adjustTime()
	if c.Now() == 0 {
		c.timer.Reset(startupProbeInterval)
	} else {
		c.timer.Reset(probeInterval)
	}
}

func (c *Clock) sendProbe(to string) { c.sendMessage(to, message{SentAt: c.config.Loop.Now()}) }

func (c *Clock) sendMessage(to string, value message) {
	c.config.Network.Send(to, transport.ProtocolClock, transport.ClassUrgent, wire.Encode(value))
}

func (c *Clock) handleMessage(from transport.Peer, data []byte) {
	var received message
	if _, err := wire.Decode(data, &received); err != nil {
		c.droppedCount.Add(1)
		return
	}
	if received.IsReply {
		c.recordSample(from, received)
		return
	}
	reply := message{IsReply: true, SentAt: received.SentAt, ClusterTime: c.Now()}
	if c.isSource() {
		reply.WallTime, reply.Stored = fleet.FromTime(c.config.ReadWallClock()), c.getStoredState()
		if reply.ClusterTime == 0 && c.resumedOffset != 0 {
			reply.ResumedTime = fleet.Time(c.config.Loop.Now() + c.resumedOffset)
		}
	}
	c.sendMessage(from.Name, reply)
}

func (c *Clock) getStoredState() storedState {
	if c.Now() == 0 {
		return storedState{c.config.StoredTime, c.config.GetUTCOffset()}
	}
	return storedState{c.config.StoredTime, c.intendedUTCOffset}
}

func (c *Clock) recordSample(from transport.Peer, reply message) {
	now := c.config.Loop.Now()
	roundTrip := now - reply.SentAt
	isProbed := from.Role == fleet.RoleGateway && slices.Contains(c.config.ListSources(), from.Name) ||
		from.Role == fleet.RoleStation && slices.Contains(c.listProbedStations(), from.Name) && !slices.Contains(c.config.ListSources(), from.Name)
	if !isProbed || roundTrip < 0 || roundTrip > c.getPathRoundTrip(from.Name)+maxQueueDelay {
		c.droppedCount.Add(1)
		return
	}
	// Probes that waited in the same queue have the same bias, so only the first counts.
	if samples := c.samples[from.Name]; len(samples) > 0 && reply.SentAt < samples[len(samples)-1].receivedAt {
		return
	}
	midpoint := now - roundTrip/2
	latest := sample{
		receivedAt: now, roundTrip: roundTrip, stored: reply.Stored,
		wallOffset: time.Duration(reply.WallTime) - midpoint, hasWallTime: reply.WallTime > 0,
		clusterOffset: time.Duration(reply.ClusterTime) - midpoint, hasClusterTime: reply.ClusterTime > 0,
		resumedOffset: time.Duration(reply.ResumedTime) - midpoint, hasResumedTime: reply.ResumedTime > 0,
	}
	samples := slices.DeleteFunc(c.listFreshSamples(from.Name), func(old sample) bool { return old.hasClusterTime != latest.hasClusterTime })
	samples = append(samples, latest)
	c.samples[from.Name] = samples[max(0, len(samples)-maxSampleCount):]
	if len(samples) < minSampleCount {
		c.sendProbe(from.Name)
	}
	c.adjustTime()
}

func (c *Clock) getPathRoundTrip(source string) time.Duration {
	return transport.GetBaseRoundTrip(c.config.Network, source)
}

func (c *Clock) listFreshSamples(source string) []sample {
	now, lifetime := c.config.Loop.Now(), sampleLifetime+minSampleCount*c.getPathRoundTrip(source)
	c.samples[source] = slices.DeleteFunc(c.samples[source], func(old sample) bool { return now-old.receivedAt > lifetime })
	return c.samples[source]
}
