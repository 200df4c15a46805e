package gateway

import (
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
)

func (c *Core) listSpacecraftWithFullDisk(links []linkdriver.LinkStatus) (names []string) {
	for _, link := range links {
		if spacecraft := c.Control.GetRegistry().GetSpacecraft(link.Spacecraft); spacecraft != nil && link.IsDiskFull {
			names = append(names, spacecraft.Name)
		}
	}
	return names
}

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
