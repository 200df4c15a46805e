package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLeaderLogsNewFieldsOnlyWithoutAGatewayOfAnEarlierRelease(t *testing.T) {
	for _, hasEarlierRelease := range []bool{false, true} {
		l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
		q.host.formats = formatCheck{hasEarlierRelease, q.Loop.Now() + time.Minute}
		q.host.config.IsInContact = func(fleet.SpacecraftID) bool { return false }
		open := custody.Open{Spec: custody.Spec{Lifetime: 3 * time.Hour}, Key: "\x00key", IsTentative: true}
		var number uint64
		client.StartFetchInfo(l.Host.Host, q.BuildID(0), protocol.MethodOpen, protocol.OpenCall{Spacecraft: 1, Open: open}, rpc.Options{}, func(info custody.StreamInfo, err error) {
			if number = info.ID.Number; err != nil {
				t.Fatal(err)
			}
		})
		q.store.SaveSpools([]custody.Spool{{Contact: "gs-1"}})
		q.store.SaveOneWayProgress(nil)
		l.RunFor(100 * time.Millisecond)
		for name, isLogged := range map[string]bool{
			"IsOrderedByFirstUse": q.Queue.GetStream(number).IsOrderedByFirstUse, "SaveSpools": len(q.Queue.GetSpools()) > 0, "Until": q.Queue.GetOneWayProgressUntil() != 0,
		} {
			if isLogged == hasEarlierRelease {
				t.Errorf("with hasEarlierRelease = %t, %s is logged: %t", hasEarlierRelease, name, isLogged)
			}
		}
	}
}

func TestLeaderLogsNoNewFieldsWhileTheReleaseOfAGatewayIsUnknown(t *testing.T) {
	registry := fleet.NewRegistry(fleet.Records{
		Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Gateways: []fleet.Gateway{{Name: "node"}, {Name: "never-connected"}},
	})
	l := startLocalLeader(0, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	skiptest.ExpectFailure(t, "links-2", func() error {
		if l.mayLogNewFormats() {
			return errors.New("mayLogNewFormats is true before each gateway has told its release")
		}
		return nil
	})
}
