package shard

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// datagramLockDelay after the last removal, a spacecraft with a counter locks its datagrams again. Each unlock costs a write of the counter.
const datagramLockDelay = 10 * time.Second

// resumeDatagrams discards, at a spacecraft's start, the datagrams that an earlier process may have transmitted (P4).
func (d *datagramStore) resumeDatagrams() {
	bootID := d.host.config.BootID
	d.shard.lastDatagramIndex = max(d.shard.lastDatagramIndex, d.queue.FindLastDatagramIndex(), 1)
	if !d.shard.machine.HasLockedDatagrams(bootID) && (d.host.flusher.Counter != nil || d.shard.machine.HasDatagramSeal() || len(d.ListDatagrams()) > 0) {
		d.isResuming = d.shard.machine.HasDatagramSeal()
		d.proposeCommand(0, custody.Command{ResumeDatagrams: &bootID}, nil, func(*custody.Result) { d.isResuming = false })
	}
}

// unlockDatagrams precedes each proposal of a removal.
func (d *datagramStore) unlockDatagrams() {
	if d.host.flusher.Counter == nil {
		if d.sealTimer != nil {
			d.sealTimer.Reset(datagramLockDelay)
		}
		return
	}
	if d.lockTimer == nil {
		d.lockTimer = d.loop.NewTimer(d.lockDatagrams)
	}
	if !d.lockTimer.IsArmed() {
		d.proposeCommand(0, custody.Command{UnlockDatagrams: true}, nil, nil)
	}
	d.lockTimer.Reset(datagramLockDelay)
}

func (d *datagramStore) lockDatagrams() {
	if d.lockTimer == nil {
		return
	}
	d.lockTimer.Stop()
	d.proposeCommand(0, custody.Command{LockDatagrams: new(d.host.config.BootID)}, nil, nil)
}
