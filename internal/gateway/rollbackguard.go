package gateway

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// peerDialWindow is how long a single gateway listens before it serves. It exceeds two redial intervals of a peer.
const peerDialWindow = 500 * time.Millisecond

// rollbackGuard stops a single gateway that a gateway dials which it has never registered. A gateway gets its certificate only after
// its registration, so this one's data directory and generation_file are then from before the cluster grew. It is safe for concurrent use.
type rollbackGuard struct {
	name    string
	onFatal func(error)
	// unknownNames has the gateways that were refused before the registry was current.
	unknownNames sync.Map
}

// isSingleGateway reports whether this gateway alone commits the registry, which therefore cannot lag.
func (g *rollbackGuard) isSingleGateway(registry *fleet.Registry) bool {
	return len(registry.Groups) > 0 && slices.Equal(registry.Groups[fleet.ControlGroup].Replicas, []string{g.name})
}

// buildAuthorizer returns isPeerAdmitted for registry, except that a single gateway admits no unknown gateway, whose log could conflict with its own.
func (g *rollbackGuard) buildAuthorizer(registry *fleet.Registry, isCurrent bool) func(transport.Peer) bool {
	isSingle := g.isSingleGateway(registry)
	checkGateway := func(name string) (isKnown bool) {
		isKnown = !isSingle || registry.GetGateway(name) != nil || slices.Contains(registry.RetiredNames, name)
		if !isKnown && isCurrent {
			g.onFatal(fmt.Errorf("gateway %q belongs to this cluster, but not to this gateway's registry. If this machine is from before the cluster grew, "+
				"empty data_dir, and install the result of passvpn cluster write-config %s. After a restore, stop %[1]s", name, g.name))
		}
		return isKnown
	}
	for name := range g.unknownNames.Range {
		checkGateway(name.(string))
	}
	return func(peer transport.Peer) bool {
		if peer.Role == fleet.RoleGateway && !checkGateway(peer.Name) {
			g.unknownNames.Store(peer.Name, nil)
			return false
		}
		return isPeerAdmitted(peer, registry, isCurrent)
	}
}

// listSoleCommits omits the shards with several voters during a rolling upgrade, because a gateway of release 0.4 exits at that record.
func (c *Core) listSoleCommits() control.SoleCommits {
	commits, positions := control.SoleCommits{}, c.Replication.ListSoleCommits()
	if !c.Control.HasEarlierRelease() {
		maps.Copy(positions, c.Replication.ListCreatedShards())
	}
	for id, commit := range positions {
		commits[id] = control.LogPosition{Term: commit.Term, Index: commit.Index}
	}
	return commits
}

func (c *Core) getWitnessedCommit(id fleet.GroupID) (raftlog.Position, bool) {
	commit, isKnown := c.Control.GetWitnessedCommit(id)
	return raftlog.Position{Term: commit.Term, Index: commit.Index}, isKnown
}
