package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file implements httpapi.Monitor. Its exported methods are called off the loop.

// CheckHealth fails while clients should use another gateway.
func (c *Core) CheckHealth(context.Context) error {
	registry := c.Control.GetRegistry()
	isServing := func(name string) bool {
		return registry.GetGateway(name) != nil && !registry.GetGateway(name).IsDraining
	}
	switch {
	case !c.HasQuorum():
		return errors.New("no quorum")
	case c.isStopping.Load():
		return errors.New("stopping")
	case c.isMainLoopStalled():
		return errors.New("the main loop is stalled")
	case c.hasStalledLoop():
		return errors.New("a data loop is stalled")
	case c.Replication.IsStalledAlone():
		return errors.New("the disk is stalled")
	case !isServing(c.config.Name) && slices.ContainsFunc(c.Router.ListLiveGateways(), isServing):
		return errors.New("draining")
	}
	return nil
}

// HasQuorum reports whether this gateway exchanges messages with a quorum of most groups.
func (c *Core) HasQuorum() bool {
	return c.Control.GetRegistry().HasQuorum(c.Router.ListTwoWayGateways())
}

// GetStatus describes the cluster as this gateway sees it.
func (c *Core) GetStatus(ctx context.Context) (api.Status, error) {
	reports, err := c.collectRouteReports(ctx)
	if err != nil {
		return api.Status{}, err
	}
	return loop.Call(ctx, c.config.Loop, func() api.Status {
		status := api.Status{SpacecraftVersions: reports.mergeSpacecraftVersions()}
		c.describeNodes(&status, reports)
		c.describePaths(&status, reports)
		c.describeGroups(&status)
		c.describeClock(&status)
		reports.describeLinks(&status)
		c.describeCertificates(&status)
		reports.describeCounters(&status)
		reports.describeLinkKeys(&status)
		reports.describeStalledLoops(&status)
		reports.describeOverload(&status)
		reports.describeReplicaHealth(&status)
		return status
	})
}

// OverrideRecovery makes this gateway's replicas stop waiting for lost gateways, or continue from a disk that the stations have not confirmed.
func (c *Core) OverrideRecovery(ctx context.Context, requestedEpoch uint64, isDryRun bool) (count int, epoch uint64, err error) {
	epoch, err = loop.Call(ctx, c.config.Loop, func() uint64 { return c.computeOverrideEpoch(requestedEpoch) })
	if err == nil && !isDryRun {
		count, err = loop.Call(ctx, c.config.Loop, func() (count int) {
			if c.Control.GetStationWait() != nil {
				count = c.Replication.OverrideSoleVoters(epoch)
			}
			return count + c.Replication.OverrideRecovery(epoch)
		})
	}
	return count, epoch, err
}

// computeOverrideEpoch uses the machine's clock while too few gateways run to set the cluster's.
// A requestedEpoch other than 0 replaces the clock, so that the caller's record of it is exact.
func (c *Core) computeOverrideEpoch(requestedEpoch uint64) uint64 {
	generation := fleet.GetGeneration(max(c.Control.GetRegistry().Version, c.config.Seed.Records.Version))
	if requestedEpoch != 0 {
		return max(requestedEpoch, fleet.ComputeFirstEpoch(generation))
	}
	now := c.config.ReadWallClock()
	if utc := c.Clock.UTC().Now(); utc != 0 {
		now = utc.ToTime()
	}
	return fleet.ComputeOverrideEpoch(now, generation)
}

func addProblem(status *api.Status, severity api.Severity, code, remedy, format string, arguments ...any) {
	status.Problems = append(status.Problems, api.Problem{Code: code, Severity: severity, Message: fmt.Sprintf(format, arguments...), Remedy: remedy})
}

func (c *Core) describeNodes(status *api.Status, reports routeReports) {
	const remedy = "start it, or repair its network"
	const stationRemedy = remedy + "; if all gateways that it knows have been removed, install the result of `passvpn cluster write-config` on it"
	for _, gateway := range c.Control.GetRegistry().Gateways {
		isLive := slices.Contains(c.Router.ListLiveGateways(), gateway.Name)
		if status.Gateways = append(status.Gateways, api.NodeStatus{Name: gateway.Name, IsReachable: isLive}); !isLive {
			addProblem(status, api.SeverityWarning, "gateway_unreachable", remedy, "%s does not answer", gateway.Name)
		} else if _, hasReported := reports[gateway.Name]; !hasReported {
			addProblem(status, api.SeverityWarning, "gateway_unreachable", "check its load and its network; stop no other gateway meanwhile",
				"%s has not reported in time, so the state of its disk and its replicas is unknown", gateway.Name)
		}
	}
	for _, station := range c.Control.GetRegistry().Stations {
		isReachable := c.isStationReachable(reports, station.Name)
		if status.Stations = append(status.Stations, api.NodeStatus{Name: station.Name, IsReachable: isReachable}); !isReachable {
			addProblem(status, api.SeverityWarning, "station_unreachable", stationRemedy, "%s has no session", station.Name)
		}
	}
}

func (c *Core) describeGroups(status *api.Status) {
	localStates := map[fleet.GroupID]replication.ReplicaState{}
	var leaderless, onlyLogs, rolledBack, lost []fleet.GroupID
	var awaited []string
	var hasEmptyReplica bool
	for _, replica := range c.Replication.GetStatus() {
		localStates[replica.Group], awaited = replica.State, append(awaited, replica.Awaited...)
		hasEmptyReplica = hasEmptyReplica || replica.IsEmpty && len(replica.Awaited) > 0
		if replica.IsRolledBack {
			rolledBack = append(rolledBack, replica.Group)
		} else if replica.IsLost {
			lost = append(lost, replica.Group)
		} else if replica.HasOnlyLog {
			onlyLogs = append(onlyLogs, replica.Group)
		}
	}
	for _, placement := range c.Control.GetRegistry().Groups {
		leader := c.getRouter(placement.Group).GetLeader(placement.Group)
		status.Groups = append(status.Groups, api.GroupStatus{
			Group: uint32(placement.Group), Leader: leader, Replicas: placement.Replicas, LocalState: string(localStates[placement.Group]),
		})
		if leader == "" {
			leaderless = append(leaderless, placement.Group)
		}
	}
	isReplaying := c.Control.GetRegistry().Recovery.Suspension == fleet.SuspensionReplaying
	incompatible := c.describeIncompatiblePeers(status)
	describeBlockedGroups(status, c.config.Name, leaderless, awaited, incompatible, isReplaying, hasEmptyReplica)
	if len(lost) > 0 {
		remedy := "start a gateway on a disk that has their log, or continue without what only those disks had with `passvpn cluster override-recovery " + c.config.Name + "`"
		addProblem(status, api.SeverityError, "recovery_blocked", remedy, "groups %v have run before, and most of their gateways have lost their log", lost)
	}
	if len(rolledBack) > 0 {
		remedy := "start it on its current disk, or continue without those commits with `passvpn cluster override-recovery " + c.config.Name + "`"
		addProblem(status, api.SeverityError, "gateway_rolled_back", remedy, "the disk of %s lacks commits that it made as the only voter of groups %v", c.config.Name, rolledBack)
	}
	if len(onlyLogs) > 0 && len(incompatible) == 0 {
		remedy := "start every gateway; only if this lasts while all of them run, run `passvpn cluster override-recovery " + c.config.Name + "`"
		addProblem(status, api.SeverityError, "recovery_blocked", remedy, "%s has the logs of groups %v, and the gateways that have answered have none", c.config.Name, onlyLogs)
	}
}

// describeIncompatiblePeers returns the gateways among them.
func (c *Core) describeIncompatiblePeers(status *api.Status) (gateways []string) {
	if c.config.ListIncompatiblePeers == nil {
		return nil
	}
	for _, name := range c.config.ListIncompatiblePeers() {
		code := "station_version_refused"
		if registry := c.Control.GetRegistry(); registry.GetStation(name) == nil && registry.GetRecorder(name) == nil {
			code, gateways = "gateway_version_refused", append(gateways, name)
		}
		addProblem(status, api.SeverityError, code, transport.UpgradeRemedy, "%s refuses %s, which runs an incompatible release", c.config.Name, name)
	}
	return gateways
}

// overrideRemedy orders the overrides, because that of an empty replica can lose commits.
const overrideRemedy = "run `passvpn cluster override-recovery GATEWAY` for each gateway that has kept its data. " +
	"Name one that has lost its data last, and only if the cluster is still blocked"

const replayRemedy = "an overridden shard serves only once the stations' registry changes are replayed, so wait for that, and do not repeat override-recovery meanwhile"

// describeBlockedGroups suggests no override while a running gateway has another release, because an upgrade loses nothing, or while the shards wait for a replay.
func describeBlockedGroups(status *api.Status, name string, leaderless []fleet.GroupID, awaited, incompatible []string, isReplaying, hasEmptyReplica bool) {
	var upgradeRemedy string
	if len(incompatible) > 0 {
		upgradeRemedy = transport.UpgradeRemedy
	}
	if len(leaderless) > 0 {
		remedy := "start their gateways; if one is permanently lost and another has restarted, or two have lost their disks, " + overrideRemedy
		if isReplaying && !slices.Contains(leaderless, fleet.ControlGroup) {
			remedy = replayRemedy
		}
		addProblem(status, api.SeverityError, "no_leader", cmp.Or(upgradeRemedy, remedy), "groups %v have no leader", leaderless)
	}
	if slices.Sort(awaited); len(awaited) > 0 {
		override := "run `passvpn cluster override-recovery " + name + "`"
		if hasEmptyReplica {
			override = overrideRemedy + "; " + name + " has empty replicas"
		}
		remedy := cmp.Or(upgradeRemedy, "start them; only if they are lost for good, "+override)
		addProblem(status, api.SeverityError, "recovery_blocked", remedy,
			"%s has replicas that cannot continue until it hears from %s", name, strings.Join(slices.Compact(awaited), ", "))
	}
}

func (r routeReports) describeLinks(status *api.Status) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		status.Problems = append(status.Problems, r[name].LinkProblems...)
	}
}

func (c *Core) listLinkProblems(links []linkdriver.LinkStatus) []api.Problem {
	status := &api.Status{}
	const remedy = "if this lasts, the gateways started on empty disks; restore a backup with `passvpn cluster restore`"
	for _, link := range links {
		if spacecraft := c.Control.GetRegistry().GetSpacecraft(link.Spacecraft); spacecraft != nil && link.RefusingFence != (fleet.Fence{}) {
			addProblem(status, api.SeverityError, "fence_refused", remedy, "%s has heard a later leader, with fence %+v", spacecraft.Name, link.RefusingFence)
		} else if spacecraft != nil && link.RefusingVersion != 0 {
			addProblem(status, api.SeverityError, "link_version_refused", "install this gateway's release on the spacecraft",
				"%s has link protocol versions up to %d, and this gateway %d to %d", spacecraft.Name, link.RefusingVersion, session.SupportedVersions.Min, session.SupportedVersions.Max)
		} else if spacecraft != nil && link.IsInRescueMode {
			addProblem(status, api.SeverityError, "rescue_mode", "if the cause persists and is no disk fault, send a version that works and reads its saved data, with `passvpn fleet spacecraft update`",
				"%s takes only updates, because it cannot run on its saved data; its traffic waits (%s)", spacecraft.Name, strings.ToValidUTF8(link.SoftwareVersion, "?"))
		}
		if numbers := link.UnreadableStreams; len(numbers) > 0 {
			first := fleet.StreamID{Spacecraft: link.Spacecraft, Number: numbers[0]}
			addProblem(status, api.SeverityWarning, "stream_unreadable", "repair the disk, or unblock the sender's later streams with `passvpn stream cancel "+first.String()+"`",
				"the saved bytes of uplink stream %s cannot be read from disk (unreadable streams: %d)", first, len(numbers))
		}
	}
	return status.Problems
}

func (c *Core) describeCertificates(status *api.Status) {
	if c.renewal == nil {
		return
	}
	for _, name := range c.renewal.ListRefusedNodes() {
		remedy := "run `passvpn cluster write-config " + name + "`, install the result, and restart that node"
		addProblem(status, api.SeverityWarning, "certificate_expired", remedy, "%s is refused because its certificate has expired", name)
	}
}

func (c *Core) describeClock(status *api.Status) {
	const remedy = "check NTP on the gateways; if all their clocks are right, stop all control gateways and start them again"
	state := c.Clock.GetStatus()
	if !state.IsSynchronized {
		addProblem(status, api.SeverityError, "clock_unset", remedy, "no majority of gateways agrees on the time")
	} else if state.IsHoldover {
		addProblem(status, api.SeverityWarning, "clock_holdover", remedy, "cluster time runs without a majority of agreeing clocks")
	}
	for _, skew := range state.SkewedGateways {
		addProblem(status, api.SeverityWarning, "clock_skew", remedy, "the clock of %s is off by %s", skew.Gateway, skew.Offset.Round(time.Millisecond))
	}
}

// ListRoutes returns the routes of the whole fleet.
func (c *Core) ListRoutes(ctx context.Context) ([]api.Route, error) {
	reports, err := c.collectRouteReports(ctx)
	if err != nil {
		return nil, err
	}
	return loop.Call(ctx, c.config.Loop, func() (routes []api.Route) {
		for _, entry := range reports.mergeRoutes(c.findSpacecraftLeader) {
			if spacecraft := c.Control.GetRegistry().GetSpacecraft(entry.Spacecraft); spacecraft != nil {
				routes = append(routes, api.Route{
					Spacecraft: spacecraft.Name, Prefix: entry.Prefix, Station: entry.Station, ContactID: string(entry.Contact),
					IsSelected: entry.IsSelected, IsDraining: entry.State == route.StateDraining, ExpiresAt: c.Control.GetRegistry().ConvertToUTC(entry.End).ToTime(),
					UplinkBPS: entry.UplinkBPS, DownlinkBPS: entry.DownlinkBPS, Reason: entry.Reason, IsTransmitting: entry.IsTransmitting, IsSilent: entry.IsSilent,
				})
			}
		}
		return routes
	})
}
