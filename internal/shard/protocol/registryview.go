package protocol

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// RegistryView answers questions from the current registry. It is safe for concurrent use.
type RegistryView struct{ GetRegistry func() *fleet.Registry }

// FindShard returns a spacecraft's shard, or 0 if the spacecraft is unknown.
func (v RegistryView) FindShard(id fleet.SpacecraftID) fleet.GroupID {
	if spacecraft := v.GetRegistry().GetSpacecraft(id); spacecraft != nil {
		return spacecraft.Shard
	}
	return v.GetRegistry().GetTombstone(fleet.TombstoneKey{Spacecraft: id}).Shard
}

// FindDeviceShard returns the shard that records a device's owner.
func (v RegistryView) FindDeviceShard(device fleet.DeviceID) fleet.GroupID {
	return fleet.GroupID(int(device)%max(v.GetRegistry().CountOriginalShards(), 1) + 1)
}

// ListShards returns the shard of spacecraft unless that is 0, else the shards
// of customer's spacecraft unless that is 0, else all shards. recordtable.NoSpacecraft stands for the customer's blob store.
func (v RegistryView) ListShards(customer fleet.CustomerID, spacecraft fleet.SpacecraftID) []fleet.GroupID {
	var shards []fleet.GroupID
	switch registry := v.GetRegistry(); {
	case spacecraft == recordtable.NoSpacecraft && customer != 0:
		shards = append(shards, v.FindBlobShard(customer))
	case spacecraft != 0 && spacecraft != recordtable.NoSpacecraft:
		shards = append(shards, v.FindShard(spacecraft))
	case customer != 0 && customer != fleet.OperatorCustomer:
		if record := registry.GetCustomer(customer); record != nil {
			shards = append(shards, record.FormerShards...)
		}
		for _, payload := range registry.ListCustomerPayloads(customer) {
			shards = append(shards, v.FindShard(payload.Spacecraft))
		}
	default:
		for index := range registry.CountShards() {
			shards = append(shards, fleet.GroupID(index+1))
		}
	}
	slices.Sort(shards)
	return slices.DeleteFunc(slices.Compact(shards), func(shard fleet.GroupID) bool { return shard == 0 })
}

// FindDeviceCustomer returns 0 for an unknown device.
func (v RegistryView) FindDeviceCustomer(device fleet.DeviceID) (customer fleet.CustomerID) {
	registry := v.GetRegistry()
	if record := registry.GetDevice(device); record != nil && registry.GetEngineer(record.Engineer) != nil {
		customer = registry.GetEngineer(record.Engineer).Customer
	}
	return customer
}

// IsDatagramRevoked reports whether a saved datagram must be discarded.
func (v RegistryView) IsDatagramRevoked(datagram *custody.Datagram) bool {
	return !v.GetRegistry().AllowsTraffic(fleet.TrafficSaved, datagram.Device, datagram.DeviceAddress.Addr())
}

func (v RegistryView) HasOtherOwner(payloadAddress netip.Addr, customer fleet.CustomerID) bool {
	payload := v.GetRegistry().GetPayloadByAddress(payloadAddress)
	return payload != nil && payload.Customer != customer
}

// IsStreamRevoked repeats on the leader the check of the device's gateway, for an open or a write. A job was saved with its record.
func (v RegistryView) IsStreamRevoked(device fleet.DeviceID, spec *custody.Spec, key string) bool {
	kind := fleet.TrafficLive
	if custody.IsJobKey(key) {
		kind = fleet.TrafficSaved
	}
	return !v.GetRegistry().AllowsTraffic(kind, device, spec.DeviceAddress.Addr())
}

// HasCompromisedDevice reports whether a device that has opened, written to or retried stream is revoked, and not only retired.
func (v RegistryView) HasCompromisedDevice(stream *custody.Stream) bool {
	registry := v.GetRegistry()
	isCompromised := func(id fleet.DeviceID) bool {
		return !registry.AllowsTraffic(fleet.TrafficSaved, id, stream.Spec.DeviceAddress.Addr())
	}
	return isCompromised(stream.Device) || slices.ContainsFunc(stream.OtherDevices, isCompromised)
}

// IsWriterRevoked reads a writer of 0 as the stream's own device.
func (v RegistryView) IsWriterRevoked(stream *custody.Stream, writer fleet.DeviceID) bool {
	if writer == 0 {
		return v.IsStreamRevoked(stream.Device, &stream.Spec, stream.Key)
	}
	return v.IsStreamRevoked(writer, &stream.Spec, "")
}
