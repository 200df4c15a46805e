package fleetcmd

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

func NewClusterCommand() *cobra.Command {
	var path string
	override := session.NewReportCommand("override-recovery GATEWAY", "Make a gateway stop waiting for gateways that are permanently lost",
		func(s *session.Session) error { return overrideRecovery(s, path) })
	addDirectoryFlag(override, &path)
	override.Long = "Run this only when status reports recovery_blocked or no_leader, and the missing gateways are stopped\n" +
		"and cannot return, or none is missing. If the disk of GATEWAY is old or empty, saved data can be lost.\n" +
		"Except in a local cluster, it needs the deployment directory as well as an operator's profile."
	var removal removalOptions
	return session.NewParentCommand("cluster", "Create a deployment and change its nodes",
		newClusterInitCommand(),
		session.NewReportCommand("show", "List the gateways with their replicas", showCluster),
		newGatewayCommand("add-gateway NAME HOST", "Register a gateway, and write its configuration and keys", (*deploymentSession).addGateway),
		session.NewClientCommand("drain NAME", "Move work away from a gateway or station", drainNode),
		session.NewClientCommand("undrain NAME", "Return a drained gateway or station to service", undrainNode),
		removal.addFlags(newDeploymentCommand("remove-gateway NAME", "Move a gateway's replicas away, unregister it, and rotate the keys that it shared", removal.removeGateway)),
		removal.addFlags(newGatewayCommand("replace-gateway OLD NEW HOST", "Add a gateway, wait until it runs, then remove another", removal.replaceGateway)),
		newSafeToStopCommand(), newAddStationCommand(), newAddRecorderCommand(), newAddSpacecraftCommand(),
		newDeploymentCommand("add-radio NAME HOST:PORT", "Write the identity of a real radio", addRadio),
		newWriteConfigCommand(),
		newRotateWireGuardKeyCommand(), newRotateLinkKeyCommand(),
		newDeploymentCommand("install-keys", "Restart one gateway at a time with the keys of the deployment directory", installSharedKeys),
		newClusterBackupCommand(),
		newClusterRestoreCommand(), newStopReplayCommand(),
		newResumeAccessCommand(), override)
}

// overrideWithReservedEpoch stores the epoch in directory before a gateway uses it, since the gateways of the next override may not know it.
func overrideWithReservedEpoch(s *session.Session, directory *deploy.Directory) (api.RecoveryOverride, error) {
	gateway := s.Arguments[0]
	recoveryKey, err := directory.Authority.SignRecoveryKey(gateway)
	if err != nil {
		return api.RecoveryOverride{}, err
	}
	proposal, err := s.Client.SendRecoveryOverride(s.Context, gateway, api.RecoveryOverrideRequest{RecoveryKey: recoveryKey, IsDryRun: true})
	if err != nil {
		return proposal, err
	}
	epoch, err := directory.ReserveOverrideEpoch(proposal.Epoch)
	if err != nil {
		return proposal, fmt.Errorf("store the override's epoch in the deployment directory: %w", err)
	}
	request := api.RecoveryOverrideRequest{RecoveryKey: recoveryKey, Epoch: epoch}
	if membership, err := directory.ReadMembership(); err != nil {
		return proposal, err
	} else if membership != nil {
		if request.Membership, err = json.Marshal(membership); err != nil {
			return proposal, err
		}
	}
	return s.Client.SendRecoveryOverride(s.Context, gateway, request)
}

func overrideRecovery(s *session.Session, deploymentPath string) error {
	var result api.RecoveryOverride
	directory, err := deploy.OpenDirectory(deploymentPath)
	if err == nil {
		result, err = overrideWithReservedEpoch(s, directory)
	} else if _, statErr := os.Stat(deploymentPath); statErr != nil { // A local cluster has no such directory.
		result, err = s.Client.OverrideRecovery(s.Context, s.Arguments[0], "")
	}
	if err != nil {
		return err
	}
	return s.PrintResult(result, func(output *session.Table) {
		output.AddRow(fmt.Sprintf("%d replicas on %s stopped waiting", result.ReplicaCount, result.Gateway))
		if result.ReplicaCount > 0 {
			output.AddRow("Their pending streams and jobs fail: have the senders run stream retry --in-doubt and job retry for those that they still need.")
			output.AddRow("Recent idempotency keys may be lost too, so tell them that a new key needs send --new-key for 30 days.")
		}
	})
}
