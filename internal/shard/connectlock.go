package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	defaultRestartWindow = 3 * time.Minute
	lockTickInterval     = time.Second
	maxRenewalInterval   = 10 * time.Second
	// A lock starts after this many ticks without a connection. Ticks, unlike time, stop while the process is paused.
	firstLockTickCount = 2
	// After a lock has ended, the edge has this many ticks to connect.
	laterLockTickCount = 10
	// The monotonic clock and cluster time differ in rate by at most 1/clockDriftDivisor.
	clockDriftDivisor = 1000
)

// connectLocker decides, on board, when a custody.ConnectLock starts, is renewed and ends.
type connectLocker struct {
	*queueContext
	// waiting has the streams that wait for their connection.
	waiting           map[uint64]*connectLockProgress
	timer, sliceTimer loop.Timer
	// renewedAt is when all locks were last renewed or extended.
	renewedAt time.Duration
	// tick is nil once the latest tick has visited every stream.
	tick    *lockTick
	isFinal bool
}

type lockTick struct {
	lastSequence uint64
	uptime       time.Duration
	isRenewalDue bool
}

// connectLockProgress is the volatile state of one stream's lock.
type connectLockProgress struct {
	// remainingTicks counts down to the start of a lock.
	remainingTicks int
	// endsAt is a monotonic time after the Until of every copy of the disk.
	endsAt time.Duration
	// isAnswered says that the payload answered a SYN during the lock.
	isAnswered bool
}

func newConnectLocker(context *queueContext) *connectLocker {
	l := &connectLocker{queueContext: context, waiting: map[uint64]*connectLockProgress{}, renewedAt: context.loop.Now()}
	l.timer, l.sliceTimer = l.loop.NewTimer(l.updateLocks), l.loop.NewTimer(l.updateLockSlice)
	return l
}

func (l *connectLocker) observeWaiting(number uint64, stream *custody.Stream, isWaiting bool) {
	if !isWaiting {
		delete(l.waiting, number)
		return
	}
	if l.waiting[number] == nil {
		l.waiting[number] = &connectLockProgress{remainingTicks: firstLockTickCount, endsAt: l.computeLockEnd()}
	}
	l.waiting[number].isAnswered = l.waiting[number].isAnswered && stream.ConnectLock.IsActive()
	armTimer(l.timer, lockTickInterval)
}

func (l *connectLocker) getRenewalInterval() time.Duration {
	return min(l.getRestartWindow()/8, maxRenewalInterval)
}

func (l *connectLocker) getRestartWindow() time.Duration {
	return cmp.Or(l.host.config.RestartWindow, defaultRestartWindow)
}

// getLockDuration leaves a whole restart window just before a renewal.
func (l *connectLocker) getLockDuration() time.Duration {
	return l.getRestartWindow() + l.getRenewalInterval() + lockTickInterval
}

func (l *connectLocker) computeLockEnd() time.Duration {
	duration := l.getLockDuration()
	return l.loop.Now() + duration + duration/clockDriftDivisor
}

// observeAttach follows the edge's attempt to save the connection of a waiting stream.
func (l *connectLocker) observeAttach(number uint64, failure custody.Failure) {
	switch progress := l.waiting[number]; {
	case progress == nil:
	case failure == custody.FailureConnectLocked:
		progress.isAnswered, progress.remainingTicks = true, laterLockTickCount
	default:
		progress.remainingTicks = max(progress.remainingTicks, firstLockTickCount)
	}
}

// addUnlockRequest asks the ground to unlock a stream whose payload has answered.
func (l *connectLocker) addUnlockRequest(stream *custody.Stream, report *custody.Report) {
	if !stream.ConnectLock.IsActive() {
		return
	}
	if progress := l.waiting[stream.ID.Number]; progress != nil && (progress.isAnswered || stream.ConnectLock.IsFinal && l.mayConnectStream(stream)) {
		report.ConnectLock.Epoch, report.ConnectLock.IsUnlocked = stream.ConnectLock.Epoch, true
	}
}

func (l *connectLocker) updateLocks() {
	now := l.loop.Now()
	if len(l.waiting) == 0 || l.isFinal {
		return
	}
	if l.timer.Reset(lockTickInterval); l.tick != nil {
		return
	}
	elapsed := now - l.renewedAt
	l.tick = &lockTick{uptime: elapsed - elapsed/clockDriftDivisor, isRenewalDue: elapsed >= l.getRenewalInterval()}
	if l.tick.isRenewalDue {
		l.renewedAt = now
	}
	l.updateLockSlice()
}

// updateLockSlice continues the current tick with the next streams.
func (l *connectLocker) updateLockSlice() {
	now := l.loop.Now()
	streams, isRenewalDue := l.queue.ListStreamsAfter(l.tick.lastSequence, loop.SliceLength), l.tick.isRenewalDue
	if len(streams) == 0 || l.isFinal {
		l.tick = nil
		return
	}
	l.tick.lastSequence = streams[len(streams)-1].Sequence
	command := &custody.UpdateLocks{Extension: custody.BootUptime{BootID: l.host.config.BootID, Uptime: l.tick.uptime}}
	for _, stream := range slices.DeleteFunc(streams, func(stream *custody.Stream) bool { return !l.isLockCandidate(stream) }) {
		number := stream.ID.Number
		switch progress := l.waiting[number]; {
		case !l.mayConnectStream(stream):
			if isRenewalDue && stream.ConnectLock.IsActive() {
				command.Extend, progress.endsAt = append(command.Extend, number), l.computeLockEnd()
			}
		case stream.ConnectLock.IsFinal: // A copy of the disk claims it for as long as its epoch lasts, so only an unlock ends it.
		case !stream.ConnectLock.IsActive():
			if progress.remainingTicks--; progress.remainingTicks <= 0 && l.mayLockStream(stream) {
				command.Renew, progress.endsAt = append(command.Renew, number), l.computeLockEnd()
			}
		case progress.isAnswered:
			if now >= progress.endsAt {
				command.End = append(command.End, number)
			}
		case isRenewalDue && l.mayLockStream(stream):
			command.Renew, progress.endsAt = append(command.Renew, number), l.computeLockEnd()
		}
	}
	l.proposeLocks(command, func() { l.sliceTimer.Reset(0) })
}

// mayLockStream reports whether the stream needs a lock, and one from now on would end in time to connect it.
func (l *connectLocker) mayLockStream(stream *custody.Stream) bool {
	return l.host.flusher.Counter == nil && stream.Spec.ConnectDeadline.Sub(l.host.config.Clock.Now()) > l.getLockDuration()+laterLockTickCount*lockTickInterval
}

// isLockCandidate leaves out empty streams, which any boot may connect. The lock of one whose opening was lost starts only
// after LOS, since it would delay a repair in an uplink-only pass, in which the ground cannot unlock it.
func (l *connectLocker) isLockCandidate(stream *custody.Stream) bool {
	return l.waiting[stream.ID.Number] != nil && (stream.In.Saved > 0 || stream.In.PeerSaved > 0 && (stream.ConnectLock.IsActive() || l.isUplinkDown()))
}

func (l *connectLocker) isUplinkDown() bool {
	return l.host.config.HasUplink != nil && !l.host.config.HasUplink()
}

func (l *connectLocker) proposeLocks(command *custody.UpdateLocks, done func()) {
	if len(command.Renew)+len(command.Extend)+len(command.End) == 0 && command.Shutdown == nil {
		done()
		return
	}
	command.Until = l.host.config.GetEarliestTime().Add(l.getLockDuration())
	l.proposeCommand(0, custody.Command{UpdateLocks: command}, nil, func(*custody.Result) { done() })
}

// PrepareShutdown commits, on board, that this boot connects none of its waiting
// streams, so that they survive any downtime. The edge must have stopped. It runs on the loop, and then calls done.
func (h *Host) PrepareShutdown(spacecraft fleet.SpacecraftID, done func()) {
	// With a counter, the next process continues this boot, so a final lock would be false.
	if q := h.findQueueLeader(spacecraft); q == nil {
		done()
	} else if h.isDraining.Store(true); h.flusher.Counter != nil {
		q.store.lockDatagrams()
		q.proposeUptime(func(*custody.Result) { done() })
	} else {
		q.store.sealDatagrams()
		q.saveUptime()
		q.side.(*onboardSide).locks.proposeFinalLocks(q.store.hasHadSession, done)
	}
}

// proposeFinalLocks needs hasHadSession because a session can carry streams before it has set the clock.
func (l *connectLocker) proposeFinalLocks(hasHadSession bool, done func()) {
	l.isFinal = true
	config := &l.host.config
	l.proposeLocks(&custody.UpdateLocks{IsFinal: true, Shutdown: l.queue.BuildShutdown(config.BootID, hasHadSession || config.Clock.Now() != 0)}, done)
}
