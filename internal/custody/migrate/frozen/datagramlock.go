package frozen

import "math"

// This file lets waiting datagrams survive the restart of a spacecraft with a rollback counter.
//
// A boot takes datagrams only after it has unlocked them, with a counted command. So if the log of the same
// boot has them locked, it has the removal of every datagram that was transmitted, however old its disk is.

// ReasonSpacecraftRestarted is the reason of a datagram that a restarted spacecraft may have transmitted before.
const ReasonSpacecraftRestarted = "spacecraft_restarted"

// HasLockedDatagrams reports, on board, whether bootID has locked the datagrams.
func (m *Machine) HasLockedDatagrams(bootID uint64) bool { return m.datagramLockBoot == bootID }

// resumeDatagrams starts a process of bootID. Unless that boot has locked the datagrams, or the last one has sealed them, they are discarded.
func (t *transaction) resumeDatagrams(bootID uint64) {
	if t.HasLockedDatagrams(bootID) {
		return
	}
	if t.datagramLockBoot = bootID; !t.inheritDatagramSeal() {
		t.discardDatagramsThrough(math.MaxUint64)
	}
}

// discardDatagramsThrough gives an unknown outcome to the datagrams whose Index is at most lastIndex.
func (t *transaction) discardDatagramsThrough(lastIndex uint64) {
	for _, class := range t.queue.listDatagramClasses() {
		datagrams := t.queue.datagrams[class]
		for ; len(datagrams) > 0 && datagrams[0].Index <= lastIndex; datagrams = datagrams[1:] {
			t.queue.chargeDatagram(class, &datagrams[0], -1)
			t.result.FreedPayloads = append(t.result.FreedPayloads, datagrams[0].Index)
			t.addDatagramEvent(class, &datagrams[0], EventOutcomeUnknown, ReasonSpacecraftRestarted)
		}
		t.queue.setDatagrams(class, datagrams)
	}
}
