package edge

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestDeviceIsOfferedBetweenItsWritesButNotDuringADownload(t *testing.T) {
	t.Parallel()
	records := shardtest.NewRecords()
	f := startSpaceSegment(t, records)
	f.limiter = overload.NewLimiter(func() time.Duration { return 0 })
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	tryMove := func() (isOffered bool) {
		f.gateway.run(func() {
			g := f.gateway.getGateway()
			g.timing.MinIdleDuration, g.counters[startedMoves], g.listDevices()[0].moveStartedAt = time.Hour, 0, time.Time{}
			g.moveNextDevice(g.listDevices(), shardtest.GatewayName)
			isOffered = g.counters[startedMoves] > 0
		})
		return isOffered
	}

	backlog := &overload.Request{Customer: records.Customers[0].ID}
	f.limiter.Submit(backlog, f.limiter.GetStatus().WindowCost)
	requireValue(client.Write([]byte("write")))
	f.waitUntil("the write waits", func() bool { return f.limiter.GetStatus().DelayedRequests == 1 })
	if tryMove() {
		t.Fatal("a device was offered while its write awaited an ACK")
	}
	f.limiter.Finish(backlog)
	f.expectBytes(server, []byte("write"))
	f.waitUntil("the device is offered", tryMove)
	requireValue(server.Write([]byte("reply")))
	if f.expectBytes(client, []byte("reply")); tryMove() {
		t.Error("a device was offered just after it had been sent stream bytes")
	}
}

func TestHealthyGatewayOffersNoDeviceJustAfterAFailover(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	f.waitUntil("the device is claimed", func() bool { return group.getOwner(1).Epoch == 1 })
	f.waitUntil("the live gateways are known", func() (isKnown bool) {
		f.gateway.run(func() { isKnown = len(f.gateway.getGateway().monitor.live) > 0 })
		return isKnown
	})
	runRound := func(balanceDelay time.Duration) (moveCount uint64) {
		f.gateway.run(func() {
			g := f.gateway.getGateway()
			g.config.CheckHealth, g.timing.BalanceDelay, g.timing.BalanceInterval = func() error { return nil }, balanceDelay, time.Millisecond
			g.loads[gatewayNames[1]] = handover.Load{Name: "absent", DeviceCount: -100, ReportedAt: g.getTime().Add(time.Hour)}
			g.balanceDevices()
			moveCount = g.counters[startedMoves]
		})
		return moveCount
	}
	for range 20 {
		if time.Sleep(2 * time.Millisecond); runRound(time.Hour) > 0 {
			t.Fatal("a device was offered within BalanceDelay of a change of the live gateways")
		}
	}
	f.waitUntil("the device is offered", func() bool { return runRound(time.Nanosecond) > 0 })
}

func TestDeviceThatReturnsFromAMoveIsNotOfferedAgainAtOnce(t *testing.T) {
	t.Parallel()
	f, _ := startGatewayGroup(t, shardtest.NewRecords())
	// offerAndFence models a move that succeeds. It waits for a device whose connections are listed.
	offerAndFence := func() (isOffered bool) {
		f.waitUntil("the device is listed", func() (isListed bool) {
			f.gateway.run(func() {
				g := f.gateway.getGateway()
				devices, previousCount := g.listDevices(), g.counters[startedMoves]
				if isListed = len(devices) == 1 && devices[0].isListed && g.tunnel.GetEndpoint(deviceAddress).IsValid(); isListed {
					g.moveNextDevice(devices, "absent")
					isOffered = g.counters[startedMoves] > previousCount
					devices[0].endPeer(shard.ErrFenced)
				}
			})
			return isListed
		})
		return isOffered
	}
	if !offerAndFence() {
		t.Fatal("the idle device was not offered")
	}
	f.client.SetEndpoint(f.endpoint)
	skiptest.ExpectFailure(t, "moves-1", func() error {
		if offerAndFence() {
			return errors.New("the device was offered again within MoveRetryInterval")
		}
		return nil
	})
}
