package handover

import (
	"slices"
	"time"
)

// This file delays takeovers while gateways are slow rather than dead. Each takeover
// moves all devices of a gateway, and that load can make the next one seem dead.

// SuspicionConfig bounds the delay of a takeover, which applies for FlapMemory after a short absence.
type SuspicionConfig struct {
	MinTakeoverDelay, MaxTakeoverDelay, FlapMemory time.Duration
}

// SuspicionTable is the recent history of the gateways that have been live.
type SuspicionTable struct {
	config SuspicionConfig
	// absentSince has, by name, the zero time for a live gateway.
	absentSince   map[string]time.Time
	takeoverDelay time.Duration
	// takeoverDelay applies to the absences that start before delayEnd.
	delayEnd time.Time
}

// NewSuspicionTable returns an empty table.
func NewSuspicionTable(config SuspicionConfig) SuspicionTable {
	return SuspicionTable{config: config, absentSince: map[string]time.Time{}}
}

// ListPresumedLive returns, sorted, live and the absent gateways whose takeover is not yet due.
func (t *SuspicionTable) ListPresumedLive(now time.Time, live []string) (presumed []string) {
	for _, name := range live {
		if duration := now.Sub(t.absentSince[name]); duration <= t.config.MaxTakeoverDelay {
			if now.After(t.delayEnd) {
				t.takeoverDelay = t.config.MinTakeoverDelay
			}
			t.takeoverDelay, t.delayEnd = min(max(t.takeoverDelay, 2*duration), t.config.MaxTakeoverDelay), now.Add(t.config.FlapMemory)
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
