package udpsession

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A frame is its kind (1 byte), the length of its body (2 bytes) and the body. A receiver skips unknown kinds.
const (
	framePadding = 0
	framePing    = 1 // Requests an immediate acknowledgement.
	frameAck     = 2
	frameData    = 3

	frameHeaderBytes   = 3
	maxDataHeaderBytes = frameHeaderBytes + 1 + binary.MaxVarintLen64
	// maxValue keeps sums of offsets and packet numbers from overflowing.
	maxValue = 1 << 62
	// maxAckSpanCount keeps an acknowledgement within a packet of basePacketBytes.
	maxAckSpanCount = 60
)

func appendFrameHeader(buffer []byte, kind byte) []byte { return append(buffer, kind, 0, 0) }

// finishFrame sets the length of the frame that starts at buffer[start].
func finishFrame(buffer []byte, start int) []byte {
	binary.BigEndian.PutUint16(buffer[start+1:], uint16(len(buffer)-start-frameHeaderBytes))
	return buffer
}

// appendPadding extends buffer to length, if a frame fits.
func appendPadding(buffer []byte, length int) []byte {
	bodyBytes := length - len(buffer) - frameHeaderBytes
	if bodyBytes < 0 {
		return buffer
	}
	return finishFrame(append(appendFrameHeader(buffer, framePadding), make([]byte, bodyBytes)...), len(buffer))
}

func cutFrame(frames []byte) (kind byte, body, remainder []byte, err error) {
	if len(frames) >= frameHeaderBytes {
		if end := frameHeaderBytes + int(binary.BigEndian.Uint16(frames[1:])); end <= len(frames) {
			return frames[0], frames[frameHeaderBytes:end], frames[end:], nil
		}
	}
	return 0, nil, nil, fmt.Errorf("%w: frame exceeds the packet's remaining %d bytes", wire.ErrMalformed, len(frames))
}

type ackFrame struct {
	// limits gives each stream's credit, as an offset.
	limits [StreamCount]uint64
	// delay is the time since the highest packet number arrived.
	delay    time.Duration
	received spanSet
}

func (a *ackFrame) appendTo(buffer []byte) []byte {
	start, previous := len(buffer), uint64(0)
	buffer = wire.AppendVarints(appendFrameHeader(buffer, frameAck), a.limits[:]...)
	buffer = wire.AppendVarints(buffer, uint64(a.delay.Microseconds()), uint64(len(a.received)))
	for _, received := range a.received {
		buffer, previous = wire.AppendVarints(buffer, received.start-previous, received.end-received.start), received.end
	}
	return finishFrame(buffer, start)
}

// decodeBody rejects packet numbers from nextNumber on. It reuses a.received, and ignores trailing fields.
func (a *ackFrame) decodeBody(body []byte, nextNumber uint64) error {
	reader := wire.NewUnversionedReader(body)
	for stream := range a.limits {
		a.limits[stream] = reader.ReadVarint(maxValue)
	}
	a.delay = time.Duration(reader.ReadVarint(maxValue/uint64(time.Microsecond))) * time.Microsecond
	count, previous := reader.ReadCount(), uint64(0)
	a.received = slices.Grow(a.received[:0], count)
	for range count {
		start := previous + reader.ReadVarint(nextNumber-previous)
		previous = start + reader.ReadVarint(nextNumber-start)
		a.received = append(a.received, span{start, previous})
	}
	_, err := reader.GetRemainder()
	return err
}
