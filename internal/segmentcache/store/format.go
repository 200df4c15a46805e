package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A file is records: a fileHeader, sealed segments, and once it is complete a fileIndex and a trailer, which has the offset of that.
// A record is the length (4) and the CRC-32C (4) of its content, and the content.

const (
	recordHeaderBytes = 8
	trailerBytes      = recordHeaderBytes + 4
	// MaxSegmentBytes is the size limit of a sealed segment.
	MaxSegmentBytes = 128 << 10
	// chunkBytes is the size of one read. It exceeds any record but the index.
	chunkBytes = 1 << 20
	// maxRunBytes bounds what is read to find a position. It gives about 10 MB of index for each TB.
	maxRunBytes = 8 << 20
	fileSuffix  = ".segments"
)

var (
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
	errDamagedRecord = errors.New("a record is truncated, or fails its checksum")
)

// fileHeader is what all segments of a file have in common.
type fileHeader struct {
	Spacecraft fleet.SpacecraftID
	Customer   fleet.CustomerID
	Priority   fleet.Priority
	Carrier    Carrier
	CreatedAt  fleet.Time
}

// fileIndex spares a restart from reading the segments.
type fileIndex struct {
	Runs []run
	// Expiry is the latest of the segments, or neverExpires.
	Expiry fleet.Time
}

const neverExpires = fleet.Time(1<<63 - 1)

// run is consecutive records that have consecutive positions of one stream.
type run struct {
	_                  struct{} `cbor:",toarray"`
	KeyID              uint32
	Stream, Start, End uint64
	Offset, Length     uint32
	IsAwaited          bool
}

func (x *fileIndex) addRecord(next run, expiry fleet.Time) {
	if x.Expiry = max(x.Expiry, expiry); expiry == 0 {
		x.Expiry = neverExpires
	}
	if len(x.Runs) > 0 {
		last := &x.Runs[len(x.Runs)-1]
		if last.KeyID == next.KeyID && last.Stream == next.Stream && last.End == next.Start && last.Length+next.Length <= maxRunBytes {
			last.End, last.Length = next.End, last.Length+next.Length
			return
		}
	}
	x.Runs = append(x.Runs, next)
}

func formatFileName(number uint64) string { return fmt.Sprintf("%016x%s", number, fileSuffix) }

func parseFileName(name string) (number uint64, isValid bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 16, 63)
	return number, err == nil && name == formatFileName(number)
}

func writeRecord(output io.Writer, content []byte) error {
	var header [recordHeaderBytes]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(content)))
	binary.BigEndian.PutUint32(header[4:], crc32.Checksum(content, castagnoli))
	if _, err := output.Write(header[:]); err != nil {
		return err
	}
	_, err := output.Write(content)
	return err
}

// parseRecord returns the content of the record at the start of data. That is never empty, so zeroed sectors are no records.
func parseRecord(data []byte) (content []byte, err error) {
	if len(data) <= recordHeaderBytes {
		return nil, errDamagedRecord
	}
	length, content := binary.BigEndian.Uint32(data), data[recordHeaderBytes:]
	if length == 0 || uint64(length) > uint64(len(content)) || crc32.Checksum(content[:length], castagnoli) != binary.BigEndian.Uint32(data[4:]) {
		return nil, errDamagedRecord
	}
	return content[:length:length], nil
}

// writeIndex completes a file of sizeBytes, and returns its new size.
func writeIndex(output io.Writer, index *fileIndex, sizeBytes uint32) (uint32, error) {
	encoded := wire.Encode(index)
	err := errors.Join(writeRecord(output, encoded), writeRecord(output, binary.BigEndian.AppendUint32(nil, sizeBytes)))
	return sizeBytes + recordHeaderBytes + uint32(len(encoded)) + trailerBytes, err
}

// record is a segment that was read and verified.
type record struct {
	offset uint32
	label  segment.Label
	sealed []byte
}

func (r *record) getNextOffset() uint32 { return r.offset + recordHeaderBytes + uint32(len(r.sealed)) }

// readChunk returns the whole, valid segments that follow each other from offset, within chunkBytes and before endOffset.
func readChunk(input io.ReaderAt, offset, endOffset uint32) (records []record, err error) {
	data := make([]byte, min(endOffset-offset, chunkBytes))
	if _, err := input.ReadAt(data, int64(offset)); err != nil {
		return nil, err
	}
	for len(data) > 0 {
		next := record{offset: offset}
		if next.sealed, err = parseRecord(data); err == nil {
			next.label, _, err = segment.ParseLabel(next.sealed)
		}
		if err != nil {
			break
		}
		records, data, offset = append(records, next), data[next.getNextOffset()-offset:], next.getNextOffset()
	}
	if len(records) > 0 {
		return records, nil
	}
	return nil, errDamagedRecord
}

func readRecord(input io.ReaderAt, offset, endOffset uint32) ([]byte, error) {
	data := make([]byte, endOffset-offset)
	if _, err := input.ReadAt(data, int64(offset)); err != nil {
		return nil, err
	}
	return parseRecord(data)
}

// readHeader returns the header of a file of sizeBytes, and the offset of its first segment.
func readHeader(input io.ReaderAt, sizeBytes uint32) (header fileHeader, offset uint32, err error) {
	const maxHeaderBytes = 4 << 10
	content, err := readRecord(input, 0, min(sizeBytes, maxHeaderBytes))
	if err == nil {
		_, err = wire.DecodeStored(content, &header)
	}
	return header, recordHeaderBytes + uint32(len(content)), err
}

// readIndex returns the index of a complete file of sizeBytes, and the offset at which its segments end.
func readIndex(input io.ReaderAt, sizeBytes uint32) (index fileIndex, endOffset uint32, err error) {
	trailerOffset := max(sizeBytes, trailerBytes) - trailerBytes
	content, err := readRecord(input, trailerOffset, sizeBytes)
	if err != nil || len(content) != 4 || binary.BigEndian.Uint32(content) >= trailerOffset {
		return index, 0, errDamagedRecord
	}
	endOffset = binary.BigEndian.Uint32(content)
	if content, err = readRecord(input, endOffset, trailerOffset); err == nil {
		_, err = wire.DecodeStored(content, &index)
	}
	for _, listed := range index.Runs {
		if listed.Start >= listed.End || listed.End > segment.MaxPosition || uint64(listed.Offset)+uint64(listed.Length) > uint64(endOffset) {
			err = errDamagedRecord
		}
	}
	return index, endOffset, err
}

// scanSegments builds the index of an incomplete file from its segments, up to the first that is damaged.
func scanSegments(input io.ReaderAt, offset, sizeBytes uint32) (index fileIndex, endOffset uint32) {
	for offset < sizeBytes {
		records, err := readChunk(input, offset, sizeBytes)
		if err != nil {
			break
		}
		for _, scanned := range records {
			label := &scanned.label
			offset = scanned.getNextOffset()
			index.addRecord(run{
				KeyID: label.KeyID, Stream: label.Stream, Start: label.Start, End: label.End, IsAwaited: label.IsAwaited,
				Offset: scanned.offset, Length: offset - scanned.offset,
			}, label.Expiry)
		}
	}
	return index, offset
}
