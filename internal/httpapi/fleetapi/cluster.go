package fleetapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func ListGateways(r *call.Request) (any, error) {
	return api.GatewayList{PublicKey: r.WireGuardPublicKey.String(), LinkPublicKey: r.LinkPublicKey.String(), Gateways: call.ConvertAll(r.Registry.Gateways, func(record fleet.Gateway) api.Gateway {
		if !r.IsOperator() {
			record.NodeAddress = ""
		}
		return api.Gateway(record)
	})}, nil
}

func AddGateway(r *call.Request) (any, error) {
	var body api.Gateway
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	if body.NodeAddress == "" || body.APIAddress == "" || body.WireGuardAddress == "" {
		return nil, call.NewError(api.CodeInvalidRequest, "expected node_address, api_address and wireguard_address")
	}
	return addRecords(r, fleet.Records{Gateways: []fleet.Gateway{fleet.Gateway(body)}}, func(added fleet.Records) any { return api.Gateway(added.Gateways[0]) })
}

func RemoveGateway(r *call.Request) (any, error) {
	name := r.Incoming.PathValue("name")
	result, err := updateRegistry(r, func(change *control.RegistryChange) error {
		if name == r.Gateway {
			// Once removed, this gateway could not learn the result.
			return call.NewError(api.CodeUnavailable, "%s cannot remove itself; call another gateway", name)
		}
		membersByGroup := r.Monitor.ListMembers(r.Context)
		for _, placement := range r.Registry.Groups {
			if members, hasLeader := membersByGroup[placement.Group]; !hasLeader || isMember(placement, members, name) {
				return call.NewError(api.CodeConflict, "gateway %q may still hold a replica of group %d; drain it first", name, placement.Group)
			}
		}
		change.Remove.Gateways = []fleet.Gateway{{Name: name}}
		return nil
	})
	return api.Removal{Version: result.RegistryVersion}, err
}

func isMember(placement fleet.Placement, members control.GroupMembers, name string) bool {
	return slices.Contains(slices.Concat(placement.Replicas, members.Voters, members.Learners), name)
}

func SetDraining(r *call.Request) (any, error) {
	var body api.Drain
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	_, err := updateRegistry(r, func(change *control.RegistryChange) error {
		isOtherServing := func(other fleet.Gateway) bool { return other.Name != body.Name && !other.IsDraining }
		switch gateway, station := r.Registry.GetGateway(body.Name), r.Registry.GetStation(body.Name); {
		case station != nil:
			change.Update.Stations = []fleet.Station{*station}
			change.Update.Stations[0].IsDraining = body.IsDraining
		case gateway == nil:
			return call.NewNotFoundError("gateway or station", body.Name)
		case body.IsDraining && !slices.ContainsFunc(r.Registry.Gateways, isOtherServing):
			return call.NewError(api.CodeConflict, "%q is the last gateway that is not draining", body.Name)
		default:
			change.Update.Gateways = []fleet.Gateway{*gateway}
			change.Update.Gateways[0].IsDraining = body.IsDraining
		}
		return nil
	})
	return body, err
}

func GetClusterState(r *call.Request) (any, error) {
	membersByGroup := r.Monitor.ListMembers(r.Context)
	status, err := r.Monitor.GetStatus(r.Context)
	state := api.ClusterState{MovingGroups: []uint32{}}
	for _, placement := range r.Registry.Groups {
		if members := membersByGroup[placement.Group]; !members.IsAtPlacement(placement.Replicas) {
			state.MovingGroups = append(state.MovingGroups, uint32(placement.Group))
			if (control.GroupMembers{Voters: slices.Concat(members.Voters, members.Learners)}).IsAtPlacement(placement.Replicas) {
				state.DegradedGroups = append(state.DegradedGroups, uint32(placement.Group))
			}
		}
	}
	state.Gateways = call.ConvertAll(r.Registry.Gateways, func(record fleet.Gateway) api.GatewayState {
		gateway := api.GatewayState{
			Name: record.Name, Zone: record.Zone, IsDraining: record.IsDraining,
			IsReachable: slices.ContainsFunc(status.Gateways, func(node api.NodeStatus) bool { return node.Name == record.Name && node.IsReachable }),
		}
		for _, placement := range r.Registry.Groups {
			members, hasLeader := membersByGroup[placement.Group]
			hasReplica := isMember(placement, members, record.Name)
			if hasReplica {
				gateway.ReplicaCount++
			}
			if hasReplica || !hasLeader { // Without a leader's answer, the placement may be outdated.
				gateway.StopRisk = cmp.Or(gateway.StopRisk, findStopRisk(placement, members, status.Gateways, record.Name))
			}
		}
		for _, group := range status.Groups {
			if group.Leader == record.Name {
				gateway.LeaderCount++
			}
		}
		return gateway
	})
	return state, err
}

// findStopRisk returns why a group cannot spare its member name, or "".
func findStopRisk(placement fleet.Placement, members control.GroupMembers, gateways []api.NodeStatus, name string) string {
	isReachable := func(member string) bool {
		return slices.ContainsFunc(gateways, func(node api.NodeStatus) bool { return node.Name == member && node.IsReachable })
	}
	lagging := slices.DeleteFunc(slices.Concat(members.Voters, members.Learners), func(member string) bool {
		return member == name || isReachable(member) && !slices.Contains(members.Lagging, member)
	})
	switch {
	case len(members.Voters) == 0:
		return fmt.Sprintf("group %d has no leader", placement.Group)
	case len(lagging) > 0:
		return fmt.Sprintf("%s is unreachable, catching up or unable to write in group %d", lagging[0], placement.Group)
	case slices.Equal(members.Learners, []string{name}) && !isReachable(name):
		// It was demoted, so the group already works without it.
	case !members.IsAtPlacement(placement.Replicas):
		return fmt.Sprintf("a replica of group %d is being moved or rebuilt", placement.Group)
	case len(members.Voters) < 3:
		return fmt.Sprintf("group %d has %d replicas, and needs all of them", placement.Group, len(members.Voters))
	}
	return findPartitionRisk(placement.Group, members, name)
}

// findPartitionRisk describes two voters other than name that cannot elect each other, or returns "".
func findPartitionRisk(group fleet.GroupID, members control.GroupMembers, name string) string {
	for _, voter := range members.Voters {
		reachable, hasReported := members.Reachable[voter]
		for _, other := range members.Voters {
			if hasReported && voter != name && other != name && other != voter && !slices.Contains(reachable, other) {
				return fmt.Sprintf("%s cannot reach %s, and both have a replica of group %d", voter, other, group)
			}
		}
	}
	return ""
}

func InstallKeys(r *call.Request) (any, error) {
	var body api.KeyUpdate
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	if r.InstallKeys == nil {
		return nil, call.NewError(api.CodeConflict, "%s has no configuration file in which to store keys", r.Gateway)
	}
	isRestarting, err := r.InstallKeys(body)
	if err != nil {
		return nil, call.NewError(api.CodeConflict, "%s cannot install the keys: %v", r.Gateway, err)
	}
	if isRestarting {
		r.Logger.Info("restarting with new keys", "account", r.Account.Name)
	}
	return api.KeyUpdateResult{IsRestarting: isRestarting}, nil
}
