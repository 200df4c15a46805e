package statusapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// shardScrapeTimeout keeps a shard without a leader from failing the whole scrape.
const shardScrapeTimeout = 2 * time.Second

func GetMetrics(r *call.Request) (any, error) {
	var set metrics.Set
	status, err := fetchStatusWithProblems(r)
	if err == nil && r.ReadCounters != nil {
		set, err = r.ReadCounters(r.Context)
	}
	routes, routesErr := r.Monitor.ListRoutes(r.Context)
	if err := errors.Join(err, routesErr); err != nil {
		return nil, err
	}
	addStatusMetrics(&set, &status)
	addBucketMetrics(r, &set)
	addPathMetrics(&set, r.Gateway, status.Paths)
	set.AddBool("healthy", "Whether this gateway can save traffic.", r.Monitor.CheckHealth(r.Context) == nil, nil)
	set.AddGauge("routes", "Routes that stations announce.", float64(len(routes)), nil)
	set.AddGauge("plan_version", "Version of the contact plan.", float64(r.Plan.GetVersion()), nil)
	now, horizon := r.Clock.Now(), r.Plan.GetHorizon()
	for _, spacecraft := range r.Registry.Spacecraft {
		horizon = min(horizon, r.Plan.GetSpacecraftHorizon(spacecraft.Name))
	}
	set.AddGauge("plan_remaining_seconds", "Time until the earliest horizon of a spacecraft.", max(horizon.Sub(now), 0).Seconds(), nil)

	ctx, cancel := context.WithTimeout(r.Context, shardScrapeTimeout)
	defer cancel()
	err = errors.Join(addQueueMetrics(r, ctx, &set), addPassMetrics(r, ctx, &set))
	set.AddBool("shard_scrape_success", "Whether the queue and pass metrics cover every shard.", err == nil, nil)
	set.ServeHTTP(r.Writer, r.Incoming)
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

func addQueueMetrics(r *call.Request, ctx context.Context, set *metrics.Set) error {
	infos, err := r.Shards.ListQueues(ctx, 0)
	stagedBytes := map[string]uint64{}
	for _, queue := range call.ConvertAll(infos, call.Bind(r, convertQueue)) {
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

func addPassMetrics(r *call.Request, ctx context.Context, set *metrics.Set) error {
	type passClass struct{ station, result string }
	now, counts := r.Clock.Now(), map[passClass]float64{}
	records, err := r.Shards.ListPasses(ctx, shard.ReportFilter{From: now.Add(-time.Hour), To: now})
	for index := range records {
		switch report := buildPassReport(r, &records[index], 0, now); {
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

func addBucketMetrics(r *call.Request, set *metrics.Set) {
	for customer, status := range r.Files.ListExports() {
		if labels := (metrics.Labels{"customer": r.GetCustomerName(customer)}); labels["customer"] != "" {
			set.AddGauge("bucket_pending_bytes", "Inbox bytes that are being stored in a bucket, or have failed.", float64(status.PendingBytes), labels)
			set.AddGauge("bucket_lag_seconds", "Age of the oldest pending inbox stream.", status.Lag.Seconds(), labels)
			set.AddLabelledCounter("bucket_stored_files_total", "Files that a bucket has confirmed.", status.StoredFileCount, labels)
			set.AddLabelledCounter("bucket_stored_bytes_total", "Bytes that a bucket has confirmed.", status.StoredBytes, labels)
			set.AddLabelledCounter("bucket_failures_total", "Failed attempts to store a spacecraft's files.", status.FailureCount, labels)
		}
	}
}
