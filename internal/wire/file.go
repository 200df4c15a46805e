package wire

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"
)

// EncodeFile returns the result of Encode followed by its IEEE CRC-32.
func EncodeFile(value any) []byte {
	encoded := Encode(value)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// DecodeFile is DecodeStored for the result of EncodeFile, or of Encode in a file of release 0.1.
// It gives ErrUnknownFormat only under a valid checksum, so damage is never taken for a later version.
func DecodeFile(data []byte, value any) error {
	if end := len(data) - crc32.Size; end > 0 && binary.LittleEndian.Uint32(data[end:]) == crc32.ChecksumIEEE(data[:end]) {
		_, err := DecodeStored(data[:end], value)
		return err
	}
	if rest, err := DecodeStored(data, value); err != nil || len(rest) > 0 {
		return fmt.Errorf("%w: checksum mismatch", ErrMalformed)
	}
	return nil
}

// EncodeCheckedFile returns the result of Encode after its IEEE CRC-32. It is for files that never lacked a checksum.
func EncodeCheckedFile(value any) []byte {
	encoded := Encode(value)
	return append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
}

// DecodeCheckedFile is DecodeStored for the result of EncodeCheckedFile.
func DecodeCheckedFile(data []byte, value any) error {
	if len(data) < crc32.Size {
		return fmt.Errorf("the file has %d bytes, expected a checksum of %d", len(data), crc32.Size)
	}
	if actual, expected := crc32.ChecksumIEEE(data[crc32.Size:]), binary.LittleEndian.Uint32(data); actual != expected {
		return fmt.Errorf("the file's checksum is %#x, expected %#x", actual, expected)
	}
	_, err := DecodeStored(data[crc32.Size:], value)
	return err
}

// CutCheckedFile splits a concatenation of results of EncodeCheckedFile after the first. If that is malformed, first is all of data.
func CutCheckedFile(data []byte) (first, rest []byte) {
	rest, _ = Decode(data[min(len(data), crc32.Size):], new(cbor.RawMessage))
	return data[:len(data)-len(rest)], rest
}
