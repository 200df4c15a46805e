package test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// startStagingCluster returns a cluster in a gap, after the handshake that staging needs.
func startStagingCluster(t *testing.T) *fixture {
	return startStagingClusterOfSize(t, len(allGateways))
}

func startStagingClusterOfSize(t *testing.T, gatewayCount int) *fixture {
	f := startCluster(t, func(options *cluster.Options) { options.Fleet.GatewayCount = gatewayCount })
	f.openPass()
	f.requireEcho()
	f.replacePlan()
	f.waitForRoutes()
	return f
}

func (f *fixture) waitForStaging(stream api.Stream, stationCount int) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the whole stream is staged", func() bool {
		current, err := f.operator.GetStream(f.ctx, stream.ID)
		return err == nil && len(current.Spools) == stationCount &&
			!slices.ContainsFunc(current.Spools, func(spool api.Spool) bool { return spool.StagedBytes != stream.SavedBytes })
	})
	// Updates arrive in order, so a confirmed recall of a later stream proves that the stations have all of this one.
	marker := f.sendStream("sat-001:7", []byte("marker"))
	waitUntil(f.ctx, f.t, "a later stream is staged", func() bool {
		current, err := f.operator.GetStream(f.ctx, marker.ID)
		return err == nil && len(current.Spools) == stationCount
	})
	waitUntil(f.ctx, f.t, "the later stream is recalled", func() bool {
		current, err := f.operator.CancelStream(f.ctx, marker.ID)
		return err == nil && len(current.Spools) == 0
	})
}

func (f *fixture) cutBackhaul(station string) {
	f.t.Helper()
	requireSuccess(f.t, f.SetPartition(f.ctx, station, node.Partition{IsInboundBlocked: true, IsOutboundBlocked: true}))
	waitUntil(f.ctx, f.t, "no gateway hears the station", func() bool {
		status, err := f.operator.GetStatus(f.ctx)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
			return problem.Code == "station_unreachable" && strings.Contains(problem.Message, station)
		})
	})
}

func (f *fixture) requireOperatorOutput(command string, expectedTexts ...string) {
	f.t.Helper()
	output := f.runCLI(f.manifest.OperatorProfile, 0, nil, strings.Fields(command)...).stdout.String()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			f.t.Errorf("the output of %q lacks %q:\n%s", command, expected, output)
		}
	}
}

func (f *fixture) waitForPassReport(station string, matches func(api.PassReport) bool) (report api.PassReport) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the expected report of the pass over "+station+" exists", func() bool {
		list, _ := f.operator.ListPassReports(f.ctx, client.ReportFilter{}, 10)
		return slices.ContainsFunc(list.Reports, func(candidate api.PassReport) bool {
			report = candidate
			return report.Station == station && matches(report)
		})
	})
	return report
}

// Only the leader that has staged the bytes knows their number, and a stall of the machine replaces a leader unless it is the only gateway.
func TestWholePassWithoutABackhaulIsDeliveredAndReported(t *testing.T) {
	f, content := startStagingClusterOfSize(t, 1), generateContent(300_000)
	stream := f.sendStream("sat-001:9000", content)
	contact := buildContact("gs-02", time.Now().Add(15*time.Second), 5*time.Second, 2_000_000)
	f.replacePlan(contact)
	f.waitForStaging(stream, 1)
	f.cutBackhaul("gs-02")
	f.requireOperatorOutput("stream show "+stream.ID, "staged at gs-02 293 KiB; the station is cut off")
	f.requireOperatorOutput("route explain sat-001", "staged at gs-02: 293 KiB; the station is cut off")
	stream, err := f.operator.GetStream(f.ctx, stream.ID)
	if requireSuccess(t, err); stream.EstimatedDelivery == nil || stream.EstimatedDelivery.After(contact.End) {
		t.Errorf("estimated_delivery is %v, expected a time before LOS at %s", stream.EstimatedDelivery, contact.End)
	}

	f.waitForPassReport("gs-02", func(report api.PassReport) bool { return report.State == api.PassUnconfirmed })
	waitUntil(f.ctx, t, "the payload has the stream before the next pass", func() bool {
		connections := f.sink.listConnections()
		return len(connections) > 0 && len(connections[0].content) == len(content)
	})
	f.openPass()
	f.requireDelivery(content)
	report := f.waitForPassReport("gs-02", func(report api.PassReport) bool { return report.UplinkBytes > 0 })
	if report.State != api.PassCompleted || report.UplinkBytes != stream.SavedBytes || report.StagedBytes < stream.SavedBytes ||
		len(report.AutonomousPeriods) != 1 || report.Shortfalls[0].Cause != "no_backhaul" {
		t.Errorf("report is %+v, expected a completed pass with %d bytes and no backhaul", report, stream.SavedBytes)
	}
	f.requireOperatorOutput("report usage", "sat-001,gs-02,300000,0")
}

func TestPassWithoutABackhaulIsDeliveredAndReportedAcrossAChangeOfLeader(t *testing.T) {
	f, content := startStagingCluster(t), generateContent(300_000)
	stream := f.sendStream("sat-001:9000", content)
	f.replacePlan(buildContact("gs-02", time.Now().Add(15*time.Second), 5*time.Second, 2_000_000))
	f.waitForStaging(stream, 1)
	f.cutBackhaul("gs-02")
	f.applyToNodes(f.KillNode, f.findShardLeader())
	waitUntil(f.ctx, t, "the payload has the stream before the next pass", func() bool {
		connections := f.sink.listConnections()
		return len(connections) > 0 && len(connections[0].content) == len(content)
	})
	f.waitForPassReport("gs-02", func(report api.PassReport) bool { return time.Now().After(report.End) })
	f.openPass()
	f.requireDelivery(content)
	f.waitForPassReport("gs-02", func(report api.PassReport) bool {
		return report.State == api.PassCompleted && report.UplinkBytes == stream.SavedBytes
	})
	f.requireOperatorOutput("report usage", "sat-001,gs-02,300000,0")
}

func TestRecalledStreamDoesNotBlockItsSuccessorWithoutABackhaul(t *testing.T) {
	f, content := startStagingCluster(t), generateContent(50_000)
	f.replacePlan(buildContact("gs-02", time.Now().Add(15*time.Second), time.Hour, fastBPS))
	cancelled := f.sendStream("sat-001:9000", []byte("cancelled"))
	f.waitForStaging(cancelled, 1)
	successor := f.sendStream("sat-001:9000", content)
	f.waitForStaging(successor, 1)
	f.requireOperatorOutput("stream cancel "+cancelled.ID, "gs-02 recall confirmed")
	f.waitForStaging(successor, 1)
	f.cutBackhaul("gs-02")
	waitUntil(f.ctx, t, "the payload has the successor", func() bool {
		connections := f.sink.listConnections()
		return len(connections) == 1 && len(connections[0].content) == len(content)
	})
}

func TestPassWithoutAnyGatewayIsReportedAfterwards(t *testing.T) {
	f, content := startStagingCluster(t), generateContent(300_000)
	stream := f.sendStream("sat-001:9000", content)
	contact := buildContact("gs-02", time.Now().Add(15*time.Second), 5*time.Second, 2_000_000)
	f.replacePlan(contact, buildContact("gs-01", contact.End.Add(time.Second), time.Hour, fastBPS))
	f.waitForStaging(stream, 2)
	f.applyToNodes(f.KillNode, allGateways...)
	waitUntil(f.ctx, t, "the pass has ended", func() bool { return time.Now().After(contact.End) })
	f.applyToNodes(f.RestartNode, allGateways...)
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	f.requireDelivery(content)
	f.waitForPassReport("gs-02", func(report api.PassReport) bool {
		return report.State == api.PassCompleted && report.UplinkBytes == stream.SavedBytes
	})
}

func TestCancellationSaysWhichStationsConfirmedTheRecall(t *testing.T) {
	f := startStagingCluster(t)
	stream, start := f.sendStream("sat-001:9000", generateContent(50_000)), time.Now().Add(100*time.Second)
	f.replacePlan(buildContact("gs-01", start, time.Minute, fastBPS), buildContact("gs-02", start, time.Minute, fastBPS))
	f.waitForStaging(stream, 2)
	f.cutBackhaul("gs-02")
	f.requireOperatorOutput("stream cancel "+stream.ID, "state unconfirmed", "gs-01 recall confirmed", "gs-02 recall not confirmed: the station is cut off")
	f.requireOperatorOutput("stream show "+stream.ID, "gs-02 recall not confirmed")

	f.openPass()
	stream, err := f.operator.WaitForOutcome(f.ctx, stream.ID)
	if requireSuccess(t, err); stream.State != api.StateCancelled || stream.DeliveredBytes+stream.InDoubtBytes > 0 || len(f.sink.listConnections()) > 0 {
		t.Errorf("stream is %+v with %d connections to the sink, expected cancelled with none", stream, len(f.sink.listConnections()))
	}
}

func TestUnstagedStreamsStayOnTheGatewaysUntilThePass(t *testing.T) {
	f, content := startStagingCluster(t), generateContent(50_000)
	f.replacePlan(buildContact("gs-01", time.Now().Add(100*time.Second), time.Minute, fastBPS))
	f.requireOperatorOutput("fleet customer rule demo 9001 --no-staging", "no-staging")
	sendUnstaged := func() (stream api.Stream) {
		output := f.runCLI(f.manifest.EngineerProfile, 0, content, "send", "sat-001:9000", "--no-staging", "--json").stdout.Bytes()
		requireSuccess(t, json.Unmarshal(output, &stream))
		return stream
	}
	unstaged := []api.Stream{sendUnstaged(), f.sendStream("sat-001:9001", content)}
	f.waitForStaging(f.sendStream("sat-001:7", content), 1)
	for _, stream := range unstaged {
		cancelled, err := f.operator.CancelStream(f.ctx, stream.ID)
		if requireSuccess(t, err); !cancelled.IsUnstaged || cancelled.State != api.StateCancelled {
			t.Errorf("stream is %+v, expected is_unstaged and cancelled at once", cancelled)
		}
	}
	sendUnstaged()
	f.openPass()
	f.requireDelivery(content)
}
