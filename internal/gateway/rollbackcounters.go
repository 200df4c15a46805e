package gateway

import (
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
)

func (r routeReports) describeCounters(status *api.Status) {
	var names []string
	for _, report := range r {
		names = append(names, report.SpacecraftWithoutCounter...)
	}
	if slices.Sort(names); len(names) > 0 {
		addProblem(status, api.SeverityWarning, "no_counter", "set counter_file on board, or make it writable, and restart the spacecraft's process",
			"these spacecraft have no working counter_file, so each restart fails their released streams in doubt: %s", strings.Join(slices.Compact(names), ", "))
	}
}
