package filecmd

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

type runOptions struct {
	session.SendOptions
	timeout session.DurationValue
	rollout api.RolloutOptions
}

// helpValue is the --help of run. After the targets and a further word, it is an option of a command that lacks its --, and so an error.
type helpValue struct {
	isSet          bool
	countArguments func() int
}

func (v *helpValue) String() string { return strconv.FormatBool(v.isSet) }
func (*helpValue) Type() string     { return "bool" }
func (*helpValue) IsBoolFlag() bool { return true }

func (v *helpValue) Set(text string) (err error) {
	if v.countArguments() > 1 {
		return errSeparatorMissing
	}
	v.isSet, err = strconv.ParseBool(text)
	return err
}

var errSeparatorMissing = errors.New("expected targets, then --, then a command")

func NewRunCommand() *cobra.Command {
	var options runOptions
	var command *cobra.Command
	command = newTransferCommand("run TARGETS -- COMMAND...", "Queue a command that runs at most once on each payload", func(s *session.Session, transfers *filetransfer.Client) error {
		return options.runCommand(s, transfers, command.ArgsLenAtDash())
	})
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if index := command.ArgsLenAtDash(); index < 1 || index == len(arguments) {
			return errSeparatorMissing
		}
		return nil
	}
	command.Example = `  passvpn run 'sat-*' --wait -- df -h
  passvpn run sat-001,sat-002 --stages 1,100% -- sh -c './migrate && ./health'`
	options.AddQueueFlags(command)
	addRolloutFlags(command, &options.rollout)
	flags := command.Flags()
	flags.BoolVar(&options.IsWaiting, "wait", false, "wait for each payload, and print its output")
	flags.Var(&options.timeout, "timeout", "kill the command after this time (default: 5m)")
	flags.StringVar(&options.Request.After, "after", "", "start only after the stream `ID` is delivered, and its job has succeeded; all targets must be on its spacecraft")
	flags.VarPF(&helpValue{countArguments: flags.NArg}, "help", "h", "help for run").NoOptDefVal = "true"
	session.RejectEmptyFlags(command, "after")
	return command
}

func (o *runOptions) runCommand(s *session.Session, transfers *filetransfer.Client, targetCount int) (err error) {
	request := api.CreateJobRequest{Operation: protocol.OperationRun.GetName(), IsAttended: o.IsWaiting, JobOptions: api.JobOptions{
		Priority: o.Request.Priority, LifetimeSeconds: o.Lifetime.Seconds(), After: o.Request.After, IsUnstaged: o.Request.IsUnstaged,
		RolloutOptions: o.rollout, RunOptions: api.RunOptions{Arguments: s.Arguments[targetCount:], TimeoutSeconds: o.timeout.Seconds()},
	}}
	if index := slices.IndexFunc(request.Arguments, func(argument string) bool { return !utf8.ValidString(argument) }); index >= 0 {
		return session.NewUsageError("argument %.80q is not UTF-8", request.Arguments[index])
	}
	if _, err := protocol.BuildRunRequest("", request.Arguments, o.timeout.Duration); err != nil {
		return session.NewUsageError("%w", err)
	}
	if request.Targets, err = parseTargets(s.Arguments[:targetCount]); err != nil {
		return err
	}
	if request.Targets, err = transfers.ResolveTargets(s.Context, request.Targets); err != nil {
		return err
	}
	if !o.IsWaiting {
		return runJob(s, transfers, false, func() (api.Job, error) { return transfers.StartJob(s.Context, request) })
	}
	job, err := transfers.StartJob(s.Context, request)
	if err != nil {
		return err
	}
	s.PrintNotice("%s is queued", job.ID)
	return showOutput(s, transfers, job, true)
}

// parseTargets accepts targets that are separated by commas or spaces.
func parseTargets(arguments []string) ([]string, error) {
	targets := strings.Split(strings.Join(arguments, ","), ",")
	if slices.ContainsFunc(targets, func(target string) bool { return target == "" || strings.Contains(target, ":") }) {
		return nil, session.NewUsageError("targets are %q, expected names or patterns such as sat-001,sat-01*", strings.Join(arguments, " "))
	}
	return targets, nil
}

func newJobOutputCommand() *cobra.Command {
	var isWaiting bool
	command := newJobSubcommand("output ID", "Print each payload's stdout, stderr and exit code of a run", func(s *session.Session, transfers *filetransfer.Client, job api.Job) error {
		if job.Operation != protocol.OperationRun.GetName() {
			return fmt.Errorf("the operation of job %[1]s is %[2]s, expected run; see: passvpn job show %[1]s", job.ID, job.Operation)
		}
		return showOutput(s, transfers, job, isWaiting)
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait for each payload, and fail unless every command has exited with 0")
	return command
}

func showOutput(s *session.Session, transfers *filetransfer.Client, job api.Job, isWaiting bool) (err error) {
	if isWaiting {
		progress := startPushProgress(s, transfers)
		err = transfers.WaitForJob(s.Context, &job, progress.updateJob)
		if progress.stop(); err != nil {
			return fmt.Errorf("%w; the gateways continue the job; to follow it, run: passvpn job output --wait %s", err, job.ID)
		}
		if err = getJobError(job); slices.ContainsFunc(job.Targets, func(target api.JobTarget) bool { return target.State == api.JobCommandFailed }) {
			err = errors.New(err.Error()) // The exit status of an expiry or a refusal would say that no command has run.
		}
	} else if job.MissingTargetCount > 0 {
		s.PrintNotice("warning: the gateways no longer keep the records of %d other targets", job.MissingTargetCount)
	}
	report, fetchErr := transfers.FetchRunResults(s.Context, job)
	if s.IsJSON {
		return cmp.Or(s.PrintResult(report, nil), fetchErr, err)
	}
	output := bufio.NewWriter(session.GuardBlockedWrites(s.Context, s.Stdout))
	for _, result := range report.Targets {
		_, _ = output.WriteString(display.FormatRunResult(result)) // Flush returns the error.
	}
	return cmp.Or(output.Flush(), fetchErr, err)
}
