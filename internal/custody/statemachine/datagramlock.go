package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file lets waiting datagrams survive the restart of a spacecraft.
//
// A boot takes datagrams only after it has unlocked them, with a counted command. So if the log of the same
// boot has them locked, it has the removal of every datagram that was transmitted, however old its disk is.

// HasLockedDatagrams reports, on board, whether bootID has locked the datagrams.
func (m *Machine) HasLockedDatagrams(bootID uint64) bool { return m.datagramLockBoot == bootID }

// resumeDatagrams starts a process of bootID. Unless that boot has locked the datagrams, they are discarded.
func (t *transaction) resumeDatagrams(bootID uint64) {
	if t.HasLockedDatagrams(bootID) {
		return
	}
	t.datagramLockBoot = bootID
	t.discardDatagrams(custody.ReasonSpacecraftRestarted)
}

// discardDatagrams gives an unknown outcome to all datagrams of the queue.
func (t *transaction) discardDatagrams(reason string) {
	for _, class := range t.queue.listDatagramClasses() {
		for _, datagram := range t.queue.datagrams[class] {
			t.queue.chargeDatagram(class, &datagram, -1)
			t.result.FreedBodies = append(t.result.FreedBodies, datagram.Index)
			t.addDatagramEvent(class, &datagram, custody.EventOutcomeUnknown, reason)
		}
		t.queue.setDatagrams(class, nil)
	}
}
