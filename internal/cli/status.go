package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

// statusRetryTimeout is short because status needs no leader, and its error is a diagnosis too.
const statusRetryTimeout = 2 * time.Second

func newStatusCommand() *cobra.Command {
	return session.NewReportCommand("status", "Show the cluster's health, with causes", func(s *session.Session) error {
		s.Client.RetryTimeout = statusRetryTimeout
		status, err := s.Client.GetStatus(s.Context)
		if err != nil {
			return err
		}
		return s.PrintResult(status, func(output *session.Table) {
			output.AddRow("health", session.SelectText(status.IsHealthy, "healthy", "unhealthy")+", as "+status.Gateway+" sees it")
			output.AddRow("cluster time", status.Time)
			output.AddRow("plan", fmt.Sprintf("version %d, until %s", status.PlanVersion, display.FormatTime(status.PlanHorizon)))
			addNodeRow(output, "gateways", status.Gateways)
			addNodeRow(output, "stations", status.Stations)
			var recorders []api.NodeStatus
			for _, recorder := range status.Recorders {
				recorders = append(recorders, api.NodeStatus{Name: recorder.Name, IsReachable: recorder.IsReachable})
			}
			addNodeRow(output, "recorders", recorders)
			addVersionRows(output, status.ListVersions())
			for _, problem := range status.Problems {
				output.AddRow(problem.Severity, problem.Code+": "+problem.Message)
				if problem.Remedy != "" {
					output.AddRow("  remedy", problem.Remedy)
				}
			}
			addRecorderRows(output, status.Recorders)
			addPathRows(output, status.Paths)
			if len(status.Groups) > 0 {
				output.AddRow()
				output.AddRow("GROUP", "LEADER", "REPLICAS", "LOCAL STATE")
			}
			for _, group := range status.Groups {
				name := session.SelectText(group.Group == 0, "control", fmt.Sprint("shard ", group.Group))
				output.AddRow(name, group.Leader, strings.Join(group.Replicas, ","), group.LocalState)
			}
		})
	})
}

func addNodeRow(output *session.Table, title string, nodes []api.NodeStatus) {
	var unreachable []string
	for _, node := range nodes {
		if !node.IsReachable {
			unreachable = append(unreachable, node.Name)
		}
	}
	if len(nodes) > 0 {
		output.AddRow(title, fmt.Sprintf("%d of %d reachable", len(nodes)-len(unreachable), len(nodes))+
			session.SelectText(len(unreachable) > 0, "; unreachable: "+strings.Join(unreachable, ", "), ""))
	}
}

func newRouteCommand() *cobra.Command {
	listRoutes := func(s *session.Session) error {
		list, err := s.Client.ListRoutes(s.Context, s.GetArgument(0))
		if err != nil {
			return err
		}
		return s.PrintResult(list, func(output *session.Table) { addRouteRows(output, list.Routes) })
	}
	return session.NewParentCommand("route", "Show which station reaches which spacecraft",
		session.NewReportCommand("list [TARGET]", "List the current routes", listRoutes),
		session.NewReportCommand("explain TARGET", "Say why a spacecraft has its route, or has none", explainRoute))
}

func addRouteRows(output *session.Table, routes []api.Route) {
	output.AddRow("SPACECRAFT", "PREFIX", "STATION", "STATE", "EXPIRES", "UPLINK", "DOWNLINK", "REASON")
	for _, route := range routes {
		state := session.SelectText(route.IsSelected, "selected", "standby") + session.SelectText(route.IsDraining, ",draining", "") +
			session.SelectText(route.IsTransmitting, ",transmitting", "") + session.SelectText(route.IsSilent, ",silent", "")
		output.AddRow(route.Spacecraft, route.Prefix, route.Station, state, route.ExpiresAt,
			session.FormatRate(route.UplinkBPS), session.FormatRate(route.DownlinkBPS), route.Reason)
	}
}

func explainRoute(s *session.Session) error {
	result, err := s.Client.ExplainRoute(s.Context, s.Arguments[0])
	if err != nil {
		return err
	}
	return s.PrintResult(result, func(output *session.Table) {
		output.AddRow(result.Explanation)
		for _, spool := range result.Spools {
			output.AddRow("staged at " + spool.Station + ": " + streamcmd.DescribeSpool(spool))
		}
		if len(result.Routes) > 0 {
			addRouteRows(output, result.Routes)
		}
	})
}

// formatOutboxes returns "-" if no file waits.
func formatOutboxes(outboxes []api.OutboxUsage) string {
	var classes []string
	for _, outbox := range outboxes {
		classes = append(classes, fmt.Sprintf("%d %s (%s, oldest %s)", outbox.FileCount, outbox.Priority, humanize.IBytes(outbox.Bytes), display.FormatTime(outbox.OldestWrittenAt)))
	}
	return cmp.Or(strings.Join(classes, ", "), "-")
}

func newQueueCommand() *cobra.Command {
	listQueues := func(s *session.Session) error {
		list, err := s.Client.ListQueues(s.Context)
		if err != nil {
			return err
		}
		return s.PrintResult(list, func(output *session.Table) {
			output.AddRow("SPACECRAFT", "CUSTOMER", "UPLINK", "DOWNLINK", "STREAMS", "DATAGRAMS", "QUEUE LIMIT", "ESTIMATED DRAIN", "FILES ON BOARD", "RECORDED")
			for _, queue := range list.Queues {
				for _, usage := range queue.Customers {
					output.AddRow(queue.Spacecraft, usage.Customer, humanize.IBytes(usage.UplinkBytes), humanize.IBytes(usage.DownlinkBytes),
						usage.StreamCount, usage.DatagramCount, humanize.IBytes(queue.LimitBytes), queue.EstimatedDrain, formatOutboxes(usage.Outboxes), streamcmd.FormatRecordings(usage.Recordings))
				}
			}
		})
	}
	return session.NewParentCommand("queue", "Show the custody queues", session.NewReportCommand("list", "List the queues that hold traffic", listQueues))
}

func newPassesCommand() *cobra.Command {
	var limit int
	command := session.NewReportCommand("passes [TARGET]", "List the next passes and their free uplink volume", func(s *session.Session) error {
		list, err := s.Client.ListPasses(s.Context, s.GetArgument(0), limit)
		if err != nil {
			return err
		}
		return s.PrintResult(list, func(output *session.Table) {
			output.AddRow("SPACECRAFT", "STATIONS", "START", "END", "STARTS IN", "UPLINK VOLUME", "FREE", "SILENT STATIONS")
			for _, pass := range list.Passes {
				delay := pass.Start.Sub(list.Time)
				output.AddRow(pass.Spacecraft, strings.Join(pass.Stations, ","), pass.Start, pass.End,
					session.SelectText(delay > 0, delay.Round(time.Second).String(), "now"), humanize.IBytes(pass.UplinkBytes), humanize.IBytes(pass.FreeUplinkBytes),
					strings.Join(pass.SilentStations, ","))
			}
		})
	})
	command.Flags().IntVar(&limit, "limit", 20, "maximum number of passes")
	return command
}

// addRecorderRows lists the recorders that hold something, or are unreachable. The JSON output has all.
func addRecorderRows(output *session.Table, recorders []api.RecorderStatus) {
	recorders = slices.DeleteFunc(slices.Clone(recorders), func(recorder api.RecorderStatus) bool { return recorder.IsReachable && recorder.HeldBytes == 0 })
	if len(recorders) > 0 {
		output.AddRow()
		output.AddRow("RECORDER", "HOLDS", "DISK", "RATE", "HANDED OVER BY", "REPORTED")
	}
	for _, recorder := range recorders {
		output.AddRow(recorder.Name, humanize.IBytes(recorder.HeldBytes), humanize.IBytes(recorder.UsedBytes)+" of "+humanize.IBytes(recorder.LimitBytes),
			session.FormatRate(recorder.RateBPS), recorder.EstimatedHandover, recorder.ReportedAt)
	}
}
