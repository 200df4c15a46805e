package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// A station announces to only a few gateways, so a list of all routes or stations asks every live gateway.

const (
	routeRequestNotification rpc.Notification[routeRequest] = "gateway.route_request"
	routeReportNotification  rpc.Notification[routeReport]  = "gateway.route_report"

	// routeQueryTimeout bounds the wait for a gateway that has just failed. The other replicas have its routes too.
	routeQueryTimeout = 500 * time.Millisecond
	// A gateway that is still live gets up to this many of those timeouts.
	maxRouteTimeoutCount = 4
)

type routeRequest struct {
	From    string
	QueryID uint64
}

// routeReport is one gateway's routes and paths, and the stations that are reachable from it.
type routeReport struct {
	From     string
	QueryID  uint64
	Routes   []reportedRoute
	Stations map[string]bool
	Paths    map[string]transport.Path
	// SpacecraftVersions has the software version of each spacecraft that the gateway leads.
	SpacecraftVersions map[string]string
	// SpacecraftWithoutCounter lists those of them that have no rollback counter.
	SpacecraftWithoutCounter []string
	// SpacecraftWithOldKeys lists those that have not confirmed the revocation of the earlier link keys.
	SpacecraftWithOldKeys  []string
	HasStalledLoop         bool `cbor:",omitempty"`
	Replicas               replicaHealth
	SpacecraftWithFullDisk []string `cbor:",omitempty"`
	// LinkProblems are those of the spacecraft that the gateway leads.
	LinkProblems []api.Problem `cbor:",omitempty"`
	// OverloadedCustomers names the customers that the gateway refuses for lack of CPU time.
	OverloadedCustomers []string `cbor:",omitempty"`

	// links is not sent to other gateways.
	links []linkdriver.LinkStatus
}

// reportedRoute adds what only the spacecraft's leader knows. The flags are those of api.Route.
type reportedRoute struct {
	backhaul.RouteStatus
	IsTransmitting, IsSilent bool `cbor:",omitempty"`
}

// addLinks completes report on the loop of p.
func (c *Core) addLinks(report *routeReport, p *partition) {
	report.links = append(report.links, p.links.ListLinks()...)
	for index := range report.Routes {
		route := &report.Routes[index]
		spacecraft := c.Control.GetRegistry().GetSpacecraft(route.Spacecraft)
		if spacecraft == nil || p.router.GetLeader(spacecraft.Shard) != c.config.Name {
			continue
		}
		contact := c.Control.GetPlan().GetContact(spacecraft.Name, route.Contact)
		isAnswerDue := contact != nil && c.Clock.Now().Sub(contact.Start) > shard.AcquisitionTimeout && min(route.UplinkBPS, route.DownlinkBPS) > 0
		route.IsSilent = isAnswerDue && !routeTable{c.Backhaul, p.links}.IsLinkConfirmed(route.Spacecraft)
		route.IsTransmitting = slices.ContainsFunc(p.links.ListSpools(fleet.StreamID{Spacecraft: route.Spacecraft}), func(spool custody.SpoolInfo) bool {
			return spool.Contact == route.Contact && spool.IsSelected
		})
	}
}

func (c *Core) answerRouteRequest(request routeRequest) {
	report := routeReport{From: c.config.Name, QueryID: request.QueryID, Stations: map[string]bool{}, Paths: c.listPaths(), HasStalledLoop: c.hasStalledLoop()}
	report.Replicas, report.OverloadedCustomers = c.getReplicaHealth(), c.listOverloadedCustomers()
	for _, status := range c.Backhaul.ListAllRoutes() {
		report.Routes = append(report.Routes, reportedRoute{RouteStatus: status})
	}
	for _, session := range c.Backhaul.ListSessions() {
		if session.IsReachable {
			report.Stations[session.Station] = true
		}
	}
	c.visitPartitions(func(p *partition) { c.addLinks(&report, p) }, func() {
		slices.SortFunc(report.links, func(a, b linkdriver.LinkStatus) int { return cmp.Compare(a.Spacecraft, b.Spacecraft) })
		report.SpacecraftVersions, report.LinkProblems = c.listSpacecraftVersions(report.links), c.listLinkProblems(report.links)
		report.SpacecraftWithoutCounter = c.listSpacecraftNames(report.links, func(link *linkdriver.LinkStatus) bool { return link.LacksCounter })
		report.SpacecraftWithFullDisk = c.listSpacecraftNames(report.links, func(link *linkdriver.LinkStatus) bool { return link.IsDiskFull })
		report.SpacecraftWithOldKeys = c.listSpacecraftNames(report.links, func(link *linkdriver.LinkStatus) bool { return link.MayAcceptOldKeys })
		routeReportNotification.Send(c.Router, request.From, report)
	})
}

// routeReports holds the reports by gateway name.
type routeReports map[string]routeReport

// routeQuery runs one query at a time. Callers that arrive meanwhile share the next one.
type routeQuery struct {
	id              uint64
	timeoutCount    int
	awaited         []string
	reports         routeReports
	callers, queued []func(routeReports, error)
	timer           loop.Timer
}

func (c *Core) startRouteReports() {
	query := &c.routeQuery
	query.timer = c.config.Loop.NewTimer(c.handleRouteTimeout)
	routeRequestNotification.Handle(c.Router, c.answerRouteRequest)
	routeReportNotification.Handle(c.Router, func(report routeReport) {
		if index := slices.Index(query.awaited, report.From); index >= 0 && report.QueryID == query.id {
			query.reports[report.From] = report
			if query.awaited = slices.Delete(query.awaited, index, index+1); len(query.awaited) == 0 {
				c.finishRouteQuery()
			}
		}
	})
}

// collectRouteReports returns reports that were made after the call. It is called off the loop.
func (c *Core) collectRouteReports(ctx context.Context) (routeReports, error) {
	return loop.Await(ctx, c.config.Loop, func(done func(routeReports, error)) func() {
		c.routeQuery.queued = append(c.routeQuery.queued, done)
		c.startRouteQuery()
		return func() {}
	})
}

func (c *Core) startRouteQuery() {
	query := &c.routeQuery
	if len(query.callers) > 0 || len(query.queued) == 0 {
		return
	}
	query.callers, query.queued, query.timeoutCount = query.queued, nil, 0
	query.id, query.reports, query.awaited = c.config.Random.Uint64(), routeReports{}, slices.Clone(c.Router.ListTwoWayGateways())
	query.timer.Reset(routeQueryTimeout + transport.GetBaseRoundTrip(c.config.Network, query.awaited...))
	for _, name := range query.awaited {
		routeRequestNotification.Send(c.Router, name, routeRequest{From: c.config.Name, QueryID: query.id})
	}
}

func (c *Core) handleRouteTimeout() {
	query := &c.routeQuery
	isLive := func(name string) bool { return slices.Contains(c.Router.ListTwoWayGateways(), name) }
	if query.timeoutCount++; query.timeoutCount < maxRouteTimeoutCount && slices.ContainsFunc(query.awaited, isLive) {
		query.timer.Reset(routeQueryTimeout)
	} else {
		c.finishRouteQuery()
	}
}

func (c *Core) finishRouteQuery() {
	query := &c.routeQuery
	query.timer.Stop()
	for _, done := range query.callers {
		done(query.reports, nil)
	}
	query.callers, query.awaited, query.reports = nil, nil, nil
	c.startRouteQuery()
}

func (c *Core) findSpacecraftLeader(id fleet.SpacecraftID) string {
	if spacecraft := c.Control.GetRegistry().GetSpacecraft(id); spacecraft != nil {
		return c.getRouter(spacecraft.Shard).GetLeader(spacecraft.Shard)
	}
	return ""
}

// mergeRoutes takes each spacecraft's routes from its leader, or from another gateway if the leader has not reported.
func (r routeReports) mergeRoutes(findLeader func(fleet.SpacecraftID) string) (merged []reportedRoute) {
	sources, routes := map[fleet.SpacecraftID]string{}, map[fleet.SpacecraftID][]reportedRoute{}
	for _, name := range slices.Sorted(maps.Keys(r)) {
		for _, route := range r[name].Routes {
			if leader, hasReported := r[findLeader(route.Spacecraft)]; hasReported {
				sources[route.Spacecraft] = leader.From
			} else if sources[route.Spacecraft] == "" {
				sources[route.Spacecraft] = name
			}
			if sources[route.Spacecraft] == name {
				routes[route.Spacecraft] = append(routes[route.Spacecraft], route)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(routes)) {
		merged = append(merged, routes[id]...)
	}
	return merged
}

// isStationReachable reports whether a station is reachable from any gateway, and from the leader of each of its passes in progress.
func (c *Core) isStationReachable(reports routeReports, station string) (isReachable bool) {
	now := c.Clock.Now()
	for _, contact := range c.Control.GetPlan().ListStationContacts(station, now, now) {
		if spacecraft := c.Control.GetRegistry().GetSpacecraftByName(contact.Spacecraft); spacecraft != nil {
			if leader, hasReported := reports[c.findSpacecraftLeader(spacecraft.ID)]; hasReported && !leader.Stations[station] {
				return false
			}
		}
	}
	for _, report := range reports {
		isReachable = isReachable || report.Stations[station]
	}
	return isReachable
}

func (c *Core) listSpacecraftVersions(links []linkdriver.LinkStatus) map[string]string {
	versions := map[string]string{}
	for _, link := range links {
		if spacecraft := c.Control.GetRegistry().GetSpacecraft(link.Spacecraft); spacecraft != nil && link.SoftwareVersion != "" {
			versions[spacecraft.Name] = strings.ToValidUTF8(link.SoftwareVersion, "?")
		}
	}
	return versions
}

func (r routeReports) mergeSpacecraftVersions() map[string]string {
	versions := map[string]string{}
	for _, report := range r {
		maps.Copy(versions, report.SpacecraftVersions)
	}
	return versions
}

func (c *Core) listSpacecraftNames(links []linkdriver.LinkStatus, isSelected func(*linkdriver.LinkStatus) bool) (names []string) {
	for index := range links {
		if spacecraft := c.Control.GetRegistry().GetSpacecraft(links[index].Spacecraft); spacecraft != nil && isSelected(&links[index]) {
			names = append(names, spacecraft.Name)
		}
	}
	return names
}
