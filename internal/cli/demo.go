package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/demo"
)

func newDemoCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Deliver a file through a gap, a gateway crash and a handover, on a local cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			if isJSON {
				output = command.ErrOrStderr()
			}
			result, err := demo.Run(command.Context(), session.GuardBlockedWrites(command.Context(), output))
			if err != nil || !isJSON {
				return err
			}
			return json.NewEncoder(session.GuardBlockedWrites(command.Context(), command.OutOrStdout())).Encode(result)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON, and the steps on stderr")
	return command
}
