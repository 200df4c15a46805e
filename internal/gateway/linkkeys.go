package gateway

import (
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
)

func (r routeReports) describeLinkKeys(status *api.Status) {
	var names []string
	for _, report := range r {
		names = append(names, report.SpacecraftWithOldKeys...)
	}
	if slices.Sort(names); len(names) > 0 {
		addProblem(status, api.SeverityWarning, "link_key_unrevoked", "give each a two-way pass",
			"these spacecraft have not confirmed the link key's rotation, so an earlier key may still command them: %s", strings.Join(slices.Compact(names), ", "))
	}
}
