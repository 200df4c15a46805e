package filecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

// describeSubject returns the path of a job, or the quoted arguments of a run.
func describeSubject(job api.Job) string {
	return cmp.Or(strings.Trim(fmt.Sprintf("%q", job.Arguments), "[]"), job.Path)
}

func printJob(s *session.Session, job api.Job) error {
	return s.PrintResult(job, func(output *session.Table) {
		summary := fmt.Sprintf("%s, %s, %s", job.Path, session.FormatBytes(job.FileBytes), cmp.Or(job.Image, session.SelectText(job.ImageID == "", "SHA-256 "+job.SHA256, "image ID "+job.ImageID)))
		output.AddRow(cmp.Or(job.ID, "dry run") + ": " + session.SelectText(job.SHA256 == "", job.Operation+" "+describeSubject(job), summary))
		if job.UploadedBytes != nil {
			output.AddRow("uploaded " + session.FormatBytes(*job.UploadedBytes))
		}
		addRolloutRows(output, job)
		output.AddRow("TARGET", "STATE", "ENCODING", "UPLINK", "DELIVERED", session.SelectText(job.ID == "", "EARLIEST ARRIVAL", "ARRIVAL"), "STREAM", "DETAIL")
		for _, target := range job.Targets {
			output.AddRow(target.Target, target.State, session.SelectText(target.IsDelta, "delta", session.SelectText(job.SHA256 == "", "", "zstd")), session.FormatBytes(target.UplinkBytes),
				session.FormatBytes(target.DeliveredBytes), *cmp.Or(target.EstimatedDelivery, &time.Time{}), target.StreamID,
				describeDetail(target))
		}
		for _, target := range job.Targets {
			if lines := splitCheckOutput(target); len(lines) > 1 {
				output.AddRow()
				output.AddRow("output of the check on " + target.Target + ":")
				for _, line := range lines {
					output.AddRow("  " + line)
				}
			}
		}
	})
}

// splitCheckOutput returns the lines of a failed check's output.
func splitCheckOutput(target api.JobTarget) []string {
	if reply := strings.TrimSpace(target.Reply); target.State == api.JobRolledBack && reply != "" {
		return strings.Split(reply, "\n")
	}
	return nil
}

func describeDetail(target api.JobTarget) string {
	if lines := splitCheckOutput(target); len(lines) > 0 {
		return target.Message + ": " + lines[len(lines)-1]
	}
	return cmp.Or(target.Message, strings.TrimSpace(target.Reply))
}

// runJob follows the job that start creates or retries until it is admitted, or with IsWaiting has its receipts, and prints the result.
func runJob(s *session.Session, transfers *filetransfer.Client, isWaiting bool, start func() (api.Job, error)) error {
	progress := startPushProgress(s, transfers)
	job, err := start()
	if err == nil && isWaiting {
		err = explainEndedWait(transfers.WaitForJob(s.Context, &job, progress.updateJob), job)
	} else if err == nil {
		err = explainEndedWait(transfers.WaitForAdmission(s.Context, &job, progress.updateJob), job)
	}
	switch progress.stop(); {
	case s.Context.Err() != nil && job.ID == "":
		return errors.New("interrupted; nothing is queued; repeat the push to continue its upload")
	case s.Context.Err() != nil && job.Targets == nil:
		return fmt.Errorf("interrupted; the gateways may have the job, and then finish it; see: passvpn job show %s", job.ID)
	case s.Context.Err() != nil:
		err = explainEndedWait(errors.New("interrupted"), job)
	case job.Targets == nil:
		return err
	case err == nil && !slices.ContainsFunc(job.Targets, filetransfer.NeedsRetry):
		defer transfers.MarkReported(job)
	}
	return cmp.Or(err, getJobError(job), printJob(s, job))
}

// explainEndedWait extends the error of a wait for job, such as an expired sign-in, unless the gateways have lost the job.
func explainEndedWait(err error, job api.Job) error {
	if err == nil || client.HasCode(err, api.CodeNotFound) {
		return err
	}
	return fmt.Errorf("%w; the gateways continue the job; to follow it, run: passvpn job show --wait %s", err, job.ID)
}

func showJob(s *session.Session, transfers *filetransfer.Client, job api.Job, isWaiting bool) (err error) {
	if isWaiting {
		progress := startPushProgress(s, transfers)
		err = explainEndedWait(transfers.WaitForJob(s.Context, &job, progress.updateJob), job)
		progress.stop()
		err = cmp.Or(err, getJobError(job))
	}
	if !slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return !target.State.IsFinal() }) {
		defer transfers.MarkReported(job)
	}
	return cmp.Or(err, printJob(s, job))
}

func getJobError(job api.Job) error {
	failures := slices.DeleteFunc(slices.Clone(job.Targets), func(target api.JobTarget) bool {
		return target.State == api.JobInstalled || target.State == api.JobCompleted || !target.State.IsFinal() && !filetransfer.NeedsRetry(target)
	})
	if len(failures) == 0 && job.MissingTargetCount > 0 {
		return fmt.Errorf("the gateways no longer keep the records of %d other targets of job %s", job.MissingTargetCount, job.ID)
	} else if len(failures) == 0 {
		return nil
	}
	err := fmt.Errorf("the job did not succeed on %d of %d targets (%s)", len(failures), len(job.Targets), summarizeStates(failures))
	if index := slices.IndexFunc(failures, func(target api.JobTarget) bool { return target.Refusal != nil }); index >= 0 {
		err = fmt.Errorf("%w; %s: %w", err, failures[index].Target, failures[index].Refusal)
	}
	if job.Operation == "update" && slices.ContainsFunc(failures, func(target api.JobTarget) bool { return target.State == api.JobRolledBack }) {
		return fmt.Errorf("%w; a rolled-back update is tried again only by another passvpn fleet spacecraft update", err)
	}
	switch {
	case job.ID == "": // It is a dry run.
	case job.Rollout != nil && job.Rollout.State == api.RolloutHalted:
		err = fmt.Errorf("%w; %s%s", err, describeRolloutState(job.Rollout), adviseRolloutRetry(job, failures))
	case filetransfer.NeedsRetry(failures[0]) && failures[0].State != api.JobRolledBack:
		err = fmt.Errorf("%w; to send what is missing, run: passvpn job retry %s", err, job.ID)
	}
	// A halt is the effect of the other failures.
	if causes := slices.DeleteFunc(failures, func(target api.JobTarget) bool { return target.State == api.JobHalted }); len(causes) > 0 &&
		!slices.ContainsFunc(causes, func(target api.JobTarget) bool { return target.State != api.JobExpired || target.IsInDoubt }) {
		return session.NewExitError(session.ExitExpired, err)
	}
	return err
}

// adviseRolloutRetry returns the end of the error of a halted rollout. Failures that no retry repeats count against its limit again.
func adviseRolloutRetry(job api.Job, failures []api.JobTarget) string {
	finalCount := len(slices.DeleteFunc(slices.Clone(failures), filetransfer.NeedsRetry))
	switch {
	case finalCount == len(failures):
		return ""
	case finalCount+job.MissingTargetCount > job.Rollout.MaxFailures:
		return fmt.Sprintf("; no retry repeats %d of the failures; to continue without them, run: passvpn job retry %s --max-failures %d", finalCount+job.MissingTargetCount, job.ID, finalCount+job.MissingTargetCount)
	default:
		return "; to try again from the first stage that failed, run: passvpn job retry " + job.ID
	}
}

func summarizeStates(targets []api.JobTarget) string {
	counts := map[api.JobState]int{}
	for _, target := range targets {
		counts[target.State]++
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[state], state))
	}
	return strings.Join(parts, ", ")
}

// changeJob sends the request that change makes for the job with id, and prints the result.
func changeJob(s *session.Session, id string, change func(context.Context, string) (api.Job, error)) error {
	job, err := change(s.Context, id)
	if err != nil {
		return filetransfer.ExplainUnknownOutcome(err, "job show "+id)
	}
	return printJob(s, job)
}

// newJobSubcommand passes run the job that the first argument names.
func newJobSubcommand(use, summary string, run func(*session.Session, *filetransfer.Client, api.Job) error) *cobra.Command {
	return newTransferCommand(use, summary, func(s *session.Session, transfers *filetransfer.Client) error {
		job, err := s.Client.GetJob(s.Context, s.Arguments[0])
		if client.HasCode(err, api.CodeNotFound) {
			transfers.MarkMissingReported(s.Context, s.Arguments[0])
			return fmt.Errorf("%w; see passvpn job list", err)
		} else if err != nil {
			return err
		}
		return run(s, transfers, job)
	})
}

func NewJobCommand() *cobra.Command {
	var isWaiting, isDiscarding bool
	var maxFailures int
	var filter client.JobFilter
	list := newTransferCommand("list", "List the customer's jobs, newest first", func(s *session.Session, _ *filetransfer.Client) error { return listJobs(s, filter) })
	list.Flags().IntVar(&filter.Limit, "limit", 20, "the number of jobs")
	list.Flags().StringVar(&filter.Target, "target", "", "list only the jobs for `TARGET`")
	show := newJobSubcommand("show ID", "Show each target's state and receipt", func(s *session.Session, transfers *filetransfer.Client, job api.Job) error {
		return showJob(s, transfers, job, isWaiting)
	})
	cancel := newJobSubcommand("cancel ID", "Discard what is not delivered", func(s *session.Session, _ *filetransfer.Client, job api.Job) error {
		cancelJob := s.Client.CancelJob
		if isDiscarding {
			cancelJob = s.Client.DiscardJob
		}
		return changeJob(s, job.ID, cancelJob)
	})
	cancel.Flags().BoolVar(&isDiscarding, "discard", false, "also free the content that the gateways keep for a retry")
	var retry *cobra.Command
	retry = newJobSubcommand("retry ID", "Queue again each target that has ended without its effect", func(s *session.Session, transfers *filetransfer.Client, job api.Job) error {
		request := api.RetryJobRequest{IsAttended: isWaiting}
		if retry.Flags().Changed(maxFailuresFlag) {
			request.MaxFailures = &maxFailures
		}
		return runJob(s, transfers, isWaiting, func() (api.Job, error) { return transfers.RetryJob(s.Context, job, request) })
	})
	retry.Flags().IntVar(&maxFailures, maxFailuresFlag, 0, "continue a rollout with the limit `N` (default: unchanged)")
	for _, command := range []*cobra.Command{show, retry} {
		command.Flags().BoolVar(&isWaiting, "wait", false, "wait for each payload's receipt")
	}
	return session.NewParentCommand("job", "Follow, cancel and retry jobs, and control rollouts", append([]*cobra.Command{list, show, newJobOutputCommand(), cancel, retry}, newRolloutCommands()...)...)
}

func listJobs(s *session.Session, filter client.JobFilter) error {
	list, err := s.Client.ListJobs(s.Context, filter)
	if err != nil {
		return err
	}
	return s.PrintResult(list, func(output *session.Table) {
		output.AddRow("JOB", "CREATED", "PATH", "SIZE", "UPLINK", "OPERATION", "ENGINEER", "TARGETS")
		for _, job := range list.Jobs {
			output.AddRow(job.ID, job.CreatedAt, session.SelectText(job.Arguments == nil, job.Path, fmt.Sprintf("%.60s", describeSubject(job))), session.FormatBytes(job.FileBytes), session.FormatBytes(job.UplinkBytes), job.Operation, job.Engineer, summarizeStates(job.Targets))
		}
	})
}
