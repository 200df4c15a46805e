package plan

import (
	"encoding/binary"
	"fmt"

	"passvpn/internal/fleet"
)

// A Diff has its own encoding because that is a third of the size of CBOR; see
// journal/plan-changes.md. Integers are unsigned varints, and a string or list
// begins with its length:
//
//	diff:    format version, base version, version, horizon, list of change
//	change:  spacecraft, list of removed ID, list of contact
//	contact: ID, station, start, duration, list of segment
//	segment: offset from start, uplink rate, downlink rate
const diffFormatVersion = 1

// MarshalBinary implements encoding.BinaryMarshaler.
func (d Diff) MarshalBinary() ([]byte, error) {
	data := appendIntegers(nil, diffFormatVersion, d.BaseVersion, d.Version, uint64(d.Horizon), uint64(len(d.Changes)))
	for _, change := range d.Changes {
		data = appendIntegers(appendString(data, change.Spacecraft), uint64(len(change.Removed)))
		for _, id := range change.Removed {
			data = appendString(data, string(id))
		}
		data = appendIntegers(data, uint64(len(change.Added)))
		for _, contact := range change.Added {
			data = appendString(appendString(data, string(contact.ID)), contact.Station)
			data = appendIntegers(data, uint64(contact.Start), uint64(contact.End-contact.Start), uint64(len(contact.Rates)))
			for _, segment := range contact.Rates {
				data = appendIntegers(data, uint64(segment.Start-contact.Start), segment.UplinkBPS, segment.DownlinkBPS)
			}
		}
	}
	return data, nil
}

func appendIntegers(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendString(data []byte, text string) []byte {
	return append(appendIntegers(data, uint64(len(text))), text...)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Diff) UnmarshalBinary(data []byte) error {
	reader := &diffReader{data: data, stationNames: map[string]string{}}
	if version := reader.readInteger(); version != diffFormatVersion {
		return fmt.Errorf("%w: diff format version %d, expected %d", ErrInvalid, version, diffFormatVersion)
	}
	diff := Diff{BaseVersion: reader.readInteger(), Version: reader.readInteger(), Horizon: reader.readTime()}
	diff.Changes = readList(reader, func() SpacecraftDiff {
		spacecraft := string(reader.readBytes())
		return SpacecraftDiff{
			Spacecraft: spacecraft,
			Removed:    readList(reader, func() fleet.ContactID { return fleet.ContactID(reader.readBytes()) }),
			Added:      readList(reader, func() *fleet.Contact { return reader.readContact(spacecraft) }),
		}
	})
	if reader.isTruncated || len(reader.data) > 0 {
		return fmt.Errorf("%w: diff of %d bytes is truncated or has trailing bytes", ErrInvalid, len(data))
	}
	*d = diff
	return nil
}

// diffReader returns zero values once isTruncated is set.
type diffReader struct {
	data         []byte
	isTruncated  bool
	stationNames map[string]string
}

func (r *diffReader) readInteger() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.data, r.isTruncated = nil, true
		return 0
	}
	r.data = r.data[length:]
	return value
}

func (r *diffReader) readTime() fleet.Time { return fleet.Time(r.readInteger()) }

func (r *diffReader) readBytes() []byte {
	length := r.readInteger()
	if length > uint64(len(r.data)) {
		r.data, r.isTruncated = nil, true
		return nil
	}
	value := r.data[:length]
	r.data = r.data[length:]
	return value
}

func (r *diffReader) readContact(spacecraft string) *fleet.Contact {
	contact := &fleet.Contact{ID: fleet.ContactID(r.readBytes()), Spacecraft: spacecraft}
	station := r.readBytes()
	if contact.Station = r.stationNames[string(station)]; contact.Station == "" {
		contact.Station = string(station)
		r.stationNames[contact.Station] = contact.Station
	}
	contact.Start = r.readTime()
	contact.End = contact.Start + r.readTime()
	contact.Rates = readList(r, func() fleet.RateSegment {
		return fleet.RateSegment{Start: contact.Start + r.readTime(), UplinkBPS: r.readInteger(), DownlinkBPS: r.readInteger()}
	})
	return contact
}

func readList[T any](reader *diffReader, readElement func() T) []T {
	var elements []T
	for remaining := reader.readInteger(); remaining > 0 && !reader.isTruncated; remaining-- {
		elements = append(elements, readElement())
	}
	return elements
}
