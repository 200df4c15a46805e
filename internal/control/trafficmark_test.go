package control

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestMarkIsLostUnlessItsRunReachedIt(t *testing.T) {
	state := NewState()
	state.acceptLostMarks(5)
	for _, mark := range []TrafficMark{{10, 10}, {10, 20}, {40, 40}, {10, 15}} {
		state.recordMark(mark)
	}
	for mark, isLost := range map[TrafficMark]bool{{}: false, {3, 4}: false, {10, 20}: false, {40, 40}: false, {10, 21}: true, {15, 16}: true, {30, 30}: true, {50, 50}: true} {
		if state.IsMarkLost(mark) != isLost {
			t.Errorf("IsMarkLost(%v) is %t, expected %t", mark, !isLost, isLost)
		}
	}
	for run := range uint64(maxMarkedRunCount) {
		state.recordMark(TrafficMark{100 + run, fleet.Time(100 + run)})
	}
	if len(state.marks.Runs) != maxMarkedRunCount || state.IsMarkLost(TrafficMark{10, 20}) || !state.IsMarkLost(TrafficMark{50, 50}) {
		t.Errorf("the history has %d runs and the horizon %d, expected %d and 40", len(state.marks.Runs), state.marks.Horizon, maxMarkedRunCount)
	}
}
