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

// Payload names the payload of an applied command.
type Payload struct {
	Reference uint64
	Length    int
}

// ReadPayloads passes done one or more payloads, read-only, with nil for one that cannot be read.
func (l *Log) ReadPayloads(payloads []Payload, done func(parts [][]byte, mayRetry bool)) {
	indexes := make([]uint64, 0, len(payloads))
	for _, payload := range payloads {
		if index, _ := splitReference(payload.Reference); len(indexes) == 0 || indexes[len(indexes)-1] != index {
			indexes = append(indexes, index)
		}
	}
	replication.ReadPayloads(l.group, indexes, func(entries [][]byte, mayRetry bool) {
		parts, entryPosition := make([][]byte, len(payloads)), 0
		for position, payload := range payloads {
			index, offset := splitReference(payload.Reference)
			if index != indexes[entryPosition] {
				entryPosition++
			}
			if entry, end := entries[entryPosition], offset+payload.Length; entry != nil && end <= len(entry) {
				parts[position] = entry[offset:end:end]
			}
		}
		done(parts, mayRetry)
	})
}

// FreePayload frees a payload, and its entry's if that has no other. Only the ApplyFunc may call it, once for each payload.
func (l *Log) FreePayload(reference uint64) {
	switch index, _ := splitReference(reference); l.extraReferences[index] {
	case 0:
		l.group.FreePayload(index)
	case 1:
		delete(l.extraReferences, index)
	default:
		l.extraReferences[index]--
	}
}

// RetainPayloads records that count commands of an applied entry have a payload.
func (l *Log) RetainPayloads(index uint64, count int) {
	if count > 1 {
		l.extraReferences[index] = count - 1
	}
}

// ReferenceCounts has, by log index, the number of references to an entry's payload beyond the first.
type ReferenceCounts map[uint64]int

// CountReferences counts the payload references of a restored state machine.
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
