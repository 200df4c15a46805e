package fleet

import (
	"net/netip"
	"testing"
)

func TestOnlyUpdateSourceReachesBuiltInPayload(t *testing.T) {
	prefix, payload, device, operatorDevice := netip.MustParsePrefix("10.128.1.0/24"), netip.MustParseAddr("10.128.1.2"), netip.MustParseAddr("10.144.0.2"), netip.MustParseAddr("10.144.0.3")
	registry := NewRegistry(Records{
		Spacecraft: []Spacecraft{{ID: 1, Prefix: prefix}}, Customers: []Customer{{ID: 1}}, Payloads: []Payload{{Spacecraft: 1, Customer: 1, Address: payload}},
		Engineers: []Engineer{{ID: 1, Name: "engineer", Customer: 1}, {ID: 2, Name: "operator", Role: AccessOperator}},
		Devices:   []Device{{ID: 1, Engineer: 1, Address: device}, {ID: 2, Engineer: 2, Address: operatorDevice, PublicKey: Key{1}}},
	})
	for _, source := range []netip.Addr{device, operatorDevice, InboxAddress, payload, UpdateSourceAddress} {
		if _, isAllowed := registry.AuthorizeFlow(source, GetUpdateAddress(prefix)); isAllowed != (source == UpdateSourceAddress) {
			t.Errorf("the flow from %s to the built-in payload has isAllowed %t", source, isAllowed)
		}
	}
	if _, isAllowed := registry.AuthorizeFlow(UpdateSourceAddress, payload); isAllowed {
		t.Error("the update source reaches a customer's payload")
	}
}
