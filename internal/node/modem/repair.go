package modem

import (
	"encoding/binary"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

// A receiver requests the lost part of a link frame once, because the link would repeat all of it. See journal/modem-adapter.md.
//
// Requests and repairs follow a marker, at which an adapter of release 0.4 stops reading. A marker has no flag, the length 0, and its direction as its offset.
// A request is the header of the missing fragment, so it has the other direction. A repair is a fragment.

const (
	markerDownlink, markerUplink = 1, 2
	// repairWindow is the number of recent link frames that can be repaired. It also limits each queue of requests.
	repairWindow = 8
)

func getMarker(isUplink bool) uint32 {
	if isUplink {
		return markerUplink << lengthBits
	}
	return markerDownlink << lengthBits
}

// byteRange is a part of the link frame number.
type byteRange struct {
	number     uint8
	start, end int
}

func (r byteRange) encodeHeader(isUplink bool) uint32 {
	header := uint32(r.number)<<24 | uint32(r.start<<lengthBits|(r.end-r.start))
	if isUplink {
		header |= flagUplink
	}
	return header
}

// partialFrame is a link frame of which fragments have arrived.
type partialFrame struct {
	number uint8
	data   []byte
	// gaps is sorted. Until the last fragment has arrived, the last gap ends beyond any frame.
	gaps []byteRange
}

func newPartialFrame(number uint8) *partialFrame {
	return &partialFrame{number: number, gaps: []byteRange{{number, 0, lengthMask}}}
}

// addFragment ignores one that does not lie within a gap.
func (p *partialFrame) addFragment(offset int, data []byte, isLast bool) (isComplete bool) {
	end := offset + len(data)
	index := slices.IndexFunc(p.gaps, func(gap byteRange) bool { return gap.start <= offset && end <= gap.end })
	if index < 0 {
		return false
	}
	before, after := byteRange{p.number, p.gaps[index].start, offset}, byteRange{p.number, end, p.gaps[index].end}
	p.gaps = slices.DeleteFunc(slices.Replace(p.gaps, index, index+1, before, after), func(gap byteRange) bool { return gap.start == gap.end || isLast && gap.start >= end })
	p.data = append(p.data, make([]byte, max(end-len(p.data), 0))...)
	copy(p.data[offset:], data)
	return len(p.gaps) == 0
}

// fillGap appends to batch the link frame that data completes.
func (r *reassembler) fillGap(batch radio.Batch, number uint8, offset int, data []byte, isLast bool) radio.Batch {
	index := slices.IndexFunc(r.partials, func(partial *partialFrame) bool { return partial.number == number })
	if index >= 0 && r.partials[index].addFragment(offset, data, isLast) {
		batch = batch.AppendFrame(r.partials[index].data)
		r.partials = slices.Delete(r.partials, index, index+1)
	}
	return batch
}

// repairer has what a transmitter adds to its modem frames for repairs in both directions.
type repairer struct {
	// recentFrames is indexed by number modulo repairWindow.
	recentFrames [repairWindow]recentFrame
	// requests wait for the next modem frame, and repairs are the peer's requests.
	requests, repairs []byteRange
}

type recentFrame struct {
	number uint8
	data   []byte
	// repairedBytes stays within the frame's length, because requests are not authenticated.
	repairedBytes int
}

func (r *repairer) queueRequests(requests []byteRange) {
	r.requests = append(r.requests, requests...)
	r.requests = r.requests[max(len(r.requests)-repairWindow, 0):]
}

func (r *repairer) queueRepairs(requests []byteRange) {
	for _, request := range requests {
		recent := &r.recentFrames[request.number%repairWindow]
		request.end = min(request.end, len(recent.data))
		if byteCount := request.end - request.start; recent.number == request.number && byteCount > 0 && recent.repairedBytes+byteCount <= len(recent.data) && len(r.repairs) < repairWindow {
			r.repairs, recent.repairedBytes = append(r.repairs, request), recent.repairedBytes+byteCount
		}
	}
}

func (r *repairer) countRepairBytes() (byteCount int) {
	for _, repair := range r.repairs {
		byteCount += repair.end - repair.start
	}
	return byteCount
}

// buildExtension returns at most limitBytes: a marker with requests and repairs, or nothing.
func (r *repairer) buildExtension(limitBytes int, isUplink bool) []byte {
	if len(r.requests)+len(r.repairs) == 0 {
		return nil
	}
	extension := binary.BigEndian.AppendUint32(make([]byte, 0, min(limitBytes, fleet.MaxFrameBytes)), getMarker(isUplink))
	for ; len(r.requests) > 0 && len(extension)+fragmentHeaderBytes <= limitBytes; r.requests = r.requests[1:] {
		extension = binary.BigEndian.AppendUint32(extension, r.requests[0].encodeHeader(!isUplink))
	}
	for len(r.repairs) > 0 && len(extension)+fragmentHeaderBytes < limitBytes {
		part := r.repairs[0]
		if recent := r.recentFrames[part.number%repairWindow]; recent.number == part.number {
			part.end = min(part.end, part.start+limitBytes-len(extension)-fragmentHeaderBytes)
			extension = appendFragment(extension, part, recent.data, isUplink)
		}
		if r.repairs[0].start = part.end; part.end == r.repairs[0].end {
			r.repairs = r.repairs[1:]
		}
	}
	return extension
}
