// Package planfile reads contact plans in the native CSV and JSON formats, writes them
// as CSV, and imports the schedules of other tools.
//
// A row is one contact, or one rate period of a contact. Readers return
// validated contacts with millisecond times, sorted by start, with adjacent rows
// of one link merged. Errors name the line and the cause.
//
// The functions share no mutable state, and are safe for concurrent use.
package planfile

import (
	"errors"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// File is the content of a plan file. Only JSON can state a Horizon; otherwise it is 0.
type File struct {
	Contacts []fleet.Contact
	Horizon  fleet.Time
	// Cancellations are the contacts that a merge removes. Each has an ID, or a link and times.
	Cancellations []Row
}

// Row is a contact, or a part of one, with constant rates.
type Row struct {
	Station     string          `json:"station"`
	Spacecraft  string          `json:"spacecraft"`
	Start       fleet.Time      `json:"start"`
	End         fleet.Time      `json:"end"`
	UplinkBPS   uint64          `json:"uplink_bps"`
	DownlinkBPS uint64          `json:"downlink_bps"`
	ID          fleet.ContactID `json:"id,omitempty"`
}

// ToContact returns the row as a contact with one rate period.
func (r Row) ToContact() fleet.Contact {
	return fleet.Contact{
		ID: r.ID, Station: r.Station, Spacecraft: r.Spacecraft, Start: r.Start, End: r.End,
		Rates: []fleet.RatePeriod{{Start: r.Start, UplinkBPS: r.UplinkBPS, DownlinkBPS: r.DownlinkBPS}},
	}
}

// ListRows returns one row for each rate period of contacts.
func ListRows(contacts []fleet.Contact) []Row {
	rows := make([]Row, 0, len(contacts))
	for _, contact := range contacts {
		for index, period := range contact.Rates {
			end := contact.End
			if index+1 < len(contact.Rates) {
				end = contact.Rates[index+1].Start
			}
			rows = append(rows, Row{contact.Station, contact.Spacecraft, period.Start, end, period.UplinkBPS, period.DownlinkBPS, contact.ID})
		}
	}
	return rows
}

// Builder collects the rows of a file, so that validation errors name their lines.
type Builder struct {
	contacts []fleet.Contact
	lines    []int
}

// AddRow adds the row that was read at line.
func (b *Builder) AddRow(line int, row Row) {
	b.contacts, b.lines = append(b.contacts, row.ToContact()), append(b.lines, line)
}

// BuildContacts validates and merges the rows, as plan.NormalizeBySpacecraft does.
func (b *Builder) BuildContacts() ([]fleet.Contact, error) {
	contacts, err := plan.NormalizeBySpacecraft(b.contacts)
	if contactErr, isContactErr := errors.AsType[*plan.ContactError](err); isContactErr {
		return nil, fmt.Errorf("line %d: %w", b.lines[contactErr.Index], contactErr.Cause)
	}
	return contacts, err
}

func roundTime(value time.Time) fleet.Time { return fleet.FromTime(value.Round(time.Millisecond)) }
