package transport

import (
	"encoding/binary"
	"io"
	"slices"
)

// recordReader follows the boundaries of TLS records. crypto/tls keeps whatever
// it reads ahead, so a session must not be given a record of its successor.
type recordReader struct {
	source io.Reader
	// withheld was read from source, and not yet returned.
	withheld []byte
	// header is the current record's type (1 byte), version (2) and length (2).
	header                      [5]byte
	headerBytes, remainingBytes int
}

// readRecords is Read, except that it stops at the end of a record if hasSuccessor.
func (r *recordReader) readRecords(buffer []byte, hasSuccessor func() bool) (count int, err error) {
	if len(r.withheld) > 0 {
		count = copy(buffer, r.withheld)
		r.withheld = r.withheld[count:]
	} else {
		count, err = r.source.Read(buffer)
	}
	for offset := 0; offset < count; {
		// The successor can start during the read.
		if offset += r.skipRecord(buffer[offset:count]); offset < count && hasSuccessor() {
			r.withheld = slices.Concat(buffer[offset:count], r.withheld)
			return offset, nil
		}
	}
	return count, err
}

// skipRecord returns the length of the prefix of data that belongs to the current record.
func (r *recordReader) skipRecord(data []byte) int {
	headerCount := copy(r.header[r.headerBytes:], data)
	if r.headerBytes += headerCount; r.headerBytes < len(r.header) {
		return headerCount
	}
	if headerCount > 0 {
		r.remainingBytes = int(binary.BigEndian.Uint16(r.header[3:]))
	}
	bodyCount := min(len(data)-headerCount, r.remainingBytes)
	if r.remainingBytes -= bodyCount; r.remainingBytes == 0 {
		r.headerBytes = 0
	}
	return headerCount + bodyCount
}
