// Package statemachine applies the commands of package custody to the replicated state of a shard: the streams and datagrams
// held for its spacecraft, their outcomes, the owners of devices, the records of jobs, and the index of blob stores.
//
// It is a deterministic state machine without I/O, the same on the ground and
// on board. It holds no body bytes, only the log indexes that do. Invariants:
//
//   - Bytes are named by stream and offset, so a repeated command adds nothing.
//   - The ground frees uplink bytes once they are delivered, unless they are retained; a spacecraft frees
//     downlink bytes once the ground has committed either them or the client's ACK.
//   - Nothing at or above a stream's send limit has been transmitted, and nothing at or
//     above its read limit has been given to the receiver, so an outcome that excludes
//     those bytes is true.
//   - A stream reaches exactly one outcome, and produces one event for it.
//   - One boot at a time may connect a stream on board (restart.go).
//
// A Machine is not safe for concurrent use, except that a snapshot is encoded
// concurrently with later commands (capture.go).
package statemachine

import (
	"time"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
)

// Machine is one replica of a shard. It is not safe for concurrent use.
type Machine struct {
	shard     fleet.GroupID
	isOnBoard bool
	queues    idmap.Map[fleet.SpacecraftID, Queue]
	devices   map[fleet.DeviceID]custody.DeviceOwner
	history   history
	records   recordtable.Table
	blobs     *blobtable.Table
	captures  []*streamCapture
	// outbox and datagramLockBoot, which is 0 while the datagrams are unlocked, are used on board.
	outbox           eventOutbox
	datagramLockBoot uint64

	// Derived from queues.
	connections map[fleet.DeviceID]map[fleet.StreamID]*custody.Stream
	// finished has the finished streams that are not archived, by FinishedAt.
	finished *btree.BTreeG[*custody.Stream]
	// applying is the storage of the current transaction.
	applying transaction
}

// NewMachine returns the initial state of a shard.
func NewMachine(shard fleet.GroupID, isOnBoard bool) *Machine {
	return &Machine{
		shard: shard, isOnBoard: isOnBoard,
		devices:     map[fleet.DeviceID]custody.DeviceOwner{},
		finished:    btree.NewG(treeDegree, hasFinishedEarlier),
		connections: map[fleet.DeviceID]map[fleet.StreamID]*custody.Stream{},
		history:     newHistory(),
		records:     recordtable.New(),
		blobs:       blobtable.Snapshot{}.BuildTable(),
	}
}

// transaction is the application of one command.
type transaction struct {
	*Machine
	queue          *Queue
	now, latestNow fleet.Time
	// latestStart is an upper bound on the start of the process, or 0 without a clock.
	latestStart           fleet.Time
	index                 uint64
	bodyBytes             uint64
	loadedNumbers         []uint64
	isBodyKept            bool
	processID, ownerEpoch uint64
	uptime                time.Duration
	isInContact           bool
	// omitsRefusedEvent is Detach.OmitsEvent.
	omitsRefusedEvent bool
	// hasPublishedEvent says that no reader can have seen the last event.
	hasPublishedEvent      bool
	resolvedDependentCount int
	result                 *custody.Result
}

// Apply executes a command, and does not retain it. index names its body of bodyBytes bytes, and ascends with each datagram.
func (m *Machine) Apply(index uint64, command *custody.Command, bodyBytes int) *custody.Result {
	result := &custody.Result{}
	m.ApplyInto(result, index, command, bodyBytes)
	return result
}

// ApplyInto is Apply that overwrites result, and reuses its arrays.
func (m *Machine) ApplyInto(result *custody.Result, index uint64, command *custody.Command, bodyBytes int) {
	t := m.beginTransaction(result, index, command, bodyBytes)
	if command.Stream.Number == 0 {
		t.applyQueueOperation(command.Operation)
	} else if result.Stream = t.loadStream(command.Stream.Number); result.Stream != nil {
		t.applyStreamOperation(result.Stream, command.Operation)
	} else {
		result.Failure = custody.FailureNotFound
	}
	t.endTransaction()
}

func (m *Machine) beginTransaction(result *custody.Result, index uint64, command *custody.Command, bodyBytes int) *transaction {
	*result = custody.Result{Changed: result.Changed[:0], FreedBodies: result.FreedBodies[:0]}
	t := &m.applying
	*t = transaction{
		Machine: m, queue: m.GetQueue(command.Stream.Spacecraft), ownerEpoch: command.OwnerEpoch, processID: command.ProcessID, uptime: command.Uptime,
		now: command.Now, latestNow: command.Now.Add(command.MaxClockLag), index: index, bodyBytes: uint64(bodyBytes), result: result,
	}
	if t.now != 0 {
		t.latestStart = t.latestNow.Add(-command.Uptime)
	}
	if t.isOnBoard && t.now != 0 {
		t.history.LatestTime = t.now
	}
	t.queue.advancePasses(command)
	t.publishRepeats()
	t.recallStreams(command.Recalled)
	return t
}

func (t *transaction) endTransaction() {
	if !t.result.IsPlainAppend {
		t.storeFinishedStreams()
	}
	if t.bodyBytes > 0 && !t.isBodyKept {
		t.result.FreedBodies = append(t.result.FreedBodies, t.index)
	}
}

// updateStream runs modify, recomputes the stream's state, updates the derived indexes, and reports the change.
// Only HasDependents, HasEagerDependents and EstimatedPassEnd, from which nothing is derived, change outside it.
func (t *transaction) updateStream(stream *custody.Stream, modify func()) {
	t.preserveStream(stream)
	hadOutcome, wasUnused, keysBefore := stream.State.IsOutcome(), stream.IsUnused(), t.buildIndexKeys(stream)
	hadConnection, hadConditionalCut, couldSend := hasConnection(stream), stream.Out.ExpiredEnd != 0, stream.Out.MaySend()
	outcomeBefore := t.buildDependencyOutcome(stream)
	t.queue.chargeStream(stream, -1)
	uplinkBefore, downlinkBefore := stream.Out.Durable, stream.In.Saved
	if modify(); hadOutcome && wasUnused && !stream.IsUnused() { // setState withheld this event.
		t.addEvent(stream.BuildEvent(custody.EventKind(stream.State)))
	}
	t.assignFirstPosition(stream)
	t.reportLateArrival(stream, uplinkBefore)
	t.queue.passLog.CountUplinkBytes(t.now, stream.Spec.Customer, stream.Out.Durable-uplinkBefore)
	t.queue.passLog.CountDownlinkBytes(t.now, stream.Spec.Customer, stream.In.Carrier, stream.In.Saved-downlinkBefore)
	t.queue.carriedBytes += stream.Out.Durable - uplinkBefore
	t.settleStream(stream)
	if t.markReplyInDoubt(stream); hadConditionalCut {
		t.reportConditionalExpiry(stream)
	}
	if couldSend {
		t.reportStoppedReply(stream)
	}
	if t.queue.chargeStream(stream, +1); hasConnection(stream) != hadConnection {
		t.indexConnection(stream, !hadConnection)
	}
	t.result.Changed = append(t.result.Changed, stream.ID.Number)
	keysAfter := t.buildIndexKeys(stream)
	keysAfter.order = t.moveLateStream(stream, keysBefore.order, keysAfter.order)
	t.queue.index.moveStream(stream, keysBefore, keysAfter)
	t.reportSuccessors(stream, keysBefore.order, keysAfter.order)
	// On board, a dependent can arrive before its dependency, which then lacks HasDependents.
	if outcome := t.buildDependencyOutcome(stream); outcome != outcomeBefore && outcome.Number != 0 && (stream.HasDependents || t.isOnBoard) {
		t.resolveDependents(outcome)
	}
}

// indexStream adds a stream to the derived indexes (sign +1) or removes it (sign -1).
func (m *Machine) indexStream(stream *custody.Stream, sign int) {
	if m.GetQueue(stream.ID.Spacecraft).chargeStream(stream, sign); hasConnection(stream) {
		m.indexConnection(stream, sign > 0)
	}
}

func (m *Machine) indexConnection(stream *custody.Stream, isPresent bool) {
	switch {
	case !isPresent:
		delete(m.connections[stream.Device], stream.ID)
	case m.connections[stream.Device] == nil:
		m.connections[stream.Device] = map[fleet.StreamID]*custody.Stream{stream.ID: stream}
	default:
		m.connections[stream.Device][stream.ID] = stream
	}
}

func (m *Machine) insertStream(stream *custody.Stream) {
	queue := m.GetQueue(stream.ID.Spacecraft)
	queue.streams.Set(stream.ID.Number, stream)
	if stream.Key != "" {
		queue.streamsByKey[streamKey{stream.Engineer, stream.Key}] = stream
	}
	queue.index.moveStream(stream, indexKeys{}, m.buildIndexKeys(stream))
	m.indexStream(stream, +1)
}

func (m *Machine) deleteStream(stream *custody.Stream) {
	queue := m.GetQueue(stream.ID.Spacecraft)
	m.indexStream(stream, -1)
	queue.index.moveStream(stream, m.buildIndexKeys(stream), indexKeys{})
	queue.streams.Delete(stream.ID.Number)
	delete(queue.streamsByKey, streamKey{stream.Engineer, stream.Key})
}

// GetStream returns a stream, or nil.
func (m *Machine) GetStream(id fleet.StreamID) *custody.Stream {
	if queue := m.queues.Get(id.Spacecraft); queue != nil {
		return queue.GetStream(id.Number)
	}
	return nil
}
