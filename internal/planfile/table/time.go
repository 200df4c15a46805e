package table

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // Windows and minimal containers have no zone database.
)

var errTimeSyntax = errors.New("expected a date and time with the year first, between 1970 and 2200, such as 2027-01-08T12:00:00Z")

type timeLayout struct {
	text    string
	hasZone bool
}

var timeLayouts = buildTimeLayouts()

func buildTimeLayouts() []timeLayout {
	layouts := []timeLayout{{time.RFC3339, true}}
	for _, date := range []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2006/1/2T", "2006-002T", "2 Jan 2006 ", "2-Jan-2006 ", "Jan 2, 2006 "} {
		for _, timeOfDay := range []string{"15:04:05", "15:04"} {
			for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"} {
				layouts = append(layouts, timeLayout{date + timeOfDay + zone, zone != ""})
			}
		}
	}
	return append(layouts, timeLayout{"20060102T150405Z0700", true})
}

// ParseTime reads RFC 3339 and its common variants. A time without a zone is UTC, and a
// leap second is its end. Dates such as 01/08/2027 are rejected, because their order is ambiguous.
func ParseTime(text string) (time.Time, error) {
	value, err := parseTimeInZone(text, time.UTC)
	if err != nil {
		return value, fmt.Errorf("invalid time %.80q: %w", text, err)
	}
	return value, nil
}

func parseTimeInZone(text string, zone *time.Location) (time.Time, error) {
	isLeapSecond := strings.Contains(text, ":60")
	text = strings.Replace(strings.ToUpper(strings.TrimSpace(text)), ":60", ":59", 1)
	for _, layout := range timeLayouts {
		value, err := time.Parse(layout.text, text)
		if err != nil || value.Year() < 1970 || value.Year() > 2200 {
			continue
		}
		if !layout.hasZone && zone != time.UTC {
			if value, err = resolveLocalTime(value, zone); err != nil {
				return time.Time{}, err
			}
		}
		if value = value.UTC(); !isLeapSecond {
			return value, nil
		}
		if end := time.Date(value.Year(), value.Month()+1, 1, 0, 0, 0, 0, time.UTC); end.Sub(value) <= time.Second {
			return end, nil
		}
		return time.Time{}, errors.New("expected minutes and seconds below 60, or a leap second at the end of a UTC month")
	}
	return time.Time{}, errTimeSyntax
}

// resolveLocalTime returns the only instant at which the clocks of zone show the UTC fields of local.
func resolveLocalTime(local time.Time, zone *time.Location) (time.Time, error) {
	var instants []time.Time
	for _, dayOffset := range []int{-1, 1} {
		_, offsetSeconds := local.AddDate(0, 0, dayOffset).In(zone).Zone()
		instant := local.Add(-time.Duration(offsetSeconds) * time.Second)
		if _, actual := instant.In(zone).Zone(); actual == offsetSeconds && (len(instants) == 0 || !instant.Equal(instants[0])) {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return time.Time{}, fmt.Errorf("expected a UTC offset, because a clock change makes that time occur %d times in %s", len(instants), zone)
	}
	return instants[0], nil
}

var fixedZonePattern = regexp.MustCompile(`^(?i:UTC|GMT|Z)? *(?:([-+])(0?\d|1[0-4])(?::?([0-5]\d))?)?$`)

// minuteOffsetPattern matches an offset such as -420, which could be in minutes.
var minuteOffsetPattern = regexp.MustCompile(`[-+]\d{3}$`)

// ParseZone reads an IANA zone name or a UTC offset. An empty text is UTC.
// It rejects abbreviations such as CST, which have several meanings.
func ParseZone(text string) (*time.Location, error) {
	if match := fixedZonePattern.FindStringSubmatch(text); match != nil && !minuteOffsetPattern.MatchString(text) {
		// An absent part is 0.
		hours, _ := strconv.Atoi(match[1] + match[2])
		minutes, _ := strconv.Atoi(match[1] + match[3])
		return time.FixedZone(text, 3600*hours+60*minutes), nil
	}
	if zone, err := time.LoadLocation(text); err == nil && strings.Contains(text, "/") {
		return zone, nil
	}
	return nil, fmt.Errorf("timezone is %.80q, expected UTC, an offset such as +01:00, or a name such as Europe/Oslo", text)
}
