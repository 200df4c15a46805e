package edge

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// expiringAttachment gives the first 5 bytes the deadline 2, and later ones the deadline 3. Its leader orders no cut.
type expiringAttachment struct {
	shard.EdgeAttachment
	clusterTime *atomic.Int64
}

func (a expiringAttachment) GetClusterTime() fleet.Time { return fleet.Time(a.clusterTime.Load()) }

func (a expiringAttachment) PeekStatus() shard.Status {
	status := a.EdgeAttachment.PeekStatus()
	status.ReadDeadlines = custody.ReadDeadlines{{End: 5, Deadline: 2}, {End: math.MaxUint64, Deadline: 3}}
	return status
}

func TestGatewayTransmitsNoOverdueBytesWithoutACut(t *testing.T) {
	f, clusterTime := startSpaceSegment(t, shardtest.NewRecords()), &atomic.Int64{}
	clusterTime.Store(2)
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], wrappingService{f.newGroundService(), func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		return expiringAttachment{inner, clusterTime}
	}})
	f.startEngineer()
	f.connectPair()
	listener := requireValue(f.engineer.ListenTCP(alertService.Port()))
	sendAndClose(f.dialFrom(f.payload, alertService), []byte("alarm"))
	client := f.acceptFrom(listener)
	_ = client.SetReadDeadline(time.Now().Add(time.Second))
	if count, err := client.Read(make([]byte, 5)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the device read %d overdue bytes with the error %v, expected a timeout", count, err)
	}
	clusterTime.Store(1) // The bytes were only suspended.
	_ = client.SetReadDeadline(time.Now().Add(time.Minute))
	f.expectBytes(client, []byte("alarm"))
}

func TestGatewayTransmitsTimelyBytesAfterTheDeadlineOfAcknowledgedOnes(t *testing.T) {
	t.Parallel()
	f, clusterTime := startSpaceSegment(t, shardtest.NewRecords()), &atomic.Int64{}
	clusterTime.Store(1)
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], expiringService{f.newGroundService(), clusterTime})
	f.startEngineer()
	client, server := f.connectPair()
	requireValue(server.Write([]byte("alarm")))
	f.expectBytes(client, []byte("alarm"))
	clusterTime.Store(2)
	requireValue(server.Write([]byte("later")))
	f.expectBytes(client, []byte("later"))
}

// expiringService opens each stream with an expiringAttachment.
type expiringService struct {
	testService
	clusterTime *atomic.Int64
}

func (s expiringService) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.testService.OpenStream(request, wrapResult(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return expiringAttachment{inner, s.clusterTime} }, done))
}

func TestWithheldBytesAreNotSentAfterTheirDeadline(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	clusterTime := &atomic.Int64{}
	clusterTime.Store(1)
	_ = f.gateway.Close()
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], expiringService{wrappingService{groupMember{f.newGroundService(), group, gatewayNames[0]}, func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		return expiringAttachment{inner, clusterTime}
	}}, clusterTime})
	f.client.SetEndpoint(f.endpoint)
	client, server := f.connectPair()
	func() {
		f.gateway.pauseMonitor()
		defer f.gateway.resumeMonitor()
		time.Sleep(timing.StallTimeout + 2*timing.MonitorInterval)
		initialCount := f.gateway.GetCounters().Totals["suspended_packets"]
		requireValue(server.Write([]byte("alarm")))
		f.waitUntil("a packet is withheld", func() bool { return f.gateway.GetCounters().Totals["suspended_packets"] > initialCount })
		clusterTime.Store(2)
	}()
	_ = client.SetReadDeadline(time.Now().Add(2 * time.Second))
	if count, err := client.Read(make([]byte, 5)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the device read %d overdue bytes with the error %v, expected a timeout", count, err)
	}
}
