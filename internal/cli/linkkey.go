package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"passvpn/api"
	"passvpn/client"
	"passvpn/internal/deploy"
	"passvpn/internal/pki"
)

func newRotateLinkKeyCommand() *cobra.Command {
	var isFinishing bool
	command := newDeploymentCommand("rotate-link-key", "Give the gateways a new key for the space link, and later revoke the earlier ones", func(d *deploymentSession) error {
		step, nextStep := d.directory.StartLinkKeyRotation, "Then repeat this command with --finish."
		if isFinishing {
			if err := d.checkLinkKeyInstalled(); err != nil {
				return err
			}
			step, nextStep = d.directory.FinishLinkKeyRotation, "Each spacecraft then revokes the earlier keys at its next two-way pass."
		}
		if err := step(); err != nil {
			return err
		}
		return d.printGatewayDirectories(nextStep)
	})
	command.Flags().BoolVar(&isFinishing, "finish", false, "revoke the earlier keys")
	return command
}

// checkLinkKeyInstalled asks every gateway, because one with a revoked key could lead a shard and reach none of its spacecraft.
func (d *deploymentSession) checkLinkKeyInstalled() error {
	if d.directory.LinkKeySerial == 0 {
		return errors.New("the link key has never been rotated; first run this command without --finish")
	}
	profile, expected := *d.profile, pki.DerivePublicKey(d.directory.LinkPrivateKey).String()
	for _, gateway := range d.directory.BuildProfile(deploy.Credential{}).Gateways {
		profile.Gateways = []api.ProfileGateway{gateway}
		single, err := client.New(&profile)
		if err != nil {
			return err
		}
		list, err := single.ListGateways(d.ctx)
		if single.Close(); err != nil {
			return fmt.Errorf("cannot check the link key of %s; start or remove it: %w", gateway.Name, err)
		}
		if list.LinkPublicKey != expected {
			return fmt.Errorf("%s has the link key %s, expected %s; first install its directory and restart it", gateway.Name, list.LinkPublicKey, expected)
		}
	}
	return nil
}
