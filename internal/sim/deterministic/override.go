package deterministic

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file loses the commits of a few seconds, among them cancellations, and continues from an old disk with a recovery override.

const overrideRepeatInterval = time.Second

// scheduleOverride stops one of three gateways, and later loses the disks of the two others.
func (s *simulation) scheduleOverride() {
	f, order := fault{s, s.random.forkSource()}, s.random.Perm(len(s.gateways))
	survivor, erased, lost := s.gateways[order[0]], s.gateways[order[1]], s.gateways[order[2]]
	stoppedAt := f.random.drawDuration(s.faultDuration/5, s.faultDuration/2)
	lostAt := stoppedAt + f.random.drawDuration(3*time.Second, s.faultDuration/5)
	s.faults.activeUntil, s.faultCount = s.faultDuration, 1
	s.scheduler.Schedule(stoppedAt, func() { s.killNode(survivor, f.random.drawBool(0.5)) })
	s.scheduler.Schedule(f.random.drawDuration(stoppedAt+2*time.Second, lostAt-time.Second), func() {
		for _, target := range s.workload.transfers {
			if !target.isFromSpace && f.random.drawBool(0.5) {
				s.cancelTransfer(target, erased.process)
			}
		}
	})
	s.scheduler.Schedule(lostAt, func() {
		s.recordCancellations()
		for _, target := range []*node{erased, lost} {
			s.killNode(target, true)
			target.disk, target.storedTime = vfs.NewMemory(), 0
		}
		s.startNode(survivor)
		s.startNode(erased)
		s.faults.lostAt = s.scheduler.Now()
		clear(s.observed) // The lost commits may have had these outcomes, and the events of these refusals.
		s.workload.refusals = nil
		s.scheduler.Schedule(5*time.Second, func() { s.overrideUntilServed(survivor, erased, lost) })
	})
}

// recordCancellations notes the streams that a sender has seen end cancelled, with no byte in doubt.
func (s *simulation) recordCancellations() {
	for _, machine := range s.listLeadingMachines() {
		for _, id := range machine.ListSpacecraft() {
			for _, stream := range machine.GetQueue(id).ListStreamsWithHistory(selectAll) {
				if info := stream.BuildInfo(); info.State == custody.StateCancelled && info.DeliveredBytes+info.InDoubtBytes == 0 && !info.ID.IsFromSpace() {
					s.findTransfer(stream.Spec).isCancelledUndelivered = true
					s.result.Counts["cancellation before the loss"]++
				}
			}
		}
	}
}

// overrideUntilServed acts as the operator, who repeats the command until every shard has a leader, and then replaces the lost gateway.
func (s *simulation) overrideUntilServed(survivor, erased, lost *node) {
	if len(s.listLeadingMachines()) == len(s.seed.Records.Groups)-1 {
		s.startNode(lost)
		return
	}
	epoch := fleet.ComputeOverrideEpoch(s.getTrueTime().ToTime(), 0)
	for _, target := range []*process{survivor.process, erased.process} {
		target.loop.Post(func() { s.result.Counts["overridden replica"] += target.replication.OverrideRecovery(epoch) })
	}
	s.scheduler.Schedule(overrideRepeatInterval, func() { s.overrideUntilServed(survivor, erased, lost) })
}

// mayHaveLostCommits reports whether the transfer started before the commits were lost.
func (s *simulation) mayHaveLostCommits(target *transfer) bool {
	return s.faults.lostAt != 0 && target.startedAt <= s.faults.lostAt
}
