package command

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/check"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// maxPrintedCount bounds the printed violations of each promise, and the printed reasons for invalidity.
const maxPrintedCount = 3

// checkHistory writes and prints the report of the run in outputDirectory. It fails unless the run is valid.
func checkHistory(output io.Writer, outputDirectory string, isJSON bool) error {
	report, err := check.WriteReport(outputDirectory)
	if err != nil {
		return err
	}
	if !isJSON {
		printSummary(output, report)
	} else if err := json.NewEncoder(output).Encode(report); err != nil {
		return err
	}
	reportPath := filepath.Join(outputDirectory, history.ReportFileName)
	if len(report.Violations) > 0 {
		return fmt.Errorf("promises were violated; see %s", reportPath)
	} else if !report.IsValid {
		return fmt.Errorf("the run is invalid; see %s", reportPath)
	}
	return nil
}

func formatFigure(format string, value *float64) string {
	switch {
	case value == nil:
		return "-"
	case *value >= check.Infinite:
		return "infinite"
	}
	return fmt.Sprintf(format, *value)
}

func formatYield(yield check.Yield) string {
	return fmt.Sprintf("mean %s, worst %s (scored passes: %d)", formatFigure("%.4f", yield.Mean), formatFigure("%.4f", yield.Worst), yield.PassCount)
}

func printSummary(output io.Writer, report *check.Report) {
	var rssMiB *float64
	if report.GatewayRSSMaxBytes != nil {
		rssMiB = new(float64(*report.GatewayRSSMaxBytes) / (1 << 20))
	}
	printLine := func(name string, value any) { fmt.Fprintf(output, "%-24s %v\n", name, value) }
	printLine("uplink yield", formatYield(report.UplinkYield))
	printLine("downlink yield", formatYield(report.DownlinkYield))
	printLine("downlink radio yield", formatFigure("%.4f", report.DownlinkRadioYield))
	if report.FileAgeP90 != nil {
		printLine("downlink flow yield", formatFigure("%.4f", report.DownlinkFlowYield))
		printLine("backhaul utilization", formatFigure("%.3f", report.BackhaulUtilization))
		printLine("expedited file delay p99", formatFigure("%.3f s", report.ExpeditedFileDelayP99))
		printLine("file age p90", formatFigure("%.1f s", report.FileAgeP90))
	}
	printLine("command delay p99", formatFigure("%.3f s", report.CommandDelayP99))
	printLine("live command delay p99", formatFigure("%.3f s", report.LiveCommandDelayP99))
	printLine("uplink idle max", formatFigure("%.3f s", &report.UplinkIdleMax))
	printLine("handover stall max", formatFigure("%.3f s", &report.HandoverStallMax))
	printLine("failover stall max", formatFigure("%.3f s", &report.FailoverStallMax))
	printLine("late forwarding max", formatFigure("%.3f s", &report.LateForwardingMax))
	printLine("save latency p99", formatFigure("%.4f s", report.SaveLatencyP99))
	printLine("answer delay max", formatFigure("%.3f s", &report.AnswerDelayMax))
	printLine("connection resets", report.ConnectionResetCount)
	printLine("datagram delivery ratio", formatFigure("%.4f", report.DatagramDeliveryRatio))
	printLine("gateway RSS max", formatFigure("%.0f MiB", rssMiB))
	printLine("gateway CPU", formatFigure("%.1f s/GB", report.GatewayCPUPerGB))
	printLine("ground packets", fmt.Sprintf("%d (%d dropped)", report.Network.PacketCount, report.Network.DroppedCount))
	printLine("rows", fmt.Sprintf("%d (%d refused)", report.Totals.RowCount, report.Totals.RefusedRowCount))
	if len(report.Phases) > 0 {
		printLine("goodput against the peak", formatFigure("%.2f", report.GoodputRatioMin))
		printLine("latency recovery", formatFigure("%.0f s", report.LatencyRecovery))
		printLine("leader changes", *report.LeaderChangeCount)
		printLine("overload refusals", fmt.Sprintf("%d (%d within their share)", report.OverloadRefusalCount, report.RefusalsWithinShareCount))
		printPhases(output, report.Phases)
	}
	printLine("valid", report.IsValid)
	for _, reason := range report.InvalidReasons[:min(len(report.InvalidReasons), maxPrintedCount)] {
		fmt.Fprintln(output, " ", reason)
	}
	for _, promise := range slices.Sorted(maps.Keys(report.ViolationCounts)) {
		printLine(promise+" violations", report.ViolationCounts[promise])
		violations := slices.DeleteFunc(slices.Clone(report.Violations), func(violation check.Violation) bool { return violation.Promise != promise })
		for _, violation := range violations[:min(len(violations), maxPrintedCount)] {
			fmt.Fprintln(output, " ", violation.Detail)
		}
	}
}

func printPhases(output io.Writer, phases []check.Phase) {
	const layout = "  %-22v %9v %9v %7v %5v %10v %11v %7v %7v\n"
	fmt.Fprintf(output, layout, "phase", "offered/s", "goodput/s", "of peak", "CPU", "answer max", "command p99", "refused", "leaders")
	for _, phase := range phases {
		fmt.Fprintf(output, layout, phase.Name, int64(phase.OfferedRate), int64(phase.GoodputRate), formatFigure("%.2f", phase.GoodputRatio), formatFigure("%.2f", &phase.CPUBusyShare),
			formatFigure("%.3f s", &phase.AnswerDelayMax), formatFigure("%.3f s", phase.CommandLatencyP99), phase.RefusedRowCount, phase.LeaderChangeCount)
	}
}
