package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader commits with its faster follower. If either of them fails, the group stalls until the
// slower follower has caught up. So the leader measures each peer's lag in payload bytes, and asks
// its state machines to delay bulk proposals while that is too high. See journal/follower-lag.md.

const (
	// A follower that starts behind must use one in this many of the bytes that it writes to catch up.
	catchUpDivisor = 3
	// A follower that has been silent for more than this many ticks throttles nothing.
	maxSilentTicks = 5
	// A peer that throttles must write the lag limit in this many ticks. It is too slow once it is
	// maxDeficitTicks behind that rate, which takes a stalled one 1.5 s.
	requiredDrainTicks = 60
	maxDeficitTicks    = 30
	// Such a peer then throttles nothing for this many ticks, or until it has caught up.
	exemptionTicks = 600
	// With more shares, a peer's limit would hold less than two messages.
	maxLagShareCount = 16
	// Other proposals overshoot one share, which must not stop the preferred ones.
	preferredShareCount = 6
)

// lagState belongs to one group.
type lagState struct {
	// totals has an element for each applied entry with a payload that is still in the log.
	totals                     []payloadTotal
	appliedBytes, trimmedBytes int64
	// followers has, on a leader, the members that answer and replicate from the log.
	followers map[uint64]followerLag
}

// payloadTotal is the value of appliedBytes after the entry at index.
type payloadTotal struct {
	index     uint64
	byteCount int64
}

type followerLag struct {
	// excusedBytes is the part of lagBytes that does not count toward the limit.
	matchedBytes, lagBytes, excusedBytes int64
}

// peerLag has the sums of a peer's followerLag values.
type peerLag struct {
	lagBytes, excusedBytes int64
	// deficitBytes is how far the peer is behind the required rate.
	deficitBytes int64
	exemptTicks  int
}

// getLagLimitBytes limits the committed bytes that a peer lacks, over all groups that this node leads.
// The peers share 16 MiB by default, so those payloads fit the cache. Likewise, each of a follower's leaders gets only a share of its rate.
func (h *Host) getLagLimitBytes() int64 {
	return int64(h.cache.CapacityBytes) / 2 / int64(min(max(len(h.peers)-1, 2), maxLagShareCount))
}

// isLagAbove reports whether remote lags by over shareCount limits and its bytes in transit, or by over the limit of a small cluster.
func (h *Host) isLagAbove(remote *peer, shareCount int64) bool {
	limitBytes := min(max(shareCount*h.getLagLimitBytes(), int64(remote.pipeBytes)/2), int64(h.cache.CapacityBytes)/4)
	return remote.lag.lagBytes-remote.lag.excusedBytes > limitBytes
}

// isThrottledBy has the parameter of Group.IsThrottled. An exemption applies only to preferred proposals.
func (h *Host) isThrottledBy(remote *peer, isPreferred bool) bool {
	if isPreferred {
		return remote.lag.exemptTicks == 0 && h.isLagAbove(remote, preferredShareCount)
	}
	return remote.lag.exemptTicks > 0 || h.isLagAbove(remote, 1)
}

// publishThrottling updates the result of each Group.IsThrottled.
func (h *Host) publishThrottling() {
	isThrottled := slices.ContainsFunc(h.listPeers(), func(remote *peer) bool { return h.isThrottledBy(remote, false) })
	if isThrottled || h.wasThrottled {
		for _, g := range h.groups {
			g.runner.isThrottled.Store(g.isThrottled(false))
			g.runner.isPreferredThrottled.Store(g.isThrottled(true))
		}
	}
	h.wasThrottled = isThrottled
}

func (g *group) isThrottled(isPreferred bool) bool {
	for member := range g.lag.followers {
		if g.host.isThrottledBy(g.host.peers[member], isPreferred) {
			return true
		}
	}
	return false
}

// dependsOn reports whether remote is the only follower that answers and replicates from the log.
func (g *group) dependsOn(remote *peer) bool {
	_, isFollower := g.lag.followers[remote.id]
	return isFollower && len(g.lag.followers) == 1
}

func (s *lagState) addPayload(index uint64, byteCount int) {
	if byteCount > 0 {
		s.appliedBytes += int64(byteCount)
		s.totals = append(s.totals, payloadTotal{index, s.appliedBytes})
	}
}

// findTotal returns the number of totals up to index, and the value of appliedBytes after that entry.
func (s *lagState) findTotal(index uint64) (totalCount int, byteCount int64) {
	totalCount, _ = slices.BinarySearchFunc(s.totals, index+1, func(total payloadTotal, target uint64) int { return cmp.Compare(total.index, target) })
	if totalCount == 0 {
		return 0, s.trimmedBytes
	}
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
		previous, wasTracked := g.removeFollowerLag(member)
		if member == g.host.id || progress.State != tracker.StateReplicate || g.host.tickCount-g.maintenance.heardAtTick[member] > maxSilentTicks {
			return
		}
		_, matchedBytes := state.findTotal(progress.Match)
		sum, lagBytes := &g.host.peers[member].lag, state.appliedBytes-matchedBytes
		excusedBytes := lagBytes
		if wasTracked && sum.exemptTicks == 0 {
			writtenBytes := matchedBytes - previous.matchedBytes
			excusedBytes = min(max(previous.excusedBytes-writtenBytes/catchUpDivisor, 0), lagBytes)
			sum.deficitBytes = max(sum.deficitBytes-writtenBytes, 0)
		}
		state.followers[member] = followerLag{matchedBytes, lagBytes, excusedBytes}
		sum.lagBytes, sum.excusedBytes = sum.lagBytes+lagBytes, sum.excusedBytes+excusedBytes
	})
}

func (g *group) removeFollowerLag(member uint64) (removed followerLag, wasTracked bool) {
	if removed, wasTracked = g.lag.followers[member]; wasTracked {
		sum := &g.host.peers[member].lag
		sum.lagBytes, sum.excusedBytes = sum.lagBytes-removed.lagBytes, sum.excusedBytes-removed.excusedBytes
		delete(g.lag.followers, member)
	}
	return removed, wasTracked
}

// ListSlowFollowers returns the followers that throttling has not kept current. If another replica fails, their groups stall until they have caught up.
func (h *Host) ListSlowFollowers() (names []string) {
	for _, remote := range h.listPeers() {
		if lag := &remote.lag; lag.exemptTicks > 0 || lag.lagBytes > int64(h.cache.CapacityBytes) {
			names = append(names, remote.name)
		}
	}
	return names
}

// tickExemption stops waiting for a peer that costs too much throughput.
func (h *Host) tickExemption(remote *peer) {
	tickBytes := h.getLagLimitBytes() / requiredDrainTicks
	switch lag := &remote.lag; {
	case lag.exemptTicks > 0 && lag.lagBytes <= h.getLagLimitBytes()/2:
		lag.exemptTicks = 0
	case lag.exemptTicks > 0:
		lag.exemptTicks--
	case !h.isThrottledBy(remote, true):
	case lag.deficitBytes < maxDeficitTicks*tickBytes:
		lag.deficitBytes += tickBytes
	default:
		lag.deficitBytes, lag.exemptTicks = 0, exemptionTicks
		h.config.Logger.Warn("a follower is too slow to wait for; a failover would stall until it has caught up", "gateway", remote.name, "lag_bytes", lag.lagBytes)
	}
}
