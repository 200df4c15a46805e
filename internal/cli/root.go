// Package cli implements the passvpn command. Results go to stdout and progress
// to stderr. A command's RunE gets a context that SIGINT and SIGTERM cancel.
//
// This package has the root command, the commands that run nodes, and those that report status. The others are in its subpackages.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/filecmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/fleetcmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/plancmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "passvpn",
		Short:         "A VPN to satellite payloads across scheduled passes",
		Version:       fleet.GetSoftwareVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Local cluster", newDemoCommand(), newUpCommand())

	addCommandGroup(root, "Engineers", fleetcmd.NewJoinCommand(), fleetcmd.NewLoginCommand(), fleetcmd.NewProfileCommand(),
		streamcmd.NewConnectCommand(), streamcmd.NewProxyCommand(), streamcmd.NewSSHConfigCommand(), streamcmd.NewSendCommand(), streamcmd.NewStreamCommand(), streamcmd.NewEventsCommand(), newPassesCommand())
	addCommandGroup(root, "Files", filecmd.NewPushCommand(), filecmd.NewRunCommand(), filecmd.NewJobCommand(), filecmd.NewPullCommand(), filecmd.NewFileCommand(), filecmd.NewReceiveCommand(), filecmd.NewBucketCommand(), filecmd.NewImageRegistryCommand())
	addCommandGroup(root, "Operators", newStatusCommand(), newRouteCommand(), newQueueCommand(), newReportsCommand(), newDashboardCommand(),
		fleetcmd.AddFirstStartHook(plancmd.NewPlanCommand()), fleetcmd.AddFirstStartHook(fleetcmd.NewFleetCommand()), fleetcmd.NewClusterCommand())

	addCommandGroup(root, "Nodes", append(newNodeCommands(), newAgentCommand(), newWebhookCommand())...)
	root.AddCommand(newVersionCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return session.ExitSuccess
	}
	if errors.Is(err, session.ErrSilentFailure) {
		return session.ExitFailure
	}
	stderr = session.GuardBlockedWrites(ctx, stderr)
	for line := range strings.Lines("passvpn: " + err.Error()) {
		fmt.Fprintln(stderr, display.EscapeText(strings.TrimSpace(line)))
	}
	code := session.GetExitCode(err)
	if !isParsed || code == session.ExitUsage {
		fmt.Fprintf(stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		return session.ExitUsage
	}
	return code
}
