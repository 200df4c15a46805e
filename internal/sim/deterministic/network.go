package deterministic

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	maxForwardingLateness = 2 * time.Second
	modemDelay            = 100 * time.Microsecond
	recordedFrameCount    = 512
)

var traceTable = crc32.MakeTable(crc32.Castagnoli)

// network delays and drops the messages between ground nodes, and observes all messages.
type network struct {
	*transport.Memory
	simulation    *simulation
	random        randomSource
	nodes         map[string]*node
	backhaulDelay time.Duration
	impairments   []*impairment
	// recordedFrames is a sample of both directions of every link, for a tampering station to replay.
	recordedFrames [][]byte
	// recordedEntries is a sample of the staged segments, each in an update with its grant.
	recordedEntries []segmentcache.Update
	// recordedSegments is a sample of the data segments.
	recordedSegments [][]byte
	traceBuffer      []byte
}

// impairment applies to the messages from one node to another. Nil matches every node.
type impairment struct {
	from, to *node
	// isRouteOnly restricts it to announcements and withdrawals.
	isRouteOnly bool
	loss        float64
	maxDelay    time.Duration
}

func newNetwork(s *simulation) *network {
	n := &network{
		Memory: transport.NewMemory(s.scheduler), simulation: s, random: s.random.forkSource(), nodes: map[string]*node{},
		backhaulDelay: drawLogUniform(s.random, time.Millisecond, 80*time.Millisecond),
	}
	n.Route = n.routeMessage
	return n
}

func (n *network) routeMessage(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
	s, sender, receiver := n.simulation, n.nodes[from.Name], n.nodes[to.Name]
	n.traceBuffer = append(append(binary.BigEndian.AppendUint64(n.traceBuffer[:0], uint64(s.scheduler.Now())), from.Name...), to.Name...)
	s.result.TraceHash = crc32.Update(crc32.Update(s.result.TraceHash, traceTable, n.traceBuffer), traceTable, message)
	if from.Role == fleet.RoleStation || from.Role == fleet.RoleGateway {
		if contact, batch := decodeFrameMessage(protocol, message); batch != nil {
			s.checkForwarding(sender, contact)
		} else if downlink, isDownlink := decodeDownlink(protocol, message); isDownlink {
			s.checkForwarding(sender, downlink.Contact)
		} else if contact := findHandedContact(protocol, message); contact != "" {
			s.checkForwarding(sender, contact)
		}
	}
	if protocol == transport.ProtocolModem {
		return modemDelay, true
	}
	delay := n.random.drawDuration(100*time.Microsecond, time.Millisecond)
	for _, end := range []*node{sender, receiver} {
		if end.Role.IsAtSite() && !protocol.IsLocal() {
			delay += n.backhaulDelay / time.Duration(1+end.index%3)
		}
	}
	isRouteUpdate := protocol == transport.ProtocolBackhaul && radio.GetKind(message) == backhaul.KindUpdate
	for _, active := range n.impairments {
		if active.from != nil && active.from != sender || active.to != nil && active.to != receiver || active.isRouteOnly && !isRouteUpdate {
			continue
		}
		if n.random.drawBool(active.loss) {
			return 0, false
		}
		delay += n.random.drawDuration(0, active.maxDelay)
	}
	return delay, true
}

// decodeFrameMessage returns a nil batch for a message without frames.
func decodeFrameMessage(protocol transport.Protocol, message []byte) (fleet.ContactID, radio.Batch) {
	switch kind := radio.GetKind(message); {
	case protocol == transport.ProtocolModem && kind == radio.KindFrames:
		frames, _ := radio.DecodeFrames(message)
		return frames.Contact, frames.Batch
	case protocol == transport.ProtocolBackhaul && kind == backhaul.KindUplink:
		uplink, _ := backhaul.DecodeUplink(message)
		return uplink.Contact, uplink.Batch
	default:
		return "", nil
	}
}

func decodeDownlink(protocol transport.Protocol, message []byte) (downlink backhaul.Downlink, isDownlink bool) {
	if isDownlink = protocol == transport.ProtocolBackhaul && radio.GetKind(message) == backhaul.KindDownlink; isDownlink {
		downlink, _ = backhaul.DecodeDownlink(message)
	}
	return downlink, isDownlink
}

// checkForwarding checks that a station forwards nothing after the earlier of
// planned and real LOS, and that a gateway uses no route after planned LOS. The
// planned LOS is that of the last plan that the sender received. Only a fault may keep a change from a station.
func (s *simulation) checkForwarding(sender *node, id fleet.ContactID) {
	if sender.process == nil {
		return
	}
	original, now := s.faults.contactsByID[id], s.getTrueTime()
	var end fleet.Time
	if planned := sender.process.getPlan().GetContact(original.Spacecraft, id); planned != nil {
		end = planned.End.Add(-s.initialClockError)
	}
	if sender.Role == fleet.RoleStation {
		end = min(end, s.realEnds[id])
		if endedAt, isEnded := s.faults.endedAt[id]; isEnded && s.isUndisturbedNow() {
			end = min(end, startTime.Add(endedAt))
		}
	} else {
		end = max(end, original.End)
	}
	if now.Sub(end) > maxForwardingLateness {
		s.reportViolation(PropertyForwarding, "%s sent frames of contact %s at %s, which ended at %s", sender.Name, id, now, end)
	}
}
