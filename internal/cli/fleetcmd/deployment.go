package fleetcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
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
			fmt.Fprintln(session.GuardBlockedWrites(command.Context(), command.ErrOrStderr()), "warning: with fewer than 3 gateways, the cluster stops when one fails")
		}
		_, err = fmt.Fprintf(session.GuardBlockedWrites(command.Context(), command.OutOrStdout()), "Wrote %d nodes. Copy %s to /etc/passvpn/NAME on each node's machine.\nThe operator's profile is %s\n",
			len(directory.ListNodeNames()), directory.GetNodePath("NAME"), directory.GetProfilePath(deploy.OperatorAccount))
		return err
	}
	return command
}

func printGatewayDirectories(output io.Writer, heading string, directory *deploy.Directory) {
	fmt.Fprintln(output, heading)
	for _, gateway := range directory.Records.Gateways {
		fmt.Fprintln(output, directory.GetNodePath(gateway.Name))
	}
}

// deploymentSession is a session that also has the cluster's keys.
type deploymentSession struct {
	*session.Session
	directory *deploy.Directory
	registry  *fleet.Registry
}

// changeDirectory runs change with the lock of the deployment directory at path.
func changeDirectory(ctx context.Context, stderr io.Writer, path string, change func(*deploy.Directory) error) error {
	directory, err := deploy.OpenDirectory(path)
	if err != nil {
		return err
	}
	if err := lockDirectory(ctx, stderr, directory); err != nil {
		return err
	}
	return cmp.Or(change(directory), directory.Unlock())
}

func lockDirectory(ctx context.Context, stderr io.Writer, directory *deploy.Directory) error {
	return directory.Lock(ctx, func() {
		fmt.Fprintln(session.GuardBlockedWrites(ctx, stderr), "waiting: another command is changing the deployment directory")
	})
}

// waitForGateway lets other commands change the deployment directory meanwhile, since the wait can take hours.
func (d *deploymentSession) waitForGateway(name string, describePending func(api.GatewayState, int) string) error {
	if err := d.directory.Unlock(); err != nil {
		return err
	}
	if err := waitForGateway(d.Session, name, describePending); err != nil {
		return err
	}
	if err := lockDirectory(d.Context, d.Stderr, d.directory); err != nil {
		return err
	}
	return d.fetchRegistry()
}

func newDeploymentCommand(use, summary string, run func(*deploymentSession) error) *cobra.Command {
	var path string
	command := session.NewClientCommand(use, summary, func(s *session.Session) error {
		return changeDirectory(s.Context, s.Stderr, path, func(directory *deploy.Directory) error {
			d := &deploymentSession{Session: s, directory: directory}
			if directory.Authority.Certificate != s.Profile.CACertificate {
				return fmt.Errorf("the profile belongs to another cluster than %s", path)
			}
			if err := d.fetchRegistry(); err != nil {
				return err
			}
			if err := d.warnOfOutdatedWireGuardKey(path); err != nil {
				return err
			}
			return run(d)
		})
	})
	addDirectoryFlag(command, &path)
	return command
}

// warnOfOutdatedWireGuardKey detects a copy of the deployment directory from before a rotation.
// It does not fail the command, because that copy may be the only one, and is then needed to rotate again.
func (d *deploymentSession) warnOfOutdatedWireGuardKey(path string) error {
	list, err := d.Client.ListGateways(d.Context)
	if err == nil && !d.directory.HasWireGuardKey(list.PublicKey) {
		fmt.Fprintf(d.Stderr, "warning: %s lacks the WireGuard key %s, which a running gateway uses. A gateway installed from it would not answer "+
			"current profiles; use a newer copy, or run passvpn cluster rotate-wireguard-key and have every user refresh their profile\n", path, list.PublicKey)
	}
	return err
}

// fetchRegistry brings the deployment directory up to date with the cluster.
func (d *deploymentSession) fetchRegistry() error {
	backup, err := d.Client.GetBackup(d.Context, false)
	if err != nil {
		return err
	}
	content, err := d.directory.DecodeBackup(backup)
	if err != nil {
		return err
	}
	if backup.Time.Unix() > 0 {
		d.directory.ClockOffset = time.Until(backup.Time)
	}
	d.directory.Records, d.directory.History, d.registry = content.Records, content.History, fleet.NewRegistry(content.Records)
	if err := errors.Join(d.directory.Save(), d.directory.UpdateOperatorProfile()); err != nil || !d.directory.HasFirstBootstrapFile() {
		return err
	}
	return d.directory.ReplaceUsedBootstrapFiles()
}

func (d *deploymentSession) writeNode(name string) error {
	if err := d.fetchRegistry(); err != nil {
		return err
	}
	return writeNodeDirectory(session.GuardBlockedWrites(d.Context, d.Stdout), d.directory, name, d.directory.WriteNode)
}

func writeNodeDirectory(output io.Writer, directory *deploy.Directory, name string, writeNode func(name string) error) error {
	if err := writeNode(name); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Copy %s to /etc/passvpn/%s on its machine, and start it.\n", directory.GetNodePath(name), name)
	return err
}

// newWriteConfigCommand has --offline because the cluster may need the expired gateway for its quorum.
func newWriteConfigCommand() *cobra.Command {
	command := newDeploymentCommand("write-config NAME", "Write a node's configuration again, with a new certificate for its existing key", func(d *deploymentSession) error {
		return d.writeNode(d.Arguments[0])
	})
	isOffline := command.Flags().Bool("offline", false, "use the deployment directory's copy of the registry, when the cluster cannot answer")
	runOnline := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !*isOffline {
			return runOnline(command, arguments)
		}
		return changeDirectory(command.Context(), command.ErrOrStderr(), command.Flag("dir").Value.String(), func(directory *deploy.Directory) error {
			return writeNodeDirectory(session.GuardBlockedWrites(command.Context(), command.OutOrStdout()), directory, arguments[0], directory.WriteNodeOffline)
		})
	}
	return command
}

// prepareNode checks the name of a station or spacecraft, and assigns its radios. It accepts
// the repeat of a command: a node that isRegistered with the requested values, and has those radios.
func (d *deploymentSession) prepareNode(name string, radios []string, isRegistered bool) error {
	previousRadios := d.directory.RadiosByNode[name]
	err := d.directory.AssignRadios(name, radios)
	if isRegistered && slices.Equal(previousRadios, d.directory.RadiosByNode[name]) {
		return err
	}
	return cmp.Or(d.directory.CheckNewName(name), err)
}

func newAddStationCommand() *cobra.Command {
	var station api.Station
	var radios []string
	command := newDeploymentCommand("add-station NAME", "Register a station, and write its configuration and keys", func(d *deploymentSession) error {
		station.Name = d.Arguments[0]
		existing := d.registry.GetStation(station.Name)
		if err := d.prepareNode(station.Name, radios, existing != nil && *existing == fleet.Station(station)); err != nil {
			return err
		}
		if d.registry.GetStation(station.Name) == nil {
			if _, err := d.Client.AddStation(d.Context, station); err != nil {
				return err
			}
		}
		return d.writeNode(station.Name)
	})
	addStationFlags(command, &station)
	command.Flags().StringSliceVar(&radios, "radio", nil, "`NAME` of a radio of the station (default: the simulated ones)")
	return command
}

func newAddSpacecraftCommand() *cobra.Command {
	var radio string
	var customers []string
	command := newDeploymentCommand("add-spacecraft NAME", "Register a spacecraft with its payloads, and write its configuration and keys", func(d *deploymentSession) error {
		name := d.Arguments[0]
		isRegistered := d.registry.GetSpacecraftByName(name) != nil && !slices.ContainsFunc(customers, func(customer string) bool {
			return d.registry.GetPayloadByName(deploy.FormatPayloadName(customer, name)) == nil
		})
		if err := cmp.Or(d.prepareNode(name, strings.Fields(radio), isRegistered), d.directory.CheckCounter(name)); err != nil {
			return err
		}
		if err := d.registerSpacecraft(name, customers); err != nil {
			return err
		}
		return d.writeNode(name)
	})
	command.Flags().StringSliceVar(&customers, "customer", nil, "`NAME` of a customer that has a payload on board")
	command.Flags().StringVar(&radio, "radio", "", "`NAME` of the spacecraft's radio (default: a simulated one)")
	return command
}

// registerSpacecraft skips what an interrupted run has registered.
func (d *deploymentSession) registerSpacecraft(name string, customers []string) error {
	for _, customer := range customers {
		if d.registry.GetCustomerByName(customer) == nil {
			return fmt.Errorf("customer %q is not registered; run passvpn fleet customer add", customer)
		}
	}
	if d.registry.GetSpacecraftByName(name) == nil {
		key := cmp.Or(d.directory.SpacecraftKeys[name], pki.GeneratePrivateKey())
		d.directory.SpacecraftKeys[name] = key
		if err := d.directory.Save(); err != nil {
			return err
		}
		if _, err := d.Client.AddSpacecraft(d.Context, api.Spacecraft{Name: name, LinkPublicKey: pki.DerivePublicKey(key).String()}); err != nil {
			return err
		}
	}
	for index, customer := range customers {
		if payload := deploy.FormatPayloadName(customer, name); d.registry.GetPayloadByName(payload) == nil && !slices.Contains(customers[:index], customer) {
			if _, err := d.Client.AddPayload(d.Context, api.Payload{Name: payload, Spacecraft: name, Customer: customer}); err != nil {
				return err
			}
		}
	}
	return nil
}

func addRadio(d *deploymentSession) error {
	if err := d.directory.AddRadio(deploy.Radio{Name: d.Arguments[0], Address: d.Arguments[1]}); err != nil {
		return err
	}
	return d.writeNode(d.Arguments[0])
}
