package modem

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

// A fragment's header is the 8-bit number of its link frame, then 24 bits: these flags, the offset (11) and the length (11).
const (
	fragmentHeaderBytes = 4
	flagUplink          = 1 << 23
	flagLast            = 1 << 22
	lengthBits          = 11
	lengthMask          = 1<<lengthBits - 1
)

// A header with the length 0 may follow the last fragment. Without a flag, it starts the padding.
//
// A rate header has flagUplink and a number of its own. Its offset is the logarithm of the uplink's rate, in rateStepsPerOctave
// steps for each factor of 2. An echo has flagLast and a rate header's number. Its offset is the time since that arrived, in holdTimeUnit.
const (
	rateStepsPerOctave = 64
	holdTimeUnit       = 10 * time.Millisecond
	maxHoldTime        = lengthMask * holdTimeUnit
)

// trailer is a rate header or an echo.
type trailer struct {
	number uint8
	offset int
}

func (t trailer) getRateBPS() uint64 {
	return uint64(math.Round(math.Exp2(float64(t.offset) / rateStepsPerOctave)))
}

func (t trailer) getHoldTime() time.Duration { return time.Duration(t.offset) * holdTimeUnit }

func appendEcho(modemFrame []byte, number uint8, holdTime time.Duration) []byte {
	return binary.BigEndian.AppendUint32(modemFrame, uint32(number)<<24|flagLast|uint32(holdTime/holdTimeUnit)<<lengthBits)
}

func appendRateHeader(modemFrame []byte, number uint8, rate airtime.Rate) []byte {
	code := min(uint32(math.Round(math.Log2(float64(rate))*rateStepsPerOctave)), lengthMask)
	return binary.BigEndian.AppendUint32(modemFrame, uint32(number)<<24|flagUplink|code<<lengthBits)
}

// fragmenter queues link frames, and packs them into modem frames.
type fragmenter struct {
	queue radio.Batch
	// offset is the part of the first frame that has been packed, and queuedBytes all that has not.
	offset, queuedBytes int
	number              uint8
}

func (f *fragmenter) enqueueBatch(batch radio.Batch) {
	f.queue, f.queuedBytes = append(f.queue, batch...), f.queuedBytes+batch.CountBytes()
}

func (f *fragmenter) discardQueue() { *f = fragmenter{number: f.number + 1} }

// appendFragments fills modemFrame up to limitBytes.
func (f *fragmenter) appendFragments(modemFrame []byte, limitBytes int, isUplink bool) []byte {
	for len(f.queue) > 0 && len(modemFrame)+fragmentHeaderBytes < limitBytes {
		frame, rest := f.queue.CutFrame()
		data := frame[f.offset:min(len(frame), f.offset+limitBytes-len(modemFrame)-fragmentHeaderBytes)]
		header := uint32(f.number)<<24 | uint32(f.offset<<lengthBits|len(data))
		if isUplink {
			header |= flagUplink
		}
		if f.offset, f.queuedBytes = f.offset+len(data), f.queuedBytes-len(data); f.offset == len(frame) {
			header, f.queue, f.offset, f.number = header|flagLast, rest, 0, f.number+1
		}
		modemFrame = append(binary.BigEndian.AppendUint32(modemFrame, header), data...)
	}
	return modemFrame
}

// reassembler joins fragments that arrive in order. After the loss of a multiple of 256
// link frames it can join two different ones, which the link's authentication then rejects.
type reassembler struct {
	partial []byte
	number  uint8
	// trailer is that of the latest modem frame, or nil.
	trailer *trailer
}

// addFragments returns the link frames that data completes, and whether it has any fragment of the given direction.
func (r *reassembler) addFragments(data []byte, isUplink bool) (batch radio.Batch, hasFragment bool) {
	r.trailer = nil
	for len(data) >= fragmentHeaderBytes {
		header := binary.BigEndian.Uint32(data)
		number, offset, length := data[0], int(header>>lengthBits&lengthMask), int(header&lengthMask)
		if length == 0 && hasFragment && (isUplink && header&flagUplink != 0 || !isUplink && header&flagLast != 0) {
			r.trailer = &trailer{number, offset}
		}
		if data = data[fragmentHeaderBytes:]; length == 0 || length > len(data) || offset+length > fleet.MaxFrameBytes || (header&flagUplink != 0) != isUplink {
			break
		}
		if offset != len(r.partial) || number != r.number {
			r.partial, r.number = r.partial[:0], number
		}
		if offset == len(r.partial) {
			if r.partial = append(r.partial, data[:length]...); header&flagLast != 0 {
				batch, r.partial = batch.AppendFrame(r.partial), r.partial[:0]
			}
		}
		data, hasFragment = data[length:], true
	}
	return batch, hasFragment
}
