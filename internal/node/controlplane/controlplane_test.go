package controlplane

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	testNow     = fleet.Time(1_800_000_000 * time.Second)
	leaderName  = "gateway-1"
	outsideName = "gateway-2"
	stationName = "gs-0"
)

var discardLogger = slog.New(slog.DiscardHandler)

type memoryStore struct{ data []byte }

func (m *memoryStore) Load() ([]byte, error) { return m.data, nil }
func (m *memoryStore) Save(data []byte) error {
	m.data = data
	return nil
}

// localGroup is a group of one replica without a disk.
type localGroup struct {
	replication.Group
	loop    loop.Loop
	machine replication.StateMachine
}

func (g *localGroup) Propose(command, _ []byte, done func(any, error)) {
	g.loop.Post(func() {
		if result := g.machine.Apply(replication.Entry{Command: command}); done != nil {
			done(result, nil)
		}
	})
}

// newContacts returns contacts at the given minutes, on gs-0 for even ones and on gs-1 for odd ones.
func newContacts(firstMinute, count int) []fleet.Contact {
	var contacts []fleet.Contact
	for minute := firstMinute; minute < firstMinute+count; minute++ {
		start := testNow.Add(time.Duration(minute) * time.Minute)
		contacts = append(contacts, fleet.Contact{Station: fmt.Sprint("gs-", minute%2), Spacecraft: "sat", Start: start, End: start.Add(time.Second), Rates: []fleet.RatePeriod{{Start: start}}})
	}
	return contacts
}

func startService(t *testing.T, name string, nodeLoop loop.Loop, memory *transport.Memory, beforeLeading ...func(*Service)) *Service {
	t.Helper()
	seed, err := control.PrepareSeed(control.Bootstrap{Contacts: newContacts(0, 200), Records: fleet.Records{
		Gateways: []fleet.Gateway{{Name: leaderName}, {Name: outsideName}}, Groups: control.BuildPlacement([]string{leaderName}, 1),
		Stations:   []fleet.Station{{Name: "gs-0"}, {Name: "gs-1"}},
		Spacecraft: []fleet.Spacecraft{{Name: "sat", LinkPublicKey: fleet.Key{1}}}, Customers: []fleet.Customer{{Name: "demo"}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	network, registry := memory.AddNode(transport.Peer{Name: name, Role: fleet.RoleGateway}, nodeLoop), fleet.NewRegistry(seed.Records)
	service := New(Config{
		Name: name, Loop: nodeLoop, Network: network, Store: &memoryStore{}, Seed: seed, Logger: discardLogger,
		IsSoleVoter: func() bool { return name == leaderName },
		Clock:       fleet.ClockFunc(func() fleet.Time { return testNow }),
		Router:      rpc.NewRouter(rpc.Config{Name: name, Loop: nodeLoop, Network: network, Random: rand.New(rand.NewPCG(1, uint64(nodeLoop.Now()))), GetRegistry: func() *fleet.Registry { return registry }}),
	})
	if name == leaderName {
		group := &localGroup{loop: nodeLoop}
		group.machine = service.NewStateMachine(group)
		for _, prepare := range beforeLeading {
			prepare(service)
		}
		group.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 1})
	}
	return service
}

type testCluster struct {
	*loop.Scheduler
	t                       *testing.T
	memory                  *transport.Memory
	leader                  *Service
	station                 *Follower
	stationLoop             *loop.Virtual
	stationStore, markStore memoryStore
}

func newTestCluster(t *testing.T) *testCluster {
	cluster := &testCluster{Scheduler: loop.NewScheduler(1), t: t}
	cluster.memory, cluster.stationLoop = transport.NewMemory(cluster.Scheduler), cluster.NewLoop()
	cluster.leader = startService(t, leaderName, cluster.NewLoop(), cluster.memory)
	cluster.restartStation()
	cluster.RunFor(300 * time.Millisecond)
	cluster.checkStation(100, true)
	return cluster
}

func (c *testCluster) restartStation() {
	c.stationLoop.Kill()
	c.stationLoop = c.NewLoop()
	network := c.memory.AddNode(transport.Peer{Name: stationName, Role: fleet.RoleStation}, c.stationLoop)
	c.station = NewFollower(FollowerConfig{Name: stationName, Loop: c.stationLoop, Network: network, Store: &c.stationStore, MarkStore: &c.markStore, Gateways: []string{leaderName}, Logger: discardLogger})
}

func (c *testCluster) checkStation(expectedContactCount int, expectedIsCurrent bool) {
	c.t.Helper()
	if actual := c.station.GetPlan().CountContacts(); actual != expectedContactCount || c.station.IsCurrent() != expectedIsCurrent {
		c.t.Fatalf("station has %d contacts and IsCurrent %t, expected %d and %t", actual, c.station.IsCurrent(), expectedContactCount, expectedIsCurrent)
	}
}

// extendPlan adds one contact for each station.
func (c *testCluster) extendPlan() {
	change := control.PlanChange{Contacts: newContacts(c.leader.GetPlan().CountContacts(), 2), IsMerge: true}
	command, _, err := control.PreparePlanChange(c.leader.GetView(), change, testNow)
	c.leader.SubmitCommand(control.Command{Plan: command}, func(_ control.Result, submitErr error) { err = errors.Join(err, submitErr) })
	if c.RunFor(20 * time.Millisecond); err != nil {
		c.t.Fatal(err)
	}
}

func TestFollowersGetTheirPartAsDifferences(t *testing.T) {
	cluster := newTestCluster(t)
	outside := startService(t, outsideName, cluster.NewLoop(), cluster.memory)
	cluster.RunFor(2 * time.Second)
	maxMessageBytes, changeCount := 0, 0
	cluster.memory.Route = func(_, _ transport.Peer, _ transport.Protocol, message []byte) (time.Duration, bool) {
		maxMessageBytes = max(maxMessageBytes, len(message))
		return time.Millisecond, true
	}
	cluster.station.OnChange(func() { changeCount++ })
	for range 3 {
		cluster.extendPlan()
	}
	cluster.checkStation(103, true)
	if maxMessageBytes > 1000 || changeCount != 3 {
		t.Errorf("largest message = %d bytes, change count = %d; expected a difference and 3", maxMessageBytes, changeCount)
	}
	if registry := cluster.station.GetRegistry(); len(registry.Customers) != 0 || len(registry.Stations) != 1 {
		t.Errorf("the station has foreign records: %+v", registry.Records)
	}
	if outside.GetPlan().CountContacts() != 206 || outside.GetRegistry().GetCustomer(1) == nil || !outside.IsCurrent() {
		t.Error("the gateway outside the control group lacks the full view")
	}
}

func TestRestartedStationIsNotCurrentUntilConfirmed(t *testing.T) {
	cluster := newTestCluster(t)
	defaultRoute := cluster.memory.Route
	cluster.memory.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
		return 0, false
	}
	cluster.extendPlan()
	cluster.RunFor(time.Minute)
	cluster.checkStation(100, true)
	cluster.restartStation()
	cluster.RunFor(time.Second)
	cluster.checkStation(100, false)
	cluster.stationStore.data[len(cluster.stationStore.data)/2] ^= 1
	cluster.restartStation()
	cluster.checkStation(0, false)
	cluster.memory.Route = defaultRoute
	cluster.RunFor(200 * time.Millisecond)
	cluster.checkStation(101, true)
}

func TestStaleGatewayNeitherRevertsNorConfirmsStation(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.extendPlan()
	startService(t, leaderName, cluster.NewLoop(), cluster.memory)
	cluster.restartStation()
	cluster.RunFor(5 * time.Second)
	cluster.checkStation(101, false)
}

func TestStationConvergesUnderLoss(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.memory.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
		return time.Duration(cluster.Random.IntN(900)) * time.Millisecond, cluster.Random.IntN(3) > 0
	}
	for range 50 {
		cluster.extendPlan()
		cluster.RunFor(300 * time.Millisecond)
	}
	cluster.RunFor(30 * time.Second)
	cluster.checkStation(150, true)
}

func TestConcurrentChangesAndRollback(t *testing.T) {
	ctx, nodeLoop := t.Context(), loop.NewReal()
	service := startService(t, leaderName, nodeLoop, transport.NewMemory(loop.NewScheduler(1)))
	go nodeLoop.Run(ctx)
	if _, err := service.RollbackPlan(ctx, "", 0, control.PlanChange{}); err == nil || !strings.Contains(err.Error(), "no version before") {
		t.Fatalf("rollback of the first version gave %v, expected an error that no version precedes it", err)
	}
	var writers sync.WaitGroup
	for index := range 8 {
		writers.Go(func() {
			if _, err := service.ChangePlan(ctx, "", control.PlanChange{Contacts: newContacts(200+index, 1), IsMerge: true}); err != nil {
				t.Error(err)
			}
		})
	}
	if writers.Wait(); service.GetPlan().CountContacts() != 208 {
		t.Fatalf("contact count = %d, expected 208", service.GetPlan().CountContacts())
	}
	for range 2 {
		result, err := service.RollbackPlan(ctx, "rollback", 0, control.PlanChange{})
		if err != nil || result.Version != 10 || service.GetPlan().CountContacts() != 207 {
			t.Fatalf("rollback = %+v, error %v, expected version 10 with 207 contacts", result, err)
		}
	}
	if versions, err := service.ListPlanVersions(ctx); err != nil || versions[9].Comment != "rollback to version 8" {
		t.Errorf("versions = %+v, error %v", versions, err)
	}
	if retained, err := service.GetPlanVersion(ctx, 8); err != nil || plan.ComputeDiff(retained, service.GetPlan()).CountChanges() != 0 {
		t.Errorf("version 8 differs from the plan after the rollback; error %v", err)
	}
	if _, err := service.RollbackPlan(ctx, "", 99, control.PlanChange{}); !errors.Is(err, control.ErrNotFound) {
		t.Errorf("rollback to version 99 gave %v, expected control.ErrNotFound", err)
	}
	duplicate := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "demo"}}}}
	if _, err := service.ChangeRegistry(ctx, "", duplicate); !errors.Is(err, control.ErrConflict) {
		t.Errorf("error = %v, expected control.ErrConflict", err)
	}
}

func TestSimultaneousPlanChangesCommitInArrivalOrder(t *testing.T) {
	cluster := newTestCluster(t)
	outside := startService(t, outsideName, cluster.NewLoop(), cluster.memory)
	cluster.RunFor(2 * time.Second)
	var actual, expected []string
	submitChange := func(requestID string, change control.PlanChange, expectedOutcome string) {
		expected = append(expected, expectedOutcome)
		options := rpc.Options{Body: wire.Encode(change)}
		changePlanMethod.Call(outside.config.Router, fleet.ControlGroup, requestID, options, func(reply response, body []byte, err error) {
			var result control.PlanResult
			if _, decodeErr := wire.Decode(body, &result); err != nil || decodeErr != nil {
				t.Fatal(err, decodeErr)
			}
			if reply.Error != nil {
				actual = append(actual, reply.Error.Cause)
			} else {
				actual = append(actual, fmt.Sprintf("version %d adds %d", reply.Result.PlanVersion, len(result.Summary.Added)))
			}
		})
	}
	for index := range 30 {
		submitChange(fmt.Sprint(index), control.PlanChange{Contacts: newContacts(200+index, 1), IsMerge: true}, fmt.Sprintf("version %d adds 1", index+2))
	}
	submitChange("29", control.PlanChange{Contacts: newContacts(229, 1), IsMerge: true}, "version 31 adds 1")
	submitChange("same", control.PlanChange{Contacts: newContacts(229, 1), IsMerge: true}, "version 31 adds 0")
	submitChange("same", control.PlanChange{Contacts: newContacts(229, 1), IsMerge: true}, "version 31 adds 0")
	submitChange("stale", control.PlanChange{IsMerge: true, ExpectedVersion: 30}, control.ErrVersionMismatch.Error())
	submitChange("unforced", control.PlanChange{}, control.ErrForceRequired.Error())
	submitChange("replacement", control.PlanChange{Contacts: newContacts(0, 232), ExpectedVersion: 31}, "version 32 adds 2")
	if cluster.RunFor(100 * time.Millisecond); !slices.Equal(actual, expected) {
		t.Errorf("outcomes = %q, expected %q", actual, expected)
	}
	cluster.checkStation(116, true)
}
