package fleetcmd

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

func newClusterBackupCommand() *cobra.Command {
	var path string
	command := session.NewClientCommand("backup FILE", "Save the registry, the audit log and the plan", func(s *session.Session) error {
		err := deploy.WriteBackupFile(s.Arguments[0], s.Profile.CACertificate, func(file *os.File) error { return s.Client.DownloadBackup(s.Context, file) })
		if err != nil {
			return err
		}
		if err := replaceFirstBootstrapFiles(s, path); err != nil {
			fmt.Fprintf(s.Stderr, "warning: the backup is complete, but gateways that are reinstalled from %s would start a second cluster: %v\n", path, err)
		}
		return nil
	})
	addDirectoryFlag(command, &path)
	return command
}

// replaceFirstBootstrapFiles does nothing unless path is this cluster's deployment directory, which a backup does not need.
func replaceFirstBootstrapFiles(s *session.Session, path string) error {
	if directory, _ := deploy.OpenDirectory(path); directory == nil || directory.Authority.Certificate != s.Profile.CACertificate || !directory.HasFirstBootstrapFile() {
		return nil
	}
	return changeDirectory(s.Context, s.Stderr, path, func(directory *deploy.Directory) error {
		return (&deploymentSession{Session: s, directory: directory}).fetchRegistry()
	})
}

func newClusterRestoreCommand() *cobra.Command {
	var path, fleetPath string
	command := &cobra.Command{Use: "restore [BACKUP_FILE]", Short: "Write gateway configurations that start an empty cluster from a backup", Args: cobra.MaximumNArgs(1)}
	addDirectoryFlag(command, &path)
	command.Flags().StringVar(&fleetPath, "gateways", "", "a fleet `FILE` whose gateways replace the backup's")
	restoreBackup := func(directory *deploy.Directory) error {
		var gateways []deploy.GatewayEntry
		if fleetPath != "" {
			file, err := deploy.ReadFleetFile(fleetPath)
			if err != nil {
				return err
			}
			gateways = append([]deploy.GatewayEntry{}, file.Gateways...)
		}
		if err := directory.RestoreBackup(command.Flags().Arg(0), gateways); err != nil {
			return err
		}
		printGatewayDirectories(session.GuardBlockedWrites(command.Context(), command.OutOrStdout()), "Stop every gateway and move its data directory away. Then install and start:", directory)
		if fleetPath != "" {
			fmt.Fprintln(session.GuardBlockedWrites(command.Context(), command.OutOrStdout()), "Then install every station's directory and restart it. Keep the stations' data directories.")
		}
		return nil
	}
	command.RunE = func(*cobra.Command, []string) error {
		return changeDirectory(command.Context(), command.ErrOrStderr(), path, restoreBackup)
	}
	return command
}

func newStopReplayCommand() *cobra.Command {
	var path string
	command := session.NewClientCommand("stop-replay", "Continue a restore without the changes that only missing stations have", func(s *session.Session) error {
		directory, err := deploy.OpenDirectory(path)
		if err != nil {
			return err
		}
		index, err := s.Client.SelectGateway(s.Context)
		if err != nil {
			return err
		}
		gateway := s.Profile.Gateways[index]
		gatewayClient, err := s.NewGatewayClient(gateway)
		if err != nil {
			return err
		}
		defer gatewayClient.Close()
		recoveryKey, err := directory.Authority.SignRecoveryKey(gateway.Name)
		if err == nil {
			err = gatewayClient.StopReplay(s.Context, recoveryKey)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(session.GuardBlockedWrites(s.Context, s.Stdout), "Only this profile works now. Repeat the revocations that passvpn fleet audit lacks, then run passvpn cluster resume-access.")
		return err
	})
	addDirectoryFlag(command, &path)
	return command
}

func newResumeAccessCommand() *cobra.Command {
	var path string
	command := session.NewClientCommand("resume-access [GATEWAY]", "Admit all credentials again after stop-replay, or on a GATEWAY that waits for its stations", func(s *session.Session) error {
		gateway := s.GetArgument(0)
		if gateway == "" {
			return s.Client.ResumeAccess(s.Context)
		}
		if _, err := os.Stat(path); err != nil { // A local cluster has no such directory.
			return s.Client.ResumeGateway(s.Context, gateway, "")
		}
		directory, err := deploy.OpenDirectory(path)
		if err != nil {
			return err
		}
		recoveryKey, err := directory.Authority.SignRecoveryKey(gateway)
		if err != nil {
			return err
		}
		return s.Client.ResumeGateway(s.Context, gateway, recoveryKey)
	})
	addDirectoryFlag(command, &path)
	return command
}
