package plan

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"passvpn/internal/fleet"
	"passvpn/internal/wire"
)

// A Diff has its own encoding because that is a third of the size of CBOR; see
// journal/plan-changes.md. Integers are unsigned varints, and a string or list
// begins with its length:
//
//	diff:    format version, base version, version, horizon, list of change
//	change:  spacecraft, list of removed ID, list of contact
//	contact: ID, station, start, duration, list of segment
//	segment: offset from start, uplink rate, downlink rate
//	ContactList: format version, list of (spacecraft, contact)
//	Summary: format version, four such lists: added, removed, before and after modification
const formatVersion = 1

// MarshalBinary implements encoding.BinaryMarshaler.
func (d Diff) MarshalBinary() ([]byte, error) {
	data := wire.AppendVarints(newEncodingBuffer(d.CountChanges()), d.BaseVersion, d.Version, uint64(d.Horizon), uint64(len(d.Changes)))
	for _, change := range d.Changes {
		data = wire.AppendVarints(wire.AppendBytes(data, change.Spacecraft), uint64(len(change.Removed)))
		for _, id := range change.Removed {
			data = wire.AppendBytes(data, string(id))
		}
		data = wire.AppendVarints(data, uint64(len(change.Added)))
		for _, contact := range change.Added {
			data = appendContact(data, contact)
		}
	}
	return data, nil
}

func appendContact(data []byte, contact *fleet.Contact) []byte {
	data = wire.AppendBytes(wire.AppendBytes(data, string(contact.ID)), contact.Station)
	data = wire.AppendVarints(data, uint64(contact.Start), uint64(contact.End-contact.Start), uint64(len(contact.Rates)))
	for _, segment := range contact.Rates {
		data = wire.AppendVarints(data, uint64(segment.Start-contact.Start), segment.UplinkBPS, segment.DownlinkBPS)
	}
	return data
}

// newEncodingBuffer returns the format version, with capacity for contactCount typical contacts.
func newEncodingBuffer(contactCount int) []byte {
	return wire.AppendVarints(make([]byte, 0, 64+48*contactCount), formatVersion)
}

// maxContactListLength bounds the memory of a decoded request.
const maxContactListLength = 1_000_000

// ContactList is a list of contacts, valid or not, with a compact encoding.
type ContactList []fleet.Contact

// MarshalBinary implements encoding.BinaryMarshaler.
func (l ContactList) MarshalBinary() ([]byte, error) {
	data := wire.AppendVarints(newEncodingBuffer(len(l)), uint64(len(l)))
	for index := range l {
		data = appendContact(wire.AppendBytes(data, l[index].Spacecraft), &l[index])
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *ContactList) UnmarshalBinary(data []byte) error {
	if length, _ := binary.Uvarint(data[min(1, len(data)):]); length > maxContactListLength {
		return fmt.Errorf("%w: the list has %d contacts, expected at most %d", ErrInvalid, length, maxContactListLength)
	}
	return decodeValue(data, l, func(reader *contactReader) ContactList {
		return readList(reader, func() fleet.Contact { return reader.readContact(reader.readName()) })
	})
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s Summary) MarshalBinary() ([]byte, error) {
	var before, after []*fleet.Contact
	for _, modification := range s.Modified {
		before, after = append(before, modification.Before), append(after, modification.After)
	}
	data := newEncodingBuffer(len(s.Added) + len(s.Removed) + 2*len(s.Modified))
	for _, contacts := range [][]*fleet.Contact{s.Added, s.Removed, before, after} {
		data = wire.AppendVarints(data, uint64(len(contacts)))
		for _, contact := range contacts {
			data = appendContact(wire.AppendBytes(data, contact.Spacecraft), contact)
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Summary) UnmarshalBinary(data []byte) error {
	return decodeValue(data, s, func(reader *contactReader) Summary {
		readContacts := func() []*fleet.Contact {
			return readList(reader, func() *fleet.Contact { return new(reader.readContact(reader.readName())) })
		}
		summary, before, after := Summary{Added: readContacts(), Removed: readContacts()}, readContacts(), readContacts()
		for index := range min(len(before), len(after)) {
			summary.Modified = append(summary.Modified, Modification{before[index], after[index]})
		}
		return summary
	})
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Diff) UnmarshalBinary(data []byte) error {
	return decodeValue(data, d, func(reader *contactReader) Diff {
		diff := Diff{BaseVersion: reader.readInteger(), Version: reader.readInteger(), Horizon: reader.readTime()}
		diff.Changes = readList(reader, func() SpacecraftDiff {
			spacecraft := string(reader.ReadBytes())
			return SpacecraftDiff{
				Spacecraft: spacecraft,
				Removed:    readList(reader, func() fleet.ContactID { return fleet.ContactID(reader.ReadBytes()) }),
				Added:      readList(reader, func() *fleet.Contact { return new(reader.readContact(spacecraft)) }),
			}
		})
		return diff
	})
}

func decodeValue[T any](data []byte, target *T, readValue func(*contactReader) T) error {
	if len(data) == 0 || data[0] != formatVersion {
		return fmt.Errorf("%w: format version byte is %v, expected [%d]", ErrInvalid, data[:min(1, len(data))], formatVersion)
	}
	reader := &contactReader{Reader: wire.NewUnversionedReader(data[1:]), names: map[string]string{}}
	value := readValue(reader)
	if rest, err := reader.GetRemainder(); err != nil || len(rest) > 0 {
		return fmt.Errorf("%w: the encoding of %d bytes is truncated or has trailing bytes", ErrInvalid, len(data))
	}
	*target = value
	return nil
}

type contactReader struct {
	wire.Reader
	names map[string]string
}

func (r *contactReader) readInteger() uint64 { return r.ReadVarint(math.MaxUint64) }

func (r *contactReader) readTime() fleet.Time { return fleet.Time(r.readInteger()) }

// readName interns the string that it reads.
func (r *contactReader) readName() string {
	encoded := r.ReadBytes()
	name, isKnown := r.names[string(encoded)]
	if !isKnown {
		name = string(encoded)
		r.names[name] = name
	}
	return name
}

func (r *contactReader) readContact(spacecraft string) fleet.Contact {
	contact := fleet.Contact{ID: fleet.ContactID(r.ReadBytes()), Spacecraft: spacecraft, Station: r.readName(), Start: r.readTime()}
	contact.End = contact.Start + r.readTime()
	contact.Rates = readList(r, func() fleet.RateSegment {
		return fleet.RateSegment{Start: contact.Start + r.readTime(), UplinkBPS: r.readInteger(), DownlinkBPS: r.readInteger()}
	})
	return contact
}

func readList[T any](reader *contactReader, readElement func() T) []T {
	length := reader.ReadCount()
	elements := slices.Grow([]T(nil), length)
	for ; length > 0 && !reader.HasFailed(); length-- {
		elements = append(elements, readElement())
	}
	return elements
}
