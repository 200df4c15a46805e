package chunk

import (
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// AddEvent adds one event of a batch.
func (b *Builder) AddEvent(event *custody.LocalEvent) {
	body := wire.AppendVarints(nil, event.Incarnation, event.Sequence, uint64(event.Customer), event.Stream.Number, event.Count, event.SavedBytes,
		uint64(event.Time)/uint64(time.Millisecond), uint64(event.RetryAt)/uint64(time.Millisecond), wire.PackFlags(&event.IsDatagram))
	body = wire.AppendBytes(wire.AppendBytes(body, string(event.Kind)), event.Reason)
	for _, address := range [...]netip.AddrPort{event.DeviceAddress, event.PayloadAddress} {
		body = wire.AppendVarints(wire.AppendBytes(body, address.Addr().AsSlice()), uint64(address.Port()))
	}
	b.AddChunk(kindEvent, body)
}

// AddEventConfirmation names the last event of a committed batch.
func (b *Builder) AddEventConfirmation(last custody.EventID) {
	b.AddChunk(kindEventConfirmation, wire.AppendVarints(nil, last.Incarnation, last.Sequence))
}

func (r *chunkReader) readEventID() custody.EventID {
	return custody.EventID{Incarnation: r.ReadVarint(math.MaxUint64), Sequence: r.ReadVarint(math.MaxUint64)}
}

func (r *chunkReader) readEvent() (event custody.LocalEvent) {
	const maxNameBytes = 64
	id := r.readEventID()
	event.Incarnation, event.Sequence, event.Customer = id.Incarnation, id.Sequence, fleet.CustomerID(r.ReadVarint(math.MaxUint32))
	event.Stream.Number, event.Count, event.SavedBytes = r.ReadVarint(math.MaxUint64), r.ReadVarint(MaxOffset), r.ReadVarint(MaxOffset)
	event.Time, event.RetryAt = fleet.Time(r.readMilliseconds()), fleet.Time(r.readMilliseconds())
	r.ReadFlags(&event.IsDatagram)
	event.Kind, event.Reason = custody.EventKind(r.ReadBytes()), string(r.ReadBytes())
	r.RejectIf(len(event.Reason) > maxNameBytes || event.Incarnation == 0)
	for _, address := range [...]*netip.AddrPort{&event.DeviceAddress, &event.PayloadAddress} {
		host, _ := netip.AddrFromSlice(r.ReadBytes()) // An event without a device has the zero address.
		*address = netip.AddrPortFrom(host, uint16(r.ReadVarint(math.MaxUint16)))
	}
	return event
}
