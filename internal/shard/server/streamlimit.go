package server

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file limits the streams of a whole gateway. A stream takes memory on each replica and on the
// client's gateway, so a leader refuses for all of them (journal/stream-limit.md).

const (
	streamCountInterval = 250 * time.Millisecond
	// A full gateway repeats its notification every streamCountInterval.
	fullGatewayTimeout = 2 * time.Second

	fullGatewayNotification rpc.Notification[fullGateway] = "stream_limit"
)

type fullGateway struct {
	Name  string
	Limit int
	// expiry is set by the receiver.
	expiry time.Duration
}

// streamLimiter tells the leaders which gateways are full.
type streamLimiter struct {
	host *Host
	// timer runs while this gateway is full.
	timer loop.Timer
	// fullGateways is indexed by name, and may include this gateway.
	fullGateways map[string]fullGateway
}

func newStreamLimiter(host *Host) *streamLimiter {
	l := &streamLimiter{host: host, fullGateways: map[string]fullGateway{}}
	l.timer = host.config.Loop.NewTimer(l.announceFullGateway)
	fullGatewayNotification.Handle(host.router, func(full fullGateway) {
		full.expiry = host.config.Loop.Now() + fullGatewayTimeout
		l.fullGateways[full.Name] = full
	})
	return l
}

// CountStreams returns the unfinished streams of this node's replicas, as of up to usageUpdateInterval ago.
func (n *Node) CountStreams() int { return int(n.totals.StreamCount.Load()) }

func (l *streamLimiter) announceFullGateway() {
	if l.timer.IsArmed() || l.host.Node.CountStreams() < l.host.GetStreamLimit() {
		return
	}
	for _, gateway := range l.host.config.GetRegistry().Gateways {
		fullGatewayNotification.Send(l.host.router, gateway.Name, fullGateway{Name: l.host.config.Name, Limit: l.host.GetStreamLimit()})
	}
	l.timer.Reset(streamCountInterval)
}

// isAtStreamLimit reports whether the customer may open no further stream like spec. fullCallerLimit is as in OpenCall.
func (a *admitter) isAtStreamLimit(spec *custody.Spec, fullCallerLimit int) bool {
	return a.side.isAtPayloadStreamLimit(spec) || a.isCountAtLimit(a.countStreams(spec.Customer), fullCallerLimit)
}

// countStreams omits the streams to the inbox, so that kept files refuse no command.
func (a *admitter) countStreams(customer fleet.CustomerID) int {
	usage := a.Queue.GetCustomerUsage(customer)
	return usage.StreamCount - usage.InboxStreamCount + a.reserved[customer].StreamCount
}

// isUnreadStreamAtLimit reports whether a stream that a payload opened would be refused, if the ground could refuse it.
func (a *admitter) isUnreadStreamAtLimit(stream *custody.Stream) bool {
	if stream.Device == fleet.InboxDevice {
		return a.isCountAtLimit(a.Queue.GetCustomerUsage(stream.Spec.Customer).InboxStreamCount, 0)
	}
	return a.isAtStreamLimit(&stream.Spec, 0)
}

// isNearStreamLimit reports whether the customer has half of the streams at which it is refused, or would be if this gateway's streams doubled.
func (a *admitter) isNearStreamLimit(customer fleet.CustomerID) bool {
	halfFullLimit := 0
	if limit := a.host.GetStreamLimit(); 2*a.host.Node.CountStreams() >= limit {
		halfFullLimit = limit
	}
	return a.isCountAtLimit(2*a.countStreams(customer), halfFullLimit)
}

func (a *admitter) isCountAtLimit(streamCount, fullCallerLimit int) bool {
	registry := a.host.config.GetRegistry()
	isGuaranteeUsed := func(limit int) bool {
		return streamCount >= admission.CountGuaranteedStreams(limit, len(registry.Payloads))
	}
	if streamCount >= admission.MaxStreamCount || fullCallerLimit > 0 && isGuaranteeUsed(fullCallerLimit) {
		return true
	}
	placement := registry.GetPlacement(a.shard.id)
	return placement != nil && slices.ContainsFunc(placement.Replicas, func(name string) bool {
		full := a.host.streamLimit.fullGateways[name]
		return a.Loop.Now() < full.expiry && isGuaranteeUsed(full.Limit)
	})
}
