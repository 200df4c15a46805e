package custody

import (
	"testing"
	"time"
)

func TestConfirmationAfterTheEstimatedPassIsReportedDelayed(t *testing.T) {
	for name, test := range map[string]struct {
		reportDelay      time.Duration
		isConfirmedEarly bool
		expected         []EventKind
	}{
		"during the pass":      {-time.Second, false, nil},
		"forwarded after LOS":  {maxReportDelay, false, nil},
		"in a later pass":      {time.Minute, false, []EventKind{EventDelayed}},
		"bytes after the pass": {time.Minute, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number, passEnd := pair.ground.openStream(0), pair.now.Add(time.Minute)
			pair.ground.apply(number, Command{Operation: &Append{}}, 700)
			pair.ground.release(number, 700)
			if pair.ground.apply(0, Command{Operation: &SetEstimates{Estimates: []Estimate{{Number: number, Arrival: pair.now, PassEnd: passEnd}}}}, 0); test.isConfirmedEarly {
				pair.ground.saveReport(Report{Number: number, Durable: 700})
			}
			pair.now = passEnd.Add(test.reportDelay)
			pair.ground.apply(number, Command{Operation: &Append{Offset: 700}}, 100)
			pair.ground.release(number, 800)
			pair.ground.saveReport(Report{Number: number, Durable: 799})
			pair.ground.saveReport(Report{Number: number, Durable: 800})
			pair.requireEventKinds(test.expected...)
		})
	}
}
