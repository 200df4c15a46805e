package recordtable

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// RecordFilter selects records of one kind. Any other zero field matches everything.
// A leader of release 0.4 ignores the fields after LatestCount.
type RecordFilter struct {
	RecordScope
	KeyPrefix string
	// LatestCount selects, in each scope, only the matching records that were created last, and any others with the same CreatedAt.
	// A restore creates many at once, which only the caller can order.
	LatestCount int
	// IsCountingGroups makes LatestCount count groups, and select all matching records of each. A group's keys are equal up to their first slash.
	IsCountingGroups bool `cbor:",omitempty"`
	// MinCreatedAt and MaxCreatedAt omit the records that were created earlier or later.
	MinCreatedAt, MaxCreatedAt fleet.Time `cbor:",omitempty"`
	// Conditions must all hold.
	Conditions []Condition `cbor:",omitempty"`
	// FullAtLimitBytes is set by NewFullScopeFilter.
	FullAtLimitBytes int `cbor:",omitempty"`
}

// Condition holds for a record that satisfies any of its fields.
type Condition struct {
	// Substrings are searched in the value, and LowerSubstrings after its ASCII letters are converted to lower case.
	Substrings      [][]byte `cbor:",omitempty"`
	LowerSubstrings [][]byte `cbor:",omitempty"`
	// KeySuffixes are compared with the end of the key.
	KeySuffixes []string `cbor:",omitempty"`
	IsPending   bool     `cbor:",omitempty"`

	buffer []byte
}

// NewFullScopeFilter selects one pending record, without its value, of each scope in which a write with limitBytes gives OutcomeFull. scope must have a customer.
func NewFullScopeFilter(scope RecordScope, limitBytes int) RecordFilter {
	return RecordFilter{RecordScope: scope, KeyPrefix: "/", FullAtLimitBytes: limitBytes} // No key has the prefix, so a leader of release 0.4 selects nothing.
}

func containsAny(value []byte, substrings [][]byte) bool {
	return slices.ContainsFunc(substrings, func(substring []byte) bool { return bytes.Contains(value, substring) })
}

func (c *Condition) holdsFor(record *Record) bool {
	return c.IsPending && record.IsPending || containsAny(record.Value, c.Substrings) ||
		slices.ContainsFunc(c.KeySuffixes, func(suffix string) bool { return strings.HasSuffix(record.Key, suffix) }) ||
		len(c.LowerSubstrings) > 0 && containsAny(c.convertToLower(record.Value), c.LowerSubstrings)
}

// convertToLower returns a buffer that the next call overwrites. bytes.ToLower is several times slower for a value that is not UTF-8.
func (c *Condition) convertToLower(value []byte) []byte {
	c.buffer = append(c.buffer[:0], value...)
	for index, character := range c.buffer {
		if 'A' <= character && character <= 'Z' {
			c.buffer[index] += 'a' - 'A'
		}
	}
	return c.buffer
}

func (f *RecordFilter) matchesRecord(record *Record) bool {
	isMatch := strings.HasPrefix(record.Key, f.KeyPrefix) && record.CreatedAt >= f.MinCreatedAt && record.CreatedAt <= cmp.Or(f.MaxCreatedAt, math.MaxInt64)
	for index := 0; isMatch && index < len(f.Conditions); index++ {
		isMatch = f.Conditions[index].holdsFor(record)
	}
	return isMatch
}

// ListRecords returns the matching records by scope. Without Conditions, its cost does not grow with the scopes' other records.
func (v RecordView) ListRecords(filter RecordFilter) (records []Record) {
	filter.Conditions = slices.Clone(filter.Conditions) // Each has a buffer.
	for scope := range v.iterateScopes(filter.RecordScope) {
		switch {
		case filter.FullAtLimitBytes != 0:
			records = v.appendIfFull(records, scope, filter.FullAtLimitBytes)
		case filter.LatestCount != 0 || filter.MinCreatedAt != 0:
			records = v.appendLatest(records, scope, &filter)
		default:
			records = v.appendWithPrefix(records, scope, filter.KeyPrefix, &filter)
		}
	}
	return records
}

// iterateScopes yields the scopes that have a record, and match pattern, in which a zero ID matches everything.
func (v RecordView) iterateScopes(pattern RecordScope) func(yield func(RecordScope) bool) {
	return func(yield func(RecordScope) bool) {
		if pattern.Customer != 0 && pattern.Spacecraft != 0 {
			yield(pattern)
			return
		}
		for next := pattern; ; {
			var first *Record
			v.byKey.AscendGreaterOrEqual(&Record{RecordScope: next}, func(record *Record) bool {
				first = record
				return false
			})
			if first == nil || first.Kind != pattern.Kind || first.Customer != cmp.Or(pattern.Customer, first.Customer) {
				return
			}
			if next = first.RecordScope; next.Spacecraft == cmp.Or(pattern.Spacecraft, next.Spacecraft) && !yield(next) {
				return
			}
			if next.Spacecraft++; first.Spacecraft == NoSpacecraft {
				if next.Customer++; next.Customer == 0 {
					return
				}
			}
		}
	}
}

func (v RecordView) appendWithPrefix(records []Record, scope RecordScope, prefix string, filter *RecordFilter) []Record {
	v.byKey.AscendGreaterOrEqual(&Record{RecordScope: scope, Key: prefix}, func(record *Record) bool {
		isInRange := record.RecordScope == scope && strings.HasPrefix(record.Key, prefix)
		if isInRange && filter.matchesRecord(record) {
			records = append(records, *record)
		}
		return isInRange
	})
	return records
}

func (v RecordView) appendLatest(records []Record, scope RecordScope, filter *RecordFilter) []Record {
	remainingCount, minCreatedAt, isGroupListed := cmp.Or(filter.LatestCount, math.MaxInt), filter.MinCreatedAt, map[string]bool{}
	v.byCreation.DescendLessOrEqual(&Record{RecordScope: scope, CreatedAt: cmp.Or(filter.MaxCreatedAt, math.MaxInt64-1) + 1}, func(record *Record) bool {
		if record.RecordScope != scope || record.CreatedAt < minCreatedAt {
			return false
		}
		switch group, _, hasGroup := strings.Cut(record.Key, "/"); {
		case isGroupListed[group] || !filter.matchesRecord(record):
			return true
		case filter.IsCountingGroups && hasGroup:
			records, isGroupListed[group] = v.appendWithPrefix(records, scope, group+"/", filter), true
		default:
			records = append(records, *record)
		}
		if remainingCount--; remainingCount == 0 {
			minCreatedAt = record.CreatedAt
		}
		return true
	})
	return records
}

func (v RecordView) appendIfFull(records []Record, scope RecordScope, limitBytes int) []Record {
	pendingBytes := 0
	v.pending.AscendGreaterOrEqual(&Record{RecordScope: scope}, func(record *Record) bool {
		if record.RecordScope != scope {
			return false
		}
		if pendingBytes += record.countBytes(); pendingBytes > pendingLimitFactor*limitBytes {
			records = append(records, Record{RecordScope: scope, Key: record.Key, IsPending: true})
			return false
		}
		return true
	})
	return records
}
