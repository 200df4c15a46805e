package shard

import (
	"cmp"
	"slices"
	"time"

	"passvpn/internal/custody/admission"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
	"passvpn/internal/rpc"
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

type streamLimitState struct {
	handleCount int
	// timer runs after a stream was opened, and while this gateway is full.
	timer loop.Timer
	// fullGateways is indexed by name, and may include this gateway.
	fullGateways map[string]fullGateway
}

func (h *Host) initializeStreamLimit() {
	h.streamLimit = streamLimitState{timer: h.config.Loop.NewTimer(h.announceFullGateway), fullGateways: map[string]fullGateway{}}
	fullGatewayNotification.Handle(h.router, func(full fullGateway) {
		full.expiry = h.config.Loop.Now() + fullGatewayTimeout
		h.streamLimit.fullGateways[full.Name] = full
	})
}

// GetStreamLimit returns the count of replicated streams, or of attachments, from which this gateway is full.
func (h *Host) GetStreamLimit() int {
	return cmp.Or(h.config.StreamLimit, admission.DefaultGatewayStreamLimit)
}

// CountStreams returns the unfinished streams of this node's replicas. It runs on the loop.
func (h *Host) CountStreams() (count int) {
	for _, shard := range h.replicas {
		count += shard.machine.CountStreams()
	}
	return count
}

func (h *Host) announceFullGateway() {
	if h.CountStreams() < h.GetStreamLimit() {
		return
	}
	for _, gateway := range h.config.GetRegistry().Gateways {
		fullGatewayNotification.Send(h.router, gateway.Name, fullGateway{Name: h.config.Name, Limit: h.GetStreamLimit()})
	}
	h.streamLimit.timer.Reset(streamCountInterval)
}

// isAtStreamLimit reports whether customer may open no further stream to the spacecraft. fullCallerLimit is as in openCall.
func (q *queueLeader) isAtStreamLimit(customer fleet.CustomerID, fullCallerLimit int) bool {
	registry, streamCount := q.host.config.GetRegistry(), q.queue.GetCustomerUsage(customer).StreamCount
	isGuaranteeUsed := func(limit int) bool {
		return streamCount >= admission.CountGuaranteedStreams(limit, len(registry.Payloads))
	}
	if streamCount >= admission.MaxStreamCount || fullCallerLimit > 0 && isGuaranteeUsed(fullCallerLimit) {
		return true
	}
	placement := registry.GetPlacement(q.shard.id)
	return placement != nil && slices.ContainsFunc(placement.Replicas, func(name string) bool {
		full := q.host.streamLimit.fullGateways[name]
		return q.host.config.Loop.Now() < full.expiry && isGuaranteeUsed(full.Limit)
	})
}
