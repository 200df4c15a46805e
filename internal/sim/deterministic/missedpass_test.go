//go:build !race

package deterministic

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file draws the faults around one pass that streams could miss.

var missedPassSeedCount = flag.Uint64("missed-pass-seeds", 2, "the number of seeds for each test of a missed pass")

// runMissedPassSeeds also runs failedSeeds, each of which has shown a bug.
func runMissedPassSeeds(t *testing.T, failedSeeds []uint64, run func(t *testing.T, seed uint64, drawDuration func(limit time.Duration) time.Duration)) {
	t.Parallel()
	seeds := failedSeeds
	for offset := range *missedPassSeedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			run(t, seed, func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) })
		})
	}
}

// pauseLeader stops the process that leads the shard for duration.
func (s *simulation) pauseLeader(duration time.Duration) {
	for _, gateway := range s.gateways {
		if paused := gateway.process; paused.shards.GetLeadingMachine(1) != nil && !paused.isPaused {
			paused.isPaused = true
			paused.loop.Pause()
			s.scheduler.Schedule(duration, func() {
				paused.isPaused = false
				paused.loop.Resume()
			})
		}
	}
}

func TestStreamThatMissesItsEstimatedPassIsDelayedAlthoughItsLeaderPauses(t *testing.T) {
	runMissedPassSeeds(t, []uint64{6, 13}, func(t *testing.T, seed uint64, drawDuration func(time.Duration) time.Duration) {
		s := newSimulation(Options{Seed: seed})
		s.scenario = &scenario{segmentBytes: 1 << 20, stagingLead: linkdriver.DefaultStagingLead, faultDuration: lastPassEnd, monitorInterval: time.Second}
		passEnd := earlierPassStart + time.Second + drawDuration(5*time.Second)
		s.addExactPass(s.addContact(0, 0, 6*time.Second, 10*time.Second))
		s.addExactPass(s.addContact(0, 0, earlierPassStart, passEnd))
		s.addExactPass(s.addContact(1, 0, lastPassStart, lastPassEnd))
		s.startSingleSpacecraft()
		uploadAt := earlierPassStart + time.Second - drawDuration(3*time.Second)
		s.scheduler.Schedule(min(uploadAt, earlierPassStart)-drawDuration(2*time.Second), func() { s.killNode(s.stations[0], true) })
		s.advanceTo(uploadAt)
		command := s.sendCommand(time.Hour, nil)
		estimate := s.describeTransfers(command)[0].EstimatedDelivery
		s.scheduler.RunFor(drawDuration(500 * time.Millisecond))
		s.pauseLeader(drawDuration(15 * time.Second))
		s.advanceTo(lastPassEnd)
		isDelayed := s.scheduler.RunUntil(time.Second, func() bool {
			events, _ := s.readEvents(1) // It fails while a replica is writing its index.
			return slices.ContainsFunc(events, func(event custody.Event) bool {
				return event.Stream == command.id && event.Kind == custody.EventDelayed
			})
		})
		if t.Logf("the estimate was %s", estimate.Sub(startTime)); estimate == 0 || !command.hasArrived() || estimate <= startTime.Add(passEnd) && !isDelayed {
			t.Errorf("the estimate was %s, hasArrived is %t, and isDelayed is %t", estimate.Sub(startTime), command.hasArrived(), isDelayed)
		}
	})
}

func TestCommandsUseThePassAfterALossyUplinkOnlyPass(t *testing.T) {
	runMissedPassSeeds(t, []uint64{172, 280, 960, 1910}, func(t *testing.T, seed uint64, drawDuration func(time.Duration) time.Duration) {
		s := startCommandRun(seed, commandRunOptions{earlierLoss: 0.3 + drawDuration(700*time.Millisecond).Seconds(), isLastPassUplinkOnly: seed%2 == 1})
		if seed%4 >= 2 {
			s.scheduler.Schedule(drawDuration(18*time.Second), func() { s.pauseLeader(3 * time.Second) })
		}
		var lasting []*transfer
		records := &s.seed.Records
		for s.advanceTo(earlierPassStart - 3*time.Second); s.scheduler.Now() < laterCommandTime; s.scheduler.RunFor(drawDuration(800 * time.Millisecond)) {
			// Half of the commands expire, at least 3 s before the last pass ends. Half of those are not staged.
			request := shard.OpenRequest{
				DeviceAddress: netip.AddrPortFrom(records.Devices[0].Address, uint16(firstEphemeralPort+len(s.workload.transfers))), PayloadAddress: netip.AddrPortFrom(records.Payloads[0].Address, defaultPort),
				Lifetime: time.Hour,
			}
			if choice := drawDuration(4); choice < 2 {
				request.Lifetime, request.IsUnstaged = 2*time.Second+drawDuration(lastPassEnd-s.scheduler.Now()-10*time.Second), choice == 0
			}
			if command := s.saveTransfer(&transfer{request: request}, 100); request.Lifetime == time.Hour && command.opener.isFINAcked {
				lasting = append(lasting, command)
			}
		}
		s.requireArrivals(t, lasting...)
	})
}
