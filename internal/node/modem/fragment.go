package modem

import (
	"encoding/binary"
	"math"
	"slices"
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
	repairer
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
		part := byteRange{f.number, f.offset, min(len(frame), f.offset+limitBytes-len(modemFrame)-fragmentHeaderBytes)}
		if f.offset == 0 {
			f.recentFrames[f.number%repairWindow] = recentFrame{number: f.number, data: frame}
		}
		if f.offset, f.queuedBytes = part.end, f.queuedBytes-(part.end-part.start); f.offset == len(frame) {
			f.queue, f.offset, f.number = rest, 0, f.number+1
		}
		modemFrame = appendFragment(modemFrame, part, frame, isUplink)
	}
	return modemFrame
}

func appendFragment(modemFrame []byte, part byteRange, linkFrame []byte, isUplink bool) []byte {
	header := part.encodeHeader(isUplink)
	if part.end == len(linkFrame) {
		header |= flagLast
	}
	return append(binary.BigEndian.AppendUint32(modemFrame, header), linkFrame[part.start:part.end]...)
}

// reassembler joins fragments. After the loss of a multiple of 256
// link frames it can join two different ones, which the link's authentication then rejects.
type reassembler struct {
	// partials has the incomplete link frames within repairWindow.
	partials []*partialFrame
	// next is where the next fragment starts unless one is lost.
	next byteRange
	// These describe the latest modem frame: its trailer or nil, the losses that it has shown, and the peer's requests.
	trailer          *trailer
	losses, requests []byteRange
}

// addFragments returns the link frames that data completes, and whether it has any fragment of the given direction.
func (r *reassembler) addFragments(data []byte, isUplink bool) (batch radio.Batch, hasFragment bool) {
	r.trailer, r.losses, r.requests = nil, nil, nil
	var repaired radio.Batch
	for isExtension := false; len(data) >= fragmentHeaderBytes; {
		header := binary.BigEndian.Uint32(data)
		number, offset, length := data[0], int(header>>lengthBits&lengthMask), int(header&lengthMask)
		hasDirection, isLast := (header&flagUplink != 0) == isUplink, header&flagLast != 0
		switch data = data[fragmentHeaderBytes:]; {
		case header == getMarker(isUplink):
			isExtension, hasFragment = true, true
		case length == 0 && hasFragment && (isUplink && hasDirection || !isUplink && isLast):
			r.trailer = &trailer{number, offset}
		case length > 0 && isExtension && !hasDirection:
			r.requests = append(r.requests, byteRange{number, offset, offset + length})
		case length == 0 || length > len(data) || offset+length > fleet.MaxFrameBytes || !hasDirection:
			data = nil
		case isExtension:
			repaired, data = r.fillGap(repaired, number, offset, data[:length], isLast), data[length:]
		default:
			batch, data, hasFragment = r.addFragment(batch, number, offset, data[:length], isLast), data[length:], true
		}
	}
	if len(repaired) > 0 { // They are the older ones.
		batch = append(repaired, batch...)
	}
	return batch, hasFragment
}

// addFragment appends to batch the link frame that a fragment completes.
func (r *reassembler) addFragment(batch radio.Batch, number uint8, offset int, data []byte, isLast bool) radio.Batch {
	if number != r.next.number || offset < r.next.start || r.next.start == 0 {
		if r.next.start > 0 && number-r.next.number-1 < repairWindow {
			r.losses = append(r.losses, byteRange{r.next.number, r.next.start, fleet.MaxFrameBytes})
		}
		r.partials = slices.DeleteFunc(r.partials, func(partial *partialFrame) bool { return number-partial.number-1 >= repairWindow })
		r.partials, r.next = append(r.partials, newPartialFrame(number)), byteRange{number: number}
	}
	if offset > r.next.start {
		r.losses = append(r.losses, byteRange{number, r.next.start, offset})
	}
	if r.next.start = offset + len(data); isLast {
		r.next = byteRange{number: number + 1}
	}
	return r.fillGap(batch, number, offset, data, isLast)
}
