// Package blobtable is the replicated index of the blob stores in one shard.
//
// It is a deterministic state machine without I/O, and a part of statemachine.Machine. It holds no content, only
// the log references of chunks. Every key starts with the customer, so customers share nothing. Invariants:
//
//   - A blob's chunks have its SHA-256. Each chunk of an upload continues the stored hash state, and only that state yields the digest.
//   - Collect removes no blob that a pin names, or that was touched after its IdleSince.
//   - A customer's usage rises only up to its quota.
//
// A Table is not safe for concurrent use. Its values are immutable, so any goroutine may read a View.
package blobtable

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxChunkBytes limits the body of an Append.
	MaxChunkBytes = 256 << 10
	// MinChargeBytes is the least that a chunk, an upload or a pin counts towards the quota, which so bounds the index too.
	MinChargeBytes = 32 << 10
	// pinChargeFactor is the quota that a pin uses for each byte of its memory.
	pinChargeFactor = 64
	treeDegree      = 16
)

// Chunk maps the bytes from the previous chunk's End to End to a body of the log.
type Chunk struct {
	_              struct{} `cbor:",toarray"`
	Reference, End uint64
}

// Chunks is contiguous content from offset 0. Views share the array, so an element is never modified.
type Chunks []Chunk

// CountBytes returns the length of the content.
func (c Chunks) CountBytes() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].End
}

// FindChunk returns the chunk that holds offset, which must be below CountBytes, and the offset of its first byte.
func (c Chunks) FindChunk(offset uint64) (chunk Chunk, start uint64) {
	index := sort.Search(len(c), func(index int) bool { return c[index].End > offset })
	return c[index], c[:index].CountBytes()
}

// Blob is content with a verified digest.
type Blob struct {
	Customer  fleet.CustomerID
	Digest    fleet.Digest
	Chunks    Chunks
	TouchedAt fleet.Time
	// ChargedBytes counts towards the quota.
	ChargedBytes uint64
}

// Upload is content whose digest is not known yet.
type Upload struct {
	Customer  fleet.CustomerID
	ID        string
	Chunks    Chunks
	TouchedAt fleet.Time
	// HashState is the marshalled SHA-256 state after Chunks, or nil without any.
	HashState []byte
	// The larger of ChargedBytes and ReservedBytes counts towards the quota.
	ChargedBytes, ReservedBytes uint64
}

func (u *Upload) countUsedBytes() uint64 { return max(u.ChargedBytes, u.ReservedBytes, MinChargeBytes) }

// Pin is a name for blobs, which keeps them from collection.
type Pin struct {
	Customer fleet.CustomerID
	Name     string
	Digests  []fleet.Digest
	// Value belongs to the pin's owner.
	Value []byte `cbor:",omitempty"`
	// IsWeak says that the pin keeps nothing, and is removed after any of its blobs.
	IsWeak bool `cbor:",omitempty"`
	// Parent, unless zero, is a blob without which the pin is removed, once it is idle. So whatever keeps Parent also keeps Digests.
	Parent fleet.Digest `cbor:",omitzero"`
	// TouchedAt is when a pin with a Parent was set. The table assigns it.
	TouchedAt fleet.Time `cbor:",omitempty"`
}

func (p *Pin) countUsedBytes() uint64 {
	return max(pinChargeFactor*uint64(len(p.Name)+len(p.Value)+len(p.Digests)*len(fleet.Digest{})), MinChargeBytes)
}

type blobKey struct {
	customer fleet.CustomerID
	digest   fleet.Digest
}

// View is a Table at one point of the log.
type View struct {
	blobs   *btree.BTreeG[*Blob]
	uploads *btree.BTreeG[*Upload]
	pins    *btree.BTreeG[*Pin]
	// rewoundAt is the time of the shard's latest recovery override, which counts as a touch of every blob.
	rewoundAt fleet.Time
}

// Table has the stores of a shard's customers.
type Table struct {
	View
	// Derived from View. pinCounts omits weak pins.
	pinCounts map[blobKey]int
	usedBytes map[fleet.CustomerID]uint64
}

// Snapshot is the stored form of a Table.
type Snapshot struct {
	Blobs     []Blob     `cbor:",omitempty"`
	Uploads   []Upload   `cbor:",omitempty"`
	Pins      []Pin      `cbor:",omitempty"`
	RewoundAt fleet.Time `cbor:",omitempty"`
}

// BuildTable takes ownership of the snapshot's content. The zero Snapshot gives the initial state.
func (s Snapshot) BuildTable() *Table {
	t := &Table{pinCounts: map[blobKey]int{}, usedBytes: map[fleet.CustomerID]uint64{}, View: View{
		blobs: btree.NewG(treeDegree, func(a, b *Blob) bool {
			return cmp.Or(cmp.Compare(a.Customer, b.Customer), bytes.Compare(a.Digest[:], b.Digest[:])) < 0
		}),
		uploads: btree.NewG(treeDegree, func(a, b *Upload) bool {
			return cmp.Or(cmp.Compare(a.Customer, b.Customer), cmp.Compare(a.ID, b.ID)) < 0
		}),
		pins: btree.NewG(treeDegree, func(a, b *Pin) bool {
			return cmp.Or(cmp.Compare(a.Customer, b.Customer), cmp.Compare(a.Name, b.Name)) < 0
		}),
		rewoundAt: s.RewoundAt,
	}}
	for _, blob := range s.Blobs {
		t.replaceBlob(nil, &blob)
	}
	for _, upload := range s.Uploads {
		t.replaceUpload(nil, &upload)
	}
	for _, pin := range s.Pins {
		t.replacePin(nil, &pin)
	}
	return t
}

// GetView takes constant time.
func (t *Table) GetView() View {
	return View{t.blobs.Clone(), t.uploads.Clone(), t.pins.Clone(), t.rewoundAt}
}

// BuildSnapshot shares the chunks and digests with the table.
func (v View) BuildSnapshot() Snapshot {
	return Snapshot{collectValues(v.blobs), collectValues(v.uploads), collectValues(v.pins), v.rewoundAt}
}

func collectValues[Value any](tree *btree.BTreeG[*Value]) (values []Value) {
	tree.Ascend(func(value *Value) bool {
		values = append(values, *value)
		return true
	})
	return values
}

// GetBlob returns a read-only blob, or nil.
func (v View) GetBlob(customer fleet.CustomerID, digest fleet.Digest) *Blob {
	blob, _ := v.blobs.Get(&Blob{Customer: customer, Digest: digest})
	return blob
}

func (v View) getUpload(customer fleet.CustomerID, id string) *Upload {
	upload, _ := v.uploads.Get(&Upload{Customer: customer, ID: id})
	return upload
}

func (v View) getPin(customer fleet.CustomerID, name string) *Pin {
	pin, _ := v.pins.Get(&Pin{Customer: customer, Name: name})
	return pin
}

func (v View) visitBlobs(customer fleet.CustomerID, visit func(*Blob)) {
	v.blobs.AscendGreaterOrEqual(&Blob{Customer: customer}, func(blob *Blob) bool {
		if blob.Customer == customer {
			visit(blob)
		}
		return blob.Customer == customer
	})
}

func (v View) visitUploads(customer fleet.CustomerID, visit func(*Upload)) {
	v.uploads.AscendGreaterOrEqual(&Upload{Customer: customer}, func(upload *Upload) bool {
		if upload.Customer == customer {
			visit(upload)
		}
		return upload.Customer == customer
	})
}

// visitPins visits the pins with prefix from the name start on, until visit returns false.
func (v View) visitPins(customer fleet.CustomerID, prefix, start string, visit func(*Pin) bool) {
	v.pins.AscendGreaterOrEqual(&Pin{Customer: customer, Name: max(prefix, start)}, func(pin *Pin) bool {
		return pin.Customer == customer && strings.HasPrefix(pin.Name, prefix) && visit(pin)
	})
}

// IterateBodies yields the Reference of each chunk.
func (v View) IterateBodies(yield func(uint64) bool) {
	isContinuing := true
	yieldChunks := func(chunks Chunks) bool {
		isContinuing = isContinuing && !slices.ContainsFunc(chunks, func(chunk Chunk) bool { return !yield(chunk.Reference) })
		return isContinuing
	}
	v.blobs.Ascend(func(blob *Blob) bool { return yieldChunks(blob.Chunks) })
	v.uploads.Ascend(func(upload *Upload) bool { return yieldChunks(upload.Chunks) })
}

// GetUsedBytes returns, read-only, what counts towards the quota of each customer that has anything in the table.
func (t *Table) GetUsedBytes() map[fleet.CustomerID]uint64 { return t.usedBytes }

// ListCustomers returns the keys of GetUsedBytes, in order.
func (t *Table) ListCustomers() []fleet.CustomerID { return slices.Sorted(maps.Keys(t.usedBytes)) }

// MarkRewound follows a recovery override, which may have lost touches and pins.
func (t *Table) MarkRewound(now fleet.Time) { t.rewoundAt = now }

func (t *Table) changeUsage(customer fleet.CustomerID, removedBytes, addedBytes uint64) {
	if t.usedBytes[customer] += addedBytes - removedBytes; t.usedBytes[customer] == 0 {
		delete(t.usedBytes, customer)
	}
}

// replaceBlob, replaceUpload and replacePin make every change of the table. Either argument may be nil.
func (t *Table) replaceBlob(stored, next *Blob) {
	if stored != nil {
		t.blobs.Delete(stored)
		t.changeUsage(stored.Customer, stored.ChargedBytes, 0)
	}
	if next != nil {
		t.blobs.ReplaceOrInsert(next)
		t.changeUsage(next.Customer, 0, next.ChargedBytes)
	}
}

func (t *Table) replaceUpload(stored, next *Upload) {
	if stored != nil {
		t.uploads.Delete(stored)
		t.changeUsage(stored.Customer, stored.countUsedBytes(), 0)
	}
	if next != nil {
		t.uploads.ReplaceOrInsert(next)
		t.changeUsage(next.Customer, 0, next.countUsedBytes())
	}
}

func (t *Table) replacePin(stored, next *Pin) {
	if stored != nil {
		t.pins.Delete(stored)
		t.changeUsage(stored.Customer, stored.countUsedBytes(), 0)
		t.countPin(stored, -1)
	}
	if next != nil {
		t.pins.ReplaceOrInsert(next)
		t.changeUsage(next.Customer, 0, next.countUsedBytes())
		t.countPin(next, +1)
	}
}

func (t *Table) countPin(pin *Pin, sign int) {
	if pin.IsWeak {
		return
	}
	for _, digest := range pin.Digests {
		key := blobKey{pin.Customer, digest}
		if t.pinCounts[key] += sign; t.pinCounts[key] == 0 {
			delete(t.pinCounts, key)
		}
	}
}
