package shard

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// registryView answers questions from the current registry. It is safe for concurrent use.
type registryView struct{ getRegistry func() *fleet.Registry }

// findShard returns a spacecraft's shard, or 0 if the spacecraft is unknown.
func (v registryView) findShard(id fleet.SpacecraftID) fleet.GroupID {
	if spacecraft := v.getRegistry().GetSpacecraft(id); spacecraft != nil {
		return spacecraft.Shard
	}
	return v.getRegistry().GetTombstone(fleet.TombstoneKey{Spacecraft: id}).Shard
}

// findDeviceShard returns the shard that records a device's owner.
func (v registryView) findDeviceShard(device fleet.DeviceID) fleet.GroupID {
	return fleet.GroupID(int(device)%max(v.getRegistry().CountOriginalShards(), 1) + 1)
}

// listShards returns the shard of spacecraft unless that is 0, else the shards
// of customer's spacecraft unless that is 0, else all shards.
func (v registryView) listShards(customer fleet.CustomerID, spacecraft fleet.SpacecraftID) []fleet.GroupID {
	var shards []fleet.GroupID
	switch registry := v.getRegistry(); {
	case spacecraft != 0:
		shards = append(shards, v.findShard(spacecraft))
	case customer != 0:
		if record := registry.GetCustomer(customer); record != nil {
			shards = append(shards, record.FormerShards...)
		}
		for _, payload := range registry.ListCustomerPayloads(customer) {
			shards = append(shards, v.findShard(payload.Spacecraft))
		}
	default:
		for index := range registry.CountShards() {
			shards = append(shards, fleet.GroupID(index+1))
		}
	}
	slices.Sort(shards)
	return slices.DeleteFunc(slices.Compact(shards), func(shard fleet.GroupID) bool { return shard == 0 })
}

// findDeviceCustomer returns 0 for an unknown device.
func (v registryView) findDeviceCustomer(device fleet.DeviceID) (customer fleet.CustomerID) {
	registry := v.getRegistry()
	if record := registry.GetDevice(device); record != nil && registry.GetEngineer(record.Engineer) != nil {
		customer = registry.GetEngineer(record.Engineer).Customer
	}
	return customer
}

// isRevoked repeats on the leader the check of the device's gateway, which may have missed a revocation.
func (v registryView) isRevoked(deviceAddress netip.AddrPort) bool {
	device := v.getRegistry().GetDeviceByAddress(deviceAddress.Addr())
	return device != nil && device.IsRevoked
}

func (v registryView) isCompromised(id fleet.DeviceID) bool {
	device := v.getRegistry().GetDevice(id)
	return device != nil && device.IsCompromised
}

func (v registryView) hasOtherOwner(payloadAddress netip.Addr, customer fleet.CustomerID) bool {
	payload := v.getRegistry().GetPayloadByAddress(payloadAddress)
	return payload != nil && payload.Customer != customer
}
