package tunnel

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

func configureTUN(device tun.Device, address netip.Addr, routes []netip.Prefix) error {
	name, err := device.Name()
	if err != nil {
		return fmt.Errorf("get the TUN interface's name: %w", err)
	}
	link, err := netlink.LinkByName(name)
	if err != nil {
		return fmt.Errorf("find interface %q: %w", name, err)
	}
	if err := netlink.AddrReplace(link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}); err != nil {
		return fmt.Errorf("set address %s on %q: %w", address, name, err)
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return fmt.Errorf("bring up %q: %w", name, err)
	}
	for _, route := range routes {
		network := &net.IPNet{IP: route.Masked().Addr().AsSlice(), Mask: net.CIDRMask(route.Bits(), route.Addr().BitLen())}
		if err := netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: network, Scope: netlink.SCOPE_LINK}); err != nil {
			return fmt.Errorf("route %s through %q: %w", route, name, err)
		}
	}
	return nil
}

// isUnrouted reports whether the interface exists, and has no route in any table.
func isUnrouted(name string) bool {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return false
	}
	routes, listErr := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{LinkIndex: link.Attrs().Index, Type: unix.RTN_UNICAST},
		netlink.RT_FILTER_OIF|netlink.RT_FILTER_TYPE|netlink.RT_FILTER_TABLE)
	_, err = netlink.LinkByIndex(link.Attrs().Index) // A deletion removes the routes first.
	return len(routes) == 0 && listErr == nil && err == nil
}
