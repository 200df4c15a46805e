package datagramstore

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// datagramLockDelay after the last removal, a spacecraft locks its datagrams again. Each unlock costs a write of the counter.
const datagramLockDelay = 10 * time.Second

// ResumeDatagrams discards, at a spacecraft's start, the datagrams that an earlier process may have transmitted (P4).
func (d *Store) ResumeDatagrams() {
	if bootID := d.GetBootID(); !d.Machine.HasLockedDatagrams(bootID) {
		d.ProposeCommand(0, custody.Command{Operation: &custody.ResumeDatagrams{BootID: bootID}}, nil, nil)
	}
}

// unlockDatagrams precedes each proposal of a removal.
func (d *Store) unlockDatagrams() {
	if d.lockTimer == nil {
		d.lockTimer = d.Loop.NewTimer(d.LockDatagrams)
	}
	if !d.lockTimer.IsArmed() {
		d.ProposeCommand(0, custody.Command{Operation: &custody.UnlockDatagrams{}}, nil, nil)
	}
	d.lockTimer.Reset(datagramLockDelay)
}

// LockDatagrams proposes the lock, if a removal has ever needed an unlock.
func (d *Store) LockDatagrams() {
	if d.lockTimer == nil {
		return
	}
	d.lockTimer.Stop()
	d.ProposeCommand(0, custody.Command{Operation: &custody.LockDatagrams{BootID: d.GetBootID()}}, nil, nil)
}
