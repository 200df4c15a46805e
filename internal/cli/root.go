// Package cli implements the passvpn command. Results go to stdout and progress
// to stderr. A command's RunE gets a context that SIGINT and SIGTERM cancel.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The exit codes.
const (
	exitSuccess = iota
	exitFailure
	exitUsage
	exitRefused
	exitExpired
)

// exitError is an error with an exit code other than exitFailure.
type exitError struct {
	code int
	error
}

// errSilentFailure gives exitFailure without a message.
var errSilentFailure = errors.New("failed")

func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "passvpn",
		Short:         "A VPN to satellite payloads across scheduled passes",
		Version:       fleet.GetSoftwareVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Local cluster", newDemoCommand(), newUpCommand())

	addCommandGroup(root, "Engineers", newJoinCommand(), newLoginCommand(), newProfileCommand(),
		newConnectCommand(), newProxyCommand(), newSSHConfigCommand(), newSendCommand(), newStreamCommand(), newEventsCommand(), newPassesCommand())
	addCommandGroup(root, "Files", newPushCommand(), newRunCommand(), newJobCommand(), newPullCommand(), newFileCommand(), newReceiveCommand(), newBucketCommand(), newImageRegistryCommand())
	addCommandGroup(root, "Operators", newStatusCommand(), newRouteCommand(), newQueueCommand(), newReportsCommand(), newDashboardCommand(), newPlanCommand(), newFleetCommand(), newClusterCommand())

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
		return exitSuccess
	}
	if errors.Is(err, errSilentFailure) {
		return exitFailure
	}
	stderr = guardBlockedWrites(ctx, stderr)
	for line := range strings.Lines("passvpn: " + err.Error()) {
		fmt.Fprintln(stderr, display.EscapeText(strings.TrimSpace(line)))
	}
	code := getExitCode(err)
	if !isParsed || code == exitUsage {
		fmt.Fprintf(stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	return code
}

func getExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Code == api.CodeRefused {
		return exitRefused
	}
	return exitFailure
}
