package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLaterConnectionOvertakesALateHandshakeInAGap(t *testing.T) {
	l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
	q.host.config.IsInContact = func(fleet.SpacecraftID) bool { return false }
	openConnection := func(key string) (number uint64) {
		open := custody.Open{Spec: custody.Spec{Lifetime: 3 * time.Hour}, Key: key, IsTentative: true, Connection: []byte(key)}
		client.StartFetchInfo(l.Host.Host, q.BuildID(0), protocol.MethodOpen, protocol.OpenCall{Spacecraft: 1, Open: open}, rpc.Options{}, func(info custody.StreamInfo, err error) {
			if number = info.ID.Number; err != nil {
				t.Fatal(err)
			}
		})
		l.RunFor(100 * time.Millisecond)
		return number
	}
	late, later := openConnection("\x00late"), openConnection("\x00later")
	for _, number := range []uint64{later, late} {
		q.ProposeCommand(number, custody.Command{Operation: &custody.Confirm{}}, nil, nil)
		if l.RunFor(5 * time.Second); q.Queue.GetStream(number).IsTentative {
			t.Fatalf("stream %d is tentative after its confirmation", number)
		}
	}
	skiptest.ExpectFailure(t, "links-4", func() error {
		if q.Queue.GetStream(late).GetOrderPosition() < q.Queue.GetStream(later).GetOrderPosition() {
			return fmt.Errorf("stream %d precedes stream %d, whose handshake ended 5 s earlier", late, later)
		}
		return nil
	})
}
