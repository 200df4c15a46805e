package tcp

import "time"

// The answers to a paused sender's retransmissions and probes back off between these intervals.
// A gateway that answered each of them could fall behind its socket for good.
const minZeroWindowInterval, maxZeroWindowInterval = time.Second, 8 * time.Second

// PeekReceivedEnd returns the offset up to which Read can return the stream, in which a FIN counts as one byte.
func (c *Conn) PeekReceivedEnd() uint64 {
	return uint64(c.machine.receiver.next)
}

// CountReceivedBytes is PeekReceivedEnd without the FIN.
func (c *Conn) CountReceivedBytes() uint64 {
	return uint64(min(c.machine.receiver.next, c.machine.receiver.finOffset))
}

// PauseSender advertises a zero window, at once and in answer to retransmissions and probes.
// Bytes within the earlier window are still accepted (RFC 9293, section 3.8.6).
func (c *Conn) PauseSender() {
	c.runStep(func(m *machine) {
		m.receiver.isPaused, m.receiver.zeroWindowInterval = true, 0
		m.sendZeroWindow()
	})
}

// CloseWindow is PauseSender that leaves the zero window to the next ACK.
func (c *Conn) CloseWindow() {
	r := &c.machine.receiver
	r.isPaused, r.zeroWindowAt, r.zeroWindowInterval = true, c.stack.clock.Now(), minZeroWindowInterval
}

// ResumeSender ends a pause. The window reopens with the next ACK or Commit.
// The held ACKs echo no timestamp, from which the peer would take the pause for a round trip.
func (c *Conn) ResumeSender() {
	c.runStep(func(m *machine) {
		m.receiver.isPaused = false
		for index := range m.receiver.heldACKs {
			m.receiver.heldACKs[index].timestampEcho = 0
		}
	})
}

func (m *machine) repeatZeroWindow() {
	if r := &m.receiver; m.now-r.zeroWindowAt >= r.zeroWindowInterval {
		r.zeroWindowInterval = min(max(4*r.zeroWindowInterval, minZeroWindowInterval), maxZeroWindowInterval)
		m.sendZeroWindow()
	}
}

func (m *machine) sendZeroWindow() {
	if m.phase == phaseOpen && !m.mayCompleteHandshake() {
		m.receiver.zeroWindowAt = m.now
		m.sendACK(sackList{})
	}
}
