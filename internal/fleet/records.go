package fleet

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/netip"
	"time"
)

// Defaults for limits and lifetimes.
const (
	DefaultQueueLimitBytes    = 2 << 30
	DefaultDownlinkLimitBytes = 16 << 30
	DefaultStreamLifetime     = 72 * time.Hour
	DefaultDatagramLifetime   = 6 * time.Hour
	MaxLifetime               = 365 * 24 * time.Hour
)

// Key is a Curve25519 public or private key. Its text form is base64, as in WireGuard.
type Key [32]byte

func (k Key) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.DecodeString(string(text))
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("invalid key: expected %d bytes in base64", len(k))
	}
	copy(k[:], decoded)
	return nil
}

// Records is the stored content of the registry.
type Records struct {
	Version    uint64       `json:"version"`
	Gateways   []Gateway    `json:"gateways"`
	Groups     []Placement  `json:"groups"`
	Stations   []Station    `json:"stations"`
	Spacecraft []Spacecraft `json:"spacecraft"`
	Payloads   []Payload    `json:"payloads"`
	Customers  []Customer   `json:"customers"`
	Engineers  []Engineer   `json:"engineers"`
	Devices    []Device     `json:"devices"`
	Tokens     []Token      `json:"tokens"`
	Recorders  []Recorder   `json:"recorders,omitempty"`
	Grants     []Grant      `json:"grants,omitempty"`
	// RetiredNames belonged to removed nodes. Their certificates still hold them, so they are never used again.
	RetiredNames []string `json:"retired_names,omitempty"`
	// ChangeLog holds the latest changes, oldest first.
	ChangeLog []SealedChange `json:"change_log,omitempty"`
	Recovery  Recovery       `json:"recovery,omitzero"`
	// Tombstones are in the order of removal.
	Tombstones []Tombstone `json:"tombstones,omitempty"`
	// UTCOffset is UTC minus cluster time. It is the sum of the corrections of the gateways' wall clocks.
	UTCOffset time.Duration `json:"utc_offset_ns,omitempty"`
	// PastUTCOffsets are those before the latest corrections, oldest first. Only gateways have them. A backup has no events, and so omits them.
	PastUTCOffsets []PastUTCOffset `json:"-" cbor:"past_utc_offsets,omitempty"`
}

// Gateway is a gateway's registry record. Addresses are host:port.
type Gateway struct {
	Name             string `json:"name"`
	Zone             string `json:"zone,omitempty"`
	NodeAddress      string `json:"node_address"`
	APIAddress       string `json:"api_address"`
	WireGuardAddress string `json:"wireguard_address"`
	IsDraining       bool   `json:"is_draining,omitempty"`
}

// Placement names the gateways that should hold a Raft group. The first is the
// preferred leader. Shards are numbered from 1 without gaps, and are never removed.
type Placement struct {
	Group    GroupID  `json:"group"`
	Epoch    uint64   `json:"epoch"`
	Replicas []string `json:"replicas"`
	// IsAdded marks a shard that was added to a running cluster. It records no device owners.
	IsAdded bool `json:"is_added,omitempty"`
}

// The default and the upper limit of a station's antenna count.
const (
	DefaultAntennaCount = 1
	MaxAntennaCount     = 1000
)

// Station is a ground station's registry record.
type Station struct {
	Name       string  `json:"name"`
	Latitude   float64 `json:"latitude,omitempty"`
	Longitude  float64 `json:"longitude,omitempty"`
	IsDraining bool    `json:"is_draining,omitempty"`
	// AntennaCount limits the contacts that a plan may give the station at once. 0 is unlimited.
	AntennaCount int `json:"antenna_count,omitempty"`
}

// Recorder is the registry record of the disk cache of a ground site. A station has at most one.
type Recorder struct {
	Name string `json:"name"`
	// Address is the host:port that Stations dial.
	Address  string   `json:"address"`
	Stations []string `json:"stations"`
}

// Spacecraft is a spacecraft's registry record. A zero limit means the default.
type Spacecraft struct {
	ID                 SpacecraftID `json:"id"`
	Name               string       `json:"name"`
	Prefix             netip.Prefix `json:"prefix"`
	Shard              GroupID      `json:"shard"`
	LinkPublicKey      Key          `json:"link_public_key"`
	QueueLimitBytes    uint64       `json:"queue_limit_bytes,omitempty"`
	DownlinkLimitBytes uint64       `json:"downlink_limit_bytes,omitempty"`
	// TLE optionally holds one element set, as two lines or OMM, for display only.
	TLE string `json:"tle,omitempty"`
	// RetiredAddresses belonged to removed payloads. Streams may still name them, so they are never used again.
	RetiredAddresses []netip.Addr `json:"retired_addresses,omitempty"`
}

// Payload is one customer's host on a spacecraft. Name is unique in the fleet.
type Payload struct {
	Name       string       `json:"name"`
	Spacecraft SpacecraftID `json:"spacecraft"`
	Customer   CustomerID   `json:"customer"`
	Address    netip.Addr   `json:"address"`
}

// Customer owns payloads and engineers.
type Customer struct {
	ID        CustomerID `json:"id"`
	Name      string     `json:"name"`
	PortRules []PortRule `json:"port_rules,omitempty"`
	Quota     Quota      `json:"quota,omitzero"`
	Bucket    Bucket     `json:"bucket,omitzero"`
	// FormerShards hold the events and streams of the customer's removed payloads.
	FormerShards []GroupID `json:"former_shards,omitempty"`
	// RevokedDeviceCount counts the addresses that the customer's revoked devices have used up.
	RevokedDeviceCount uint32             `json:"revoked_device_count,omitempty"`
	IdentityProviders  []IdentityProvider `json:"identity_providers,omitempty"`
}

// Quota limits one customer. A zero count means the default.
type Quota struct {
	AccountCount uint32 `json:"account_count,omitempty"`
	DeviceCount  uint32 `json:"device_count,omitempty"`
	TokenCount   uint32 `json:"token_count,omitempty"`
	// QueueBytes, if not 0, limits the undelivered uplink bytes for each spacecraft.
	QueueBytes uint64 `json:"queue_bytes,omitempty"`
	// EventCount limits the retained events for each spacecraft. Each stream has at least one.
	EventCount uint32 `json:"event_count,omitempty"`
	// BlobBytes limits the blob store.
	BlobBytes uint64 `json:"blob_bytes,omitempty"`
}

// ApplyDefaults returns the quota with each zero count replaced by its default.
func (q Quota) ApplyDefaults() Quota {
	return Quota{cmp.Or(q.AccountCount, 2000), cmp.Or(q.DeviceCount, 4000), cmp.Or(q.TokenCount, 8000), q.QueueBytes, cmp.Or(q.EventCount, 5_000_000), cmp.Or(q.BlobBytes, 32<<30)}
}

// PortRule sets the defaults for traffic to one port. A zero Lifetime means the
// default. IsLiveOnly refuses traffic while the spacecraft is out of contact.
type PortRule struct {
	Port       uint16        `json:"port"`
	Priority   Priority      `json:"priority"`
	Lifetime   time.Duration `json:"lifetime_ns,omitempty"`
	IsLiveOnly bool          `json:"is_live_only,omitempty"`
	// IsUnstaged keeps new streams out of the stations' spools. IsLiveOnly implies it.
	IsUnstaged bool `json:"is_unstaged,omitempty"`
}

// GetPortRule returns the rule for port, or the zero rule.
func (c *Customer) GetPortRule(port uint16) PortRule {
	for _, rule := range c.PortRules {
		if rule.Port == port {
			return rule
		}
	}
	return PortRule{}
}

// AccessRole is what an account may do.
type AccessRole string

// The access roles.
const (
	AccessOperator      AccessRole = "operator"
	AccessAdministrator AccessRole = "administrator"
	AccessEngineer      AccessRole = "engineer"
)

// Engineer is an account. An operator's account has no customer.
type Engineer struct {
	ID       EngineerID `json:"id"`
	Name     string     `json:"name"`
	Customer CustomerID `json:"customer,omitempty"`
	Role     AccessRole `json:"role"`
	// IsRestricted limits the account to its grants and those of its Groups. It outlasts their removal.
	IsRestricted bool     `json:"is_restricted,omitempty"`
	Groups       GroupSet `json:"groups,omitempty"`
	// HasOmittedGroups says that Groups come from the replay of a sign-in that logged only some of them. A backup may have more.
	HasOmittedGroups bool `json:"has_omitted_groups,omitempty"`
	// NarrowedVersion is that of the latest registry that has restricted the account, or taken a grant from it. Only package control sets it.
	NarrowedVersion uint64 `json:"narrowed_version,omitempty"`
	// Identity is CIIdentity, or the issuer, a space and the subject of the person whose sign-in created the account.
	Identity string `json:"identity,omitempty"`
}

// Device is one WireGuard key of an engineer, with its VPN address.
type Device struct {
	ID        DeviceID   `json:"id"`
	Name      string     `json:"name"`
	Engineer  EngineerID `json:"engineer"`
	PublicKey Key        `json:"public_key"`
	Address   netip.Addr `json:"address"`
	IsRevoked bool       `json:"is_revoked,omitempty"`
	// IsCompromised marks a revoked device whose unfinished streams must not be delivered.
	IsCompromised bool    `json:"is_compromised,omitempty"`
	Session       Session `json:"session,omitzero"`
}

// Token is an API credential. Hash is the SHA-256 of its secret, in hex.
// Streams sent with it come from Device's address, and revoking Device revokes it.
type Token struct {
	Hash     string     `json:"hash"`
	Name     string     `json:"name"`
	Engineer EngineerID `json:"engineer"`
	Device   DeviceID   `json:"device,omitempty"`
	Expiry   Time       `json:"expiry,omitempty"`
	// IsInvitation makes the token good only for registering one device.
	IsInvitation bool `json:"is_invitation,omitempty"`
	// IsRenewable lets use of the token extend Expiry.
	IsRenewable bool `json:"is_renewable,omitempty"`
}
