package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// startClockEpoch moves the time by step, and commits a new epoch.
func (p *testPair) startClockEpoch(step time.Duration) {
	p.advanceTime(step)
	p.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(p.now, false)}, 0)
}

// correctClock moves the time by step, and commits an epoch that has measured it.
func (p *testPair) correctClock(step time.Duration) {
	origin := p.ground.history.Correction.Origin.ResolveEpoch(p.ground.GetClockEpoch())
	p.now, origin.Step = p.now.Add(step), origin.Step+step
	p.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(p.now, true), ClockOrigin: origin}, 0)
}

func TestDeadlinesMoveWithAStepOfClusterTime(t *testing.T) {
	const unit = 30 * time.Minute
	type clockStep struct {
		step     time.Duration
		isReboot bool
	}
	for name, test := range map[string]struct {
		steps         []clockStep
		expectedShift time.Duration
	}{
		"backward":                      {[]clockStep{{-unit, false}}, -unit},
		"backward at a reboot":          {[]clockStep{{-unit, true}}, -unit + time.Minute},
		"backward three times":          {[]clockStep{{-unit, false}, {-unit, true}, {-unit, false}}, -3 * unit},
		"forward":                       {[]clockStep{{unit, false}}, unit},
		"further forward than back":     {[]clockStep{{-unit, false}, {2 * unit, false}}, unit},
		"undone at a reboot":            {[]clockStep{{-9 * unit, false}, {9 * unit, true}}, 0},
		"undone after a reboot":         {[]clockStep{{-9 * unit, false}, {0, true}, {9 * unit, false}}, 0},
		"reboot ahead, corrected":       {[]clockStep{{unit, true}, {-unit, false}}, 0},
		"reboot ahead, reboot back":     {[]clockStep{{unit, true}, {-unit, true}}, 0},
		"reboot behind, corrected":      {[]clockStep{{-9 * unit, true}, {9 * unit, false}}, time.Minute},
		"reboot behind, reboot forward": {[]clockStep{{-9 * unit, true}, {9 * unit, true}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			pair.startClockEpoch(0)
			number, class, deadline := pair.saveUpload(100), Class{Customer: 1}, pair.now.Add(testLifetime)
			pair.ground.apply(0, Command{SaveDatagram: &SaveDatagram{Counter: 1, Class: class, Datagram: Datagram{Deadline: deadline}}}, 10)
			pair.now = pair.now.Add(time.Minute)
			for _, next := range test.steps {
				if !next.isReboot {
					pair.correctClock(next.step)
					continue
				}
				pair.now = pair.now.Add(next.step)
				pair.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(pair.now, false)}, 0)
			}
			stream, queue, expected := pair.ground.getStream(number), pair.ground.GetQueue(1), deadline.Add(test.expectedShift)
			actual := []fleet.Time{stream.BuildInfo().Deadline, stream.Spec.ConnectDeadline, queue.ListDatagrams(class)[0].Deadline, pair.ground.GetNextDeadline(stream)}
			if slices.Min(actual) != expected || slices.Max(actual) != expected {
				t.Fatalf("the deadlines are %v, expected %s", actual, expected)
			}
			pair.advanceTime(expected.Sub(pair.now) - 1)
			pair.requireState(number, StateQueued, 0, 0)
			pair.advanceTime(1)
			pair.requireState(number, StateExpired, 0, 0)
		})
	}
}

func TestCorrectedDeadlineReachesBytesThatWaitOnBoard(t *testing.T) {
	pair := newTestPair(t)
	pair.startClockEpoch(0)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.correctClock(-time.Hour)
	pair.exchangeReports(number)
	pair.advanceTime(testLifetime - 1)
	pair.exchangeReports(number)
	if heldBytes := pair.space.getStream(number).In.CountHeldBytes(); heldBytes != 100 {
		t.Fatalf("the spacecraft holds %d bytes before the deadline, expected 100", heldBytes)
	}
	pair.advanceTime(1)
	pair.exchangeReports(number)
	pair.requireState(number, StateExpired, 0, 0)
}

func TestCorrectionMovesADeadlineFromBeforeTheFirstEpoch(t *testing.T) {
	const age = time.Minute
	for upgradeStep, expectedShift := range map[time.Duration]time.Duration{0: age - time.Hour, time.Hour: 0} {
		pair := newTestPair(t)
		number, deadline := pair.saveUpload(100), pair.now.Add(testLifetime)
		pair.ground.history.LatestTime = 0 // 73b1aa6 did not store it.
		pair.rebootGateways(age + upgradeStep)
		pair.correctClock(-time.Hour)
		if actual := pair.ground.getStream(number).Out.getDeadline().Sub(deadline); actual != expectedShift {
			t.Errorf("after a step of %s at the upgrade, the deadline moved by %s, expected %s", upgradeStep, actual, expectedShift)
		}
	}
}
