package shard

import (
	"net/netip"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ResumptionKeyPrefix starts the key of a stream with which the gateways send again what a device has saved.
// Such a stream is allowed after the device's retirement. No key of a client or of the edge has this prefix.
const ResumptionKeyPrefix = custody.ResumptionKeyPrefix

// authorizeStream is authorizeTraffic for a stream with key, or for a datagram if key is empty.
func (h *Host) authorizeStream(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort, key string) (fleet.Flow, uint16, bool) {
	if !strings.HasPrefix(key, ResumptionKeyPrefix) {
		return h.authorizeTraffic(registry, deviceAddress, payloadAddress)
	}
	flow, isAllowed := registry.AuthorizeSavedFlow(deviceAddress.Addr(), payloadAddress.Addr())
	return flow, payloadAddress.Port(), isAllowed
}

// isStreamRevoked is isRevoked for a stream with key.
func (v registryView) isStreamRevoked(deviceAddress netip.AddrPort, device fleet.DeviceID, key string) bool {
	return v.isRevoked(deviceAddress) && (!strings.HasPrefix(key, ResumptionKeyPrefix) || v.isCompromised(device))
}
