package udpsession

import (
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

type chunk struct {
	offset uint64
	data   []byte
}

func (c chunk) getEnd() uint64 { return c.offset + uint64(len(c.data)) }

// sendStream holds the caller's slices until the peer has acknowledged them.
type sendStream struct {
	chunks []chunk
	// Bytes below sent have been transmitted, those below end written, and those below limit have credit.
	sent, end, limit uint64
	acked, lost      spanSet
	// repeats holds the bytes to send a second time without waiting for their loss.
	repeats spanSet
	// scheduledCount counts its spans in Session.resends. New bytes would take the window from those.
	scheduledCount int
}

// startRepeats empties repeats, and has them sent unless they exceed limitBytes.
func (s *sendStream) startRepeats(limitBytes uint64) {
	var byteCount uint64
	for _, repeated := range s.repeats {
		byteCount += repeated.end - repeated.start
	}
	for _, repeated := range s.repeats {
		if byteCount <= limitBytes {
			s.lost.addSpan(span{repeated.start, min(repeated.end, s.sent)})
		}
	}
	s.repeats = s.repeats[:0]
}

func (s *sendStream) appendData(data []byte) {
	if len(data) > 0 {
		s.chunks = append(s.chunks, chunk{s.end, data})
		s.end += uint64(len(data))
	}
}

// getNextSpan returns the bytes to transmit next: lost ones first.
func (s *sendStream) getNextSpan() span {
	for len(s.lost) > 0 {
		next := s.acked.findGap(s.lost[0])
		if next.start < next.end {
			return next
		}
		s.lost = s.lost[1:]
	}
	if s.scheduledCount > 0 {
		return span{}
	}
	return span{s.sent, min(s.end, s.limit)}
}

func (s *sendStream) findChunk(offset uint64) int {
	return sort.Search(len(s.chunks), func(index int) bool { return s.chunks[index].getEnd() > offset })
}

// appendSpan appends a prefix of getNextSpan, and marks it as transmitted.
func (s *sendStream) appendSpan(buffer []byte, taken span) []byte {
	buffer = s.appendCopy(buffer, taken)
	s.lost.removeBelow(taken.end)
	s.sent = max(s.sent, taken.end)
	return buffer
}

// appendCopy takes bytes that are not acknowledged.
func (s *sendStream) appendCopy(buffer []byte, taken span) []byte {
	for index, offset := s.findChunk(taken.start), taken.start; offset < taken.end; index++ {
		current := s.chunks[index]
		end := min(current.getEnd(), taken.end)
		buffer, offset = append(buffer, current.data[offset-current.offset:end-current.offset]...), end
		// The next packet's bytes arrive during this one's encryption.
		following := current.data[end-current.offset:]
		prefetch.LoadSlice(following[:min(uint64(len(following)), taken.end-taken.start)])
	}
	return buffer
}

func (s *sendStream) getFirstUnacked() span { return s.acked.findGap(span{0, s.sent}) }

func (s *sendStream) freeAckedChunks() {
	count := s.findChunk(s.getFirstUnacked().start)
	clear(s.chunks[:count])
	s.chunks = s.chunks[count:]
}
