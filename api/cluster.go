package api

import (
	"encoding/json"
	"time"
)

// Gateway is a registered gateway. Addresses are HOST:PORT.
type Gateway struct {
	Name             string `json:"name"`
	Zone             string `json:"zone,omitempty"`
	NodeAddress      string `json:"node_address,omitempty"`
	APIAddress       string `json:"api_address"`
	WireGuardAddress string `json:"wireguard_address"`
	IsDraining       bool   `json:"is_draining,omitempty"`
}

// BuildProfileEntry returns the gateway as a profile lists it.
func (g Gateway) BuildProfileEntry() ProfileGateway {
	return ProfileGateway{Name: g.Name, APIURL: "https://" + g.APIAddress, WireGuardEndpoint: g.WireGuardAddress}
}

// GatewayList holds the registered gateways. Only operators get NodeAddress.
type GatewayList struct {
	Gateways []Gateway `json:"gateways"`
	// PublicKey is the answering gateway's current WireGuard key, in base64.
	PublicKey string `json:"public_key"`
	// LinkPublicKey is the answering gateway's key for the space link, in base64.
	LinkPublicKey string `json:"link_public_key"`
}

// GatewayState says what one gateway holds, and whether the cluster can lose it now.
type GatewayState struct {
	Name        string `json:"name"`
	Zone        string `json:"zone,omitempty"`
	IsReachable bool   `json:"is_reachable"`
	IsDraining  bool   `json:"is_draining"`
	// ReplicaCount includes replicas that are arriving or leaving.
	ReplicaCount int `json:"replica_count"`
	LeaderCount  int `json:"leader_count"`
	// StopRisk says why the gateway must not be stopped now. It is empty if stopping is safe.
	StopRisk string `json:"stop_risk,omitempty"`
}

// ClusterState is the placement as the groups' leaders report it.
type ClusterState struct {
	Gateways []GatewayState `json:"gateways"`
	// MovingGroups lists the groups that have no leader or are not at their placement.
	MovingGroups []uint32 `json:"moving_groups"`
	// DegradedGroups lists those of MovingGroups that have a leader and all their replicas, one of which has no vote until it has caught up.
	DegradedGroups []uint32 `json:"degraded_groups,omitempty"`
}

// Drain starts or ends the draining of a gateway or station.
type Drain struct {
	Name       string `json:"name"`
	IsDraining bool   `json:"is_draining"`
}

// The versions of the Backup format. In SealedBackupVersion, the idempotency keys and the jobs are encrypted for the certificate authority.
const (
	BackupVersion       = 1
	SealedBackupVersion = 2
)

// Backup is the registry, the audit log, the plan, the idempotency keys and the jobs. It has no traffic.
type Backup struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// Content has the format of a gateway's bootstrap file.
	Content json.RawMessage `json:"content"`
	// SealedSecrets has the buckets' secrets and the key of the change log, encrypted for the certificate authority.
	SealedSecrets []byte `json:"sealed_secrets,omitempty"`
}

// AuditEntry is one change of the registry or the plan.
type AuditEntry struct {
	Time     time.Time `json:"time"`
	Author   string    `json:"author"`
	Customer string    `json:"customer,omitempty"`
	Action   string    `json:"action"`
	Subject  string    `json:"subject"`
}

// AuditLog holds the latest entries, oldest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries"`
}

// Enrollment accepts an invitation. The device keeps its private key and its token's secret.
type Enrollment struct {
	Invitation string `json:"invitation"`
	PublicKey  string `json:"public_key"`
	TokenHash  string `json:"token_hash"`
}

// Quota limits one customer. An absent count is the default, and absent QueueBytes is no limit.
type Quota struct {
	AccountCount uint32 `json:"account_count,omitempty"`
	DeviceCount  uint32 `json:"device_count,omitempty"`
	TokenCount   uint32 `json:"token_count,omitempty"`
	// QueueBytes limits the undelivered uplink bytes for each spacecraft.
	QueueBytes uint64 `json:"queue_bytes,omitempty"`
	// EventCount limits the events of the last 30 days for each spacecraft.
	EventCount uint32 `json:"event_count,omitempty"`
	// BlobBytes limits the blob store, which has the content of pushes.
	BlobBytes uint64 `json:"blob_bytes,omitempty"`
}

// KeyUpdate gives one gateway the keys that all gateways share. Both fields are base64 in JSON.
type KeyUpdate struct {
	// Keys is a JSON object with the key settings of a gateway's configuration.
	Keys []byte `json:"keys"`
	// Signature is the certificate authority's, over the gateway's name and Keys.
	Signature []byte `json:"signature"`
}

// KeyUpdateResult is the answer to a KeyUpdate.
type KeyUpdateResult struct {
	// IsRestarting is false once the gateway runs with the keys.
	IsRestarting bool `json:"is_restarting"`
}
