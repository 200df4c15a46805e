package runner

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// gatewayCheckInterval is that of `passvpn connect`.
	gatewayCheckInterval = 300 * time.Millisecond
	// tunnelLinger lets a client acknowledge a retransmitted FIN.
	tunnelLinger = 10 * time.Second
	// sharedSocketCount sockets, each with one reader, serve all engineers that have a source address of their own.
	sharedSocketCount = 256
)

type startHostFunc func(device tunnel.Device, address netip.Addr) (*tunnel.Host, error)

// tunnelPool opens an engineer's tunnel while a row needs it, and moves tunnels off failed gateways.
type tunnelPool struct {
	cluster    *cluster.Cluster
	startHost  startHostFunc
	gateways   []*gatewayMonitor
	byEngineer map[string]*engineerTunnel
	// sourceRange holds local addresses from which the gateways are reachable. Without one, sockets is empty.
	sourceRange netip.Prefix
	sockets     []*tunnel.SharedSocket
	isClosed    atomic.Bool
}

// gatewayMonitor makes the health probes of `passvpn connect` once for all clients of a gateway.
type gatewayMonitor struct {
	name        string
	client      *client.Client
	endpoint    netip.AddrPort
	isUnhealthy atomic.Bool
	// hasFailed says that the gateway is unhealthy, and not just slow. It belongs to checkGateway.
	hasFailed bool
}

type engineerTunnel struct {
	index   int
	address netip.Addr
	// device is nil while the tunnel is closed. The packet path reads it, and must not wait for mutex.
	device atomic.Pointer[tunnel.LightClient]

	mutex     sync.Mutex
	userCount int
	linger    *time.Timer
	// host is nil while the tunnel is closed.
	host *tunnel.Host
}

func newTunnelPool(target *cluster.Cluster, network *ground.Network, startHost startHostFunc) (*tunnelPool, error) {
	pool := &tunnelPool{cluster: target, startHost: startHost, byEngineer: map[string]*engineerTunnel{}}
	profile := target.BuildProfile(cluster.Operator)
	for _, gateway := range profile.Gateways {
		prober, clientErr := client.New(profile)
		resolved, endpointErr := net.ResolveUDPAddr("udp4", gateway.WireGuardEndpoint)
		if err := errors.Join(clientErr, endpointErr); err != nil {
			return nil, err
		}
		endpoint := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port))
		pool.gateways = append(pool.gateways, &gatewayMonitor{name: gateway.Name, client: prober, endpoint: endpoint})
	}
	for index, engineer := range target.GetRegistry().Engineers {
		pool.byEngineer[engineer.Name] = &engineerTunnel{index: index}
	}
	if network != nil {
		pool.sourceRange = network.GetEngineerRange()
	} else if pool.gateways[0].endpoint.Addr().IsLoopback() {
		pool.sourceRange = netip.MustParsePrefix("127.0.0.0/8")
	}
	for pool.sourceRange.IsValid() && len(pool.sockets) < min(sharedSocketCount, len(pool.byEngineer)) {
		socket, err := tunnel.NewSharedSocket()
		if err != nil {
			pool.closeTunnels()
			return nil, err
		}
		pool.sockets = append(pool.sockets, socket)
	}
	return pool, nil
}

// acquireHost returns the engineer's IP stack, which stays connected at least until free is called.
func (p *tunnelPool) acquireHost(engineer string) (host *tunnel.Host, free func(), err error) {
	t := p.byEngineer[engineer]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.isClosed.Load() {
		return nil, nil, net.ErrClosed
	}
	if t.host == nil {
		if err := p.openTunnel(t, engineer); err != nil {
			return nil, nil, err
		}
	}
	if t.userCount++; t.linger != nil {
		t.linger.Stop()
	}
	return t.host, t.freeHost, nil
}

func (p *tunnelPool) openTunnel(t *engineerTunnel, engineer string) error {
	profile := p.cluster.BuildProfile(engineer)
	if !t.address.IsValid() {
		t.address = profile.DeviceAddress
	}
	// A gateway under load limits handshakes by source address, so each engineer has its own where it can.
	source, newClient := netip.IPv4Unspecified(), tunnel.NewLightClient
	if len(p.sockets) > 0 {
		newClient = p.sockets[t.index%len(p.sockets)].AddClient
		base := p.sourceRange.Addr().As4()
		source = netip.AddrFrom4([4]byte{base[0], base[1] + byte(1+t.index>>16), byte(t.index >> 8), byte(t.index)})
	}
	config := tunnel.ClientConfig{ListenAddress: netip.AddrPortFrom(source, 0), Endpoint: p.selectEndpoint(t, p.gateways[t.index%len(p.gateways)])}
	config.SelectNextEndpoint = func(unresponsive netip.AddrPort) netip.AddrPort {
		return selectSuccessor(t, p.gateways[max(p.findGatewayIndex(unresponsive), 0)], p.gateways).endpoint
	}
	err := errors.Join(config.PrivateKey.UnmarshalText([]byte(profile.DevicePrivateKey)), config.ServerPublicKey.UnmarshalText([]byte(profile.GatewayPublicKey)))
	if err != nil {
		return err
	}
	device, err := newClient(config)
	if err != nil {
		return err
	}
	t.device.Store(device)
	if t.host, err = p.startHost(device, profile.DeviceAddress); err != nil {
		return errors.Join(err, device.Close())
	}
	device.SetEndpoint(config.Endpoint)
	return nil
}

func (t *engineerTunnel) freeHost() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.userCount--; t.userCount == 0 {
		t.linger = time.AfterFunc(tunnelLinger, func() { t.closeHost(false) })
	}
}

func (t *engineerTunnel) closeHost(isForced bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.host != nil && (isForced || t.userCount == 0) {
		_ = t.host.Close() // Closing a UDP socket loses nothing.
		t.host = nil
		t.device.Store(nil)
	}
}

// closeTunnels closes every tunnel, without notifying the gateways.
func (p *tunnelPool) closeTunnels() {
	p.isClosed.Store(true)
	for _, t := range p.byEngineer {
		t.closeHost(true)
	}
	for _, socket := range p.sockets {
		_ = socket.Close() // Closing a UDP socket loses nothing.
	}
}

// selectEndpoint spreads the clients of an unhealthy gateway over the healthy ones, if there are any.
func (p *tunnelPool) selectEndpoint(t *engineerTunnel, preferred *gatewayMonitor) netip.AddrPort {
	if !preferred.isUnhealthy.Load() {
		return preferred.endpoint
	}
	healthy := slices.DeleteFunc(slices.Clone(p.gateways), func(gateway *gatewayMonitor) bool { return gateway.isUnhealthy.Load() })
	return selectSuccessor(t, preferred, healthy).endpoint
}

// selectSuccessor chooses as `passvpn connect` does. It returns failed if there is no other candidate.
func selectSuccessor(t *engineerTunnel, failed *gatewayMonitor, candidates []*gatewayMonitor) *gatewayMonitor {
	var names []string
	for _, gateway := range candidates {
		names = append(names, gateway.name)
	}
	if index := slices.Index(names, handover.SelectSuccessor(t.address, failed.name, names)); index >= 0 {
		return candidates[index]
	}
	return failed
}

func (p *tunnelPool) findGatewayIndex(endpoint netip.AddrPort) int {
	return slices.IndexFunc(p.gateways, func(gateway *gatewayMonitor) bool { return gateway.endpoint == endpoint })
}

// findGateway returns the name of the gateway that the engineer's tunnel uses, or "" if it is closed.
func (p *tunnelPool) findGateway(engineer string) string {
	if device := p.byEngineer[engineer].device.Load(); device != nil {
		if index := p.findGatewayIndex(device.GetEndpoint()); index >= 0 {
			return p.gateways[index].name
		}
	}
	return ""
}

func (p *tunnelPool) followGateways(ctx context.Context) {
	var monitors sync.WaitGroup
	for index, gateway := range p.gateways {
		monitors.Go(func() {
			defer gateway.client.Close()
			for sleep.For(ctx, gatewayCheckInterval) == nil {
				p.checkGateway(ctx, index)
			}
		})
	}
	monitors.Wait()
}

func (p *tunnelPool) checkGateway(ctx context.Context, index int) {
	gateway := p.gateways[index]
	wasUnhealthy := gateway.isUnhealthy.Load()
	gateway.client.PreferGateway(index)
	selected, err := gateway.client.SelectGateway(ctx)
	isUnhealthy := err != nil || selected != index || wasUnhealthy && gateway.client.CheckGateway(ctx, index) != nil
	if gateway.isUnhealthy.Store(isUnhealthy); ctx.Err() != nil || !isUnhealthy && !wasUnhealthy {
		return
	}
	hadFailed := gateway.hasFailed
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, t := range p.byEngineer {
		if device := t.device.Load(); isUnhealthy && device != nil && device.GetEndpoint() == gateway.endpoint {
			probes.Go(func() {
				if !device.ProbeGateway(t.address) {
					p.moveTunnel(t, gateway)
				}
			})
		}
	}
	gateway.hasFailed = isUnhealthy && (err != nil || gateway.client.IsGatewayFailing(ctx, index))
	if ctx.Err() == nil && (hadFailed || gateway.hasFailed) {
		for _, t := range p.byEngineer {
			p.moveTunnel(t, gateway)
		}
	}
}

// moveTunnel leaves a client that another gateway took over there. One that had no other gateway needs a new session.
func (p *tunnelPool) moveTunnel(t *engineerTunnel, from *gatewayMonitor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if device := t.device.Load(); device != nil && device.GetEndpoint() == from.endpoint {
		if endpoint := p.selectEndpoint(t, from); endpoint != from.endpoint || !from.isUnhealthy.Load() {
			device.SetEndpoint(endpoint)
		}
	}
}
