// Package radio is the modem interface: the messages of
// transport.ProtocolModem, and its clients for a station and a spacecraft.
// docs/internals/modem-interface.md describes the protocol.
//
// The two ends share no clock. Every conversion between their monotonic clocks
// errs toward an earlier deadline, so no delay or pause extends one.
//
// Everything in this package is used on the node's loop.
package radio

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// LengthBytes is the size of the length before each frame of a Batch. It is not transmitted on the air.
const LengthBytes = 2

// Batch is a sequence of frames, each after its big-endian 16-bit length. The
// backhaul uses the same encoding, so a station forwards a batch without
// copying it. The zero value is empty.
type Batch []byte

// ParseBatch checks that data holds whole frames of 1 to fleet.MaxFrameBytes bytes. The result aliases data.
func ParseBatch(data []byte) (Batch, error) {
	for rest := data; len(rest) > 0; {
		if len(rest) < LengthBytes {
			return nil, fmt.Errorf("%w: truncated frame length", wire.ErrMalformed)
		}
		length, limit := int(binary.BigEndian.Uint16(rest)), min(fleet.MaxFrameBytes, len(rest)-LengthBytes)
		if length == 0 || length > limit {
			return nil, fmt.Errorf("%w: frame length is %d, expected 1 to %d", wire.ErrMalformed, length, limit)
		}
		rest = rest[LengthBytes+length:]
	}
	return data, nil
}

// AppendFrame appends a copy of frame.
func (b Batch) AppendFrame(frame []byte) Batch {
	return b.BuildFrame(func(buffer []byte) []byte { return append(buffer, frame...) })
}

// BuildFrame appends the frame that build appends to its argument, if any. It
// panics if the frame exceeds fleet.MaxFrameBytes.
func (b Batch) BuildFrame(build func(buffer []byte) []byte) Batch {
	extended := build(append(b, 0, 0))
	length := len(extended) - len(b) - LengthBytes
	if length == 0 {
		return extended[:len(b)]
	}
	if length > fleet.MaxFrameBytes {
		panic(fmt.Sprintf("frame length is %d, expected at most %d", length, fleet.MaxFrameBytes))
	}
	binary.BigEndian.PutUint16(extended[len(b):], uint16(length))
	return extended
}

// CutFrame returns the first frame of a batch that is not empty, and the remainder.
func (b Batch) CutFrame() (frame []byte, rest Batch) {
	end := LengthBytes + int(binary.BigEndian.Uint16(b))
	return b[LengthBytes:end:end], b[end:]
}

// All iterates over the frames, which alias the batch.
func (b Batch) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := b; len(rest) > 0; {
			var frame []byte
			if frame, rest = rest.CutFrame(); !yield(frame) {
				return
			}
		}
	}
}

// CountFrames returns the number of frames.
func (b Batch) CountFrames() (frameCount int) {
	for range b.All() {
		frameCount++
	}
	return frameCount
}

// CountBytes returns the total length of the frames, which is what the radio charges.
func (b Batch) CountBytes() int { return len(b) - LengthBytes*b.CountFrames() }
