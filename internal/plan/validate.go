package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"passvpn/internal/fleet"
)

// Limits of a valid contact.
const (
	MaxRateBPS   = 1_000_000_000_000
	maxTextBytes = 128
	// maxContactTime is 2201-01-01T00:00:00Z.
	maxContactTime = fleet.Time(7_289_654_400 * time.Second)
)

// ErrInvalid is wrapped by every validation error.
var ErrInvalid = errors.New("invalid plan")

// ContactError is a validation error of the input contact at Index.
type ContactError struct {
	Index int
	Cause error
}

func (e *ContactError) Error() string {
	return fmt.Sprintf("%v: contact %d: %v", ErrInvalid, e.Index+1, e.Cause)
}

func (e *ContactError) Unwrap() error { return ErrInvalid }

// ValidateContact checks one contact by itself. Its ID may be empty.
func ValidateContact(contact *fleet.Contact) error {
	if err := cmp.Or(validateText("station", contact.Station), validateText("spacecraft", contact.Spacecraft)); err != nil {
		return err
	}
	if contact.ID != "" {
		if err := validateText("id", string(contact.ID)); err != nil {
			return err
		}
	}
	switch {
	case contact.End <= contact.Start:
		return fmt.Errorf("end %s is not after start %s", contact.End, contact.Start)
	case contact.Start <= 0 || contact.End >= maxContactTime:
		return fmt.Errorf("start %s or end %s is outside the years 1970 to 2200", contact.Start, contact.End)
	case len(contact.Rates) == 0 || contact.Rates[0].Start != contact.Start:
		return fmt.Errorf("the first rate segment must begin at start %s", contact.Start)
	}
	for index, segment := range contact.Rates {
		if segment.Start >= contact.End || index > 0 && segment.Start <= contact.Rates[index-1].Start {
			return fmt.Errorf("the rate segment at %s is out of order or outside the contact", segment.Start)
		}
		if rate := max(segment.UplinkBPS, segment.DownlinkBPS); rate > MaxRateBPS {
			return fmt.Errorf("rate %d bit/s exceeds the limit of %d bit/s", rate, uint64(MaxRateBPS))
		}
	}
	return nil
}

// validateText requires a letter or digit first, so that no value is a spreadsheet formula or a comment.
func validateText(field, text string) error {
	first, _ := utf8.DecodeRuneInString(text)
	switch {
	case text == "":
		return fmt.Errorf("%s is empty", field)
	case len(text) > maxTextBytes:
		return fmt.Errorf("%s has %d bytes, expected at most %d", field, len(text), maxTextBytes)
	case !unicode.IsLetter(first) && !unicode.IsDigit(first):
		return fmt.Errorf("%s %q must begin with a letter or a digit", field, text)
	case isVisibleASCII(text):
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) || strings.TrimSpace(text) != text:
		return fmt.Errorf("%s %q contains a control character, trailing space or invalid UTF-8", field, text)
	}
	return nil
}

func isVisibleASCII(text string) bool {
	for index := range len(text) {
		if text[index] <= ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

// Normalize validates rows, merges adjacent rows of one link unless their IDs
// differ, and sorts the result by start time. It generates no IDs.
func Normalize(rows []fleet.Contact) ([]fleet.Contact, error) {
	normalized, err := normalizeContacts(rows)
	if err != nil {
		return nil, err
	}
	sortContacts(normalized)
	contacts := make([]fleet.Contact, len(normalized))
	for index, contact := range normalized {
		contacts[index] = *contact
	}
	return contacts, nil
}

// normalizeContacts returns copies, grouped by link and then ordered by start time.
func normalizeContacts(rows []fleet.Contact) ([]*fleet.Contact, error) {
	for index := range rows {
		if err := ValidateContact(&rows[index]); err != nil {
			return nil, &ContactError{index, err}
		}
	}
	contacts := make([]*fleet.Contact, 0, len(rows))
	byID := map[fleet.ContactID]*fleet.Contact{}
	var current *fleet.Contact
	for _, index := range sortRowsByLink(rows) {
		row := rows[index]
		isSameLink := current != nil && current.Spacecraft == row.Spacecraft && current.Station == row.Station
		if isSameLink && row.Start < current.End {
			return nil, &ContactError{index, fmt.Errorf("the contact of %s and %s at %s overlaps their contact from %s to %s",
				row.Station, row.Spacecraft, row.Start, current.Start, current.End)}
		}
		if !isSameLink || row.Start > current.End || row.ID != "" && current.ID != "" && row.ID != current.ID {
			current = &fleet.Contact{Station: row.Station, Spacecraft: row.Spacecraft, Start: row.Start}
			contacts = append(contacts, current)
		}
		current.End = row.End
		current.Rates = appendSegments(current.Rates, row.Rates)
		if row.ID == "" {
			continue
		}
		if other := byID[row.ID]; other != nil && other != current {
			return nil, &ContactError{index, fmt.Errorf("id %q is also the ID of the contact of %s and %s at %s",
				row.ID, other.Station, other.Spacecraft, other.Start)}
		}
		current.ID, byID[row.ID] = row.ID, current
	}
	return contacts, nil
}

// sortRowsByLink returns the indexes of rows, grouped by spacecraft and station, and ordered by start time within a link.
func sortRowsByLink(rows []fleet.Contact) []int {
	type entry struct {
		start               fleet.Time
		stationIndex, index int32
	}
	assignIndex := func(indexes map[string]int, name string) int {
		index, isKnown := indexes[name]
		if !isKnown {
			index = len(indexes)
			indexes[name] = index
		}
		return index
	}
	var groups [][]entry
	spacecraftIndexes, stationIndexes := map[string]int{}, map[string]int{}
	for index := range rows {
		row := &rows[index]
		groupIndex := assignIndex(spacecraftIndexes, row.Spacecraft)
		if groupIndex == len(groups) {
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], entry{row.Start, int32(assignIndex(stationIndexes, row.Station)), int32(index)})
	}
	order := make([]int, 0, len(rows))
	for _, group := range groups {
		slices.SortFunc(group, func(a, b entry) int {
			return cmp.Or(int(a.stationIndex-b.stationIndex), cmp.Compare(a.start, b.start), int(a.index-b.index))
		})
		for _, sorted := range group {
			order = append(order, int(sorted.index))
		}
	}
	return order
}

// appendSegments appends the segments that change a rate.
func appendSegments(rates, segments []fleet.RateSegment) []fleet.RateSegment {
	for _, segment := range segments {
		last := len(rates) - 1
		if last < 0 || rates[last].UplinkBPS != segment.UplinkBPS || rates[last].DownlinkBPS != segment.DownlinkBPS {
			rates = append(rates, segment)
		}
	}
	return rates
}
