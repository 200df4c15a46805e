package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/holder"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/recording"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file passes data segments to the site's recorder, or holds them in memory for the rest of the pass.

const (
	// The memory for a pass holds holdTime of the radio's rate: what waits for the backhaul, and what awaits its commit.
	holdTime     = 4 * time.Second
	minHoldBytes = 8 << 20
	// If the path to a client's gateway stops that credit, all segments go to the leader for minLeaderOnlyTime times the ratio
	// of the radio's rate to the path's. A path that is only a little slower costs little when it is tried again.
	minLeaderOnlyTime, maxLeaderOnlyTime = 6 * time.Second, time.Minute
	// maxCustomerCount bounds what a spacecraft can make a pass remember.
	maxCustomerCount = 256
)

// dataState is a pass's part in that.
type dataState struct {
	carrier *store.Carrier
	// unsent has segments for the recorder. They wait while the gate is closed, because the hop has acknowledged them.
	unsent      [][]byte
	unsentBytes int
	// customers have had segments in this pass.
	customers []fleet.CustomerID
	// hasClients says that the station has held a segment for a client, whose gateway may be any.
	hasClients bool
	// maySplit says that segments may go to other gateways than the leader. It stays false until leaderOnlyUntil.
	maySplit        bool
	leaderOnlyUntil time.Duration
}

func (c *Core) startHolder() {
	c.store, _ = store.Open(store.Config{Loop: c.config.Loop}) // Only a disk can fail.
	c.holder = holder.New(holder.Config{
		Loop: c.config.Loop, Network: c.config.Network, Store: c.store, ListGateways: c.config.Control.ListGateways,
		GetDeadline: c.getForwardingDeadline, MayServeClient: c.mayServeClient, NeedsOffer: c.needsOffer,
	})
	c.recorder = recording.NewClient(c.config.Loop, c.config.Network)
	c.recorder.OnReceipt = func() {
		for _, current := range c.passes {
			if current.cache.CountReadyBytes(hop.LaneBulk) > 0 {
				current.pacer.ScheduleRun()
			}
		}
	}
}

// CountHeldBytes returns the memory that downlink segments take.
func (c *Core) CountHeldBytes() int { return c.store.CountMemoryBytes() }

// followPasses offers the tracked spacecraft to the gateways.
func (c *Core) followPasses() {
	var tracked []fleet.SpacecraftID
	for _, current := range c.passes {
		tracked = append(tracked, current.spacecraft)
	}
	c.holder.SetExpected(tracked)
	var recorder string
	if record := c.config.Control.GetRegistry().GetStationRecorder(c.config.Name); record != nil {
		recorder = record.Name
	}
	c.recorder.SetTracked(recorder, tracked)
}

// getForwardingDeadline returns the cluster time at which the open gate of a spacecraft closes, or 0.
func (c *Core) getForwardingDeadline(id fleet.SpacecraftID) (deadline fleet.Time) {
	for _, current := range c.passes {
		if current.spacecraft == id {
			deadline = max(deadline, current.getForwardingDeadline())
		}
	}
	return deadline
}

func (p *pass) getForwardingDeadline() fleet.Time {
	// A pause between these two reads makes the deadline earlier, never later.
	clusterNow := p.core.config.Clock.Now()
	now := p.core.config.Loop.Now()
	if deadline, isOpen := p.gate.GetDeadline(now); isOpen {
		return clusterNow.Add(deadline - now)
	}
	return 0
}

func (c *Core) needsOffer(gateway string) bool {
	return c.isServingGateway(gateway) || slices.ContainsFunc(c.passes, func(current *pass) bool { return current.data.hasClients })
}

// mayServeClient lets the downlink be split only between gateways that have a connection of their own.
func (c *Core) mayServeClient(id fleet.SpacecraftID, gateway string) bool {
	now := c.config.Loop.Now()
	return slices.ContainsFunc(c.passes, func(current *pass) bool {
		leader := current.findServingGateway(now)
		if current.spacecraft != id || leader == gateway {
			return current.spacecraft == id
		}
		current.checkBackhaul(now, leader)
		return current.data.maySplit && c.config.Network.GetPath(gateway).Relay == ""
	})
}

// checkBackhaul lets the downlink be split between gateways once the path to the leader has carried nearly the radio's rate.
// On a slower backhaul, several connections would compete for one queue. A rate of 0 is not measured.
func (p *pass) checkBackhaul(now time.Duration, leader string) {
	if !p.data.maySplit && now >= p.data.leaderOnlyUntil {
		path := p.core.config.Network.GetPath(leader)
		p.data.maySplit = path.IsConnected && (path.RateBytesPerSecond == 0 || p.carriesRadioRate(path))
	}
}

func (p *pass) carriesRadioRate(path transport.Path) bool {
	const minRateShare = 0.9
	// A radio without lock has no rate yet.
	rateBPS := cmp.Or(p.link.DownlinkBPS, p.contact.GetRate(max(p.core.config.Clock.Now(), p.contact.Start)).DownlinkBPS)
	return rateBPS > 0 && 8*path.RateBytesPerSecond >= minRateShare*float64(rateBPS)
}

// avoidSlowPath ends the split of the downlink, unless path merely has a burst to send, as after a repair on the radio.
func (p *pass) avoidSlowPath(now time.Duration, path transport.Path) {
	if !path.IsConnected || path.IsSaturated && !p.carriesRadioRate(path) {
		factor := min(max(float64(p.link.DownlinkBPS)/max(8*path.RateBytesPerSecond, 1), 1), float64(maxLeaderOnlyTime/minLeaderOnlyTime))
		p.data.maySplit, p.data.leaderOnlyUntil = false, max(p.data.leaderOnlyUntil, now+time.Duration(factor*float64(minLeaderOnlyTime)))
	}
}

// takeData empties the hop's bulk lane as far as the recorder has room, and reports whether the spacecraft must wait.
func (p *pass) takeData(now time.Duration, leader string) (isThrottled bool) {
	c, rate := p.core, airtime.Rate(p.link.DownlinkBPS)
	isRecording := c.recorder.GetTag(p.data.customers) != 0
	// Without a leader, only the recorder can save the segments, so they wait for one that is late.
	mustWait := !p.sendBatch() || !isRecording && leader == "" && c.recorder.HasRecorder()
	limitBytes := uint64(max(rate.CountBytes(holdTime), minHoldBytes))
	// A backlog can outlast the pass on a slow backhaul. Expedited segments pass it in the holder, so they get further room.
	roomBytes := limitBytes / 4
	if p.cache.HasExpedited() {
		roomBytes = limitBytes * 3 / 4
	}
	for !mustWait && (isRecording && p.data.unsentBytes < c.recorder.CountRoomBytes() || !isRecording && p.hasHoldRoom(roomBytes)) {
		kind, sealed := p.cache.TakeSegment(hop.LaneBulk)
		if sealed == nil {
			break
		} else if kind == relay.KindSession {
			p.queues[hop.LaneBulk].addSegment(sealed)
			continue
		}
		label, _, err := segment.ParseLabel(sealed)
		if err == nil && !slices.Contains(p.data.customers, label.Customer) && len(p.data.customers) < maxCustomerCount {
			p.data.customers = append(p.data.customers, label.Customer)
		}
		isReserved := label.Priority == fleet.PriorityExpedited && c.recorder.GetExpeditedTag(p.data.customers) != 0
		if !isRecording && !isReserved || kind == relay.KindUnrecordedData {
			p.data.hasClients = p.data.hasClients || label.IsAwaited
			c.holder.AddSegment(0, p.spacecraft, p.data.carrier, sealed)
		} else if p.data.unsent, p.data.unsentBytes = append(p.data.unsent, sealed), p.data.unsentBytes+len(sealed); p.data.unsentBytes >= recording.MaxBatchBytes {
			mustWait = !p.sendBatch()
		}
	}
	p.sendBatch()
	c.holder.LimitSpacecraft(p.spacecraft, limitBytes)
	backlog := c.holder.GetBacklog(p.spacecraft)
	if gateEnd, _ := p.gate.GetDeadline(now); gateEnd-now < 2*bulkInterval {
		c.holder.SendNow()
	}
	if backlog.LeaderBytes+backlog.ClientBytes > maxMessageBytes && (backlog.HasLeader || !isRecording) {
		backhaulRate := p.getBackhaulRate(c.config.Network.GetPath(leader))
		isThrottled = backlog.LeaderBytes+backlog.ClientBytes > uint64(backhaulRate.CountBytes(readyTime))
	}
	if isThrottled && backlog.ClientBytes > backlog.LeaderBytes {
		for _, gateway := range c.holder.ListWaitingClients(p.spacecraft) {
			p.avoidSlowPath(now, c.config.Network.GetPath(gateway))
		}
	}
	if p.cache.HasExpedited() && backlog.HasLeader && p.hasHoldRoom(roomBytes) {
		isThrottled = false
	}
	return isThrottled || (isRecording || mustWait) && p.cache.CountReadyBytes(hop.LaneBulk) > max(rate.CountBytes(readyTime), maxMessageBytes)
}

// hasHoldRoom keeps segments in the hop while the holder is behind. A late repair can complete more of them at once than the holder may keep.
func (p *pass) hasHoldRoom(roomBytes uint64) bool {
	backlog := p.core.holder.GetBacklog(p.spacecraft)
	return !backlog.HasLeader || backlog.LeaderBytes+backlog.ClientBytes < roomBytes
}

// sendBatch reports whether no segment is unsent. It checks the gate for each message, because the plan can change or the process pause at any time.
func (p *pass) sendBatch() bool {
	if len(p.data.unsent) > 0 && p.getForwardingDeadline() != 0 {
		if !p.core.recorder.SendBatch(recording.Batch{Spacecraft: p.spacecraft, Contact: p.contact.ID, End: p.contact.End, Segments: p.data.unsent}) {
			p.core.counters.DroppedMessageCount++
		}
		p.data.unsent, p.data.unsentBytes = nil, 0
	}
	return len(p.data.unsent) == 0
}
