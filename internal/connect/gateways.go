package connect

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const gatewayCheckInterval, successorCheckTimeout = 300 * time.Millisecond, 300 * time.Millisecond

func (s *Session) openWireGuard(profile *api.Profile) (*tunnel.Client, error) {
	if profile.DevicePrivateKey == "" || !profile.DeviceAddress.Is4() || len(profile.Prefixes) == 0 {
		return nil, errors.New("the profile lacks device_private_key, device_address or prefixes; use an engineer's profile")
	}
	notices := rate.Sometimes{Interval: time.Minute}
	config := tunnel.ClientConfig{SelectNextEndpoint: func(unresponsive netip.AddrPort) netip.AddrPort {
		if unresponsive.IsValid() {
			notices.Do(func() { s.reportNotice("UDP %s does not answer a WireGuard handshake", unresponsive) })
			s.observeUnansweredHandshake()
		}
		return selectNextEndpoint(profile.DeviceAddress, s.client.GetGateways(), unresponsive)
	}}
	if err := config.PrivateKey.UnmarshalText([]byte(profile.DevicePrivateKey)); err != nil {
		return nil, fmt.Errorf("device_private_key: %w", err)
	}
	s.publicKey = pki.DerivePublicKey(config.PrivateKey)
	if err := config.ServerPublicKey.UnmarshalText([]byte(profile.GatewayPublicKey)); err != nil {
		return nil, fmt.Errorf("gateway_public_key: %w", err)
	}
	for index, gateway := range profile.Gateways {
		if _, _, err := net.SplitHostPort(gateway.WireGuardEndpoint); err != nil {
			return nil, fmt.Errorf("gateways[%d].wireguard_endpoint: %w", index, err)
		}
	}
	return tunnel.NewClient(config)
}

// resolveEndpoints returns the gateway's addresses to which this machine has a route, IPv4 first.
func resolveEndpoints(gateway api.ProfileGateway) (endpoints []netip.AddrPort) {
	host, port, _ := net.SplitHostPort(gateway.WireGuardEndpoint)
	addresses, _ := net.DefaultResolver.LookupHost(context.Background(), host) // An error leaves none.
	for _, address := range addresses {
		// Connecting a UDP socket looks the route up, and sends nothing.
		if socket, err := net.Dial("udp", net.JoinHostPort(address, port)); err == nil {
			endpoint := socket.RemoteAddr().(*net.UDPAddr).AddrPort()
			endpoints = append(endpoints, netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port()))
			_ = socket.Close()
		}
	}
	slices.SortStableFunc(endpoints, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return endpoints
}

// selectNextEndpoint rotates through the distinct endpoints. A gateway's UDP port can be unreachable although its API is healthy.
func selectNextEndpoint(device netip.Addr, gateways []api.ProfileGateway, unresponsive netip.AddrPort) netip.AddrPort {
	var endpoints []netip.AddrPort
	names := listGatewayNames(gateways)
	for _, name := range handover.SortGateways(device, names) {
		resolved := resolveEndpoints(gateways[slices.Index(names, name)])
		slices.SortFunc(resolved, netip.AddrPort.Compare) // DNS may rotate them.
		endpoints = append(endpoints, slices.DeleteFunc(resolved, func(endpoint netip.AddrPort) bool { return slices.Contains(endpoints, endpoint) })...)
	}
	if len(endpoints) == 0 {
		return unresponsive
	}
	return endpoints[(slices.Index(endpoints, unresponsive)+1)%len(endpoints)]
}

func listGatewayNames(gateways []api.ProfileGateway) (names []string) {
	for _, gateway := range gateways {
		names = append(names, gateway.Name)
	}
	return names
}

// gatewayFollower keeps the tunnel on the gateway that the API client's health probes select.
type gatewayFollower struct {
	*Session
	// index is the tunnel's gateway in GetGateways, or -1 if a handshake is due.
	index         int
	endpoint      netip.AddrPort
	isUnreachable bool
}

func (s *Session) followGateways() {
	keys := keyFollower{Session: s, publicKey: s.config.Profile.GatewayPublicKey}
	for follower := (gatewayFollower{Session: s, index: -1}); s.ctx.Err() == nil; time.Sleep(gatewayCheckInterval) {
		follower.checkGateway()
		follower.reconnectAfterRestore()
		if follower.index >= 0 {
			s.wireGuard.CheckSilentPath(s.config.Profile.DeviceAddress)
		}
		keys.checkKey(follower.index, follower.endpoint)
	}
}

func (f *gatewayFollower) checkGateway() {
	selected, err := f.client.SelectGateway(f.ctx)
	gateways := f.client.GetGateways()
	if current := f.wireGuard.GetEndpoint(); current != f.endpoint {
		// Another gateway took the device over, or selectNextEndpoint chose it. Moving on would rebuild every connection again.
		f.endpoint = current
		if index := slices.IndexFunc(gateways, func(gateway api.ProfileGateway) bool { return slices.Contains(resolveEndpoints(gateway), current) }); index >= 0 {
			f.index, f.isUnreachable = index, false
			f.client.PreferGateway(index)
			f.reportNotice("%s took the tunnel over", gateways[index].Name)
			return
		}
	}
	switch {
	case err != nil && !f.isUnreachable:
		f.index, f.isUnreachable = -1, true
		f.reportNotice("no gateway is reachable; connections stay open")
	case err != nil || selected == f.index:
	case f.isUnreachable && f.client.CheckGateway(f.ctx, selected) != nil:
		// A restarted gateway cannot take the device before it has quorum.
	case f.index >= 0 && f.isOnlySlow():
	default:
		selected = f.preferSuccessor(gateways, selected)
		// A takeover during the probes is noticed by the next check.
		if endpoints := resolveEndpoints(gateways[selected]); len(endpoints) > 0 && f.wireGuard.GetEndpoint() == f.endpoint {
			endpoint := endpoints[0]
			f.index, f.endpoint, f.isUnreachable = selected, endpoint, false
			f.wireGuard.SetEndpoint(endpoint)
			f.reportNotice("using %s at %s", gateways[selected].Name, endpoint)
		}
	}
}

// preferSuccessor returns the gateway that will adopt the device from the tunnel's gateway, if that is healthy, and otherwise selected.
func (f *gatewayFollower) preferSuccessor(gateways []api.ProfileGateway, selected int) int {
	if f.index < 0 {
		return selected
	}
	ctx, cancel := context.WithTimeout(f.ctx, successorCheckTimeout)
	defer cancel()
	names := listGatewayNames(gateways)
	successor := slices.Index(names, handover.SelectSuccessor(f.config.Profile.DeviceAddress, names[f.index], names))
	if successor == selected || f.client.CheckGateway(ctx, successor) != nil {
		return selected
	}
	f.client.PreferGateway(successor)
	return successor
}

// reconnectAfterRestore replaces a session that a restore has ended. Restored gateways know neither the session nor
// the device's endpoint, so only the device can start the handshake, and the health probes can miss the outage.
func (f *gatewayFollower) reconnectAfterRestore() {
	if f.hasRestoreEvent.Swap(false) && f.endpoint.IsValid() && !f.wireGuard.ProbeGateway(f.config.Profile.DeviceAddress) {
		f.wireGuard.SetEndpoint(f.wireGuard.GetEndpoint())
	}
}

// isOnlySlow reports whether the tunnel's gateway answers pings, and does not say that it is unhealthy.
func (f *gatewayFollower) isOnlySlow() bool {
	results, index := make(chan bool, 2), f.index
	go func() { results <- !f.client.IsGatewayFailing(f.ctx, index) }()
	go func() { results <- f.wireGuard.ProbeGateway(f.config.Profile.DeviceAddress) }()
	isPassed := <-results
	return isPassed && <-results
}
