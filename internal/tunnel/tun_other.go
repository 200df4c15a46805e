//go:build !linux

package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
)

// Configure fails: only on Linux does this package set addresses and routes.
func (t *TUN) Configure(address netip.Addr, routes []netip.Prefix) error {
	return fmt.Errorf("set address %s and routes %v on %s: %w", address, routes, runtime.GOOS, errors.ErrUnsupported)
}
