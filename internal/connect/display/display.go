// Package display formats values of the HTTP API for a terminal. Its functions are pure.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kovarra-orbital/passvpn/api"
)

// EscapeText replaces control and format characters by Go escape sequences, so
// that text cannot move the cursor, reorder a line or add one.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// FormatTime returns RFC 3339 in UTC, or "-" for the zero time.
func FormatTime(value time.Time) string {
	if value.IsZero() {
		return "-"
	}
	return value.UTC().Format(time.RFC3339)
}

// FormatEvent returns one line that describes event.
func FormatEvent(event api.Event) string {
	if event.Reason == "recovery_overridden" {
		return FormatTime(event.Time) + " restored: an operator resumed the cluster without a lost gateway, so traffic saved earlier may be lost"
	}
	if event.Kind == "restored" {
		return FormatTime(event.Time) + " restored: the gateways were restored from a backup, so traffic saved earlier, and jobs created after the backup, may be lost"
	}
	line := strings.TrimSpace(fmt.Sprintf("%s %s %s", FormatTime(event.Time), event.Kind, event.Payload))
	if event.Port != 0 {
		line += fmt.Sprintf(":%d", event.Port)
	}
	if event.Reason != "" {
		line += " (" + event.Reason + ")"
	} else if event.IsFINUnconfirmed {
		line += " (FIN unconfirmed)"
	}
	switch {
	case event.JobID != "":
		line += fmt.Sprintf(", %s, %s", event.JobID, event.Path)
	case event.Kind == "refused" && event.Path != "":
		line += fmt.Sprintf(", %s may not %s", event.Engineer, event.Path)
	case event.Kind == "file_expired":
		line += fmt.Sprintf(", %s, %s, age %.1f s; it stays in the outbox", event.Path, humanize.IBytes(event.SavedBytes), event.AgeSeconds)
		if event.Reason == "unconfirmed" {
			line += ", and may also have come down"
		}
	case event.Kind == "file_lost" && event.Reason == "open_at_removal":
		line += fmt.Sprintf(", %s; %s came down, and any later writes to it are lost", event.Path, humanize.IBytes(event.SavedBytes))
	case event.Kind == "file_lost":
		line += fmt.Sprintf(", %s, %s, age %.1f s; neither the payload nor the gateways have it", event.Path, humanize.IBytes(event.SavedBytes), event.AgeSeconds)
	case event.Path != "":
		line += fmt.Sprintf(", %s, %s, lag %.1f s, age %.1f s", event.Path, humanize.IBytes(event.SavedBytes), event.LagSeconds, event.AgeSeconds)
	case event.StreamID != "":
		line += fmt.Sprintf(", stream %s, %s saved, %s delivered",
			event.StreamID, humanize.IBytes(event.SavedBytes), humanize.IBytes(event.DeliveredBytes))
	case event.IsDatagram:
		line += ", datagram"
	}
	if event.IsPause {
		line += ", paused and still open"
	}
	if event.InDoubtBytes > 0 {
		line += ", " + humanize.IBytes(event.InDoubtBytes) + " in doubt"
	}
	if !event.RetryAt.IsZero() {
		line += ", retry at " + FormatTime(event.RetryAt)
	}
	if !event.EstimatedDelivery.IsZero() {
		line += ", estimated delivery " + FormatTime(event.EstimatedDelivery)
	}
	if event.Count > 1 {
		line += fmt.Sprintf(", %d times", event.Count)
	}
	if event.Kind == "abandoned" {
		line += "; to discard the rest, run: passvpn stream cancel " + event.StreamID
	}
	return EscapeText(line)
}

// FormatGap says when the next pass of target starts. It returns "" during a pass.
func FormatGap(target string, list api.PassList) string {
	if len(list.Passes) == 0 {
		return EscapeText(target) + " is out of contact, and the plan has no pass for it"
	}
	start := list.Passes[0].Start
	if !start.After(list.Time) {
		return ""
	}
	return fmt.Sprintf("%s is out of contact; next pass at %s (in %s)",
		EscapeText(target), FormatTime(start), start.Sub(list.Time).Round(time.Second))
}
