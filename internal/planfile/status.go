package planfile

import (
	"fmt"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// bookingStatus says what a record means for the plan.
type bookingStatus int

const (
	statusBooked bookingStatus = iota
	// statusCancelled removes the planned contact with the record's ID or, without an ID, those that it overlaps.
	statusCancelled
	// statusUnconfirmed removes only by ID, because an offered window may overlap a booking.
	statusUnconfirmed
	statusFinished
)

func parseStatus(column, text string) (bookingStatus, error) {
	switch table.NormalizeName(text) {
	case "confirmed", "scheduled", "booked", "committed", "reserved", "planned", "accepted", "approved", "active", "future", "prepass", "pass":
		return statusBooked, nil
	case "cancelled", "canceled", "cancelling", "canceling", "awscancelled", "deleted", "aborted", "failed", "awsfailed":
		return statusCancelled, nil
	case "available", "unavailable", "tentative", "pending", "requested", "scheduling", "failedtoschedule", "rejected", "denied":
		return statusUnconfirmed, nil
	case "completed", "postpass":
		return statusFinished, nil
	default:
		if text == "" {
			return statusBooked, nil
		}
		return 0, fmt.Errorf("%s is %.40q, expected a status such as CONFIRMED, SCHEDULED, TENTATIVE, CANCELLED or COMPLETED", column, text)
	}
}

// skipUnbooked reports whether the status in column excludes contact, and records a cancellation. Only the ID of contact need be set.
func (im *importer) skipUnbooked(row *table.Row, column string, contact Row) (isSkipped bool, err error) {
	status, err := parseStatus(column, row.GetOptionalText(column))
	if err != nil || status == statusBooked {
		return err != nil, err
	}
	message := fmt.Sprintf("skipped: %s is %s", column, strings.ToUpper(row.GetText(column)))
	if status == statusCancelled && contact.Station != "" || status != statusFinished && contact.ID != "" {
		if contact.Station != "" && !im.selectLink(row.Line, contact.Station, contact.Spacecraft) {
			return true, nil
		}
		contact.Station, contact.Spacecraft = im.mapName(contact.Station), im.mapName(contact.Spacecraft)
		im.file.Cancellations, im.cancellationLines = append(im.file.Cancellations, contact), append(im.cancellationLines, row.Line)
		message += "; merging this file removes the contact from the plan"
	}
	im.addNotice(row.Line, message)
	return true, nil
}

// checkCancellations refuses a file that both books and cancels a contact, because the order of its records is unknown.
func (im *importer) checkCancellations() error {
	lines := map[Row]int{}
	for index, cancellation := range im.file.Cancellations {
		key := Row{ID: cancellation.ID}
		if key.ID == "" {
			key = Row{Station: cancellation.Station, Spacecraft: cancellation.Spacecraft, Start: cancellation.Start, End: cancellation.End}
		}
		lines[key] = im.cancellationLines[index]
	}
	for index, contact := range im.builder.contacts {
		line, isCancelled := lines[Row{ID: contact.ID}]
		if !isCancelled && contact.ID == "" {
			line, isCancelled = lines[Row{Station: contact.Station, Spacecraft: contact.Spacecraft, Start: contact.Start, End: contact.End}]
		}
		if isCancelled {
			return fmt.Errorf("line %d: the contact is not booked, but line %d books it; keep only its latest record", line, im.builder.lines[index])
		}
	}
	return nil
}
