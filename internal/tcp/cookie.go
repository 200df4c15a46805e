package tcp

// This file keeps the segments of a dialled connection from opening a second one.
//
// A listener that has sent a SYN cookie keeps no state, so the cookie stays valid after its socket has closed. Linux adds
// the sequence number and an index of the MSS to the cookie. It therefore accepts any segment whose sequence
// offset is near its ACK offset, and starts a new stream there. It answers other segments with a RST.
//
// So only the handshake's ACK has such offsets, and the stream starts once the peer has shown a socket. A later segment that
// would have them starts earlier, with bytes that a socket discards as duplicates, or, if it is empty, later within the window.
// A FIN without bytes is not padded, because Linux counts the padding as unread, and would answer close with a RST.
// Each of its transmissions instead waits for the answer to a probe.

// cookieOffsetRange exceeds the distance between the two offsets at which any version of Linux accepts a SYN cookie.
const cookieOffsetRange = 8

// maxACKDistance is how far beyond SND.NXT an empty segment can start.
const maxACKDistance = 2*cookieOffsetRange - 1

// mayMatchCookie reports whether a listener could take a segment at offset for the last ACK of a handshake.
func (m *machine) mayMatchCookie(offset int64) bool {
	distance := offset - m.receiver.acked
	return m.record.IsActive && !m.config.IsEndHost && max(distance, -distance) < cookieOffsetRange
}

// getPaddedOffset returns the start of a segment whose first useful byte is at offset.
func (m *machine) getPaddedOffset(offset int64) int64 {
	if m.mayMatchCookie(offset) {
		return m.receiver.acked - cookieOffsetRange
	}
	return offset
}

// sendWithheldFIN follows a segment from the peer, which shows that its socket still exists.
func (m *machine) sendWithheldFIN() {
	s := &m.sender
	if s.isFINWithheld && s.peerAck == s.finOffset {
		fin := m.buildSegment(s.finOffset)
		fin.flags |= flagFIN
		m.sendSegment(&fin)
	}
	s.isFINWithheld = false
}

// mayCompleteHandshake reports whether the handshake's ACK may be sent: no owner has sent a byte or a FIN.
func (m *machine) mayCompleteHandshake() bool { return m.awaitsAcceptance && !m.mayBeDelivered }

// getHighestACKOffset returns ackOffset, reduced to what an ACK of any owner can have had at the current SND.NXT and ACK number.
func (m *machine) getHighestACKOffset() int64 {
	s := &m.sender
	return min(s.ackOffset, s.getNextOffset()+maxACKDistance, s.peerWindowEnd-1, m.receiver.acked-cookieOffsetRange)
}

// inheritACKOffset sets ackOffset to an upper bound on that of the earlier owners, which did not commit theirs.
func (m *machine) inheritACKOffset(progress Progress) {
	if m.record.IsActive && !m.config.IsEndHost && !m.mayCompleteHandshake() {
		sentEnd := countFIN(max(progress.Sent, progress.Delivered), progress.IsFINSent)
		m.sender.ackOffset = min(m.receiver.acked+cookieOffsetRange, sentEnd+maxACKDistance)
	}
}

// buildSocketACK returns a segment without new bytes that only an existing socket accepts.
func (m *machine) buildSocketACK() segment {
	s := &m.sender
	offset := m.getHighestACKOffset()
	if m.mayMatchCookie(s.getNextOffset()) {
		offset = m.receiver.acked + cookieOffsetRange
	}
	if offset > s.getNextOffset() && offset < s.peerWindowEnd {
		s.ackOffset = max(s.ackOffset, offset)
		return m.buildSegment(offset)
	}
	if m.mayMatchCookie(s.getNextOffset()) {
		start := m.getPaddedOffset(s.peerAck)
		padded := m.buildSegment(start)
		padded.data = make([]byte, s.peerAck-start)
		return padded
	}
	return m.buildSegment(s.getNextOffset())
}
