package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	maxMessageBytes = 512 << 10
	maxUrgentBytes  = 16 << 10
	// A peer may have this many bulk bytes that it has not acknowledged, besides those that a long path holds.
	// All groups share them in order, so a path gets only what it carries in maxPeerQueueTime, but at least two messages.
	peerWindowBytes  = 8 << 20
	maxPeerQueueTime = 200 * time.Millisecond
	// A node stops acknowledging bulk bytes while its log has this many to write.
	maxLogBacklogBytes = 16 << 20
	// Appends for a peer that does not acknowledge are dropped beyond this count, and Raft repeats them.
	maxQueuedAppends = 2 * maxInflightCount
)

type peer struct {
	id           uint64
	name         string
	urgent, bulk []*peerprotocol.Message
	appends      map[fleet.GroupID]*appendQueue
	// waitingQueues has those of appends that may have messages.
	waitingQueues []*appendQueue
	// backfills has the answers of all groups to the peer's backfill requests.
	backfills         appendQueue
	lastBackfillBytes uint64
	lag               peerLag
	isRelayed         bool
	// witnessID is 0 until this process has learned it from the peer.
	witnessID uint64
	// crashedAtTick is 0 unless the current incarnation seems to have crashed.
	crashedAtTick int
	// disk is the last report, and writingAtTick the time of the last one without IsStalled.
	disk          peerprotocol.DiskReport
	writingAtTick int
	// sentDisk is the last report on this node that the peer was sent.
	sentDisk peerprotocol.DiskReport
	// completeGroups has IsComplete of the current incarnation's last message in each group.
	completeGroups map[fleet.GroupID]bool

	sentBytes, ackedBytes, pipeBytes, queueBytes uint64
	incarnation, receivedBytes, reportedBytes    uint64
	needsProbe, needsAck, isTickDue, hasAppends  bool
}

// appendQueue keeps one group's appends and snapshot parts to one peer in order. Their bodies are attached only when they are sent.
type appendQueue struct {
	messages  []*peerprotocol.Message
	isLoading bool
	// bulkMark is the peer's sentBytes after the last append that went as bulk.
	bulkMark uint64
	// ackedIndex is the highest that the peer has acknowledged, which was less than a heartbeat ago until ackExpiryTick.
	ackedIndex    uint64
	ackExpiryTick int
	// isListed says that the queue is in its peer's waitingQueues.
	isListed bool
	group    fleet.GroupID
}

// removeRepeatedAppends drops the appends whose entries Raft sends again from next on, as it does
// after a rejection and with each probe. The first stays, because its bodies may be loading.
func (q *appendQueue) removeRepeatedAppends(next *peerprotocol.Message) {
	for last := len(q.messages) - 1; last > 0 && next.Raft != nil && len(next.Raft.Entries) > 0; last-- {
		if queued := q.messages[last].Raft; queued == nil || queued.Index < next.Raft.Index {
			return
		}
		q.messages[last], q.messages = nil, q.messages[:last]
	}
}

// mergeAppends extends the first append by those that follow it, up to maxMessageBytes. The commit that waits for them then waits once for the window and the disk.
func (q *appendQueue) mergeAppends() {
	first, byteCount, mergedCount := q.messages[0].Raft, q.messages[0].CountBytes(), 0
	for _, queued := range q.messages[1:] {
		next := queued.Raft
		if byteCount += queued.CountBytes(); byteCount > maxMessageBytes || next == nil || next.Term != first.Term || next.Index != first.Index+uint64(len(first.Entries)) {
			break
		}
		first.Entries, first.Commit, mergedCount = append(first.Entries, next.Entries...), max(first.Commit, next.Commit), mergedCount+1
	}
	q.messages = slices.Delete(q.messages, 1, 1+mergedCount)
}

// discardAppends empties the queue of a member that will get a snapshot instead, which would wait behind them.
func (g *group) discardAppends(member uint64) {
	if remote := g.host.peers[member]; remote != nil && remote.appends[g.id] != nil {
		remote.appends[g.id].messages = nil
	}
}

func (h *Host) addPeer(name string) *peer {
	id := computeRaftID(name)
	if h.peers[id] == nil {
		h.peers[id] = &peer{id: id, name: name, appends: map[fleet.GroupID]*appendQueue{}, completeGroups: map[fleet.GroupID]bool{}}
		h.sortedPeers = nil
	}
	return h.peers[id]
}

func (p *peer) setPath(path transport.Path) {
	p.pipeBytes, p.isRelayed = path.GetPipeBytes(), path.Relay != ""
	p.queueBytes = min(cmp.Or(uint64(path.RateBytesPerSecond*maxPeerQueueTime.Seconds()), peerWindowBytes), peerWindowBytes)
}

// getWindowBytes limits the unacknowledged bulk bytes.
func (p *peer) getWindowBytes() uint64 { return max(p.queueBytes, 2*maxMessageBytes) + p.pipeBytes }

func (p *peer) addBulk(next *peerprotocol.Message) {
	p.bulk, p.sentBytes = append(p.bulk, next), p.sentBytes+uint64(next.CountBytes())+1
	next.BulkMark = p.sentBytes
}

// isInTransit reports whether sent waits for the window, or went as bulk and has been neither acknowledged nor found to be lost.
func (p *peer) isInTransit(sent *peerprotocol.Message) bool {
	queue := p.appends[sent.Group]
	return sent.BulkMark > p.ackedBytes || queue != nil && slices.Contains(queue.messages, sent) || slices.Contains(p.backfills.messages, sent)
}

func (g *group) sendMessage(to uint64, next *peerprotocol.Message) {
	remote := g.host.peers[to]
	switch next.Group = g.id; {
	case remote == nil || to == g.host.id:
		return
	case next.Backfill != nil && next.Bodies != nil:
		remote.backfills.messages, remote.hasAppends = append(remote.backfills.messages, next), true
	case next.Part != nil || next.Raft != nil && next.Raft.Type == raftpb.MsgApp:
		queue := remote.appends[g.id]
		if queue == nil {
			queue = &appendQueue{group: g.id}
			remote.appends[g.id] = queue
		}
		if !queue.isListed {
			queue.isListed, remote.waitingQueues = true, append(remote.waitingQueues, queue)
		}
		if queue.removeRepeatedAppends(next); len(queue.messages) < maxQueuedAppends {
			queue.messages, remote.hasAppends = append(queue.messages, next), true
		}
	case next.CountBytes() > maxUrgentBytes:
		remote.addBulk(next)
	default:
		remote.urgent = append(remote.urgent, next)
	}
	g.scheduleFlush()
}

// sendRaftMessage splits a long append, because Raft limits its size without seeing bodies.
func (g *group) sendRaftMessage(output *raftpb.Message) {
	if output.GetType() == raftpb.MsgSnap {
		g.startUpload(output.GetTo(), output.GetTerm())
		return
	}
	part := peerprotocol.RaftMessage{
		Type: output.GetType(), Term: output.GetTerm(), LogTerm: output.GetLogTerm(), Index: output.GetIndex(),
		Commit: output.GetCommit(), RejectHint: output.GetRejectHint(), IsRejected: output.GetReject(), Context: output.GetContext(),
		IsIsolated: g.election.isIsolated && !g.hasHeardQuorum(), RefusesLeadership: output.GetType() == raftpb.MsgHeartbeatResp && (!g.mayLead() || g.runner.isRebuilding.Load()),
		IsComplete: g.isComplete(),
	}
	if part.Type == raftpb.MsgHeartbeat {
		part.Index, part.IsBlocked = g.storage.Base.Index, g.isBlocked(output.GetTo())
	}
	if len(output.GetEntries()) == 0 {
		if g.omitCommit(output.GetTo(), &part) {
			return
		}
		sent := peerprotocol.NewRaftMessage(part)
		sent.IsDeferrable = g.isDeferrable(output.GetTo(), sent.Raft)
		g.sendMessage(output.GetTo(), sent)
		return
	}
	g.reportedIndexes[output.GetTo()] = raftlog.Position{Term: part.Term, Index: part.Commit}
	partBytes := 0
	for _, raftEntry := range output.GetEntries() {
		if partBytes >= maxMessageBytes {
			g.sendMessage(output.GetTo(), peerprotocol.NewRaftMessage(part))
			last := part.Entries[len(part.Entries)-1].Position
			part.LogTerm, part.Index, part.Entries, partBytes = last.Term, last.Index, nil, 0
		}
		entry := raftlog.ConvertEntry(raftEntry)
		part.Entries, partBytes = append(part.Entries, entry), partBytes+len(entry.Data)+entry.CountBodyBytes()
	}
	g.sendMessage(output.GetTo(), peerprotocol.NewRaftMessage(part))
}

// writeStreak tells whether a group logs an entry in at least every maxStreakGap ticks of its host.
type writeStreak struct {
	firstTick, lastTick int
	lastLargeBodyIndex  uint64
}

// minStreakTicks is the length of a writeStreak from which another entry is expected within maxStreakGap ticks.
const minStreakTicks, maxStreakGap = 10, heartbeatTicks

func (s *writeStreak) addEntry(tick int, index uint64, mayHaveReader bool) {
	if tick > s.lastTick+maxStreakGap {
		s.firstTick = tick
	}
	if s.lastTick = tick; mayHaveReader {
		s.lastLargeBodyIndex = index
	}
}

// mayHaveWaitingReader reports whether a follower may have to serve the body of a leader's entry at once.
func (g *group) mayHaveWaitingReader(entry raftlog.Entry) bool {
	bodyBytes, command := entry.SplitData()
	isUpload := g.host.config.IsUpload
	return bodyBytes > maxUrgentBytes && (isUpload == nil || !isUpload(command))
}

// omitCommit reports whether an append without entries only has a new commit index, which the next append or heartbeat
// of a busy shard will carry. Such appends and their responses are half of a shard's messages. A follower needs the
// index at once only to serve large bodies other than uploads. An append to a follower that has not been sent all committed entries is a probe, which no other append follows.
func (g *group) omitCommit(to uint64, sent *peerprotocol.RaftMessage) bool {
	previous, streak := g.reportedIndexes[to], &g.streak
	isOmitted := sent.Type == raftpb.MsgApp && g.id != fleet.ControlGroup && previous.Term == sent.Term && sent.Commit > previous.Index && sent.Index >= sent.Commit &&
		previous.Index >= streak.lastLargeBodyIndex && streak.lastTick >= max(streak.firstTick+minStreakTicks, g.host.tickCount-maxStreakGap)
	if isOmitted {
		g.reportedIndexes[to] = raftlog.Position{Term: sent.Term, Index: sent.Commit}
	}
	return isOmitted
}

// isDeferrable records a message without entries. It reports true for a repeated acknowledgement,
// and for a commit index that covers no new body: a shard's followers serve only body reads.
func (g *group) isDeferrable(to uint64, sent *peerprotocol.RaftMessage) bool {
	previous := g.reportedIndexes[to]
	switch {
	case sent.Type == raftpb.MsgAppResp && !sent.IsRejected:
		g.reportedIndexes[to] = raftlog.Position{Term: sent.Term, Index: sent.Index}
		return g.reportedIndexes[to] == previous
	case sent.Type == raftpb.MsgApp:
		g.reportedIndexes[to] = raftlog.Position{Term: sent.Term, Index: sent.Commit}
		return g.id != fleet.ControlGroup && previous.Term == sent.Term && previous.Index >= g.lastBodyIndex
	default:
		return false
	}
}

// advanceQueue moves a queue's first append to an envelope, if its bodies are in memory and the window allows.
// A small append that must follow a bulk one needs the window too. Otherwise busy groups would keep it full, and no large append would leave.
func (h *Host) advanceQueue(remote *peer, queue *appendQueue) bool {
	if len(queue.messages) == 0 || queue.isLoading {
		return false
	}
	next := queue.messages[0]
	g := h.groups[next.Group]
	if g != nil && g.isMessageCurrent(remote.id, next) {
		if next.Raft != nil {
			g.omitBodies(remote, next)
		}
		isUrgent := next.CountBytes() <= maxUrgentBytes && queue.bulkMark <= remote.ackedBytes
		if next.Raft != nil && g.isAppendWithheld(remote.id, next.Raft) || !isUrgent && remote.sentBytes-remote.ackedBytes >= remote.getWindowBytes() {
			return false
		}
		if next.Bodies == nil && !isUrgent && next.Raft.Index >= g.storage.GetCommit() && next.Raft.CountBodyBytes() > 0 {
			queue.mergeAppends()
		}
		switch {
		case next.Bodies == nil && !g.attachBodies(remote, queue):
			return false
		case isUrgent:
			remote.urgent = append(remote.urgent, next)
		default:
			remote.addBulk(next)
			if queue.bulkMark = remote.sentBytes; next.Backfill != nil {
				remote.lastBackfillBytes = uint64(next.CountBytes())
			}
		}
	}
	queue.messages = slices.Delete(queue.messages, 0, 1)
	return true
}

// isMessageCurrent reports whether a peer still needs a message that has waited in an appendQueue.
func (g *group) isMessageCurrent(to uint64, queued *peerprotocol.Message) bool {
	switch {
	case queued.Backfill != nil:
		return g.backfill.answers[to] == queued
	case queued.Part != nil:
		return g.uploads[to] != nil && g.uploads[to].part == queued
	default:
		return g.node != nil && queued.Raft.Term == g.writtenVote.Term
	}
}

// attachBodies reports whether all bodies of the queue's first append were in memory. It starts to read the others.
func (g *group) attachBodies(remote *peer, queue *appendQueue) bool {
	next := queue.messages[0]
	next.Bodies = make([][]byte, len(next.Raft.Entries))
	var missing []uint64
	for index, entry := range next.Raft.Entries {
		if index < len(next.Raft.OmittedChecksums) {
			continue
		}
		if next.Bodies[index] = g.findUnstableBody(entry.Position); next.Bodies[index] == nil {
			next.Bodies[index] = g.host.cache.GetBody(g.storage.Bodies.GetLocation(entry.Position.Index))
		}
		if len(next.Bodies[index]) != entry.CountBodyBytes() {
			missing = append(missing, entry.Position.Index)
		}
	}
	if queue.isLoading = len(missing) > 0; !queue.isLoading {
		return true
	}
	g.readBodies(missing, func(bodies [][]byte) {
		for index, body := range bodies {
			next.Bodies[missing[index]-next.Raft.Index-1] = body
		}
		if queue.isLoading = false; bodies == nil {
			if queue.messages = nil; g.node != nil {
				g.node.ReportUnreachable(remote.id)
			}
		}
		g.scheduleFlush()
	})
	return false
}

// readBodies passes done all the bodies, or nil if one cannot be read.
func (g *group) readBodies(indexes []uint64, done func([][]byte)) {
	ReadBodies(g, indexes, func(bodies [][]byte, _ bool) {
		if slices.ContainsFunc(bodies, func(body []byte) bool { return body == nil }) {
			bodies = nil
		}
		done(bodies)
	})
}

// advanceQueues serves the control group first, and then the queue that sent bulk longest ago, so that a full window starves none.
// Before them come the groups that have no other follower. Backfill gets its share first, and what the others leave.
func (h *Host) advanceQueues(remote *peer) {
	slices.SortFunc(remote.waitingQueues, func(a, b *appendQueue) int {
		return cmp.Or(cmp.Compare(min(a.group, 1), min(b.group, 1)), cmp.Compare(a.bulkMark, b.bulkMark), cmp.Compare(a.group, b.group))
	})
	if remote.isBackfillDue() {
		h.advanceQueue(remote, &remote.backfills)
	}
	unblocked := append(make([]*appendQueue, 0, 32), remote.waitingQueues...)
	for _, queue := range unblocked {
		for g := h.groups[queue.group]; g != nil && g.dependsOn(remote) && h.advanceQueue(remote, queue); {
			continue
		}
	}
	for len(unblocked) > 0 {
		unblocked = slices.DeleteFunc(unblocked, func(queue *appendQueue) bool { return !h.advanceQueue(remote, queue) })
	}
	remote.waitingQueues = slices.DeleteFunc(remote.waitingQueues, func(queue *appendQueue) bool {
		queue.isListed = len(queue.messages) > 0
		return !queue.isListed
	})
	for h.advanceQueue(remote, &remote.backfills) {
		continue
	}
	remote.hasAppends = len(remote.waitingQueues) > 0 || len(remote.backfills.messages) > 0
}

func (h *Host) flushPeer(remote *peer) {
	if remote.hasAppends {
		h.advanceQueues(remote)
	}
	isAcking := remote.needsAck && h.log.CountPendingBytes() < maxLogBacklogBytes
	isUrgentDue := slices.ContainsFunc(remote.urgent, func(next *peerprotocol.Message) bool { return !next.IsDeferrable || remote.isTickDue }) ||
		isAcking && (remote.isTickDue || remote.receivedBytes-remote.reportedBytes >= peerWindowBytes/4)
	isUrgentDue = isUrgentDue || h.isReportUrgent(remote.sentDisk, h.getDisk(h.id))
	isBulkDue := len(remote.bulk) > 0 || remote.needsProbe
	if isAcking && (isUrgentDue || isBulkDue) {
		remote.reportedBytes, remote.needsAck = remote.receivedBytes, false
	}
	if isUrgentDue {
		h.sendEnvelope(remote, transport.ClassUrgent, remote.urgent, 0)
		clear(remote.urgent)
		remote.urgent = remote.urgent[:0]
	}
	if isBulkDue {
		h.sendEnvelope(remote, transport.ClassBulk, remote.bulk, remote.sentBytes)
	}
	remote.bulk, remote.needsProbe, remote.isTickDue = nil, false, false
}

func (h *Host) sendEnvelope(remote *peer, class transport.Class, messages []*peerprotocol.Message, sentBytes uint64) {
	parts := [][]byte{nil}
	for _, next := range messages {
		for _, body := range next.Bodies {
			next.BodyLengths, parts = append(next.BodyLengths, uint32(len(body))), append(parts, body)
		}
	}
	remote.sentDisk = h.getDisk(h.id)
	parts[0] = peerprotocol.EncodeEnvelope(&peerprotocol.Envelope{
		Disk: remote.sentDisk, Incarnation: h.incarnation, SentBytes: sentBytes, AckedBytes: remote.reportedBytes, AckedIncarnation: remote.incarnation, Messages: messages,
	})
	h.config.Network.Send(remote.name, transport.ProtocolReplication, class, parts...)
}

func (h *Host) receiveEnvelope(from transport.Peer, data []byte) {
	if from.Role != fleet.RoleGateway {
		h.DroppedMessageCount++
		return
	}
	received, isValid := peerprotocol.DecodeEnvelope(data)
	if !isValid {
		h.DroppedMessageCount++
		return
	}
	remote := h.addPeer(from.Name)
	if remote.incarnation != received.Incarnation {
		remote.incarnation, remote.receivedBytes, remote.reportedBytes = received.Incarnation, 0, 0
		remote.crashedAtTick = 0
		clear(remote.completeGroups)
	}
	isUrgent := h.isReportUrgent(remote.disk, received.Disk)
	if remote.disk = received.Disk; !remote.disk.IsStalled {
		remote.writingAtTick = h.tickCount
	}
	if isUrgent {
		h.publishProgress()
	}
	remote.receivedBytes, remote.needsAck = max(remote.receivedBytes, received.SentBytes), remote.needsAck || received.SentBytes > 0
	if received.AckedIncarnation == h.incarnation {
		remote.ackedBytes = min(max(remote.ackedBytes, received.AckedBytes), remote.sentBytes)
	}
	for _, next := range received.Messages {
		if next.Query != nil {
			h.answerQuery(remote, next)
		} else if g := h.groups[next.Group]; g != nil {
			g.hasInput = true
			g.receiveMessage(remote.id, next)
		} else if next.Repair != nil {
			h.answerRepairWithoutReplica(remote, next)
		}
	}
	h.scheduleFlush()
}

func (g *group) receiveMessage(from uint64, received *peerprotocol.Message) {
	switch input := received.Raft; {
	case received.Answer != nil:
		g.handleAnswer(from, received.Answer)
	case received.Repair != nil:
		g.handleRepair(from, received.Repair, received.Bodies)
	case received.Backfill != nil:
		g.handleBackfill(from, received.Backfill, received.Bodies)
	case received.Relay != nil:
		g.handleRelay(from, received.Relay, received.Bodies)
	case g.node == nil:
	case received.Manifest != nil:
		g.handleManifest(from, received.Manifest)
	case received.Pull != nil:
		g.handlePull(from, received.Pull)
	case received.Part != nil:
		g.handlePart(received.Part, received.Bodies)
	case input != nil && g.admitTerm(from, input) && g.admitRaftMessage(from, input):
		remote := g.host.peers[from]
		remote.completeGroups[g.id] = input.IsComplete
		if g.markHeard(from); input.Type == raftpb.MsgHeartbeat {
			g.maintenance.leaderBaseIndex, g.maintenance.isBlocked = input.Index, input.IsBlocked
		} else if input.Type == raftpb.MsgHeartbeatResp {
			g.refusesLeadership[from] = input.RefusesLeadership
			// Raft would answer with an empty append, to find a lost one. That is needless while acknowledgements arrive.
			if queue := remote.appends[g.id]; queue != nil && g.host.tickCount < queue.ackExpiryTick && input.Term == g.leadingTerm {
				return
			}
		} else if queue := remote.appends[g.id]; queue != nil && input.Type == raftpb.MsgAppResp && !input.IsRejected && input.Index > queue.ackedIndex {
			queue.ackedIndex, queue.ackExpiryTick = input.Index, g.host.tickCount+heartbeatTicks
		}
		g.stepRaft(from, input, received.Bodies)
	}
}

func (g *group) stepRaft(from uint64, input *peerprotocol.RaftMessage, bodies [][]byte) {
	converted := &raftpb.Message{
		Type: &input.Type, From: &from, To: &g.host.id, Term: &input.Term, LogTerm: &input.LogTerm, Index: &input.Index,
		Commit: &input.Commit, RejectHint: &input.RejectHint, Reject: &input.IsRejected, Context: input.Context,
	}
	for index, entry := range input.Entries {
		if converted.Entries = append(converted.Entries, entry.ToRaft()); index < len(input.OmittedChecksums) {
			g.omittedChecksums[entry.Position] = input.OmittedChecksums[index]
		} else {
			g.arrived[entry.Position] = bodies[index]
		}
	}
	_ = g.node.Step(converted) // fails only for a response from a node that is not a member
}
