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
//   - A fenced or closed edge sends nothing, so that its successor can rebuild the connections.
//
// # Concurrency
//
// Each device or payload is a peer, whose context ends all of its goroutines.
// An established connection has one only while it delivers bytes (pump.go). Callbacks from
// packet devices, tcp and the node's loop never block. No mutex of this
// package is held while calling tcp.
package edge

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// Edge is the running edge of one node.
type Edge struct {
	// records is nil on a gateway.
	records shard.RecordStore
	service shard.Service
	policy  policy
	// limiter is nil on a spacecraft.
	limiter                   *overload.Limiter
	ctx                       context.Context
	cancel                    context.CancelFunc
	workers                   taskGroup
	steps                     *stepQueue
	stopSteps                 func()
	interfaces                []*netInterface
	lookupSlots, rebuildSlots *semaphore.Weighted

	counters         [counterCount]atomic.Uint64
	readAheadBytes   atomic.Int64
	pendingDatagrams atomic.Int64
	// isStopping is set by StopDialling. completingCount counts the queued dials that have sent their last ACK.
	isStopping      atomic.Bool
	completingCount atomic.Int64
}

// policy holds what differs between the ground and a spacecraft.
type policy struct {
	// isAllowed reports whether a peer may exchange traffic with a remote address.
	isAllowed func(peer, remote netip.Addr) bool
	// waitForTransmission, if set, blocks until a packet for a peer would be transmitted. It returns false if the peer ends first.
	waitForTransmission func(*peer) bool
	// waitForSession, if set, is waitForTransmission that also returns false if the peer is offline.
	waitForSession func(*peer) bool
	// awaitsResetConfirmation keeps a connection's record in custody until the peer has confirmed its RST.
	awaitsResetConfirmation bool
	// getTime, if set, answers the queries to fleet.TimeAddress.
	getTime func() fleet.Time
	// trickleInterval, if not 0, enables hold-back.
	trickleInterval time.Duration
	// After the prefix of a cut stream, the RST waits until the peer has sent
	// nothing for lingerTimeout, but for no longer than maxLinger.
	lingerTimeout, maxLinger time.Duration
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
	counterCount
)

var counterNames = [counterCount]string{
	malformedPackets: "malformed_packets", forbiddenPackets: "forbidden_packets", suspendedPackets: "suspended_packets",
	refusedConnections: "refused_connections", rebuiltConnections: "rebuilt_connections", unknownFlowResets: "unknown_flow_resets",
	refusedDatagrams: "refused_datagrams", oversizeDatagrams: "oversize_datagrams", expiredDatagrams: "expired_datagrams",
	undeliverableNotices: "undeliverable_notices", adoptedDevices: "adopted_devices", fencedDevices: "fenced_devices",
	startedMoves: "offered_devices", pausedConnections: "paused_connections",
}

// Counters describes an edge's load and history.
type Counters struct {
	OpenConnections, BufferedBytes int64
	// Totals counts drops and other events by name. docs/edge.md lists the names.
	Totals map[string]uint64
}

func newEdge(service shard.Service, policy policy) *Edge {
	ctx, cancel := context.WithCancel(context.Background())
	steps, stopSteps := startStepQueue()
	return &Edge{
		service: service, policy: policy, ctx: ctx, cancel: cancel, steps: steps, stopSteps: stopSteps,
		lookupSlots: semaphore.NewWeighted(maxLookupCount), rebuildSlots: semaphore.NewWeighted(maxPacedRebuilds),
	}
}

// GetCounters returns the current counters.
func (e *Edge) GetCounters() Counters {
	counters := Counters{BufferedBytes: e.readAheadBytes.Load(), Totals: map[string]uint64{}}
	for index, name := range counterNames {
		counters.Totals[name] = e.counters[index].Load()
	}
	for _, network := range e.interfaces {
		tcp := network.stack.GetCounters()
		counters.OpenConnections += tcp.OpenConnections
		counters.BufferedBytes += tcp.BufferedBytes
		counters.Totals[counterNames[malformedPackets]] += tcp.MalformedPackets
		counters.Totals["rejected_segments"] += tcp.RejectedSegments
		counters.Totals["overload_segments"] += tcp.BufferDrops + tcp.RequestDrops
		counters.Totals["device_drops"] += network.device.CountDrops()
	}
	return counters
}

// Close closes the packet devices and drops all connections silently, leaving them for a successor to rebuild.
func (e *Edge) Close() (err error) {
	e.cancel()
	e.workers.closeAndWait()
	e.stopSteps()
	for _, network := range e.interfaces {
		err = errors.Join(err, network.device.Close())
		network.stack.Close()
	}
	return err
}

func (e *Edge) incrementCounter(index counter) { e.counters[index].Add(1) }
