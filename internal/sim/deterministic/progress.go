package deterministic

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

const (
	convergenceTimeout = time.Minute
	storageTimeout     = 3 * time.Minute
	// After recoveryTime without faults, an expiry may lag its deadline by maxExpiryLag.
	recoveryTime = 20 * time.Second
	maxExpiryLag = 3 * time.Second
)

// checkRecovery runs the phase without faults.
func (s *simulation) checkRecovery() {
	s.logger.Info("faults ended")
	// A sole copy's stream waits for an unreadable block until its deadline of days. The block now returns its damaged bytes.
	for _, spacecraft := range s.spacecraft {
		spacecraft.disk.ClearUnreadable()
	}
	intact := slices.DeleteFunc(slices.Clone(s.spacecraft), func(member *node) bool { return len(member.damageTimes) > 0 })
	settleDeadline := s.scheduler.Now() + s.settleTimeout
	s.requireSettledTraffic(intact, settleDeadline)
	if len(intact) < len(s.spacecraft) {
		s.requireSettledTraffic(s.spacecraft, settleDeadline+s.gapTimeout)
	}
	s.requireProgress(PropertyConvergence, convergenceTimeout, s.findUnhealthyReplica)
	s.faults.saturationEnd = s.scheduler.Now()
	openSegments := map[*node]string{}
	for _, gateway := range s.gateways {
		openSegments[gateway] = slices.Max(append(gateway.listSegments(), ""))
	}
	s.requireProgress(PropertyConvergence, storageTimeout, func() string { return s.findRetainedStorage(openSegments) })
	s.requireProgress(PropertyConvergence, storageTimeout, s.findRetainedSegments)
	s.requireDeletionOfFullSegments()
	s.requireProgress(PropertyConvergence, convergenceTimeout, s.findDivergentReplica)
	if s.result.Violation == nil {
		s.checkHistory()
	}
}

func (s *simulation) requireSettledTraffic(spacecraft []*node, deadline time.Duration) {
	s.requireProgress(PropertyOutcomes, deadline-s.scheduler.Now(), func() string {
		s.collectAbandonedStreams()
		return s.findUnsettledTraffic(spacecraft)
	})
}

// requireProgress runs until findProblem returns "", and reports the problem that remains after timeout.
func (s *simulation) requireProgress(property Property, timeout time.Duration, findProblem func() string) {
	var problem string
	isSolved := s.runUntil(timeout, func() bool {
		if index := slices.IndexFunc(s.listNodes(), func(member *node) bool { return member.process == nil }); index >= 0 {
			problem = s.listNodes()[index].Name + " is down"
		} else {
			problem = findProblem()
		}
		return problem == ""
	})
	if !isSolved && s.result.Violation == nil {
		for _, gateway := range s.gateways {
			if gateway.process != nil {
				gateway.logger.Info("final status", "replicas", gateway.process.replication.GetStatus(), "placements", gateway.process.gateway.Control.GetRegistry().Groups)
			}
		}
		s.reportViolation(property, "no progress: %s", problem)
	}
}

// collectAbandonedStreams does what would otherwise take a deadline of days. It reads and cancels the streams whose client has gone.
func (s *simulation) collectAbandonedStreams() {
	for _, machine := range s.listLeadingMachines() {
		for _, id := range machine.ListSpacecraft() {
			for _, stream := range machine.GetQueue(id).ListStreamsWithHistory(isUnsettled) {
				s.collectStream(stream)
			}
		}
	}
}

func (s *simulation) collectStream(stream *custody.Stream) {
	owner, id, offset, reader := s.findTransfer(stream.Spec), stream.ID, stream.In.Start, s.gateways[0].process
	switch {
	case !stream.IsDetached || !stream.State.IsOutcome() && (!owner.isFromSpace || owner.isUndisturbed()):
	case stream.In.CountHeldBytes() > 0:
		sender := &owner.acceptorBehavior
		if owner.isFromSpace {
			sender = &owner.opener.behavior
		}
		reader.shards.GetSpacecraftHost(id.Spacecraft).StartRead(id, offset, func(data []byte, _ error) {
			if !sender.matchesContent(offset, data) {
				s.reportViolation(PropertyDelivery, "%s: wrong %d bytes read by ID at offset %d", owner, len(data), offset)
			}
			reader.shards.GetSpacecraftHost(id.Spacecraft).StartCancel(id, func(custody.StreamInfo, error) {})
		})
	case stream.Out.CountHeldBytes() > 0 && !stream.Out.IsSending():
		reader.shards.GetSpacecraftHost(id.Spacecraft).StartCancel(id, func(custody.StreamInfo, error) {})
	}
}

func isUnsettled(stream *custody.Stream) bool {
	return !stream.IsLinkDone || !stream.State.IsOutcome() || stream.Connection != nil || stream.In.CountHeldBytes()+stream.Out.CountHeldBytes() > 0
}

func (s *simulation) findUnsettledTraffic(spacecraft []*node) string {
	for _, member := range spacecraft {
		record := s.seed.Records.Spacecraft[member.index]
		ground, onboard := s.findLeadingMachine(record.Shard), member.process.shards.GetLeadingMachine(onboardShard)
		if ground == nil || onboard == nil {
			return fmt.Sprintf("%s has no leader on the ground or on board; %s", record.Name, s.findUnhealthyReplica())
		}
		groundQueue, onboardQueue := ground.GetQueue(record.ID), onboard.GetQueue(record.ID)
		if streams := slices.Concat(groundQueue.ListStreamsWithHistory(isUnsettled), onboardQueue.ListStreamsWithHistory(selectAll)); len(streams) > 0 {
			id := streams[0].ID
			return fmt.Sprintf("stream %s is unsettled\nground: %+v\non board: %+v", id, ground.GetStream(id), onboard.GetStream(id))
		}
		if uplink, downlink := groundQueue.ListDatagramBacklog(), onboardQueue.ListDatagramBacklog(); len(uplink)+len(downlink) > 0 {
			return fmt.Sprintf("datagrams of %s are waiting: uplink %v, downlink %v", record.Name, uplink, downlink)
		}
		if events := onboard.GetEventBatch(); len(events) > 0 {
			return fmt.Sprintf("%d events of %s are not yet reported", len(events), record.Name)
		}
	}
	for _, k := range s.workload.sockets {
		if k.isActive && slices.Contains(spacecraft, k.transfer.spacecraft) {
			return fmt.Sprintf("a connection of %s is open: %+v", k.transfer, *k)
		}
	}
	return ""
}

// findUnhealthyReplica requires every group to have one leader, and exactly its placed replicas, all caught up.
func (s *simulation) findUnhealthyReplica() string {
	holders, leaderCounts := map[fleet.GroupID][]string{}, map[fleet.GroupID]int{}
	for _, gateway := range s.gateways {
		if gateway.process == nil || gateway.process.isPaused || !gateway.process.gateway.Control.IsCurrent() {
			return gateway.Name + " is down, or its registry is not current"
		}
		for _, status := range gateway.process.gateway.Replication.GetStatus() {
			placed := slices.Sorted(slices.Values(gateway.process.gateway.Control.GetRegistry().GetPlacement(status.Group).Replicas))
			if status.State == replication.StateLeader {
				leaderCounts[status.Group]++
			}
			isVoting := status.State == replication.StateLeader || status.State == replication.StateFollower
			if !isVoting || !slices.Equal(status.Voters, placed) || !slices.Contains(placed, gateway.Name) || len(status.Learners)+len(status.Lagging) > 0 {
				return fmt.Sprintf("%s has replica %+v, placed on %v", gateway.Name, status, placed)
			}
			holders[status.Group] = append(holders[status.Group], gateway.Name)
		}
	}
	for _, placement := range s.seed.Records.Groups {
		if group := placement.Group; leaderCounts[group] != 1 || len(holders[group]) != len(placement.Replicas) {
			return fmt.Sprintf("group %d has %d leaders and replicas on %v", group, leaderCounts[group], holders[group])
		}
	}
	return ""
}

func (s *simulation) findDivergentReplica() string {
	view := s.gateways[0].process.gateway.Control.GetView()
	for _, member := range slices.Concat(s.gateways, s.stations) {
		if version := member.process.getPlan().GetVersion(); version != view.Plan.GetVersion() {
			return fmt.Sprintf("%s has plan version %d, expected %d", member.Name, version, view.Plan.GetVersion())
		}
	}
	for _, placement := range view.Registry.Groups[1:] {
		if _, err := s.readEvents(placement.Group); err != nil {
			return err.Error()
		}
		leader := s.findLeadingMachine(placement.Group)
		for _, name := range placement.Replicas {
			replica := s.network.nodes[name].process.shards.GetReplicaMachine(placement.Group)
			if leader == nil || replica == nil || !bytes.Equal(replica.Snapshot()(), leader.Snapshot()()) {
				return fmt.Sprintf("the state of shard %d on %s differs from its leader's", placement.Group, name)
			}
		}
	}
	return ""
}

// findRetainedStorage requires that only history is retained, that every full segment has been deleted,
// and that the size of a checkpoint follows the number of records and not their bytes. A gateway's segment in openSegments,
// which was being written when the traffic had settled, holds history and can fill at any later time, so it may remain.
func (s *simulation) findRetainedStorage(openSegments map[*node]string) string {
	const checkpointBytesPerRecord = 2 << 10
	checkpointLimitBytes := int64(s.streamCount+s.datagramBurstCount+len(s.contacts)+len(s.devices)) * checkpointBytesPerRecord
	for _, member := range slices.Concat(s.gateways, s.spacecraft) {
		if segments := member.listSegments(); len(segments) > 2 || len(segments) == 2 && segments[0] != openSegments[member] {
			return fmt.Sprintf("%s has segments %v, expected only the one being written", member.Name, segments)
		}
		if _, size, err := member.disk.OpenReader("checkpoint"); err == nil && size > checkpointLimitBytes {
			return fmt.Sprintf("%s has a checkpoint of %d bytes, expected at most %d", member.Name, size, checkpointLimitBytes)
		}
		for _, status := range member.process.replication.GetStatus() {
			if machine := member.process.shards.GetReplicaMachine(status.Group); machine != nil {
				status.BodyCount -= len(machine.ListHistoryBatches())
			}
			if status.BodyCount != 0 {
				return fmt.Sprintf("%s retains %d payloads of group %d", member.Name, status.BodyCount, status.Group)
			}
		}
	}
	return ""
}

// requireDeletionOfFullSegments follows the segments that findRetainedStorage let remain.
func (s *simulation) requireDeletionOfFullSegments() {
	for _, gateway := range s.gateways {
		if segments := gateway.listSegments(); len(segments) > 1 {
			s.requireProgress(PropertyConvergence, storageTimeout, func() string {
				if slices.Contains(gateway.listSegments(), segments[0]) {
					return fmt.Sprintf("%s keeps the full segment %s", gateway.Name, segments[0])
				}
				return ""
			})
		}
	}
}

func (n *node) listSegments() []string {
	names, _ := n.disk.ListFiles() // A memory disk does not fail.
	return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".log" })
}
