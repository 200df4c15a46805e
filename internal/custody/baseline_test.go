package custody

import (
	"testing"
	"time"
)

func TestWriteBeforeAFormerLOSIsDelayedOnlyBehindUndeliveredBytes(t *testing.T) {
	for deliveredBytes, expected := range map[uint64][]EventKind{5: nil, 4: {EventDelayed}} {
		pair := newTestPair(t)
		number := pair.ground.openStream(0)
		setEstimate := func(delay time.Duration) {
			pair.ground.apply(0, Command{Operation: &SetEstimates{Estimates: []Estimate{{Number: number, Arrival: pair.now.Add(delay), PassEnd: pair.now.Add(delay + time.Minute)}}}}, 0)
		}
		pair.ground.apply(number, Command{Operation: &Append{}}, 5)
		pair.ground.release(number, 5)
		setEstimate(0)
		pair.ground.saveReport(Report{Number: number, Durable: deliveredBytes, Delivered: deliveredBytes})
		pair.ground.apply(number, Command{Operation: &Append{Offset: 5}}, 5)
		setEstimate(10 * time.Minute)
		pair.requireEventKinds(expected...)
	}
}
