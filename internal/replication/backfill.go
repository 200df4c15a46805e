package replication

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// A replica that is behind receives snapshots and committed entries without their bodies (lag.go), so its group
// can commit with it at once. It then copies the missing bodies from its peers, oldest first and one batch at a
// time, except those that have been freed meanwhile. Until it has all, it is not complete, and repair.go serves its reads.
//
// An entry commits only with replicas that have its body, so a majority had each omitted one.

const (
	backfillBatchBytes = 1 << 20
	maxBackfillCount   = 256
	backfillRetryTicks = 20
	// After this many ticks without an answer, the next member is asked.
	backfillTimeoutTicks = 50
	// Backfill gets one in this many bytes of a contended path.
	backfillShareDivisor = 3
)

type backfillState struct {
	// indexes is the batch that was requested from source, or nil.
	indexes                   []uint64
	source                    uint64
	silentTicks, pendingCount int
	// failedSources have had no body of the latest batches, or were silent. isLacked says that one of them has answered.
	failedSources []uint64
	isLacked      bool
	// answers has, for each peer, the batch that is being read or may be in transit.
	answers map[uint64]*peerprotocol.Message
}

func (g *group) tickBackfill() {
	state := &g.backfill
	for id, sent := range state.answers {
		if sent.Bodies != nil && !g.host.peers[id].isInTransit(sent) {
			delete(state.answers, id)
		}
	}
	if state.indexes == nil {
		g.requestBackfill()
	} else if state.silentTicks++; state.silentTicks >= backfillTimeoutTicks {
		g.changeBackfillSource()
	} else if state.silentTicks%backfillRetryTicks == 0 {
		g.sendMessage(state.source, &peerprotocol.Message{Backfill: &peerprotocol.Backfill{Indexes: state.indexes}})
	}
}

// listBackfillSources returns the members that have not failed, with the last known leader first.
func (g *group) listBackfillSources() []uint64 {
	members := g.storage.Members.ListAll()
	if slices.Contains(members, g.election.lastLeader) {
		members = slices.Insert(members, 0, g.election.lastLeader)
	}
	return slices.DeleteFunc(members, func(id uint64) bool { return id == g.host.id || slices.Contains(g.backfill.failedSources, id) })
}

func (g *group) requestBackfill() {
	state, host, bodies := &g.backfill, g.host, g.storage.Bodies
	if !bodies.HasMissing() {
		state.failedSources, state.isLacked = nil, false
		return
	}
	sources := g.listBackfillSources()
	if len(sources) == 0 {
		state.failedSources = nil
	}
	if len(sources) == 0 || state.pendingCount > 0 || !host.mayStoreBodies(false) || host.log.GetStallTime() >= maxDiskStall {
		return
	}
	remainingBytes := int64(min(backfillBatchBytes, host.getDisk(host.id).FreeBytes/fullSegmentCount))
	for index := range bodies.IterateMissing() {
		state.indexes, remainingBytes = append(state.indexes, index), remainingBytes-int64(bodies.GetLocation(index).Length)
		if remainingBytes <= 0 || len(state.indexes) == maxBackfillCount {
			break
		}
	}
	state.source, state.silentTicks = sources[0], 0
	g.sendMessage(state.source, &peerprotocol.Message{Backfill: &peerprotocol.Backfill{Indexes: state.indexes}})
}

// changeBackfillSource leaves a batch that no member has sent to repair.go, which finds out whether it is lost.
func (g *group) changeBackfillSource() {
	state, bodies := &g.backfill, g.storage.Bodies
	if state.failedSources = append(state.failedSources, state.source); len(g.listBackfillSources()) == 0 {
		for _, index := range state.indexes {
			if state.isLacked && bodies.ExcludeFromMissing(index) && g.damaged[index] == nil {
				g.damaged[index] = &damagedBody{location: bodies.GetLocation(index), isCorrupt: true}
			}
		}
		state.failedSources, state.isLacked = nil, false
	}
	state.indexes = nil
}

func (g *group) handleBackfill(from uint64, received *peerprotocol.Backfill, bodies [][]byte) {
	switch state := &g.backfill; {
	case len(received.Indexes) == 0 || len(received.Indexes) > maxBackfillCount:
		g.host.DroppedMessageCount++
	case !received.IsAnswer:
		g.answerBackfill(from, received.Indexes)
	case from != state.source || !slices.Equal(received.Indexes, state.indexes):
	case len(bodies) != len(state.indexes):
		state.silentTicks %= backfillRetryTicks // This must not postpone the next request, which replaces an answer that was lost.
	case !g.host.mayStoreBodies(false): // Other groups have taken the space since the request.
		state.indexes = nil
	default:
		g.storeBackfill(bodies)
	}
}

// answerBackfill sends each batch once, however long it waits for the peer's window.
func (g *group) answerBackfill(to uint64, indexes []uint64) {
	answers, reply := g.backfill.answers, &peerprotocol.Message{Backfill: &peerprotocol.Backfill{Indexes: indexes, IsAnswer: true}}
	if previous := answers[to]; previous != nil && slices.Equal(previous.Backfill.Indexes, indexes) {
		if previous.Bodies != nil || g.host.reads.GetStallTime() < maxDiskStall { // Otherwise the silence makes the peer ask another member.
			g.sendMessage(to, reply)
		}
		return
	}
	answers[to] = reply
	ReadBodies(localReader{g}, indexes, func(bodies [][]byte, _ bool) {
		reply.Bodies = bodies
		g.sendMessage(to, reply)
	})
}

// localReader fails at once for a body that only a peer could have.
type localReader struct{ *group }

// ReadBody implements BodyReader.
func (r localReader) ReadBody(index uint64, done func([]byte, error)) {
	if r.damaged[index] != nil || bodystore.IsMissing(r.storage.Bodies.GetLocation(index)) {
		r.host.config.Loop.Post(func() { done(nil, ErrBodyUnavailable) })
	} else {
		r.group.ReadBody(index, done)
	}
}

func (g *group) storeBackfill(bodies [][]byte) {
	state, hasLacked := &g.backfill, false
	for position, index := range state.indexes {
		switch source := g.storage.Bodies.GetLocation(index); {
		case !g.storage.Bodies.NeedsCopy(index):
		case !source.Matches(bodies[position]):
			hasLacked = true
		default:
			state.pendingCount++
			g.writeRecord(record{Repaired: index}, bodies[position], func(target wal.Location) {
				if g.storage.Bodies.GetLocation(index) == source {
					g.storage.Bodies.SetLocation(index, target)
				}
				if state.pendingCount--; state.pendingCount == 0 {
					g.requestBackfill()
				}
			})
		}
	}
	if hasLacked && state.pendingCount == 0 {
		state.isLacked = true
		g.changeBackfillSource()
	} else if state.indexes, state.isLacked = nil, false; state.pendingCount == 0 {
		g.requestBackfill()
	}
}

// isBackfillDue reports whether other traffic has had its share of the path since the last batch.
func (p *peer) isBackfillDue() bool {
	return p.sentBytes-p.backfills.bulkMark >= (backfillShareDivisor-1)*p.lastBackfillBytes
}
