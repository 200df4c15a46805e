package control

import (
	"fmt"
	"reflect"

	"passvpn/internal/fleet"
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
	getKey  func(V) K
}

func newTable[K comparable, V any](kind string, getRows func(*fleet.Records) *[]V, getKey func(V) K) table {
	return keyedTable[K, V]{kind, getRows, getKey}
}

var tables = []table{
	newTable("gateway", func(r *fleet.Records) *[]fleet.Gateway { return &r.Gateways }, func(row fleet.Gateway) string { return row.Name }),
	newTable("group", func(r *fleet.Records) *[]fleet.Placement { return &r.Groups }, func(row fleet.Placement) fleet.GroupID { return row.Group }),
	newTable("station", func(r *fleet.Records) *[]fleet.Station { return &r.Stations }, func(row fleet.Station) string { return row.Name }),
	newTable("spacecraft", func(r *fleet.Records) *[]fleet.Spacecraft { return &r.Spacecraft }, func(row fleet.Spacecraft) fleet.SpacecraftID { return row.ID }),
	newTable("payload", func(r *fleet.Records) *[]fleet.Payload { return &r.Payloads }, func(row fleet.Payload) string { return row.Name }),
	newTable("customer", func(r *fleet.Records) *[]fleet.Customer { return &r.Customers }, func(row fleet.Customer) fleet.CustomerID { return row.ID }),
	newTable("engineer", func(r *fleet.Records) *[]fleet.Engineer { return &r.Engineers }, func(row fleet.Engineer) fleet.EngineerID { return row.ID }),
	newTable("device", func(r *fleet.Records) *[]fleet.Device { return &r.Devices }, func(row fleet.Device) fleet.DeviceID { return row.ID }),
	newTable("token", func(r *fleet.Records) *[]fleet.Token { return &r.Tokens }, func(row fleet.Token) string { return row.Hash }),
	newTable("retired name", func(r *fleet.Records) *[]string { return &r.RetiredNames }, func(name string) string { return name }),
}

func (t keyedTable[K, V]) indexRows(rows []V) map[K]*V {
	byKey := make(map[K]*V, len(rows))
	for index, row := range rows {
		byKey[t.getKey(row)] = &rows[index]
	}
	return byKey
}

func (t keyedTable[K, V]) applyChange(records *fleet.Records, change *RegistryChange) error {
	added, updated, removed := *t.getRows(&change.Add), *t.getRows(&change.Update), *t.getRows(&change.Remove)
	if len(added)+len(updated)+len(removed) == 0 {
		return nil
	}
	existing := *t.getRows(records)
	byKey := t.indexRows(existing)
	for index, row := range updated {
		if byKey[t.getKey(row)] == nil {
			return fmt.Errorf("%w: %s %v", ErrNotFound, t.kind, t.getKey(row))
		}
		byKey[t.getKey(row)] = &updated[index]
	}
	for _, row := range removed {
		if _, exists := byKey[t.getKey(row)]; !exists {
			return fmt.Errorf("%w: %s %v", ErrNotFound, t.kind, t.getKey(row))
		}
		byKey[t.getKey(row)] = nil
	}
	rows := make([]V, 0, len(existing)+len(added))
	for _, row := range existing {
		if current := byKey[t.getKey(row)]; current != nil {
			rows = append(rows, *current)
		}
	}
	for index, row := range added {
		if byKey[t.getKey(row)] != nil {
			return fmt.Errorf("%w: %s %v already exists", ErrConflict, t.kind, t.getKey(row))
		}
		byKey[t.getKey(row)] = &added[index]
	}
	*t.getRows(records) = append(rows, added...)
	return nil
}

func (t keyedTable[K, V]) computeChange(base, target *fleet.Records, change *RegistryChange) {
	before, after := *t.getRows(base), *t.getRows(target)
	if len(before) == len(after) && (len(before) == 0 || &before[0] == &after[0]) {
		return
	}
	appendRow := func(records *fleet.Records, row V) { *t.getRows(records) = append(*t.getRows(records), row) }
	unmatched := t.indexRows(before)
	for index, row := range after {
		if old := unmatched[t.getKey(row)]; old == nil {
			appendRow(&change.Add, row)
		} else if !reflect.DeepEqual(old, &after[index]) {
			appendRow(&change.Update, row)
		}
		delete(unmatched, t.getKey(row))
	}
	for _, row := range before {
		if unmatched[t.getKey(row)] != nil {
			appendRow(&change.Remove, row)
		}
	}
}

func applyToTables(records fleet.Records, change *RegistryChange) (fleet.Records, error) {
	for _, kind := range tables {
		if err := kind.applyChange(&records, change); err != nil {
			return fleet.Records{}, err
		}
	}
	return records, nil
}
