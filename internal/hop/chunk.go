package hop

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file encodes the chunks of a frame's plaintext. docs/internals/link-protocol.md has the layout.

// A chunk starts with the varint kind*LaneCount + lane. From kindBlock on, the
// kind holds a block's number, and the block fills the rest of the frame. Every
// other chunk has a length, so a receiver skips the kinds that it does not know.
const (
	kindPoll = iota
	kindAck
	kindParity
	kindOneWayParity
	// kindShortBlock is a block that another follows in its frame.
	kindShortBlock
	// kindMessageStart is the offset of the first message that starts in the frame's one-way block.
	kindMessageStart
	// kindStandby precedes the acknowledgements for a station that is not selected.
	kindStandby
	kindBlock = 8
)

const maxNumber = 1 << 56

// ErrMalformed is returned for an authentic frame with an invalid chunk.
var ErrMalformed = errors.New("malformed hop chunk")

func appendHead(buffer []byte, kind uint64, lane Lane) []byte {
	return wire.AppendVarints(buffer, kind*uint64(LaneCount)+uint64(lane))
}

// request names missing blocks. With a deficit, they are somewhere in a span, and each of its groups lacks at most that many.
type request struct {
	start          uint64
	count, deficit int
}

// acknowledgement is the state of one lane's receiver. A later one replaces a lost one.
type acknowledgement struct {
	// frameEnd follows the highest frame number received, of any lane.
	frameEnd uint64
	// The sender may free the blocks below base. None from end on has arrived. It may send those below limit.
	base, end, limit uint64
	spanBlocks       int
	requests         []request
}

func (a *acknowledgement) encode() []byte {
	body := wire.AppendVarints(nil, a.frameEnd, a.base, a.end-a.base, (a.limit-a.end)/creditUnitBlocks<<4|uint64(a.spanBlocks/groupBlocks))
	position := a.base
	for _, next := range a.requests {
		head, gap := uint64(next.count)<<2, next.start-position
		if next.deficit > 0 {
			head, gap = uint64(next.deficit)<<2|2, gap/uint64(a.spanBlocks)
		}
		if position = next.start + uint64(next.count); gap == 0 {
			body = wire.AppendVarints(body, head)
		} else {
			body = wire.AppendVarints(body, head|1, gap)
		}
	}
	return body
}

func decodeAck(reader *wire.Reader) (ack acknowledgement) {
	ack.frameEnd, ack.base = reader.ReadVarint(maxNumber), reader.ReadVarint(maxNumber)
	ack.end = ack.base + reader.ReadVarint(maxNumber)
	creditAndSpan := reader.ReadVarint(1 << 32)
	ack.limit, ack.spanBlocks = ack.end+creditAndSpan>>4*creditUnitBlocks, int(creditAndSpan&15)*groupBlocks
	reader.RejectIf(ack.spanBlocks > maxSpanBlocks)
	for position := ack.base; reader.CountUnreadBytes() > 0; {
		head, gap := reader.ReadVarint(1<<30), uint64(0)
		if head&1 != 0 {
			gap = reader.ReadVarint(1 << 30)
		}
		next, span := request{start: position + gap, count: int(head >> 2)}, uint64(max(ack.spanBlocks, 1))
		if head&2 != 0 {
			next = request{((position+span-1)/span + gap) * span, ack.spanBlocks, next.count}
		}
		position = next.start + uint64(next.count)
		reader.RejectIf(next.count == 0 || next.deficit > groupBlocks || position > ack.end)
		ack.requests = append(ack.requests, next)
	}
	return ack
}

// parityShard is row `row` of the parity of one group of a span.
type parityShard struct {
	span
	group, row int
	data       []byte
}

// parityOverheadBytes is the most by which a parity chunk exceeds the largest block of its group.
const parityOverheadBytes = 18

func (p *parityShard) encode() []byte {
	return append(wire.AppendVarints(nil, p.start, uint64(p.count), uint64(p.group), uint64(p.row)), p.data...)
}

func decodeParity(reader *wire.Reader) (shard parityShard) {
	shard.span = span{reader.ReadVarint(maxNumber), int(reader.ReadVarint(maxSpanBlocks))}
	shard.group, shard.row = int(reader.ReadVarint(maxSpanBlocks)), int(reader.ReadVarint(maxParityRows-1))
	shard.data = reader.ReadFixedBytes(reader.CountUnreadBytes())
	reader.RejectIf(shard.group >= shard.countGroups() || len(shard.data) <= shardLengthBytes)
	return shard
}
