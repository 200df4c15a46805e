package test

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

func TestP3SYNThatTheNextOwnerAcceptsHasNoRefusedEvent(t *testing.T) {
	f := startCluster(t, nil)
	host := f.connectHost(cluster.DemoEngineer, 0)
	f.writeUntilAcked(f.dialPayload(host, sinkPort), []byte("before"))

	requireSuccess(t, f.SetPartition(f.ctx, "gateway-1", fullPartition))
	start := time.Now()
	f.writeUntilAcked(f.dialPayload(host, sinkPort), []byte("command"))
	time.Sleep(time.Until(start.Add(8 * time.Second))) // The first gateway's quorum timeout is 5 s.
	requireSuccess(t, f.SetPartition(f.ctx, "gateway-1", node.Partition{}))
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	time.Sleep(2 * time.Second) // It commits its own events every second.

	page, err := f.operator.ListEvents(f.ctx, client.EventFilter{})
	requireSuccess(t, err)
	for _, event := range page.Events {
		if event.Kind == "refused" {
			t.Errorf("the accepted connection has the event %+v", event)
		}
	}
}
