package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

// statusRetryTimeout is short because status needs no leader, and its error is a diagnosis too.
const statusRetryTimeout = 2 * time.Second

func newStatusCommand() *cobra.Command {
	return newReportCommand("status", "Show the cluster's health, with causes", func(s *session) error {
		s.client.RetryTimeout = statusRetryTimeout
		status, err := s.client.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		return s.printResult(status, func(output *table) {
			output.addRow("health", selectText(status.IsHealthy, "healthy", "unhealthy")+", as "+status.Gateway+" sees it")
			output.addRow("cluster time", status.Time)
			output.addRow("plan", fmt.Sprintf("version %d, until %s", status.PlanVersion, display.FormatTime(status.PlanHorizon)))
			addNodeRow(output, "gateways", status.Gateways)
			addNodeRow(output, "stations", status.Stations)
			var recorders []api.NodeStatus
			for _, recorder := range status.Recorders {
				recorders = append(recorders, api.NodeStatus{Name: recorder.Name, IsReachable: recorder.IsReachable})
			}
			addNodeRow(output, "recorders", recorders)
			addVersionRows(output, status.ListVersions())
			for _, problem := range status.Problems {
				output.addRow(problem.Severity, problem.Code+": "+problem.Message)
				if problem.Remedy != "" {
					output.addRow("  remedy", problem.Remedy)
				}
			}
			addRecorderRows(output, status.Recorders)
			addPathRows(output, status.Paths)
			if len(status.Groups) > 0 {
				output.addRow()
				output.addRow("GROUP", "LEADER", "REPLICAS", "LOCAL STATE")
			}
			for _, group := range status.Groups {
				name := selectText(group.Group == 0, "control", fmt.Sprint("shard ", group.Group))
				output.addRow(name, group.Leader, strings.Join(group.Replicas, ","), group.LocalState)
			}
		})
	})
}

func addNodeRow(output *table, title string, nodes []api.NodeStatus) {
	var unreachable []string
	for _, node := range nodes {
		if !node.IsReachable {
			unreachable = append(unreachable, node.Name)
		}
	}
	if len(nodes) > 0 {
		output.addRow(title, fmt.Sprintf("%d of %d reachable", len(nodes)-len(unreachable), len(nodes))+
			selectText(len(unreachable) > 0, "; unreachable: "+strings.Join(unreachable, ", "), ""))
	}
}

func newRouteCommand() *cobra.Command {
	listRoutes := func(s *session) error {
		list, err := s.client.ListRoutes(s.ctx, s.getArgument(0))
		if err != nil {
			return err
		}
		return s.printResult(list, func(output *table) { addRouteRows(output, list.Routes) })
	}
	return newParentCommand("route", "Show which station reaches which spacecraft",
		newReportCommand("list [TARGET]", "List the current routes", listRoutes),
		newReportCommand("explain TARGET", "Say why a spacecraft has its route, or has none", explainRoute))
}

func addRouteRows(output *table, routes []api.Route) {
	output.addRow("SPACECRAFT", "PREFIX", "STATION", "STATE", "EXPIRES", "UPLINK", "DOWNLINK", "REASON")
	for _, route := range routes {
		state := selectText(route.IsSelected, "selected", "standby") + selectText(route.IsDraining, ",draining", "") +
			selectText(route.IsTransmitting, ",transmitting", "") + selectText(route.IsSilent, ",silent", "")
		output.addRow(route.Spacecraft, route.Prefix, route.Station, state, route.ExpiresAt,
			formatRate(route.UplinkBPS), formatRate(route.DownlinkBPS), route.Reason)
	}
}

func explainRoute(s *session) error {
	result, err := s.client.ExplainRoute(s.ctx, s.arguments[0])
	if err != nil {
		return err
	}
	return s.printResult(result, func(output *table) {
		output.addRow(result.Explanation)
		for _, spool := range result.Spools {
			output.addRow("staged at " + spool.Station + ": " + describeSpool(spool))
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
	listQueues := func(s *session) error {
		list, err := s.client.ListQueues(s.ctx)
		if err != nil {
			return err
		}
		return s.printResult(list, func(output *table) {
			output.addRow("SPACECRAFT", "CUSTOMER", "UPLINK", "DOWNLINK", "STREAMS", "DATAGRAMS", "QUEUE LIMIT", "ESTIMATED DRAIN", "FILES ON BOARD", "RECORDED")
			for _, queue := range list.Queues {
				for _, usage := range queue.Customers {
					output.addRow(queue.Spacecraft, usage.Customer, humanize.IBytes(usage.UplinkBytes), humanize.IBytes(usage.DownlinkBytes),
						usage.StreamCount, usage.DatagramCount, humanize.IBytes(queue.LimitBytes), queue.EstimatedDrain, formatOutboxes(usage.Outboxes), formatRecordings(usage.Recordings))
				}
			}
		})
	}
	return newParentCommand("queue", "Show the custody queues", newReportCommand("list", "List the queues that hold traffic", listQueues))
}

func newPassesCommand() *cobra.Command {
	var limit int
	command := newReportCommand("passes [TARGET]", "List the next passes and their free uplink volume", func(s *session) error {
		list, err := s.client.ListPasses(s.ctx, s.getArgument(0), limit)
		if err != nil {
			return err
		}
		return s.printResult(list, func(output *table) {
			output.addRow("SPACECRAFT", "STATIONS", "START", "END", "STARTS IN", "UPLINK VOLUME", "FREE", "SILENT STATIONS")
			for _, pass := range list.Passes {
				delay := pass.Start.Sub(list.Time)
				output.addRow(pass.Spacecraft, strings.Join(pass.Stations, ","), pass.Start, pass.End,
					selectText(delay > 0, delay.Round(time.Second).String(), "now"), humanize.IBytes(pass.UplinkBytes), humanize.IBytes(pass.FreeUplinkBytes),
					strings.Join(pass.SilentStations, ","))
			}
		})
	})
	command.Flags().IntVar(&limit, "limit", 20, "maximum number of passes")
	return command
}
