package statemachine

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A stream that carries nothing for this long, or for its lifetime if that is longer, is cut.
	idleTimeout = 72 * time.Hour
	// progressTimeout is how long the cut of overdue bytes waits for an edge, which may have to find the leader or take the device over.
	progressTimeout = 10 * time.Second
)

// GetNextDeadline returns when an Expire command would next change the stream, or 0.
func (m *Machine) GetNextDeadline(stream *custody.Stream) fleet.Time {
	if isFinished(stream) {
		return 0
	}
	return custody.PickEarlier(
		custody.PickEarlier(stream.Out.GetDeadline(), m.getInboundDeadline(stream)),
		custody.PickEarlier(m.getConnectDeadline(stream), m.getIdleDeadline(stream)))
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
			if deadline = custody.PickEarlier(deadline, datagrams[index].Deadline); datagrams[index].Index >= queue.unsortedDatagrams[class] {
				break
			}
		}
	}
	return deadline
}

// GetProgressRequest returns Inbound.OverdueAt while the cut of an overdue byte waits for the edge's progress, and otherwise 0.
// Only the edge knows whether the device has acknowledged that byte, which it may have done while the shard had no leader.
func (m *Machine) GetProgressRequest(stream *custody.Stream) fleet.Time {
	in := &stream.In
	if !m.hasDeviceConnection(stream) || in.Delivered >= in.Saved || !custody.IsDue(in.FindReadDeadline(in.Delivered).Deadline, in.OverdueAt) {
		return 0
	}
	return in.OverdueAt
}

func (m *Machine) hasDeviceConnection(stream *custody.Stream) bool {
	return !m.isOnBoard && hasConnection(stream) && stream.IsEstablished && stream.In.Stop == custody.StopNone
}

// getInboundDeadline returns when an Expire command would next act on the inbound bytes, or 0.
func (m *Machine) getInboundDeadline(stream *custody.Stream) fleet.Time {
	if requestedAt := m.GetProgressRequest(stream); requestedAt != 0 {
		return requestedAt.Add(progressTimeout)
	}
	return stream.In.GetDeadline()
}

// getConnectDeadline applies on the ground only to a stream without bytes, which have their own deadlines.
func (m *Machine) getConnectDeadline(stream *custody.Stream) fleet.Time {
	isWaiting := !stream.IsPeerKnown && stream.Out.Saved == 0 && stream.Out.IsSending()
	if m.isOnBoard {
		isWaiting = !stream.IsEstablished && stream.In.Stop == custody.StopNone && !stream.ID.IsFromSpace() && !stream.IsConnectOverdue
	} else if stream.ID.IsFromSpace() && stream.IsPeerKnown {
		isWaiting = !stream.IsEstablished && stream.In.End == custody.EndFIN && stream.In.Saved == 0 && !stream.State.IsOutcome() &&
			!custody.IsRelativeDeadline(stream.Spec.ConnectDeadline)
	}
	if !isWaiting {
		return 0
	}
	return stream.Spec.ConnectDeadline
}

// isDialledHere reports whether getConnectDeadline concerns the inbound direction.
func (m *Machine) isDialledHere(stream *custody.Stream) bool {
	return m.isOnBoard || stream.ID.IsFromSpace() && stream.IsPeerKnown
}

func (m *Machine) getIdleDeadline(stream *custody.Stream) fleet.Time {
	if m.isOnBoard || !hasConnection(stream) && !stream.Out.MaySend() && !stream.In.IsReceiving() {
		return 0
	}
	return stream.ActiveAt.Add(max(idleTimeout, stream.Spec.Lifetime))
}

func (t *transaction) expireQueue(sliceLength int, postponesTentative bool) {
	t.resumeDependents()
	streams := listRange(t.queue.index.deadlines, 1, uint64(t.now), sliceLength)
	slices.SortFunc(streams, compareStreams)
	for _, stream := range streams {
		if !isFinished(stream) { // Its dependency may have just ended it.
			t.updateStream(stream, func() { t.expireStream(stream, postponesTentative) })
		}
	}
	for _, class := range t.queue.listDatagramClasses() {
		t.expireDatagrams(class, sliceLength)
	}
	t.result.IsIncomplete = len(streams) == sliceLength || len(t.result.ExpiredDatagrams) == sliceLength || t.queue.HasUnresolvedDependents()
}

// trackDatagramOrder follows the addition of the last of a class's datagrams.
func (q *Queue) trackDatagramOrder(class custody.Class, datagrams []custody.Datagram) {
	last, previous := &datagrams[len(datagrams)-1], &datagrams[max(len(datagrams)-2, 0)]
	if last.Deadline < previous.Deadline || custody.IsRelativeDeadline(previous.Deadline) {
		q.unsortedDatagrams[class] = last.Index
	}
}

// expireDatagrams stops at the first datagram that is not due, unless a later one has an earlier deadline.
func (t *transaction) expireDatagrams(class custody.Class, sliceLength int) {
	var kept []custody.Datagram // a new array, because snapshots share the old one
	remaining, isChanged := t.queue.datagrams[class], false
	for ; len(remaining) > 0 && len(t.result.ExpiredDatagrams) < sliceLength; remaining = remaining[1:] {
		datagram := remaining[0]
		datagram.Deadline = anchorDeadline(datagram.Deadline, t.latestStart)
		isAnchored := datagram.Deadline != remaining[0].Deadline
		if custody.IsDue(datagram.Deadline, t.now) {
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

func (t *transaction) expireStream(stream *custody.Stream, postponesTentative bool) {
	if postponesTentative && stream.IsTentative && hasConnection(stream) && custody.IsDue(t.getConnectDeadline(stream), t.now) {
		stream.Spec.ConnectDeadline = t.latestNow.Add(stream.Spec.Lifetime)
	}
	t.expireOutbound(stream)
	t.expireInbound(stream)
	if custody.IsDue(t.getIdleDeadline(stream), t.now) && (hasConnection(stream) || stream.Out.MaySend() || stream.In.IsReceiving()) {
		t.expireIdleStream(stream)
	}
}

func (t *transaction) expireInbound(stream *custody.Stream) {
	t.postponeOverdueConnection(stream)
	anchorDeadlinesIfRelative(&stream.In.Buffer, 0, t.latestStart)
	if stream.In.IsOverdue(t.now) && t.hasDeviceConnection(stream) && t.GetProgressRequest(stream) == 0 {
		stream.In.OverdueAt = t.now
	}
	if custody.IsDue(t.getInboundDeadline(stream), t.now) || t.isDialledHere(stream) && custody.IsDue(t.getConnectDeadline(stream), t.now) {
		t.cutExpiredInbound(stream)
	}
}

func (t *transaction) cutExpiredInbound(stream *custody.Stream) {
	t.cutInbound(stream)
	if !t.isOnBoard {
		t.reportDownlinkExpiry(stream)
	}
	// The client is about to be reset. The payload's RST must not wait for the confirmation of that.
	if out := &stream.Out; !t.isOnBoard && hasConnection(stream) && out.End == custody.EndNone && out.MaySend() {
		out.End = custody.EndReset
	}
}

// expireIdleStream leaves a connection that it cuts to an edge, which has another idle timeout to deliver the RST.
func (t *transaction) expireIdleStream(stream *custody.Stream) {
	needsReset := hasConnection(stream) && stream.IsEstablished && (stream.Out.MaySend() || stream.In.Stop == custody.StopNone)
	if t.cutStream(stream, custody.StateExpired, "idle_timeout"); needsReset {
		stream.ActiveAt = t.now
	} else {
		t.detachEdge(stream, custody.Detach{Stop: custody.StopUnreachable})
	}
}

func (t *transaction) expireOutbound(stream *custody.Stream) {
	if !hasExpired(&stream.Out.Buffer, t.now, t.latestStart) && (t.isDialledHere(stream) || !custody.IsDue(t.getConnectDeadline(stream), t.now)) {
		return
	}
	if t.cutConditionally(stream) {
		return
	}
	if t.isGroundReply(stream) && stream.Out.ExpiredEnd == 0 { // Otherwise reportConditionalExpiry follows.
		t.addEvent(t.buildReplyEvent(stream))
	}
	t.cutOutbound(stream, custody.StateExpired, custody.ReasonLifetime)
	freeAllBytes(&stream.Out.Buffer, t.result)
}
