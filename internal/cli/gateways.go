package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	clusterPollInterval = 500 * time.Millisecond
	minGatewayCount     = 3
)

func showCluster(s *session) error {
	state, err := s.client.GetClusterState(s.ctx)
	if err != nil {
		return err
	}
	if moving := slices.DeleteFunc(slices.Clone(state.MovingGroups), func(group uint32) bool { return slices.Contains(state.DegradedGroups, group) }); len(moving) > 0 {
		s.printNotice("groups %v are moving or have no leader", moving)
	}
	if len(state.DegradedGroups) > 0 {
		s.printNotice("groups %v work, but have a replica that votes again only when it is up and has caught up", state.DegradedGroups)
	}
	return s.printResult(state, func(output *table) {
		output.addRow("GATEWAY", "ZONE", "STATE", "REPLICAS", "LEADERS", "SAFE TO STOP")
		for _, gateway := range state.Gateways {
			output.addRow(gateway.Name, gateway.Zone, selectText(gateway.IsReachable, "up", "unreachable")+selectText(gateway.IsDraining, ",draining", ""),
				gateway.ReplicaCount, gateway.LeaderCount, selectText(gateway.StopRisk == "", "yes", "no: "+gateway.StopRisk))
		}
	})
}

// fetchGateway returns a gateway's state, and the number of other gateways that can take its replicas.
func (s *session) fetchGateway(name string) (gateway api.GatewayState, targetCount int, err error) {
	state, err := s.client.GetClusterState(s.ctx)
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
func (s *session) waitForGateway(name string, describePending func(gateway api.GatewayState, targetCount int) string) error {
	for previous := ""; s.ctx.Err() == nil; time.Sleep(clusterPollInterval) {
		gateway, targetCount, err := s.fetchGateway(name)
		pending := describePending(gateway, targetCount)
		if err != nil || pending == "" {
			return err
		}
		if pending != previous {
			s.printNotice("waiting: %s", pending)
		}
		previous = pending
	}
	return context.Cause(s.ctx)
}

func newSafeToStopCommand() *cobra.Command {
	var isWaiting bool
	command := newReportCommand("safe-to-stop GATEWAY", "Succeed only if every group stays available without the gateway", func(s *session) error {
		var latest api.GatewayState
		err := s.waitForGateway(s.arguments[0], func(gateway api.GatewayState, _ int) string {
			latest = gateway
			return selectText(isWaiting, gateway.StopRisk, "")
		})
		if err == nil {
			err = s.printResult(latest, func(output *table) {
				output.addRow(latest.Name + selectText(latest.StopRisk == "", " is safe to stop", " is not safe to stop: "+latest.StopRisk))
			})
		}
		if err == nil && latest.StopRisk != "" {
			return errSilentFailure
		}
		return err
	})
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait until stopping is safe")
	return command
}

func drainNode(s *session) error {
	name := s.arguments[0]
	list, err := s.client.ListGateways(s.ctx)
	if err == nil {
		_, err = s.client.SetDraining(s.ctx, api.Drain{Name: name, IsDraining: true})
	}
	if err != nil || !slices.ContainsFunc(list.Gateways, func(gateway api.Gateway) bool { return gateway.Name == name }) {
		return err
	}
	return s.waitForGateway(name, func(gateway api.GatewayState, targetCount int) string {
		if targetCount >= minGatewayCount || gateway.LeaderCount > 0 || gateway.ReplicaCount == 0 {
			return describeReplicas(gateway, targetCount)
		}
		s.printNotice("%s keeps %d replicas, because only %d other gateways are up", name, gateway.ReplicaCount, targetCount)
		return ""
	})
}

func describeReplicas(gateway api.GatewayState, _ int) string {
	return selectText(gateway.ReplicaCount > 0, fmt.Sprintf("%s holds %d replicas and leads %d", gateway.Name, gateway.ReplicaCount, gateway.LeaderCount), "")
}

func undrainNode(s *session) error {
	_, err := s.client.SetDraining(s.ctx, api.Drain{Name: s.arguments[0]})
	return err
}

// addGateway can be repeated with the same values.
func (d *deploymentSession) addGateway(record fleet.Gateway) error {
	switch existing := d.registry.GetGateway(record.Name); {
	case existing == nil:
		if err := d.directory.CheckNewName(record.Name); err != nil {
			return err
		}
		if _, err := d.client.AddGateway(d.ctx, api.Gateway(record)); err != nil {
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
	name := d.arguments[0]
	if slices.Contains(d.registry.RetiredNames, name) { // An earlier run may have been interrupted.
		return o.completeRemoval(d, name)
	}
	if gateway, targetCount, err := d.fetchGateway(name); err != nil {
		return err
	} else if gateway.ReplicaCount > 0 && targetCount < minGatewayCount {
		return fmt.Errorf("%d other gateways are up and not draining, expected %d to hold the replicas of %s; add a gateway first", targetCount, minGatewayCount, name)
	}
	if _, err := d.client.SetDraining(d.ctx, api.Drain{Name: name, IsDraining: true}); err != nil {
		return err
	}
	if err := d.waitForGateway(name, describeReplicas); err != nil {
		return err
	}
	if err := d.directory.RecordGatewayRemoval(name, false); err != nil {
		return err
	}
	if _, err := d.client.RemoveRecord(d.ctx, "gateways", name); err != nil {
		return err
	}
	fmt.Fprintf(guardBlockedWrites(d.ctx, d.stdout), "Removed %s. Stop it, and delete its data and its keys.\n", name)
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
		d.printNotice("the removal of %s is already complete", name)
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
	if slices.Contains(d.registry.RetiredNames, d.arguments[0]) && d.registry.GetGateway(record.Name) != nil {
		return o.removeGateway(d)
	}
	if name := d.arguments[0]; d.registry.GetGateway(name) == nil || name == record.Name {
		return newUsageError("OLD is %q, expected a registered gateway other than NEW", name)
	}
	record.Zone = cmp.Or(record.Zone, d.registry.GetGateway(d.arguments[0]).Zone)
	if err := d.addGateway(record); err != nil {
		return err
	}
	if err := d.waitForGateway(record.Name, func(gateway api.GatewayState, _ int) string {
		return selectText(gateway.IsReachable, "", record.Name+" has not started")
	}); err != nil {
		return err
	}
	return o.removeGateway(d)
}

// newGatewayCommand returns a command whose last two arguments are a new gateway's name and host.
func newGatewayCommand(use, summary string, run func(*deploymentSession, fleet.Gateway) error) *cobra.Command {
	var entry deploy.GatewayEntry
	command := newDeploymentCommand(use, summary, func(d *deploymentSession) error {
		entry.Name, entry.Host = d.arguments[len(d.arguments)-2], d.arguments[len(d.arguments)-1]
		record, err := entry.BuildRecord()
		if err != nil {
			return newUsageError("%w", err)
		}
		return run(d, record)
	})
	command.Flags().StringVar(&entry.Zone, "zone", "", "the failure domain, such as a site or rack")
	command.Flags().StringVar(&entry.NodeAddress, "node-address", "", "TCP `ADDRESS` for gateways and stations (default HOST:7400)")
	command.Flags().StringVar(&entry.APIAddress, "api-address", "", "TCP `ADDRESS` of the API (default HOST:7443)")
	command.Flags().StringVar(&entry.WireGuardAddress, "wireguard-address", "", "UDP `ADDRESS` of the tunnel (default HOST:51820)")
	return command
}
