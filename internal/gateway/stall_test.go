package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

func TestVisitOmitsPartitionThatDoesNotRespond(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	mainLoop := scheduler.NewLoop()
	core, paused := &Core{config: CoreConfig{Loop: mainLoop}}, mainLoop.NewChild()
	for _, dataLoop := range []loop.Loop{paused, mainLoop.NewChild()} {
		core.partitions = append(core.partitions, &partition{loop: dataLoop, watchdog: loop.NewWatchdog(dataLoop)})
	}
	var visitCount, doneCount int
	requireCounts := func(delay time.Duration, expectedVisitCount, expectedDoneCount int) {
		t.Helper()
		if scheduler.RunFor(delay); visitCount != expectedVisitCount || doneCount != expectedDoneCount {
			t.Fatalf("visit ran %d times and done %d, expected %d and %d", visitCount, doneCount, expectedVisitCount, expectedDoneCount)
		}
	}
	startVisit := func() { core.visitPartitions(func(*partition) { visitCount++ }, func() { doneCount++ }) }
	paused.Pause()
	startVisit()
	requireCounts(visitTimeout, 1, 1)
	paused.Resume()
	requireCounts(time.Second, 1, 1)
	startVisit()
	requireCounts(time.Millisecond, 3, 2)
	requireCounts(time.Second, 3, 2)
}

func TestBlockedMainLoopIsStalledUntilItRuns(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	mainLoop := scheduler.NewLoop()
	core := &Core{config: CoreConfig{Loop: mainLoop}}
	loop.StartTicker(mainLoop, loop.WatchdogInterval, core.checkDataLoops)
	for index, step := range []func(){func() {}, mainLoop.Pause, mainLoop.Resume} {
		step()
		if scheduler.RunFor(3 * time.Second); core.isMainLoopStalled() != (index == 1) {
			t.Errorf("isMainLoopStalled returns %t in step %d", index != 1, index)
		}
	}
}

func TestOnlyADataLoopThatStaysStalledRestartsTheGateway(t *testing.T) {
	scheduler, hangCount := loop.NewScheduler(1), 0
	mainLoop := scheduler.NewLoop()
	core, dataLoop := &Core{config: CoreConfig{Loop: mainLoop, Logger: slog.New(slog.DiscardHandler), OnHungLoop: func(error) { hangCount++ }}}, mainLoop.NewChild()
	core.partitions = []*partition{{loop: dataLoop, watchdog: loop.NewWatchdog(dataLoop)}}
	loop.StartTicker(mainLoop, loop.WatchdogInterval, core.checkDataLoops)
	for expectedCount, duration := range []time.Duration{hungLoopTimeout - time.Second, 2 * hungLoopTimeout} {
		dataLoop.Pause()
		scheduler.RunFor(duration)
		dataLoop.Resume()
		if scheduler.RunFor(2 * hungLoopTimeout); hangCount != expectedCount {
			t.Errorf("after a stall of %v, OnHungLoop has run %d times, expected %d", duration, hangCount, expectedCount)
		}
	}
}
