package plancmd

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/fleetapi"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
)

func NewPlanCommand() *cobra.Command {
	return session.NewParentCommand("plan", "Show and change the contact plan",
		newPlanApplyCommand(), newPlanDiffCommand(), newPlanConvertCommand(), newPlanGenerateCommand(),
		session.NewReportCommand("show [VERSION]", "Print the plan as CSV", showPlan),
		session.NewReportCommand("history", "List the retained versions", listPlanVersions),
		session.NewReportCommand("rollback [VERSION]", "Restore a version, by default the previous one", rollbackPlan))
}

func readPlanFile(s *session.Session, request *api.PlanRequest, options planfile.Options) error {
	options.IsGroupedBySpacecraft, options.IsMerge = true, request.IsMerge
	file, _, err := importPlan(s, options)
	if err != nil {
		return err
	}
	request.Horizon = file.Horizon.ToTime()
	for _, row := range file.Cancellations {
		request.Cancellations = append(request.Cancellations, api.Cancellation{
			ID: string(row.ID), Station: row.Station, Spacecraft: row.Spacecraft, Start: row.Start.ToTime(), End: row.End.ToTime(),
		})
	}
	endedCount, now := 0, fleet.FromTime(time.Now())
	for index := range file.Contacts {
		if file.Contacts[index].End <= now {
			endedCount++
		}
	}
	if endedCount > 0 {
		s.PrintNotice("%d of the file's %d contacts have already ended", endedCount, len(file.Contacts))
	}
	request.PackedContacts, err = plan.ContactList(file.Contacts).MarshalBinary()
	if err != nil || request.IsOverbookingAllowed {
		return err
	}
	return reportUncheckedOverlap(s, file.Contacts, now)
}

// reportUncheckedOverlap prints a notice if contacts overlap at a station without an antenna count, which the gateway accepts.
func reportUncheckedOverlap(s *session.Session, contacts []fleet.Contact, now fleet.Time) error {
	registry, err := s.Client.GetFleet(s.Context)
	assumedCounts := map[string]int{}
	for _, station := range registry.Stations {
		if station.AntennaCount == 0 {
			assumedCounts[station.Name] = 1
		}
	}
	change := plan.Summary{Added: make([]*fleet.Contact, len(contacts))}
	for index := range contacts {
		change.Added[index] = &contacts[index]
	}
	if found := new(plan.Plan).FindOverbooking(change, now, func(station string) int { return assumedCounts[station] }); found != nil {
		s.PrintNotice("%s has %d contacts at %s and no antenna count; register one with: passvpn fleet station set-antennas %[1]s COUNT", found.Station, found.ContactCount, found.Time)
	}
	return err
}

func addPlanChangeFlags(command *cobra.Command, request *api.PlanRequest) {
	command.Flags().BoolVar(&request.IsMerge, "merge", false, "keep the contacts that FILE does not name, overlap or cancel, instead of replacing the plan")
	command.Flags().BoolVar(&request.IsOverbookingAllowed, "overbook", false, "allow more simultaneous contacts than a station has antennas")
}

func newPlanApplyCommand() *cobra.Command {
	var request api.PlanRequest
	var options planfile.Options
	command := session.NewReportCommand("apply FILE", "Replace the plan with a schedule file", func(s *session.Session) error {
		if err := readPlanFile(s, &request, options); err != nil {
			return err
		}
		request.IsCountOnly = !s.IsJSON
		diff, err := s.Client.ApplyPlan(s.Context, request)
		if client.HasCode(err, api.CodeForceRequired) {
			return fmt.Errorf("%w\npass --merge to keep the other contacts, or --force to remove them", err)
		}
		return printPlanChange(s, diff, err)
	})
	addImportFlags(command, &options)
	addPlanChangeFlags(command, &request)
	flags := command.Flags()
	flags.BoolVar(&request.IsForced, "force", false, "allow the removal of more than half of the future contacts")
	flags.Uint64Var(&request.ExpectedVersion, "expected-version", 0, "fail unless the plan has this `VERSION`")
	flags.StringVar(&request.Comment, "comment", "", "`TEXT` for plan history")
	return command
}

func newPlanDiffCommand() *cobra.Command {
	var request api.PlanRequest
	var options planfile.Options
	command := session.NewReportCommand("diff FILE", "Show what plan apply would change", func(s *session.Session) error {
		if err := readPlanFile(s, &request, options); err != nil {
			return err
		}
		diff, err := s.Client.DiffPlan(s.Context, request)
		if err != nil {
			return err
		}
		return s.PrintResult(diff, func(output *session.Table) {
			for _, change := range diff.Changes {
				note := change.Kind + session.SelectText(change.IsLive, " while in progress", "") + session.SelectText(change.IsCut, ": cuts a live pass", "")
				addContactRows(output, "-", change.Before, note)
				addContactRows(output, "+", change.After, note)
			}
			output.AddRow(fmt.Sprintf("against version %d: %s", diff.Version, summarizePlanDiff(diff)))
			addLateStreamRows(output, diff.LateStreams)
		})
	})
	addImportFlags(command, &options)
	addPlanChangeFlags(command, &request)
	return command
}

func addLateStreamRows(output *session.Table, streams []api.LateStream) {
	if output.AddRow(fmt.Sprint("saved streams that would no longer arrive by their deadline: ", len(streams))); len(streams) > 0 {
		output.AddRow("STREAM", "SPACECRAFT", "CUSTOMER", "ENGINEER", "DEADLINE", "NEW ESTIMATE")
	}
	for _, late := range streams {
		var estimate any = session.SelectText(late.IsBeyondHorizon, "none unless the plan is extended", "none")
		if late.Stream.EstimatedDelivery != nil {
			estimate = *late.Stream.EstimatedDelivery
		}
		output.AddRow(late.Stream.ID, late.Stream.Spacecraft, late.Stream.Customer, late.Stream.Engineer, late.Stream.Deadline, estimate)
	}
}

func addContactRows(output *session.Table, sign string, rows []api.Contact, note string) {
	for _, row := range rows {
		output.AddRow(sign, row.Station, row.Spacecraft, row.Start, row.End, session.FormatRate(row.UplinkBPS), session.FormatRate(row.DownlinkBPS), note)
	}
}

func summarizePlanDiff(diff api.PlanDiff) string {
	summary := fmt.Sprintf("%d added, %d modified, %d removed; %d in progress affected",
		diff.AddedCount, diff.ModifiedCount, diff.RemovedCount, diff.LiveCount)
	if !diff.Horizon.Equal(diff.PreviousHorizon) {
		summary += "; the horizon of every spacecraft becomes " + session.SelectText(diff.Horizon.IsZero(), "the end of its last contact", diff.Horizon.UTC().Format(time.RFC3339))
	}
	return summary
}

func printPlanChange(s *session.Session, diff api.PlanDiff, err error) error {
	if err != nil {
		return err
	}
	return s.PrintResult(diff, func(output *session.Table) {
		output.AddRow(fmt.Sprintf("plan version %d: %s", diff.Version, summarizePlanDiff(diff)))
	})
}

// parseVersionArgument returns 0 if the argument is absent.
func parseVersionArgument(s *session.Session) (uint64, error) {
	version, err := strconv.ParseUint(s.GetArgument(0), 10, 63)
	if len(s.Arguments) > 0 && (err != nil || version == 0) {
		return 0, session.NewUsageError("VERSION is %q, expected a number from plan history", s.Arguments[0])
	}
	return version, nil
}

func showPlan(s *session.Session) error {
	version, err := parseVersionArgument(s)
	if err != nil {
		return err
	}
	contactPlan, err := s.Client.GetPlan(s.Context, version)
	if err != nil {
		return err
	}
	if s.IsJSON {
		return s.PrintResult(contactPlan, nil)
	}
	contacts, err := fleetapi.ParseContacts(contactPlan.Contacts)
	if err != nil {
		return err
	}
	return planfile.WriteCSV(session.GuardBlockedWrites(s.Context, s.Stdout), contacts)
}

func listPlanVersions(s *session.Session) error {
	history, err := s.Client.ListPlanVersions(s.Context)
	if err != nil {
		return err
	}
	return s.PrintResult(history, func(output *session.Table) {
		output.AddRow("VERSION", "TIME", "CONTACTS", "AUTHOR", "COMMENT")
		for _, version := range history.Versions {
			output.AddRow(version.Version, version.Time, version.ContactCount, version.Author, version.Comment)
		}
	})
}

func rollbackPlan(s *session.Session) error {
	version, err := parseVersionArgument(s)
	if err != nil {
		return err
	}
	diff, err := s.Client.RollbackPlan(s.Context, api.RollbackRequest{Version: version, IsCountOnly: !s.IsJSON})
	return printPlanChange(s, diff, err)
}
