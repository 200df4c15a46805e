package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// A body that cannot be read is replaced by a peer's copy. The replica keeps
// its vote and its other bodies, so damage on several disks loses nothing
// unless it hits every copy of one body. A read can also fail for lack of file
// descriptors or memory, so each request to the peers is accompanied by another local read.

const (
	repairRetryTicks = 10
	// A reader fails after this many ticks. The repair goes on.
	repairTimeoutTicks = 40
	// repairWindowBytes bounds what a group has requested for bodies that nobody is reading.
	repairWindowBytes = 1 << 20
)

// ErrBodyLost is an ErrBodyUnavailable for which every member has reported a damaged copy, or none.
var ErrBodyLost = fmt.Errorf("%w: it is damaged on every replica", ErrBodyUnavailable)

type repairKey struct{ peer, index uint64 }

type damagedBody struct {
	location wal.Location
	// ageTicks counts from the first request of an attempt, and is 0 between attempts.
	ageTicks             int
	readers              []func([]byte, error)
	isWriting, isReading bool
	// isCorrupt is the result of the last local read. isLost says that every member had that result in the last attempt.
	isCorrupt, isLost bool
	// damagedPeers lists the members that have reported a damaged copy, or none, during this attempt.
	damagedPeers []uint64
}

func (d *damagedBody) finishReads(body []byte, err error) {
	readers := d.readers
	d.readers = nil
	for _, done := range readers {
		done(body, err)
	}
}

func (g *group) hasPeers() bool { return len(g.storage.Members.ListAll()) > 1 }

// isPermanentDamage reports whether a read's error counts towards ErrBodyLost, which makes the reader discard the body.
// An I/O error may end, so it does not count.
func isPermanentDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, wal.ErrUnreadable)
}

// lacksEntry reports whether this member has received the entry at index neither in its log nor in a snapshot.
func (g *group) lacksEntry(index uint64) bool {
	return index > g.storage.GetLast().Index
}

// checkStoredBodies runs at start, and blocks. It finds the bodies of missing and
// truncated segments. It also cuts the log at a damaged entry that is not known to be
// committed, which no peer may have; recovery then treats the disk as an old one.
func (g *group) checkStoredBodies() {
	stored := g.storage
	if !g.hasPeers() {
		return
	}
	for index := stored.GetCommit() + 1; index <= stored.GetLast().Index; index++ {
		if location := stored.Bodies.GetLocation(index); location.Length > 0 {
			if _, err := wal.ReadBody(g.host.config.FS, location); errors.Is(err, wal.ErrCorrupt) {
				g.host.config.Logger.Error("cutting the log at a damaged payload", "group", g.id, "index", index, "error", err)
				stored.TruncateLog(index)
			}
		}
	}
	for index, location := range stored.Bodies.IterateLocations() {
		if !bodystore.IsMissing(location) && !g.host.log.ContainsLocation(location) {
			g.damaged[index] = &damagedBody{location: location, isCorrupt: true}
		}
	}
	if len(g.damaged) > 0 {
		g.host.config.Logger.Error("segments are missing or truncated", "group", g.id, "payload_count", len(g.damaged))
	}
}

// repairBody passes done a peer's copy of a body that cannot be read here. cause is the error of the read, or nil if none was tried.
func (g *group) repairBody(index uint64, cause error, done func([]byte, error)) {
	isCorrupt := isPermanentDamage(cause)
	if !g.hasPeers() {
		err := ErrBodyUnavailable
		if isCorrupt {
			err = ErrBodyLost
		}
		g.host.config.Loop.Post(func() { done(nil, err) })
		return
	}
	if g.damaged[index] == nil {
		g.damaged[index] = &damagedBody{isCorrupt: isCorrupt}
	}
	damaged := g.damaged[index]
	if damaged.location, damaged.readers = g.storage.Bodies.GetLocation(index), append(damaged.readers, done); damaged.ageTicks == 0 {
		damaged.ageTicks = 1
		g.requestRepair(index)
	}
}

func (g *group) requestRepair(index uint64) {
	for _, id := range g.listPossibleHolders() {
		g.sendMessage(id, &peerprotocol.Message{Repair: &peerprotocol.Repair{Index: index, PlacementEpoch: g.host.placements[g.id].Epoch}})
	}
}

// listPossibleHolders includes the placement, because this replica may not have applied a move.
func (g *group) listPossibleHolders() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.storage.Members.ListAll(), g.listPlacedIDs()))))
}

// answerRepairWithoutReplica reports no copy, as a member does that lost its disk while the group was moving away from it.
// It ignores an asker with an earlier placement, which does not know where the copy has gone.
func (h *Host) answerRepairWithoutReplica(from *peer, request *peerprotocol.Message) {
	if epoch := h.placements[request.Group].Epoch; !request.Repair.IsAnswer && epoch > 0 && request.Repair.PlacementEpoch >= epoch {
		from.urgent = append(from.urgent, &peerprotocol.Message{Group: request.Group, Repair: &peerprotocol.Repair{Index: request.Repair.Index, IsAnswer: true}})
	}
}

// retryLocalRead ends the repair of a body that has become readable.
func (g *group) retryLocalRead(index uint64, damaged *damagedBody) {
	if damaged.isReading {
		return
	}
	damaged.isReading = true
	location := damaged.location
	g.host.reads.AddRead(location, func(body []byte, err error) {
		if damaged.isReading = false; g.damaged[index] != damaged || damaged.location != location {
			return
		}
		if damaged.isCorrupt = isPermanentDamage(err); err == nil {
			delete(g.damaged, index)
			damaged.finishReads(body, nil)
		}
	})
}

func (g *group) tickRepairs() {
	if len(g.repairAnswers) == 0 && len(g.damaged) == 0 {
		return
	}
	maps.DeleteFunc(g.repairAnswers, func(key repairKey, sent *peerprotocol.Message) bool {
		return sent.Bodies != nil && !g.host.peers[key.peer].isInTransit(sent)
	})
	windowBytes, indexes := repairWindowBytes, slices.Sorted(maps.Keys(g.damaged))
	for _, index := range indexes {
		damaged := g.damaged[index]
		switch {
		case g.isDropped || g.storage.Bodies.GetLocation(index) != damaged.location:
			delete(g.damaged, index)
			for _, done := range damaged.readers {
				g.ReadBody(index, done)
			}
			damaged.readers = nil
		case damaged.isWriting || damaged.ageTicks == 0:
		case damaged.ageTicks >= repairTimeoutTicks:
			// The peers may have freed it. A lagging member then needs a snapshot instead of the entry.
			if index > g.storage.Base.Index {
				g.storage.TrimLog(index)
			}
			err := ErrBodyUnavailable
			if damaged.isLost = g.isDamagedOnAllMembers(damaged); damaged.isLost {
				err = ErrBodyLost
			}
			damaged.ageTicks, damaged.damagedPeers = 0, nil
			damaged.finishReads(nil, err)
		default:
			g.advanceRepair(index, damaged)
		}
		// No copy is on its way once every member has reported none. A lost body counts, which limits the rate of its retries.
		if damaged.isWriting || damaged.ageTicks > 0 && (damaged.isLost || !g.isDamagedOnAllMembers(damaged)) {
			windowBytes -= int(damaged.location.Length)
		}
	}
	// The bodies take turns, so that those without a copy do not keep the others from an attempt.
	position, _ := slices.BinarySearch(indexes, g.nextRepairIndex)
	for _, index := range slices.Concat(indexes[position:], indexes[:position]) {
		if damaged := g.damaged[index]; windowBytes > 0 && damaged != nil && !damaged.isWriting && damaged.ageTicks == 0 {
			g.advanceRepair(index, damaged)
			windowBytes, g.nextRepairIndex = windowBytes-int(damaged.location.Length), index+1
		}
	}
}

func (g *group) advanceRepair(index uint64, damaged *damagedBody) {
	if damaged.ageTicks%repairRetryTicks == 0 {
		g.requestRepair(index)
		g.retryLocalRead(index, damaged)
	}
	damaged.ageTicks++
}

func (g *group) isDamagedOnAllMembers(damaged *damagedBody) bool {
	return damaged.isCorrupt && !slices.ContainsFunc(g.listPossibleHolders(), func(id uint64) bool { return id != g.host.id && !slices.Contains(damaged.damagedPeers, id) })
}

// sendRepairCopy ignores a repeated request while the answer is on its way, because more copies would delay it.
func (g *group) sendRepairCopy(to, index uint64) {
	key, reply := repairKey{to, index}, &peerprotocol.Message{Repair: &peerprotocol.Repair{Index: index, IsAnswer: true}}
	if g.repairAnswers[key] != nil {
		return
	}
	g.repairAnswers[key] = reply
	g.ReadBody(index, func(body []byte, err error) {
		if err != nil {
			delete(g.repairAnswers, key)
			return
		}
		reply.Bodies = [][]byte{body}
		g.sendMessage(to, reply)
	})
}

func (g *group) handleRepair(from uint64, request *peerprotocol.Repair, bodies [][]byte) {
	index, damaged := request.Index, g.damaged[request.Index]
	switch {
	case !request.IsAnswer && damaged == nil && !g.lacksEntry(index):
		g.sendRepairCopy(from, index)
	case !request.IsAnswer && (damaged == nil || !damaged.isWriting && damaged.isCorrupt):
		g.sendMessage(from, &peerprotocol.Message{Repair: &peerprotocol.Repair{Index: index, IsAnswer: true}})
	case request.IsAnswer && damaged != nil && len(bodies) == 0:
		damaged.damagedPeers = append(damaged.damagedPeers, from)
	case request.IsAnswer && damaged != nil && !damaged.isWriting && len(bodies) == 1 && damaged.location.Matches(bodies[0]):
		g.storeRepairCopy(index, damaged, bodies[0])
	}
}

// storeRepairCopy leaves a missing body to backfill.go while the disk is full, because reads could otherwise copy the whole backlog.
func (g *group) storeRepairCopy(index uint64, damaged *damagedBody, body []byte) {
	source := damaged.location
	setLocation := func(target wal.Location) {
		if damaged.isWriting = false; g.storage.Bodies.GetLocation(index) == source {
			g.storage.Bodies.SetLocation(index, target)
			if g.damaged[index] == damaged {
				delete(g.damaged, index)
			}
			damaged.finishReads(body, nil)
		}
	}
	if damaged.isWriting = true; bodystore.IsMissing(source) && !g.host.mayStoreBodies(false) {
		setLocation(source)
	} else {
		g.writeRecord(record{Repaired: index}, body, setLocation)
	}
}
