package hop

import (
	"encoding/binary"
	"maps"
	"slices"
)

const (
	creditUnitBlocks = 64
	// maxAckRequests keeps an acknowledgement within maxAckBytes, since its gaps and counts add up to at most a window. Further requests wait for the next one.
	maxAckRequests = 250
	maxAckBytes    = 1200
	// Every acknowledgement has the oldest requests, so that the loss of a last repair is noticed too.
	oldestRequestCount = 8
	// A run of missing blocks is long if it takes this many rows of parity.
	longRunRows = 16
	// messageOverheadBytes is roughly the memory of a received message apart from its bytes.
	messageOverheadBytes = 32
)

type groupKey struct {
	span
	group int
}

// receiver puts one lane's blocks in order, and joins them into messages.
type receiver struct {
	// blocks starts at number base, and has nil for a missing one. Those below contiguousEnd are kept only for parity.
	blocks              [][]byte
	base, contiguousEnd uint64
	// repairedEnd follows the highest block for which a repair has arrived. The missing blocks below
	// requestedEnds[0] were in two acknowledgements, and those below requestedEnds[1] in one.
	repairedEnd   uint64
	requestedEnds [2]uint64
	parity        map[groupKey][]parityShard
	assembler     assembler
	isAckDue      bool
	// isReturnSlow says that a further round of requests would take seconds.
	isReturnSlow bool
	// isInterleaved says that the rate is at least minInterleavingRate.
	isInterleaved bool
	// deferredEnd is contiguousEnd at the last call of deferAck.
	deferredEnd uint64
	// isThrottled withholds credit, so that what the next hop cannot carry stays with the sender.
	isThrottled    bool
	recoveredCount uint64
	// messageStarts has, by block number, the offsets of kindMessageStart beyond a missing block.
	messageStarts map[uint64]int
	// spanEnd is that of the latest one-way span of which parity has arrived.
	spanEnd uint64
}

func (r *receiver) getEnd() uint64 { return r.base + uint64(len(r.blocks)) }

func (r *receiver) extendBlocks(end uint64) {
	r.blocks = append(r.blocks, make([][]byte, max(end, r.getEnd())-r.getEnd())...)
}

func (r *receiver) addBlock(number uint64, data []byte) {
	if number < r.contiguousEnd {
		return
	}
	if number < r.getEnd() {
		r.repairedEnd = max(r.repairedEnd, number+1)
	}
	r.extendBlocks(number + 1)
	r.blocks[number-r.base] = data
	r.joinBlocks()
}

func (r *receiver) joinBlocks() {
	for ; r.contiguousEnd < r.getEnd() && r.blocks[r.contiguousEnd-r.base] != nil; r.contiguousEnd++ {
		r.assembler.addBytes(r.blocks[r.contiguousEnd-r.base])
	}
	if r.contiguousEnd > r.base+2*maxSpanBlocks {
		r.freeBlocks(r.contiguousEnd - maxSpanBlocks)
	}
}

// addParity keeps the shards of at most maxGroupCount incomplete groups.
func (r *receiver) addParity(shard parityShard, maxGroupCount int) {
	if shard.start < r.base || shard.getEnd() <= r.contiguousEnd {
		return
	}
	r.extendBlocks(shard.getEnd())
	r.repairedEnd = max(r.repairedEnd, shard.getEnd())
	key, numbers := groupKey{shard.span, shard.group}, shard.listGroup(shard.group)
	deficit := r.countDeficit(key)
	if deficit == 0 || r.parity[key] == nil && len(r.parity) >= maxGroupCount ||
		slices.ContainsFunc(r.parity[key], func(other parityShard) bool { return other.row == shard.row }) {
		return
	}
	if r.parity[key] = append(r.parity[key], shard); deficit > 1 {
		return
	}
	blocks := make([][]byte, len(numbers))
	for index, number := range numbers {
		blocks[index] = r.blocks[number-r.base]
	}
	recoverBlocks(blocks, r.parity[key])
	for index, number := range numbers {
		r.blocks[number-r.base] = blocks[index]
	}
	r.recoveredCount += uint64(len(r.parity[key]))
	delete(r.parity, key)
	r.joinBlocks()
}

// countDeficit returns how many more shards a group needs. It is at least 1 while a block is missing.
func (r *receiver) countDeficit(key groupKey) int {
	missingCount, blocks, groupCount := 0, r.blocks[key.start-r.base:], key.countGroups()
	for index := key.group; index < key.count; index += groupCount {
		if blocks[index] == nil {
			missingCount++
		}
	}
	return max(missingCount-len(r.parity[key]), min(missingCount, 1))
}

// skipTo gives up the blocks before a one-way span, which starts with a message.
func (r *receiver) skipTo(start uint64) {
	r.salvageMessages(start)
	if r.freeBlocks(start); r.contiguousEnd < start {
		r.contiguousEnd, r.assembler.partial, r.assembler.header = start, nil, nil
		r.joinBlocks()
	}
}

func (r *receiver) freeBlocks(base uint64) {
	if base <= r.base {
		return
	}
	count := min(base, r.getEnd()) - r.base
	clear(r.blocks[:count])
	r.blocks, r.base = r.blocks[count:], base
	maps.DeleteFunc(r.messageStarts, func(number uint64, _ int) bool { return number < base })
	maps.DeleteFunc(r.parity, func(key groupKey, _ []parityShard) bool { return key.start < base })
}

// deferAck reports whether an acknowledgement may wait for the next interval, because new blocks arrive and would reveal a loss.
func (r *receiver) deferAck() bool {
	isFlowing := r.contiguousEnd > r.deferredEnd && r.contiguousEnd == r.getEnd()
	r.deferredEnd = r.contiguousEnd
	return isFlowing && r.contiguousEnd < r.requestedEnds[1]+creditUnitBlocks
}

// buildAck requests parity for each whole span of spanBlocks, unless that is 0, and names the other missing blocks.
func (r *receiver) buildAck(spanBlocks int, windowBlocks uint64) acknowledgement {
	spanSize := uint64(max(spanBlocks, 1))
	base := r.contiguousEnd / spanSize * spanSize
	if spanBlocks > 0 && r.isInterleaved {
		base = min(base, r.contiguousEnd/maxSpanBlocks*maxSpanBlocks)
	}
	r.freeBlocks(base)
	ack := acknowledgement{base: r.base, end: r.getEnd(), limit: r.getEnd(), spanBlocks: spanBlocks}
	if !r.isThrottled {
		ack.limit = max(ack.limit, r.contiguousEnd+windowBlocks)
	}
	number := r.contiguousEnd
	for ; number < ack.end && len(ack.requests) < maxAckRequests; number++ {
		// Repairs arrive in the order of their requests, so one that no later repair has overtaken is probably on its way.
		// On a slow return link it would have arrived by now, so its requests were lost.
		isPending := !r.isReturnSlow && len(ack.requests) >= oldestRequestCount && number >= r.repairedEnd && number < r.requestedEnds[0]
		if isPending || r.blocks[number-r.base] != nil {
			continue
		}
		next := request{start: number}
		if covering := (span{number / spanSize * spanSize, spanBlocks}); spanBlocks > 0 && covering.start >= r.base && covering.getEnd() <= ack.end {
			if runs := r.listLongRuns(covering); len(runs) > 0 {
				ack.requests, number = append(ack.requests, runs[:min(len(runs), maxAckRequests-len(ack.requests))]...), covering.getEnd()-1
				continue
			}
			next = request{start: covering.start, count: spanBlocks}
			for group := range covering.countGroups() {
				next.deficit = max(next.deficit, r.countDeficit(groupKey{covering, group}))
			}
		} else {
			next.count = r.countMissingRun(number, uint64(spanBlocks))
		}
		ack.requests, number = append(ack.requests, next), next.start+uint64(next.count)-1
	}
	r.requestedEnds = [2]uint64{r.requestedEnds[1], number}
	return ack
}

// listLongRuns returns the requests that precede a span's parity. A block of parity costs each end groupBlocks multiplications, and saves no airtime in a long run.
func (r *receiver) listLongRuns(covering span) (runs []request) {
	for number := covering.start; number < covering.getEnd(); number++ {
		if r.blocks[number-r.base] != nil {
			continue
		}
		count := r.countMissingRun(number, uint64(covering.count))
		if count == covering.count || !r.isReturnSlow && count >= longRunRows*covering.countGroups() {
			runs = append(runs, request{start: number, count: count})
		}
		number += uint64(count)
	}
	return runs
}

// countMissingRun returns the number of missing blocks from start on, within one span.
func (r *receiver) countMissingRun(start, spanBlocks uint64) int {
	end := start + 1
	for end < r.getEnd() && r.blocks[end-r.base] == nil && (spanBlocks == 0 || end%spanBlocks != 0) {
		end++
	}
	return int(end - start)
}

// assembler splits a lane's bytes into messages, each of which follows its length.
type assembler struct {
	header []byte
	// partial has the capacity of the message that is in progress.
	partial    []byte
	messages   [][]byte
	readyBytes int
}

func (a *assembler) countMemoryBytes() int {
	return a.readyBytes + len(a.messages)*messageOverheadBytes
}

func (a *assembler) addBytes(data []byte) {
	for len(data) > 0 {
		if a.partial == nil {
			a.header, data = append(a.header, data[0]), data[1:]
			length, headerBytes := binary.Uvarint(a.header)
			if headerBytes == 0 {
				continue
			}
			// After a false length the lane's messages are garbage, which the layer above rejects.
			a.header, a.partial = a.header[:0], make([]byte, 0, min(max(length, 1), MaxMessageBytes))
		}
		count := min(len(data), cap(a.partial)-len(a.partial))
		if a.partial, data = append(a.partial, data[:count]...), data[count:]; len(a.partial) == cap(a.partial) {
			a.messages, a.readyBytes, a.partial = append(a.messages, a.partial), a.readyBytes+len(a.partial), nil
		}
	}
}
