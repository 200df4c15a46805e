package client

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

func TestQuorumTimerExpiresWithinTenSecondsWithOrWithoutALeader(t *testing.T) {
	const shardID, otherShardID = 4, 5
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: shardID}}})
	for served, expectedTimeout := range map[fleet.GroupID]time.Duration{shardID: 8 * time.Second, otherShardID: callTimeout} {
		scheduler := loop.NewScheduler(1)
		nodeLoop := scheduler.NewLoop()
		router := rpc.NewRouter(rpc.Config{Name: "gateway", Loop: nodeLoop, Random: scheduler.Random})
		router.Serve(served, fleet.Fence{Term: 1})
		host := NewNode(Config{Loop: nodeLoop, Router: router, Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry }}).GetHost(shardID)
		var refusedAt time.Duration
		host.newQuorumTimer(1, func() { refusedAt = scheduler.Now() }).start()
		if scheduler.RunFor(time.Minute); refusedAt != expectedTimeout {
			t.Errorf("served group %d: refused at %v, expected %v", served, refusedAt, expectedTimeout)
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
	host.newQuorumTimer(1, func() { isRefused = true }).start()
	for _, absence := range []time.Duration{leaderlessTimeout / 2, 2 * leaderlessTimeout} {
		router.Serve(shardID, fleet.Fence{Term: 1})
		scheduler.RunFor(callTimeout)
		router.Resign(shardID)
		if scheduler.RunFor(absence); isRefused != (absence > leaderlessTimeout) {
			t.Errorf("isRefused is %t after %v without a leader", isRefused, absence)
		}
	}
}
