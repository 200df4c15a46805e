package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestLostOpeningFrameCostsOneRetransmission(t *testing.T) {
	p := newConnectedPair(t)
	p.dropUplinkFrames(1)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 300e3)
	if p.waitUntilDrained(1400 * time.Millisecond); p.stationCounters.Hop.LostFrames != 1 {
		t.Errorf("LostFrames is %d, expected 1", p.stationCounters.Hop.LostFrames)
	}
}

func TestUplinkFadeCausesNoDownlinkRetransmission(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 900e3)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 600e3)
	p.scheduler.RunFor(500 * time.Millisecond)
	dropCounts := map[*side]int{&p.ground: 40, &p.space: 1}
	p.routeFrame = func(sender *side, frame []byte) []time.Duration {
		if dropCounts[sender]--; dropCounts[sender] >= 0 {
			return nil
		}
		return deliverOnce(sender, frame)
	}
	if p.waitUntilDrained(4 * time.Second); p.spaceHop.LostFrames != 1 {
		t.Errorf("LostFrames is %d, expected 1", p.spaceHop.LostFrames)
	}
}

func TestLostLastFrameTimesOut(t *testing.T) {
	p := newConnectedPair(t)
	p.dropUplinkFrames(1)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 200)
	p.waitUntil(500*time.Millisecond, "the retransmission", func() bool { return p.space.store.ReceivedBytes == 200 })
}

func TestCommandIsRepeatedWithinRoundTrip(t *testing.T) {
	p := newConnectedPair(t)
	p.dropUplinkFrames(2)
	p.ground.store.OpenStream(2, 1, fleet.PriorityExpedited, 200)
	p.waitUntil(3*oneWayDelay, "the third copy", func() bool { return p.space.store.ReceivedBytes == 200 })
}

func TestReleasesResumeWhenReacquiredPeerAnswers(t *testing.T) {
	p := newConnectedPair(t)
	p.contacts[0].IsLocked, p.rates = false, airtime.Rates{}
	p.openLiveStream(2, fleet.PriorityNormal, 200)
	p.scheduler.RunFor(time.Second)
	p.contacts[0].IsLocked, p.rates = true, p.contacts[0].Rates
	p.waitUntil(500*time.Millisecond, "the stream's bytes", func() bool { return p.space.store.ReceivedBytes == 200 })
}

func TestNoStreamIsReleasedToASilentSpacecraft(t *testing.T) {
	p := newConnectedPair(t)
	p.routeFrame = func(*side, []byte) []time.Duration { return nil }
	p.ground.store.OpenStream(2, 1, fleet.PriorityExpedited, 200)
	p.scheduler.RunFor(2 * time.Second)
	p.openLiveStream(4, fleet.PriorityExpedited, 200)
	if p.scheduler.RunFor(2 * time.Second); p.ground.store.Streams[4].IsReleased {
		t.Error("stream 4 was released, so a restart would fail it")
	}
	p.routeFrame = deliverOnce
	p.waitUntilDrained(time.Second)
}

func TestStreamWithoutBytesIsOpened(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityBulk, 0)
	p.waitUntilDrained(time.Second)
	p.space.store.AppendBytes(2, 100)
	p.waitUntil(time.Second, "the server's first bytes", func() bool { return p.ground.store.ReceivedBytes == 100 })
}

func TestStreamReportedUnknownCanBeOpened(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.Streams[2] = &linktest.Stream{LinkStream: custody.LinkStream{IsReleased: true, Report: custody.Report{Number: 2, IsUnknown: true}}}
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 5000)
	p.waitUntilDrained(time.Second)
}

func TestReceiverKnowsOfRemainingBytes(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 0)
	p.waitUntilDrained(time.Second)
	sent, received := p.ground.store.Streams[2], p.space.store.Streams[2]
	for byteCount := uint64(29990); byteCount < 30010; byteCount++ {
		start := sent.SendEnd
		p.ground.store.AppendBytes(2, byteCount)
		p.waitUntil(time.Second, "the appended bytes", func() bool {
			if durable := received.Report.Durable; durable > start && durable < sent.SendEnd && received.PeerReport.Saved <= durable {
				t.Fatalf("reported Saved is %d at offset %d, expected %d", received.PeerReport.Saved, durable, sent.SendEnd)
			}
			return sent.SendStart == sent.SendEnd
		})
	}
}

func TestPausedStreamDoesNotBlockOthers(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 1e6)
	p.scheduler.RunFor(time.Second)
	p.space.store.UpdateStream(2, func(stream *linktest.Stream) { stream.Report.IsPaused = true })
	p.ground.store.OpenStream(4, 1, fleet.PriorityNormal, 300e3)
	p.scheduler.RunFor(5 * time.Second)
	if paused, other := p.space.store.Streams[2].Report.Durable, p.space.store.Streams[4].Report.Durable; paused > 350e3 || other != 300e3 {
		t.Errorf("received %d paused and %d other bytes, expected at most 350000 and exactly 300000", paused, other)
	}
	p.space.store.UpdateStream(2, func(stream *linktest.Stream) { stream.Report.IsPaused = false })
	p.waitUntilDrained(3 * time.Second)
}

func TestSlowReceiverBoundsMemory(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.CommitDelay = 20 * time.Second
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 5e6)
	p.scheduler.RunFor(19 * time.Second)
	if pendingBytes := p.space.store.CountPendingBytes(); pendingBytes > 3e6 || p.stationCounters.Spool.TransmittedBytes > 3.2e6 {
		t.Errorf("%d bytes are pending and %d were transmitted, expected at most 3000000 and 3200000", pendingBytes, p.stationCounters.Spool.TransmittedBytes)
	}
	p.waitUntilDrained(time.Minute)
}

func TestGapRunsNoTimersAndReleasesNothing(t *testing.T) {
	p := newConnectedPair(t)
	p.openLiveStream(2, fleet.PriorityNormal, 1e6)
	p.scheduler.RunFor(time.Second)
	p.setCarrier(0, 0, 0)
	p.ground.store.OpenStream(4, 1, fleet.PriorityExpedited, 100)
	p.scheduler.RunFor(stationRetention + time.Second)
	if deadline := min(p.groundLink.Advance(p.getTime(), nil), p.spaceLink.Advance(p.getTime(), airtime.Rates{}), p.spaceLink.GetSendDeadline()); deadline != airtime.Never {
		t.Errorf("the deadline is %s, expected none", deadline)
	}
	if limit := p.ground.store.Streams[2].SendLimit; limit > 550e3 || p.ground.store.Streams[4].IsReleased {
		t.Errorf("SendLimit is %d, expected at most 550000 and no release of stream 4", limit)
	}
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.waitUntilDrained(3 * time.Second)
}

func TestDatagramsWaitForAcknowledgedPath(t *testing.T) {
	p := newConnectedPair(t)
	p.dropUplinkFrames(20)
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.ground.store.QueueDatagram(1420)
	p.waitUntil(5*time.Second, "the datagram", func() bool { return len(p.space.store.ReceivedDatagrams) == 1 })
}

func TestLowerFenceIsRefused(t *testing.T) {
	p := newConnectedPair(t)
	current := p.groundLink
	p.changeLeader(current.config.Fence.Term - 1)
	p.scheduler.RunFor(time.Second)
	if status := p.groundLink.GetStatus(); status.HasSession || status.RefusingFence != current.config.Fence || p.space.counters.Sessions != 1 {
		t.Errorf("status is %+v after %d sessions, expected a refusal with %v", status, p.space.counters.Sessions, current.config.Fence)
	}
}

func TestStaleHintKeepsWorkingSession(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 1000)
	p.groundLink.ReceiveFrame(p.getTime(), bytes.Clone(noSessionHint))
	if p.scheduler.RunFor(time.Second); p.ground.counters.Sessions != 1 || !p.groundLink.GetStatus().IsConfirmed {
		t.Errorf("status is %+v after %d sessions, expected the first session", p.groundLink.GetStatus(), p.ground.counters.Sessions)
	}
}

// routeUnreliably loses, duplicates, reorders and corrupts frames.
func (p *pair) routeUnreliably(_ *side, frame []byte) (delays []time.Duration) {
	random := p.scheduler.Random
	if random.IntN(100) == 0 {
		frame[random.IntN(len(frame))] ^= 1 << random.IntN(8)
	}
	for range [...]int{0, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3}[random.IntN(12)] {
		maxJitter := 2 * tickInterval
		if random.IntN(100) == 0 {
			maxJitter = 3 * time.Second
		}
		delays = append(delays, oneWayDelay+time.Duration(random.Int64N(int64(maxJitter))))
	}
	return delays
}

func (p *pair) applyRandomEvent(step uint64) {
	random := p.scheduler.Random
	end := [...]*side{&p.ground, &p.space}[random.IntN(2)]
	numbers, byteCount := end.store.ListStreams(), random.Uint64N(1<<random.IntN(19))
	switch choice := random.IntN(30); {
	case choice < 10 || len(numbers) == 0:
		end.store.OpenStream(step<<random.IntN(50)<<8|step, fleet.CustomerID(1+random.IntN(3)), fleet.Priority(random.IntN(3)-1), byteCount)
	case choice < 18:
		end.store.AppendBytes(numbers[random.IntN(len(numbers))], byteCount)
	case choice < 23:
		end.store.QueueDatagram(8 + random.IntN(1413))
	case choice < 25:
		number := numbers[random.IntN(len(numbers))]
		end.store.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = true })
		p.scheduler.Schedule(time.Second, func() {
			end.store.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = false })
		})
	case choice < 26:
		[...]func(){p.restartSpacecraft, p.restartStation, func() { p.changeLeader(5 + step) }}[random.IntN(3)]()
	case choice < 27:
		p.setCarrier(0, 0, 0)
	case choice < 28:
		p.setCarrier(step, 0, testRateBPS)
	case choice < 29 && step%4 == 0:
		p.setCarrier(step, testRateBPS, 0)
	default:
		p.setCarrier(step, testRateBPS, testRateBPS)
	}
}

// FuzzExactlyOnce relies on the stores to check content, order and duplicates.
func FuzzExactlyOnce(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		p := newPair(t, seed)
		p.routeFrame, p.ground.store.LoadDelay, p.space.store.CommitDelay = p.routeUnreliably, 10*time.Millisecond, time.Duration(seed%100)*time.Millisecond
		for step := uint64(2); step < 120; step++ {
			p.applyRandomEvent(step)
			p.scheduler.RunFor(time.Duration(p.scheduler.Random.IntN(200)) * time.Millisecond)
		}
		p.setCarrier(1, testRateBPS, testRateBPS)
		p.waitUntilDrained(time.Minute)
		p.scheduler.RunFor(4 * time.Second)
		for receiver, sender := range map[*inbound.Inbox]*outbox{p.groundLink.inbox: p.spaceLink.channel.outbox, p.spaceLink.inbox: p.groundLink.carrier.outbox} {
			if !receiver.Reordered.IsEmpty() || len(sender.cursors) != 0 || sender.planner.unsealedBytes != 0 {
				t.Errorf("reordered streams %v, %d unsealed bytes and %d cursors remain", receiver.Reordered.ListStreams(), sender.planner.unsealedBytes, len(sender.cursors))
			}
		}
	})
}

func TestUplinkStaysFullOnACongestedGateway(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.CommitDelay, p.ground.store.CongestionDelay = time.Second, 500*time.Millisecond
	p.openLiveStream(2, fleet.PriorityNormal, 10e6)
	p.scheduler.RunFor(3 * time.Second)
	startBytes := p.space.store.ReceivedBytes
	p.scheduler.RunFor(10 * time.Second)
	if yield := float64(p.space.store.ReceivedBytes-startBytes) / (10 * testRateBPS / 8); yield < 0.95 {
		t.Errorf("the yield is %.3f, expected at least 0.95", yield)
	}
}

func TestFullBufferDropsOnlyPausedStreams(t *testing.T) {
	p := newConnectedPair(t)
	ground := p.ground.store
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 600e3)
	p.scheduler.RunFor(500 * time.Millisecond)
	ground.HasFullBuffer = true
	receiver := p.groundLink.inbox
	buildChunk := func() chunk.StreamData { return chunk.StreamData{Number: 3, Offset: receiver.Streams[3].ContiguousEnd} }
	if !receiver.ReceiveData(buildChunk()) {
		t.Fatal("a chunk of a stream that is not paused was dropped")
	}
	if receiver.Streams[3].IsPaused = true; receiver.ReceiveData(buildChunk()) {
		t.Fatal("a chunk of a paused stream was accepted")
	}
}
