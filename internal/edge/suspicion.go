package edge

import (
	"slices"
	"time"
)

// This file delays takeovers while gateways are slow rather than dead. Each takeover
// moves all devices of a gateway, and that load can make the next one seem dead.

// suspicionTable is the recent history of the gateways that have been live.
type suspicionTable struct {
	timing *Timing
	// absentSince has, by name, the zero time for a live gateway.
	absentSince   map[string]time.Time
	takeoverDelay time.Duration
	// takeoverDelay applies to the absences that start before delayEnd.
	delayEnd time.Time
}

func newSuspicionTable(timing *Timing) suspicionTable {
	return suspicionTable{timing: timing, absentSince: map[string]time.Time{}}
}

// listPresumedLive returns, sorted, live and the absent gateways whose takeover is not yet due.
func (t *suspicionTable) listPresumedLive(now time.Time, live []string) (presumed []string) {
	for _, name := range live {
		if duration := now.Sub(t.absentSince[name]); duration <= t.timing.MaxTakeoverDelay {
			if now.After(t.delayEnd) {
				t.takeoverDelay = t.timing.MinTakeoverDelay
			}
			t.takeoverDelay, t.delayEnd = min(max(t.takeoverDelay, 2*duration), t.timing.MaxTakeoverDelay), now.Add(t.timing.FlapMemory)
		}
		t.absentSince[name] = time.Time{}
	}
	for name, since := range t.absentSince {
		if since.IsZero() && !slices.Contains(live, name) {
			since, t.absentSince[name] = now, now
		}
		if since.IsZero() || since.Before(t.delayEnd) && now.Sub(since) < t.takeoverDelay {
			presumed = append(presumed, name)
		}
	}
	slices.Sort(presumed)
	return presumed
}
