package station

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	// A message costs a gateway as much CPU as about 20 KB of segments, so bulk segments leave together, this often.
	bulkInterval    = 32 * time.Millisecond
	maxMessageBytes = 192 << 10
	// The network's send queue holds this much of the backhaul's time, which covers the time until it is next filled.
	sendQueueTime = 100 * time.Millisecond
	// The spacecraft's credit stops while more than this waits behind it. That covers the hop's round trip and a repair.
	readyTime = 750 * time.Millisecond
	// If the path to a stream's subscriber stops that credit, all segments go to the leader for this long.
	leaderOnlyTime = time.Minute
)

// laneClasses keeps each lane's order, and lets none wait for another.
var laneClasses = [hop.LaneCount]transport.Class{transport.ClassUrgent, transport.ClassUplink, transport.ClassBulk}

// downlinkState is a pass's part in forwarding the downlink.
type downlinkState struct {
	subscribers []streamSubscriber
	// lastTargets has the target of each lane's latest segment. The lane waits while the path to it is full.
	lastTargets                 [hop.LaneCount]target
	nextBulkAt, leaderOnlyUntil time.Duration
	// maySplit says that segments may go to other gateways than the leader.
	maySplit bool
}

// target is where a segment goes.
type target struct {
	gateway  string
	isDirect bool
}

// downlinkBatch collects the segments for one target.
type downlinkBatch struct {
	target
	items                [][]byte
	byteCount, roomBytes int
}

func (c *Core) receiveFrames(contact fleet.ContactID, batch radio.Batch) {
	current, now := c.findPass(contact), c.config.Loop.Now()
	if current == nil {
		c.counters.GatedFrameCount += uint64(batch.CountFrames())
		return
	}
	var handshake [][]byte
	for frame := range batch.All() {
		if !current.cache.ReceiveFrame(now, frame) {
			handshake = append(handshake, frame)
		}
	}
	current.sendDownlink(current.findServingGateway(now), transport.ClassUrgent, backhaul.Downlink{IsHandshake: true, Items: handshake})
	current.pacer.ScheduleRun()
}

// forwardSegments gives the backhaul what it has room for. Without a gateway, stream bytes wait here.
func (p *pass) forwardSegments(now time.Duration, serving subscription) {
	isDataThrottled := p.takeData(now, serving.gateway)
	if serving.gateway != "" && !p.cache.HasSession(serving.fence) {
		// A new leader cannot open its predecessor's session.
		for range p.cache.TakeSegments(hop.LaneBulk) {
			p.core.counters.FencedFrameCount++
		}
	}
	p.forwardLane(hop.LaneControl, serving.gateway)
	gateEnd, isOpen := p.gate.GetDeadline(now)
	for _, lane := range [...]hop.Lane{hop.LaneCommand, hop.LaneBulk} {
		readyBytes := p.cache.CountReadyBytes(lane)
		if readyBytes == 0 {
			p.cache.SetThrottled(lane, lane == hop.LaneBulk && isDataThrottled)
			continue
		}
		p.removeStaleSubscribers(now, serving.fence)
		p.checkBackhaul(now, serving.gateway)
		limiting := serving.gateway
		if last := p.downlink.lastTargets[lane]; last.isDirect && p.isStreamSubscriber(now, last.gateway) {
			limiting = last.gateway
		}
		rate, roomBytes := p.measurePath(limiting, lane)
		isDue := lane != hop.LaneBulk || now >= p.downlink.nextBulkAt || readyBytes >= maxMessageBytes || gateEnd-now < 2*bulkInterval
		if isDue && isOpen && roomBytes > 0 && p.core.config.Network.GetPath(serving.gateway).IsConnected {
			if p.forwardLane(lane, serving.gateway); lane == hop.LaneBulk {
				p.downlink.nextBulkAt = now + bulkInterval
			}
		}
		isThrottled := p.cache.CountReadyBytes(lane) > max(rate.CountBytes(readyTime), maxMessageBytes)
		if p.cache.SetThrottled(lane, isThrottled || lane == hop.LaneBulk && isDataThrottled); isThrottled && roomBytes <= 0 && limiting != serving.gateway {
			p.downlink.maySplit, p.downlink.leaderOnlyUntil = false, now+leaderOnlyTime
		}
	}
}

// measurePath returns the rate at which the downlink can reach gateway, and how much more of a lane its send queue may take.
func (p *pass) measurePath(gateway string, lane hop.Lane) (rate airtime.Rate, roomBytes int) {
	path := p.core.config.Network.GetPath(gateway)
	if rate = airtime.Rate(p.link.DownlinkBPS); path.IsSaturated {
		rate = min(rate, airtime.Rate(8*path.RateBytesPerSecond))
	}
	return rate, max(rate.CountBytes(sendQueueTime), maxMessageBytes/2) - path.QueuedBytes[laneClasses[lane]]
}

// forwardLane sends a lane's segments until one of them fills the path to its target.
func (p *pass) forwardLane(lane hop.Lane, leader string) {
	var batches []*downlinkBatch
	sendBatch := func(batch *downlinkBatch) {
		p.sendDownlink(batch.gateway, laneClasses[lane], backhaul.Downlink{IsDirect: batch.isDirect, Items: batch.items})
		batch.items, batch.byteCount = nil, 0
	}
	for stream, sealed := range p.cache.TakeSegments(lane) {
		next := p.selectTarget(stream, leader)
		index := slices.IndexFunc(batches, func(batch *downlinkBatch) bool { return batch.target == next })
		if index < 0 {
			_, roomBytes := p.measurePath(next.gateway, lane)
			index, batches = len(batches), append(batches, &downlinkBatch{target: next, roomBytes: roomBytes})
		}
		batch := batches[index]
		p.downlink.lastTargets[lane], batch.items = next, append(batch.items, sealed)
		if batch.byteCount += len(sealed); batch.byteCount >= maxMessageBytes {
			sendBatch(batch)
		}
		if batch.roomBytes -= len(sealed); batch.roomBytes <= 0 {
			break
		}
	}
	for _, batch := range batches {
		sendBatch(batch)
	}
}

// sendDownlink checks the gate for each message, because the plan can change or the process pause at any time.
func (p *pass) sendDownlink(gateway string, class transport.Class, downlink backhaul.Downlink) {
	if len(downlink.Items) == 0 {
		return
	}
	config, counters := &p.core.config, &p.core.counters
	switch downlink.Contact, downlink.Deadline = p.contact.ID, p.getForwardingDeadline(); {
	case downlink.Deadline == 0:
		counters.GatedFrameCount += uint64(len(downlink.Items))
	case gateway == "":
		counters.UnsubscribedFrameCount += uint64(len(downlink.Items))
	case !config.Network.Send(gateway, transport.ProtocolBackhaul, class, downlink.Encode()...):
		counters.DroppedMessageCount++
	}
}
