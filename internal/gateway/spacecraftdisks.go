package gateway

import (
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
)

func (r routeReports) describeSpacecraftDisks(status *api.Status) {
	var names []string
	for _, report := range r {
		names = append(names, report.SpacecraftWithFullDisk...)
	}
	if slices.Sort(names); len(names) > 0 {
		addProblem(status, api.SeverityError, "spacecraft_disk_full", "free space for data_dir and counter_file on board; delivery then resumes",
			"these spacecraft lacked disk space when last heard, so deliveries to them wait: %s", strings.Join(slices.Compact(names), ", "))
	}
}
