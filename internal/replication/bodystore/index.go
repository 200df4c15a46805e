package bodystore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/wal"
)

const (
	indexTreeDegree = 16
	maxTailLength   = 32
	// An encoded entry is its index, then the segment, offset, length and checksum, all little-endian.
	indexEntryBytes = 24
	// CopyOverheadBytes is at least the header and metadata of a copied body. Without
	// it, a segment of tiny bodies would be sparse again after each copy.
	CopyOverheadBytes = 40
	// missingSegment is the segment of a body that the replica has never stored.
	missingSegment = math.MaxUint32
)

// Index maps entry indexes to body locations. It grows with the backlog,
// so it is a copy-on-write tree: a checkpoint neither copies nor scans it on the loop.
type Index struct {
	tree *btree.BTreeG[indexEntry]
	// tail has, in ascending order, the latest indexes. Most operations concern those, and each path through the tree has about ten cache misses.
	// No index of tree is above maxTreeIndex, and all of tail are.
	tail         []indexEntry
	maxTreeIndex uint64
	// SegmentBytes is what a copy of each segment's bodies would occupy. It is nil in a clone.
	SegmentBytes map[uint32]int64
	// missing has the indexes of the missing bodies that should be copied from a peer. It is nil in a clone.
	missing *btree.BTreeG[uint64]
}

type indexEntry struct {
	index    uint64
	location wal.Location
}

func NewIndex() *Index {
	return &Index{
		tree: btree.NewG(indexTreeDegree, func(a, b indexEntry) bool { return a.index < b.index }), SegmentBytes: map[uint32]int64{}, missing: btree.NewOrderedG[uint64](indexTreeDegree),
	}
}

// BuildMissingLocation describes a body that only other replicas have.
func BuildMissingLocation(length, checksum uint32) wal.Location {
	return wal.Location{Segment: missingSegment, Length: length, Checksum: checksum}
}

// IsMissing reports whether location is a result of BuildMissingLocation.
func IsMissing(location wal.Location) bool { return location.Segment == missingSegment }

// HasMissing reports whether IterateMissing yields an index.
func (p *Index) HasMissing() bool { return p.missing.Len() > 0 }

// NeedsCopy reports whether IterateMissing yields index.
func (p *Index) NeedsCopy(index uint64) bool { return p.missing.Has(index) }

// IterateMissing yields, in ascending order, the indexes with a missing location, except those of ExcludeFromMissing.
func (p *Index) IterateMissing() iter.Seq[uint64] {
	return func(yield func(uint64) bool) { p.missing.Ascend(yield) }
}

// ExcludeFromMissing keeps the location of index, and reports whether NeedsCopy was true for it.
func (p *Index) ExcludeFromMissing(index uint64) (wasIncluded bool) {
	if p.missing != nil {
		_, wasIncluded = p.missing.Delete(index)
	}
	return wasIncluded
}

// CloneTree takes constant time. Another goroutine may use the result.
func (p *Index) CloneTree() *Index {
	return &Index{tree: p.tree.Clone(), tail: slices.Clone(p.tail), maxTreeIndex: p.maxTreeIndex}
}

func (p *Index) CountLocations() int { return p.tree.Len() + len(p.tail) }

// GetLocation returns a location of length 0 if index has no body.
func (p *Index) GetLocation(index uint64) wal.Location {
	if index <= p.maxTreeIndex {
		entry, _ := p.tree.Get(indexEntry{index: index})
		return entry.location
	}
	for _, entry := range slices.Backward(p.tail) {
		if entry.index == index {
			return entry.location
		}
	}
	return wal.Location{}
}

func (p *Index) flushTail() {
	for _, entry := range p.tail {
		p.tree.ReplaceOrInsert(entry)
		p.maxTreeIndex = entry.index
	}
	p.tail = p.tail[:0]
}

// storeEntry returns the entry that next replaces, or the zero value.
func (p *Index) storeEntry(next indexEntry) (previous indexEntry) {
	if count := len(p.tail); count == maxTailLength || count > 0 && p.maxTreeIndex < next.index && next.index <= p.tail[count-1].index {
		p.flushTail()
	}
	if next.index > p.maxTreeIndex {
		p.tail = append(p.tail, next)
	} else {
		previous, _ = p.tree.ReplaceOrInsert(next)
	}
	return previous
}

func (p *Index) SetLocation(index uint64, location wal.Location) {
	previous := p.storeEntry(indexEntry{index, location})
	p.chargeSegment(location, +1)
	p.chargeSegment(previous.location, -1)
	if p.ExcludeFromMissing(index); IsMissing(location) {
		p.missing.ReplaceOrInsert(index)
	}
}

func (p *Index) DeleteLocation(index uint64) {
	if index > p.maxTreeIndex {
		p.flushTail()
	}
	previous, _ := p.tree.Delete(indexEntry{index: index})
	p.ExcludeFromMissing(index)
	p.chargeSegment(previous.location, -1)
}

func (p *Index) chargeSegment(location wal.Location, sign int64) {
	if p.SegmentBytes == nil || location.Length == 0 {
		return
	}
	if p.SegmentBytes[location.Segment] += sign * (int64(location.Length) + CopyOverheadBytes); p.SegmentBytes[location.Segment] == 0 {
		delete(p.SegmentBytes, location.Segment)
	}
}

// IterateLocations yields the indexes in ascending order. The index must not be modified meanwhile.
func (p *Index) IterateLocations() iter.Seq2[uint64, wal.Location] {
	return func(yield func(uint64, wal.Location) bool) {
		isDone := false
		visit := func(entry indexEntry) bool {
			isDone = isDone || !yield(entry.index, entry.location)
			return !isDone
		}
		p.tree.Ascend(visit)
		for _, entry := range p.tail {
			visit(entry)
		}
	}
}

func (p *Index) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, indexEntryBytes*p.CountLocations())
	for index, location := range p.IterateLocations() {
		encoded = binary.LittleEndian.AppendUint64(encoded, index)
		for _, field := range [...]uint32{location.Segment, location.Offset, location.Length, location.Checksum} {
			encoded = binary.LittleEndian.AppendUint32(encoded, field)
		}
	}
	return encoded, nil
}

func (p *Index) UnmarshalBinary(encoded []byte) error {
	if len(encoded)%indexEntryBytes != 0 {
		return fmt.Errorf("payload index has %d bytes, expected a multiple of %d", len(encoded), indexEntryBytes)
	}
	*p = *NewIndex()
	for entry := range slices.Chunk(encoded, indexEntryBytes) {
		readField := func(offset int) uint32 { return binary.LittleEndian.Uint32(entry[offset:]) }
		p.SetLocation(binary.LittleEndian.Uint64(entry), wal.Location{Segment: readField(8), Offset: readField(12), Length: readField(16), Checksum: readField(20)})
	}
	return nil
}
