package filecmd

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

const maxFailuresFlag = "max-failures"

// addRolloutFlags adds --stages and --max-failures, and checks them before command runs.
func addRolloutFlags(command *cobra.Command, options *api.RolloutOptions) {
	flags, run := command.Flags(), command.RunE
	flags.StringSliceVar(&options.Stages, "stages", nil, "start the targets, in their order, in cumulative `STAGES` such as 1,10%,100%")
	flags.IntVar(&options.MaxFailures, maxFailuresFlag, 0, "halt the targets that have not started once more than `N` have failed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("stages") && len(options.Stages) == 0 {
			return session.NewUsageError("--stages is empty, expected stages such as 1,10%%,100%%")
		} else if flags.Changed(maxFailuresFlag) && len(options.Stages) == 0 {
			options.Stages = []string{"100%"}
		}
		if _, err := job.ComputeStageSizes(*options, 1); err != nil {
			return session.NewUsageError("%w", err)
		}
		return run(command, arguments)
	}
}

func newRolloutCommands() []*cobra.Command {
	newCommand := func(use, summary string, change func(*client.Client, context.Context, string) (api.Job, error)) *cobra.Command {
		return newJobSubcommand(use, summary, func(s *session.Session, _ *filetransfer.Client, job api.Job) error {
			return changeJob(s, job.ID, func(ctx context.Context, id string) (api.Job, error) { return change(s.Client, ctx, id) })
		})
	}
	return []*cobra.Command{
		newCommand("pause ID", "Start no further stage of a rollout", (*client.Client).PauseJob),
		newCommand("resume ID", "Continue a paused rollout", (*client.Client).ResumeJob),
		newCommand("halt ID", "End the targets of a rollout that have not started", (*client.Client).HaltJob),
	}
}

func describeRolloutState(rollout *api.Rollout) string {
	return fmt.Sprint("rollout ", rollout.State, session.SelectText(rollout.Reason == "", "", ": "+rollout.Reason))
}

// addRolloutRows adds nothing for a job without stages.
func addRolloutRows(output *session.Table, job api.Job) {
	if job.Rollout == nil {
		return
	}
	output.AddRow(describeRolloutState(job.Rollout))
	for index, size := range job.Rollout.StageSizes {
		targets := slices.DeleteFunc(slices.Clone(job.Targets), func(target api.JobTarget) bool { return target.Stage != index+1 })
		names := fmt.Sprint(size, " targets")
		if len(targets) == 1 {
			names = targets[0].Target
		}
		output.AddRow(fmt.Sprintf("stage %d (%s): %s", index+1, names, summarizeStates(targets)))
	}
}
