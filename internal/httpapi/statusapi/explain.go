package statusapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// planWarningTime is how long before a spacecraft's horizon the status has a warning.
const planWarningTime = 6 * time.Hour

// maxNamedSpacecraft limits the names in one problem's message.
const maxNamedSpacecraft = 5

func listPlanProblems(contactPlan *plan.Plan, registry *fleet.Registry, now fleet.Time) (problems []api.Problem) {
	if now == 0 {
		return nil
	}
	var ended, ending []string
	firstEnd := plan.MaxTime
	for _, spacecraft := range registry.Spacecraft {
		switch horizon := contactPlan.GetSpacecraftHorizon(spacecraft.Name); {
		case horizon <= now:
			ended = append(ended, spacecraft.Name)
		case horizon.Sub(now) <= planWarningTime:
			ending, firstEnd = append(ending, spacecraft.Name), min(firstEnd, horizon)
		}
	}
	addProblem := func(code, message string) {
		problems = append(problems, api.Problem{Code: code, Severity: api.SeverityWarning, Message: message, Remedy: "add contacts with: passvpn plan apply --merge FILE"})
	}
	if len(ended) > 0 {
		addProblem("plan_ended", fmt.Sprintf("the plan has ended for %s, so saved traffic waits until it expires", summarizeNames(ended)))
	}
	if len(ending) > 0 {
		addProblem("plan_ending", fmt.Sprintf("the plan ends soon for %s, first in %s, at %s", summarizeNames(ending), firstEnd.Sub(now).Round(time.Second), firstEnd))
	}
	return problems
}

func summarizeNames(names []string) string {
	if len(names) <= maxNamedSpacecraft {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedSpacecraft], ", "), len(names)-maxNamedSpacecraft)
}

func ExplainRoute(r *call.Request) (any, error) {
	spacecraft, err := r.ResolveSpacecraft(r.Incoming.PathValue("target"))
	if err != nil {
		return nil, err
	}
	routes, err := r.Monitor.ListRoutes(r.Context)
	if err != nil {
		return nil, err
	}
	status, err := r.Monitor.GetStatus(r.Context)
	routes = slices.DeleteFunc(append([]api.Route{}, routes...), func(route api.Route) bool { return route.Spacecraft != spacecraft.Name })
	cause, detail := findRouteCause(r, spacecraft, routes, &status)
	result := api.RouteExplanation{Spacecraft: spacecraft.Name, IsReachable: cause == "in_contact" || cause == "uplink_only", Cause: cause, Routes: routes}
	if result.Explanation = spacecraft.Name + " is not reachable: " + detail; result.IsReachable {
		result.Explanation = spacecraft.Name + " is reachable: " + detail
	}
	if err == nil && cause != "no_leader" && r.IsOperator() {
		var spools []custody.SpoolInfo
		spools, err = r.Shards.ListSpools(r.Context, spacecraft.ID)
		result.Spools = convertQueueSpools(r, spools)
	}
	return result, err
}

// findCarryingRoute returns the spacecraft's choice, or else the preferred route.
func findCarryingRoute(routes []api.Route) api.Route {
	if index := slices.IndexFunc(routes, func(route api.Route) bool { return route.IsTransmitting }); index >= 0 {
		return routes[index]
	}
	return routes[max(0, slices.IndexFunc(routes, func(route api.Route) bool { return route.IsSelected }))]
}

func findRouteCause(r *call.Request, spacecraft *fleet.Spacecraft, routes []api.Route, status *api.Status) (cause, detail string) {
	now := r.Clock.Now()
	formatDelay := func(at fleet.Time) time.Duration { return at.Sub(now).Round(time.Second) }
	if slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool { return group.Group == uint32(spacecraft.Shard) && group.Leader == "" }) {
		return "no_leader", fmt.Sprintf("%s knows no leader of its shard %d; see passvpn status", r.Gateway, spacecraft.Shard)
	}
	if len(routes) > 0 {
		selected := findCarryingRoute(routes)
		if selected.UplinkBPS == 0 {
			return "receive_only", selected.Station + " has lock, but the pass has no uplink"
		}
		if slices.ContainsFunc(r.Plan.ListSpacecraftContacts(spacecraft.Name, now, now+1), func(contact *fleet.Contact) bool {
			return contact.Station == selected.Station && contact.GetRate(now).DownlinkBPS == 0
		}) {
			return "uplink_only", selected.Station + " has lock, but the pass has no downlink, so outcomes and replies wait for a later one"
		}
		if isConfirmed, err := r.Shards.IsLinkConfirmed(r.Context, spacecraft.ID); err != nil {
			return "no_leader", fmt.Sprintf("the leader of its shard %d does not answer; see passvpn status", spacecraft.Shard)
		} else if !isConfirmed {
			return "no_reply", selected.Station + " has lock, but the spacecraft acknowledges no customer's traffic; check its process, its link key, and passvpn status for rescue mode"
		}
		return "in_contact", fmt.Sprintf("%s has lock in a planned pass, which ends in %s", selected.Station, formatDelay(r.Registry.ConvertFromUTC(fleet.FromTime(selected.ExpiresAt))))
	}
	contacts := r.Plan.ListSpacecraftContacts(spacecraft.Name, now, plan.MaxTime)
	if len(contacts) == 0 {
		return "no_planned_pass", fmt.Sprintf("plan version %d has no further pass for it", r.Plan.GetVersion())
	}
	switch next := contacts[0]; {
	case next.Start > now:
		return "between_passes", fmt.Sprintf("its next pass is over %s in %s, at %s", next.Station, formatDelay(next.Start), r.Registry.ConvertToUTC(next.Start))
	case !slices.Contains(status.Stations, api.NodeStatus{Name: next.Station, IsReachable: true}):
		return "station_unreachable", fmt.Sprintf("a pass over %s is in progress, but the leader of its shard does not hear that station; "+
			"if it is running without its backhaul, it transmits what was staged", next.Station)
	default:
		return "no_lock", fmt.Sprintf("a pass over %s began %s ago, but the station has no carrier lock", next.Station, -formatDelay(next.Start))
	}
}
