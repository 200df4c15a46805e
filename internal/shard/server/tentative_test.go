package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLeaderExpiresNoConnectionDuringItsHandshake(t *testing.T) {
	for hasEarlierRelease, expected := range map[bool]custody.State{false: custody.StateQueued, true: custody.StateExpired} {
		l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
		q.host.config.HasEarlierRelease, q.host.formats = func() bool { return hasEarlierRelease }, formatCheck{}
		open := &custody.Open{Spec: custody.Spec{Lifetime: time.Hour}, RegistryVersion: 1 << 20, Connection: []byte{1}, IsTentative: true}
		var number uint64
		q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { number = result.Stream.ID.Number })
		l.RunFor(0)
		q.host.config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(2 * time.Hour) })
		q.ProposeCommand(0, custody.Command{Operation: &custody.Expire{}}, nil, nil)
		if l.RunFor(0); q.Queue.GetStream(number).State != expected {
			t.Errorf("with hasEarlierRelease = %t, the state is %s, expected %s", hasEarlierRelease, q.Queue.GetStream(number).State, expected)
		}
	}
}
