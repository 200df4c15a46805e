package frozen

import (
	"cmp"

	"github.com/google/btree"
)

// Commands of revision 0 evicted finished streams. Replicas replay those commands from different checkpoints,
// so the replay must evict exactly the same streams. These rules must not change.

const revision0MaxFinishedCount = 16384

// evictionIndex has the finished streams by class, in order of EndedAt. It exists only while commands of revision 0 are replayed.
type evictionIndex map[uint64]*btree.BTreeG[*Stream]

// getClass returns the streams that have the customer of stream, and that likewise have or lack a client's key.
func (x evictionIndex) getClass(stream *Stream) *btree.BTreeG[*Stream] {
	class := uint64(stream.Spec.Customer) << 1
	if stream.Key != "" && stream.Key[0] != 0 {
		class++
	}
	if x[class] == nil {
		x[class] = btree.NewG(treeDegree, func(a, b *Stream) bool {
			return cmp.Or(cmp.Compare(a.EndedAt, b.EndedAt), cmp.Compare(a.ID.Spacecraft, b.ID.Spacecraft), cmp.Compare(a.ID.Number, b.ID.Number)) < 0
		})
	}
	return x[class]
}

// findEvictedStream returns the oldest stream of the largest class.
func (x evictionIndex) findEvictedStream() *Stream {
	largestClass, largestCount := uint64(0), -1
	for class, streams := range x {
		if count := streams.Len(); count > largestCount || count == largestCount && class < largestClass {
			largestClass, largestCount = class, count
		}
	}
	oldest, _ := x[largestClass].Min()
	return oldest
}

func (t *transaction) replayEviction() {
	if t.revision > 0 {
		t.eviction = nil
		return
	}
	for t.finished.Len() > revision0MaxFinishedCount {
		if t.eviction == nil {
			t.eviction = evictionIndex{}
			for stream := range t.GetRecentHistory().IterateStreams {
				t.eviction.getClass(stream).ReplaceOrInsert(stream)
			}
		}
		t.deleteFinished(t.eviction.findEvictedStream())
	}
}
