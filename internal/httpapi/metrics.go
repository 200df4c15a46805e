package httpapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// shardScrapeTimeout keeps a shard without a leader from failing the whole scrape.
const shardScrapeTimeout = 2 * time.Second

func (r *request) getMetrics() (any, error) {
	var set metrics.Set
	status, err := r.fetchStatusWithProblems()
	if err == nil && r.ReadCounters != nil {
		set, err = r.ReadCounters(r.ctx)
	}
	routes, routesErr := r.Monitor.ListRoutes(r.ctx)
	if err := errors.Join(err, routesErr); err != nil {
		return nil, err
	}
	addStatusMetrics(&set, &status)
	r.addBucketMetrics(&set)
	addPathMetrics(&set, r.Gateway, status.Paths)
	set.AddBool("healthy", "Whether this gateway can save traffic.", r.Monitor.CheckHealth(r.ctx) == nil, nil)
	set.AddGauge("routes", "Routes that stations announce.", float64(len(routes)), nil)
	set.AddGauge("plan_version", "Version of the contact plan.", float64(r.plan.GetVersion()), nil)
	now, horizon := r.Clock.Now(), r.plan.GetHorizon()
	for _, spacecraft := range r.registry.Spacecraft {
		horizon = min(horizon, r.plan.GetSpacecraftHorizon(spacecraft.Name))
	}
	set.AddGauge("plan_remaining_seconds", "Time until the earliest horizon of a spacecraft.", max(horizon.Sub(now), 0).Seconds(), nil)

	ctx, cancel := context.WithTimeout(r.ctx, shardScrapeTimeout)
	defer cancel()
	err = errors.Join(r.addQueueMetrics(ctx, &set), r.addPassMetrics(ctx, &set))
	set.AddBool("shard_scrape_success", "Whether the queue and pass metrics cover every shard.", err == nil, nil)
	set.ServeHTTP(r.writer, r.incoming)
	return nil, nil
}

func addStatusMetrics(set *metrics.Set, status *api.Status) {
	for _, gateway := range status.Gateways {
		set.AddBool("gateway_reachable", "Whether this gateway hears a gateway.", gateway.IsReachable, metrics.Labels{"gateway": gateway.Name})
	}
	for _, station := range status.Stations {
		set.AddBool("station_reachable", "Whether the gateways that need a station hear it.", station.IsReachable, metrics.Labels{"station": station.Name})
	}
	addRecorderMetrics(set, status.Recorders)
	for name, version := range status.ListVersions() {
		set.AddGauge("node_info", "Software version that a node last reported.", 1, metrics.Labels{"node": name, "version": version})
	}
	for _, group := range status.Groups {
		set.AddBool("group_has_leader", "Whether a Raft group has a known leader.", group.Leader != "", metrics.Labels{"group": fmt.Sprint(group.Group)})
	}
	problemCounts := map[api.Problem]float64{}
	for _, problem := range status.Problems {
		problemCounts[api.Problem{Code: problem.Code, Severity: problem.Severity}]++
	}
	for problem, count := range problemCounts {
		set.AddGauge("problems", "Problems in the status.", count, metrics.Labels{"code": problem.Code, "severity": string(problem.Severity)})
	}
}

func (r *request) addQueueMetrics(ctx context.Context, set *metrics.Set) error {
	infos, err := r.Shards.ListQueues(ctx, 0)
	stagedBytes := map[string]uint64{}
	for _, queue := range convertAll(infos, r.convertQueue) {
		for _, spool := range queue.Spools {
			stagedBytes[spool.Station] += spool.StagedBytes
		}
		if labels := (metrics.Labels{"spacecraft": queue.Spacecraft}); queue.Spacecraft != "" {
			set.AddGauge("queue_uplink_bytes", "Uplink bytes in custody.", float64(queue.UplinkBytes), labels)
			set.AddGauge("queue_downlink_bytes", "Downlink bytes in custody on the ground.", float64(queue.DownlinkBytes), labels)
			set.AddGauge("queue_outbox_bytes", "Bytes of the files that wait on board, as last reported.", float64(queue.OutboxBytes), labels)
			set.AddGauge("queue_limit_bytes", "Limit of the uplink queue.", float64(queue.LimitBytes), labels)
		}
	}
	for station, byteCount := range stagedBytes {
		set.AddGauge("staged_bytes", "Uplink bytes that wait at a station.", float64(byteCount), metrics.Labels{"station": station})
	}
	return err
}

func (r *request) addPassMetrics(ctx context.Context, set *metrics.Set) error {
	type passClass struct{ station, result string }
	now, counts := r.Clock.Now(), map[passClass]float64{}
	records, err := r.Shards.ListPasses(ctx, shard.ReportFilter{From: now.Add(-time.Hour), To: now})
	for index := range records {
		switch report := r.buildPassReport(&records[index], 0, now); {
		case report.State == api.PassInProgress:
		case report.State == api.PassCompleted && slices.ContainsFunc(report.Shortfalls, func(shortfall api.Shortfall) bool { return shortfall.IsFault }):
			counts[passClass{report.Station, "degraded"}]++
		default:
			counts[passClass{report.Station, string(report.State)}]++
		}
	}
	for class, count := range counts {
		set.AddGauge("recent_passes", "Passes that ended in the last hour.", count, metrics.Labels{"station": class.station, "result": class.result})
	}
	return err
}
