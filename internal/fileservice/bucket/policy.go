package bucket

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// reservedNetworks are unicast ranges that are not public, or that embed another address. netip classifies the rest.
var reservedNetworks = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host services
	netip.MustParsePrefix("::/3"), netip.MustParsePrefix("2001::/32"), netip.MustParsePrefix("2002::/16"), netip.MustParsePrefix("fec0::/10"),
}

// AddressPolicy decides where a gateway may connect for a customer.
type AddressPolicy struct {
	// AllowedNetworks are the operator's exceptions. They also permit plain HTTP.
	AllowedNetworks []netip.Prefix
	// ListLocalAddresses is net.InterfaceAddrs.
	ListLocalAddresses func() ([]net.Addr, error)
}

// CheckAddress accepts TLS to a public address outside the machine's own subnets, and anything in AllowedNetworks.
func (p AddressPolicy) CheckAddress(address netip.Addr, isTLS bool) error {
	address = address.Unmap().WithZone("")
	hasAddress := func(network netip.Prefix) bool { return network.Contains(address) }
	if slices.ContainsFunc(p.AllowedNetworks, hasAddress) {
		return nil
	}
	localAddresses, err := p.ListLocalAddresses()
	if err != nil {
		return err
	}
	isLocal := slices.ContainsFunc(localAddresses, func(local net.Addr) bool {
		subnet, isSubnet := local.(*net.IPNet)
		return isSubnet && subnet.Contains(address.AsSlice())
	})
	if !isTLS || isLocal || !address.IsGlobalUnicast() || address.IsPrivate() || slices.ContainsFunc(reservedNetworks, hasAddress) {
		return errors.New("the endpoint must be HTTPS at a public address, or in the gateways' bucket_networks")
	}
	return nil
}

// BuildDialControl returns a net.Dialer.Control. Its check follows name resolution, so a DNS record cannot change between the two.
func BuildDialControl(checkAddress func(address netip.Addr, isTLS bool) error, isTLS bool) func(network, address string, _ syscall.RawConn) error {
	return func(_, address string, _ syscall.RawConn) error {
		resolved, err := netip.ParseAddrPort(address)
		return cmp.Or(err, checkAddress(resolved.Addr(), isTLS))
	}
}
