package cli

import (
	"encoding/csv"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
)

func newReportsCommand() *cobra.Command {
	return session.NewParentCommand("report", "Show what passes carried", newPassReportCommand(), newUsageCommand())
}

func addPeriodFlags(command *cobra.Command, filter *client.ReportFilter) {
	command.Flags().StringVar(&filter.From, "from", "", "start of the period, a UTC `DATE` such as 2027-01-01")
	command.Flags().StringVar(&filter.To, "to", "", "end of the period, a UTC `DATE` that is excluded")
}

func newPassReportCommand() *cobra.Command {
	var filter client.ReportFilter
	var limit int
	command := session.NewReportCommand("passes [TARGET]", "Compare the latest passes with their plan", func(s *session.Session) error {
		filter.Target = s.GetArgument(0)
		list, err := s.Client.ListPassReports(s.Context, filter, limit)
		if err != nil {
			return err
		}
		if list.IsTruncated {
			s.PrintNotice("showing the latest %d passes; raise --limit for more", len(list.Reports))
		}
		return s.PrintResult(list, func(output *session.Table) {
			output.AddRow("SPACECRAFT", "STATION", "START", "STATE", "PLANNED", "LOCKED", "UPLINK", "DOWNLINK", "YIELD", "SHORTFALL", "BACKHAUL", "STAGED", "WITHOUT BACKHAUL", "RECORDED")
			for index := range list.Reports {
				addPassReportRow(output, &list.Reports[index])
			}
		})
	})
	addPeriodFlags(command, &filter)
	command.Flags().IntVar(&limit, "limit", 50, "maximum number of passes")
	return command
}

func sumDurations(intervals []api.Interval) (total time.Duration) {
	for _, interval := range intervals {
		total += interval.End.Sub(interval.Start)
	}
	return total.Round(time.Second)
}

func addPassReportRow(output *session.Table, report *api.PassReport) {
	yield := "-"
	if report.UplinkYield != nil {
		yield = fmt.Sprintf("%.1f%%", *report.UplinkYield*100)
	}
	var causes []string
	for index, shortfall := range report.Shortfalls {
		if index == 0 || shortfall.IsFault {
			causes = append(causes, shortfall.Cause+session.SelectText(shortfall.UplinkBytes > 0, " "+humanize.IBytes(shortfall.UplinkBytes), ""))
		}
	}
	output.AddRow(report.Spacecraft, report.Station, report.Start, report.State, report.End.Sub(report.Start).Round(time.Second),
		sumDurations(report.Locks), humanize.IBytes(report.UplinkBytes), humanize.IBytes(report.DownlinkBytes), yield, strings.Join(causes, ", "),
		formatBackhaul(report.Backhaul), session.SelectText(report.StagedBytes > 0, humanize.IBytes(report.StagedBytes), "-"), sumDurations(report.AutonomousPeriods),
		streamcmd.FormatRecordings(report.Recordings))
}

func newUsageCommand() *cobra.Command {
	var filter client.ReportFilter
	command := session.NewReportCommand("usage [TARGET]", "Print bytes by day, customer, spacecraft and station as CSV", func(s *session.Session) error {
		filter.Target = s.GetArgument(0)
		list, err := s.Client.ListUsage(s.Context, filter)
		if err != nil {
			return err
		}
		if s.IsJSON {
			return s.PrintResult(list, nil)
		}
		// Registry names start with a letter or a digit, so no cell is a spreadsheet formula.
		rows := [][]string{{"date", "customer", "spacecraft", "station", "uplink_bytes", "downlink_bytes"}}
		for _, usage := range list.Usage {
			rows = append(rows, []string{usage.Date, usage.Customer, usage.Spacecraft, usage.Station, fmt.Sprint(usage.UplinkBytes), fmt.Sprint(usage.DownlinkBytes)})
		}
		return csv.NewWriter(session.GuardBlockedWrites(s.Context, s.Stdout)).WriteAll(rows)
	})
	addPeriodFlags(command, &filter)
	return command
}
