package fleet

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
)

// DNSAddress is the name server inside the tunnel. Its block is never allocated to a spacecraft.
var DNSAddress = netip.AddrFrom4([4]byte{10, 128, 0, 1})

// DNSSuffix follows the name of a payload or spacecraft in its DNS name.
const DNSSuffix = ".passvpn.internal"

// ResolveName returns the payload that a device means by name: a payload of its
// customer, or that customer's only payload on a spacecraft. Otherwise it returns nil.
func (r *Registry) ResolveName(deviceAddress netip.Addr, name string) *Payload {
	isForbidden := func(payload *Payload) bool {
		_, isAllowed := r.AuthorizeFlow(deviceAddress, payload.Address)
		return !isAllowed
	}
	if payload := cmp.Or(r.GetPayloadByName(name), r.GetPayloadByName(strings.ToLower(name))); payload != nil && !isForbidden(payload) {
		return payload
	}
	if spacecraft := cmp.Or(r.GetSpacecraftByName(name), r.GetSpacecraftByName(strings.ToLower(name))); spacecraft != nil {
		if payloads := slices.DeleteFunc(slices.Clone(r.ListSpacecraftPayloads(spacecraft.ID)), isForbidden); len(payloads) == 1 {
			return payloads[0]
		}
	}
	return nil
}
