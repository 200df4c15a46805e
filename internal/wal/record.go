package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// recordMagic starts each record. Its last byte is the format version.
const (
	recordMagic   = "PVL\x01"
	recordVersion = 1
	headerBytes   = 24
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrCorrupt reports that synced data is missing or fails its checksum.
var ErrCorrupt = errors.New("log is corrupt")

// ErrUnreadable accompanies ErrCorrupt if the read itself failed, as with EIO. The stored bytes may be intact.
var ErrUnreadable = errors.New("read failed")

// transientErrors come from the state of the process, not from the stored bytes.
var transientErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, fs.ErrPermission, fs.ErrClosed}

// missingDataErrors show that a segment is missing or truncated.
var missingDataErrors = []error{fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF}

// Position is a byte position in the log. Segments are numbered from 1.
type Position struct{ Segment, Offset uint32 }

// Location identifies a record's body.
type Location struct {
	_                                 struct{} `cbor:",toarray"`
	Segment, Offset, Length, Checksum uint32
}

// Matches reports whether body is the one that was written at the location.
func (l Location) Matches(body []byte) bool {
	return len(body) == int(l.Length) && crc32.Checksum(body, castagnoli) == l.Checksum
}

// header follows the magic and its own checksum, and precedes the metadata and the body.
type header struct {
	metadataBytes, bodyBytes, bodyChecksum uint32
	// syncedOffset is how much of the segment was durable when the record was written.
	syncedOffset uint32
}

// computeChecksum covers the position, so that a log stored as a body cannot pass for records.
func computeChecksum(version byte, position Position, fields, metadata []byte) uint32 {
	seed := position.Segment*0x9e3779b1 ^ position.Offset ^ uint32(version-1)<<24
	return crc32.Update(crc32.Update(seed, castagnoli, fields), castagnoli, metadata)
}

func (h header) encode(position Position, metadata []byte) []byte {
	return h.encodeInto(new([headerBytes]byte), position, metadata)
}

func (h header) encodeInto(buffer *[headerBytes]byte, position Position, metadata []byte) []byte {
	encoded := append(buffer[:0], recordMagic...)
	for _, field := range [...]uint32{0, h.metadataBytes, h.bodyBytes, h.bodyChecksum, h.syncedOffset} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	binary.LittleEndian.PutUint32(encoded[4:], computeChecksum(recordVersion, position, encoded[8:], metadata))
	return encoded
}

// decodeRecord parses the record at position of a segment's data, without verifying its body.
func decodeRecord(data []byte, position Position) (head header, metadata []byte, isValid bool) {
	head, metadata, isValid = decodeRecordOfVersion(data, position, recordVersion)
	return head, metadata, isValid && string(data[position.Offset:][:len(recordMagic)]) == recordMagic
}

// decodeRecordOfVersion ignores the magic, and verifies the checksum for version.
func decodeRecordOfVersion(data []byte, position Position, version byte) (head header, metadata []byte, isValid bool) {
	data = data[position.Offset:]
	head, metadata, isValid = decodeHeader(data, position, version)
	return head, metadata, isValid && uint64(head.bodyBytes) <= uint64(len(data)-headerBytes-len(metadata))
}

// decodeHeader parses the header and the metadata with which data starts.
func decodeHeader(data []byte, position Position, version byte) (head header, metadata []byte, isValid bool) {
	if len(data) < headerBytes {
		return head, nil, false
	}
	readField := func(index int) uint32 { return binary.LittleEndian.Uint32(data[4*index:]) }
	head = header{readField(2), readField(3), readField(4), readField(5)}
	if headerBytes+uint64(head.metadataBytes) > uint64(len(data)) {
		return head, nil, false
	}
	metadata = data[headerBytes:][:head.metadataBytes]
	return head, metadata, readField(1) == computeChecksum(version, position, data[8:headerBytes], metadata)
}

func (h header) locateBody(position Position) Location {
	return Location{Segment: position.Segment, Offset: position.Offset + headerBytes + h.metadataBytes, Length: h.bodyBytes, Checksum: h.bodyChecksum}
}

const segmentNameFormat = "%010d.log"

func formatSegmentName(segment uint32) string { return fmt.Sprintf(segmentNameFormat, segment) }

// ReadBody returns a verified body. It blocks. An error other than ErrCorrupt says nothing about the stored bytes.
func ReadBody(directory vfs.FS, location Location) ([]byte, error) {
	name, body := formatSegmentName(location.Segment), make([]byte, location.Length)
	reader, _, err := directory.OpenReader(name)
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(reader, int64(location.Offset), int64(location.Length)), body)
		err = errors.Join(err, reader.Close())
	}
	isCause := func(target error) bool { return errors.Is(err, target) }
	switch {
	case err == nil && location.Matches(body):
		return body, nil
	case err == nil:
		err = errors.New("checksum mismatch")
	case slices.ContainsFunc(transientErrors, isCause):
		return nil, err
	case !slices.ContainsFunc(missingDataErrors, isCause):
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return nil, fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupt, name, location.Offset, err)
}
