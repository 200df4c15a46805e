package replication

import (
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// A leader commits with its faster follower. If either of them fails, the group stalls until the slower follower has
// the log. So the leader asks its state machines to delay bulk proposals while a peer lacks many body bytes. A follower that
// is behind nevertheless gets the entries without their bodies, and copies those later (backfill.go). See journal/follower-lag.md.

const (
	// A follower that has been silent for more than this many ticks throttles nothing.
	maxSilentTicks = 5
	// A body that has been committed for this many ticks is omitted from appends.
	maxLagTicks = 20
	// A peer that lacks such an entry throttles no preferred proposal for this many ticks. Bodies are omitted instead.
	exemptionTicks = 200
	// With more shares, a peer's limit would hold less than two messages.
	maxLagShareCount = 16
	// Other proposals overshoot one share, which must not stop the preferred ones.
	preferredShareCount = 6
)

// lagState belongs to one group.
type lagState struct {
	// totals has an element for each applied entry with a body that is still in the log.
	totals                     []bodyTotal
	appliedBytes, trimmedBytes int64
	// followers has, on a leader, the lag in bytes of each member that answers and replicates from the log.
	followers map[uint64]int64
}

// bodyTotal is the value of appliedBytes after the entry at index, which was applied at tick.
type bodyTotal struct {
	index     uint64
	byteCount int64
	tick      int
}

type peerLag struct {
	// lagBytes is the sum over the groups that this node leads.
	lagBytes    int64
	exemptTicks int
	published   throttleState
}

type throttleState struct{ isThrottled, isPreferredThrottled, isBacklogged bool }

// getLagLimitBytes limits the committed bytes that a peer lacks, over all groups that this node leads.
// The peers share 16 MiB by default, so those bodies fit the cache. Likewise, each of a follower's leaders gets only a share of its rate.
func (h *Host) getLagLimitBytes() int64 {
	return int64(h.cache.CapacityBytes) / 2 / int64(min(max(len(h.peers)-1, 2), maxLagShareCount))
}

// isLagAbove reports whether remote lags by over shareCount limits and its bytes in transit, or by over the limit of a small cluster.
func (h *Host) isLagAbove(remote *peer, shareCount int64) bool {
	limitBytes := min(max(shareCount*h.getLagLimitBytes(), int64(remote.pipeBytes)/2), int64(h.cache.CapacityBytes)/4)
	return remote.lag.lagBytes > limitBytes
}

// isThrottledBy has the parameter of Group.IsThrottled. An exemption applies only to preferred proposals.
func (h *Host) isThrottledBy(remote *peer, isPreferred bool) bool {
	if isPreferred {
		return remote.lag.exemptTicks == 0 && h.isLagAbove(remote, preferredShareCount)
	}
	return h.isLagAbove(remote, 1)
}

// isBacklogged reports whether more than a window waits for remote in the groups that have no other follower.
// Those bytes are uncommitted, so they are no lag and cannot be omitted, and every commit of their groups waits for them.
func (h *Host) isBacklogged(remote *peer) bool {
	remainingBytes := int(remote.getWindowBytes())
	for _, queue := range remote.waitingQueues {
		if g := h.groups[queue.group]; g == nil || !g.dependsOn(remote) {
			continue
		}
		for _, next := range queue.messages {
			if remainingBytes -= next.CountBytes(); remainingBytes < 0 {
				return true
			}
		}
	}
	return false
}

// publishThrottling updates the result of each Group.IsThrottled.
func (h *Host) publishThrottling() {
	hasChanged := false
	for _, remote := range h.listPeers() {
		state := throttleState{h.isThrottledBy(remote, false), h.isThrottledBy(remote, true), h.isBacklogged(remote)}
		remote.lag.published, hasChanged = state, hasChanged || state != remote.lag.published
	}
	if hasChanged {
		for _, g := range h.listGroups() {
			g.publishThrottling()
		}
	}
}

// publishThrottling must also follow a change of the group's followers.
func (g *group) publishThrottling() {
	var state throttleState
	for member := range g.lag.followers {
		published := g.host.peers[member].lag.published
		state.isThrottled = state.isThrottled || published.isThrottled
		state.isPreferredThrottled = state.isPreferredThrottled || published.isPreferredThrottled
	}
	for _, voter := range g.storage.Members.Voters {
		if remote := g.host.peers[voter]; g.leadingTerm != 0 && remote != nil && remote.lag.published.isBacklogged && g.dependsOn(remote) {
			state.isThrottled, state.isPreferredThrottled = true, true
		}
	}
	g.runner.isThrottled.Store(state.isThrottled)
	g.runner.isPreferredThrottled.Store(state.isPreferredThrottled)
}

// dependsOn reports whether remote is a voter, and no other one answers and replicates from the log. An elected leader knows of none until its first commit.
func (g *group) dependsOn(remote *peer) bool {
	voters := g.storage.Members.Voters
	return slices.Contains(voters, remote.id) && !slices.ContainsFunc(voters, func(voter uint64) bool {
		_, isFollower := g.lag.followers[voter]
		return isFollower && voter != remote.id
	})
}

func (s *lagState) addBody(index uint64, byteCount, tick int) {
	if byteCount > 0 {
		s.appliedBytes += int64(byteCount)
		s.totals = append(s.totals, bodyTotal{index, s.appliedBytes, tick})
	}
}

// findTotal returns the number of totals up to index, and the value of appliedBytes after that entry.
func (s *lagState) findTotal(index uint64) (totalCount int, byteCount int64) {
	if len(s.totals) == 0 || index < s.totals[0].index {
		return 0, s.trimmedBytes
	}
	// Indexes differ, so few totals can be above one that is near the last. The earlier ones are in no cache.
	lastIndex := s.totals[len(s.totals)-1].index
	skippedCount := len(s.totals) - int(min(lastIndex-min(index, lastIndex), uint64(len(s.totals))))
	totalCount, _ = slices.BinarySearchFunc(s.totals[skippedCount:], index+1, func(total bodyTotal, target uint64) int { return cmp.Compare(total.index, target) })
	totalCount += skippedCount
	return totalCount, s.totals[totalCount-1].byteCount
}

// updateLag follows each batch of Raft's outputs.
func (g *group) updateLag() {
	state := &g.lag
	trimmedCount, trimmedBytes := state.findTotal(g.storage.Base.Index)
	state.totals, state.trimmedBytes = state.totals[trimmedCount:], trimmedBytes
	if g.leadingTerm == 0 {
		return
	}
	for member := range state.followers {
		if !slices.Contains(g.storage.Members.Voters, member) && !slices.Contains(g.storage.Members.Learners, member) {
			g.removeFollowerLag(member)
		}
	}
	g.node.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member == g.host.id {
			return
		}
		if progress.State != tracker.StateReplicate || g.host.tickCount-g.maintenance.heardAtTick[member] > maxSilentTicks {
			g.removeFollowerLag(member)
			return
		}
		matchedCount, matchedBytes := state.findTotal(progress.Match)
		remote, lagBytes := g.host.peers[member], state.appliedBytes-matchedBytes
		previousBytes, wasTracked := state.followers[member]
		if state.followers[member] = lagBytes; !wasTracked {
			g.publishThrottling()
		}
		if remote.lag.lagBytes += lagBytes - previousBytes; matchedCount == len(state.totals) || !g.isOverdue(state.totals[matchedCount]) {
			return
		}
		if wasTracked && g.host.isThrottledBy(remote, true) {
			g.host.config.Logger.Warn("a follower is too slow to wait for; it will copy payloads later", "gateway", remote.name, "lag_bytes", remote.lag.lagBytes)
		}
		remote.lag.exemptTicks = exemptionTicks
	})
}

func (g *group) isOverdue(total bodyTotal) bool { return g.host.tickCount-total.tick >= maxLagTicks }

func (g *group) removeFollowerLag(member uint64) {
	if lagBytes, isTracked := g.lag.followers[member]; isTracked {
		g.host.peers[member].lag.lagBytes -= lagBytes
		delete(g.lag.followers, member)
		g.publishThrottling()
	}
}

// omitBodies removes the committed bodies for which remote is too late or has no space from an append that is about to be sent.
func (g *group) omitBodies(remote *peer, next *peerprotocol.Message) {
	sent, totals, lastIndex := next.Raft, g.lag.totals, uint64(0)
	if len(sent.Entries) == 0 || sent.Entries[0].Position.Index > g.storage.GetCommit() {
		return
	}
	if remote.lag.exemptTicks > 0 && g.host.isLagAbove(remote, preferredShareCount) || !g.host.hasFreeSegments(remote.id, fullSegmentCount) {
		lastIndex = g.storage.GetAppliedIndex()
	} else if count := sort.Search(len(totals), func(position int) bool { return !g.isOverdue(totals[position]) }); count > 0 {
		lastIndex = totals[count-1].index
	}
	if checksums := g.listOmittedChecksums(sent.Entries, lastIndex); len(checksums) > len(sent.OmittedChecksums) {
		sent.OmittedChecksums, sent.Commit = checksums, max(sent.Commit, sent.Index+uint64(len(checksums)))
		clear(next.Bodies[:min(len(checksums), len(next.Bodies))])
	}
}

// listOmittedChecksums covers the entries up to lastIndex, which must be committed, and up to the last one whose body this replica lacks too.
func (g *group) listOmittedChecksums(entries []raftlog.Entry, lastIndex uint64) (checksums []uint32) {
	omittedCount, commit := 0, g.storage.GetCommit()
	for _, entry := range entries {
		index := entry.Position.Index
		if index > commit || g.storage.GetPosition(index) != entry.Position {
			break
		}
		location := g.storage.Bodies.GetLocation(index)
		if int(location.Length) != entry.CountBodyBytes() {
			break
		}
		if checksums = append(checksums, location.Checksum); location.Length > 0 && index <= lastIndex || bodystore.IsMissing(location) {
			omittedCount = len(checksums)
		}
	}
	return checksums[:omittedCount]
}

// ListSlowFollowers returns the followers that have recently been too late for bodies, and still lack some.
func (h *Host) ListSlowFollowers() (names []string) {
	for _, remote := range h.listPeers() {
		isIncomplete := func(g *group) bool {
			_, isFollower := g.lag.followers[remote.id]
			return isFollower && !g.hasAllCommits(remote.id)
		}
		if remote.lag.exemptTicks > 0 && slices.ContainsFunc(h.listGroups(), isIncomplete) {
			names = append(names, remote.name)
		}
	}
	return names
}
