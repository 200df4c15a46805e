package edge

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestOverloadedGatewayAnswersSYNsWritesAndDatagramsAndLosesNoByte(t *testing.T) {
	var now atomic.Int64
	records := shardtest.NewRecords()
	f, icmpErrors := startSpaceSegment(t, records), make(chan tunnel.ICMPError, 1)
	f.limiter = overload.NewLimiter(func() time.Duration { return time.Duration(now.Load()) })
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	f.engineer.SetICMPErrorHandler(func(message tunnel.ICMPError) { icmpErrors <- message })
	client, server := f.connectPair()

	backlog := &overload.Request{Customer: records.Customers[0].ID}
	f.limiter.Submit(backlog, f.limiter.GetStatus().WindowCost)
	dialErr := make(chan error)
	go func() {
		_, err := f.engineer.DialTCP(f.ctx, payloadService)
		dialErr <- err
	}()
	requireValue(client.Write([]byte("command")))
	requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write([]byte("data")))
	f.waitUntil("all three wait", func() bool { return f.limiter.GetStatus().DelayedRequests == 3 })
	requireValue(server.Write([]byte("reply")))
	f.expectBytes(client, []byte("reply")) // A download does not wait.

	now.Store(int64(overload.MaxWait))
	f.limiter.Tick(overload.Load{IsSaturated: true})
	f.limiter.DecideRequests()
	if err := <-dialErr; !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the dial returned %v, expected a refusal", err)
	}
	if message := <-icmpErrors; (reply.ICMPError{Type: header.ICMPv4Type(message.Type), Code: header.ICMPv4Code(message.Code)}) != reply.Refused {
		t.Errorf("the datagram got %+v, expected %+v", message, reply.Refused)
	}
	f.waitUntil("each refusal has its event", func() bool {
		events, _, err := f.Ground.ListEvents(f.ctx, shard.EventFilter{Limit: 1000})
		counts := map[string]uint64{}
		for _, event := range requireValue(events, err) {
			if event.Kind == custody.EventRefused && event.Engineer != 0 && (event.Reason == shard.ReasonOverloadPause) == (event.Stream.Number != 0) {
				counts[event.Reason] += event.Count
			}
		}
		return counts[shard.ReasonOverloaded] == 2 && counts[shard.ReasonOverloadPause] == 1
	})
	if acked, _ := client.GetAckedBytes(); acked != 0 || f.gateway.GetCounters().Totals["paused_connections"] != 1 {
		t.Errorf("%d bytes are acknowledged with counters %v, expected none and one paused connection", acked, f.gateway.GetCounters().Totals)
	}

	go sendAndClose(client, []byte(" continued"))
	f.limiter.Finish(backlog)
	f.expectBytes(server, []byte("command continued"))
	f.waitUntil("no work is in flight", func() bool { return f.limiter.GetStatus().InFlightCost == 0 })
}

func TestFloodIsRefusedInBulkAndCountedInEvents(t *testing.T) {
	t.Parallel()
	const batchLength, batchCount = 2 * maxAnsweredRefusals, 5
	records := shardtest.NewRecords()
	f := startSpaceSegment(t, records)
	f.limiter = overload.NewLimiter(func() time.Duration { return 0 })
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	f.waitUntil("the device is claimed", func() bool { return len(requireValue(f.Ground.ListDevices(f.ctx, shardtest.GatewayName))) == 1 })
	f.limiter.Tick(overload.Load{IsSaturated: true})
	for range 2 { // The first is in flight, and the second fills the queue.
		f.limiter.Submit(&overload.Request{Customer: records.Customers[0].ID}, 1<<20)
	}
	packets := slices.Repeat([][]byte{buildPacket(deviceAddress, payloadService.Addr(), 100, 0)}, batchLength)
	f.gateway.run(func() { f.gateway.edge.timing.FloodInterval = 5 * time.Second })
	for range batchCount {
		f.gateway.run(func() { f.gateway.getGateway().ReceivePackets(packets) })
	}
	if askedCount := f.limiter.GetStatus().RefusedRequests; askedCount != batchLength {
		t.Errorf("%d datagrams were refused one by one, expected only the first batch of %d", askedCount, batchLength)
	}
	f.waitUntil("events count every datagram", func() bool {
		return f.countEvents(custody.EventRefused, shard.ReasonOverloaded) == batchLength*batchCount
	})
}

func TestThrottledConnectionGetsAZeroWindowWithItsACKAndContinuesInItsTurn(t *testing.T) {
	t.Parallel()
	var now atomic.Int64
	records := shardtest.NewRecords()
	f, customer := startSpaceSegment(t, records), records.Customers[0].ID
	f.limiter = overload.NewLimiter(func() time.Duration { return time.Duration(now.Load()) })
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	backlog := &overload.Request{Customer: customer}
	f.limiter.Submit(backlog, f.limiter.GetStatus().WindowCost)
	requireValue(client.Write([]byte("first ")))
	f.waitUntil("the write waits", func() bool { return f.limiter.GetStatus().DelayedRequests == 1 })
	var competitors [2]overload.Request // The first follows the write into the window, and the second stays queued.
	for index := range competitors {
		competitors[index] = overload.Request{Customer: customer, Kind: overload.KindDeferrable, Notify: func(overload.Verdict) {}}
		f.limiter.Submit(&competitors[index], 1<<20)
	}
	now.Store(int64(overload.MaxWait))
	f.limiter.Tick(overload.Load{IsSaturated: true})
	f.limiter.DecideRequests()
	f.limiter.Finish(backlog)
	f.waitUntil("the first write is acknowledged", func() bool {
		acked, _ := client.GetAckedBytes()
		return acked > 0
	})

	before := f.limiter.GetStatus()
	go sendAndClose(client, []byte("second"))
	time.Sleep(500 * time.Millisecond)
	if after := f.limiter.GetStatus(); before.QueuedCost != 1<<20+1 || after.DelayedRequests != before.DelayedRequests {
		t.Errorf("the status went from %+v to %+v, expected one queued reopening, and the next write to wait in its client", before, after)
	}
	f.limiter.Finish(&competitors[1])
	f.limiter.Finish(&competitors[0])
	f.expectBytes(server, []byte("first second"))
	f.waitUntil("no work is in flight", func() bool { return f.limiter.GetStatus().InFlightCost == 0 })
}
