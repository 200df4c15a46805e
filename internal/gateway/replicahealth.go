package gateway

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// diskProbeInterval bounds the time for which an idle gateway with a hung disk looks healthy.
const diskProbeInterval = 5 * time.Second

// replicaHealth is what a gateway reports on its disk and its replicas.
type replicaHealth struct {
	Disk              replication.DiskState `cbor:",omitempty"`
	RebuildingGroups  []fleet.GroupID       `cbor:",omitempty"`
	ReachableGateways []string              `cbor:",omitempty"`
	SlowFollowers     []string              `cbor:",omitempty"`
	DivergedGateways  []string              `cbor:",omitempty"`
	LacksDescriptors  bool                  `cbor:",omitempty"`
}

// lacksDescriptors reports whether the process can open no further file, such as its next log segment. It accesses no disk.
func lacksDescriptors() bool {
	file, err := os.Open(os.DevNull)
	if err == nil {
		_ = file.Close()
	}
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// getReplicaHealth runs on the main loop.
func (c *Core) getReplicaHealth() replicaHealth {
	health := replicaHealth{Disk: c.Replication.GetDiskState(), ReachableGateways: c.Router.ListTwoWayGateways(), SlowFollowers: c.Replication.ListSlowFollowers()}
	health.LacksDescriptors = lacksDescriptors()
	for _, replica := range c.Replication.GetStatus() {
		health.DivergedGateways = append(health.DivergedGateways, replica.Diverged...)
		if replica.IsRebuilding {
			health.RebuildingGroups = append(health.RebuildingGroups, replica.Group)
		}
	}
	return health
}

func (r routeReports) describeReplicaHealth(status *api.Status) {
	const spaceRemedy = "free disk space, or cancel or collect waiting streams"
	r.describeSpacecraftDisks(status)
	for _, name := range slices.Sorted(maps.Keys(r)) {
		switch r[name].Replicas.Disk {
		case replication.DiskHealthy:
		case replication.DiskLow:
			addProblem(status, api.SeverityError, "disk_full", spaceRemedy, "%s has only its reserve of disk space left", name)
		case replication.DiskFull:
			addProblem(status, api.SeverityError, "disk_full", spaceRemedy+"; stop no other gateway meanwhile", "%s has no disk space, and stores no further traffic", name)
		case replication.DiskStalled:
			addProblem(status, api.SeverityError, "disk_stalled", "repair its disk; stop no other gateway meanwhile", "the disk of %s does not complete a write or a read", name)
		}
		if r[name].Replicas.LacksDescriptors {
			addProblem(status, api.SeverityError, "disk_stalled", "raise its limit of open files; stop no other gateway meanwhile", "%s has no free file descriptor for its next log segment", name)
		}
		if groups := r[name].Replicas.RebuildingGroups; len(groups) > 0 {
			addProblem(status, api.SeverityWarning, "rebuilding", "stop no other gateway until it finishes", "%s is catching up on groups %v", name, groups)
		}
		if diverged := slices.Compact(slices.Sorted(slices.Values(r[name].Replicas.DivergedGateways))); len(diverged) > 0 {
			addProblem(status, api.SeverityError, "replica_diverged",
				"stop the gateway that took no part in the latest override, move its data directory away, and start it; do not run override-recovery",
				"%s ignores %s, whose logs may continue from another recovery override", name, strings.Join(diverged, ", "))
		}
		for _, follower := range r[name].Replicas.SlowFollowers {
			addProblem(status, api.SeverityWarning, "follower_slow", "stop no other gateway meanwhile; if this lasts, repair its disk or network, or replace it",
				"%s is far behind its leader %s, and some saved bytes lack their third copy until it has caught up", follower, name)
		}
	}
}

// selectWritable omits the gateways that have reported a full or stalled disk.
func (r routeReports) selectWritable(gateways []string) []string {
	return slices.DeleteFunc(slices.Clone(gateways), func(name string) bool { return r[name].Replicas.Disk >= replication.DiskFull })
}

// listLagging adds to members.Lagging those that have not reported, those that rebuild group, be it only its history
// index, and those without a free file descriptor, which their leader notices only at the end of a segment.
func (r routeReports) listLagging(group fleet.GroupID, members control.GroupMembers) []string {
	lagging := slices.Clone(members.Lagging)
	for _, name := range slices.Concat(members.Voters, members.Learners) {
		report, hasReported := r[name]
		if (!hasReported || report.Replicas.LacksDescriptors || slices.Contains(report.Replicas.RebuildingGroups, group)) && !slices.Contains(lagging, name) {
			lagging = append(lagging, name)
		}
	}
	return lagging
}

// listDirectPeers returns GroupMembers.Reachable. A relayed path does not count, because it ends with its relay.
func (r routeReports) listDirectPeers() map[string][]string {
	peers := map[string][]string{}
	for name, report := range r {
		peers[name] = slices.DeleteFunc(slices.Clone(report.Replicas.ReachableGateways), func(peer string) bool { return report.Paths[peer].Relay != "" })
	}
	return peers
}
