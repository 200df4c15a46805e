package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func FuzzRecordReader(f *testing.F) {
	for readBytes := range uint8(24) {
		f.Add([]byte("\x17\x03\x03\x00\x02ab\x17\x03\x03\x00\x00\x17\x03\x03\x00\x07abcdefg\x17\x03\x03\x00\x01a\x17\x03"), readBytes, int(readBytes%3)*8)
	}
	f.Fuzz(func(t *testing.T, input []byte, readBytes uint8, successorOffset int) {
		var boundaries []int
		for offset := 0; offset+5 <= len(input); boundaries = append(boundaries, offset) {
			offset += 5 + int(binary.BigEndian.Uint16(input[offset+3:]))
		}
		reader, buffer := recordReader{source: bytes.NewReader(input)}, make([]byte, int(readBytes)+1)
		for offset := 0; offset < len(input); {
			count, err := reader.readRecords(buffer, func() bool { return offset >= successorOffset })
			if err != nil || !bytes.HasPrefix(input[offset:], buffer[:count]) {
				t.Fatalf("read %x and %v at offset %d of %x", buffer[:count], err, offset, input)
			}
			if offset >= successorOffset && slices.ContainsFunc(boundaries, func(end int) bool { return offset < end && end < offset+count }) {
				t.Fatalf("a read of %d bytes at offset %d crosses one of the boundaries %v", count, offset, boundaries)
			}
			offset += count
		}
	})
}
