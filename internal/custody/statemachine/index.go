package statemachine

import (
	"iter"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// streamIndex has the ordered views of a queue's unfinished streams, so that no command scans them all.
type streamIndex struct {
	// all and pending are ordered by Sequence. pending has the streams with bytes that need the link.
	all, pending *btree.BTreeG[*custody.Stream]
	// The keys of deadlines are times, and those of dependents are the numbers of dependencies.
	deadlines, dependents *btree.BTreeG[indexEntry]
	connectOrder          *btree.BTreeG[orderKey]
	// movedOrder has the keys of connectOrder for which isMoved is true.
	movedOrder *btree.BTreeG[orderKey]
}

type indexEntry struct {
	key, sequence uint64
	stream        *custody.Stream
}

// indexKeys locates a stream in a streamIndex. A zero field means that the stream is not in that tree.
type indexKeys struct {
	isPresent, isPending bool
	deadline             fleet.Time
	// dependent has the dependency as its key.
	dependent indexEntry
	order     orderKey
}

func newStreamIndex() streamIndex {
	isOlder := func(a, b *custody.Stream) bool { return a.Sequence < b.Sequence }
	hasLowerKey := func(a, b indexEntry) bool { return a.key < b.key || a.key == b.key && a.sequence < b.sequence }
	return streamIndex{
		all: btree.NewG(treeDegree, isOlder), pending: btree.NewG(treeDegree, isOlder),
		deadlines: btree.NewG(treeDegree, hasLowerKey), dependents: btree.NewG(treeDegree, hasLowerKey),
		connectOrder: btree.NewG(treeDegree, orderKey.isBefore), movedOrder: btree.NewG(treeDegree, orderKey.isBefore),
	}
}

func (m *Machine) buildIndexKeys(stream *custody.Stream) indexKeys {
	return indexKeys{true, stream.Out.CountPendingBytes() > 0, m.GetNextDeadline(stream), indexEntry{stream.Dependency, getUseSequence(stream), stream}, m.buildOrderKey(stream)}
}

func (i *streamIndex) moveStream(stream *custody.Stream, before, after indexKeys) {
	setMember(i.all, stream, before.isPresent, after.isPresent)
	setMember(i.pending, stream, before.isPending, after.isPending)
	moveEntry(i.deadlines, indexEntry{uint64(before.deadline), stream.Sequence, stream}, indexEntry{uint64(after.deadline), stream.Sequence, stream})
	moveEntry(i.dependents, before.dependent, after.dependent)
	if before.order != after.order {
		setMember(i.connectOrder, before.order, before.order.number != 0, false)
		setMember(i.connectOrder, after.order, false, after.order.number != 0)
		setMember(i.movedOrder, before.order, before.order.isMoved(), false)
		setMember(i.movedOrder, after.order, false, after.order.isMoved())
	}
}

func moveEntry(tree *btree.BTreeG[indexEntry], before, after indexEntry) {
	if before != after {
		setMember(tree, before, before.key != 0, false)
		setMember(tree, after, false, after.key != 0)
	}
}

// getUseSequence orders the dependents of one stream.
func getUseSequence(s *custody.Stream) uint64 { return s.Sequence + s.FirstUseOffset }

func setMember[Item any](tree *btree.BTreeG[Item], item Item, wasMember, isMember bool) {
	switch {
	case isMember && !wasMember:
		tree.ReplaceOrInsert(item)
	case wasMember && !isMember:
		tree.Delete(item)
	}
}

// listRange returns up to limit streams with keys from firstKey to lastKey, inclusive.
func listRange(tree *btree.BTreeG[indexEntry], firstKey, lastKey uint64, limit int) (streams []*custody.Stream) {
	tree.AscendRange(indexEntry{key: firstKey}, indexEntry{key: lastKey + 1}, func(entry indexEntry) bool {
		streams = append(streams, entry.stream)
		return len(streams) < limit
	})
	return streams
}

func iterateTree[Item any](tree *btree.BTreeG[Item]) iter.Seq[Item] {
	return func(yield func(Item) bool) { tree.Ascend(yield) }
}
