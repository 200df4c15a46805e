package segment

import (
	"math"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The kinds of transport.ProtocolHolder message. A Delivery is varints, and the others are as in radio.EncodeValue.
const (
	KindOffer radio.Kind = iota + 1
	KindRequest
	KindDelivery
	KindQuery
	KindInventory
)

// Encode returns the parts of the message, which alias the segments.
func (d *Delivery) Encode() [][]byte {
	header := wire.AppendVarints([]byte{byte(KindDelivery), wire.Version},
		uint64(d.Spacecraft), d.Epoch, wire.PackFlags(&d.IsLeader, &d.IsOutOfSync), d.RequestCount, d.SentBytes, uint64(d.Deadline))
	parts := wire.JoinItems(wire.AppendBytes(wire.AppendBytes(header, d.Station), string(d.Contact)), d.Segments)
	if len(d.Announced) == 0 {
		return parts
	}
	trailer := wire.AppendVarints(nil, uint64(len(d.Announced)))
	for _, announced := range d.Announced {
		trailer = wire.AppendVarints(trailer, announced.Stream, announced.Start, announced.End-announced.Start)
	}
	return append(parts, trailer)
}

// DecodeDelivery parses a message of KindDelivery. The segments alias message, and the caller is the user of Delivery.Memory.
func DecodeDelivery(message []byte) (*Delivery, error) {
	reader := wire.NewReader(message[min(1, len(message)):])
	d := &Delivery{Spacecraft: wire.ReadUnsigned[fleet.SpacecraftID](&reader), Epoch: wire.ReadUnsigned[uint64](&reader)}
	reader.ReadFlags(&d.IsLeader, &d.IsOutOfSync)
	d.RequestCount, d.SentBytes = wire.ReadUnsigned[uint64](&reader), wire.ReadUnsigned[uint64](&reader)
	d.Deadline = fleet.Time(reader.ReadVarint(math.MaxInt64))
	d.Station, d.Contact = string(reader.ReadBytes()), fleet.ContactID(reader.ReadBytes())
	if d.Segments, d.Memory = reader.ReadItems(), bytepool.NewShared(message); reader.CountUnreadBytes() > 0 {
		for range reader.ReadVarint(MaxRangeCount) {
			stream, start := reader.ReadVarint(math.MaxUint64), reader.ReadVarint(MaxPosition)
			d.Announced = append(d.Announced, Range{Stream: stream, Start: start, End: start + reader.ReadVarint(MaxPosition-start)})
		}
	}
	_, err := reader.GetRemainder()
	return d, err
}
