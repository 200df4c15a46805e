package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestWriteBeforeAFormerLOSIsDelayedOnlyBehindUndeliveredBytes(t *testing.T) {
	for deliveredBytes, expected := range map[uint64][]custody.EventKind{5: nil, 4: {custody.EventDelayed}} {
		pair := newTestPair(t)
		number := pair.ground.openStream(0)
		setEstimate := func(delay time.Duration) {
			pair.ground.apply(0, custody.Command{Operation: &custody.SetEstimates{Estimates: []custody.Estimate{{Number: number, Arrival: pair.now.Add(delay), PassEnd: pair.now.Add(delay + time.Minute)}}}}, 0)
		}
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 5)
		pair.ground.release(number, 5)
		setEstimate(0)
		pair.ground.saveReport(custody.Report{Number: number, Durable: deliveredBytes, Delivered: deliveredBytes})
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 5}}, 5)
		setEstimate(10 * time.Minute)
		pair.requireEventKinds(expected...)
	}
}
