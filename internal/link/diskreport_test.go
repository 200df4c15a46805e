package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

type memoryDiskStore struct{ isFull bool }

func (s *memoryDiskStore) IsDiskFull() bool { return s.isFull }

func TestGroundKnowsTheLastStateOfTheSpacecraftsDisk(t *testing.T) {
	p, disk := newPair(t, 1), &memoryDiskStore{}
	p.spaceLink.config.Store = struct {
		Store
		DiskStore
	}{p.space.store, disk}
	for _, step := range []struct {
		name        string
		applyChange func()
	}{
		{"the start", func() {}},
		{"the disk has filled", func() { disk.isFull = true }},
		{"a change of leader", func() { p.changeLeader(6) }},
		{"LOS", func() { p.setCarrier(0, 0, 0) }},
		{"a probe of another lane", func() { p.groundLink.channel.disk.receiveProbe(chunk.MaxOffset, &chunk.Probe{}) }},
		{"an outdated probe", func() { p.groundLink.channel.disk.receiveProbe(0, &chunk.Probe{HasDiskState: true}) }},
		{"AOS", func() { p.setCarrier(2, testRateBPS, testRateBPS) }},
		{"space was freed", func() { disk.isFull = false }},
	} {
		step.applyChange()
		p.scheduler.RunFor(timeSyncInterval + time.Second)
		if actual := p.groundLink.GetStatus().IsDiskFull; actual != disk.isFull {
			t.Errorf("after %s, IsDiskFull is %t, expected %t", step.name, actual, disk.isFull)
		}
	}
}
