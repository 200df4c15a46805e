package gateway

import (
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Gateway a leads the control group during a replay, and the only shard is on b, which has no Core.
func TestRemediesFollowTheRegistryAndThePeersVersion(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	network, mainLoop := transport.NewMemory(scheduler), scheduler.NewLoop()
	records := fleet.Records{
		Version: 1, Gateways: []fleet.Gateway{{Name: "a"}, {Name: "b"}}, Stations: []fleet.Station{{Name: "gs-1"}},
		Groups:   []fleet.Placement{{Epoch: 1, Replicas: []string{"a"}}, {Group: 1, Epoch: 1, Replicas: []string{"b"}}},
		Recovery: fleet.Recovery{Suspension: fleet.SuspensionReplaying, AwaitedStations: []string{"gs-1"}},
	}
	var incompatiblePeers []string
	core, err := NewCore(CoreConfig{
		Name: "a", Loop: mainLoop, DataLoops: []loop.Loop{scheduler.NewLoop()}, Network: network.AddNode(transport.Peer{Name: "a", Role: fleet.RoleGateway}, mainLoop), FS: vfs.NewMemory(),
		ReadWallClock: func() time.Time { return time.Unix(2e9, 0).Add(scheduler.Now()) }, Random: rand.New(rand.NewPCG(1, 1)), Entropy: cryptorand.Reader,
		Logger: slog.New(slog.DiscardHandler), Seed: &control.Seed{Records: records}, LinkPrivateKey: pki.GeneratePrivateKey(), OnFatal: func(err error) { t.Error(err) },
		ListIncompatiblePeers: func() []string { return incompatiblePeers },
	})
	if err != nil {
		t.Fatal(err)
	}
	expectRemedy := func(code, expected string) {
		t.Helper()
		scheduler.RunFor(3 * time.Second)
		var status api.Status
		core.describeGroups(&status)
		for _, problem := range status.Problems {
			if problem.Code == code && problem.Remedy == expected {
				return
			}
		}
		t.Errorf("the problems are %+v, expected %s with the remedy %q", status.Problems, code, expected)
	}
	expectRemedy("no_leader", replayRemedy)
	incompatiblePeers = []string{"gs-1"}
	expectRemedy("station_version_refused", transport.UpgradeRemedy)
	expectRemedy("no_leader", replayRemedy)
	incompatiblePeers = []string{"b"}
	expectRemedy("gateway_version_refused", transport.UpgradeRemedy)
	expectRemedy("no_leader", transport.UpgradeRemedy)
	var status api.Status
	if core.describeNodes(&status, routeReports{}); !strings.HasPrefix(status.Problems[0].Message, "a has not reported") {
		t.Errorf("the problems are %+v, expected one for the missing report of a", status.Problems)
	}
}
