package gateway

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func (p *partition) copyLinkCounters() { p.linkCounters.Store(new(p.links.Counters)) }

// readCounters returns the counters of this process. It is called off the loop.
func (c *Core) readCounters(ctx context.Context, edgeCounters edge.Counters, transportCounters transport.Counters) (metrics.Set, error) {
	set, err := loop.Await(ctx, c.config.Loop, func(done func(metrics.Set, error)) func() {
		var set metrics.Set
		set.AddCounters("backhaul", new(c.Backhaul.GetCounters()))
		set.AddCounter("replication", "dropped_message", c.Replication.DroppedMessageCount)
		set.AddGauge("disk_free_bytes", "Disk space that new traffic may use.", float64(c.Replication.GetFreeBytes()), nil)
		set.AddGauge("replicated_streams", "Unfinished streams of this gateway's replicas.", float64(c.Shards.CountStreams()), nil)
		set.AddGauge("stream_limit", "Streams from which only guaranteed ones are admitted.", float64(c.Shards.GetStreamLimit()), nil)
		set.AddGauge("direct_downlink_memory_bytes", "Memory of the downlink segments that wait for this gateway's clients.", float64(c.Shards.CountDirectMemoryBytes()), nil)
		c.load.addMetrics(&set)
		c.visitPartitions((*partition).copyLinkCounters, func() {
			var links, routers, handovers []any
			for _, p := range c.partitions {
				links, routers, handovers = append(links, p.linkCounters.Load()), append(routers, p.router), append(handovers, p.handover)
			}
			set.AddCounters("link", links...)
			set.AddCounters("rpc", append(routers, c.Router)...)
			set.AddCounters("data_loop", handovers...)
			done(set, nil)
		})
		return nil
	})
	set.AddCounter("clock", "dropped_message", c.Clock.GetStatus().DroppedMessageCount)
	set.AddCounter("control", "dropped_message", c.Control.CountDroppedMessages())
	set.AddCounters("shard", &c.Shards.Counters)
	set.AddCounters("transport", &transportCounters)
	set.AddGauge("edge_connections", "Open TCP connections in the tunnel.", float64(edgeCounters.OpenConnections), nil)
	set.AddGauge("edge_buffered_bytes", "Memory of the tunnel's TCP buffers.", float64(edgeCounters.BufferedBytes), nil)
	for name, total := range edgeCounters.Totals {
		set.AddCounter("edge", name, total)
	}
	return set, err
}
