package client

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

func TestQuorumTimerRefusesEarlyOnlyWithoutAQuorum(t *testing.T) {
	const shardID = 4
	for _, test := range []struct {
		hasLeader                 bool
		replica                   string
		maxDelay, expectedTimeout time.Duration
	}{
		{false, "dead", SlowLeaderTimeout, 5 * time.Second}, {false, "dead", StallTimeout, 5 * time.Second},
		{false, "gateway", SlowLeaderTimeout, 10 * time.Second}, {false, "gateway", StallTimeout, 7 * time.Second},
		{true, "gateway", SlowLeaderTimeout, 30 * time.Second}, {true, "gateway", StallTimeout, 7 * time.Second},
	} {
		registry := fleet.NewRegistry(fleet.Records{
			Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: shardID}}, Groups: []fleet.Placement{{Group: shardID, Replicas: []string{test.replica}}},
		})
		scheduler := loop.NewScheduler(1)
		nodeLoop := scheduler.NewLoop()
		router := rpc.NewRouter(rpc.Config{Name: "gateway", Loop: nodeLoop, Random: scheduler.Random})
		if test.hasLeader {
			router.Serve(shardID, fleet.Fence{Term: 1})
		}
		host := NewNode(Config{Loop: nodeLoop, Router: router, Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry }}).GetHost(shardID)
		var refusedAt time.Duration
		host.newQuorumTimer(1, test.maxDelay, func() { refusedAt = scheduler.Now() }).start()
		if scheduler.RunFor(time.Minute); refusedAt != test.expectedTimeout {
			t.Errorf("%+v: refused at %v", test, refusedAt)
		}
	}
}

func TestQuorumTimerOutlastsABriefLossOfTheLeader(t *testing.T) {
	const shardID = 4
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: shardID}}})
	scheduler := loop.NewScheduler(1)
	nodeLoop := scheduler.NewLoop()
	router := rpc.NewRouter(rpc.Config{Name: "gateway", Loop: nodeLoop, Random: scheduler.Random})
	host := NewNode(Config{Loop: nodeLoop, Router: router, Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry }}).GetHost(shardID)
	isRefused := false
	host.newQuorumTimer(1, SlowLeaderTimeout, func() { isRefused = true }).start()
	for _, absence := range []time.Duration{leaderlessTimeout / 2, 2 * leaderlessTimeout} {
		router.Serve(shardID, fleet.Fence{Term: 1})
		scheduler.RunFor(callTimeout)
		router.Resign(shardID)
		if scheduler.RunFor(absence); isRefused != (absence > leaderlessTimeout) {
			t.Errorf("isRefused is %t after %v without a leader", isRefused, absence)
		}
	}
}
