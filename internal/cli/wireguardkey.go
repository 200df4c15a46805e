package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"passvpn/internal/pki"
)

func newRotateWireGuardKeyCommand() *cobra.Command {
	var isFinishing bool
	command := newDeploymentCommand("rotate-wireguard-key", "Give the gateways a new WireGuard key, and later remove the previous one", func(d *deploymentSession) error {
		step, nextStep := d.directory.StartWireGuardKeyRotation, "Then have every user run passvpn profile refresh, and repeat this command with --finish."
		if isFinishing {
			list, err := d.client.ListGateways(d.ctx)
			if err != nil {
				return err
			}
			if expected := pki.DerivePublicKey(d.directory.WireGuardPrivateKey).String(); list.PublicKey != expected {
				return fmt.Errorf("a gateway has the WireGuard key %s, expected %s; first install every gateway's directory and restart it", list.PublicKey, expected)
			}
			step, nextStep = d.directory.FinishWireGuardKeyRotation, "A client with the previous key then gets no answer until its profile is refreshed."
		}
		if err := step(); err != nil {
			return err
		}
		return d.printGatewayDirectories(nextStep)
	})
	command.Flags().BoolVar(&isFinishing, "finish", false, "remove the previous key")
	return command
}

func (d *deploymentSession) printGatewayDirectories(nextStep string) error {
	fmt.Fprintln(d.stdout, "Install these directories, and restart one gateway at a time:")
	for _, gateway := range d.directory.Records.Gateways {
		fmt.Fprintln(d.stdout, d.directory.GetNodePath(gateway.Name))
	}
	_, err := fmt.Fprintln(d.stdout, nextStep)
	return err
}

// refreshGatewayKey keeps a rotated key out of the profiles that are derived from this session's.
func (s *session) refreshGatewayKey() error {
	list, err := s.client.ListGateways(s.ctx)
	if err == nil {
		s.profile.GatewayPublicKey = list.PublicKey
	}
	return err
}
