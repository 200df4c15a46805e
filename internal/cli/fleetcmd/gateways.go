package fleetcmd

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	clusterPollInterval = 500 * time.Millisecond
	minGatewayCount     = 3
)

func showCluster(s *session.Session) error {
	state, err := s.Client.GetClusterState(s.Context)
	if err != nil {
		return err
	}
	if moving := slices.DeleteFunc(slices.Clone(state.MovingGroups), func(group uint32) bool { return slices.Contains(state.DegradedGroups, group) }); len(moving) > 0 {
		s.PrintNotice("groups %v are moving or have no leader", moving)
	}
	if len(state.DegradedGroups) > 0 {
		s.PrintNotice("groups %v work, but have a replica that votes again only when it is up and has caught up", state.DegradedGroups)
	}
	return s.PrintResult(state, func(output *session.Table) {
		output.AddRow("GATEWAY", "ZONE", "STATE", "REPLICAS", "LEADERS", "SAFE TO STOP")
		for _, gateway := range state.Gateways {
			output.AddRow(gateway.Name, gateway.Zone, session.SelectText(gateway.IsReachable, "up", "unreachable")+session.SelectText(gateway.IsDraining, ",draining", ""),
				gateway.ReplicaCount, gateway.LeaderCount, session.SelectText(gateway.StopRisk == "", "yes", "no: "+gateway.StopRisk))
		}
	})
}

// fetchGateway returns a gateway's state, and the number of other gateways that can take its replicas.
func fetchGateway(s *session.Session, name string) (gateway api.GatewayState, targetCount int, err error) {
	state, err := s.Client.GetClusterState(s.Context)
	for _, candidate := range state.Gateways {
		if candidate.Name == name {
			gateway = candidate
		} else if candidate.IsReachable && !candidate.IsDraining {
			targetCount++
		}
	}
	if err == nil && gateway.Name == "" {
		err = fmt.Errorf("gateway %q is not registered", name)
	}
	return gateway, targetCount, err
}

// waitForGateway polls until describePending returns "", and prints each new description.
func waitForGateway(s *session.Session, name string, describePending func(gateway api.GatewayState, targetCount int) string) error {
	for previous := ""; s.Context.Err() == nil; time.Sleep(clusterPollInterval) {
		gateway, targetCount, err := fetchGateway(s, name)
		pending := describePending(gateway, targetCount)
		if err != nil || pending == "" {
			return err
		}
		if pending != previous {
			s.PrintNotice("waiting: %s", pending)
		}
		previous = pending
	}
	return context.Cause(s.Context)
}

func newSafeToStopCommand() *cobra.Command {
	var isWaiting bool
	command := session.NewReportCommand("safe-to-stop GATEWAY", "Succeed only if every group stays available without the gateway", func(s *session.Session) error {
		var latest api.GatewayState
		err := waitForGateway(s, s.Arguments[0], func(gateway api.GatewayState, _ int) string {
			latest = gateway
			return session.SelectText(isWaiting, gateway.StopRisk, "")
		})
		if err == nil {
			err = s.PrintResult(latest, func(output *session.Table) {
				output.AddRow(latest.Name + session.SelectText(latest.StopRisk == "", " is safe to stop", " is not safe to stop: "+latest.StopRisk))
			})
		}
		if err == nil && latest.StopRisk != "" {
			return session.ErrSilentFailure
		}
		return err
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait until stopping is safe")
	return command
}

func drainNode(s *session.Session) error {
	name := s.Arguments[0]
	list, err := s.Client.ListGateways(s.Context)
	if err == nil {
		_, err = s.Client.SetDraining(s.Context, api.Drain{Name: name, IsDraining: true})
	}
	if err != nil || !slices.ContainsFunc(list.Gateways, func(gateway api.Gateway) bool { return gateway.Name == name }) {
		return err
	}
	return waitForGateway(s, name, func(gateway api.GatewayState, targetCount int) string {
		if targetCount >= minGatewayCount || gateway.LeaderCount > 0 || gateway.ReplicaCount == 0 {
			return describeReplicas(gateway, targetCount)
		}
		s.PrintNotice("%s keeps %d replicas, because only %d other gateways are up", name, gateway.ReplicaCount, targetCount)
		return ""
	})
}

func describeReplicas(gateway api.GatewayState, _ int) string {
	return session.SelectText(gateway.ReplicaCount > 0, fmt.Sprintf("%s holds %d replicas and leads %d", gateway.Name, gateway.ReplicaCount, gateway.LeaderCount), "")
}

func undrainNode(s *session.Session) error {
	_, err := s.Client.SetDraining(s.Context, api.Drain{Name: s.Arguments[0]})
	return err
}

// addGateway can be repeated with the same values.
func (d *deploymentSession) addGateway(record fleet.Gateway) error {
	switch existing := d.registry.GetGateway(record.Name); {
	case existing == nil:
		if err := d.directory.CheckNewName(record.Name); err != nil {
			return err
		}
		if _, err := d.Client.AddGateway(d.Context, api.Gateway(record)); err != nil {
			return err
		}
	case *existing != record:
		return fmt.Errorf("gateway %q is already registered with other values: %+v", record.Name, *existing)
	}
	if err := d.writeNode(record.Name); err != nil {
		return err
	}
	return d.directory.ReplaceUsedBootstrapFiles()
}

type removalOptions struct {
	// keepsWireGuardKey keeps stock clients connected. It is off by default, because the removed gateway can then pose as
	// the cluster to them. Set it if that machine is still trusted. See journal/wireguard-key.md.
	keepsWireGuardKey bool
}

func (o *removalOptions) addFlags(command *cobra.Command) *cobra.Command {
	command.Long = command.Short + ".\nThe gateways' WireGuard key is replaced, so stock WireGuard clients need a new file."
	command.Flags().BoolVar(&o.keepsWireGuardKey, "keep-wireguard-key", false, "also accept the previous key until rotate-wireguard-key --finish, so that stock clients stay connected")
	return command
}

func (o *removalOptions) removeGateway(d *deploymentSession) error {
	name := d.Arguments[0]
	if slices.Contains(d.registry.RetiredNames, name) { // An earlier run may have been interrupted.
		return o.completeRemoval(d, name)
	}
	if gateway, targetCount, err := fetchGateway(d.Session, name); err != nil {
		return err
	} else if gateway.ReplicaCount > 0 && targetCount < minGatewayCount {
		return fmt.Errorf("%d other gateways are up and not draining, expected %d to hold the replicas of %s; add a gateway first", targetCount, minGatewayCount, name)
	}
	if _, err := d.Client.SetDraining(d.Context, api.Drain{Name: name, IsDraining: true}); err != nil {
		return err
	}
	if err := d.waitForGateway(name, describeReplicas); err != nil {
		return err
	}
	if err := d.directory.RecordGatewayRemoval(name, false); err != nil {
		return err
	}
	if _, err := d.Client.RemoveRecord(d.Context, "gateways", name); err != nil {
		return err
	}
	fmt.Fprintf(session.GuardBlockedWrites(d.Context, d.Stdout), "Removed %s. Stop it, and delete its data and its keys.\n", name)
	if err := d.fetchRegistry(); err != nil {
		return err
	}
	return o.completeRemoval(d, name)
}

// completeRemoval replaces the shared keys, once, after the gateway name was unregistered.
func (o *removalOptions) completeRemoval(d *deploymentSession, name string) error {
	switch isComplete, isKnown := d.directory.RemovedGateways[name]; {
	case !isKnown:
		return fmt.Errorf("gateway %q is not registered, and the deployment directory records no removal of it; "+
			"if it was a gateway whose keys still work, run rotate-link-key and rotate-wireguard-key", name)
	case isComplete:
		d.PrintNotice("the removal of %s is already complete", name)
		return nil
	}
	if err := d.directory.UpdateSiteNodes(); err != nil {
		return err
	}
	if err := d.replaceSharedKeys(o.keepsWireGuardKey); err != nil {
		return err
	}
	return d.directory.RecordGatewayRemoval(name, true)
}

func (o *removalOptions) replaceGateway(d *deploymentSession, record fleet.Gateway) error {
	if slices.Contains(d.registry.RetiredNames, d.Arguments[0]) && d.registry.GetGateway(record.Name) != nil {
		return o.removeGateway(d)
	}
	if name := d.Arguments[0]; d.registry.GetGateway(name) == nil || name == record.Name {
		return session.NewUsageError("OLD is %q, expected a registered gateway other than NEW", name)
	}
	record.Zone = cmp.Or(record.Zone, d.registry.GetGateway(d.Arguments[0]).Zone)
	if err := d.addGateway(record); err != nil {
		return err
	}
	if err := d.waitForGateway(record.Name, func(gateway api.GatewayState, _ int) string {
		return session.SelectText(gateway.IsReachable, "", record.Name+" has not started")
	}); err != nil {
		return err
	}
	return o.removeGateway(d)
}

// newGatewayCommand returns a command whose last two arguments are a new gateway's name and host.
func newGatewayCommand(use, summary string, run func(*deploymentSession, fleet.Gateway) error) *cobra.Command {
	var entry deploy.GatewayEntry
	command := newDeploymentCommand(use, summary, func(d *deploymentSession) error {
		entry.Name, entry.Host = d.Arguments[len(d.Arguments)-2], d.Arguments[len(d.Arguments)-1]
		record, err := entry.BuildRecord()
		if err != nil {
			return session.NewUsageError("%w", err)
		}
		return run(d, record)
	})
	command.Flags().StringVar(&entry.Zone, "zone", "", "the failure domain, such as a site or rack")
	command.Flags().StringVar(&entry.NodeAddress, "node-address", "", "TCP `ADDRESS` for gateways and stations (default HOST:7400)")
	command.Flags().StringVar(&entry.APIAddress, "api-address", "", "TCP `ADDRESS` of the API (default HOST:7443)")
	command.Flags().StringVar(&entry.WireGuardAddress, "wireguard-address", "", "UDP `ADDRESS` of the tunnel (default HOST:51820)")
	return command
}
