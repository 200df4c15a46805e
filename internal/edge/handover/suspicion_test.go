package handover

import (
	"slices"
	"testing"
	"time"
)

func TestTakeoverWaitsOnlyAfterAGatewayWasSlow(t *testing.T) {
	gatewayNames := []string{"a", "b", "c"}
	table, start := NewSuspicionTable(SuspicionConfig{time.Second, 3 * time.Second, 20 * time.Second}), time.Now()
	for _, step := range []struct {
		atMilliseconds         int
		isLive, isPresumedLive bool
	}{
		{0, true, true},
		{1000, false, false},
		{1200, true, true},
		{2000, false, true},
		{2900, true, true},
		{4000, false, true},
		{5700, false, true},
		{5900, false, false},
		{9000, true, true},
		{23_000, false, false},
		{27_000, true, true}, // That absence was a failure.
		{28_000, false, false},
	} {
		live := gatewayNames
		if !step.isLive {
			live = gatewayNames[1:]
		}
		presumed := table.ListPresumedLive(start.Add(time.Duration(step.atMilliseconds)*time.Millisecond), live)
		if slices.Equal(presumed, gatewayNames) != step.isPresumedLive {
			t.Errorf("step %+v presumes %v live", step, presumed)
		}
	}
}
