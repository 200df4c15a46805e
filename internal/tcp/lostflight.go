package tcp

import "time"

// The bytes that an earlier owner had received but not committed are lost, and so are those that the memory budget drops. Their sender repeats them at its timeout, which is a multiple of the
// commit delay, and so can be tens of seconds. Only a SACK block makes a kernel retransmit sooner, so the connection claims the end
// of those bytes in one. The sender keeps them, and repeats them once the ACK number stops there (RFC 2018, section 8). See journal/failover-stalls.md.

// Each SACK block covers half of what the previous one left, since an earlier owner may have sent that one too.
const maxLostFlightSACKCount = 4

// While a retransmission would find no room, the request for it is postponed by lostFlightPollInterval.
const lostFlightPollInterval = 500 * time.Millisecond

// lostFlight is the range from start to end that the peer has sent, and whose first byte was dropped, or received by an earlier owner.
type lostFlight struct {
	start, end int64
	deadline   time.Duration
	sackCount  int
}

func (f *lostFlight) getDeadline() time.Duration {
	if f == nil {
		return noDeadline
	}
	return f.deadline
}

// extendTo adds later segments, which may be dropped at a limit. Only their SACK shows the loss of an earlier retransmission.
func (f *lostFlight) extendTo(end int64) {
	if f != nil {
		f.end = max(f.end, end)
	}
}

// recordLostFlight notes that the peer has sent up to end. The delay lets a sender with an ordinary timeout retransmit by itself.
func (m *machine) recordLostFlight(end int64) {
	if f, next := m.lostFlight, m.receiver.next; (f == nil || f.start < next) && !m.config.IsEndHost && m.record.HasSACK && end > next+minMTU {
		m.lostFlight = &lostFlight{start: next, end: end, deadline: m.now + maxRetransmissionTimeout}
	}
}

func (m *machine) requestRetransmission() {
	f := m.lostFlight
	if m.phase != phaseOpen || m.receiver.next > f.start || f.sackCount == maxLostFlightSACKCount {
		m.lostFlight = nil
		return
	}
	if r := &m.receiver; r.committed < r.next || r.isPaused {
		f.deadline = m.now + lostFlightPollInterval
		return
	}
	f.sackCount, f.deadline = f.sackCount+1, m.now+maxRetransmissionTimeout
	var sack sackList
	sack.addBlock(sackBlock{toSequence(m.record.PeerISN, f.start+(f.end-f.start)>>f.sackCount), toSequence(m.record.PeerISN, f.end)})
	m.sendACK(sack)
}
