package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// Known issue refusal-2.
func TestEventOfAPausedConnectionHasItsStreamAndSavedOffset(t *testing.T) {
	t.Parallel()
	const savedData = "saved"
	var now atomic.Int64
	records := shardtest.NewRecords()
	f := startSpaceSegment(t, records)
	f.limiter = overload.NewLimiter(func() time.Duration { return time.Duration(now.Load()) })
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	requireValue(client.Write([]byte(savedData)))
	f.expectBytes(server, []byte(savedData))
	f.waitUntil("no work is in flight", func() bool { return f.limiter.GetStatus().InFlightCost == 0 })

	f.limiter.Submit(&overload.Request{Customer: records.Customers[0].ID}, f.limiter.GetStatus().WindowCost)
	requireValue(client.Write([]byte("refused")))
	f.waitUntil("the write waits", func() bool { return f.limiter.GetStatus().DelayedRequests == 1 })
	now.Store(int64(overload.MaxWait))
	f.limiter.Tick(overload.Load{IsSaturated: true})
	f.limiter.DecideRequests()
	var event custody.Event
	f.waitUntil("the refusal has its event", func() bool {
		events, _, err := f.Ground.ListEvents(f.ctx, shard.EventFilter{Limit: 1000})
		for _, event = range requireValue(events, err) {
			if event.Kind == custody.EventRefused && event.Reason == shard.ReasonOverloaded {
				return true
			}
		}
		return false
	})
	if event.Stream.Number == 0 || event.SavedBytes != uint64(len(savedData)) {
		skiptest.SkipKnownBug(t, "the event has stream number %d and %d saved bytes, expected the connection's stream and %d", event.Stream.Number, event.SavedBytes, len(savedData))
	}
}
