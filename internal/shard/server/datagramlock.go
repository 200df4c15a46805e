package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// datagramLockDelay after the last removal, a spacecraft locks its datagrams again. Each unlock costs a write of the counter.
const datagramLockDelay = 10 * time.Second

// resumeDatagrams discards, at a spacecraft's start, the datagrams that an earlier process may have transmitted (P4).
func (d *datagramStore) resumeDatagrams() {
	if bootID := d.host.config.BootID; !d.shard.machine.HasLockedDatagrams(bootID) {
		d.proposeCommand(0, custody.Command{Operation: &custody.ResumeDatagrams{BootID: bootID}}, nil, nil)
	}
}

// unlockDatagrams precedes each proposal of a removal.
func (d *datagramStore) unlockDatagrams() {
	if d.lockTimer == nil {
		d.lockTimer = d.loop.NewTimer(d.lockDatagrams)
	}
	if !d.lockTimer.IsArmed() {
		d.proposeCommand(0, custody.Command{Operation: &custody.UnlockDatagrams{}}, nil, nil)
	}
	d.lockTimer.Reset(datagramLockDelay)
}

func (d *datagramStore) lockDatagrams() {
	if d.lockTimer == nil {
		return
	}
	d.lockTimer.Stop()
	d.proposeCommand(0, custody.Command{Operation: &custody.LockDatagrams{BootID: d.host.config.BootID}}, nil, nil)
}
