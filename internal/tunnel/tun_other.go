//go:build !linux

package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"

	"golang.zx2c4.com/wireguard/tun"
)

// configureTUN fails: only on Linux does this package set addresses and routes.
func configureTUN(_ tun.Device, address netip.Addr, routes []netip.Prefix) error {
	return fmt.Errorf("set address %s and routes %v on %s: %w", address, routes, runtime.GOOS, errors.ErrUnsupported)
}

func isUnrouted(string) bool { return false }
