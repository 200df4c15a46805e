package link

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file seals a small pass's segments a second time, in parts. A segment is useful only whole, and
// only the station knows which one LOS will cut. With parts, all the others can be large.

const (
	partCount = 4
	// A segment has parts only if it exceeds minSplitBytes and 1/splitPassDivisor of the pass.
	minSplitBytes    = 400
	splitPassDivisor = 300
)

// streamPart is one stream's content in a segment.
type streamPart struct {
	chunk.StreamData
	// report may be nil.
	report *custody.Report
	// end is the position from which the spacecraft does not need it.
	end uint64
}

func (s *stager) needsParts(segment []byte) bool {
	maxBytes := max(minSplitBytes, s.contact.PassBytes/splitPassDivisor)
	if s.contact.IsLocked { // In a fast pass, the backhaul may have no room for a second copy.
		maxBytes = max(maxBytes, s.contact.Rates.Send.CountBytes(maxUplinkSegmentTime))
	}
	return min(len(segment), s.outbox.segmentBytes) > maxBytes
}

// sealParts returns the parts of an entry, if it needs any.
func (s *stager) sealParts(entry *segmentcache.Entry, plaintext []byte) []segmentcache.Part {
	if !s.needsParts(entry.Segment) {
		return nil
	}
	whole, _ := chunk.DecodeSegment(plaintext) // A chunk.Builder made it.
	var streams []streamPart
	for _, piece := range entry.Pieces {
		added := streamPart{StreamData: chunk.StreamData{Number: piece.Stream}, end: piece.End}
		if len(whole.Reports) > 0 && whole.Reports[0].Number == piece.Stream {
			added.report, whole.Reports = &whole.Reports[0], whole.Reports[1:]
		}
		if len(whole.Data) > 0 && whole.Data[0].Number == piece.Stream {
			added.StreamData, whole.Data = whole.Data[0], whole.Data[1:]
		}
		streams = append(streams, added)
	}
	return s.splitStreams(whole.Order, streams)
}

// splitStreams seals streams in up to partCount parts with equal numbers of stream bytes.
func (s *stager) splitStreams(order uint64, streams []streamPart) (parts []segmentcache.Part) {
	dataBytes := 0
	for _, stream := range streams {
		dataBytes += len(stream.Data)
	}
	for streams = slices.Clone(streams); len(streams) > 0 && dataBytes >= partCount; {
		var taken []streamPart
		taken, streams = cutStreams(streams, (dataBytes+partCount-1)/partCount)
		part := s.sealPart(order, taken)
		if s.needsParts(part.Segment) {
			part.Parts = s.splitStreams(order, taken)
		}
		parts = append(parts, part)
	}
	return parts
}

// cutStreams splits streams, which it may modify, after maxBytes stream bytes.
func cutStreams(streams []streamPart, maxBytes int) (taken, rest []streamPart) {
	for len(streams) > 0 && len(streams[0].Data) <= maxBytes {
		taken, maxBytes, streams = append(taken, streams[0]), maxBytes-len(streams[0].Data), streams[1:]
	}
	if len(streams) == 0 || maxBytes == 0 {
		return taken, streams
	}
	head, tail := streams[0], &streams[0]
	head.Data, tail.Data, tail.Offset, tail.report = head.Data[:maxBytes], head.Data[maxBytes:], head.Offset+uint64(maxBytes), nil
	if head.report == nil {
		head.end = 1 + tail.Offset
	}
	return append(taken, head), streams
}

// sealPart gives its reports the order that they have in the whole segment.
func (s *stager) sealPart(order uint64, streams []streamPart) (part segmentcache.Part) {
	builder := &chunk.Builder{LastOrder: new(order - 1)}
	for _, stream := range streams {
		builder.AddStream(stream.Number, stream.report, stream.Offset, len(stream.Data), [][]byte{stream.Data})
		builder.AddDeadlines(stream.Offset, stream.Offset+uint64(len(stream.Data)), stream.Deadlines)
		part.Ends = append(part.Ends, segmentcache.Progress{Stream: stream.Number, Position: stream.end})
	}
	part.Segment = s.sealSegment(builder)
	return part
}

// sealReports sets Piece.Report in the entry that was filled last.
func (s *stager) sealReports(entry *segmentcache.Entry) {
	for index := range entry.Pieces {
		if piece := &entry.Pieces[index]; piece.HasReport && piece.End <= piece.SavedBytes {
			report := streamPart{StreamData: chunk.StreamData{Number: piece.Stream}, report: &s.outbox.cursors[piece.Stream].view.Report}
			piece.Report = s.sealPart(*s.ground.config.LastOrder, []streamPart{report}).Segment
		}
	}
}
