package replication

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

const (
	heartbeatTicks = 2
	// A leader that hears no quorum for one to two times this many ticks steps down.
	checkQuorumTicks = 20
	maxInflightCount = 256
	// The high bits of a Raft term are the fence's epoch, which an override raises.
	epochShift = 32
)

// group is this node's replica of one Raft group.
type group struct {
	host    *Host
	id      fleet.GroupID
	storage *raftlog.Storage
	runner  *machineRunner
	// node is nil while the replica recovers.
	node      *raft.RawNode
	isDropped bool

	// arrived holds bodies until Raft has their entries written, and unstable until those are durable.
	arrived  map[raftlog.Position][]byte
	unstable map[raftlog.Position]*unstableEntry
	// omittedChecksums is as arrived, for the entries that came without their bodies.
	omittedChecksums map[raftlog.Position]uint32
	damaged          map[uint64]*damagedBody
	// nextRepairIndex is the lowest key of damaged whose turn is next.
	nextRepairIndex uint64
	// writtenVote and writtenLast include the writes that are not yet durable.
	writtenVote raftlog.Vote
	writtenLast raftlog.Position
	lastWrite   *pendingWrite
	// reportedIndexes has, for each peer, the last commit index or acknowledgement sent to it.
	reportedIndexes map[uint64]raftlog.Position
	lastBodyIndex   uint64
	streak          writeStreak

	// leadingTerm is not 0 between StartLeading and StopLeading.
	leadingTerm uint64
	// refusesLeadership has RefusesLeadership of each member's last heartbeat response.
	refusesLeadership map[uint64]bool
	// proposals ends with the unsentCount that Raft has not seen yet.
	proposals   []proposal
	unsentCount int

	recovery    recoveryState
	election    electionState
	maintenance maintenanceState
	lag         lagState
	uploads     map[uint64]*upload
	download    *download
	backfill    backfillState
	// repairAnswers has the copies for peers that are being read, or may be in transit.
	repairAnswers map[repairKey]*peerprotocol.Message
	// witnessed is the content of the group's slot in Config.Witness.
	witnessed witnessSlot
	// counter is nil except after OpenCounter.
	counter *Counter
	// hasInput makes the next flush visit the group.
	hasInput bool
}

type proposal struct {
	data, body []byte
	done       func(any, error)
	isCounted  bool
}

// unstableEntry belongs to the latest write of an entry. Raft can replace and restore an entry whose first write is pending.
type unstableEntry struct {
	entry  raftlog.Entry
	record record
	body   []byte
}

// pendingWrite holds the messages that may be sent once a write is durable.
type pendingWrite struct {
	responses []*raftpb.Message
	callbacks []func()
}

func (h *Host) addGroup(id fleet.GroupID, stored *raftlog.Storage) *group {
	g := &group{
		host: h, id: id, storage: stored, uploads: map[uint64]*upload{}, reportedIndexes: map[uint64]raftlog.Position{},
		unstable: map[raftlog.Position]*unstableEntry{}, arrived: map[raftlog.Position][]byte{}, damaged: map[uint64]*damagedBody{},
		recovery: recoveryState{nonce: h.config.Random.Uint64(), answers: map[uint64]*peerprotocol.Answer{}},
		lag:      lagState{followers: map[uint64]int64{}}, refusesLeadership: map[uint64]bool{}, repairAnswers: map[repairKey]*peerprotocol.Message{},
		omittedChecksums: map[raftlog.Position]uint32{}, backfill: backfillState{answers: map[uint64]*peerprotocol.Message{}},
		witnessed: h.readWitnessSlot(int64(id) * slotIndexStep),
	}
	g.runner, h.groups[id], h.sortedGroups = startMachineRunner(g), g, nil
	return g
}

func (g *group) startRaft() {
	g.writtenVote, g.writtenLast = g.storage.Vote, g.storage.GetLast()
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.host.id, Storage: g.storage, Applied: g.storage.GetAppliedIndex(),
		ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: 16 * maxMessageBytes, MaxInflightMsgs: maxInflightCount,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		g.Halt(err)
		return
	}
	g.node = node
	if g.updateWitness(); len(g.storage.Members.Voters) == 1 {
		g.startCampaign()
	}
	g.suspectLeader()
}

// deleteReplica requires that no write is pending. A checkpoint omits the replica from now on, so its entries could not be replayed.
func (g *group) deleteReplica() {
	g.stopLeading()
	g.writeRecord(record{IsDropped: true}, nil, func(wal.Location) {})
	g.isDropped, g.node = true, nil
	g.updateWitness()
	g.tickRepairs()
	delete(g.host.groups, g.id)
	g.host.sortedGroups = nil
	g.runner.restoreState(nil)
}

// Halt is as in Group, and may be called from any loop.
func (g *group) Halt(err error) {
	if !g.host.isHalted.Swap(true) {
		g.host.config.OnFatal(fmt.Errorf("group %d: %w", g.id, err))
	}
}

func newProposal(command, body []byte, done func(any, error)) proposal {
	if done == nil {
		done = func(any, error) {}
	}
	data := append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+len(command)), uint64(len(body))), command...)
	return proposal{data: data, body: body, done: done}
}

// submitProposals runs when Raft has nothing else to write, so the new entries follow writtenLast.
// During a transfer of leadership Raft refuses them, and they wait.
func (g *group) submitProposals() bool {
	if g.unsentCount == 0 || g.node.BasicStatus().LeadTransferee != 0 {
		return false
	}
	unsent := g.proposals[len(g.proposals)-g.unsentCount:]
	request := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.host.id)}
	for index := range unsent {
		request.Entries = append(request.Entries, &raftpb.Entry{Data: unsent[index].data})
	}
	if g.node.Step(request) != nil {
		return false
	}
	for index := range unsent {
		at := raftlog.Position{Term: g.leadingTerm, Index: g.writtenLast.Index + 1 + uint64(index)}
		if g.arrived[at] = unsent[index].body; unsent[index].isCounted {
			g.counter.uncoveredIndexes = append(g.counter.uncoveredIndexes, at.Index)
		}
		unsent[index].data, unsent[index].body = nil, nil
	}
	g.unsentCount = 0
	return true
}

func (g *group) processReady() {
	for g.node != nil && !g.host.isHalted.Load() {
		if g.updateLeadership(); !g.node.HasReady() && !g.submitProposals() {
			break
		}
		var committed *raftpb.Message
		for _, output := range g.node.Ready().Messages {
			switch output.GetTo() {
			case raft.LocalAppendThread:
				g.writeEntries(output)
			case raft.LocalApplyThread:
				committed = output
			default:
				g.sendRaftMessage(output)
			}
		}
		// Applying comes last, so that a snapshot sent above has the state that Raft was told of.
		for _, entry := range committed.GetEntries() {
			if g.applyEntry(raftlog.ConvertEntry(entry)); g.host.isHalted.Load() {
				return
			}
		}
		if g.deliverResponses(committed.GetResponses()); committed != nil {
			g.saveCommitForPreview()
		}
	}
	clear(g.omittedChecksums)
	if clear(g.arrived); g.host.config.Network == nil {
		g.storage.TrimLog(g.storage.GetAppliedIndex())
	}
	g.updateLag()
}

func (g *group) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == g.host.id {
			_ = g.node.Step(response) // fails only if this node has left the group
		} else {
			g.sendRaftMessage(response)
		}
	}
}

func (g *group) writeEntries(request *raftpb.Message) {
	commit := g.node.BasicStatus().GetCommit()
	if next := (raftlog.Vote{Term: request.GetTerm(), Candidate: request.GetVote()}); next.Term != 0 && next != g.writtenVote {
		g.writtenVote = next
		g.writeInOrder(record{Vote: &next}, nil, func(wal.Location) { g.storage.Vote = next })
	}
	if request.GetSnapshot() != nil {
		g.installDownload()
	}
	for _, raftEntry := range request.GetEntries() {
		entry := raftlog.ConvertEntry(raftEntry)
		body := g.findUnstableBody(entry.Position)
		unstable := &unstableEntry{entry: entry, body: body}
		unstable.record = record{Entry: &unstable.entry, Commit: min(commit, entry.Position.Index)}
		if len(body) != entry.CountBodyBytes() {
			checksum, isOmitted := g.omittedChecksums[entry.Position]
			if unstable.record.OmittedChecksum = checksum; !isOmitted || commit < entry.Position.Index {
				panic(fmt.Sprintf("group %d: entry %v has %d payload bytes, expected %d", g.id, entry.Position, len(body), entry.CountBodyBytes()))
			}
		}
		g.unstable[entry.Position], g.writtenLast = unstable, entry.Position
		if g.streak.addEntry(g.host.tickCount, entry.Position.Index, g.mayHaveWaitingReader(entry)); len(body) > 0 {
			g.lastBodyIndex = entry.Position.Index
		}
		g.writeInOrder(unstable.record, body, func(location wal.Location) { g.finishEntry(unstable, location) })
	}
	switch responses := request.GetResponses(); {
	case len(responses) == 0: // as for a new commit index
	case g.lastWrite == nil:
		g.host.config.Loop.Post(func() { g.finishWrite(responses) })
	case g.lastWrite.responses == nil:
		g.lastWrite.responses = slices.Clip(responses)
	default:
		g.lastWrite.responses = append(g.lastWrite.responses, responses...)
	}
}

func (g *group) finishEntry(written *unstableEntry, location wal.Location) {
	position := written.entry.Position
	if !g.storage.AppendEntry(written.entry, written.record.locateBody(location)) {
		panic(fmt.Sprintf("group %d: entry %v does not continue the log at %v", g.id, position, g.storage.GetLast()))
	}
	if g.unstable[position] == written {
		delete(g.unstable, position)
	}
	if len(written.body) > 0 {
		g.host.cache.AddBody(location, written.body, g.leadingTerm != 0)
	}
}

func (g *group) findUnstableBody(at raftlog.Position) []byte {
	if unstable := g.unstable[at]; unstable != nil {
		return unstable.body
	}
	return g.arrived[at]
}

func (g *group) writeInOrder(next record, body []byte, done func(wal.Location)) {
	write, commit := &pendingWrite{}, next.Commit
	g.lastWrite = write
	g.writeRecord(next, body, func(location wal.Location) {
		g.storage.Commit = max(g.storage.Commit, commit)
		if done(location); g.lastWrite == write {
			g.lastWrite = nil
		}
		g.finishWrite(write.responses)
		for _, callback := range write.callbacks {
			callback()
		}
	})
}

func (g *group) finishWrite(responses []*raftpb.Message) {
	if g.node != nil && len(responses) > 0 && g.updateWitness() && (g.counter == nil || !g.counter.holdResponses(responses)) {
		g.deliverResponses(responses)
		g.scheduleFlush()
	}
}

func (g *group) applyEntry(entry raftlog.Entry) {
	g.storage.SetAppliedIndex(entry.Position.Index)
	if entry.Type == raftpb.EntryConfChange {
		change := entry.DecodeChange()
		g.node.ApplyConfChange(change)
		if index := entry.Position.Index; g.storage.Commit < index {
			g.writeInOrder(record{Commit: index}, nil, func(wal.Location) {})
		}
		g.storage.Members = g.storage.Members.ApplyChange(change)
		g.maintenance.isChanging, g.maintenance.changeIndex = false, entry.Position.Index
		g.host.config.Logger.Info("membership changed", "group", g.id, "voters", g.host.listNames(g.storage.Members.Voters),
			"learners", g.host.listNames(g.storage.Members.Learners))
		return
	}
	if len(entry.Data) == 0 {
		return
	}
	bodyBytes, command := entry.SplitData()
	g.lag.addBody(entry.Position.Index, bodyBytes, g.host.tickCount)
	var done func(any, error)
	if entry.Position.Term == g.leadingTerm {
		done = g.proposals[0].done
		g.proposals[0], g.proposals = proposal{}, g.proposals[1:]
	}
	g.runner.applyEntry(Entry{Index: entry.Position.Index, Command: command, BodyBytes: bodyBytes}, done)
}

func (g *group) updateLeadership() {
	status := g.node.BasicStatus()
	term, isLeader := status.GetTerm(), status.RaftState == raft.StateLeader
	if !isLeader || term != g.leadingTerm {
		g.stopLeading()
	}
	if isLeader && g.leadingTerm == 0 && g.storage.GetPosition(g.storage.GetAppliedIndex()).Term == term {
		g.leadingTerm, g.maintenance = term, maintenanceState{trimIndex: g.maintenance.trimIndex, heardAtTick: g.maintenance.heardAtTick, changeIndex: g.storage.GetAppliedIndex()}
		g.host.config.Logger.Info("leading", "group", g.id, "term", term)
		g.runner.startLeading(term)
	}
}

func (g *group) stopLeading() {
	if g.leadingTerm == 0 {
		return
	}
	failed := g.proposals
	g.leadingTerm, g.proposals, g.unsentCount = 0, nil, 0
	for member := range g.lag.followers {
		g.removeFollowerLag(member)
	}
	g.runner.stopLeading(failed)
}
