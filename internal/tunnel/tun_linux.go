package tunnel

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.zx2c4.com/wireguard/tun"
)

func findTUNLink(device tun.Device) (netlink.Link, error) {
	name, err := device.Name()
	if err != nil {
		return nil, fmt.Errorf("get the TUN interface's name: %w", err)
	}
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("find interface %q: %w", name, err)
	}
	return link, nil
}

func configureTUN(device tun.Device, address netip.Addr, routes []netip.Prefix) error {
	link, err := findTUNLink(device)
	if err != nil {
		return err
	}
	if err := netlink.AddrReplace(link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}); err != nil {
		return fmt.Errorf("set address %s on %q: %w", address, link.Attrs().Name, err)
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return fmt.Errorf("bring up %q: %w", link.Attrs().Name, err)
	}
	return installRoutes(link, routes, netlink.RouteReplace)
}

// addMissingTUNRoutes keeps an existing route to the same network, even through another interface.
func addMissingTUNRoutes(device tun.Device, routes []netip.Prefix) error {
	link, err := findTUNLink(device)
	if err != nil {
		return err
	}
	return installRoutes(link, routes, netlink.RouteAdd)
}

func installRoutes(link netlink.Link, routes []netip.Prefix, installRoute func(*netlink.Route) error) error {
	for _, route := range routes {
		network := &net.IPNet{IP: route.Masked().Addr().AsSlice(), Mask: net.CIDRMask(route.Bits(), route.Addr().BitLen())}
		if err := installRoute(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: network, Scope: netlink.SCOPE_LINK}); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("route %s through %q: %w", route, link.Attrs().Name, err)
		}
	}
	return nil
}
