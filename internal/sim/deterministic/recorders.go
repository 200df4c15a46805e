package deterministic

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/recording"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file has what the seeds from FirstRecorderSeed on add.

var recorderFaultKinds = []faultKind{
	{"site cut off", fault.cutOffSite},
	{"site cut off", fault.cutOffSite},
	{"slow backhaul", fault.slowBackhaul},
	{"dishonest recorder", fault.corruptRecorder},
}

// dishonesty is what a recorder does wrong.
type dishonesty uint8

const (
	// It gives receipts for segments that it drops.
	dropsSegments dishonesty = 1 << iota
	// It answers that it has every range.
	claimsAllRanges
	// It alters and replays segments.
	forgesSegments
	// It serves its stations, and sends the gateways nothing.
	ignoresGateways
	allDishonesty = ignoresGateways<<1 - 1
)

// addRecorders gives most stations a recorder, which some share.
func (s *scenario) addRecorders(random randomSource) {
	records := s.seed.Records
	for index, station := range records.Stations {
		switch count := len(records.Recorders); {
		case index > 0 && random.drawBool(0.2):
		case index > 0 && random.drawBool(0.3):
			records.Recorders[count-1].Stations = append(records.Recorders[count-1].Stations, station.Name)
		default:
			name := formatName(fleet.RoleRecorder, count)
			records.Recorders = append(records.Recorders, fleet.Recorder{Name: name, Address: name + ":1", Stations: []string{station.Name}})
		}
	}
	s.seed = &control.Seed{Records: records, Plan: s.seed.Plan}
	s.recorderLimitBytes, s.maxDownlinkBytes, s.streamCount = drawElement[uint64](random, 0, 0, 2<<20, 16<<20), 12<<20, 5+s.streamCount/3
	s.hasLargeDownloads = random.drawBool(0.5)
}

func (s *simulation) startRecorder(started *process, endpoint transport.Network) (err error) {
	follower, clusterClock := s.startSiteServices(started, endpoint)
	started.recorder, err = recorder.NewCore(recorder.CoreConfig{
		Name: started.node.Name, Loop: started.loop, Network: endpoint, Logger: started.node.logger,
		Clock: clusterClock, Control: follower, FS: started.node.disk, LimitBytes: s.recorderLimitBytes,
	})
	return err
}

// listSiteNodes returns a recorder and its stations.
func (s *simulation) listSiteNodes(target *node) []*node {
	nodes := []*node{target}
	for _, name := range s.seed.Records.Recorders[target.index].Stations {
		nodes = append(nodes, s.network.nodes[name])
	}
	return nodes
}

func (f fault) applyToBackhaul(conditions transport.Conditions) {
	site, duration := f.listSiteNodes(drawElement(f.random, f.recorders...)), f.random.drawDuration(time.Second, time.Minute)
	for _, member := range site {
		for _, gateway := range f.gateways {
			f.applyConditionsFor(member, gateway, conditions, duration)
		}
	}
}

func (f fault) cutOffSite() { f.applyToBackhaul(transport.Conditions{IsDown: true}) }

func (f fault) slowBackhaul() {
	f.applyToBackhaul(transport.Conditions{RateBytesPerSecond: float64(drawLogUniform[int64](f.random, 100e3, 2e6))})
}

// corruptRecorder can last through the recovery phase, in which all traffic must still settle.
func (f fault) corruptRecorder() {
	target := drawElement(f.random, f.recorders...)
	target.dishonesty = dishonesty(f.random.drawInt(1, int(allDishonesty)))
	if target.logger.Info("dishonest", "flags", target.dishonesty); f.random.drawBool(0.7) {
		f.scheduleWithinPhase(f.random.drawDuration(0, time.Minute), func() { target.dishonesty = 0 })
	}
}

// holderNetwork is the network of a station or recorder, which misbehaves as a holder while the node is tampering or dishonest.
type holderNetwork struct {
	transport.Network
	simulation *simulation
	node       *node
	// sentBytes replaces Delivery.SentBytes, so that a gateway does not take a forgery for a lost message.
	sentBytes map[subscriptionKey]uint64
}

type subscriptionKey struct {
	gateway    string
	spacecraft fleet.SpacecraftID
	epoch      uint64
}

func (h *holderNetwork) Send(to string, protocol transport.Protocol, class transport.Class, parts ...[]byte) bool {
	if protocol != transport.ProtocolHolder {
		return h.Network.Send(to, protocol, class, parts...)
	} else if h.node.dishonesty&ignoresGateways != 0 {
		return true
	} else if radio.GetKind(parts[0]) != segment.KindDelivery {
		return h.Network.Send(to, protocol, class, parts...)
	}
	delivery, _ := segment.DecodeDelivery(bytes.Join(parts, nil))
	shared, random, key := h.simulation.network, h.node.random, subscriptionKey{to, delivery.Spacecraft, delivery.Epoch}
	if !delivery.IsOutOfSync {
		delivery.SentBytes = h.sentBytes[key]
	}
	for index, sealed := range delivery.Segments {
		shared.recordedSegments = addSample(random, shared.recordedSegments, sealed)
		if (h.node.isTampering || h.node.dishonesty&forgesSegments != 0) && random.drawBool(0.2) {
			h.simulation.result.Counts["forged data segment"]++
			forged := forgeFrame(random, sealed, drawElement(random, shared.recordedSegments...))
			delivery.Segments[index] = forged[:min(len(forged), hop.MaxMessageBytes)]
		}
		h.sentBytes[key] += uint64(len(delivery.Segments[index]))
	}
	return h.Network.Send(to, protocol, class, delivery.Encode()...)
}

func (h *holderNetwork) SetHandler(protocol transport.Protocol, handler transport.Handler) {
	h.Network.SetHandler(protocol, func(from transport.Peer, message []byte) {
		switch kind := radio.GetKind(message); {
		case protocol == transport.ProtocolRecording && kind == recording.KindBatch && h.node.dishonesty&dropsSegments != 0:
			batch, _ := recording.DecodeBatch(message)
			batch.Segments = nil
			handler(from, bytes.Join(batch.Encode(), nil))
		case protocol == transport.ProtocolHolder && kind == segment.KindQuery && h.node.dishonesty&claimsAllRanges != 0:
			query, _ := radio.DecodeValue[segment.Query](message)
			h.Send(from.Name, protocol, transport.ClassUplink, radio.EncodeValue(segment.KindInventory, segment.Inventory{Spacecraft: query.Spacecraft, QueryID: query.ID, Ranges: query.Ranges}))
		default:
			handler(from, message)
		}
	})
}

// findHandedContact returns the contact of a message in which a station hands data segments to a gateway or its recorder, or "".
func findHandedContact(protocol transport.Protocol, message []byte) fleet.ContactID {
	switch kind := radio.GetKind(message); {
	case protocol == transport.ProtocolHolder && kind == segment.KindDelivery:
		delivery, _ := segment.DecodeDelivery(message)
		return delivery.Contact
	case protocol == transport.ProtocolRecording && kind == recording.KindBatch:
		batch, _ := recording.DecodeBatch(message)
		return batch.Contact
	}
	return ""
}

// findRetainedSegments requires that every honest recorder has released everything.
func (s *simulation) findRetainedSegments() string {
	for _, member := range s.recorders {
		names, _ := member.disk.ListFiles() // A memory disk does not fail.
		names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".segments" })
		if held := member.process.recorder.BuildReport().Held; member.dishonesty == 0 && len(names)+len(held) > 0 {
			return fmt.Sprintf("%s holds %v in the files %v", member.Name, held, names)
		}
	}
	return ""
}
