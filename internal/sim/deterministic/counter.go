package deterministic

import (
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file has the faults of a spacecraft's rollback counter. None restores an earlier counter, which the promises exclude.

// counterFaultProbability applies to each restart, after a crash, a stop or any damage to the disk.
const counterFaultProbability = 0.4

// prepareCounterFile returns the counter of a process that is starting. Its FS is nil if the device is unusable.
func (s *simulation) prepareCounterFile(target *node) vfs.AtomicFile {
	if target.wasCounterUnusable { // The ground knows the boot of that process, which no later one continues.
		s.recordCounterLoss(target)
	}
	isFaulty := s.losesCounters && len(target.outages) > 0 && target.random.drawBool(counterFaultProbability)
	if target.wasCounterUnusable = isFaulty && target.random.drawBool(0.5); target.wasCounterUnusable {
		s.recordCounterLoss(target)
		return vfs.AtomicFile{}
	}
	if isFaulty {
		s.eraseCounter(target)
	}
	return vfs.AtomicFile{FS: target.counterDisk, Name: counterFileName}
}

func (s *simulation) eraseCounter(target *node) {
	target.counterDisk = vfs.NewMemory()
	s.recordCounterLoss(target)
}

func (s *simulation) recordCounterLoss(target *node) {
	s.result.Counts["lost counter"]++
	target.dialledBoot = 0
	target.counterLosses = append(target.counterLosses, outage{start: s.scheduler.Now(), end: math.MaxInt64})
}

// recordDial notes the boot that has connected a stream. That needs a session with the ground, but no commit there if the stream is empty.
func (s *simulation) recordDial(dialler *process, id fleet.StreamID) {
	if len(dialler.node.counterLosses) == 0 {
		return
	}
	if stream := dialler.shards.GetReplicaMachine(onboardShard).GetStream(id); stream != nil && stream.ConnectBoot != 0 {
		dialler.node.dialledBoot = stream.ConnectBoot
	}
	s.endCounterLosses()
}

// endCounterLosses ends the losses of each spacecraft whose dialledBoot the ground has committed.
func (s *simulation) endCounterLosses() {
	for index, record := range s.seed.Records.Spacecraft {
		target := s.spacecraft[index]
		if target.dialledBoot == 0 {
			continue
		}
		if ground := s.findLeadingMachine(record.Shard); ground == nil || ground.GetQueue(record.ID).GetLastBoot().ID != target.dialledBoot {
			continue
		}
		target.dialledBoot = 0
		for index := range target.counterLosses {
			target.counterLosses[index].end = min(target.counterLosses[index].end, s.scheduler.Now())
		}
	}
}

// mayHaveLostCounter reports whether the transfer may have been released to a boot whose counter was lost.
func (t *transfer) mayHaveLostCounter() bool {
	return slices.ContainsFunc(t.spacecraft.counterLosses, func(loss outage) bool { return loss.end >= t.startedAt && !t.hasEndedBefore(loss.start) })
}
