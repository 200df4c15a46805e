package udpsession

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func runOnPaths(t *testing.T, paths []conditions, check func(*testing.T, *testPair)) {
	for _, path := range paths {
		t.Run(fmt.Sprintf("%gMbit,%s+%s,loss=%gx%d", path.rate/megabit, path.roundTrip, path.jitter, path.loss, path.burstPackets), func(t *testing.T) {
			t.Parallel()
			check(t, startPair(t, 1, path))
		})
	}
}

func TestIdleSessionCarriesADownlinkAtOnce(t *testing.T) {
	runOnPaths(t, []conditions{
		{rate: 1000 * megabit, roundTrip: ms / 10},
		{rate: 1000 * megabit, roundTrip: 150 * ms, loss: 0.01},
		{rate: 1000 * megabit, roundTrip: 300 * ms, loss: 0.02},
		{rate: 1000 * megabit, roundTrip: 300 * ms, loss: 0.02, burstPackets: 30},
		{rate: 1000 * megabit, roundTrip: 30 * ms, loss: 0.02, burstPackets: 30},
		{rate: 1000 * megabit, roundTrip: 80 * ms, loss: 0.005, jitter: 10 * ms},
		{rate: 1000 * megabit, roundTrip: 80 * ms, loss: 0.005, jitter: 30 * ms},
		{rate: 60 * megabit, roundTrip: 600 * ms, loss: 0.005},
		{rate: 1000 * megabit, roundTrip: 1500 * ms, loss: 0.005},
	}, func(t *testing.T, pair *testPair) {
		const rate = 50 * megabit
		pair.sender.startWriting(bulk, rate, 20*ms)
		maxLag := 0.0
		for range 100 {
			pair.RunFor(100 * ms)
			maxLag = max(maxLag, float64(pair.sender.writtenBytes[bulk]-pair.receiver.receivedBytes[bulk])/rate)
		}
		requireRange(t, "largest lag in seconds", maxLag, 0, 0.2+4*(pair.roundTrip+2*pair.jitter).Seconds())
	})
}

// The burst is placed, not drawn, so the result depends on no seed.
func TestBurstOfLostAcknowledgementsDelaysADownlinkBriefly(t *testing.T) {
	const rate = 50 * megabit
	pair := startPair(t, 1, conditions{rate: 1000 * megabit, roundTrip: 30 * ms})
	pair.sender.startWriting(bulk, rate, 20*ms)
	pair.RunFor(time.Second)
	pair.receiver.remainingBurstCount = 30
	maxLag := 0.0
	for range 150 {
		pair.RunFor(10 * ms)
		maxLag = max(maxLag, float64(pair.sender.writtenBytes[bulk]-pair.receiver.receivedBytes[bulk])/rate)
	}
	requireRange(t, "largest lag in seconds", maxLag, 0, 0.2+4*pair.roundTrip.Seconds())
}

func TestSaturatedSessionFillsAndMeasuresItsPath(t *testing.T) {
	runOnPaths(t, []conditions{
		{rate: 0.25 * megabit, roundTrip: 600 * ms},
		{rate: 4 * megabit, roundTrip: 80 * ms},
		{rate: 4 * megabit, roundTrip: 600 * ms, loss: 0.005},
		{rate: 20 * megabit, roundTrip: 80 * ms, loss: 0.01},
	}, func(t *testing.T, pair *testPair) {
		pair.sender.writeBytes(bulk, int(100*pair.rate))
		pair.RunFor(20 * time.Second)
		requireRange(t, "goodput", pair.measureRate(time.Minute)/pair.rate, 0.88, 1)
		status := pair.sender.GetStatus(pair.Now())
		requireRange(t, "measured rate", status.Rate/pair.rate, 0.9, 1.1)
		requireRange(t, "measured loss", status.Loss, pair.loss/2, pair.loss+0.1)
		requireRange(t, "measured round trip", float64(status.MinRoundTrip)/float64(pair.roundTrip), 1, 1.1)
		if !status.IsSaturated || pair.receiver.GetStatus(pair.Now()).IsSaturated {
			t.Error("expected only the sender to be saturated")
		}
	})
}

func TestInitialRateAboveCapacityCostsOnlyARetransmission(t *testing.T) {
	for seed := range uint64(3) {
		pair := startPair(t, seed, conditions{rate: 20 * megabit, roundTrip: 600 * ms, loss: 0.005})
		pair.sender.writeBytes(bulk, int(20*pair.rate))
		requireRange(t, "goodput of the first 10 s", pair.measureRate(10*time.Second)/pair.rate, 0.75, 1)
	}
}

func TestSuggestedCapacityAvoidsTheInitialLoss(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 20 * megabit, roundTrip: 600 * ms})
	pair.sender.SuggestCapacity(pair.Now(), 0.98*pair.rate)
	pair.RunFor(3 * time.Second)
	pair.sender.writeBytes(bulk, int(20*pair.rate))
	pair.RunFor(pair.roundTrip / 2)
	requireRange(t, "goodput of the first 2 s", pair.measureRate(2*time.Second)/pair.rate, 0.9, 1)
}

func TestSenderOutgrowsASuggestedCapacity(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 50 * megabit, roundTrip: 80 * ms, loss: 0.005})
	pair.sender.SuggestCapacity(pair.Now(), pair.rate/10)
	pair.sender.writeBytes(bulk, int(5*pair.rate))
	pair.RunFor(2 * time.Second)
	requireRange(t, "goodput", pair.measureRate(3*time.Second)/pair.rate, 0.85, 1.1)
}

func TestSenderOutgrowsASuggestedCapacityOnALongPathWithJitter(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 20 * megabit, roundTrip: 620 * ms, loss: 0.005, jitter: 25 * ms})
	pair.sender.SuggestCapacity(pair.Now(), pair.rate/5)
	pair.sender.writeBytes(bulk, int(25*pair.rate))
	pair.RunFor(18 * time.Second)
	requireRange(t, "goodput", pair.measureRate(6*time.Second)/pair.rate, 0.8, 1.1)
}

func TestWindowsGrowToALongFastPath(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 1500 * megabit, roundTrip: 180 * ms, loss: 0.0005})
	pair.sender.startWriting(bulk, 1200*megabit, 10*ms)
	pair.RunFor(1500 * ms)
	pair.receiver.maxQueuedCount = 0
	requireRange(t, "Mbit/s", pair.measureRate(time.Second)/megabit, 1100, 2000)
	requireRange(t, "bytes waiting in the socket", float64(pair.receiver.maxQueuedCount*pair.mtu), 1, bufferBytes)
}

func TestUrgentMessagesWaitForNeitherBulkNorRetransmission(t *testing.T) {
	runOnPaths(t, []conditions{
		{rate: 100 * megabit, roundTrip: 300 * ms, loss: 0.02},
		{rate: 4 * megabit, roundTrip: 300 * ms, loss: 0.02},
	}, func(t *testing.T, pair *testPair) {
		const messageBytes, interval = 200, 20 * ms
		pair.sender.startWriting(bulk, 10*megabit, interval)
		pair.RunFor(5 * time.Second)
		start, delays := pair.Now(), []time.Duration{}
		pair.receiver.onReceive = func(int) {
			for len(delays) < pair.receiver.receivedBytes[0]/messageBytes {
				delays = append(delays, pair.Now()-start-time.Duration(len(delays)+1)*interval-pair.roundTrip/2)
			}
		}
		pair.sender.startWriting(0, messageBytes/interval.Seconds(), interval)
		pair.RunFor(20 * time.Second)
		slices.Sort(delays)
		requireRange(t, "p95 of added delay in seconds", delays[len(delays)*95/100].Seconds(), 0, 0.12)
	})
}

func TestSaturatedUplinkStreamLeavesBulkAThird(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 30 * megabit, roundTrip: 30 * ms})
	pair.sender.writeBytes(bulk-1, int(10*pair.rate))
	pair.sender.writeBytes(bulk, int(10*pair.rate))
	pair.RunFor(2 * time.Second)
	requireRange(t, "share of bulk", pair.measureRate(5*time.Second)/pair.rate, 0.28, 0.35)
}

func TestReceiverBehindABottleneckWakesForManyPacketsAtOnce(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 30 * megabit, roundTrip: 80 * ms, loss: 0.02})
	pair.sender.writeBytes(bulk, int(10*pair.rate))
	pair.RunFor(3 * time.Second)
	pair.receiver.wakeupCount = 0
	requireRange(t, "goodput", pair.measureRate(5*time.Second)/pair.rate, 0.88, 1)
	requireRange(t, "wakeups a second", float64(pair.receiver.wakeupCount)/5, 0, 300)
}

func TestRateHoldsWhileAProcessIsStoppedFourFifthsOfTheTime(t *testing.T) {
	for _, period := range []time.Duration{100 * ms, 500 * ms} {
		for _, name := range []string{"sender", "receiver"} {
			t.Run(fmt.Sprint(name, ",", period), func(t *testing.T) {
				runOnPaths(t, []conditions{
					{rate: 200 * megabit, roundTrip: ms},
					{rate: 200 * megabit, roundTrip: 30 * ms, loss: 0.001},
					{rate: 200 * megabit, roundTrip: 150 * ms, loss: 0.01},
					{rate: 20 * megabit, roundTrip: 80 * ms, loss: 0.005},
				}, func(t *testing.T, pair *testPair) {
					offeredRate := min(30*megabit, pair.rate)
					pair.sender.startWriting(bulk, offeredRate, 20*ms)
					pair.RunFor(2 * time.Second)
					stopped := map[string]*testEnd{"sender": pair.sender, "receiver": pair.receiver}[name]
					stopped.stopPeriod = period
					pair.RunFor(10 * time.Second)
					// The path is idle while its sender is stopped.
					requireRange(t, "goodput", pair.measureRate(3*time.Second)/min(offeredRate, pair.rate/5), 0.85, 5)
					stopped.stopPeriod = 0
					pair.RunFor(period + pair.roundTrip)
					requireRange(t, "goodput afterwards", pair.measureRate(time.Second)/offeredRate, 0.8, 7)
				})
			})
		}
	}
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: megabit, roundTrip: 80 * ms})
	pair.sender.stopPeriod = 10 * time.Second
	pair.RunFor(10*time.Second + ms)
	requireRange(t, "silence in seconds", pair.sender.GetStatus(pair.Now()).Silence.Seconds(), 0, keepAliveInterval.Seconds())
}

func TestPacketSizeFollowsThePath(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 20 * megabit, roundTrip: 80 * ms, loss: 0.01})
	writer := pair.sender.startWriting(bulk, megabit, 100*ms)
	for _, step := range []struct {
		mtu, expectedBytes int
		duration           time.Duration
	}{{1500, 1472, time.Second}, {1420, 1392, time.Second}, {1280, basePacketBytes, time.Second}, {9000, 8952, 2 * sizeSearchInterval}} {
		pair.mtu = step.mtu
		if pair.RunFor(step.duration); pair.sender.GetPacketBytes() != step.expectedBytes {
			t.Errorf("packets have %d bytes at an MTU of %d, expected %d", pair.sender.GetPacketBytes(), step.mtu, step.expectedBytes)
		}
	}
	writer.Stop()
	pair.RunFor(time.Second)
	pair.requireAllDelivered()
}

func TestRateReturnsAfterAShortOutage(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 100 * megabit, roundTrip: 150 * ms})
	pair.sender.startWriting(bulk, 50*megabit, 20*ms)
	pair.RunFor(2 * time.Second)
	pair.loss = 1
	pair.RunFor(4 * time.Second)
	requireRange(t, "silence in seconds", pair.sender.GetStatus(pair.Now()).Silence.Seconds(), 3.8, 4)
	pair.loss = 0
	pair.RunFor(500 * ms)
	requireRange(t, "Mbit/s", pair.measureRate(time.Second)/megabit, 45, 100)
	requireRange(t, "Mbit/s while catching up", pair.measureRate(2*time.Second)/megabit, 70, 100)
}

func TestPausedReceiverBoundsWhatArrives(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 1000 * megabit, roundTrip: ms})
	pair.receiver.SetPaused(true)
	pair.sender.writeBytes(bulk, 3*bufferBytes)
	pair.RunFor(10 * time.Second)
	requireRange(t, "received bytes", float64(pair.receiver.receivedBytes[bulk]), 1, bufferBytes)
	pair.loss = 1 // The first packet with new credit is lost.
	pair.receiver.SetPaused(false)
	pair.receiver.sendPackets()
	pair.loss = 0
	pair.RunFor(300 * ms)
	pair.requireAllDelivered()
}

func TestStreamsArriveWholeOnAnyPath(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		drawConditions := func() conditions {
			return conditions{
				rate: megabit * float64(1+random.IntN(100)), roundTrip: ms << random.IntN(11), jitter: ms << random.IntN(8) >> 2,
				loss: []float64{0, 0.01, 0.3, 1}[random.IntN(4)], burstPackets: 1 + random.IntN(3), duplication: 0.05, mtu: 1280 + random.IntN(400),
			}
		}
		pair := startPair(t, seed, drawConditions())
		for range 50 {
			if random.IntN(10) == 0 {
				pair.conditions = drawConditions()
			}
			[]*testEnd{pair.sender, pair.receiver}[random.IntN(2)].writeBytes(random.IntN(StreamCount), random.IntN(1<<random.IntN(19)))
			pair.RunFor(ms << random.IntN(10))
		}
		pair.loss = 0.01
		pair.RunFor(time.Minute)
		pair.requireAllDelivered()
	}
}

func TestPathBelowTheBaseSizeIsNotConfirmed(t *testing.T) {
	if pair := startPair(t, 1, conditions{rate: megabit, roundTrip: 80 * ms, mtu: 1000}); pair.sender.GetStatus(pair.Now()).IsConfirmed {
		t.Error("the path is confirmed")
	}
}

func TestScatteredBytesPinLittleMemory(t *testing.T) {
	var stream receiveStream
	for offset := uint64(1); offset < maxWindowBytes; offset += pageBytes {
		stream.receiveData(offset, []byte{0}, nil)
	}
	if len(stream.pages) > 2*sparsePageCount {
		t.Errorf("the stream holds %d pages", len(stream.pages))
	}
}

func TestOverstatedAckDelayDoesNotLowerTheMinimumRoundTrip(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 10 * megabit, roundTrip: 80 * ms})
	pair.sender.writeBytes(bulk, 100)
	pair.RunFor(200 * ms)
	pair.sender.writeBytes(bulk, 100)
	pair.RunFor(45 * ms)
	pair.receiver.acks.highestAt -= 79 * ms
	pair.RunFor(100 * ms)
	requireRange(t, "minimum round trip", pair.sender.GetStatus(pair.Now()).MinRoundTrip.Seconds(), 0.080, 0.082)
}
