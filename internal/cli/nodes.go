package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/modem"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

func newNodeCommands() []*cobra.Command {
	return []*cobra.Command{
		{
			Use: encoder.WorkerCommand + " DIRECTORY", Short: "Compute the body of a push for a gateway", Hidden: true, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return encoder.ServeTask(command.InOrStdin(), arguments[0])
			},
		},
		newNodeCommand(fleet.RoleGateway, "Run a gateway", gateway.RunFromFile),
		newSpacecraftCommand(),
		newNodeCommand(fleet.RoleStation, "Run a ground station", adaptRunFunction(station.Run)),
		newNodeCommand(fleet.RoleRecorder, "Run the disk cache of a ground site", adaptRunFunction(recorder.Run)),
		newNodeCommand(fleet.RoleRadio, "Run a simulated radio", adaptRunFunction(channel.Run)),
		newNodeCommand("modem", "Connect a station or spacecraft to a UDP or KISS modem", adaptRunFunction(modem.Run)),
	}
}

func newSpacecraftCommand() *cobra.Command {
	var onboard spacecraft.Command
	command := &cobra.Command{Use: "spacecraft --config FILE", Short: "Run the process on board a spacecraft", Args: cobra.NoArgs}
	for _, name := range onboard.AddFlags(command.Flags().StringVar) {
		command.Flag(name).Hidden = true
	}
	command.RunE = func(*cobra.Command, []string) error {
		if onboard.ConfigPath == "" {
			return session.NewUsageError("--config is required")
		}
		session.IgnoreClosedLog()
		return onboard.Run(command.Context())
	}
	return command
}

// nodeRunFunction runs a node with the configuration that was read from path.
type nodeRunFunction[Config any] = func(ctx context.Context, config Config, path string) (needsRestart bool, err error)

func adaptRunFunction[Config any](run func(context.Context, Config) error) nodeRunFunction[Config] {
	return func(ctx context.Context, config Config, _ string) (bool, error) { return false, run(ctx, config) }
}

// restartProcess repeats the command line in workingDirectory. The process ID stays, so no supervisor is needed.
func restartProcess(workingDirectory string) error {
	executable, err := os.Executable()
	if err := errors.Join(err, os.Chdir(workingDirectory)); err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}

func newNodeCommand[Config any, Pointer interface {
	*Config
	node.RoleConfig
}](role fleet.Role, summary string, run nodeRunFunction[Config]) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   string(role) + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return session.NewUsageError("--config is required")
			}
			session.IgnoreClosedLog()
			var config Config
			if err := node.LoadConfig(path, Pointer(&config)); err != nil {
				return err
			}
			workingDirectory, directoryErr := os.Getwd()
			// Relative paths in the configuration start at its directory.
			if err := os.Chdir(filepath.Dir(path)); err != nil {
				return err
			}
			if needsRestart, err := run(command.Context(), config, filepath.Base(path)); !needsRestart {
				return err
			}
			return errors.Join(directoryErr, restartProcess(workingDirectory))
		},
	}
	command.Flags().StringVar(&path, "config", "", "the node's JSON configuration `file`")
	return command
}
