package api

import (
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// Health is the response of a gateway that can save traffic.
type Health struct {
	Gateway string `json:"gateway"`
}

// RecoveryOverride is the result of overriding a gateway's recovery.
type RecoveryOverride struct {
	Gateway string `json:"gateway"`
	// ReplicaCount is the number of replicas that were waiting.
	ReplicaCount int `json:"replica_count"`
	// Epoch is the lowest fence epoch in which they start.
	Epoch uint64 `json:"epoch,omitempty"`
}

// RecoveryOverrideRequest proves that the operator holds the deployment directory.
type RecoveryOverrideRequest struct {
	RecoveryKey string `json:"recovery_key"`
	// Epoch, unless 0, replaces the epoch from the gateway's clock. It must exceed that of every earlier override.
	Epoch uint64 `json:"epoch,omitempty"`
	// IsDryRun returns the epoch, and overrides nothing.
	IsDryRun bool `json:"dry_run,omitempty"`
	// Membership, unless empty, has the gateways, placements and spacecraft's shards that the deployment directory has recorded.
	Membership json.RawMessage `json:"membership,omitempty"`
}

// Severity ranks a Problem.
type Severity string

// The severities. With an error, some traffic is refused or stalled.
const (
	SeverityWarning Severity = "warning"
	SeverityError   Severity = "error"
)

// Problem is one cause of reduced health.
type Problem struct {
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	// Remedy says what an operator can do.
	Remedy string `json:"remedy,omitempty"`
}

// Status is the cluster as one gateway sees it. Only operators get Gateways, Groups, Stations, Recorders and Paths.
type Status struct {
	Gateway string    `json:"gateway"`
	Time    time.Time `json:"time"`
	// IsHealthy says that no problem has SeverityError.
	IsHealthy       bool             `json:"is_healthy"`
	Problems        []Problem        `json:"problems"`
	PlanVersion     uint64           `json:"plan_version"`
	PlanHorizon     time.Time        `json:"plan_horizon,omitzero"`
	RegistryVersion uint64           `json:"registry_version"`
	Gateways        []NodeStatus     `json:"gateways,omitempty"`
	Groups          []GroupStatus    `json:"groups,omitempty"`
	Stations        []NodeStatus     `json:"stations,omitempty"`
	Recorders       []RecorderStatus `json:"recorders,omitempty"`
	// Paths holds the connections of every live gateway.
	Paths []NodePath `json:"paths,omitempty"`
	// SpacecraftVersions has the software version that each spacecraft reported in its latest handshake.
	SpacecraftVersions map[string]string `json:"spacecraft_versions,omitempty"`
}

// ListVersions returns each known software version by node name.
func (s *Status) ListVersions() map[string]string {
	versions := map[string]string{}
	maps.Copy(versions, s.SpacecraftVersions)
	for _, node := range slices.Concat(s.Gateways, s.Stations) {
		if node.Version != "" {
			versions[node.Name] = node.Version
		}
	}
	for _, recorder := range s.Recorders {
		if recorder.Version != "" {
			versions[recorder.Name] = recorder.Version
		}
	}
	return versions
}

// NodeStatus says whether the answering gateway hears a node.
type NodeStatus struct {
	Name        string `json:"name"`
	IsReachable bool   `json:"is_reachable"`
	// Version is the software version that the node last reported.
	Version string `json:"version,omitempty"`
}

// GroupStatus describes a Raft group: 0 is the control group, the others are shards.
type GroupStatus struct {
	Group uint32 `json:"group"`
	// Leader is empty while no leader is known.
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	// LocalState is the state of the answering gateway's replica, if it has one.
	LocalState string `json:"local_state,omitempty"`
}

// Route is a station's lease on a spacecraft's address block.
type Route struct {
	Spacecraft string       `json:"spacecraft"`
	Prefix     netip.Prefix `json:"prefix"`
	Station    string       `json:"station"`
	ContactID  string       `json:"contact_id"`
	// IsSelected marks the preferred route of the spacecraft.
	IsSelected  bool      `json:"is_selected"`
	IsDraining  bool      `json:"is_draining"`
	ExpiresAt   time.Time `json:"expires_at"`
	UplinkBPS   uint64    `json:"uplink_bps"`
	DownlinkBPS uint64    `json:"downlink_bps"`
	// IsTransmitting marks the station that the spacecraft has chosen, which need not be the preferred one.
	IsTransmitting bool `json:"is_transmitting,omitempty"`
	// IsSilent says that a two-way pass has lock, but the spacecraft does not answer, or is in rescue mode.
	IsSilent bool `json:"is_silent,omitempty"`
	// Reason says why the route is or is not selected.
	Reason string `json:"reason,omitempty"`
}

// RouteList holds the current routes.
type RouteList struct {
	Routes []Route `json:"routes"`
}
