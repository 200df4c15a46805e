package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestLeaderLogsNewFieldsOnlyWithoutAGatewayOfAnEarlierRelease(t *testing.T) {
	for _, hasEarlierRelease := range []bool{false, true} {
		l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
		q.host.config.HasEarlierRelease, q.host.formats = func() bool { return hasEarlierRelease }, formatCheck{}
		q.host.config.IsInContact = func(fleet.SpacecraftID) bool { return false }
		open := custody.Open{Spec: custody.Spec{Lifetime: 3 * time.Hour}, Key: "\x00key", IsTentative: true}
		var number uint64
		client.StartFetchInfo(l.Host.Host, q.BuildID(0), protocol.MethodOpen, protocol.OpenCall{Spacecraft: 1, Open: open}, rpc.Options{}, func(info custody.StreamInfo, err error) {
			if number = info.ID.Number; err != nil {
				t.Fatal(err)
			}
		})
		q.store.SaveSpools([]custody.Spool{{Contact: "gs-1"}})
		q.store.SaveOneWayProgress([]custody.StreamPosition{{Stream: 2, Position: 9, Presumed: custody.PresumedRange{End: 9}}})
		l.RunFor(100 * time.Millisecond)
		for name, isLogged := range map[string]bool{
			"IsOrderedByFirstUse": q.Queue.GetStream(number).IsOrderedByFirstUse, "SaveSpools": len(q.Queue.GetSpools()) > 0, "Until": q.Queue.GetOneWayProgressUntil() != 0,
			"Presumed": q.Queue.GetOneWayProgress()[0].Presumed.End != 0,
		} {
			if isLogged == hasEarlierRelease {
				t.Errorf("with hasEarlierRelease = %t, %s is logged: %t", hasEarlierRelease, name, isLogged)
			}
		}
	}
}
