package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// RegistryChange is one atomic change of the registry. Gateways, stations, recorders and
// payloads are keyed by Name, placements by Group, tokens by Hash, the rest by ID.
type RegistryChange struct {
	// ExpectedVersion, if not 0, must be the registry's version.
	ExpectedVersion uint64
	// Author is the account that makes the change. Without one, the change has no audit entry and no quota.
	Author string `cbor:",omitempty"`
	// Add creates records. A zero ID, Prefix, Shard, Address or Epoch is
	// allocated. A zero reference (Payload.Spacecraft, Payload.Customer,
	// Engineer.Customer, Device.Engineer, Token.Engineer, Token.Device) means the
	// record of that kind in Add, if there is exactly one. A grant is from grant.Normalize, and restricts its accounts.
	Add fleet.Records
	// Update replaces whole records. Addresses, shards and owners cannot change,
	// and a revoked device stays revoked. Revoking a device removes its tokens.
	// Updating an engineer without IsRestricted removes their grants.
	// Updating a placement raises its epoch.
	Update fleet.Records
	// Remove deletes records; only their keys are read. Removing an engineer
	// revokes their devices and removes their tokens. Removing a spacecraft removes
	// its payloads, and removing a station takes it from its recorder. Removing a device revokes it, so only a SignIn can reuse its address.
	Remove fleet.Records
	// CancelsStreams marks the devices that the change revokes as compromised.
	CancelsStreams bool `cbor:",omitempty"`
	// RetainsGrants marks the tombstone in Add of each removed account as retired, and copies its grants there, for its saved traffic.
	RetainsGrants bool `cbor:",omitempty"`
	// RenewedTokenHash identifies a token that has been used.
	RenewedTokenHash string `cbor:",omitempty"`
	// PrunesTokens deletes the expired tokens of each customer that gets a token.
	PrunesTokens bool `cbor:",omitempty"`
	// UTCOffset, if set, replaces that of the registry.
	UTCOffset *time.Duration `cbor:",omitempty"`
	// RecordsUTCOffset adds the replaced one to fleet.Records.PastUTCOffsets.
	RecordsUTCOffset bool `cbor:",omitempty"`
	// SignIn, if set, replaces all other fields.
	SignIn *SignIn `cbor:",omitempty"`
	// Recovery, if set, replaces all other fields but Author.
	Recovery *RecoveryStep `cbor:",omitempty"`
}

// executeRegistryChange applies a proposed change, and adds it to the change log.
func (s *State) executeRegistryChange(change RegistryChange, now fleet.Time) (added fleet.Records, err error) {
	if change.Recovery != nil {
		return added, s.applyRecoveryStep(*change.Recovery, change.Author, now)
	}
	logged, previous := selectLoggedPart(change), s.view.Registry
	if change.SignIn != nil && change.SignIn.MayShareGroups {
		logged.SignIn = shareGroups(previous, *change.SignIn)
	}
	if logged != nil && s.view.Registry.Recovery.Suspension == fleet.SuspensionReplaying {
		return added, fmt.Errorf("%w: a restore is replaying earlier changes", ErrConflict)
	}
	if added, err = s.applyRegistryChange(change, now); err == nil && logged != nil {
		s.recordOmittedGroups(logged)
		s.logChange(logged, now, listOmittedMembers(previous, added.Grants)...)
	}
	return added, err
}

func (s *State) applyRegistryChange(change RegistryChange, now fleet.Time) (added fleet.Records, err error) {
	current, lastIDs := s.view.Registry, s.lastIDs
	if err := checkVersion("registry", cmp.Or(change.ExpectedVersion, current.Version), current.Version); err != nil {
		return added, err
	}
	var replaced []fleet.Device
	if change.SignIn != nil {
		if change, replaced, err = expandSignIn(current, change.SignIn, now); err != nil {
			return added, err
		}
	}
	change.Add, change.Update, change.Remove = cloneRecords(change.Add), cloneRecords(change.Update), cloneRecords(change.Remove)
	if err := cmp.Or(checkUpdates(current, change.Update), checkRemovals(s.view, change.Remove, current.ConvertToUTC(now)), completeRecords(current, &change.Add, &lastIDs)); err != nil {
		return added, err
	}
	if change.RenewedTokenHash != "" {
		change.Update.Tokens = append(change.Update.Tokens, listRenewedTokens(current, change.RenewedTokenHash, now)...)
	}
	cascadeChange(current, &change)
	cascadeGrants(current, &change)
	retainGrants(current, &change)
	change.Remove.Devices = replaced
	records, err := applyToTables(current.Records, &change)
	if err != nil {
		return added, err
	}
	records.Version++
	if change.RecordsUTCOffset {
		records.RecordUTCOffset(now)
	}
	records.UTCOffset = *cmp.Or(change.UTCOffset, &current.UTCOffset)
	retireNodeNames(current, &records, change.Remove)
	retirePayloads(current, &records, change.Remove.Payloads)
	countRevocations(current, &records, &change)
	pruneTombstones(&records, change.Add.Tombstones)
	if change.PrunesTokens {
		pruneTokens(current, &records, change.Add.Tokens, now)
	}
	next := recordNarrowing(current, restrictAccounts(current, current.DeriveRegistry(records), &change), &change)
	if err := validateRegistry(current, next); err != nil {
		return added, err
	}
	if change.Author != "" {
		if err := checkQuotas(next, &change.Add); err != nil {
			return added, err
		}
		s.auditRegistryChange(current, next, &change, now)
	}
	s.view.Registry, s.lastIDs = next, lastIDs
	for index := range change.Add.Tombstones {
		change.Add.Tombstones[index].RetainedGrants = nil // The recorded result would keep them after pruneRetainedGrants.
	}
	return change.Add, nil
}

func cloneRecords(r fleet.Records) fleet.Records {
	return fleet.Records{
		Gateways: slices.Clone(r.Gateways), Groups: slices.Clone(r.Groups), Stations: slices.Clone(r.Stations),
		Spacecraft: slices.Clone(r.Spacecraft), Payloads: slices.Clone(r.Payloads), Customers: slices.Clone(r.Customers),
		Engineers: slices.Clone(r.Engineers), Devices: slices.Clone(r.Devices), Tokens: slices.Clone(r.Tokens),
		Recorders: slices.Clone(r.Recorders), RetiredNames: slices.Clone(r.RetiredNames), Tombstones: slices.Clone(r.Tombstones),
		Grants: slices.Clone(r.Grants),
	}
}

// checkUpdates rejects a change of a field on which queued traffic depends.
func checkUpdates(current *fleet.Registry, update fleet.Records) error {
	if len(update.Grants) > 0 {
		return fmt.Errorf("%w: grant %s cannot change", ErrInvalid, update.Grants[0].ID)
	}
	for _, row := range update.Spacecraft {
		if old := current.GetSpacecraft(row.ID); old != nil && (old.Name != row.Name || old.Prefix != row.Prefix || old.Shard != row.Shard) {
			return fmt.Errorf("%w: the name, prefix and shard of spacecraft %q cannot change", ErrInvalid, old.Name)
		}
	}
	for _, row := range update.Payloads {
		if old := current.GetPayloadByName(row.Name); old != nil && *old != row {
			return fmt.Errorf("%w: the spacecraft, customer and address of payload %q cannot change", ErrInvalid, old.Name)
		}
	}
	for _, row := range update.Engineers {
		if old := current.GetEngineer(row.ID); old != nil && old.Customer != row.Customer {
			return fmt.Errorf("%w: the customer of engineer %q cannot change", ErrInvalid, old.Name)
		}
	}
	for _, row := range update.Devices {
		old := current.GetDevice(row.ID)
		if old != nil && (old.Engineer != row.Engineer || old.Address != row.Address || old.PublicKey != row.PublicKey || old.IsRevoked && !row.IsRevoked) {
			return fmt.Errorf("%w: the engineer, address, key and revocation of device %q cannot change", ErrInvalid, old.Name)
		}
	}
	return nil
}

func checkRemovals(view View, remove fleet.Records, now fleet.Time) error {
	if len(remove.Groups) > 0 {
		return fmt.Errorf("%w: group %d cannot be removed", ErrInvalid, remove.Groups[0].Group)
	}
	for _, row := range remove.Stations {
		if contacts := view.Plan.ListStationContacts(row.Name, now, plan.MaxTime); len(contacts) > 0 {
			return fmt.Errorf("%w: station %q has %d planned contacts; remove them from the plan first", ErrConflict, row.Name, len(contacts))
		}
	}
	for _, row := range remove.Spacecraft {
		if old := view.Registry.GetSpacecraft(row.ID); old != nil {
			if contacts := view.Plan.ListSpacecraftContacts(old.Name, now, plan.MaxTime); len(contacts) > 0 {
				return fmt.Errorf("%w: spacecraft %q has %d planned contacts; remove them from the plan first", ErrConflict, old.Name, len(contacts))
			}
		}
	}
	for _, row := range remove.Devices {
		if view.Registry.GetDevice(row.ID) == nil {
			return fmt.Errorf("%w: device %d", ErrNotFound, row.ID)
		}
	}
	return nil
}

// cascadeChange adds to change its effects on other records.
func cascadeChange(current *fleet.Registry, change *RegistryChange) {
	for index, row := range change.Update.Groups {
		if old := current.GetPlacement(row.Group); old != nil {
			change.Update.Groups[index].Epoch = max(row.Epoch, old.Epoch+1)
			change.Update.Groups[index].IsAdded = old.IsAdded
		}
	}
	for _, row := range change.Remove.Spacecraft {
		for _, payload := range current.ListSpacecraftPayloads(row.ID) {
			change.Remove.Payloads = append(change.Remove.Payloads, *payload)
		}
	}
	for _, row := range current.Recorders {
		remaining := slices.DeleteFunc(slices.Clone(row.Stations), func(name string) bool {
			return slices.ContainsFunc(change.Remove.Stations, func(removed fleet.Station) bool { return removed.Name == name })
		})
		if len(remaining) < len(row.Stations) {
			row.Stations = remaining
			change.Update.Recorders = append(change.Update.Recorders, row)
		}
	}
	isEngineerRemoved, isDeviceRevoked := map[fleet.EngineerID]bool{}, map[fleet.DeviceID]bool{}
	for _, row := range change.Remove.Engineers {
		isEngineerRemoved[row.ID] = true
	}
	for _, row := range change.Update.Devices {
		isDeviceRevoked[row.ID] = row.IsRevoked
	}
	for _, row := range change.Remove.Devices {
		isDeviceRevoked[row.ID] = true
	}
	if change.Remove.Devices = nil; len(isEngineerRemoved)+len(isDeviceRevoked) == 0 {
		return
	}
	for _, device := range current.Devices {
		if isEngineerRemoved[device.Engineer] || isDeviceRevoked[device.ID] {
			device.IsRevoked, isDeviceRevoked[device.ID] = true, true
			device.IsCompromised = device.IsCompromised || change.CancelsStreams
			change.Update.Devices = append(change.Update.Devices, device)
		}
	}
	for _, token := range current.Tokens {
		if isEngineerRemoved[token.Engineer] || isDeviceRevoked[token.Device] {
			change.Remove.Tokens = append(change.Remove.Tokens, token)
		}
	}
}

// retireNodeNames records the name of each removed gateway, station, recorder and spacecraft.
func retireNodeNames(current *fleet.Registry, records *fleet.Records, removed fleet.Records) {
	retireName := func(name string) {
		if !slices.Contains(records.RetiredNames, name) {
			records.RetiredNames = append(slices.Clip(records.RetiredNames), name)
		}
	}
	for _, row := range removed.Gateways {
		retireName(row.Name)
	}
	for _, row := range removed.Stations {
		retireName(row.Name)
	}
	for _, row := range removed.Recorders {
		retireName(row.Name)
	}
	for _, row := range removed.Spacecraft {
		retireName(current.GetSpacecraft(row.ID).Name)
	}
}

// retirePayloads records the address of each removed payload with its spacecraft, and the shard with its customer.
func retirePayloads(current *fleet.Registry, records *fleet.Records, removed []fleet.Payload) {
	for _, row := range removed {
		payload := current.GetPayloadByName(row.Name)
		if index := slices.IndexFunc(records.Spacecraft, func(other fleet.Spacecraft) bool { return other.ID == payload.Spacecraft }); index >= 0 {
			records.Spacecraft = slices.Clone(records.Spacecraft)
			records.Spacecraft[index].RetiredAddresses = append(slices.Clone(records.Spacecraft[index].RetiredAddresses), payload.Address)
		}
		shard := current.GetSpacecraft(payload.Spacecraft).Shard
		index := slices.IndexFunc(records.Customers, func(other fleet.Customer) bool { return other.ID == payload.Customer })
		if index >= 0 && !slices.Contains(records.Customers[index].FormerShards, shard) {
			records.Customers = slices.Clone(records.Customers)
			records.Customers[index].FormerShards = append(slices.Clone(records.Customers[index].FormerShards), shard)
		}
	}
}
