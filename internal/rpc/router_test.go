package rpc

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const methodDouble Method[int, int] = "double"

type testCluster struct {
	*loop.Scheduler
	network *transport.Memory
	routers map[string]*Router
	loops   map[string]*loop.Virtual
}

// newTestCluster starts gateways a, b and c, whose handlers answer after replyDelay.
func newTestCluster(seed uint64, replyDelay time.Duration) *testCluster {
	scheduler := loop.NewScheduler(seed)
	cluster := &testCluster{scheduler, transport.NewMemory(scheduler), map[string]*Router{}, map[string]*loop.Virtual{}}
	registry := fleet.NewRegistry(fleet.Records{Gateways: []fleet.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	for _, gateway := range registry.Gateways {
		nodeLoop := scheduler.NewLoop()
		router := NewRouter(Config{
			Name: gateway.Name, Loop: nodeLoop, Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry },
			Network: cluster.network.AddNode(transport.Peer{Name: gateway.Name, Role: fleet.RoleGateway}, nodeLoop),
		})
		methodDouble.Handle(router, func(call *Incoming[int, int]) {
			nodeLoop.NewTimer(func() { call.Reply(2*call.Request, call.Body) }).Reset(replyDelay)
		})
		cluster.routers[gateway.Name], cluster.loops[gateway.Name] = router, nodeLoop
	}
	return cluster
}

func TestEveryCallCompletesOnceDespiteLossAndAPausedLeader(t *testing.T) {
	for seed := range uint64(30) {
		cluster := newTestCluster(seed, 300*time.Millisecond)
		cluster.network.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
			return time.Duration(cluster.Random.IntN(20)) * time.Millisecond, cluster.Now() > 2*time.Second || cluster.Random.IntN(4) > 0
		}
		cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
		if seed%2 == 0 {
			cluster.Schedule(time.Second, func() {
				cluster.loops["b"].Pause()
				cluster.routers["c"].Serve(1, fleet.Fence{Term: 2})
			})
		}
		var replyCounts [40]int
		for index := range replyCounts {
			methodDouble.Call(cluster.routers["a"], 1, index, Options{Body: make([]byte, index<<10), IsUplink: index%2 == 1}, func(response int, body []byte, err error) {
				if replyCounts[index]++; err != nil || response != 2*index || len(body) != index<<10 {
					t.Errorf("seed %d: call %d returned %d, %d bytes, %v", seed, index, response, len(body), err)
				}
			})
			cluster.RunFor(50 * time.Millisecond)
		}
		cluster.RunFor(2 * time.Second)
		for index, count := range replyCounts {
			if count != 1 {
				t.Fatalf("seed %d: call %d completed %d times", seed, index, count)
			}
		}
	}
}

func TestLongPollsMoveToANewLeaderInBatchesNewestFirst(t *testing.T) {
	const callCount = 10 * longPollBatchCount
	cluster := newTestCluster(1, time.Hour)
	var arrived []int
	methodDouble.Handle(cluster.routers["c"], func(call *Incoming[int, int]) { arrived = append(arrived, call.Request) })
	cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
	for index := range callCount {
		methodDouble.Call(cluster.routers["a"], 1, index, Options{IsLongPoll: index > 0}, func(int, []byte, error) {})
	}
	cluster.RunFor(time.Second)
	cluster.routers["c"].Serve(1, fleet.Fence{Term: 2})
	if cluster.RunFor(3 * longPollBatchInterval); len(arrived) > callCount/2 || arrived[0] != 0 || !slices.Contains(arrived, callCount-1) {
		t.Errorf("calls %v arrived first, expected the ordinary call and the newest long polls", arrived)
	}
	if cluster.RunFor(time.Second); len(arrived) != callCount {
		t.Errorf("%d calls arrived, expected %d", len(arrived), callCount)
	}
}

func TestLeaderRejectsOnlyATokenThatItKnowsToBeRevoked(t *testing.T) {
	cluster := newTestCluster(1, 0)
	leader := cluster.routers["a"]
	registry := fleet.NewRegistry(fleet.Records{
		Version: 5, Gateways: leader.config.GetRegistry().Gateways,
		Tokens: []fleet.Token{{Hash: "valid"}, {Hash: "narrowed", Engineer: 1}}, Engineers: []fleet.Engineer{{ID: 1, NarrowedVersion: 4}},
	})
	leader.config.GetRegistry = func() *fleet.Registry { return registry }
	leader.Serve(1, fleet.Fence{Term: 1})
	for credential, expected := range map[Credential]error{
		{"valid", 4, 1}: nil, {"revoked", 4, 1}: ErrRevoked, {"new", 6, 0}: nil, {"narrowed", 4, 1}: nil, {"narrowed", 3, 1}: rejectionErrors[kindOutdated],
	} {
		for _, caller := range []string{"a", "b"} {
			actual := ErrUnavailable
			methodDouble.Call(cluster.routers[caller], 1, 1, Options{Credential: credential}, func(_ int, _ []byte, err error) { actual = err })
			if cluster.RunFor(time.Second); !errors.Is(actual, expected) {
				t.Errorf("the call of %s with %v returned %v, expected %v", caller, credential, actual, expected)
			}
		}
	}
}

func TestCallWithoutALeaderTimesOut(t *testing.T) {
	cluster := newTestCluster(1, 0)
	var result error
	methodDouble.Call(cluster.routers["a"], 1, 1, Options{Timeout: time.Second}, func(_ int, _ []byte, err error) { result = err })
	if cluster.RunFor(time.Second); !errors.Is(result, ErrUnavailable) {
		t.Fatalf("the call returned %v", result)
	}
}

func TestOnlyANodesOwnCallWaitsForASlowLeader(t *testing.T) {
	for tokenHash, expected := range map[string]error{"": nil, "token": ErrUnavailable} {
		cluster, actual := newTestCluster(1, 3*time.Second), ErrRevoked
		cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
		options := Options{Timeout: time.Second, SlowLeaderTimeout: 5 * time.Second, Credential: Credential{TokenHash: tokenHash}}
		methodDouble.Call(cluster.routers["a"], 1, 1, options, func(_ int, _ []byte, err error) { actual = err })
		if cluster.RunFor(4 * time.Second); !errors.Is(actual, expected) {
			t.Errorf("the call with token hash %q returned %v, expected %v", tokenHash, actual, expected)
		}
	}
}

func TestCallsOfADeadGatewayAreCancelled(t *testing.T) {
	cluster := newTestCluster(1, time.Hour)
	server := cluster.routers["b"]
	server.Serve(1, fleet.Fence{Term: 1})
	methodDouble.Call(cluster.routers["a"], 1, 1, Options{}, func(int, []byte, error) {})
	if cluster.RunFor(time.Second); len(server.incoming) != 1 {
		t.Fatalf("the server holds %d calls", len(server.incoming))
	}
	cluster.loops["a"].Kill()
	if cluster.RunFor(time.Second); len(server.incoming) != 0 || len(server.ListLiveGateways()) != 2 {
		t.Fatalf("the server holds %d calls and sees %v", len(server.incoming), server.ListLiveGateways())
	}
}

func TestSilenceAllowanceKeepsASlowGatewayLive(t *testing.T) {
	cluster := newTestCluster(1, 0)
	observer := cluster.routers["b"]
	observer.config.GetSilenceAllowance = func() time.Duration { return 2 * time.Second }
	cluster.RunFor(time.Second)
	cluster.loops["a"].Pause()
	for _, expectedCount := range []int{3, 2} {
		if cluster.RunFor(2 * time.Second); len(observer.ListLiveGateways()) != expectedCount {
			t.Errorf("%v are live at %s, expected %d gateways", observer.ListLiveGateways(), cluster.Now(), expectedCount)
		}
	}
}

func TestGatewayLearnsThatItIsNotHeard(t *testing.T) {
	cluster := newTestCluster(1, 0)
	for _, step := range []struct {
		isBlocked     bool
		expectedCount int
	}{{false, 3}, {true, 1}, {false, 3}} {
		cluster.network.Route = func(from, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
			return 0, !step.isBlocked || from.Name != "a"
		}
		cluster.RunFor(time.Second)
		if router := cluster.routers["a"]; len(router.ListTwoWayGateways()) != step.expectedCount || len(router.ListLiveGateways()) != 3 {
			t.Fatalf("%+v: two-way gateways are %v, live gateways are %v", step, router.ListTwoWayGateways(), router.ListLiveGateways())
		}
	}
}

func FuzzMessageFromAStationIsDropped(f *testing.F) {
	f.Add([]byte{1, 3, 1, 0, 1, 1, 1, 6, 'd', 'o', 'u', 'b', 'l', 'e', 1, 2})
	f.Fuzz(func(t *testing.T, message []byte) {
		router := newTestCluster(1, 0).routers["a"]
		router.Serve(1, fleet.Fence{})
		router.receiveMessage(transport.Peer{Name: "gs-01", Role: fleet.RoleStation}, message)
		if router.MalformedCount.Load() != 1 || len(router.incoming) != 0 {
			t.Fatal("a station's message was accepted")
		}
		router.receiveMessages(transport.Peer{Name: "b", Role: fleet.RoleGateway}, message)
	})
}

func TestCallsShareMessagesAndOvertakeAnotherCustomers(t *testing.T) {
	const busyCount = 5000
	cluster, messageCount := newTestCluster(1, 0), 0
	var handled []int
	methodDouble.Handle(cluster.routers["b"], func(call *Incoming[int, int]) { handled = append(handled, call.Request) })
	cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
	cluster.RunFor(time.Second + announceInterval/2)
	cluster.network.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
		messageCount++
		return 0, true
	}
	for index := range busyCount + 1 {
		options := Options{Credential: Credential{Customer: fleet.CustomerID(1 + index/busyCount)}}
		if cancel := methodDouble.Call(cluster.routers["a"], 1, index, options, func(int, []byte, error) {}); index == 0 {
			cancel()
		}
	}
	cluster.RunFor(time.Millisecond)
	if position := slices.Index(handled, busyCount); len(handled) != busyCount || position > loop.SliceLength || messageCount > busyCount/100 {
		t.Errorf("%d calls ran from %d messages, the second customer's at position %d; expected %d", len(handled), messageCount, position, busyCount)
	}
}

func TestUplinkBodyOvertakesBulkBodies(t *testing.T) {
	cluster := newTestCluster(1, 0)
	cluster.network.GetConditions = func(transport.Peer, transport.Peer) transport.Conditions {
		return transport.Conditions{RateBytesPerSecond: 1e6}
	}
	cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
	var order []int
	methodDouble.Handle(cluster.routers["b"], func(call *Incoming[int, int]) { order = append(order, call.Request) })
	cluster.RunFor(time.Second)
	const uplinkIndex = 10
	for index := range uplinkIndex + 1 {
		methodDouble.Call(cluster.routers["a"], 1, index, Options{Body: make([]byte, 100<<10), IsUplink: index == uplinkIndex}, func(int, []byte, error) {})
	}
	if cluster.RunFor(2 * time.Second); len(order) != uplinkIndex+1 || slices.Index(order, uplinkIndex) > 1 {
		t.Errorf("the calls arrived in the order %v, expected %d among the first two", order, uplinkIndex)
	}
}
