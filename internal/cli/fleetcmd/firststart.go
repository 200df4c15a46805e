package fleetcmd

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

// AddFirstStartHook returns parent, whose subcommands now tell their profile's deployment directory that the cluster has run.
// Each of them that has --profile must succeed only if a gateway has accepted that profile.
func AddFirstStartHook(parent *cobra.Command) *cobra.Command {
	parent.PersistentPostRun = func(command *cobra.Command, _ []string) {
		profilePath, err := command.Flags().GetString("profile")
		if err != nil {
			return
		}
		if path, isFound := deploy.FindUnstartedDirectory(cmp.Or(profilePath, os.Getenv(session.ProfileVariable))); isFound {
			if err := changeDirectory(command.Context(), command.ErrOrStderr(), path, (*deploy.Directory).RecordFirstStart); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: the command has succeeded, but gateways that are reinstalled from %s could start a second cluster: %v\n", path, err)
			}
		}
	}
	return parent
}
