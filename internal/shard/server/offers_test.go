package server

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// localGroup commits each proposal at once. It is also a Links without a peer.
type localGroup struct {
	replication.Group
	loop       loop.Loop
	machine    replication.StateMachine
	store      link.Store
	lastIndex  uint64
	bodies     map[uint64][]byte
	readErrors map[uint64]error
	readCount  int
	// isDeposed keeps proposals from committing.
	isDeposed bool
	// postponed has the proposals made while isDeposed.
	postponed    []func()
	isRebuilding bool
}

func (g *localGroup) Propose(command, body []byte, done func(any, error)) {
	commit := func() {
		if g.lastIndex++; len(body) > 0 {
			g.bodies[g.lastIndex] = body
		}
		done(g.machine.Apply(replication.Entry{Index: g.lastIndex, Command: command, BodyBytes: len(body)}), nil)
	}
	if g.isDeposed {
		g.postponed = append(g.postponed, commit)
		return
	}
	g.loop.Post(commit)
}

func (g *localGroup) ReadBody(index uint64, done func([]byte, error)) {
	g.readCount++
	body, err := g.bodies[index], g.readErrors[index]
	g.loop.Post(func() { done(body, err) })
}

func (g *localGroup) FreeBody(index uint64) { delete(g.bodies, index) }

func (*localGroup) IsThrottled(bool) bool { return false }

func (g *localGroup) SetRebuilding(isRebuilding bool) { g.isRebuilding = isRebuilding }

func (g *localGroup) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) { g.store = store }
func (g *localGroup) Stop(fleet.SpacecraftID)                                    {}

// localLeader is the only replica of a shard, on a virtual clock.
type localLeader struct {
	*Host
	*loop.Scheduler
	group   *localGroup
	offered []uint64
}

// startLocalLeader starts a gateway if bootID is 0, and otherwise a spacecraft.
func startLocalLeader(bootID uint64, disk vfs.FS, modifiers ...func(*Config)) *localLeader {
	l := &localLeader{Scheduler: loop.NewScheduler(1)}
	l.group = &localGroup{loop: l.NewLoop(), bodies: map[uint64][]byte{}}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-1", Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}})
	config := Config{
		Name: "node", Loop: l.group.loop, Router: rpc.NewRouter(rpc.Config{Name: "node", Loop: l.group.loop, Random: l.Random}), Random: l.Random,
		Clock: fleet.ClockFunc(func() fleet.Time { return 1 }), Links: l.group, BootID: bootID, RefusalFile: vfs.AtomicFile{FS: disk, Name: "refusals"},
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 30 },
		GetMaxClockLag: func() time.Duration { return 0 }, GetPlan: func() *plan.Plan { return &plan.Plan{} },
	}
	for _, modify := range modifiers {
		modify(&config)
	}
	l.Host = NewHost(config)
	l.SetNoticeHandler(func(notice shard.Notice) { l.offered = append(l.offered, notice.Stream.Number) })
	l.group.machine = l.NewStateMachine(1, l.group)
	l.group.machine.StartLeading(fleet.Fence{Term: 1})
	l.RunFor(time.Second)
	return l
}

func TestStreamThatEndsUnconnectedDoesNotLetItsSuccessorOvertake(t *testing.T) {
	l := startLocalLeader(1, nil)
	l.group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	for _, report := range []custody.Report{{Number: 4, After: 2, Stop: custody.StopStateLost}, {Number: 6, After: 4}, {Number: 2}} {
		report.Spec = spec
		l.group.store.SaveReports([]custody.Report{report})
		l.RunFor(200 * time.Millisecond)
	}
	if expected := []uint64{2, 6}; !slices.Equal(l.offered, expected) {
		t.Errorf("offered streams are %v, expected %v", l.offered, expected)
	}
}

// The ground's last report on a stream does not name its predecessor, and may arrive before the successor's new one.
func TestStreamThatLeavesTheOrderDoesNotLetItsSuccessorOvertake(t *testing.T) {
	for _, last := range []custody.Report{{Number: 4, IsCut: true}, {Number: 4, IsClosed: true}} {
		l := startLocalLeader(1, nil)
		l.group.store.StartSession(custody.PeerBoot{})
		for _, report := range []custody.Report{{Number: 4, After: 2}, {Number: 6, After: 4}, last, {Number: 6, After: 2}, {Number: 2}} {
			report.Spec = &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
			l.group.store.SaveReports([]custody.Report{report})
			l.RunFor(100 * time.Millisecond)
		}
		offered := slices.DeleteFunc(l.offered, func(number uint64) bool { return number == 4 })
		if expected := []uint64{2, 6}; !slices.Equal(offered, expected) {
			t.Errorf("offered streams are %v after %+v, expected %v", offered, last, expected)
		}
	}
}

// The edge describes offered streams one at a time, so a commit for each would delay the commands at AOS.
func TestOnBoardStreamIsDescribedWithoutACommit(t *testing.T) {
	l := startLocalLeader(1, nil)
	l.group.store.StartSession(custody.PeerBoot{})
	l.group.store.SaveReports([]custody.Report{{Number: 2, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}}})
	l.RunFor(time.Second)
	l.group.isDeposed = true
	var actual fleet.StreamID
	expected := fleet.StreamID{Spacecraft: 1, Number: 2}
	client.StartFetchInfo(l.Host.Host, expected, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: expected}, rpc.Options{}, func(info custody.StreamInfo, _ error) { actual = info.ID })
	if l.RunFor(time.Second); actual != expected {
		t.Errorf("the described stream is %v, expected %v", actual, expected)
	}
}

// Each report used to sort and scan all waiting streams, which allocates in proportion to their number.
func TestCostOfAnOfferIsIndependentOfTheWaitingStreams(t *testing.T) {
	measureBytes := func(waitingCount uint64) uint64 {
		l := startLocalLeader(1, nil)
		l.group.store.StartSession(custody.PeerBoot{})
		saveReport := func(number, after uint64) {
			l.group.store.SaveReports([]custody.Report{{Number: number, After: after, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}}})
		}
		for index := range waitingCount {
			saveReport(2*index+4, 2*index+2) // Stream 2 is missing.
		}
		l.RunFor(10 * time.Millisecond)
		allocatedBytes := uint64(math.MaxUint64)
		for index := range uint64(10) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			saveReport(1<<20+2*index, 0)
			l.RunFor(time.Millisecond)
			runtime.ReadMemStats(&after)
			allocatedBytes = min(allocatedBytes, after.TotalAlloc-before.TotalAlloc)
		}
		l.offered = nil
		saveReport(2, 0)
		if l.RunFor(100 * time.Millisecond); uint64(len(l.offered)) != waitingCount+1 || !slices.IsSorted(l.offered) {
			t.Errorf("%d streams were offered after their predecessor, expected %d in order", len(l.offered), waitingCount+1)
		}
		return allocatedBytes
	}
	if short, long := measureBytes(10), measureBytes(5000); long > 2*short {
		t.Errorf("an offer allocates %d bytes beside 5000 waiting streams, and %d beside 10", long, short)
	}
}

func TestNoStreamIsOfferedWithoutAClock(t *testing.T) {
	var now fleet.Time
	l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
	l.group.store.StartSession(custody.PeerBoot{})
	l.group.store.SaveReports([]custody.Report{
		{Number: 2, Spec: &custody.Spec{Lifetime: fleet.DefaultStreamLifetime, ConnectDeadline: 1 << 60}},
		{Number: 4, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}},
	})
	if l.RunFor(5 * time.Second); len(l.offered) > 0 {
		t.Errorf("offered streams are %v without a clock, expected none", l.offered)
	}
	now = 1
	if l.RunFor(2 * offer.RepeatInterval); !slices.Contains(l.offered, 2) || !slices.Contains(l.offered, 4) {
		t.Errorf("offered streams are %v with a clock, expected 2 and 4", l.offered)
	}
}

func buildExpiringWait(deadline fleet.Time, after uint64) custody.ConnectWait {
	return custody.ConnectWait{Expiries: [custody.MaxExpiryCount]custody.PredecessorExpiry{{Deadline: deadline, After: after}}}
}

func TestStreamIsOfferedOnceItsUntransmittedPredecessorHasExpired(t *testing.T) {
	now := fleet.Time(1)
	l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
	l.group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	l.group.store.SaveReports([]custody.Report{
		{Number: 6, After: 4, Wait: buildExpiringWait(100, 0), Spec: spec}, {Number: 8, After: 6, Spec: spec},
		{Number: 14, After: 12, Wait: buildExpiringWait(100, 10), Spec: spec},
	})
	if l.RunFor(5 * time.Second); len(l.offered) > 0 {
		t.Errorf("offered streams are %v before the deadline, expected none", l.offered)
	}
	now = 101
	if l.RunFor(2 * offer.RepeatInterval); len(l.offered) < 2 || !slices.Equal(l.offered[:2], []uint64{6, 8}) || slices.Contains(l.offered, 14) {
		t.Errorf("offered streams are %v after the deadline, expected only 6 and 8", l.offered)
	}
}

func TestPendingDependentIsOvertakenExceptByItsSiblings(t *testing.T) {
	l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 }) })
	l.group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	pending, delivered := custody.ConnectWait{Dependency: 2}, custody.ConnectWait{Dependency: 2, IsDependencyDelivered: true}
	l.group.store.SaveReports([]custody.Report{{Number: 4, Wait: pending, Spec: spec}, {Number: 6, After: 4, Spec: spec}, {Number: 8, After: 6, Wait: delivered, Spec: spec}})
	if l.RunFor(100 * time.Millisecond); !slices.Equal(l.offered, []uint64{6}) {
		t.Errorf("offered streams are %v before the report on stream 4, expected only 6", l.offered)
	}
	l.group.store.SaveReports([]custody.Report{{Number: 4, Wait: delivered}})
	if l.RunFor(100 * time.Millisecond); !slices.Equal(l.offered, []uint64{6, 4, 8}) {
		t.Errorf("offered streams are %v, expected 6, 4 and 8", l.offered)
	}
}
