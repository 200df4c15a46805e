package statemachine

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (t *transaction) claimDevice(claim *custody.ClaimDevice) {
	owner := t.devices[claim.Device]
	t.result.PreviousOwner = owner
	isRepeat := owner.Gateway == claim.Gateway && owner.Epoch == claim.ExpectedEpoch+1
	// A partition can delay a claim until the device has moved on. An owner.HeardAt in the future proves nothing.
	isStale := claim.HeardAt != 0 && claim.HeardAt < owner.HeardAt && owner.HeardAt <= t.now && owner.Gateway != claim.Gateway
	if isStale || claim.ExpectedEpoch != 0 && claim.ExpectedEpoch != owner.Epoch && !isRepeat {
		t.result.Failure, t.result.Owner = custody.FailureFenced, owner
		return
	}
	for _, device := range claim.ReplacedDevices {
		delete(t.devices, device)
	}
	if owner.Gateway != claim.Gateway {
		owner.Epoch++
	}
	owner.Device, owner.Gateway = claim.Device, claim.Gateway
	if claim.HeardAt != 0 {
		owner.HeardAt = claim.HeardAt
	}
	if claim.Endpoint.IsValid() {
		owner.Endpoint, owner.IsFloating = claim.Endpoint, claim.IsFloating
	}
	t.devices[claim.Device], t.result.Owner = owner, owner
}

// GetDeviceOwner returns a device's owner, or the zero value.
func (m *Machine) GetDeviceOwner(device fleet.DeviceID) custody.DeviceOwner { return m.devices[device] }

// SelectDevices returns the devices that have an owner and match, in order.
func (m *Machine) SelectDevices(isMatch func(fleet.DeviceID) bool) (devices []fleet.DeviceID) {
	for device := range m.devices {
		if isMatch(device) {
			devices = append(devices, device)
		}
	}
	slices.Sort(devices)
	return devices
}

// ListDevices returns the devices that a gateway owns, in order.
func (m *Machine) ListDevices(gateway string) []custody.DeviceOwner {
	var owners []custody.DeviceOwner
	for _, owner := range m.devices {
		if owner.Gateway == gateway {
			owners = append(owners, owner)
		}
	}
	slices.SortFunc(owners, func(a, b custody.DeviceOwner) int { return cmp.Compare(a.Device, b.Device) })
	return owners
}
