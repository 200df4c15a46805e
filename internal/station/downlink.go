package station

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file forwards handshake frames and the session's segments to the leader. data.go has the data segments.

const (
	// A message costs a gateway as much CPU as about 20 KB of segments, so those of the bulk lane leave together, this often.
	bulkInterval    = 32 * time.Millisecond
	maxMessageBytes = 192 << 10
	// They fill the network's send queue up to this much of the backhaul's time. That is more than data segments do, so those cannot starve them.
	sendQueueTime = 250 * time.Millisecond
	// The spacecraft's credit stops while more than this waits behind it. That covers the hop's round trip and a repair.
	readyTime = 750 * time.Millisecond
	// maxWaitingBytes bounds what a spacecraft without credit, as in a broadcast, can leave in a lane.
	maxWaitingBytes = 64 << 20
	// At a high rate, another thread decrypts most of a batch that has this many frames.
	minParallelFrameCount = 64
)

// laneClasses keeps each lane's order, and lets none wait for another.
var laneClasses = [hop.LaneCount]transport.Class{transport.ClassUrgent, transport.ClassUplink, transport.ClassBulk}

// sessionQueue has the session's segments of one lane that wait for the backhaul.
type sessionQueue struct {
	segments  [][]byte
	byteCount int
	dueAt     time.Duration
}

func (q *sessionQueue) addSegment(sealed []byte) {
	if q.byteCount < maxWaitingBytes {
		q.segments, q.byteCount = append(q.segments, sealed), q.byteCount+len(sealed)
	}
}

// takeSegments removes segments until they have limitBytes.
func (q *sessionQueue) takeSegments(limitBytes int) (segments [][]byte, byteCount int) {
	for ; len(q.segments) > 0 && byteCount < limitBytes; q.segments[0], q.segments = nil, q.segments[1:] {
		segments, byteCount = append(segments, q.segments[0]), byteCount+len(q.segments[0])
	}
	q.byteCount -= byteCount
	return segments, byteCount
}

func (c *Core) receiveFrames(contact fleet.ContactID, batch radio.Batch) {
	current, now := c.findPass(contact), c.config.Loop.Now()
	if current == nil {
		c.counters.GatedFrameCount += uint64(batch.CountFrames())
		return
	}
	var handshake [][]byte
	receiveAll := func(frames [][]byte) {
		for _, frame := range frames {
			if !current.cache.ReceiveFrame(now, frame) {
				handshake = append(handshake, frame)
			}
		}
	}
	frames := slices.Collect(batch.All())
	if ownCount := len(frames) / 3; current.link.DownlinkBPS >= airtime.MinParallelRate && len(frames) >= minParallelFrameCount {
		if task := current.cache.OpenAhead(frames[ownCount:]); task != nil {
			wait := loop.StartTask(task)
			receiveAll(frames[:ownCount])
			wait()
			frames = frames[ownCount:]
		}
	}
	receiveAll(frames)
	current.sendDownlink(current.findServingGateway(now), transport.ClassUrgent, backhaul.Downlink{IsHandshake: true, Items: handshake})
	current.pacer.ScheduleRun()
}

// forwardSegments empties the hop, and withholds the credit of each lane whose next step is behind.
func (p *pass) forwardSegments(now time.Duration, serving subscription) {
	for _, lane := range [...]hop.Lane{hop.LaneControl, hop.LaneCommand} {
		for kind, sealed := p.cache.TakeSegment(lane); sealed != nil; kind, sealed = p.cache.TakeSegment(lane) {
			if kind == relay.KindSession {
				p.queues[lane].addSegment(sealed)
			}
		}
	}
	control, _ := p.queues[hop.LaneControl].takeSegments(maxMessageBytes)
	for ; len(control) > 0; control, _ = p.queues[hop.LaneControl].takeSegments(maxMessageBytes) {
		p.sendDownlink(serving.gateway, laneClasses[hop.LaneControl], backhaul.Downlink{Items: control})
	}
	p.cache.SetThrottled(hop.LaneCommand, p.forwardLane(now, hop.LaneCommand, serving.gateway))
	isDataBehind := p.takeData(now, serving.gateway)
	if serving.gateway != "" && !p.cache.HasSession(serving.fence) { // A new leader cannot open its predecessor's session.
		p.core.counters.FencedFrameCount += uint64(len(p.queues[hop.LaneBulk].segments))
		p.queues[hop.LaneBulk] = sessionQueue{}
	}
	// Datagrams that wait for a gateway must not stop the recording.
	p.cache.SetThrottled(hop.LaneBulk, p.forwardLane(now, hop.LaneBulk, serving.gateway) && serving.gateway != "" || isDataBehind)
}

// forwardLane gives the backhaul what it has room for, and reports whether too much is left.
func (p *pass) forwardLane(now time.Duration, lane hop.Lane, leader string) (isBehind bool) {
	queue := &p.queues[lane]
	if queue.byteCount == 0 {
		return false
	}
	path := p.core.config.Network.GetPath(leader)
	rate := p.getBackhaulRate(path)
	gateEnd, isOpen := p.gate.GetDeadline(now)
	if isDue := now >= queue.dueAt || queue.byteCount >= maxMessageBytes || gateEnd-now < 2*bulkInterval; isDue && isOpen && path.IsConnected {
		for roomBytes := max(rate.CountBytes(sendQueueTime), maxMessageBytes/2) - path.QueuedBytes[laneClasses[lane]]; roomBytes > 0 && queue.byteCount > 0; {
			segments, byteCount := queue.takeSegments(min(roomBytes, maxMessageBytes))
			if p.sendDownlink(leader, laneClasses[lane], backhaul.Downlink{Items: segments}); lane == hop.LaneBulk {
				queue.dueAt = now + bulkInterval
			}
			roomBytes -= byteCount
		}
	}
	return queue.byteCount > max(rate.CountBytes(readyTime), maxMessageBytes)
}

// getBackhaulRate returns the rate at which the downlink can use path.
func (p *pass) getBackhaulRate(path transport.Path) airtime.Rate {
	if path.IsSaturated {
		return min(airtime.Rate(p.link.DownlinkBPS), airtime.Rate(8*path.RateBytesPerSecond))
	}
	return airtime.Rate(p.link.DownlinkBPS)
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
