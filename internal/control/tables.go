package control

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// table is one kind of registry record.
type table interface {
	// applyChange replaces the kind's slice in records; it never modifies the old one.
	applyChange(records *fleet.Records, change *RegistryChange) error
	// computeChange adds to change what turns base into target.
	computeChange(base, target *fleet.Records, change *RegistryChange)
}

type keyedTable[K comparable, V any] struct {
	kind    string
	getRows func(*fleet.Records) *[]V
	getKey  func(*V) K
	isEqual func(a, b *V) bool
}

func newTable[K comparable, V any](kind string, getRows func(*fleet.Records) *[]V, getKey func(*V) K, isEqual func(a, b *V) bool) table {
	return keyedTable[K, V]{kind, getRows, getKey, isEqual}
}

var tables = []table{
	newTable("gateway", func(r *fleet.Records) *[]fleet.Gateway { return &r.Gateways }, func(row *fleet.Gateway) string { return row.Name }, isShallowEqual),
	newTable("group", func(r *fleet.Records) *[]fleet.Placement { return &r.Groups }, func(row *fleet.Placement) fleet.GroupID { return row.Group }, isDeepEqual),
	newTable("station", func(r *fleet.Records) *[]fleet.Station { return &r.Stations }, func(row *fleet.Station) string { return row.Name }, isShallowEqual),
	newTable("recorder", func(r *fleet.Records) *[]fleet.Recorder { return &r.Recorders }, func(row *fleet.Recorder) string { return row.Name }, isDeepEqual),
	newTable("spacecraft", func(r *fleet.Records) *[]fleet.Spacecraft { return &r.Spacecraft }, func(row *fleet.Spacecraft) fleet.SpacecraftID { return row.ID }, isDeepEqual),
	newTable("payload", func(r *fleet.Records) *[]fleet.Payload { return &r.Payloads }, func(row *fleet.Payload) string { return row.Name }, isShallowEqual),
	newTable("customer", func(r *fleet.Records) *[]fleet.Customer { return &r.Customers }, func(row *fleet.Customer) fleet.CustomerID { return row.ID }, isDeepEqual),
	newTable("engineer", func(r *fleet.Records) *[]fleet.Engineer { return &r.Engineers }, func(row *fleet.Engineer) fleet.EngineerID { return row.ID }, isShallowEqual),
	newTable("device", func(r *fleet.Records) *[]fleet.Device { return &r.Devices }, func(row *fleet.Device) fleet.DeviceID { return row.ID }, isShallowEqual),
	newTable("token", func(r *fleet.Records) *[]fleet.Token { return &r.Tokens }, func(row *fleet.Token) string { return row.Hash }, isShallowEqual),
	newTable("grant", func(r *fleet.Records) *[]fleet.Grant { return &r.Grants }, getGrantID, isSameGrant),
	newTable("retired name", func(r *fleet.Records) *[]string { return &r.RetiredNames }, func(name *string) string { return *name }, isShallowEqual),
	newTable("tombstone", func(r *fleet.Records) *[]fleet.Tombstone { return &r.Tombstones }, func(row *fleet.Tombstone) fleet.TombstoneKey { return row.Key }, isShallowEqual),
	newTable("logged change", func(r *fleet.Records) *[]fleet.SealedChange { return &r.ChangeLog }, func(row *fleet.SealedChange) uint64 { return row.Version },
		func(a, b *fleet.SealedChange) bool { return bytes.Equal(a.Ciphertext, b.Ciphertext) }),
}

func isShallowEqual[V comparable](a, b *V) bool { return *a == *b }
func isDeepEqual[V any](a, b *V) bool           { return reflect.DeepEqual(a, b) }

func (t keyedTable[K, V]) applyChange(records *fleet.Records, change *RegistryChange) error {
	added, updated, removed := *t.getRows(&change.Add), *t.getRows(&change.Update), *t.getRows(&change.Remove)
	if len(added)+len(updated)+len(removed) == 0 {
		return nil
	}
	// byKey holds the existing row, if any, of each key in the change, and then its replacement.
	existing, byKey := *t.getRows(records), map[K]*V{}
	for _, rows := range [][]V{added, updated, removed} {
		for index := range rows {
			byKey[t.getKey(&rows[index])] = nil
		}
	}
	var changedIndexes []int
	for index := range existing {
		if _, isChanged := byKey[t.getKey(&existing[index])]; isChanged {
			byKey[t.getKey(&existing[index])], changedIndexes = &existing[index], append(changedIndexes, index)
		}
	}
	for _, row := range slices.Concat(updated, removed) {
		if byKey[t.getKey(&row)] == nil {
			return fmt.Errorf("%w: %s %v", ErrNotFound, t.kind, t.getKey(&row))
		}
	}
	for index := range updated {
		byKey[t.getKey(&updated[index])] = &updated[index]
	}
	for index := range removed {
		byKey[t.getKey(&removed[index])] = nil
	}
	rows, copiedCount := make([]V, 0, len(existing)+len(added)), 0
	for _, index := range changedIndexes {
		rows, copiedCount = append(rows, existing[copiedCount:index]...), index+1
		if replacement := byKey[t.getKey(&existing[index])]; replacement != nil {
			rows = append(rows, *replacement)
		}
	}
	for index := range added {
		key := t.getKey(&added[index])
		if byKey[key] != nil {
			return fmt.Errorf("%w: %s %v already exists", ErrConflict, t.kind, key)
		}
		byKey[key] = &added[index]
	}
	*t.getRows(records) = append(append(rows, existing[copiedCount:]...), added...)
	return nil
}

func (t keyedTable[K, V]) computeChange(base, target *fleet.Records, change *RegistryChange) {
	appendRow := func(records *fleet.Records, row *V) { *t.getRows(records) = append(*t.getRows(records), *row) }
	fleet.VisitChangedRows(*t.getRows(base), *t.getRows(target), t.getKey, t.isEqual, func(old, next *V) {
		switch {
		case old == nil:
			appendRow(&change.Add, next)
		case next == nil:
			appendRow(&change.Remove, old)
		default:
			appendRow(&change.Update, next)
		}
	})
}

func applyToTables(records fleet.Records, change *RegistryChange) (fleet.Records, error) {
	for _, kind := range tables {
		if err := kind.applyChange(&records, change); err != nil {
			return fleet.Records{}, err
		}
	}
	return records, nil
}
