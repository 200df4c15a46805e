package holder

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file keeps the paths to the gateways full.

const (
	// A message costs a gateway as much CPU as about 20 KB of segments, so segments leave together: this often, or in messages of this size.
	sendInterval    = 32 * time.Millisecond
	maxMessageBytes = 192 << 10
	// A path's send queue holds this much of its time. That covers the interval until it is next filled, and bounds the wait of an urgent stream.
	sendQueueTime                = 100 * time.Millisecond
	minQueueBytes, maxQueueBytes = 16 << 10, 16 << 20
	// While a path is not saturated and keeps its queue short, its rate is only a lower bound, so it is given at least startupQueueBytes.
	startupQueueBytes = 384 << 10
	// A path whose queue is at maxQueueBytes, or whose rate is not measured, is filled this often.
	fastSendInterval = 8 * time.Millisecond
)

type sender struct {
	timer loop.Timer
	// A turn began at startedAt. The segments since then have addedBytes.
	startedAt  time.Duration
	addedBytes int
	// roomBytes is what each gateway's path may still take until the turn at refillAt.
	roomBytes map[string]int
	refillAt  time.Duration
	window    siteWindow
}

// scheduleSending follows any change that may let a segment be sent.
func (h *Holder) scheduleSending() {
	if s := &h.sender; h.scheduler.Peek() == nil {
		return
	} else if s.addedBytes >= maxMessageBytes {
		s.timer.Reset(0)
	} else if !s.timer.IsArmed() {
		s.timer.Reset(max(s.startedAt+sendInterval-h.config.Loop.Now(), 0))
	}
}

// SendNow sends what the paths have room for, without waiting for a full message.
func (h *Holder) SendNow() { h.sender.timer.Reset(0) }

// measureRoom returns how much more the send queue to gateway may take.
func (h *Holder) measureRoom(gateway string) int {
	path := h.config.Network.GetPath(gateway)
	targetBytes := path.RateBytesPerSecond * sendQueueTime.Seconds()
	switch {
	case !path.IsConnected:
		return 0
	case path.RateBytesPerSecond == 0: // It is not measured.
		targetBytes = maxQueueBytes / 4
	case !path.IsSaturated && float64(path.QueuedBytes[transport.ClassBulk]) <= targetBytes:
		targetBytes = max(2*targetBytes, startupQueueBytes)
	}
	if targetBytes >= maxQueueBytes || path.RateBytesPerSecond == 0 {
		h.sender.refillAt = min(h.sender.refillAt, h.config.Loop.Now()+fastSendInterval)
	}
	return int(min(max(targetBytes, minQueueBytes), maxQueueBytes)) - path.QueuedBytes[transport.ClassBulk]
}

func (h *Holder) updateSiteWindow(now time.Duration) {
	if !h.config.IsRecorder {
		h.sender.window.roomBytes = math.MaxInt
		return
	}
	var gateways []string
	var paths []transport.Path
	for _, target := range h.spacecraft {
		for _, current := range target.subscriptions {
			if (current.pendingBytes > 0 || now-current.sentAt < transport.MaxRoundTrip) && !slices.Contains(gateways, current.gateway) {
				gateways, paths = append(gateways, current.gateway), append(paths, h.config.Network.GetPath(current.gateway))
			}
		}
	}
	h.sender.window.updateRoom(now, paths, h.Counters.SentBytes)
}

// sendSegments sends until every subscription lacks segments, credit or room on its path, or waits for the disk.
func (h *Holder) sendSegments() {
	s, now := &h.sender, h.config.Loop.Now()
	if s.startedAt, s.addedBytes = now, 0; now >= s.refillAt {
		s.roomBytes, s.refillAt = map[string]int{}, now+sendInterval
		h.updateSiteWindow(now)
	}
	var served, blocked []*subscription
	var readingGateways []string
	for item := h.scheduler.Peek(); item != nil; item = h.scheduler.Peek() {
		current := item.Value
		if _, isMeasured := s.roomBytes[current.gateway]; !isMeasured {
			s.roomBytes[current.gateway] = h.measureRoom(current.gateway)
		}
		// A path waits for a read, so that cached segments cannot take the turn of a more urgent stream.
		maySend := s.window.roomBytes > 0 && s.roomBytes[current.gateway] > 0 && !slices.Contains(readingGateways, current.gateway) &&
			(h.config.GetDeadline == nil || h.config.GetDeadline(current.spacecraft.id) != 0)
		if maySend && h.addNextSegment(current) {
			if !slices.Contains(served, current) {
				served = append(served, current)
			}
			continue
		}
		if blocked = append(blocked, current); maySend {
			readingGateways = append(readingGateways, current.gateway)
		}
		h.rankSubscription(current, false)
	}
	for _, current := range served {
		if current.deliveryBytes > 0 {
			h.flushDelivery(current)
		}
	}
	for _, current := range blocked {
		h.rankSubscription(current, true)
	}
	if len(blocked) > 0 {
		s.timer.Reset(s.refillAt - now)
	}
}

// addNextSegment reports false if the subscription's next segment is being read.
func (h *Holder) addNextSegment(current *subscription) bool {
	next := current.scheduler.Peek()
	held, rank := next.Value.held, next.GetRank()
	state := current.cursors[held.Key.Number]
	found, isReady := h.store.PeekSegment(held, state.next)
	if !isReady {
		return false
	}
	if delivery := &current.delivery; current.deliveryBytes > 0 && (delivery.Contact != found.Carrier.Contact || delivery.Station != found.Carrier.Station) {
		h.flushDelivery(current)
	}
	current.delivery.Contact, current.delivery.Station = found.Carrier.Contact, found.Carrier.Station
	current.delivery.Segments, current.deliveryBytes = append(current.delivery.Segments, found.Sealed), current.deliveryBytes+len(found.Sealed)
	h.sender.window.roomBytes -= len(found.Sealed)
	if h.sender.roomBytes[current.gateway] -= len(found.Sealed); current.deliveryBytes >= maxMessageBytes {
		h.flushDelivery(current)
	}
	if current.isLeader && state.next == 0 {
		current.unanswered[held.Key.Number] = true
	}
	state.next, state.isRewound, current.sentAt = found.End, state.isRewound && held.HasGap(), h.config.Loop.Now()
	current.cursors[held.Key.Number] = state
	current.scheduler.Charge(rank, len(found.Sealed))
	h.scheduler.Charge(rank, len(found.Sealed))
	h.followStream(held)
	return true
}

// flushDelivery sends the collected segments, which may be none. The gateway notices a message that is dropped.
func (h *Holder) flushDelivery(current *subscription) {
	delivery := current.delivery
	delivery.Spacecraft, delivery.Epoch, delivery.IsLeader = current.spacecraft.id, current.epoch, current.isLeader
	delivery.RequestCount, delivery.SentBytes, delivery.Announced = current.requestCount, current.sentBytes, current.takeAnnouncements()
	current.sentBytes, h.Counters.SentBytes = current.sentBytes+uint64(current.deliveryBytes), h.Counters.SentBytes+uint64(current.deliveryBytes)
	current.delivery, current.deliveryBytes, current.deliveredAt = segment.Delivery{}, 0, h.config.Loop.Now()
	h.sendDelivery(current.gateway, &delivery)
}

// sendDelivery checks the deadline for each message, because the plan can change or the process pause at any time.
func (h *Holder) sendDelivery(gateway string, delivery *segment.Delivery) {
	if len(delivery.Segments) > 0 && h.config.GetDeadline != nil {
		if delivery.Deadline = h.config.GetDeadline(delivery.Spacecraft); delivery.Deadline == 0 {
			return
		}
	}
	h.config.Network.Send(gateway, transport.ProtocolHolder, transport.ClassBulk, delivery.Encode()...)
}
