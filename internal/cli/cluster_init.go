package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"passvpn/internal/deploy"
)

func addDirectoryFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "dir", "deployment", "the deployment `DIRECTORY`, which holds the cluster's keys")
}

func newClusterInitCommand() *cobra.Command {
	var path string
	command := &cobra.Command{Use: "init FLEET_FILE", Short: "Create every node's configuration and keys", Args: cobra.ExactArgs(1)}
	addDirectoryFlag(command, &path)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := deploy.ReadFleetFile(arguments[0])
		if err != nil {
			return err
		}
		directory, err := deploy.InitializeDirectory(path, file)
		if err != nil {
			return err
		}
		if len(file.Gateways) < 3 {
			fmt.Fprintln(command.ErrOrStderr(), "warning: with fewer than 3 gateways, the cluster stops when one fails")
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %d nodes. Copy %s to /etc/passvpn/NAME on each node's machine.\nThe operator's profile is %s\n",
			len(directory.ListNodeNames()), directory.GetNodePath("NAME"), directory.GetProfilePath(deploy.OperatorAccount))
		return err
	}
	return command
}
