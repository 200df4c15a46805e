package control

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestEachGatewayKnowsTheUTCOffsetOfAPastTime(t *testing.T) {
	state := newSeededState(t)
	start := fleet.FromTime(time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC))
	for index, offset := range []time.Duration{time.Second, -time.Hour} {
		if _, err := state.applyRegistryChange(RegistryChange{UTCOffset: &offset, RecordsUTCOffset: true}, start.Add(time.Duration(index)*time.Minute)); err != nil {
			t.Fatal(err)
		}
	}
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: newAccount("engineer-2", 2)}})
	var update Update
	if _, err := wire.Decode(wire.Encode(ComputeUpdate(NewView(), state.GetView())), &update); err != nil {
		t.Fatal(err)
	}
	follower, err := NewView().ApplyUpdate(update)
	if err != nil {
		t.Fatal(err)
	}
	for name, view := range map[string]View{"leader": state.GetView(), "follower": follower, "snapshot": restoreSnapshot(t, state).GetView()} {
		for elapsed, expected := range map[time.Duration]time.Duration{-time.Second: 0, time.Second: time.Second, time.Hour: -time.Hour} {
			if offset := view.Registry.FindUTCOffset(start.Add(elapsed)); offset != expected {
				t.Errorf("%s after the first correction, the %s has the offset %s, expected %s", elapsed, name, offset, expected)
			}
		}
	}
}
