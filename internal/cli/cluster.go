package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newClusterCommand() *cobra.Command {
	override := newReportCommand("override-recovery GATEWAY", "Make a gateway stop waiting for gateways that are permanently lost", overrideRecovery)
	override.Long = "Run this only when status reports recovery_blocked, and the gateways that it names are stopped\n" +
		"and cannot return. If the disk of GATEWAY is old or empty, saved data can be lost."
	return newParentCommand("cluster", "Create a deployment and change its nodes", newClusterInitCommand(), override)
}

func overrideRecovery(s *session) error {
	result, err := s.client.OverrideRecovery(s.ctx, s.arguments[0])
	if err != nil {
		return err
	}
	return s.printResult(result, func(output *table) {
		output.addRow(fmt.Sprintf("%d replicas on %s stopped waiting", result.ReplicaCount, result.Gateway))
	})
}
