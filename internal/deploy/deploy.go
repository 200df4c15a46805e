// Package deploy turns the description of a fleet into what its machines and
// users need: keys, certificates, the bootstrap registry, node configurations
// and profiles. It starts nothing. A Deployment holds every secret.
// Neither it nor a Directory is safe for concurrent use.
package deploy

import (
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// Description names the parts of a fleet.
type Description struct {
	Gateways   []fleet.Gateway  `json:"gateways"`
	ShardCount int              `json:"shard_count"`
	Stations   []fleet.Station  `json:"stations"`
	Recorders  []fleet.Recorder `json:"recorders,omitempty"`
	Spacecraft []Spacecraft     `json:"spacecraft"`
	Customers  []fleet.Customer `json:"customers"`
	Accounts   []Account        `json:"accounts"`
}

// Spacecraft has one payload, named CUSTOMER.SPACECRAFT, for each of Customers.
type Spacecraft struct {
	Name               string   `json:"name"`
	TLE                string   `json:"tle,omitempty"`
	Customers          []string `json:"customers"`
	QueueLimitBytes    uint64   `json:"queue_limit_bytes,omitempty"`
	DownlinkLimitBytes uint64   `json:"downlink_limit_bytes,omitempty"`
}

// Account is an engineer, or an operator if Customer is empty. It gets one
// credential for each of Devices, or one without a device if there is none.
type Account struct {
	Name     string   `json:"name"`
	Customer string   `json:"customer,omitempty"`
	Devices  []string `json:"devices,omitempty"`
}

// Deployment is a fleet's first registry and the secrets behind it.
type Deployment struct {
	Records             fleet.Records        `json:"records"`
	Authority           pki.Authority        `json:"authority"`
	WireGuardPrivateKey fleet.Key            `json:"wireguard_private_key"`
	LinkPrivateKey      fleet.Key            `json:"link_private_key"`
	SpacecraftKeys      map[string]fleet.Key `json:"spacecraft_keys"`
	// LinkAuthorityKey certifies rotated link keys, and is on no node. The serials are as in session.Certificate.
	LinkAuthorityKey fleet.Key `json:"link_authority_key"`
	LinkKeySerial    uint64    `json:"link_key_serial,omitempty"`
	MinLinkKeySerial uint64    `json:"min_link_key_serial,omitempty"`
	// FirstLinkPublicKey stays in every spacecraft's configuration, so that one written during a rotation accepts both keys.
	FirstLinkPublicKey fleet.Key `json:"first_link_public_key"`
	// PreviousWireGuardPrivateKey is zero except during a rotation.
	PreviousWireGuardPrivateKey fleet.Key `json:"previous_wireguard_private_key,omitzero"`
	// Credentials holds each account's credentials, in the order of Account.Devices.
	Credentials map[string][]Credential `json:"credentials"`
	// ClockOffset is cluster time minus this machine's wall clock, if the cluster is reachable.
	ClockOffset time.Duration `json:"-"`

	certificateLifetime time.Duration
}

// Credential is an API token, with the key of its device if it has one.
type Credential struct {
	Token      string         `json:"token"`
	Device     fleet.DeviceID `json:"device,omitempty"`
	PrivateKey fleet.Key      `json:"private_key,omitzero"`
}

// Generate validates a description, creates its secrets and allocates its IDs and addresses.
// The record with ID n is at index n-1 of its list.
func Generate(description Description) (*Deployment, error) {
	authority, err := pki.GenerateAuthority()
	if err != nil {
		return nil, err
	}
	deployment := &Deployment{
		Authority: authority, WireGuardPrivateKey: pki.GeneratePrivateKey(), LinkPrivateKey: pki.GeneratePrivateKey(),
		LinkAuthorityKey: pki.GeneratePrivateKey(), SpacecraftKeys: map[string]fleet.Key{}, Credentials: map[string][]Credential{},
	}
	deployment.FirstLinkPublicKey = pki.DerivePublicKey(deployment.LinkPrivateKey)
	records := &deployment.Records
	records.Gateways, records.Groups = description.Gateways, control.BuildZonedPlacement(description.Gateways, description.ShardCount)
	records.Stations, records.Recorders = description.Stations, description.Recorders
	customerIDs := map[string]fleet.CustomerID{}
	for index, customer := range description.Customers {
		customer.ID, customer.Bucket = fleet.CustomerID(index+1), pki.SealBucket(deployment.GetBucketKey(), customer.Bucket)
		customerIDs[customer.Name] = customer.ID
		records.Customers = append(records.Customers, customer)
	}
	for _, spacecraft := range description.Spacecraft {
		deployment.addSpacecraft(spacecraft, customerIDs)
	}
	for _, account := range description.Accounts {
		deployment.addAccount(account, customerIDs[account.Customer])
	}
	seed, err := control.PrepareSeed(control.Bootstrap{Records: *records})
	if err != nil {
		return nil, fmt.Errorf("fleet description: %w", err)
	}
	deployment.Records = seed.Records
	return deployment, nil
}

func (d *Deployment) addSpacecraft(spacecraft Spacecraft, customerIDs map[string]fleet.CustomerID) {
	id, key := fleet.SpacecraftID(len(d.Records.Spacecraft)+1), pki.GeneratePrivateKey()
	d.SpacecraftKeys[spacecraft.Name] = key
	d.Records.Spacecraft = append(d.Records.Spacecraft, fleet.Spacecraft{
		ID: id, Name: spacecraft.Name, TLE: spacecraft.TLE, LinkPublicKey: pki.DerivePublicKey(key), QueueLimitBytes: spacecraft.QueueLimitBytes,
		DownlinkLimitBytes: spacecraft.DownlinkLimitBytes,
	})
	for _, customer := range spacecraft.Customers {
		d.Records.Payloads = append(d.Records.Payloads, fleet.Payload{
			Name: FormatPayloadName(customer, spacecraft.Name), Spacecraft: id, Customer: customerIDs[customer],
		})
	}
}

// FormatPayloadName returns the name of a customer's payload on a spacecraft.
func FormatPayloadName(customer, spacecraft string) string { return customer + "." + spacecraft }

func (d *Deployment) addAccount(account Account, customer fleet.CustomerID) {
	engineer := fleet.Engineer{ID: fleet.EngineerID(len(d.Records.Engineers) + 1), Name: account.Name, Customer: customer, Role: fleet.AccessEngineer}
	if account.Customer == "" {
		engineer.Role = fleet.AccessOperator
	}
	d.Records.Engineers = append(d.Records.Engineers, engineer)
	credentials := make([]Credential, max(1, len(account.Devices)))
	for index := range credentials {
		credential := &credentials[index]
		credential.Token = api.GenerateToken()
		if len(account.Devices) > 0 {
			credential.Device, credential.PrivateKey = fleet.DeviceID(len(d.Records.Devices)+1), pki.GeneratePrivateKey()
			d.Records.Devices = append(d.Records.Devices, fleet.Device{
				ID: credential.Device, Name: account.Devices[index], Engineer: engineer.ID, PublicKey: pki.DerivePublicKey(credential.PrivateKey),
			})
		}
		d.Records.Tokens = append(d.Records.Tokens, fleet.Token{
			Hash: api.HashToken(credential.Token), Name: "bootstrap", Engineer: engineer.ID, Device: credential.Device,
		})
	}
	d.Credentials[account.Name] = credentials
}
