package deterministic

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// tamperingNetwork is a station's network. While the station tampers, it replays, alters and invents frames and segments.
type tamperingNetwork struct {
	transport.Network
	simulation *simulation
	station    *node
	grants     map[fleet.ContactID]*segmentcache.Grant
}

func (t *tamperingNetwork) Send(to string, protocol transport.Protocol, class transport.Class, parts ...[]byte) bool {
	shared, random := t.simulation.network, t.station.random
	if !t.station.isTampering && len(shared.recordedFrames) == recordedFrameCount && !random.drawBool(0.05) {
		return t.Network.Send(to, protocol, class, parts...)
	}
	message := bytes.Join(parts, nil)
	if downlink, isDownlink := decodeDownlink(protocol, message); isDownlink {
		downlink.Items = t.addForgeries(downlink.Items, hop.MaxMessageBytes)
		return t.Network.Send(to, protocol, class, downlink.Encode()...)
	}
	_, batch := decodeFrameMessage(protocol, message)
	var output radio.Batch
	for _, frame := range t.addForgeries(slices.Collect(batch.All()), fleet.MaxFrameBytes) {
		output = output.AppendFrame(frame)
	}
	return t.Network.Send(to, protocol, class, message[:len(message)-len(batch)], output)
}

// addSample keeps the first quarter of the sample, which has the first handshakes.
func addSample[T any](random randomSource, sample []T, added T) []T {
	if len(sample) < recordedFrameCount {
		return append(sample, added)
	}
	sample[random.drawInt(recordedFrameCount/4, recordedFrameCount-1)] = added
	return sample
}

func (t *tamperingNetwork) addForgeries(items [][]byte, maxBytes int) (output [][]byte) {
	shared, random := t.simulation.network, t.station.random
	for _, item := range items {
		if shared.recordedFrames = addSample(random, shared.recordedFrames, item); t.station.isTampering && random.drawBool(0.3) {
			t.simulation.result.Counts["forged frame"]++
			forged := forgeFrame(random, item, drawElement(random, shared.recordedFrames...))
			output = append(output, forged[:min(len(forged), maxBytes)])
		}
		output = append(output, item)
	}
	return output
}

func (t *tamperingNetwork) SetHandler(protocol transport.Protocol, handler transport.Handler) {
	t.Network.SetHandler(protocol, func(from transport.Peer, message []byte) {
		if protocol != transport.ProtocolBackhaul || radio.GetKind(message) != backhaul.KindSpoolUpdate {
			handler(from, message)
			return
		}
		update, _ := radio.DecodeValue[segmentcache.Update](message)
		for _, altered := range t.alterUpdate(update) {
			handler(from, radio.EncodeValue(backhaul.KindSpoolUpdate, altered))
		}
	})
}

// alterUpdate makes the station withhold and reorder staged segments, and transmit
// old ones of any station and leader with their permits. It spares the last pass, which must be good.
func (t *tamperingNetwork) alterUpdate(update segmentcache.Update) []segmentcache.Update {
	s, random := t.simulation, t.station.random
	t.grants[update.Contact] = cmp.Or(update.Grant, t.grants[update.Contact])
	for _, entry := range update.Entries {
		if grant := t.grants[update.Contact]; grant != nil && entry.Pieces[0].Start == 0 {
			s.network.recordedEntries = addSample(random, s.network.recordedEntries, segmentcache.Update{Grant: grant, Entries: []segmentcache.Entry{entry}})
		}
	}
	if !t.station.isTampering || s.faults.contactsByID[update.Contact].Start > startTime.Add(s.faultDuration) {
		return []segmentcache.Update{update}
	}
	if count := len(update.Entries); count > 0 && random.drawBool(0.3) {
		s.result.Counts["withheld or reordered segment"]++
		first, second := &update.Entries[random.IntN(count)], &update.Entries[random.IntN(count)]
		first.Segment, second.Segment = second.Segment, drawElement(random, first.Segment, []byte{0})
	}
	if len(s.network.recordedEntries) == 0 || random.drawBool(0.8) {
		return []segmentcache.Update{update}
	}
	s.result.Counts["replayed segment"]++
	recorded := drawElement(random, s.network.recordedEntries...)
	entry := recorded.Entries[0]
	entry.IsLive, entry.Pieces = false, []segmentcache.Piece{{Stream: random.Uint64(), End: 1}}
	return []segmentcache.Update{update, {Contact: update.Contact, Fence: update.Fence, Epoch: random.Uint64(), Grant: recorded.Grant, Entries: []segmentcache.Entry{entry}}}
}

func forgeFrame(random randomSource, current, recorded []byte) []byte {
	forged := bytes.Clone(drawElement(random, current, recorded))
	switch random.IntN(5) {
	case 0:
		forged[random.IntN(len(forged))] ^= 1 << random.IntN(8)
	case 1:
		forged = forged[:random.drawInt(1, len(forged))]
	case 2:
		random.fillBytes(forged[random.IntN(2):])
	}
	return forged
}
