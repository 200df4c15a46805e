package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Normalize validates rows, merges adjacent rows of one link unless their IDs
// differ, and sorts the result by start time. It generates no IDs.
func Normalize(rows []fleet.Contact) ([]fleet.Contact, error) {
	contacts, err := NormalizeBySpacecraft(rows)
	return SortByStart(contacts), err
}

// NormalizeBySpacecraft is Normalize, but groups the result by spacecraft. PrepareEdit reads that order fastest.
func NormalizeBySpacecraft(rows []fleet.Contact) ([]fleet.Contact, error) {
	normalized, err := normalizeRows(rows)
	return normalized.contacts, err
}

// SortByStart returns a copy of contacts that is ordered by start time.
func SortByStart(contacts []fleet.Contact) []fleet.Contact {
	return appendCopies(make([]fleet.Contact, 0, len(contacts)), sortContacts(listPointers(contacts)))
}

func listPointers(contacts []fleet.Contact) []*fleet.Contact {
	pointers := make([]*fleet.Contact, len(contacts))
	for index := range contacts {
		pointers[index] = &contacts[index]
	}
	return pointers
}

func appendCopies(copies []fleet.Contact, contacts []*fleet.Contact) []fleet.Contact {
	for _, contact := range contacts {
		copies = append(copies, *contact)
	}
	return copies
}

type normalizedRows struct {
	// contacts never exceeds its first capacity, because the other fields point into it.
	contacts     []fleet.Contact
	bySpacecraft [][]*fleet.Contact
	byStatedID   map[fleet.ContactID]*fleet.Contact
}

// nameTable numbers names in the order of their first use.
type nameTable struct {
	names   []string
	indexes map[string]int32
}

func (t *nameTable) assignIndex(name string) int32 {
	index, isKnown := t.indexes[name]
	if !isKnown {
		index = int32(len(t.names))
		t.names, t.indexes[name] = append(t.names, name), index
	}
	return index
}

type rowKey struct {
	start                  fleet.Time
	stationIndex, rowIndex int32
}

// groupRows returns the keys of each spacecraft's rows, ordered by start time.
func groupRows(rows []fleet.Contact) (groups [][]rowKey, stationNames []string) {
	spacecraft, stations := nameTable{indexes: map[string]int32{}}, nameTable{indexes: map[string]int32{}}
	for index := range rows {
		row := &rows[index]
		groupIndex := spacecraft.assignIndex(row.Spacecraft)
		if int(groupIndex) == len(groups) {
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], rowKey{row.Start, stations.assignIndex(row.Station), int32(index)})
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b rowKey) int { return cmp.Or(cmp.Compare(a.start, b.start), int(a.rowIndex-b.rowIndex)) })
	}
	return groups, stations.names
}

func normalizeRows(rows []fleet.Contact) (normalizedRows, error) {
	statedCount, periodCount := 0, 0
	for index := range rows {
		if err := ValidateContact(&rows[index]); err != nil {
			return normalizedRows{}, &ContactError{index, err}
		}
		if periodCount += len(rows[index].Rates); rows[index].ID != "" {
			statedCount++
		}
	}
	result := normalizedRows{contacts: make([]fleet.Contact, 0, len(rows)), byStatedID: make(map[fleet.ContactID]*fleet.Contact, statedCount)}
	freePeriods := make([]fleet.RatePeriod, periodCount)
	groups, stationNames := groupRows(rows)
	latestByStation := make([]*fleet.Contact, len(stationNames))
	for _, group := range groups {
		firstIndex, spacecraft := len(result.contacts), rows[group[0].rowIndex].Spacecraft
		for _, key := range group {
			row, current := &rows[key.rowIndex], latestByStation[key.stationIndex]
			if current != nil && row.Start < current.End {
				return normalizedRows{}, &ContactError{int(key.rowIndex), fmt.Errorf("the contact of %s and %s at %s overlaps their contact from %s to %s",
					row.Station, row.Spacecraft, row.Start, current.Start, current.End)}
			}
			if current == nil || row.Start > current.End || row.ID != "" && current.ID != "" && row.ID != current.ID {
				result.contacts = append(result.contacts, fleet.Contact{Station: stationNames[key.stationIndex], Spacecraft: spacecraft, Start: row.Start})
				current = &result.contacts[len(result.contacts)-1]
				current.Rates, freePeriods = freePeriods[:0:len(row.Rates)], freePeriods[len(row.Rates):]
				latestByStation[key.stationIndex] = current
			}
			current.End, current.Rates = row.End, appendPeriods(current.Rates, row.Rates)
			if row.ID == "" {
				continue
			}
			if other := result.byStatedID[row.ID]; other != nil && other != current {
				return normalizedRows{}, &ContactError{int(key.rowIndex), fmt.Errorf("id %q is also the ID of the contact of %s and %s at %s",
					row.ID, other.Station, other.Spacecraft, other.Start)}
			}
			current.ID, result.byStatedID[row.ID] = row.ID, current
		}
		for _, key := range group {
			latestByStation[key.stationIndex] = nil
		}
		result.bySpacecraft = append(result.bySpacecraft, listPointers(result.contacts[firstIndex:]))
	}
	return result, nil
}

// appendPeriods appends the periods that change a rate.
func appendPeriods(rates, periods []fleet.RatePeriod) []fleet.RatePeriod {
	for _, period := range periods {
		last := len(rates) - 1
		if last < 0 || rates[last].UplinkBPS != period.UplinkBPS || rates[last].DownlinkBPS != period.DownlinkBPS {
			rates = append(rates, period)
		}
	}
	return rates
}
