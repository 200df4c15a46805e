package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/fleetapi"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
)

func newPlanCommand() *cobra.Command {
	return newParentCommand("plan", "Show and change the contact plan",
		newPlanApplyCommand(), newPlanDiffCommand(), newPlanConvertCommand(), newPlanGenerateCommand(),
		newReportCommand("show [VERSION]", "Print the plan as CSV", showPlan),
		newReportCommand("history", "List the retained versions", listPlanVersions),
		newReportCommand("rollback [VERSION]", "Restore a version, by default the previous one", rollbackPlan))
}

func (s *session) readPlanFile(request *api.PlanRequest, options planfile.Options) error {
	options.IsGroupedBySpacecraft, options.IsMerge = true, request.IsMerge
	file, _, err := s.importPlan(options)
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
		s.printNotice("%d of the file's %d contacts have already ended", endedCount, len(file.Contacts))
	}
	request.PackedContacts, err = plan.ContactList(file.Contacts).MarshalBinary()
	if err != nil || request.IsOverbookingAllowed {
		return err
	}
	return s.reportUncheckedOverlap(file.Contacts, now)
}

// reportUncheckedOverlap prints a notice if contacts overlap at a station without an antenna count, which the gateway accepts.
func (s *session) reportUncheckedOverlap(contacts []fleet.Contact, now fleet.Time) error {
	registry, err := s.client.GetFleet(s.ctx)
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
		s.printNotice("%s has %d contacts at %s and no antenna count; register one with: passvpn fleet station set-antennas %[1]s COUNT", found.Station, found.ContactCount, found.Time)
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
	command := newReportCommand("apply FILE", "Replace the plan with a schedule file", func(s *session) error {
		if err := s.readPlanFile(&request, options); err != nil {
			return err
		}
		request.IsCountOnly = !s.isJSON
		diff, err := s.client.ApplyPlan(s.ctx, request)
		if client.HasCode(err, api.CodeForceRequired) {
			return fmt.Errorf("%w\npass --merge to keep the other contacts, or --force to remove them", err)
		}
		return s.printPlanChange(diff, err)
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
	command := newReportCommand("diff FILE", "Show what plan apply would change", func(s *session) error {
		if err := s.readPlanFile(&request, options); err != nil {
			return err
		}
		diff, err := s.client.DiffPlan(s.ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(diff, func(output *table) {
			for _, change := range diff.Changes {
				note := change.Kind + selectText(change.IsLive, " while in progress", "") + selectText(change.IsCut, ": cuts a live pass", "")
				addContactRows(output, "-", change.Before, note)
				addContactRows(output, "+", change.After, note)
			}
			output.addRow(fmt.Sprintf("against version %d: %s", diff.Version, summarizePlanDiff(diff)))
			addLateStreamRows(output, diff.LateStreams)
		})
	})
	addImportFlags(command, &options)
	addPlanChangeFlags(command, &request)
	return command
}

func addLateStreamRows(output *table, streams []api.LateStream) {
	if output.addRow(fmt.Sprint("saved streams that would no longer arrive by their deadline: ", len(streams))); len(streams) > 0 {
		output.addRow("STREAM", "SPACECRAFT", "CUSTOMER", "ENGINEER", "DEADLINE", "NEW ESTIMATE")
	}
	for _, late := range streams {
		var estimate any = selectText(late.IsBeyondHorizon, "none unless the plan is extended", "none")
		if late.Stream.EstimatedDelivery != nil {
			estimate = *late.Stream.EstimatedDelivery
		}
		output.addRow(late.Stream.ID, late.Stream.Spacecraft, late.Stream.Customer, late.Stream.Engineer, late.Stream.Deadline, estimate)
	}
}

func addContactRows(output *table, sign string, rows []api.Contact, note string) {
	for _, row := range rows {
		output.addRow(sign, row.Station, row.Spacecraft, row.Start, row.End, formatRate(row.UplinkBPS), formatRate(row.DownlinkBPS), note)
	}
}

func summarizePlanDiff(diff api.PlanDiff) string {
	summary := fmt.Sprintf("%d added, %d modified, %d removed; %d in progress affected",
		diff.AddedCount, diff.ModifiedCount, diff.RemovedCount, diff.LiveCount)
	if !diff.Horizon.Equal(diff.PreviousHorizon) {
		summary += "; the horizon of every spacecraft becomes " + selectText(diff.Horizon.IsZero(), "the end of its last contact", diff.Horizon.UTC().Format(time.RFC3339))
	}
	return summary
}

func (s *session) printPlanChange(diff api.PlanDiff, err error) error {
	if err != nil {
		return err
	}
	return s.printResult(diff, func(output *table) {
		output.addRow(fmt.Sprintf("plan version %d: %s", diff.Version, summarizePlanDiff(diff)))
	})
}

// parseVersionArgument returns 0 if the argument is absent.
func (s *session) parseVersionArgument() (uint64, error) {
	version, err := strconv.ParseUint(s.getArgument(0), 10, 63)
	if len(s.arguments) > 0 && (err != nil || version == 0) {
		return 0, newUsageError("VERSION is %q, expected a number from plan history", s.arguments[0])
	}
	return version, nil
}

func showPlan(s *session) error {
	version, err := s.parseVersionArgument()
	if err != nil {
		return err
	}
	contactPlan, err := s.client.GetPlan(s.ctx, version)
	if err != nil {
		return err
	}
	if s.isJSON {
		return s.printResult(contactPlan, nil)
	}
	contacts, err := fleetapi.ParseContacts(contactPlan.Contacts)
	if err != nil {
		return err
	}
	return planfile.WriteCSV(guardBlockedWrites(s.ctx, s.stdout), contacts)
}

func listPlanVersions(s *session) error {
	history, err := s.client.ListPlanVersions(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(history, func(output *table) {
		output.addRow("VERSION", "TIME", "CONTACTS", "AUTHOR", "COMMENT")
		for _, version := range history.Versions {
			output.addRow(version.Version, version.Time, version.ContactCount, version.Author, version.Comment)
		}
	})
}

func rollbackPlan(s *session) error {
	version, err := s.parseVersionArgument()
	if err != nil {
		return err
	}
	return s.printPlanChange(s.client.RollbackPlan(s.ctx, api.RollbackRequest{Version: version, IsCountOnly: !s.isJSON}))
}
