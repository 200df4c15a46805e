package connect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// cacheLifetime is how long a resolved name is reused, and how long a gap notice is not repeated.
const cacheLifetime = 10 * time.Second

// A gateway that has not heard its client for 15 minutes forgets the connection, and answers a probe with a RST.
// defaultKeepaliveInterval exceeds that of the gateway's own probes, so a healthy connection sends none.
const defaultKeepaliveInterval = 75 * time.Second

var errOutsideVPN = errors.New("the address is outside the VPN")

// DialContext opens a TCP connection through the tunnel. destination is
// TARGET:PORT, with a payload's address or name or a spacecraft's name.
// A session with a TUN interface has no DialContext.
func (s *Session) DialContext(ctx context.Context, network, destination string) (net.Conn, error) {
	if network != "tcp" && network != "tcp4" || s.host == nil {
		return nil, net.UnknownNetworkError(network)
	}
	return s.dialTunnel(ctx, destination, s.host.DialTCP)
}

// dialDestination opens a connection for a relay.
func (s *Session) dialDestination(ctx context.Context, destination string) (*remoteConnection, error) {
	remote, err := s.dialTunnel(ctx, destination, s.host.DialTCPWithManualACK)
	if err != nil {
		return nil, err
	}
	return newRemoteConnection(remote), nil
}

func (s *Session) dialTunnel(
	ctx context.Context, destination string, dial func(context.Context, netip.AddrPort) (*tunnel.TCPConn, error),
) (remote *tunnel.TCPConn, err error) {
	address, err := s.resolveDestination(ctx, destination)
	if err == nil {
		remote, err = dial(ctx, address)
	}
	if err != nil {
		err = fmt.Errorf("connect to %s: %w", destination, err)
		s.reportNotice("%v", err)
		return nil, err
	}
	remote.EnableKeepAlive(cmp.Or(s.keepaliveInterval, defaultKeepaliveInterval))
	if target, _, _ := net.SplitHostPort(destination); s.config.Notify != nil && storeBriefly(&s.reportedTargets, target, true) {
		go s.reportGap(target)
	}
	return remote, nil
}

func (s *Session) resolveDestination(ctx context.Context, destination string) (netip.AddrPort, error) {
	target, portText, _ := net.SplitHostPort(destination)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return netip.AddrPort{}, errors.New("expected TARGET:PORT with a port from 1 to 65535")
	}
	address, err := s.resolveTarget(ctx, target)
	return netip.AddrPortFrom(address, uint16(port)), err
}

func (s *Session) resolveTarget(ctx context.Context, target string) (netip.Addr, error) {
	if address, err := netip.ParseAddr(target); err == nil {
		if !slices.ContainsFunc(s.config.Profile.Prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
			return address, errOutsideVPN
		}
		return address, nil
	}
	if cached, isCached := s.resolvedTargets.Load(target); isCached {
		return cached.(netip.Addr), nil
	}
	payload, err := s.client.ResolveTarget(ctx, target)
	if err == nil {
		storeBriefly(&s.resolvedTargets, target, payload.Address)
	}
	return payload.Address, err
}

// storeBriefly keeps an entry for cacheLifetime, and reports whether key was new.
func storeBriefly(cache *sync.Map, key string, value any) bool {
	_, exists := cache.LoadOrStore(key, value)
	if !exists {
		time.AfterFunc(cacheLifetime, func() { cache.Delete(key) })
	}
	return !exists
}

func (s *Session) reportGap(target string) {
	passes, err := s.client.ListPasses(s.ctx, target, 1)
	if gap := display.FormatGap(target, passes); err == nil && gap != "" {
		s.reportNotice("%s", gap)
	}
}
