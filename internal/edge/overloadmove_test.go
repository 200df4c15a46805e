package edge

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestOverloadedGatewayOffersADeviceBetweenItsWrites(t *testing.T) {
	t.Parallel()
	records := shardtest.NewRecords()
	f := startSpaceSegment(t, records)
	f.limiter = overload.NewLimiter(func() time.Duration { return 0 })
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	tryMove := func(isOverloaded bool) (isOffered bool) {
		f.gateway.run(func() {
			g := f.gateway.getGateway()
			g.timing.MinIdleDuration, g.timing.OverloadIdleDuration = time.Hour, 0
			g.moveDevices(g.listDevices(), []string{shardtest.GatewayName}, isOverloaded)
			isOffered = g.counters[startedMoves] > 0
		})
		return isOffered
	}

	backlog := &overload.Request{Customer: records.Customers[0].ID}
	f.limiter.Submit(backlog, f.limiter.GetStatus().WindowCost)
	requireValue(client.Write([]byte("write")))
	f.waitUntil("the write waits", func() bool { return f.limiter.GetStatus().DelayedRequests == 1 })
	if tryMove(true) {
		t.Fatal("a device was offered while its write awaited an ACK")
	}
	f.limiter.Finish(backlog)
	if f.expectBytes(server, []byte("write")); tryMove(false) {
		t.Fatal("an active device was offered without an overload")
	}
	f.waitUntil("the device is offered", func() bool { return tryMove(true) })
}
