package wire

import (
	"encoding/binary"
	"math"
)

// AppendCBORNumber appends what Encode writes for an unsigned field.
func AppendCBORNumber(buffer []byte, value uint64) []byte { return appendCBORHead(buffer, 0x00, value) }

// AppendCBORBytes appends what Encode writes for a []byte that is not nil.
func AppendCBORBytes(buffer, data []byte) []byte {
	return append(appendCBORHead(buffer, 0x40, uint64(len(data))), data...)
}

// appendCBORHead follows RFC 8949, section 3.
func appendCBORHead(buffer []byte, majorType byte, argument uint64) []byte {
	switch {
	case argument < 24:
		return append(buffer, majorType|byte(argument))
	case argument <= math.MaxUint8:
		return append(buffer, majorType|24, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, majorType|25), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(buffer, majorType|26), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(buffer, majorType|27), argument)
	}
}
