package plan

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A contact is encoded relative to the previous one:
//
//	contact:  station name, interval from the previous start, interval to its end, list of period
//	period:  interval from the contact's start, uplink and downlink rate XOR those of the previous period
//	name:     1 + its index among the earlier names, or 0 and a string
//	interval: 1 + its zigzag-encoded milliseconds, or 0 and its nanoseconds
const (
	intervalUnit        = fleet.Time(time.Millisecond)
	typicalContactBytes = 32
)

type codecState struct {
	previousStart  fleet.Time
	previousPeriod fleet.RatePeriod
}

type contactWriter struct {
	codecState
	data           []byte
	nameReferences map[string]uint64
}

func newContactWriter(contactCount int) *contactWriter {
	return &contactWriter{data: append(make([]byte, 0, 64+typicalContactBytes*contactCount), formatVersion), nameReferences: map[string]uint64{}}
}

func (w *contactWriter) writeIntegers(values ...uint64) {
	w.data = wire.AppendVarints(w.data, values...)
}

func (w *contactWriter) writeID(id fleet.ContactID) { w.data = wire.AppendBytes(w.data, string(id)) }

func (w *contactWriter) writeName(name string) {
	reference := w.nameReferences[name]
	if w.writeIntegers(reference); reference == 0 {
		w.data, w.nameReferences[name] = wire.AppendBytes(w.data, name), uint64(len(w.nameReferences))+1
	}
}

func (w *contactWriter) writeInterval(interval fleet.Time) {
	if unitCount := interval / intervalUnit; interval%intervalUnit == 0 {
		w.writeIntegers(uint64(unitCount<<1^unitCount>>63) + 1)
	} else {
		w.writeIntegers(0, uint64(interval))
	}
}

// writeContact writes all fields except Spacecraft and ID.
func (w *contactWriter) writeContact(contact *fleet.Contact) {
	w.writeName(contact.Station)
	w.writeInterval(contact.Start - w.previousStart)
	w.writeInterval(contact.End - contact.Start)
	w.writeIntegers(uint64(len(contact.Rates)))
	for _, period := range contact.Rates {
		w.writeInterval(period.Start - contact.Start)
		w.writeIntegers(period.UplinkBPS^w.previousPeriod.UplinkBPS, period.DownlinkBPS^w.previousPeriod.DownlinkBPS)
		w.previousPeriod = period
	}
	w.previousStart = contact.Start
}

type contactReader struct {
	wire.Reader
	codecState
	names         []string
	maxListLength int
	// excessiveLength is the list length that exceeded maxListLength, or 0.
	excessiveLength int
}

// decodeValue sets *target only if data is valid, and none of its lists has over maxListLength elements.
func decodeValue[T any](data []byte, maxListLength int, target *T, readValue func(*contactReader) T) error {
	if len(data) > 0 && data[0] > formatVersion {
		return fmt.Errorf("%w: %w: format version %d, expected %d", ErrInvalid, wire.ErrUnknownFormat, data[0], formatVersion)
	}
	if len(data) == 0 || data[0] != formatVersion {
		return fmt.Errorf("%w: format version byte is %v, expected [%d]", ErrInvalid, data[:min(1, len(data))], formatVersion)
	}
	reader := &contactReader{Reader: wire.NewUnversionedReader(data[1:]), maxListLength: maxListLength}
	value := readValue(reader)
	if reader.excessiveLength > 0 {
		return fmt.Errorf("%w: a list has %d contacts or rate periods, expected at most %d", ErrInvalid, reader.excessiveLength, maxListLength)
	}
	if rest, err := reader.GetRemainder(); err != nil || len(rest) > 0 {
		return fmt.Errorf("%w: the encoding of %d bytes is malformed, truncated or has trailing bytes", ErrInvalid, len(data))
	}
	*target = value
	return nil
}

func (r *contactReader) readListLength() int {
	length := r.ReadCount()
	if length > r.maxListLength {
		r.excessiveLength = length
		r.RejectIf(true)
		return 0
	}
	return length
}

func readList[T any](reader *contactReader, readElement func() T) []T {
	length := reader.readListLength()
	elements := slices.Grow([]T(nil), length)
	for ; length > 0 && !reader.HasFailed(); length-- {
		elements = append(elements, readElement())
	}
	return elements
}

func (r *contactReader) readInteger() uint64 { return r.ReadVarint(math.MaxUint64) }

func (r *contactReader) readID() fleet.ContactID { return fleet.ContactID(r.ReadBytes()) }

func (r *contactReader) readName() string {
	if reference := r.ReadVarint(uint64(len(r.names))); reference > 0 {
		return r.names[reference-1]
	}
	r.names = append(r.names, string(r.ReadBytes()))
	return r.names[len(r.names)-1]
}

func (r *contactReader) readInterval() fleet.Time {
	encoded := r.readInteger()
	if encoded == 0 {
		return fleet.Time(r.readInteger())
	}
	zigzag := encoded - 1
	return fleet.Time(zigzag>>1^-(zigzag&1)) * intervalUnit
}

// readContact stores the periods in the empty slice rates, if it has the capacity.
func (r *contactReader) readContact(spacecraft string, id fleet.ContactID, rates []fleet.RatePeriod) fleet.Contact {
	station, start := r.readName(), r.previousStart+r.readInterval()
	end, periodCount := start+r.readInterval(), r.readListLength()
	if periodCount > cap(rates) {
		rates = make([]fleet.RatePeriod, 0, periodCount)
	}
	for ; periodCount > 0 && !r.HasFailed(); periodCount-- {
		r.previousPeriod.Start = start + r.readInterval()
		r.previousPeriod.UplinkBPS ^= r.readInteger()
		r.previousPeriod.DownlinkBPS ^= r.readInteger()
		rates = append(rates, r.previousPeriod)
	}
	r.previousStart = start
	return fleet.Contact{ID: id, Spacecraft: spacecraft, Station: station, Start: start, End: end, Rates: rates}
}

// readNewContact makes one allocation for a contact and its usual single period.
// In an array, one contact that later versions keep would retain all the others.
func (r *contactReader) readNewContact(spacecraft string, id fleet.ContactID) *fleet.Contact {
	var storage struct {
		contact fleet.Contact
		rates   [1]fleet.RatePeriod
	}
	storage.contact = r.readContact(spacecraft, id, storage.rates[:0])
	return &storage.contact
}
