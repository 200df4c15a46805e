package plan

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
		return fmt.Errorf("the first rate period must begin at start %s", contact.Start)
	}
	for index, period := range contact.Rates {
		if period.Start >= contact.End || index > 0 && period.Start <= contact.Rates[index-1].Start {
			return fmt.Errorf("the rate period at %s is out of order or outside the contact", period.Start)
		}
		if rate := max(period.UplinkBPS, period.DownlinkBPS); rate > MaxRateBPS {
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
