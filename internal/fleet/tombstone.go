package fleet

import "net/netip"

// TombstoneKey identifies a removed record by one ID or name. That of a payload has Spacecraft and PayloadAddress.
type TombstoneKey struct {
	Spacecraft     SpacecraftID `json:"spacecraft,omitempty"`
	PayloadAddress netip.Addr   `json:"payload_address,omitzero"`
	Customer       CustomerID   `json:"customer,omitempty"`
	Engineer       EngineerID   `json:"engineer,omitempty"`
	Gateway        string       `json:"gateway,omitempty"`
	// Device was revoked after a sign-in had replaced it, or after the removal of its account.
	// That cancels its traffic if it belongs to DeviceCustomer, or if that is 0.
	Device         DeviceID   `json:"device,omitempty"`
	DeviceCustomer CustomerID `json:"device_customer,omitempty"`
}

// Tombstone is what events, streams, usage and devices still need of a removed record.
type Tombstone struct {
	Key  TombstoneKey `json:"key"`
	Name string       `json:"name"`
	// Customer owned the payload or account.
	Customer CustomerID `json:"customer,omitempty"`
	// Shard holds the queue of the spacecraft.
	Shard GroupID `json:"shard,omitempty"`
	// RemovedAt limits the leases that the gateway has signed.
	RemovedAt Time `json:"removed_at,omitempty"`
	// IsRestricted is that of the account.
	IsRestricted bool `json:"is_restricted,omitempty"`
	// IsRetired says that the removal of the account has revoked no device. Release 0.4 does not set it.
	IsRetired bool `json:"is_retired,omitempty"`
	// RetainedGrants, unless nil, applied to a restricted account when it was retired. They allow only its saved traffic. The pointer keeps a Tombstone comparable.
	RetainedGrants *[]Grant `json:"retained_grants,omitempty"`
	// BlockedIdentity is the Identity of a person's account. That person cannot sign in until it is cleared.
	BlockedIdentity string `json:"blocked_identity,omitempty"`
}

// ListRetainedGrants returns the elements of RetainedGrants.
func (t *Tombstone) ListRetainedGrants() []Grant {
	if t.RetainedGrants == nil {
		return nil
	}
	return *t.RetainedGrants
}

// GetTombstone returns the zero Tombstone for an unknown key.
func (r *Registry) GetTombstone(key TombstoneKey) Tombstone {
	if tombstone := r.tombstoneByKey.getRow(key); tombstone != nil {
		return *tombstone
	}
	return Tombstone{}
}

// IsSpacecraftRemoved reports whether the spacecraft has a tombstone.
func (r *Registry) IsSpacecraftRemoved(id SpacecraftID) bool {
	return r.tombstoneByKey.getRow(TombstoneKey{Spacecraft: id}) != nil
}

// ListRemovedSpacecraft returns the ID, name and shard of each spacecraft that has a tombstone.
func (r *Registry) ListRemovedSpacecraft() (removed []Spacecraft) {
	for _, tombstone := range r.Tombstones {
		if tombstone.Shard != 0 {
			removed = append(removed, Spacecraft{ID: tombstone.Key.Spacecraft, Name: tombstone.Name, Shard: tombstone.Shard})
		}
	}
	return removed
}

// BuildTombstones returns the tombstones to add with the removal of whole records.
func (r *Records) BuildTombstones(now Time) (tombstones []Tombstone) {
	for _, row := range r.Gateways {
		tombstones = append(tombstones, Tombstone{Key: TombstoneKey{Gateway: row.Name}, Name: row.Name, RemovedAt: now})
	}
	for _, row := range r.Spacecraft {
		tombstones = append(tombstones, Tombstone{Key: TombstoneKey{Spacecraft: row.ID}, Name: row.Name, Shard: row.Shard})
	}
	for _, row := range r.Payloads {
		tombstones = append(tombstones, Tombstone{Key: TombstoneKey{Spacecraft: row.Spacecraft, PayloadAddress: row.Address}, Name: row.Name, Customer: row.Customer})
	}
	for _, row := range r.Customers {
		tombstones = append(tombstones, Tombstone{Key: TombstoneKey{Customer: row.ID}, Name: row.Name})
	}
	for _, row := range r.Engineers {
		tombstone := Tombstone{Key: TombstoneKey{Engineer: row.ID}, Name: row.Name, Customer: row.Customer, IsRestricted: row.IsRestricted}
		if row.Identity != CIIdentity {
			tombstone.BlockedIdentity = row.Identity
		}
		tombstones = append(tombstones, tombstone)
	}
	return tombstones
}
