package chunk

import (
	"bytes"
	"crypto/aes"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file encodes the downlink's data segments. One can arrive hours late, so it has only what stays true for as long as its key lasts.

// DataSegment is an opened data segment.
type DataSegment struct {
	// Data, which can be empty, is at Offset of the label's stream.
	Offset uint64
	Data   []byte

	Deadlines []custody.DeadlineMark
	// Facts has the fields that custody.Report.IsPartial names. Its Spec is set only at position 0.
	Facts custody.Report
	// SealedAt is valid with that Spec.
	SealedAt fleet.Time
}

func (f *specFields) listNumbers() []*uint64 {
	return []*uint64{&f.device.high, &f.device.low, &f.device.port, &f.payload.high, &f.payload.low, &f.payload.port, &f.customer, &f.engineer, &f.priority, &f.lifetime, &f.deadline}
}

// GetOffset returns the offset of the first byte at or after position.
func GetOffset(position uint64) uint64 { return max(position, 1) - 1 }

// UnsealedSegment shares only its stream's bytes with the caller, so any thread may seal it.
type UnsealedSegment struct {
	SealedBytes int

	label      segment.Label
	labelBytes int
	parts      [][]byte
}

var tagSpace [aes.BlockSize]byte

// Encode takes the bytes as parts, of length bytes in all, instead of d.Data.
func (d *DataSegment) Encode(label *segment.Label, parts [][]byte, length int) UnsealedSegment {
	facts, end := &d.Facts, d.Offset+uint64(length)
	header := wire.AppendVarints(make([]byte, 0, 64), facts.Saved-end, uint64(facts.End))
	header = wire.AppendBytes(header, encodeDeadlines(d.Offset, end, d.Deadlines))
	if label.Start == 0 {
		header = wire.AppendVarints(header, uint64(d.SealedAt)/DeadlineUnit, wire.PackFlags(&facts.IsConnected, &facts.IsUnattended))
		for _, number := range new(buildSpecFields(facts.Spec)).listNumbers() {
			header = wire.AppendVarints(header, *number)
		}
	}
	labelled := label.AppendTo(make([]byte, 0, segment.MaxLabelBytes))
	head := wire.AppendBytes(labelled, header)
	return UnsealedSegment{len(head) + length + len(tagSpace), *label, len(labelled), slices.Concat([][]byte{head}, parts, [][]byte{tagSpace[:]})}
}

// Seal returns the segment in new memory.
func (u *UnsealedSegment) Seal(cipher *session.DataCipher) []byte {
	sealed := bytes.Join(u.parts, nil) // Unlike make, it does not zero the buffer first.
	return cipher.Seal(&u.label, sealed[:len(sealed)-len(tagSpace)], u.labelBytes)
}

// OpenDataSegment decrypts sealed in place. It starts with label, in labelBytes bytes.
func OpenDataSegment(cipher *session.DataCipher, label *segment.Label, sealed []byte, labelBytes int) (DataSegment, error) {
	plaintext, err := cipher.Open(label, sealed, labelBytes)
	if err != nil {
		return DataSegment{}, err
	}
	return decodeDataSegment(label, plaintext)
}

func decodeDataSegment(label *segment.Label, plaintext []byte) (DataSegment, error) {
	outer := wire.NewUnversionedReader(plaintext)
	header := chunkReader{wire.NewUnversionedReader(outer.ReadBytes())}
	d := DataSegment{Offset: GetOffset(label.Start), Data: outer.ReadFixedBytes(outer.CountUnreadBytes())}
	end := d.Offset + uint64(len(d.Data))
	d.Facts = custody.Report{Number: label.Stream, IsPartial: true, Saved: end + header.ReadVarint(MaxOffset), End: custody.End(header.ReadVarint(uint64(custody.EndReset)))}
	deadlines := chunkReader{wire.NewUnversionedReader(header.ReadBytes())}
	if d.Deadlines = deadlines.readDeadlines(d.Offset); label.Start == 0 {
		d.SealedAt = fleet.Time(header.ReadVarint(2*MaxOffset/DeadlineUnit) * DeadlineUnit)
		header.ReadFlags(&d.Facts.IsConnected, &d.Facts.IsUnattended)
		var fields specFields
		for _, number := range fields.listNumbers() {
			*number = header.ReadVarint(math.MaxUint64)
		}
		header.RejectIf(!fields.isValid())
		d.Facts.Spec = fields.buildSpec()
	}
	if outer.HasFailed() || header.HasFailed() || deadlines.HasFailed() || label.End != GetEndPosition(&d.Facts, end) || d.Facts.Saved > MaxOffset {
		return DataSegment{}, ErrMalformed
	}
	return d, nil
}

// GetEndPosition returns the end of a segment whose bytes end at offset.
func GetEndPosition(report *custody.Report, offset uint64) uint64 {
	if offset == report.Saved && report.End != custody.EndNone {
		return offset + 2
	}
	return offset + 1
}
