package server

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/datagramstore"
)

const clockPollInterval = 20 * time.Millisecond

// replica is this node's copy of one shard.
type replica struct {
	host    *Host
	id      fleet.GroupID
	group   replication.Group
	log     *commandlog.Log
	machine *statemachine.Machine
	migration
	// proposal saves SubmitProposal an allocation.
	proposal custody.Command
	// result is that of the latest command. A callback that needs it later must copy it.
	result  custody.Result
	indexer *historyindex.Indexer
	// waiters are woken, on leaders and followers, after each change of their stream.
	waiters map[fleet.StreamID][]*waiter
	// unreadableSince has the first failed read of each extent by log index.
	unreadableSince  map[uint64]time.Duration
	datagramRemovals datagramstore.Removals

	fence       fleet.Fence
	startTimer  loop.Timer
	repeatTimer loop.Timer
	// These admit the large bodies of each direction to the log.
	writeWindow, receiveWindow *bulk.Window
	// queues and archiver are nil unless this replica serves the shard.
	archiver *archiver
	queues   map[fleet.SpacecraftID]*queueLeader
	// awaitsQueues says that the shard takes no calls until the leaders of all queues have started.
	awaitsQueues bool
	// barriers is nil unless a barrier of this leadership is in flight.
	barriers *barrierQueue
}

// NewStateMachine returns the replica of a shard, which replaces any earlier one.
func (h *Host) NewStateMachine(id fleet.GroupID, group replication.Group) replication.StateMachine {
	shard := &replica{
		host: h, id: id, group: group, unreadableSince: map[uint64]time.Duration{},
		waiters: map[fleet.StreamID][]*waiter{}, datagramRemovals: datagramstore.Removals{},
	}
	shard.machine, shard.isInitial = statemachine.NewMachine(id, h.isOnBoard()), true
	shard.openLog(shard.applyCommand)
	shard.startTimer = h.config.Loop.NewTimer(shard.startServing)
	shard.repeatTimer = h.config.Loop.NewTimer(shard.publishRepeats)
	shard.indexer = shard.openIndexer()
	h.replicas[id] = shard
	return shard
}

func (r *replica) openLog(apply func(uint64, *custody.Command, int, commandlog.Observer)) {
	host := r.host
	r.log = host.flusher.NewLog(r.group, apply)
	r.log.Prefetch = r.prefetchCommands
	r.writeWindow = bulk.NewWindow(host.config.Loop, host.budgets.WriteReplication, host.budgets.ProgressReplication, host.flusher, r.log)
	r.receiveWindow = bulk.NewWindow(host.config.Loop, host.budgets.ReceiveReplication, host.budgets.ProgressReplication, host.flusher, r.log)
}

func (r *replica) Apply(entry replication.Entry) any {
	if err := r.migrateEntry(entry); err != nil {
		r.group.Halt(fmt.Errorf("entry %d: %w", entry.Index, err))
	} else if r.oldMachine == nil {
		r.log.Apply(entry)
	}
	return nil
}

func (r *replica) applyCommand(reference uint64, command *custody.Command, bodyBytes int, observer commandlog.Observer) {
	result := &r.result
	r.machine.ApplyInto(result, reference, command, bodyBytes)
	for _, released := range result.FreedBodies {
		r.log.FreeBody(released)
	}
	if queue := r.queues[command.Stream.Spacecraft]; queue != nil {
		queue.updateParts(command, result)
	}
	r.scheduleRepeats()
	if custody.IsOperation[custody.Archive](command) || custody.IsOperation[custody.RecordOverride](command) {
		r.scheduleIndexUpdate()
	}
	r.host.usage.scheduleUpdate()
	r.datagramRemovals.ObserveResult(command, result)
	if result.HasNewEventBatch && r.queues[command.Stream.Spacecraft] != nil {
		r.queues[command.Stream.Spacecraft].Changes.NotifyDatagrams()
	}
	observer.ObserveResult(result)
	for _, number := range result.Changed {
		r.wakeWaiters(fleet.StreamID{Spacecraft: command.Stream.Spacecraft, Number: number})
	}
}

func (r *replica) CheckCommand(command []byte) error {
	if migrate.IsOldFormat(command) {
		return migrate.CheckEntry(command)
	}
	return r.log.CheckEntry(command)
}

func (r *replica) Snapshot() func() []byte {
	switch {
	case r.isInitial:
		return func() []byte { return nil }
	case r.oldMachine != nil:
		return r.oldMachine.Snapshot()
	default:
		return r.machine.Snapshot()
	}
}

func (r *replica) Restore(snapshot []byte) error {
	install, err := r.DecodeSnapshot(snapshot)
	if err == nil {
		install()
	}
	return err
}

func (r *replica) DecodeSnapshot(snapshot []byte) (install func(), err error) {
	machine, state := statemachine.NewMachine(r.id, r.host.isOnBoard()), migration{isInitial: len(snapshot) == 0}
	if migrate.IsOldFormat(snapshot) {
		state.oldMachine, err = migrate.RestoreMachine(r.id, r.host.isOnBoard(), snapshot)
	} else if !state.isInitial {
		machine, err = statemachine.RestoreMachine(r.id, r.host.isOnBoard(), snapshot)
	}
	if err != nil {
		return nil, err
	}
	bodies := machine.IterateBodies
	if state.oldMachine != nil {
		bodies = state.oldMachine.IterateBodies
	}
	references := commandlog.CountReferences(bodies)
	return func() {
		r.installMachine(machine, state)
		r.log.RestoreReferences(references)
	}, nil
}

func (r *replica) installMachine(machine *statemachine.Machine, state migration) {
	r.machine, r.migration = machine, state
	r.scheduleIndexUpdate()
	r.host.usage.scheduleUpdate()
}

func (r *replica) StartLeading(fence fleet.Fence) {
	r.fence = fence
	r.log.StartLeading()
	r.startTimer.Reset(0)
}

func (r *replica) startServing() {
	if !r.finishMigration() {
		return
	}
	if !r.host.mayServe(r) {
		r.startTimer.Reset(clockPollInterval)
		return
	}
	if !r.recordOverride() || !r.recordRestarts() || !r.restoreKeys() {
		return
	}
	r.queues, r.archiver = map[fleet.SpacecraftID]*queueLeader{}, startArchiver(r)
	r.updateQueues()
	r.scheduleRepeats()
	r.awaitsQueues = true
	r.serveIfStarted()
}

func (r *replica) serveIfStarted() {
	if !r.awaitsQueues {
		return
	}
	for _, q := range r.queues {
		if !q.isStarted {
			return
		}
	}
	r.awaitsQueues = false
	r.host.router.Serve(r.id, r.fence)
}

// isRegistryBehind reports whether the registry does not yet have a spacecraft
// that has streams. Serving would report them as not found, and reset their connections.
func (r *replica) isRegistryBehind() bool {
	registry := r.host.config.GetRegistry()
	isNewer := func(stream *custody.Stream) bool { return stream.RegistryVersion > registry.Version }
	return slices.ContainsFunc(r.machine.ListSpacecraft(), func(id fleet.SpacecraftID) bool {
		return registry.GetSpacecraft(id) == nil && len(r.machine.GetQueue(id).ListStreamsWithHistory(isNewer)) > 0
	})
}

func (r *replica) StopLeading() {
	r.startTimer.Stop()
	for _, id := range slices.Sorted(maps.Keys(r.queues)) {
		r.queues[id].stop()
	}
	if r.archiver != nil {
		r.archiver.loop.Close()
	}
	r.queues, r.archiver, r.barriers, r.awaitsQueues = nil, nil, nil, false
	r.host.router.Resign(r.id)
	r.log.StopLeading()
}

func (r *replica) IsServing() bool { return r.queues != nil }

func (r *replica) IsThrottled(isPreferred bool) bool { return r.group.IsThrottled(isPreferred) }

func (r *replica) updateQueues() {
	registry := r.host.config.GetRegistry()
	for _, id := range slices.Sorted(maps.Keys(r.queues)) {
		if registry.GetSpacecraft(id) == nil && !registry.IsSpacecraftRemoved(id) {
			r.queues[id].isolation.CutForbiddenStreams()
			r.queues[id].isolation.ProposeAllDeferredCuts()
			r.queues[id].writers.failWatches()
			r.queues[id].stop()
			delete(r.queues, id)
		}
	}
	// The queue of a removed spacecraft still ends its streams, expires its bytes and answers queries.
	records := append(slices.Clip(registry.Spacecraft), registry.ListRemovedSpacecraft()...)
	for index := range records {
		switch spacecraft := &records[index]; {
		case spacecraft.Shard != r.id:
		case r.queues[spacecraft.ID] == nil:
			r.queues[spacecraft.ID] = startQueueLeader(r, spacecraft)
		default:
			r.queues[spacecraft.ID].Spacecraft = spacecraft
			r.queues[spacecraft.ID].isolation.CutForbiddenStreams()
			r.queues[spacecraft.ID].side.observeContacts()
		}
	}
	r.serveIfStarted()
}

// ProposeCommand logs a command. done runs only if the command is applied under this leadership.
func (r *replica) ProposeCommand(command custody.Command, body []byte, done func(*custody.Result)) {
	var sliced *custody.Command
	switch operation := command.Operation.(type) {
	case *custody.Release, *custody.ExtendRelease:
		if q := r.queues[command.Stream.Spacecraft]; q != nil {
			q.isolation.CutBeforeRelease(command.Stream.Number)
		}
		if release, isSliced := operation.(*custody.Release); isSliced {
			release.SliceLength, sliced = loop.SliceLength, new(command)
		}
	case *custody.Expire:
		operation.SliceLength, sliced = loop.SliceLength, new(command)
		operation.PostponesTentative = !r.host.isOnBoard() && r.host.mayLogNewFormats()
	}
	r.SubmitProposal(command, body, func(result *custody.Result) {
		switch {
		case result == nil:
		case result.IsIncomplete:
			r.ProposeCommand(*sliced, nil, done)
		case done != nil:
			done(result)
		}
	})
}

// SubmitProposal passes done nil if the leadership ends first.
func (r *replica) SubmitProposal(proposal custody.Command, body []byte, done func(*custody.Result)) {
	urgency := commandlog.UrgencyPrompt
	if r.mayDefer(&proposal, len(body)) {
		urgency = commandlog.UrgencyNextTick
	}
	r.logCommand(proposal, body, urgency, commandlog.ObserverFunc(done))
}

// logCommand completes the header of proposal, and proposes it.
func (r *replica) logCommand(proposal custody.Command, body []byte, urgency commandlog.Urgency, observer commandlog.Observer) {
	command := &r.proposal
	*command = proposal
	command.Now, command.MaxClockLag = r.host.config.Clock.Now(), r.host.getMaxClockLag()
	command.Uptime = r.host.getUptime()
	if command.MayAddOnboardEvent() {
		command.ProcessID = r.host.ProcessID
	}
	isCounted := r.prepareCounter(command)
	r.log.Propose(command, body, commandlog.Options{Urgency: urgency, IsCounted: isCounted}, observer)
}

type waiter struct{ tryFinish func() bool }

// WaitForStream calls tryFinish now and after each change of the stream, until it returns true.
func (r *replica) WaitForStream(id fleet.StreamID, tryFinish func() bool) (cancel func()) {
	entry := &waiter{tryFinish}
	if !tryFinish() {
		r.waiters[id] = append(r.waiters[id], entry)
	}
	return func() { r.removeWaiter(id, entry) }
}

func (r *replica) removeWaiter(id fleet.StreamID, entry *waiter) {
	entry.tryFinish = nil
	r.waiters[id] = slices.DeleteFunc(r.waiters[id], func(other *waiter) bool { return other == entry })
	if len(r.waiters[id]) == 0 {
		delete(r.waiters, id)
	}
}

func (r *replica) wakeWaiters(id fleet.StreamID) {
	if q := r.queues[id.Spacecraft]; q != nil {
		q.writers.answerWatches(id.Number, q.Queue.GetStream(id.Number))
	}
	var buffer [4]*waiter
	for _, entry := range append(buffer[:0], r.waiters[id]...) {
		if entry.tryFinish != nil && entry.tryFinish() {
			r.removeWaiter(id, entry)
		}
	}
}
