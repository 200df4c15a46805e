package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// describeSubject returns the path of a job, or the quoted arguments of a run.
func describeSubject(job api.Job) string {
	return cmp.Or(strings.Trim(fmt.Sprintf("%q", job.Arguments), "[]"), job.Path)
}

func (s *session) printJob(job api.Job) error {
	return s.printResult(job, func(output *table) {
		summary := fmt.Sprintf("%s, %s, %s", job.Path, formatBytes(job.FileBytes), cmp.Or(job.Image, selectText(job.ImageID == "", "SHA-256 "+job.SHA256, "image ID "+job.ImageID)))
		output.addRow(cmp.Or(job.ID, "dry run") + ": " + selectText(job.SHA256 == "", job.Operation+" "+describeSubject(job), summary))
		if job.UploadedBytes != nil {
			output.addRow("uploaded " + formatBytes(*job.UploadedBytes))
		}
		addRolloutRows(output, job)
		output.addRow("TARGET", "STATE", "ENCODING", "UPLINK", "DELIVERED", "ARRIVAL", "STREAM", "DETAIL")
		for _, target := range job.Targets {
			output.addRow(target.Target, target.State, selectText(target.IsDelta, "delta", selectText(job.SHA256 == "", "", "zstd")), formatBytes(target.UplinkBytes),
				formatBytes(target.DeliveredBytes), *cmp.Or(target.EstimatedDelivery, &time.Time{}), target.StreamID,
				describeDetail(target))
		}
	})
}

func describeDetail(target api.JobTarget) string {
	reply := strings.TrimSpace(target.Reply)
	if target.State == api.JobRolledBack && reply != "" {
		return target.Message + ": " + reply
	}
	return cmp.Or(target.Message, reply)
}

// runJob follows the job that start creates or retries until it is admitted, or with isWaiting has its receipts, and prints the result.
func (s *session) runJob(transfers *filetransfer.Client, isWaiting bool, start func() (api.Job, error)) error {
	progress := s.startPushProgress(transfers)
	job, err := start()
	if err == nil && isWaiting {
		err = transfers.WaitForJob(s.ctx, &job, progress.updateJob)
	} else if err == nil {
		err = transfers.WaitForAdmission(s.ctx, &job, progress.updateJob)
	}
	switch progress.stop(); {
	case s.ctx.Err() != nil && job.ID == "":
		return errors.New("interrupted; nothing is queued; repeat the push to continue its upload")
	case s.ctx.Err() != nil && job.Targets == nil:
		return fmt.Errorf("interrupted; the gateways may have the job, and then finish it; see: passvpn job show %s", job.ID)
	case s.ctx.Err() != nil:
		err = fmt.Errorf("interrupted; the gateways continue the job; to follow it, run: passvpn job show --wait %s", job.ID)
	case job.Targets == nil:
		return err
	case err == nil && !slices.ContainsFunc(job.Targets, filetransfer.NeedsRetry):
		defer transfers.MarkReported(job)
	}
	return cmp.Or(err, getJobError(job), s.printJob(job))
}

func (s *session) showJob(transfers *filetransfer.Client, job api.Job, isWaiting bool) (err error) {
	if isWaiting {
		progress := s.startPushProgress(transfers)
		err = transfers.WaitForJob(s.ctx, &job, progress.updateJob)
		progress.stop()
		err = cmp.Or(err, getJobError(job))
	}
	if !slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return !target.State.IsFinal() }) {
		defer transfers.MarkReported(job)
	}
	return cmp.Or(err, s.printJob(job))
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
	err := fmt.Errorf("not finished on %d of %d targets (%s)", len(failures), len(job.Targets), summarizeStates(failures))
	if index := slices.IndexFunc(failures, func(target api.JobTarget) bool { return target.Refusal != nil }); index >= 0 {
		err = fmt.Errorf("%w; %s: %w", err, failures[index].Target, failures[index].Refusal)
	}
	if job.Operation == "update" && slices.ContainsFunc(failures, func(target api.JobTarget) bool { return target.State == api.JobRolledBack }) {
		return fmt.Errorf("%w; a rolled-back update is tried again only by another passvpn fleet spacecraft update", err)
	}
	if job.Rollout != nil && job.Rollout.State == api.RolloutHalted {
		return fmt.Errorf("%w; %s; to try again from the first stage that failed, run: passvpn job retry %s", err, describeRolloutState(job.Rollout), job.ID)
	}
	if filetransfer.NeedsRetry(failures[0]) && failures[0].State != api.JobRolledBack {
		err = fmt.Errorf("%w; to send what is missing, run: passvpn job retry %s", err, job.ID)
	}
	if failures[0].State == api.JobExpired {
		return &exitError{exitExpired, err}
	}
	return err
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

// newJobSubcommand passes run the job that the first argument names.
func newJobSubcommand(use, summary string, run func(*session, *filetransfer.Client, api.Job) error) *cobra.Command {
	return newTransferCommand(use, summary, func(s *session, transfers *filetransfer.Client) error {
		job, err := s.client.GetJob(s.ctx, s.arguments[0])
		if client.HasCode(err, api.CodeNotFound) {
			transfers.MarkMissingReported(s.ctx, s.arguments[0])
			return fmt.Errorf("%w; see passvpn job list", err)
		} else if err != nil {
			return err
		}
		return run(s, transfers, job)
	})
}

func newJobCommand() *cobra.Command {
	var isWaiting, isDiscarding bool
	var maxFailures int
	var filter client.JobFilter
	list := newTransferCommand("list", "List the customer's jobs, newest first", func(s *session, _ *filetransfer.Client) error { return s.listJobs(filter) })
	list.Flags().IntVar(&filter.Limit, "limit", 20, "the number of jobs")
	list.Flags().StringVar(&filter.Target, "target", "", "list only the jobs for `TARGET`")
	show := newJobSubcommand("show ID", "Show each target's state and receipt", func(s *session, transfers *filetransfer.Client, job api.Job) error {
		return s.showJob(transfers, job, isWaiting)
	})
	cancel := newJobSubcommand("cancel ID", "Discard what is not delivered", func(s *session, _ *filetransfer.Client, job api.Job) (err error) {
		cancelJob := s.client.CancelJob
		if isDiscarding {
			cancelJob = s.client.DiscardJob
		}
		if job, err = cancelJob(s.ctx, job.ID); err != nil {
			return err
		}
		return s.printJob(job)
	})
	cancel.Flags().BoolVar(&isDiscarding, "discard", false, "also free the content that the gateways keep for a retry")
	var retry *cobra.Command
	retry = newJobSubcommand("retry ID", "Queue again each target that has ended without its effect", func(s *session, transfers *filetransfer.Client, job api.Job) error {
		request := api.RetryJobRequest{IsAttended: isWaiting}
		if retry.Flags().Changed(maxFailuresFlag) {
			request.MaxFailures = &maxFailures
		}
		return s.runJob(transfers, isWaiting, func() (api.Job, error) { return transfers.RetryJob(s.ctx, job, request) })
	})
	retry.Flags().IntVar(&maxFailures, maxFailuresFlag, 0, "continue a rollout with the limit `N` (default: unchanged)")
	for _, command := range []*cobra.Command{show, retry} {
		command.Flags().BoolVar(&isWaiting, "wait", false, "wait for each payload's receipt")
	}
	return newParentCommand("job", "Follow, cancel and retry jobs, and control rollouts", append([]*cobra.Command{list, show, newJobOutputCommand(), cancel, retry}, newRolloutCommands()...)...)
}

func (s *session) listJobs(filter client.JobFilter) error {
	list, err := s.client.ListJobs(s.ctx, filter)
	if err != nil {
		return err
	}
	return s.printResult(list, func(output *table) {
		output.addRow("JOB", "CREATED", "PATH", "SIZE", "UPLINK", "OPERATION", "ENGINEER", "TARGETS")
		for _, job := range list.Jobs {
			output.addRow(job.ID, job.CreatedAt, selectText(job.Arguments == nil, job.Path, fmt.Sprintf("%.60s", describeSubject(job))), formatBytes(job.FileBytes), formatBytes(job.UplinkBytes), job.Operation, job.Engineer, summarizeStates(job.Targets))
		}
	})
}
