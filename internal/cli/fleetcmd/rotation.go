package fleetcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file rotates the two keys that all gateways share.

func newRotateLinkKeyCommand() *cobra.Command {
	var isFinishing bool
	command := newDeploymentCommand("rotate-link-key", "Give the gateways a new key for the space link, and later revoke the earlier ones", func(d *deploymentSession) error {
		if !isFinishing {
			return d.runRotationStep(d.directory.StartLinkKeyRotation, "Then repeat this command with --finish.")
		}
		if d.directory.LinkKeySerial == 0 {
			return errors.New("the link key has never been rotated; first run this command without --finish")
		}
		// A gateway with a revoked key could lead a shard and reach none of its spacecraft.
		if err := d.checkKeyInstalled("link", d.directory.LinkPrivateKey, func(list api.GatewayList) string { return list.LinkPublicKey }); err != nil {
			return err
		}
		return d.runRotationStep(d.directory.FinishLinkKeyRotation, "Each spacecraft then revokes the earlier keys at its next two-way pass.")
	})
	command.Flags().BoolVar(&isFinishing, "finish", false, "revoke the earlier keys")
	return command
}

func newRotateWireGuardKeyCommand() *cobra.Command {
	var isFinishing bool
	command := newDeploymentCommand("rotate-wireguard-key", "Give the gateways a new WireGuard key, and later remove the previous one", func(d *deploymentSession) error {
		checkInstalled := func() error {
			return d.checkKeyInstalled("WireGuard", d.directory.WireGuardPrivateKey, func(list api.GatewayList) string { return list.PublicKey })
		}
		if !isFinishing && d.directory.PreviousWireGuardPrivateKey != (fleet.Key{}) {
			const message = "no new key was made, because an earlier rotation is not finished; for another key, first complete that one with --finish and install-keys"
			if checkInstalled() == nil {
				return errors.New(message)
			}
			d.PrintNotice(message)
		}
		if !isFinishing {
			return d.runRotationStep(d.directory.StartWireGuardKeyRotation, "Then have every user run passvpn profile refresh, and repeat this command with --finish.")
		}
		// A gateway with the previous key still puts that key into refreshed profiles.
		if err := checkInstalled(); err != nil {
			return err
		}
		return d.runRotationStep(d.directory.FinishWireGuardKeyRotation, "A client with the previous key then gets no answer until its profile is refreshed.")
	})
	command.Flags().BoolVar(&isFinishing, "finish", false, "remove the previous key")
	return command
}

func (d *deploymentSession) runRotationStep(step func() error, nextInstruction string) error {
	if err := step(); err != nil {
		return err
	}
	printGatewayDirectories(session.GuardBlockedWrites(d.Context, d.Stdout), "Run passvpn cluster install-keys, or install these directories and restart one gateway at a time:", d.directory)
	_, err := fmt.Fprintln(session.GuardBlockedWrites(d.Context, d.Stdout), nextInstruction)
	return err
}

// checkKeyInstalled fails unless every gateway reports the public key of privateKey.
func (d *deploymentSession) checkKeyInstalled(keyName string, privateKey fleet.Key, getPublicKey func(api.GatewayList) string) error {
	expected := pki.DerivePublicKey(privateKey).String()
	for _, gateway := range d.directory.BuildProfile(deploy.Credential{}).Gateways {
		gatewayClient, err := d.NewGatewayClient(gateway)
		if err != nil {
			return err
		}
		list, err := gatewayClient.ListGateways(d.Context)
		if gatewayClient.Close(); err != nil {
			return fmt.Errorf("cannot check the %s key of %s; start or remove it: %w", keyName, gateway.Name, err)
		}
		if actual := getPublicKey(list); actual != expected {
			return fmt.Errorf("%s has the %s key %s, expected %s; first install its directory and restart it", gateway.Name, keyName, actual, expected)
		}
	}
	return nil
}

// replaceSharedKeys revokes the link key and, unless keepsWireGuardKey, the WireGuard key, since a removed gateway has both.
func (d *deploymentSession) replaceSharedKeys(keepsWireGuardKey bool) error {
	finishWireGuardRotation := d.directory.FinishWireGuardKeyRotation
	instruction := "The previous WireGuard key no longer works. passvpn connect takes the new one by itself; " +
		"a stock client needs a new file from passvpn profile refresh and passvpn profile wireguard."
	if keepsWireGuardKey {
		finishWireGuardRotation = func() error { return nil }
		instruction = "When every stock client has the new WireGuard key, run passvpn cluster rotate-wireguard-key --finish."
		if d.directory.PreviousWireGuardPrivateKey != (fleet.Key{}) {
			instruction += " Then rotate that key again, because this rotation began before the removal."
		}
	}
	installKeys := func() error { return installSharedKeys(d) }
	for _, step := range []func() error{
		finishWireGuardRotation, // The removed gateway has both keys of a rotation in progress.
		d.directory.StartLinkKeyRotation, d.directory.StartWireGuardKeyRotation, installKeys,
		d.directory.FinishLinkKeyRotation, finishWireGuardRotation, installKeys,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(session.GuardBlockedWrites(d.Context, d.Stdout), "Each spacecraft revokes the previous link key at its next two-way pass.\n"+instruction)
	return err
}

// installSharedKeys restarts one gateway at a time with the keys of the deployment directory.
func installSharedKeys(d *deploymentSession) error {
	gateways := d.directory.BuildProfile(deploy.Credential{}).Gateways
	for _, gateway := range gateways {
		if err := d.installKeysOnGateway(gateway, len(gateways) >= minGatewayCount); err != nil {
			return fmt.Errorf("the keys of %s are not replaced; start or remove it, and repeat the command: %w", gateway.Name, err)
		}
	}
	return nil
}

func (d *deploymentSession) installKeysOnGateway(gateway api.ProfileGateway, isRedundant bool) error {
	update, err := d.directory.SignKeyUpdate(gateway.Name)
	if err != nil {
		return err
	}
	target := &session.Session{Context: d.Context, Stderr: d.Stderr}
	if target.Client, err = d.NewGatewayClient(gateway); err != nil {
		return err
	}
	defer target.Client.Close()
	target.PrintNotice("installing keys on %s", gateway.Name)
	err = waitForGateway(target, gateway.Name, func(state api.GatewayState, _ int) string { return session.SelectText(isRedundant, state.StopRisk, "") })
	for ; err == nil; err = sleep.For(d.Context, clusterPollInterval) {
		if result, err := target.Client.InstallKeys(d.Context, update); err != nil || !result.IsRestarting {
			return err
		}
	}
	return err
}
