package fleet

import "maps"

// maxOverlayCount bounds what each derived index copies. Beyond it, the index is rebuilt.
const maxOverlayCount = 256

// IsSameSlice reports whether two immutable slices are the same one.
func IsSameSlice[V any](a, b []V) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// VisitChangedRows calls visit for the removals (next is nil), updates and additions
// (old is nil) that turn before into after. A row that has moved is removed, and later added.
func VisitChangedRows[K comparable, V any](before, after []V, getKey func(*V) K, isEqual func(a, b *V) bool, visit func(old, next *V)) {
	if IsSameSlice(before, after) {
		return
	}
	for index := range before {
		switch old := &before[index]; {
		case len(after) == 0 || getKey(old) != getKey(&after[0]):
			visit(old, nil)
			continue
		case !isEqual(old, &after[0]):
			visit(old, &after[0])
		}
		after = after[1:]
	}
	for index := range after {
		visit(nil, &after[index])
	}
}

// layeredIndex is an immutable index whose versions share base. A nil in overlay is a removed key.
type layeredIndex[K, V comparable] struct {
	base, overlay map[K]*V
	hasDuplicate  bool
}

func (i *layeredIndex[K, V]) getRow(key K) *V {
	if row, isChanged := i.overlay[key]; isChanged {
		return row
	}
	return i.base[key]
}

// updateRows turns the index of before into that of after. It does not modify its maps.
func (i *layeredIndex[K, V]) updateRows(before, after []V, getKey func(*V) K) {
	if IsSameSlice(before, after) {
		return
	}
	previous, needsRebuild := i.overlay, i.base == nil || i.hasDuplicate
	i.overlay = make(map[K]*V, len(previous))
	maps.Copy(i.overlay, previous)
	VisitChangedRows(before, after, getKey, func(a, b *V) bool { return *a == *b }, func(old, next *V) {
		needsRebuild = needsRebuild || len(i.overlay) >= maxOverlayCount || old == nil && i.getRow(getKey(next)) != nil
		switch {
		case needsRebuild:
		case next == nil:
			i.overlay[getKey(old)] = nil
		default:
			i.overlay[getKey(next)] = new(*next) // A pointer into after would retain all of it.
		}
	})
	if needsRebuild {
		i.base, i.overlay = buildIndex(after, getKey), nil
		i.hasDuplicate = len(i.base) < len(after)
	}
}

func buildIndex[K comparable, V any](records []V, getKey func(*V) K) map[K]*V {
	recordsByKey := make(map[K]*V, len(records))
	for index := range records {
		recordsByKey[getKey(&records[index])] = &records[index]
	}
	return recordsByKey
}
