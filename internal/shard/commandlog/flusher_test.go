package commandlog

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

const testTick = 40 * time.Millisecond

// entryServer commits the entries of all of its logs in order, and takes entryTime for each.
type entryServer struct {
	*loop.Scheduler
	flusher              *Flusher
	logs                 []*Log
	entryTime, busyUntil time.Duration
	entryCount           uint64
	maxLatency           time.Duration
}

type servedGroup struct {
	replication.Group
	server *entryServer
	log    *Log
}

func (g *servedGroup) Propose(command, _ []byte, _ func(any, error)) {
	s := g.server
	s.busyUntil, s.entryCount = max(s.busyUntil, s.Now())+s.entryTime, s.entryCount+1
	index := s.entryCount
	s.Schedule(s.busyUntil-s.Now(), func() { g.log.Apply(replication.Entry{Index: index, Command: command}) })
}

func newEntryServer(logCount int, entryTime time.Duration) *entryServer {
	s := &entryServer{Scheduler: loop.NewScheduler(1), entryTime: entryTime}
	s.flusher = NewFlusher(s.NewLoop(), fleet.ClockFunc(func() fleet.Time { return fleet.Time(s.Now()) }), testTick)
	s.flusher.IsAdaptive = true
	for range logCount {
		group := &servedGroup{server: s}
		group.log = s.flusher.NewLog(group, func(_ uint64, _ *custody.Command, _ int, observer Observer) {
			observer.ObserveResult(&custody.Result{})
		})
		group.log.StartLeading()
		s.logs = append(s.logs, group.log)
	}
	return s
}

func (s *entryServer) proposeCommand(logIndex int, urgency Urgency, body []byte) {
	proposedAt := s.Now()
	s.logs[logIndex%len(s.logs)].Propose(&custody.Command{}, body, Options{Urgency: urgency}, ObserverFunc(func(*custody.Result) {
		s.maxLatency = max(s.maxLatency, s.Now()-proposedAt)
	}))
}

// offerCommands returns the highest latency of the prompt commands that were committed meanwhile.
func (s *entryServer) offerCommands(interval, duration time.Duration) time.Duration {
	s.maxLatency = 0
	for index := range int(duration / interval) {
		s.proposeCommand(index, UrgencyPrompt, nil)
		s.RunFor(interval)
	}
	return s.maxLatency
}

func TestPromptCommandsJoinTicksOnlyWhileAllEntriesAreLate(t *testing.T) {
	s := newEntryServer(6, 3*time.Millisecond)
	s.offerCommands(10*time.Millisecond, time.Second)
	s.busyUntil = s.Now() + 100*time.Millisecond // One pause must not delay the commands after it.
	s.offerCommands(10*time.Millisecond, 200*time.Millisecond)
	if latency := s.offerCommands(10*time.Millisecond, time.Second); latency > 2*s.entryTime {
		t.Errorf("after a pause a command took %v, expected at most %v", latency, 2*s.entryTime)
	}
	// With an entry for each command, the backlog would grow by 0.5 s in each second.
	s.offerCommands(2*time.Millisecond, 5*time.Second)
	if latency := s.offerCommands(2*time.Millisecond, 30*time.Second); latency > 500*time.Millisecond {
		t.Errorf("under overload a command took %v, expected at most 0.5 s", latency)
	}
	s.offerCommands(10*time.Millisecond, backedUpTime+time.Second)
	if latency := s.offerCommands(10*time.Millisecond, time.Second); latency > 2*s.entryTime {
		t.Errorf("after the overload a command took %v, expected at most %v", latency, 2*s.entryTime)
	}
}

func TestProgressAndBulkCreditAddNoEntryToHeldWrites(t *testing.T) {
	const tickCount = 20
	s := newEntryServer(1, time.Millisecond)
	for range tickCount {
		s.proposeCommand(0, UrgencyOnTick, []byte{1})
		s.flusher.EndDeferral()
		s.RunFor(time.Millisecond)
		s.proposeCommand(0, UrgencyOnTick, []byte{1})
		s.RunFor(testTick / 2)
		s.proposeCommand(0, UrgencyNextTick, nil)
		s.RunFor(3*testTick/2 - time.Millisecond)
	}
	if s.entryCount != tickCount {
		t.Errorf("%d long ticks made %d entries, expected one each", tickCount, s.entryCount)
	}
	s.proposeCommand(0, UrgencyNextTick, []byte{1})
	s.flusher.EndDeferral()
	if s.RunFor(0); s.entryCount != tickCount+1 {
		t.Error("EndDeferral did not flush a deferred body")
	}
}
