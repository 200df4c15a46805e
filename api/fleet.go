package api

import (
	"net/netip"
	"time"
)

// Fleet is the registry, or the part of it that belongs to the caller's customer.
type Fleet struct {
	Version    uint64       `json:"version"`
	Stations   []Station    `json:"stations"`
	Recorders  []Recorder   `json:"recorders"`
	Spacecraft []Spacecraft `json:"spacecraft"`
	Payloads   []Payload    `json:"payloads"`
	Customers  []Customer   `json:"customers"`
	Engineers  []Engineer   `json:"engineers"`
	Devices    []Device     `json:"devices"`
	Tokens     []Token      `json:"tokens"`
	Grants     []Grant      `json:"grants"`
}

// Station is a ground station.
type Station struct {
	Name       string  `json:"name"`
	Latitude   float64 `json:"latitude,omitempty"`
	Longitude  float64 `json:"longitude,omitempty"`
	IsDraining bool    `json:"is_draining,omitempty"`
	// AntennaCount limits the contacts that a plan may give the station at once. 0 is unlimited.
	AntennaCount int `json:"antenna_count,omitempty"`
}

// Recorder is the disk cache of a ground site. Only operators see it.
type Recorder struct {
	Name string `json:"name"`
	// Address is the host:port that Stations dial.
	Address  string   `json:"address"`
	Stations []string `json:"stations"`
}

// RecorderStations sets the Stations of a Recorder.
type RecorderStations struct {
	Stations []string `json:"stations"`
}

// Antennas sets the AntennaCount of a Station.
type Antennas struct {
	Count int `json:"count"`
}

// Spacecraft is a spacecraft. An absent Prefix is allocated, and an absent limit is the default.
type Spacecraft struct {
	Name            string       `json:"name"`
	Prefix          netip.Prefix `json:"prefix,omitzero"`
	LinkPublicKey   string       `json:"link_public_key"`
	QueueLimitBytes uint64       `json:"queue_limit_bytes,omitempty"`
}

// Orbit is a spacecraft's element set, as a TLE or an OMM. It positions the spacecraft on the dashboard.
type Orbit struct {
	TLE string `json:"tle"`
}

// Payload is a customer's host on a spacecraft. An absent Address is allocated.
type Payload struct {
	Name       string     `json:"name"`
	Spacecraft string     `json:"spacecraft"`
	Customer   string     `json:"customer"`
	Address    netip.Addr `json:"address,omitzero"`
}

// Customer owns payloads and engineers.
type Customer struct {
	Name      string     `json:"name"`
	PortRules []PortRule `json:"port_rules,omitempty"`
	Quota     Quota      `json:"quota,omitzero"`
	// Bucket is set only through its own endpoint.
	Bucket Bucket `json:"bucket,omitzero"`
}

// PortRule sets the defaults for a customer's traffic to one port. IsLiveOnly
// refuses traffic while the spacecraft is out of contact.
type PortRule struct {
	Port            uint16  `json:"port"`
	Priority        string  `json:"priority,omitempty"`
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
	IsLiveOnly      bool    `json:"is_live_only,omitempty"`
	// IsUnstaged sets that of OpenStreamRequest for every new stream. IsLiveOnly implies it.
	IsUnstaged bool `json:"is_unstaged,omitempty"`
}

// Engineer is an account. Role is engineer (the default), administrator or
// operator. An operator has no customer.
type Engineer struct {
	Name     string `json:"name"`
	Customer string `json:"customer,omitempty"`
	Role     string `json:"role,omitempty"`
	// IsRestricted limits the account to its grants and those of its Groups.
	IsRestricted bool `json:"is_restricted,omitempty"`
	// Groups come from the customer's identity provider. A request cannot set them.
	Groups []string `json:"groups,omitempty"`
	// Identity is "ci", or the issuer, a space and the subject of the person who signs in to the account. A request cannot set it.
	Identity string `json:"identity,omitempty"`
}

// Device is one WireGuard key of an engineer. The server assigns ID and Address.
type Device struct {
	ID        uint32     `json:"id,omitempty"`
	Name      string     `json:"name"`
	Engineer  string     `json:"engineer"`
	PublicKey string     `json:"public_key"`
	Address   netip.Addr `json:"address,omitzero"`
	IsRevoked bool       `json:"is_revoked,omitempty"`
	// ExpiresAt is set by the server in a device from a sign-in.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Token is an API credential. It can open streams only if it has a device. The
// server assigns ID and Secret, and returns Secret only once.
type Token struct {
	ID        string    `json:"id,omitempty"`
	Name      string    `json:"name"`
	Engineer  string    `json:"engineer"`
	DeviceID  uint32    `json:"device_id,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Secret    string    `json:"secret,omitempty"`
	// IsInvitation makes Secret good only for one Enrollment, of a device called Name.
	IsInvitation bool `json:"is_invitation,omitempty"`
	// IsRenewable is set by the server on a token created without ExpiresAt. Use of it extends ExpiresAt.
	IsRenewable bool `json:"is_renewable,omitempty"`
}

// Removal gives the registry's version after a record was removed or revoked.
type Removal struct {
	Version uint64 `json:"version"`
	// MissingStationCount is how many more stations must store the removal before no restore or recovery override can undo it.
	MissingStationCount int `json:"missing_station_count,omitempty"`
}
