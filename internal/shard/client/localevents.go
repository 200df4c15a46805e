package client

import (
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// Events beyond maxLocalEventCount are listed only once committed, so that repeats of any age and port can be counted in them.
	maxLocalEventCount       = 16384
	localRepeatWindow        = 10 * time.Second
	LocalEventCommitInterval = time.Second
	maxCommittedEventCount   = 1024
	// An event costs more than the write that it refuses. So each one for overload postpones the next commit, until which its repeats join it.
	overloadEventDelay, maxOverloadCommitDelay = 10 * time.Millisecond, 8 * time.Second
	// maxNamedPauseCount bounds an engineer's pauses that name their streams, in each commit.
	maxNamedPauseCount = 4
	// RefusalSaveTimeout is how long a refusal waits for a stalled disk.
	RefusalSaveTimeout = 2 * time.Second
)

// localEvents holds the events that this gateway recorded without a quorum, until
// they can be committed. Such an event has Shard 0, and a Sequence derived from its time.
// It is safe for concurrent use.
type localEvents struct {
	// host runs the timer and starts the writes.
	host   *Host
	mutex  sync.Mutex
	Events []custody.LocalEvent
	// unlisted has the index in events of the latest event of each kind that no reader has seen.
	unlisted     map[localRepeatKey]int
	lastSequence uint64
	// pauseCounts counts the pauses since the last commit. The next does not start before commitAt.
	pauseCounts map[fleet.EngineerID]int
	commitAt    time.Duration
	// committing has the one command in flight for each spacecraft, so that sequences reach the log in order.
	committing      map[fleet.SpacecraftID][]custody.LocalEvent
	committingCount int
	timer           loop.Timer
	file            refusalFile
	// The next write of file has unsaved, and the elements of Events at changedIndexes.
	unsaved        refusalUpdate
	changedIndexes map[int]bool
	// isDirty says that the file lacks an event, and isSaveDue that a write must follow the one in progress.
	isDirty, isSaveDue, isSaving bool
	// saveWaiters are called after the next write that starts.
	saveWaiters []func()
	fragments   reportedFragments
	denials     grant.EventLimiter
}

// localRepeatKey keeps the events of different engineers apart on board, where only the device's address identifies one.
type localRepeatKey struct {
	custody.RepeatKey
	device netip.Addr
}

func buildLocalRepeatKey(event *custody.Event) localRepeatKey {
	key := localRepeatKey{RepeatKey: event.BuildRepeatKey()}
	if event.Engineer == 0 {
		key.device = event.DeviceAddress.Addr()
	}
	return key
}

func openLocalEvents(host *Host) *localEvents {
	l := &localEvents{host: host, unlisted: map[localRepeatKey]int{}, pauseCounts: map[fleet.EngineerID]int{}, committing: map[fleet.SpacecraftID][]custody.LocalEvent{}}
	l.file.AtomicFile, l.changedIndexes = host.config.RefusalFile, map[int]bool{}
	l.timer = host.config.Loop.NewTimer(l.commitLocalEvents)
	l.loadLocalEvents()
	return l
}

// RefuseLocally records the refusal of traffic that can never be committed.
func (l *localEvents) RefuseLocally(spacecraft fleet.SpacecraftID, event custody.Event, reason string) *shard.RefusalError {
	event.Reason, event.RetryAt = reason, l.host.config.Clock.Now().Add(shard.LocalRetryDelay)
	l.AddLocalEvent(spacecraft, event)
	l.host.Counters.Refusals.Add(max(event.Count, 1))
	return &shard.RefusalError{Reason: event.Reason, RetryAt: event.RetryAt}
}

// RefuseWithoutQuorum is RefuseLocally that calls done, on the host's loop, once the event would survive a crash.
func (h *Host) RefuseWithoutQuorum(spacecraft fleet.SpacecraftID, event custody.Event, done func(*shard.RefusalError)) {
	refusal := h.LocalEvents.RefuseLocally(spacecraft, event, shard.ReasonNoQuorum)
	h.runAfterSavingEvents(func() { done(refusal) })
}

// runAfterSavingEvents calls done, on the host's loop, once the events so far would survive a crash, or after RefusalSaveTimeout.
func (h *Host) runAfterSavingEvents(done func()) {
	l := h.LocalEvents
	if l.host.config.RefusalFile.FS == nil {
		done()
		return
	}
	finish := sync.OnceFunc(done)
	timeout := h.config.Loop.NewTimer(finish)
	timeout.Reset(RefusalSaveTimeout)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scheduleSave()
	l.saveWaiters = append(l.saveWaiters, func() {
		h.config.Loop.Post(func() {
			timeout.Stop()
			finish()
		})
	})
}

// reportUnknownOutcome records traffic that was sent to a leader without an answer, and may still be committed.
func (l *localEvents) reportUnknownOutcome(spacecraft fleet.SpacecraftID, event custody.Event, reason string) error {
	event.Kind, event.Reason = custody.EventOutcomeUnknown, reason
	l.AddLocalEvent(spacecraft, event)
	return shard.ErrOutcomeUnknown
}

func isOfOverload(event *custody.Event) bool {
	return event.Reason == shard.ReasonOverloaded || event.Reason == shard.ReasonOverloadPause
}

func (l *localEvents) AddLocalEvent(spacecraft fleet.SpacecraftID, event custody.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event.Stream.Spacecraft, event.Time, event.Count = spacecraft, l.host.config.Clock.Now(), max(event.Count, 1)
	isFull := len(l.Events) >= maxLocalEventCount
	if isFull {
		if event.RemovePort(); event.Engineer == 0 {
			event.DeviceAddress = netip.AddrPort{}
		}
	}
	if !isOfOverload(&event) || len(l.Events) == 0 { // Otherwise the timer saves it.
		l.scheduleSave()
	}
	if l.isDirty = true; event.Reason == shard.ReasonOverloadPause {
		if l.pauseCounts[event.Engineer]++; isFull || l.pauseCounts[event.Engineer] > maxNamedPauseCount {
			event.Stream.Number, event.SavedBytes = 0, 0
		}
	}
	if index, isRepeat := l.unlisted[buildLocalRepeatKey(&event)]; isRepeat && (isFull || event.Time.Sub(l.Events[index].Time).Abs() < localRepeatWindow) {
		l.Events[index].CountRepeat(&event)
		l.changedIndexes[index] = true
		return
	}
	l.lastSequence = max(l.lastSequence, uint64(event.Time)) + 1
	event.Sequence, l.unlisted[buildLocalRepeatKey(&event)] = l.lastSequence, len(l.Events)
	l.changedIndexes[len(l.Events)] = true
	l.Events = append(l.Events, custody.LocalEvent{Event: event, Incarnation: l.host.Incarnation})
}

// listEvents returns the events that a reader cannot get from the shards, because those do not commit.
func (l *localEvents) listEvents(request protocol.EventsRequest) (events []custody.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range min(len(l.Events), maxLocalEventCount) {
		event := &l.Events[index].Event
		if event.Sequence > request.After[0] && api.IsServedBeforeCommit(event.Reason) && len(events) < request.Limit &&
			shard.MatchesUnlessZero(request.Customer, event.Customer) && shard.MatchesUnlessZero(request.Engineer, event.Engineer) {
			events = append(events, *event)
			if key := buildLocalRepeatKey(event); l.unlisted[key] == index {
				delete(l.unlisted, key)
			}
		}
	}
	return events
}

func (l *localEvents) getLastSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastSequence
}

func (l *localEvents) commitLocalEvents() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.host.config.Loop.Now()
	if l.isDirty {
		l.scheduleSave()
	}
	if now < l.commitAt {
		loop.ArmTimer(l.timer, LocalEventCommitInterval)
		return
	}
	l.collectChanges()
	batches := map[fleet.SpacecraftID][]custody.LocalEvent{}
	l.Events = slices.DeleteFunc(l.Events, func(event custody.LocalEvent) bool {
		spacecraft := event.Stream.Spacecraft
		group := l.host.FindShard(spacecraft)
		if group != 0 && l.host.GetHost(group).router.GetLeader(group) == "" || l.committing[spacecraft] != nil || len(batches[spacecraft]) == maxCommittedEventCount {
			loop.ArmTimer(l.timer, LocalEventCommitInterval)
			return false
		}
		if isOfOverload(&event.Event) {
			l.commitAt = min(max(l.commitAt, now)+overloadEventDelay, now+maxOverloadCommitDelay)
		}
		batches[spacecraft] = append(batches[spacecraft], event)
		return true
	})
	if len(batches) > 0 {
		clear(l.unlisted)
		clear(l.pauseCounts)
	}
	for _, spacecraft := range slices.Sorted(maps.Keys(batches)) {
		l.committing[spacecraft], l.committingCount = batches[spacecraft], l.committingCount+len(batches[spacecraft])
		host := l.host.GetSpacecraftHost(spacecraft)
		host.config.Loop.Post(func() {
			command := custody.Command{Stream: fleet.StreamID{Spacecraft: spacecraft}, Operation: &custody.AddLocalEvents{Events: batches[spacecraft]}}
			host.SendCommand(command, rpc.Options{}, func(protocol.StreamReply, error) { l.finishCommit(spacecraft) })
		})
	}
}

func (l *localEvents) finishCommit(spacecraft fleet.SpacecraftID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.committing[spacecraft] {
		l.unsaved.Committed = append(l.unsaved.Committed, l.committing[spacecraft][index].GetID())
	}
	l.committingCount -= len(l.committing[spacecraft])
	delete(l.committing, spacecraft)
	l.scheduleSave()
}

// scheduleSave runs with the mutex held.
func (l *localEvents) scheduleSave() {
	if l.isSaveDue = true; !l.isSaving {
		l.isSaving = true
		l.host.config.Loop.Post(l.saveLocalEvents)
	}
}

// collectChanges moves changedIndexes to unsaved. It runs with the mutex held, and before any index of Events changes.
func (l *localEvents) collectChanges() {
	for _, index := range slices.Sorted(maps.Keys(l.changedIndexes)) {
		l.unsaved.Events = append(l.unsaved.Events, l.Events[index])
	}
	clear(l.changedIndexes)
}

func (l *localEvents) listUncommitted() (events []custody.LocalEvent) {
	for _, key := range slices.Sorted(maps.Keys(l.committing)) {
		events = append(events, l.committing[key]...)
	}
	return append(events, l.Events...)
}

// saveLocalEvents updates the file in the background, one write at a time.
func (l *localEvents) saveLocalEvents() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	loop.ArmTimer(l.timer, LocalEventCommitInterval)
	l.collectChanges()
	update := l.unsaved
	l.unsaved = refusalUpdate{}
	if l.isDirty, l.isSaveDue, l.isSaving = false, false, l.file.FS != nil; !l.isSaving {
		return
	}
	write, waiters := l.file.prepareWrite(update, len(l.Events)+l.committingCount, l.listUncommitted), l.saveWaiters
	l.saveWaiters = nil
	l.host.config.Loop.RunInBackground(func() {
		if err := write(); err != nil {
			slog.Debug("cannot save uncommitted refusals", "error", err)
		}
	}, func() {
		for _, waiter := range waiters {
			waiter()
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.isSaving = false; l.isSaveDue {
			l.scheduleSave()
		}
	})
}

// loadLocalEvents ignores a missing or damaged file, since those clients were refused all the same.
func (l *localEvents) loadLocalEvents() {
	if l.host.config.RefusalFile.FS == nil {
		return
	}
	if events, err := ReadRefusals(l.host.config.RefusalFile); err == nil && len(events) > 0 {
		l.Events = events
		l.timer.Reset(LocalEventCommitInterval)
	}
}
