package wal

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file distinguishes another release's files, which must stay unchanged, from damaged ones, which are cut or erased.
// Every later version must keep the record header and the checkpoint trailer, and include its version in their checksums.

// versionOffset is the index of the format version in a magic.
const versionOffset = 3

// hasOtherVersion excludes version 0, which is what a torn write leaves.
func hasOtherVersion(record []byte) bool {
	return len(record) > versionOffset && bytes.HasPrefix(record, []byte(recordMagic[:versionOffset])) && record[versionOffset] > recordVersion
}

// checkRecordVersion examines the invalid record at position.
func checkRecordVersion(data []byte, position Position) error {
	if !hasOtherVersion(data[position.Offset:]) || !isVersionConfirmed(data, position) {
		return nil
	}
	return fmt.Errorf("%w: the record in %s at offset %d has version %d, expected %d",
		wire.ErrUnknownFormat, formatSegmentName(position.Segment), position.Offset, data[position.Offset+versionOffset], recordMagic[versionOffset])
}

// isVersionConfirmed reports whether the checksum of the record at position covers its version byte, or a later
// record repeats that byte. This release appends nothing after an unknown version, so a later valid record shows damage.
func isVersionConfirmed(data []byte, position Position) bool {
	magic, rest := data[position.Offset:][:len(recordMagic)], data[position.Offset:][len(recordMagic):]
	if _, _, isValid := decodeRecordOfVersion(data, position, magic[versionOffset]); isValid {
		return true
	}
	if head, _, isValid := decodeRecordOfVersion(data, position, recordVersion); isValid {
		body := head.locateBody(position)
		rest = data[body.Offset+body.Length:] // A body can contain any magic.
	}
	return bytes.Contains(rest, magic) && !hasLaterRecord(data, position, 0)
}

// findUnknownVersion scans the last segment that has content, which replay does not reach in a corrupt log.
func (l *Log) findUnknownVersion(lastSegment uint32) error {
	for lastSegment > 1 && l.segmentSizes[lastSegment] == 0 {
		lastSegment--
	}
	if _, err := l.scanSegment(Position{Segment: lastSegment}, false, mirror{}, &Recovered{}); errors.Is(err, wire.ErrUnknownFormat) {
		return err
	}
	return nil
}
