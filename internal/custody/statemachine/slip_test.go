package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestConfirmationAfterTheEstimatedPassIsReportedDelayed(t *testing.T) {
	for name, test := range map[string]struct {
		reportDelay      time.Duration
		isConfirmedEarly bool
		expected         []custody.EventKind
	}{
		"during the pass":      {-time.Second, false, nil},
		"forwarded after LOS":  {maxReportDelay, false, nil},
		"in a later pass":      {time.Minute, false, []custody.EventKind{custody.EventDelayed}},
		"bytes after the pass": {time.Minute, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number, passEnd := pair.ground.openStream(0), pair.now.Add(time.Minute)
			pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 700)
			pair.ground.release(number, 700)
			if pair.ground.apply(0, custody.Command{Operation: &custody.SetEstimates{Estimates: []custody.Estimate{{Number: number, Arrival: pair.now, PassEnd: passEnd}}}}, 0); test.isConfirmedEarly {
				pair.ground.saveReport(custody.Report{Number: number, Durable: 700})
			}
			pair.now = passEnd.Add(test.reportDelay)
			pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 700}}, 100)
			pair.ground.release(number, 800)
			pair.ground.saveReport(custody.Report{Number: number, Durable: 799})
			pair.ground.saveReport(custody.Report{Number: number, Durable: 800})
			pair.requireEventKinds(test.expected...)
		})
	}
}
