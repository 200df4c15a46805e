// Package recordtable holds the versioned records that services of the gateways, such as jobs, keep in a shard.
package recordtable

import (
	"cmp"
	"math"
	"net/netip"
	"strings"
	"time"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// The pending records of a scope may use this many times its LimitBytes.
	pendingLimitFactor = 8
	// Records older than the retention may use this fraction of LimitBytes.
	oldRecordDivisor = 16
	// RecordOverheadBytes estimates the memory of a record besides its key and value.
	RecordOverheadBytes = 160
	recordTreeDegree    = 16
)

// putOutcome is the result of StoreRecord.
type putOutcome int

const (
	outcomeStored putOutcome = iota
	// OutcomeConflict means that the stored record has another version.
	OutcomeConflict
	// OutcomeFull means that the scope has too many pending records for a new one.
	OutcomeFull
)

// NoSpacecraft is the Spacecraft of the records that a customer has in the shard of its blob store.
const NoSpacecraft fleet.SpacecraftID = math.MaxUint32

// RecordScope is one customer's records of one kind on one spacecraft.
type RecordScope struct {
	Kind       string
	Customer   fleet.CustomerID
	Spacecraft fleet.SpacecraftID
}

// Record is an immutable value that a service of the gateways keeps in a shard.
type Record struct {
	RecordScope
	Key string
	// Version is unique in the shard, and rises with each write.
	Version              uint64
	CreatedAt, UpdatedAt fleet.Time
	// IsPending says that the shard's leader has work to do. Such a record is never evicted.
	IsPending bool `cbor:",omitempty"`
	// IsOverridden says that commands which a recovery override lost may have done or cancelled that work.
	IsOverridden bool `cbor:",omitempty"`
	// Blobs are kept in the customer's blob store: for good, or until BlobsExpireAt unless that is 0.
	Blobs         []fleet.Digest `cbor:",omitempty"`
	BlobsExpireAt fleet.Time     `cbor:",omitempty"`
	Value         []byte
	// LostAt is the time of the shard's latest restore or override, which may have lost changes of any earlier record. Only a listing has it; it is never stored.
	LostAt fleet.Time `cbor:",omitempty" json:",omitempty"`
}

func compareScopes(a, b RecordScope) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Customer, b.Customer), cmp.Compare(a.Spacecraft, b.Spacecraft))
}

func hasLowerKey(a, b *Record) bool {
	return cmp.Or(compareScopes(a.RecordScope, b.RecordScope), cmp.Compare(a.Key, b.Key)) < 0
}

func hasLowerVersion(a, b *Record) bool {
	return cmp.Or(compareScopes(a.RecordScope, b.RecordScope), cmp.Compare(a.Version, b.Version)) < 0
}

func hasEarlierCreation(a, b *Record) bool {
	return cmp.Or(compareScopes(a.RecordScope, b.RecordScope), cmp.Compare(a.CreatedAt, b.CreatedAt), cmp.Compare(a.Key, b.Key)) < 0
}

// recordSet has records by scope and age, and the size of each scope.
type recordSet struct {
	byAge *btree.BTreeG[*Record]
	bytes map[RecordScope]int
}

// Table has the records of one shard. It is not safe for concurrent use.
type Table struct {
	byKey, byCreation *btree.BTreeG[*Record]
	pending, settled  recordSet
	lastVersion       uint64
}

func New() Table {
	newSet := func() recordSet {
		return recordSet{btree.NewG(recordTreeDegree, hasLowerVersion), map[RecordScope]int{}}
	}
	return Table{byKey: btree.NewG(recordTreeDegree, hasLowerKey), byCreation: btree.NewG(recordTreeDegree, hasEarlierCreation), pending: newSet(), settled: newSet()}
}

func (r *Record) countBytes() int {
	return RecordOverheadBytes + len(r.Key) + len(r.Value) + len(r.Blobs)*len(fleet.Digest{})
}

// findPayloadAddress returns the payload that the record belongs to, which is the first element of Key that is an address, or the zero value.
func (r *Record) findPayloadAddress() netip.Addr {
	for element := range strings.SplitSeq(r.Key, "/") {
		if address, err := netip.ParseAddr(element); err == nil {
			return address
		}
	}
	return netip.Addr{}
}

func (t *Table) selectSet(record *Record) recordSet {
	if record.IsPending {
		return t.pending
	}
	return t.settled
}

func (t *Table) InsertRecord(record *Record) {
	set := t.selectSet(record)
	t.byKey.ReplaceOrInsert(record)
	t.byCreation.ReplaceOrInsert(record)
	set.byAge.ReplaceOrInsert(record)
	set.bytes[record.RecordScope] += record.countBytes()
	t.lastVersion = max(t.lastVersion, record.Version)
}

func (t *Table) deleteRecord(record *Record) {
	set := t.selectSet(record)
	t.byKey.Delete(record)
	t.byCreation.Delete(record)
	set.byAge.Delete(record)
	set.bytes[record.RecordScope] -= record.countBytes()
}

// StoreRecord writes next if the stored record has next.Version, which is 0 for none, and evicts the scope's oldest records.
func (t *Table) StoreRecord(next Record, limitBytes int, retention time.Duration, now fleet.Time) putOutcome {
	record := &next
	stored, isPresent := t.byKey.Get(record)
	switch {
	case cmp.Or(stored, &Record{}).Version != record.Version:
		return OutcomeConflict
	case record.IsPending && (!isPresent || !stored.IsPending) && t.pending.bytes[record.RecordScope] > pendingLimitFactor*limitBytes:
		return OutcomeFull
	case isPresent:
		t.deleteRecord(stored)
	}
	record.Version, record.CreatedAt, record.UpdatedAt = t.lastVersion+1, cmp.Or(stored, &Record{CreatedAt: now}).CreatedAt, now
	t.evictRecords(record.RecordScope, limitBytes, retention, now)
	t.InsertRecord(record) // It is last, so that a snapshot always has lastVersion.
	return outcomeStored
}

// GetRecord returns a read-only record, or nil.
func (t *Table) GetRecord(scope RecordScope, key string) *Record {
	record, _ := t.byKey.Get(&Record{RecordScope: scope, Key: key})
	return record
}

func (t *Table) evictRecords(scope RecordScope, limitBytes int, retention time.Duration, now fleet.Time) {
	for t.settled.bytes[scope] > max(limitBytes/oldRecordDivisor, 0) {
		var oldest *Record
		t.settled.byAge.AscendGreaterOrEqual(&Record{RecordScope: scope}, func(record *Record) bool {
			oldest = record
			return false
		})
		if t.settled.bytes[scope] <= limitBytes && now.Sub(oldest.UpdatedAt) < retention {
			return
		}
		t.deleteRecord(oldest)
	}
}

// RecordView is the records at one point of the log. Any goroutine may read it.
type RecordView struct{ byKey, byCreation, pending *btree.BTreeG[*Record] }

// GetView takes constant time.
func (t *Table) GetView() RecordView {
	return RecordView{t.byKey.Clone(), t.byCreation.Clone(), t.pending.byAge.Clone()}
}

// ListAllRecords returns every record, by scope and key.
func (v RecordView) ListAllRecords() []Record { return collectRecords(v.byKey) }

// ListBlobs returns the distinct Record.Blobs of a customer, except those of settled records whose spacecraft or payload is removed.
func (v RecordView) ListBlobs(customer fleet.CustomerID, now fleet.Time, isRemoved func(spacecraft fleet.SpacecraftID, payload netip.Addr) bool) (digests []fleet.Digest) {
	isListed := map[fleet.Digest]bool{}
	v.byKey.Ascend(func(record *Record) bool {
		if record.Customer != customer || record.BlobsExpireAt != 0 && record.BlobsExpireAt <= now || len(record.Blobs) == 0 ||
			!record.IsPending && isRemoved(record.Spacecraft, record.findPayloadAddress()) {
			return true
		}
		for _, digest := range record.Blobs {
			if !isListed[digest] {
				isListed[digest], digests = true, append(digests, digest)
			}
		}
		return true
	})
	return digests
}

// ListPendingRecords returns the pending records of all kinds.
func (v RecordView) ListPendingRecords() []Record { return collectRecords(v.pending) }

func collectRecords(tree *btree.BTreeG[*Record]) (records []Record) {
	tree.Ascend(func(record *Record) bool {
		records = append(records, *record)
		return true
	})
	return records
}

// MarkOverridden sets Record.IsOverridden in every pending record. The new version refuses a write that was prepared without it.
func (t *Table) MarkOverridden() {
	for _, record := range collectRecords(t.pending.byAge) {
		stored, _ := t.byKey.Get(&record)
		t.deleteRecord(stored)
		record.Version, record.IsOverridden = t.lastVersion+1, true
		t.InsertRecord(&record)
	}
}
