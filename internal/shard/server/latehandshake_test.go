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
	sendCommand := func(number uint64, operation custody.Operation) {
		l.SendCommand(custody.Command{Stream: q.BuildID(number), Operation: operation}, rpc.Options{}, func(_ protocol.StreamReply, err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		l.RunFor(time.Second)
	}
	sendCommand(late, &custody.OrderByFirstUse{})
	sendCommand(later, &custody.Confirm{})
	sendCommand(late, &custody.Confirm{})
	sendCommand(later, &custody.OrderByFirstUse{}) // A delayed repeat.
	if q.Queue.GetStream(late).IsTentative || q.Queue.GetStream(late).GetOrderPosition() < q.Queue.GetStream(later).GetOrderPosition() {
		t.Errorf("stream %d is tentative or precedes stream %d, whose handshake ended earlier", late, later)
	}
}
