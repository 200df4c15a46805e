package tcp

import (
	"slices"
	"sort"
)

const maxFragments = 512

// fragment is a contiguous range of bytes that arrived out of order.
type fragment struct {
	offset int64
	data   []byte
}

func (f fragment) getEnd() int64 {
	return f.offset + int64(len(f.data))
}

// reassemblyQueue holds bytes that follow a hole. The zero value is empty.
type reassemblyQueue struct {
	// fragments are sorted and disjoint. They may be adjacent, because merging them would copy.
	fragments []fragment
	byteCount int64
	// recentOffsets lie in the most recently changed ranges, newest first (RFC 2018, section 4).
	recentOffsets []int64
}

// findFragment returns the index of the first fragment that ends after offset.
func (q *reassemblyQueue) findFragment(offset int64) int {
	return sort.Search(len(q.fragments), func(index int) bool { return q.fragments[index].getEnd() > offset })
}

// insertData copies those bytes of data that the queue lacks. It returns false
// if it dropped some at the limit of maxFragments.
func (q *reassemblyQueue) insertData(chunks *chunkPool, offset int64, data []byte) bool {
	defer q.markRecent(offset)
	for len(data) > 0 {
		index, length := q.findFragment(offset), int64(len(data))
		if index < len(q.fragments) && q.fragments[index].offset <= offset {
			length = min(length, q.fragments[index].getEnd()-offset)
			offset, data = offset+length, data[length:]
			continue
		}
		if index < len(q.fragments) {
			length = min(length, q.fragments[index].offset-offset)
		}
		switch {
		case index > 0 && q.fragments[index-1].getEnd() == offset && int64(len(q.fragments[index-1].data))+length <= maxChunkBytes:
			q.fragments[index-1].data = chunks.appendData(q.fragments[index-1].data, data[:length], int(length))
		case len(q.fragments) < maxFragments:
			q.fragments = slices.Insert(q.fragments, index, fragment{offset, chunks.appendData(nil, data[:length], int(length))})
		default:
			return false
		}
		q.byteCount += length
		offset, data = offset+length, data[length:]
	}
	return true
}

func (q *reassemblyQueue) markRecent(offset int64) {
	start, end, isPresent := q.findRange(offset)
	if !isPresent {
		return
	}
	others := slices.DeleteFunc(q.recentOffsets, func(other int64) bool { return start <= other && other < end })
	q.recentOffsets = slices.Insert(others[:min(len(others), maxSACKBlocks-1)], 0, offset)
}

// findRange returns the maximal contiguous range that contains offset.
func (q *reassemblyQueue) findRange(offset int64) (start, end int64, isPresent bool) {
	first := q.findFragment(offset)
	if first == len(q.fragments) || q.fragments[first].offset > offset {
		return 0, 0, false
	}
	last := first
	for first > 0 && q.fragments[first-1].getEnd() == q.fragments[first].offset {
		first--
	}
	for last+1 < len(q.fragments) && q.fragments[last].getEnd() == q.fragments[last+1].offset {
		last++
	}
	return q.fragments[first].offset, q.fragments[last].getEnd(), true
}

// popData discards the bytes below offset, then removes and returns a fragment
// that starts at offset. It returns nil if there is a hole at offset.
func (q *reassemblyQueue) popData(offset int64) []byte {
	for len(q.fragments) > 0 && q.fragments[0].offset <= offset {
		first := q.fragments[0]
		q.fragments = slices.Delete(q.fragments, 0, 1)
		q.byteCount -= int64(len(first.data))
		if len(q.fragments) == 0 {
			*q = reassemblyQueue{}
		}
		if first.getEnd() > offset {
			return first.data[offset-first.offset:]
		}
	}
	return nil
}
