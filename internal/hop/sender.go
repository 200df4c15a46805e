package hop

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// queuedFrame is the frame number of a block that waits for its repair.
const queuedFrame = math.MaxUint64

// A repeated block is sent again this far behind its first copy, which outlasts most fades.
var repeatDelays = [...]time.Duration{20 * time.Millisecond, 60 * time.Millisecond}

type sentBlock struct {
	data []byte
	// frame is the number of the last frame that carried the block, or parity of the span that it starts.
	frame uint64
	// parityRows counts the rows that were sent for the span that the block starts.
	parityRows uint8
	// deficit and requestedAtRows are the deficit and parityRows at the span's last request. isFinal says that its parity since then has the full margin.
	deficit, requestedAtRows uint8
	isFinal                  bool
}

// repair is a block, or with data a parity shard, that waits to be sent.
type repair struct {
	parityShard
	// index is the shard's position among those that were queued with it for its span. isLast marks the highest.
	index  int
	isLast bool
}

func newBlockRepair(number uint64) repair {
	return repair{parityShard: parityShard{span: span{start: number}}}
}

type repeat struct {
	number uint64
	dueAt  time.Duration
}

// sender cuts one lane's messages into numbered blocks, and keeps them until they
// are acknowledged. It has no timeout: a block is lost if an acknowledgement lacks it,
// although that acknowledgement follows the block's last frame.
type sender struct {
	// parts holds the bytes that are in no block yet.
	parts       [][]byte
	queuedBytes int
	// totalBytes counts all bytes that were ever queued.
	totalBytes uint64
	// repeatedBytes is how many of queuedBytes are sent three times.
	repeatedBytes int
	// blocks starts at number base.
	blocks      []sentBlock
	base, limit uint64
	// receivedEnd is the receiver's last reported end, if nothing below it was missing.
	receivedEnd uint64
	// reportedEnd is the last acknowledgement's end. Its requests would take marginRowCount more rows if they were final.
	reportedEnd    uint64
	marginRowCount int
	repairs        []repair
	repeats        []repeat
	lastSentAt     time.Duration
	lostCount      uint64
	loss           lossEstimator
	// protectNextSpan has examined the spans below protectedEnd.
	protectedEnd uint64
}

func (s *sender) getEnd() uint64 { return s.base + uint64(len(s.blocks)) }

// getBlock returns nil for a block that was freed or never sent.
func (s *sender) getBlock(number uint64) *sentBlock {
	if number < s.base || number >= s.getEnd() {
		return nil
	}
	return &s.blocks[number-s.base]
}

func (s *sender) queueMessage(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	header := wire.AppendVarints(nil, uint64(byteCount))
	s.parts, s.queuedBytes = append(append(s.parts, header), parts...), s.queuedBytes+len(header)+byteCount
	s.totalBytes += uint64(len(header) + byteCount)
	return len(header) + byteCount
}

// needsAck reports whether the lane waits for an acknowledgement or for credit.
func (s *sender) needsAck() bool { return s.receivedEnd < s.getEnd() || s.queuedBytes > 0 }

// cutBlock makes a block of the next queued bytes.
func (s *sender) cutBlock(maxBytes int) *sentBlock {
	length := min(maxBytes, s.queuedBytes)
	var data []byte
	if first := s.parts[0]; len(first) > length {
		data, s.parts[0] = first[:length], first[length:]
	} else {
		for data = make([]byte, 0, length); len(data) < length; {
			count := min(len(s.parts[0]), length-len(data))
			if data, s.parts[0] = append(data, s.parts[0][:count]...), s.parts[0][count:]; len(s.parts[0]) == 0 {
				s.parts[0], s.parts = nil, s.parts[1:]
			}
		}
	}
	s.queuedBytes, s.repeatedBytes, s.blocks = s.queuedBytes-length, max(s.repeatedBytes-length, 0), append(s.blocks, sentBlock{data: data})
	return &s.blocks[len(s.blocks)-1]
}

// scheduleRepeats follows the first transmission of the last block. A copy that takes longer than its delay is not worth its airtime.
func (s *sender) scheduleRepeats(sentAt time.Duration, rate airtime.Rate) {
	for _, delay := range repeatDelays {
		if len(s.blocks[len(s.blocks)-1].data) <= rate.CountBytes(delay) {
			s.repeats = append(s.repeats, repeat{s.getEnd() - 1, sentAt + delay})
		}
	}
}

// repeatLastBlocks schedules a repeat of as many of the last blocks as take maxBytes of airtime.
func (s *sender) repeatLastBlocks(maxBytes int) {
	for index, block := range slices.Backward(s.blocks) {
		if maxBytes -= len(block.data) + session.MaxHopOverheadBytes; maxBytes < 0 {
			return
		}
		s.repeats = append(s.repeats, repeat{number: s.base + uint64(index)})
	}
}

// updateRepairs queues the repeats that are due, and drops the first repairs if their blocks were freed.
func (s *sender) updateRepairs(now time.Duration) {
	s.repeats = slices.DeleteFunc(s.repeats, func(pending repeat) bool {
		if pending.dueAt <= now && pending.number >= s.receivedEnd {
			s.repairs = append(s.repairs, newBlockRepair(pending.number))
		}
		return pending.dueAt <= now
	})
	for len(s.repairs) > 0 && s.getBlock(s.repairs[0].start) == nil {
		s.repairs[0], s.repairs = repair{}, s.repairs[1:]
	}
}

func (s *sender) freeBlocks(base uint64) {
	if count := min(base, s.getEnd()) - min(base, s.base); count > 0 {
		clear(s.blocks[:count])
		s.blocks, s.base = s.blocks[count:], s.base+count
	}
}

// receiveAck queues repairs.
func (s *sender) receiveAck(ack *acknowledgement, countRepairRows func(*sender, request) int) {
	s.freeBlocks(ack.base)
	if s.limit = ack.limit; len(ack.requests) == 0 {
		s.receivedEnd = ack.end
	}
	s.reportedEnd, s.marginRowCount = ack.end, 0
	for _, requested := range ack.requests {
		if requested.deficit > 0 {
			s.marginRowCount += s.loss.countRows(requested.deficit, finalDeviationCount) - requested.deficit
		}
		if missing := (span{requested.start, requested.count}); requested.deficit == 0 {
			s.resendBlocks(missing.start, missing.getEnd(), ack.frameEnd)
		} else if s.isAnswered(missing, ack.frameEnd) && !s.queueParity(missing, countRepairRows(s, requested)) {
			s.resendBlocks(missing.start, missing.getEnd(), ack.frameEnd)
		}
	}
	// Blocks are first sent in order, so only the first few after the receiver's end can be lost.
	for number := max(ack.end, s.base); number < s.getEnd() && s.getBlock(number).frame < ack.frameEnd; number++ {
		s.resendBlocks(number, number+1, ack.frameEnd)
	}
}

// interleaveRepairs has the spans take turns, so that one fade does not take all rows of a small repair.
func (s *sender) interleaveRepairs() {
	slices.SortStableFunc(s.repairs, func(a, b repair) int { return a.index - b.index })
}

func (s *sender) resendBlocks(start, end, frameEnd uint64) {
	for number := max(start, s.base); number < min(end, s.getEnd()); number++ {
		if block := s.getBlock(number); block.frame < frameEnd {
			block.frame, s.repairs = queuedFrame, append(s.repairs, newBlockRepair(number))
			s.lostCount++
		}
	}
}

// isAnswered reports whether the receiver's request accounts for everything that was sent of a span.
func (s *sender) isAnswered(requested span, frameEnd uint64) bool {
	return requested.start >= s.base && requested.getEnd() <= s.getEnd() &&
		!slices.ContainsFunc(s.blocks[requested.start-s.base:][:requested.count], func(block sentBlock) bool { return block.frame >= frameEnd })
}

// queueParity adds rowCount new rows to each group. It fails if the rows are used up, or a block was cut without room for parity.
func (s *sender) queueParity(covered span, rowCount int) bool {
	first := s.getBlock(covered.start)
	sentRows := int(first.parityRows)
	if sentRows+rowCount > maxParityRows ||
		slices.ContainsFunc(s.blocks[covered.start-s.base:][:covered.count], func(block sentBlock) bool { return len(block.data) > maxCodedBlockBytes }) {
		return false
	}
	groups := make([][][]byte, covered.countGroups())
	for group := range groups {
		for _, number := range covered.listGroup(group) {
			groups[group] = append(groups[group], s.getBlock(number).data)
		}
	}
	for row := sentRows; row < sentRows+rowCount; row++ {
		for group, blocks := range groups {
			index := (row-sentRows)*len(groups) + group
			s.repairs = append(s.repairs, repair{parityShard{covered, group, row, computeParity(blocks, row)}, index, index == rowCount*len(groups)-1})
		}
	}
	first.frame, first.parityRows, s.lostCount = queuedFrame, uint8(sentRows+rowCount), s.lostCount+uint64(rowCount*len(groups))
	return true
}
