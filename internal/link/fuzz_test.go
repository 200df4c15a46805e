package link

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

// runFaultyContact calls injectFault during transfers in both directions, which the next contact must finish unaltered.
func runFaultyContact(t *testing.T, injectFault func(*pair)) {
	p := newConnectedPair(t)
	for number, byteCount := range []uint64{200e3, 200, 200} {
		p.ground.store.OpenStream(2+2*uint64(number), 1, fleet.PriorityNormal, byteCount)
	}
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 100e3)
	p.scheduler.RunFor(2 * oneWayDelay)
	injectFault(p)
	p.scheduler.RunFor(4 * oneWayDelay)
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.waitUntilDrained(5 * time.Second)
}

// FuzzStationMessages gives the spacecraft any hop messages, permits and hellos.
func FuzzStationMessages(f *testing.F) {
	f.Add([]byte{relay.KindState, 31, 255, 255, 3}, []byte{relay.KindPermit, 1}, uint8(0), uint8(0))
	f.Add([]byte{relay.KindStaged + 1, 64}, append([]byte{byte(session.KindHello), session.SupportedVersions.Max}, make([]byte, 17)...), uint8(1), uint8(4))
	f.Fuzz(func(t *testing.T, message, permitPrefix []byte, flippedIndex, flippedBits uint8) {
		runFaultyContact(t, func(p *pair) {
			from := p.spaceLink.selected
			permit := bytes.Clone(from.permits[0].Sealed)
			permit[int(flippedIndex)%len(permit)] ^= flippedBits
			if _, err := p.spaceLink.config.Keys.OpenPermit(permit, p.spaceLink.secret); (err == nil) != (flippedBits == 0) {
				t.Fatalf("a permit with bits %#x of byte %d flipped gave error %v", flippedBits, flippedIndex, err)
			}
			for _, input := range [][]byte{message, append(bytes.Clone(permitPrefix), permit...)} {
				_ = p.spaceLink.receiveMessage(p.getTime(), from, bytes.Clone(input))
				p.spaceLink.ReceiveFrame(p.getTime(), bytes.Clone(input))
			}
		})
	})
}

// FuzzSpacecraftMessages gives a station any hop messages and frames.
func FuzzSpacecraftMessages(f *testing.F) {
	progress := []segmentcache.Progress{{Stream: 2, Position: 1e5, IsPaused: true}, {Stream: 4, Position: segmentcache.Finished}, {Stream: 6, IsRefused: true}}
	f.Add(relay.Feedback{HasDropped: true, Progress: progress}.Encode(), []byte{byte(session.KindBroadcast), session.SupportedVersions.Max, 0, 0, 0, 0})
	f.Add([]byte{relay.KindData, 3, 64}, []byte{})
	f.Add([]byte{relay.KindData, 255}, []byte{})
	f.Fuzz(func(t *testing.T, message, frame []byte) {
		runFaultyContact(t, func(p *pair) {
			p.spaceLink.selected.Send(hop.LaneControl, message)
			if !p.station.ReceiveFrame(p.getTime(), bytes.Clone(frame)) {
				p.groundLink.ReceiveFrame(p.getTime(), bytes.Clone(frame))
			}
		})
	})
}

// FuzzSpoolMessages gives a station any updates, and the leader any statuses, of the current epoch.
func FuzzSpoolMessages(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(fuzzinput.GenerateSeed(seed, 400))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		input := &fuzzinput.Reader{Data: data[:min(len(data), 1000)]}
		readFlag := func() bool { return input.ReadIndex(2) == 1 }
		readStream := func() uint64 { return 2 * uint64(input.ReadIndex(5)) }
		readPosition := func() uint64 {
			return [...]uint64{0, 1, 2, 201, 1e5, 1e6, segmentcache.Finished, math.MaxUint64}[input.ReadIndex(8)]
		}
		runFaultyContact(t, func(p *pair) {
			for len(input.Data) > 0 {
				s := p.groundLink.stagers[0]
				switch update := &s.pending; input.ReadIndex(7) {
				case 0:
					entry := segmentcache.Entry{Priority: fleet.Priority(input.ReadIndex(5) - 2), IsLive: readFlag(), Segment: make([]byte, input.ReadIndex(3))}
					for range input.ReadIndex(4) {
						entry.Pieces = append(entry.Pieces, segmentcache.Piece{Stream: readStream(), Start: readPosition(), End: readPosition(), SavedBytes: readPosition(), After: readStream()})
					}
					update.Entries = append(update.Entries, entry)
				case 1:
					update.Revocations = append(update.Revocations, readStream())
				case 2:
					update.Confirmed = append(update.Confirmed, segmentcache.Progress{Stream: readStream(), Position: readPosition()})
				case 3:
					update.Orders = append(update.Orders, segmentcache.Order{Stream: readStream(), After: readStream()})
				case 4:
					status := fuzzinput.ReadValue[segmentcache.Status](input)
					status.Contact, status.Fence, status.Epoch, status.Number = update.Contact, update.Fence, update.Epoch, s.statusCount
					status.Streams = append(status.Streams, segmentcache.StreamStatus{Stream: readStream(), End: readPosition(), Departed: readPosition(), IsLost: readFlag()})
					p.groundLink.ReceiveStatus(p.getTime(), stationName, &status)
				case 5:
					s.sendUpdate(p.getTime())
					p.station.SetConditions(p.getTime(), relay.Conditions{Rates: p.rates, MayTransmit: true})
					p.station.AppendFrame(p.getTime(), nil, input.ReadIndex(2)*math.MaxInt)
				default:
					p.scheduler.RunFor(tickInterval)
				}
			}
		})
	})
}
