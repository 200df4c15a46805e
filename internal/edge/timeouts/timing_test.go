package timeouts

import (
	"strings"
	"testing"
)

func TestInvalidTimingNamesItsField(t *testing.T) {
	if err := NewTiming().Validate(); err != nil {
		t.Fatal(err)
	}
	for name, modify := range map[string]func(*Timing){
		"TrickleInterval": func(timing *Timing) { timing.TrickleInterval = 0 },
		"StallTimeout":    func(timing *Timing) { timing.StallTimeout = timing.MonitorInterval - 1 },
	} {
		invalid := NewTiming()
		modify(invalid)
		if err := invalid.Validate(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("Validate returned %v, expected an error about %s", err, name)
		}
	}
}
