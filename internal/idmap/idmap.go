// Package idmap maps integer IDs to pointers, for lookups whose memory is in no cache.
//
// A lookup in a built-in map makes three to five dependent loads, and one even if the map is empty. A Map makes
// one, or none, and its caller can prefetch that one. See package prefetch.
package idmap

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

const (
	minSlotCount, maxPrefetchedSlotCount = 4, 32
	// At most 1/growthDivisor of the slots are used. The array shrinks below 1/shrinkDivisor.
	growthDivisor, shrinkDivisor = 2, 16
)

// Map is a hash table with linear probing. Its zero value is empty. It must not be copied, and is not safe for concurrent use.
type Map[ID ~uint32 | ~uint64, Value any] struct {
	// The length of slots is 0 or a power of two. An unused slot has a nil value.
	slots []slot[ID, Value]
	count int
	// seed is random, so that no choice of IDs makes a probe long.
	seed uint64
}

type slot[ID, Value any] struct {
	id    ID
	value *Value
}

func (m *Map[ID, Value]) computeFirstIndex(id ID) int {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(id)^m.seed, multiplier)
	return int((high ^ low) * multiplier >> 32 & uint64(len(m.slots)-1))
}

// findIndex returns the slot that has id, or else the unused one that would get it. It requires a slot.
func (m *Map[ID, Value]) findIndex(id ID) int {
	index := m.computeFirstIndex(id)
	for m.slots[index].id != id && m.slots[index].value != nil {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// Len returns the number of IDs.
func (m *Map[ID, Value]) Len() int { return m.count }

// Get returns the value of id, or nil.
func (m *Map[ID, Value]) Get(id ID) *Value {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.findIndex(id)].value
}

// Prefetch starts to load the memory that Get(id) reads.
func (m *Map[ID, Value]) Prefetch(id ID) {
	if m.count > 0 {
		index := m.computeFirstIndex(id)
		prefetch.LoadSlice(m.slots[index:min(index+2, len(m.slots))])
	}
}

// Set adds id, or replaces its value. value must not be nil.
func (m *Map[ID, Value]) Set(id ID, value *Value) {
	if m.Get(id) == nil {
		if m.count++; m.count*growthDivisor > len(m.slots) {
			m.resize(max(2*len(m.slots), minSlotCount))
		}
	}
	m.slots[m.findIndex(id)] = slot[ID, Value]{id, value}
}

// Delete removes id, if it is present.
func (m *Map[ID, Value]) Delete(id ID) {
	if m.Get(id) == nil {
		return
	}
	gap, mask := m.findIndex(id), len(m.slots)-1
	for index := (gap + 1) & mask; m.slots[index].value != nil; index = (index + 1) & mask {
		if isGapOnProbe := (index-m.computeFirstIndex(m.slots[index].id))&mask >= (index-gap)&mask; isGapOnProbe {
			m.slots[gap], gap = m.slots[index], index
		}
	}
	m.slots[gap] = slot[ID, Value]{}
	if m.count--; m.count < len(m.slots)/shrinkDivisor {
		m.resize(len(m.slots) / 4)
	}
}

func (m *Map[ID, Value]) resize(slotCount int) {
	previous := m.slots
	m.slots, m.seed = make([]slot[ID, Value], slotCount), rand.Uint64()
	for _, next := range previous {
		if next.value != nil {
			m.slots[m.findIndex(next.id)] = next
		}
	}
}

// Iterate yields each ID and its value, in no order. The map must not be modified meanwhile.
func (m *Map[ID, Value]) Iterate(yield func(ID, *Value) bool) {
	for _, next := range m.slots {
		if next.value != nil && !yield(next.id, next.value) {
			return
		}
	}
}

// ListIDs returns the IDs in ascending order.
func (m *Map[ID, Value]) ListIDs() []ID {
	ids := make([]ID, 0, m.count)
	for id := range m.Iterate {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// PrefetchAll is Prefetch for every ID of a small map.
func (m *Map[ID, Value]) PrefetchAll() {
	prefetch.LoadSlice(m.slots[:min(len(m.slots), maxPrefetchedSlotCount)])
}
