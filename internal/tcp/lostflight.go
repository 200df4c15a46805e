package tcp

import "time"

// The bytes that an earlier owner had received but not committed are lost. Their sender repeats them at its timeout, which is a multiple of the
// commit delay, and so can be tens of seconds. Only a SACK block makes a kernel retransmit sooner, so a rebuilt connection claims the end
// of those bytes in one. The sender keeps them, and repeats them once the ACK number stops there (RFC 2018, section 8). See journal/failover-stalls.md.

// Each SACK block covers half of what the previous one left, since an earlier owner may have sent that one too.
const maxLostFlightSACKCount = 4

// lostFlight is the range from start to end that the peer has sent, and whose first byte an earlier owner received.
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

// recordLostFlight takes the offset of the peer's first segment. The delay lets a sender with an ordinary timeout retransmit by itself.
func (m *machine) recordLostFlight(offset int64) {
	if next := m.receiver.next; m.isRecovered && m.record.HasSACK && offset > next+minMTU {
		m.lostFlight = &lostFlight{start: next, end: offset, deadline: m.now + maxRetransmissionTimeout}
	}
}

func (m *machine) requestRetransmission() {
	f := m.lostFlight
	if m.phase != phaseOpen || m.receiver.next > f.start || f.sackCount == maxLostFlightSACKCount {
		m.lostFlight = nil
		return
	}
	f.sackCount, f.deadline = f.sackCount+1, m.now+maxRetransmissionTimeout
	var sack sackList
	sack.addBlock(sackBlock{toSequence(m.record.PeerISN, f.start+(f.end-f.start)>>f.sackCount), toSequence(m.record.PeerISN, f.end)})
	m.sendACK(sack)
}
