// Package edge turns the TCP connections and datagrams of IP hosts into custody
// streams and datagrams, and back. The same code serves engineers' devices on a
// gateway (gateway.go, ownership.go) and payloads on a spacecraft (spacecraft.go).
//
// # Invariants
//
//   - A byte is acknowledged to its sender only once custody has saved it, and
//     freed from custody only once its receiver has acknowledged it.
//   - A cut direction ends with a RST, never a FIN.
//   - An unknown flow is reset only after custody has confirmed that it has no record of it.
//   - A payload accepts the connections of one engineer and priority in the order of their offers (package dialorder).
//   - A fenced or stopped edge sends nothing, so that its successor can rebuild the connections.
//
// # Concurrency
//
// An edge is a state machine on one loop, which owns its peers, connections and timers. It has no goroutine or lock,
// and takes its time and randomness from its Config, so the simulator replays it exactly. Each device or payload
// is a peer, and each of its connections a stream, whose steps follow the callback that has caused them.
// A gateway has several, which divide its devices (group.go). Server (server.go) runs an edge in real time. See journal/edge-loop.md.
package edge

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// Config is what every edge needs.
type Config struct {
	Loop loop.Loop
	// Service must call back on Loop.
	Service shard.EdgeService
	// Random also draws the key of the TCP sequence numbers, so it must be unpredictable outside a simulation.
	Random        *rand.Rand
	ReadWallClock func() time.Time
	Timing        *timeouts.Timing
}

// Edge is the part that Gateway and Spacecraft share. Their methods run on the loop, unless they say otherwise.
type Edge struct {
	lifetime.Scope
	service       shard.EdgeService
	random        *rand.Rand
	readWallClock func() time.Time
	timing        *timeouts.Timing
	side          side
	// limiter is nil on a spacecraft, and readClusterTime and receipts on a gateway.
	limiter         *overload.Limiter
	readClusterTime func() fleet.Time
	receipts        *receipt.Table

	interfaces                             []*netInterface
	lookupSlots, rebuildSlots, promptSlots lifetime.SlotPool
	// queuedStreams wait for their steps, from nextStreamIndex on. runSteps is posted while there are any.
	queuedStreams   []*stream
	nextStreamIndex int
	runSteps        func()
	// refusedSYNs wait for refuseSYNs.
	refusedSYNs []*tcp.Request

	counters                      [counterCount]uint64
	readAheadBytes, pendingFrames int
	// isStopping is set by StopDialling. completingCount counts the queued dials that have sent their last ACK.
	isStopping      bool
	completingCount int
}

// side is what differs between the ground and a spacecraft.
type side interface {
	// isAllowed reports whether a peer may exchange traffic with a remote address.
	isAllowed(peer, remote netip.Addr) bool
	// isDenied reports whether the grants of its account exclude a stream.
	isDenied(info *custody.StreamInfo) bool
	// mayTransmitTo reports whether a packet for a peer would be transmitted now.
	mayTransmitTo(peer netip.Addr) bool
	// runWhenTransmitting calls callback as soon as that holds, unless the peer ends first.
	runWhenTransmitting(p *peer, callback func())
	// isOnline reports whether a datagram can reach a peer. If not, requestSession returns how long to wait for that.
	isOnline(p *peer) bool
	requestSession(p *peer) (timeout time.Duration)
	// listPeers returns the peers in a reproducible order.
	listPeers() []*peer
}

type counter int

const (
	malformedPackets counter = iota
	forbiddenPackets
	suspendedPackets
	refusedConnections
	rebuiltConnections
	unknownFlowResets
	refusedDatagrams
	oversizeDatagrams
	expiredDatagrams
	undeliverableNotices
	adoptedDevices
	fencedDevices
	startedMoves
	pausedConnections
	receivedPackets
	receivedBatches
	counterCount
)

var counterNames = [counterCount]string{
	malformedPackets: "malformed_packets", forbiddenPackets: "forbidden_packets", suspendedPackets: "suspended_packets",
	refusedConnections: "refused_connections", rebuiltConnections: "rebuilt_connections", unknownFlowResets: "unknown_flow_resets",
	refusedDatagrams: "refused_datagrams", oversizeDatagrams: "oversize_datagrams", expiredDatagrams: "expired_datagrams",
	undeliverableNotices: "undeliverable_notices", adoptedDevices: "adopted_devices", fencedDevices: "fenced_devices",
	startedMoves: "offered_devices", pausedConnections: "paused_connections", receivedPackets: "received_packets", receivedBatches: "received_batches",
}

const deviceDropsName = "device_drops"

// Counters describes an edge's load and history.
type Counters struct {
	OpenConnections, BufferedBytes int64
	// Totals counts drops and other events by name. docs/internals/edge.md lists the names.
	Totals map[string]uint64
}

func newEdge(config Config, side side) (*Edge, error) {
	e := &Edge{
		Scope: lifetime.Scope{Loop: config.Loop}, service: config.Service, random: config.Random, readWallClock: config.ReadWallClock, timing: config.Timing, side: side,
		lookupSlots: lifetime.SlotPool{FreeCount: maxLookupCount}, rebuildSlots: lifetime.SlotPool{FreeCount: maxPacedRebuilds},
		promptSlots: lifetime.SlotPool{FreeCount: maxPromptRebuilds},
	}
	e.runSteps = func() {
		if e.runQueuedSteps(loop.SliceLength) {
			e.Loop.Post(e.runSteps)
		}
	}
	return e, config.Timing.Validate()
}

// getTime returns the loop's time. The zero time.Time is long before it.
func (e *Edge) getTime() time.Time { return time.Unix(0, 0).Add(e.Loop.Now()) }

func (e *Edge) queueStream(s *stream) {
	if e.queuedStreams = append(e.queuedStreams, s); len(e.queuedStreams) == 1 {
		e.Loop.Post(e.runSteps)
	}
}

func (e *Edge) runQueuedSteps(maxCount int) (hasMore bool) {
	for maxCount > 0 && e.nextStreamIndex < len(e.queuedStreams) {
		batch := e.queuedStreams[e.nextStreamIndex:]
		batch = batch[:min(len(batch), maxCount, prefetchCount)]
		prefetchStreams(batch)
		for _, s := range batch {
			s.runStep()
		}
		e.nextStreamIndex, maxCount = e.nextStreamIndex+len(batch), maxCount-len(batch)
	}
	if 2*e.nextStreamIndex >= len(e.queuedStreams) {
		e.queuedStreams, e.nextStreamIndex = slices.Delete(e.queuedStreams, 0, e.nextStreamIndex), 0
	}
	return len(e.queuedStreams) > 0
}

// GetCounters returns the current counters.
func (e *Edge) GetCounters() Counters {
	counters := Counters{BufferedBytes: int64(e.readAheadBytes), Totals: map[string]uint64{}}
	for index, name := range counterNames {
		counters.Totals[name] = e.counters[index]
	}
	for _, network := range e.interfaces {
		tcp := network.stack.GetCounters()
		counters.OpenConnections += tcp.OpenConnections
		counters.BufferedBytes += tcp.BufferedBytes
		counters.Totals[counterNames[malformedPackets]] += tcp.MalformedPackets
		counters.Totals["rejected_segments"] += tcp.RejectedSegments
		counters.Totals["overload_segments"] += tcp.BufferDrops + tcp.RequestDrops
		counters.Totals[deviceDropsName] += network.device.CountDrops()
	}
	return counters
}

// StopDialling lets no further handshake complete, so that Stop interrupts none.
// It reports whether those past their last ACK have left their queues.
func (e *Edge) StopDialling() (isFinished bool) {
	e.isStopping = true
	return e.completingCount == 0
}

// Stop passes custody the progress that is known, and drops all connections silently, leaving them for a successor to rebuild.
func (e *Edge) Stop() {
	e.runQueuedSteps(len(e.queuedStreams))
	e.EndLifetime()
	for _, p := range e.side.listPeers() {
		p.endPeer(errStopped)
	}
	for _, network := range e.interfaces {
		network.stack.Close()
	}
}
