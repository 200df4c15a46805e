package custody

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A stream that carries nothing for this long, or for its lifetime if that is longer, is cut.
	idleTimeout = 72 * time.Hour
	// progressTimeout is how long the cut of overdue bytes waits for an edge, which may have to find the leader or take the device over.
	progressTimeout = 10 * time.Second
)

// GetNextDeadline returns when an Expire command would next change the stream, or 0.
func (m *Machine) GetNextDeadline(stream *Stream) fleet.Time {
	if stream.isFinished() {
		return 0
	}
	return PickEarlier(
		PickEarlier(stream.Out.getDeadline(), m.getInboundDeadline(stream)),
		PickEarlier(m.getConnectDeadline(stream), m.getIdleDeadline(stream)))
}

// FindNextDeadline returns when an Expire command would next change a queue, or 0.
func (m *Machine) FindNextDeadline(queue *Queue) fleet.Time {
	if queue.HasUnresolvedDependents() {
		return 1
	}
	first, _ := queue.index.deadlines.Min()
	deadline := fleet.Time(first.key)
	for class, datagrams := range queue.datagrams {
		for index := range datagrams {
			if deadline = PickEarlier(deadline, datagrams[index].Deadline); datagrams[index].Index >= queue.unsortedDatagrams[class] {
				break
			}
		}
	}
	return deadline
}

// GetProgressRequest returns Inbound.OverdueAt while the cut of an overdue byte waits for the edge's progress, and otherwise 0.
// Only the edge knows whether the device has acknowledged that byte, which it may have done while the shard had no leader.
func (m *Machine) GetProgressRequest(stream *Stream) fleet.Time {
	in := &stream.In
	if !m.hasDeviceConnection(stream) || in.Delivered >= in.Saved || !isDue(in.findReadDeadline(in.Delivered).Deadline, in.OverdueAt) {
		return 0
	}
	return in.OverdueAt
}

func (m *Machine) hasDeviceConnection(stream *Stream) bool {
	return !m.isOnBoard && stream.hasConnection() && stream.IsEstablished && stream.In.Stop == StopNone
}

// getInboundDeadline returns when an Expire command would next act on the inbound bytes, or 0.
func (m *Machine) getInboundDeadline(stream *Stream) fleet.Time {
	if requestedAt := m.GetProgressRequest(stream); requestedAt != 0 {
		return requestedAt.Add(progressTimeout)
	}
	return stream.In.getDeadline()
}

// getConnectDeadline applies on the ground only to a stream without bytes, which have their own deadlines.
func (m *Machine) getConnectDeadline(stream *Stream) fleet.Time {
	isWaiting := !stream.IsPeerKnown && stream.Out.Saved == 0 && stream.Out.IsSending()
	if m.isOnBoard {
		isWaiting = !stream.IsEstablished && stream.In.Stop == StopNone && !stream.ID.IsFromSpace() && !stream.IsConnectOverdue
	} else if stream.ID.IsFromSpace() && stream.IsPeerKnown {
		isWaiting = !stream.IsEstablished && stream.In.End == EndFIN && stream.In.Saved == 0 && !stream.State.IsOutcome() &&
			!IsRelativeDeadline(stream.Spec.ConnectDeadline)
	}
	if !isWaiting {
		return 0
	}
	return stream.Spec.ConnectDeadline
}

// isDialledHere reports whether getConnectDeadline concerns the inbound direction.
func (m *Machine) isDialledHere(stream *Stream) bool {
	return m.isOnBoard || stream.ID.IsFromSpace() && stream.IsPeerKnown
}

func (m *Machine) getIdleDeadline(stream *Stream) fleet.Time {
	if m.isOnBoard || !stream.hasConnection() && !stream.Out.MaySend() && !stream.In.IsReceiving() {
		return 0
	}
	return stream.ActiveAt.Add(max(idleTimeout, stream.Spec.Lifetime))
}

func (t *transaction) expireQueue(sliceLength int) {
	t.resumeDependents()
	streams := listRange(t.queue.index.deadlines, 1, uint64(t.now), sliceLength)
	slices.SortFunc(streams, compareStreams)
	for _, stream := range streams {
		if !stream.isFinished() { // Its dependency may have just ended it.
			t.updateStream(stream, func() { t.expireStream(stream) })
		}
	}
	for _, class := range t.queue.listDatagramClasses() {
		t.expireDatagrams(class, sliceLength)
	}
	t.result.IsIncomplete = len(streams) == sliceLength || len(t.result.ExpiredDatagrams) == sliceLength || t.queue.HasUnresolvedDependents()
}

// trackDatagramOrder follows the addition of the last of a class's datagrams.
func (q *Queue) trackDatagramOrder(class Class, datagrams []Datagram) {
	last, previous := &datagrams[len(datagrams)-1], &datagrams[max(len(datagrams)-2, 0)]
	if last.Deadline < previous.Deadline || IsRelativeDeadline(previous.Deadline) {
		q.unsortedDatagrams[class] = last.Index
	}
}

// expireDatagrams stops at the first datagram that is not due, unless a later one has an earlier deadline.
func (t *transaction) expireDatagrams(class Class, sliceLength int) {
	var kept []Datagram // a new array, because snapshots share the old one
	remaining, isChanged := t.queue.datagrams[class], false
	for ; len(remaining) > 0 && len(t.result.ExpiredDatagrams) < sliceLength; remaining = remaining[1:] {
		datagram := remaining[0]
		datagram.Deadline = anchorDeadline(datagram.Deadline, t.latestStart)
		isAnchored := datagram.Deadline != remaining[0].Deadline
		if isDue(datagram.Deadline, t.now) {
			t.removeDatagram(class, &datagram)
			isChanged = true
		} else if isAnchored || datagram.Index < t.queue.unsortedDatagrams[class] {
			kept, isChanged = append(slices.Grow(kept, len(remaining)), datagram), isChanged || isAnchored
		} else {
			break
		}
	}
	if !isChanged {
		return
	}
	if kept != nil {
		remaining = append(kept, remaining...)
	}
	t.queue.setDatagrams(class, remaining)
}

func (t *transaction) expireStream(stream *Stream) {
	t.expireOutbound(stream)
	t.expireInbound(stream)
	if isDue(t.getIdleDeadline(stream), t.now) && (stream.hasConnection() || stream.Out.MaySend() || stream.In.IsReceiving()) {
		t.expireIdleStream(stream)
	}
}

func (t *transaction) expireInbound(stream *Stream) {
	t.postponeOverdueConnection(stream)
	stream.In.anchorDeadlinesIfRelative(0, t.latestStart)
	if stream.In.IsOverdue(t.now) && t.hasDeviceConnection(stream) && t.GetProgressRequest(stream) == 0 {
		stream.In.OverdueAt = t.now
	}
	if isDue(t.getInboundDeadline(stream), t.now) || t.isDialledHere(stream) && isDue(t.getConnectDeadline(stream), t.now) {
		t.cutExpiredInbound(stream)
	}
}

func (t *transaction) cutExpiredInbound(stream *Stream) {
	t.cutInbound(stream)
	if !t.isOnBoard {
		t.reportDownlinkExpiry(stream)
	}
	// The client is about to be reset. The payload's RST must not wait for the confirmation of that.
	if out := &stream.Out; !t.isOnBoard && stream.hasConnection() && out.End == EndNone && out.MaySend() {
		out.End = EndReset
	}
}

// expireIdleStream leaves a connection that it cuts to an edge, which has another idle timeout to deliver the RST.
func (t *transaction) expireIdleStream(stream *Stream) {
	needsReset := stream.hasConnection() && stream.IsEstablished && (stream.Out.MaySend() || stream.In.Stop == StopNone)
	if t.cutStream(stream, StateExpired, "idle_timeout"); needsReset {
		stream.ActiveAt = t.now
	} else {
		t.detachEdge(stream, Detach{Stop: StopUnreachable})
	}
}

func (t *transaction) expireOutbound(stream *Stream) {
	if !stream.Out.hasExpired(t.now, t.latestStart) && (t.isDialledHere(stream) || !isDue(t.getConnectDeadline(stream), t.now)) {
		return
	}
	if t.cutConditionally(stream) {
		return
	}
	if t.isGroundReply(stream) && stream.Out.ExpiredEnd == 0 { // Otherwise reportConditionalExpiry follows.
		t.addEvent(t.buildReplyEvent(stream))
	}
	t.cutOutbound(stream, StateExpired, reasonLifetime)
	stream.Out.freeAllBytes(t.result)
}
