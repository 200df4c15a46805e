package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

type runOptions struct {
	sendOptions
	timeout durationValue
	rollout api.RolloutOptions
}

func newRunCommand() *cobra.Command {
	var options runOptions
	var command *cobra.Command
	command = newTransferCommand("run TARGETS -- COMMAND...", "Queue a command that runs at most once on each payload", func(s *session, transfers *filetransfer.Client) error {
		return options.runCommand(s, transfers, command.ArgsLenAtDash())
	})
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if index := command.ArgsLenAtDash(); index < 1 || index == len(arguments) {
			return errors.New("expected targets, then --, then a command")
		}
		return nil
	}
	command.Example = `  passvpn run 'sat-*' --wait -- df -h
  passvpn run sat-001,sat-002 --stages 1,100% -- sh -c './migrate && ./health'`
	options.addQueueFlags(command)
	addRolloutFlags(command, &options.rollout)
	flags := command.Flags()
	flags.BoolVar(&options.isWaiting, "wait", false, "wait for each payload, and print its output")
	flags.Var(&options.timeout, "timeout", "kill the command after this time (default: 5m)")
	flags.StringVar(&options.request.After, "after", "", "start only after the stream `ID` is delivered, and its job has succeeded")
	rejectEmptyFlags(command, "after")
	return command
}

func (o *runOptions) runCommand(s *session, transfers *filetransfer.Client, targetCount int) (err error) {
	request := api.CreateJobRequest{Operation: protocol.OperationRun.GetName(), IsAttended: o.isWaiting, JobOptions: api.JobOptions{
		Priority: o.request.Priority, LifetimeSeconds: o.lifetime.Seconds(), After: o.request.After, IsUnstaged: o.request.IsUnstaged,
		RolloutOptions: o.rollout, RunOptions: api.RunOptions{Arguments: s.arguments[targetCount:], TimeoutSeconds: o.timeout.Seconds()},
	}}
	if index := slices.IndexFunc(request.Arguments, func(argument string) bool { return !utf8.ValidString(argument) }); index >= 0 {
		return newUsageError("argument %.80q is not UTF-8", request.Arguments[index])
	}
	if _, err := protocol.BuildRunRequest("", request.Arguments, o.timeout.Duration); err != nil {
		return newUsageError("%w", err)
	}
	if request.Targets, err = parseTargets(s.arguments[:targetCount]); err != nil {
		return err
	}
	if request.Targets, err = transfers.ResolveTargets(s.ctx, request.Targets); err != nil {
		return err
	}
	if !o.isWaiting {
		return s.runJob(transfers, false, func() (api.Job, error) { return transfers.StartJob(s.ctx, request) })
	}
	job, err := transfers.StartJob(s.ctx, request)
	if err != nil {
		return err
	}
	s.printNotice("%s is queued", job.ID)
	return s.showOutput(transfers, job, true)
}

// parseTargets accepts targets that are separated by commas or spaces.
func parseTargets(arguments []string) ([]string, error) {
	targets := strings.Split(strings.Join(arguments, ","), ",")
	if slices.ContainsFunc(targets, func(target string) bool { return target == "" || strings.Contains(target, ":") }) {
		return nil, newUsageError("targets are %q, expected names or patterns such as sat-001,sat-01*", strings.Join(arguments, " "))
	}
	return targets, nil
}

func newJobOutputCommand() *cobra.Command {
	var isWaiting bool
	command := newJobSubcommand("output ID", "Print each payload's stdout, stderr and exit code of a run", func(s *session, transfers *filetransfer.Client, job api.Job) error {
		if job.Operation != protocol.OperationRun.GetName() {
			return fmt.Errorf("the operation of job %[1]s is %[2]s, expected run; see: passvpn job show %[1]s", job.ID, job.Operation)
		}
		return s.showOutput(transfers, job, isWaiting)
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait for each payload, and fail unless every command has exited with 0")
	return command
}

func (s *session) showOutput(transfers *filetransfer.Client, job api.Job, isWaiting bool) (err error) {
	if isWaiting {
		progress := s.startPushProgress(transfers)
		err = transfers.WaitForJob(s.ctx, &job, progress.updateJob)
		if progress.stop(); err != nil {
			return fmt.Errorf("%w; the gateways continue the job; to follow it, run: passvpn job output --wait %s", err, job.ID)
		}
		if err = getJobError(job); slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return target.State == api.JobCommandFailed }) {
			err = errors.New(err.Error()) // The exit status of an expiry or a refusal would say that no command has run.
		}
	} else if job.MissingTargetCount > 0 {
		s.printNotice("warning: the gateways no longer keep the records of %d other targets", job.MissingTargetCount)
	}
	report, fetchErr := transfers.FetchRunResults(s.ctx, job)
	if s.isJSON {
		return cmp.Or(s.printResult(report, nil), fetchErr, err)
	}
	output := bufio.NewWriter(guardBlockedWrites(s.ctx, s.stdout))
	for _, result := range report.Targets {
		_, _ = output.WriteString(display.FormatRunResult(result)) // Flush returns the error.
	}
	return cmp.Or(output.Flush(), fetchErr, err)
}
