package commandlog

import (
	"iter"

	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// A reference into a batch is batchFlag, the entry's index, and the offset in its low offsetBits. Any other
// reference is the index of an entry with one command. So the references of a queue's datagrams ascend.
const (
	batchFlag  = 1 << 63
	offsetBits = 14
)

func buildReference(index uint64, offset int) uint64 {
	return batchFlag | index<<offsetBits | uint64(offset)
}

func splitReference(reference uint64) (index uint64, offset int) {
	if reference&batchFlag == 0 {
		return reference, 0
	}
	return reference &^ batchFlag >> offsetBits, int(reference & (1<<offsetBits - 1))
}

// Body names the body of an applied command.
type Body struct {
	Reference uint64
	Length    int
}

// ReadBodies passes done one or more bodies, read-only, with nil for one that cannot be read.
func (l *Log) ReadBodies(bodies []Body, done func(parts [][]byte, mayRetry bool)) {
	indexes := make([]uint64, 0, len(bodies))
	for _, body := range bodies {
		if index, _ := splitReference(body.Reference); len(indexes) == 0 || indexes[len(indexes)-1] != index {
			indexes = append(indexes, index)
		}
	}
	replication.ReadBodies(l.group, indexes, func(entries [][]byte, mayRetry bool) {
		parts, entryPosition := make([][]byte, len(bodies)), 0
		for position, body := range bodies {
			index, offset := splitReference(body.Reference)
			if index != indexes[entryPosition] {
				entryPosition++
			}
			if entry, end := entries[entryPosition], offset+body.Length; entry != nil && end <= len(entry) {
				parts[position] = entry[offset:end:end]
			}
		}
		done(parts, mayRetry)
	})
}

// FreeBody frees a body, and its entry's if that has no other. Only the ApplyFunc may call it, once for each body.
func (l *Log) FreeBody(reference uint64) {
	switch index, _ := splitReference(reference); l.extraReferences[index] {
	case 0:
		l.group.FreeBody(index)
	case 1:
		delete(l.extraReferences, index)
	default:
		l.extraReferences[index]--
	}
}

// RetainBodies records that count commands of an applied entry have a body.
func (l *Log) RetainBodies(index uint64, count int) {
	if count > 1 {
		l.extraReferences[index] = count - 1
	}
}

// ReferenceCounts has, by log index, the number of references to an entry's body beyond the first.
type ReferenceCounts map[uint64]int

// CountReferences counts the body references of a restored state machine.
func CountReferences(references iter.Seq[uint64]) ReferenceCounts {
	isSeen, counts := map[uint64]bool{}, ReferenceCounts{}
	for reference := range references {
		if index, _ := splitReference(reference); isSeen[index] {
			counts[index]++
		} else {
			isSeen[index] = true
		}
	}
	return counts
}

// RestoreReferences must follow the restore of a snapshot.
func (l *Log) RestoreReferences(counts ReferenceCounts) { l.extraReferences = counts }
