package fleet

import "net/netip"

// This file decides what the end of a device's access does to its traffic. Package grant decides what its account may reach.
//
//	The device is                                                 TrafficLive  TrafficSaved
//	active, or later than this registry                           yes          yes
//	retired, expired, replaced, or removed with a retired account no           yes
//	revoked, by itself or with its account                        no           no

// TrafficKind says whether traffic needs its device to be present.
type TrafficKind uint8

const (
	// TrafficLive is a new stream, byte or datagram of the device, an open connection, or a payload's stream that the device has yet to accept.
	TrafficLive TrafficKind = iota
	// TrafficSaved is a byte or datagram that the gateways have confirmed, or any attempt of an accepted job.
	TrafficSaved
)

// AllowsTraffic reports whether traffic of device id may continue. address is the traffic's device address.
// It is true for a device that is later than the registry, because a gateway with a later one has admitted the traffic.
func (r *Registry) AllowsTraffic(kind TrafficKind, id DeviceID, address netip.Addr) bool {
	if id == 0 {
		return true
	}
	device := r.GetDevice(id)
	switch {
	case device == nil && !r.IsDeviceReplaced(id), device != nil && !device.IsRevoked:
		return true
	case kind == TrafficLive, device != nil && device.IsCompromised:
		return false
	case device == nil: // An address stays within one account, so its holder stands for a replaced device.
		if device = r.GetDeviceByAddress(address); device == nil {
			return true
		} else if device.IsCompromised && r.GetEngineer(device.Engineer) == nil && !r.GetTombstone(TombstoneKey{Engineer: device.Engineer}).IsRetired {
			return false
		}
	}
	return !r.HasDeviceTombstone(id, 0) && !r.HasDeviceTombstone(id, r.FindAccountCustomer(device.Engineer))
}

// HasDeviceTombstone reports whether an administrator of customer, or for 0 an operator, has revoked a device after the removal of its record or account.
func (r *Registry) HasDeviceTombstone(id DeviceID, customer CustomerID) bool {
	return r.tombstoneByKey.getRow(TombstoneKey{Device: id, DeviceCustomer: customer}) != nil
}

// FindAccountCustomer also covers a removed account. It returns 0 for an operator, or an unknown id.
func (r *Registry) FindAccountCustomer(id EngineerID) CustomerID {
	if account := r.GetEngineer(id); account != nil {
		return account.Customer
	}
	return r.GetTombstone(TombstoneKey{Engineer: id}).Customer
}

// IsDeviceReplaced reports whether a sign-in has deleted the device. It is false for a device that is later than the registry.
func (r *Registry) IsDeviceReplaced(id DeviceID) bool {
	return id != 0 && len(r.Devices) > 0 && id < r.Devices[len(r.Devices)-1].ID && r.GetDevice(id) == nil
}

// findSender returns the device that saved traffic from address, or nil. An id of 0 selects the address's present holder.
func (r *Registry) findSender(id DeviceID, address netip.Addr) *Device {
	if id != 0 && !r.IsDeviceReplaced(id) {
		return r.GetDevice(id)
	}
	holder := r.GetDeviceByAddress(address)
	if id == 0 || holder == nil {
		return holder
	}
	return &Device{ID: id, Engineer: holder.Engineer, Address: address, IsRevoked: true}
}

// DeviceRevision is equal in two registries only if no device has lost access between them.
type DeviceRevision struct{ identity *byte }

// GetDeviceRevision lets a caller skip the check of all its streams after other changes.
func (r *Registry) GetDeviceRevision() DeviceRevision { return r.deviceRevision }

func (r *Registry) updateDeviceRevision(previous *Registry) {
	hasChanged := len(previous.Devices) == 0 && len(r.Devices) > 0 || !IsSameSlice(previous.Tombstones, r.Tombstones)
	hasSameAccess := func(a, b *Device) bool { return a.IsRevoked == b.IsRevoked && a.IsCompromised == b.IsCompromised }
	VisitChangedRows(previous.Devices, r.Devices, func(row *Device) DeviceID { return row.ID }, hasSameAccess, func(old, next *Device) {
		hasChanged = hasChanged || next != nil && next.IsRevoked || next == nil && !old.IsRevoked
	})
	if hasChanged {
		r.deviceRevision = DeviceRevision{new(byte)}
	}
}
