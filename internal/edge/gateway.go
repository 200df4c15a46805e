package edge

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/edge/transmitgate"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// GatewayConfig configures the edge of a gateway.
type GatewayConfig struct {
	Config
	// Name is this gateway's name in the registry.
	Name string
	// Registry returns the current registry, or nil if there is none yet.
	Registry func() *fleet.Registry
	Tunnel   Tunnel
	// MainLoop tells the other gateways that this one is live, and is nil if that is Loop. Only its pauses can cause a takeover, so a busy edge suspends nothing.
	MainLoop loop.Loop
	// GetSilenceAllowance is as in rpc.Config. It is required with MainLoop, and runs there.
	GetSilenceAllowance func() time.Duration
	// Logger may be nil.
	Logger *slog.Logger
	// Limiter, if set, admits the devices' traffic.
	Limiter *overload.Limiter
	// CheckHealth, if set, enables the balancing of devices. It fails while this gateway should serve none, and must not block.
	CheckHealth func() error
}

// Tunnel has the methods of tunnel.Server that a gateway's edge calls. Its Send retains no packet.
type Tunnel interface {
	Device
	GetEndpoint(address netip.Addr) netip.AddrPort
	CountPathChanges(address netip.Addr) uint64
	HasActiveSession(address netip.Addr, maxSilence time.Duration) bool
	AwaitsConfirmation(address netip.Addr) bool
	HasUnverifiedPeers() bool
	Connect(address netip.Addr, endpoint netip.AddrPort)
	RenewSession(address netip.Addr, alternative netip.AddrPort)
	Disconnect(address netip.Addr)

	HoldsFloatingAddress() bool
	UsesFloatingAddress(address netip.Addr) bool
	ConnectFromFloatingAddress(address netip.Addr, endpoint netip.AddrPort)

	TakeNewSessions() []tunnel.SharedSession
	ListSessions(isSelected func(gateway string) bool) []tunnel.SharedSession
	ImportSession(shared tunnel.SharedSession)
	VerifyMessage(message []byte) (sender fleet.DeviceID, gateway string, isFresh bool)
}

// Gateway is the edge for one worker of engineers' devices.
type Gateway struct {
	*Edge
	group   *GatewayGroup
	config  GatewayConfig
	tunnel  Tunnel
	network *netInterface
	devices idmap.Map[uint32, ownedDevice] // by tunnel.ToAddressKey
	gate    transmitgate.Gate
	// deviceGates has the *transmitgate.DeviceState of each of devices, for mayTransmit.
	deviceGates sync.Map
	// withheld has the devices with withheld output.
	withheld      []*ownedDevice
	monitor       ownershipMonitor
	adoptionSlots lifetime.SlotPool
	// idleHandshakes limits the initiations to devices without a connection, most of which are offline.
	idleHandshakes *rate.Limiter
	// trials has, by device address, the start of the latest tryHandshake.
	trials      map[netip.Addr]time.Time
	misdirected misdirectedDevices
	// sharingGateways are those that were live at the last shareSessions.
	sharingGateways []string
	loads           map[string]handover.Load
	unhealthyAt     time.Time
	// onlineCount is that of the last balanceDevices.
	onlineCount atomic.Int64
	// holderSeenAt is the latest time at which any gateway held the floating address.
	holderSeenAt         time.Time
	isHolder, isOffering bool
}

// ownedDevice is a device that this gateway owns or is claiming.
type ownedDevice struct {
	*peer
	transmitgate.DeviceState
	claim    claim
	withheld withheldOutput
	// moveStartedAt belongs to balanceDevices, and offeredAt to offerDevicesToHolder.
	moveStartedAt, offeredAt time.Time
}

func newGateway(config GatewayConfig, group *GatewayGroup) (g *Gateway, err error) {
	count := len(group.Workers)
	g = &Gateway{
		group: group, config: config, tunnel: config.Tunnel, trials: map[netip.Addr]time.Time{}, loads: map[string]handover.Load{},
		adoptionSlots: lifetime.SlotPool{FreeCount: maxPendingAdoptions}, idleHandshakes: rate.NewLimiter(idleHandshakeRate/rate.Limit(count), idleHandshakeBurst/count),
	}
	if g.Edge, err = newEdge(config.Config, g); err != nil {
		return nil, err
	}
	g.limiter, g.unhealthyAt, g.holderSeenAt = config.Limiter, g.getTime(), g.getTime()
	g.gate.Start(config.Loop.Now, config.Timing)
	g.network = &netInterface{device: g.tunnel, findPeer: g.recordActivity, prefetchPeers: g.prefetchDevices, sendPackets: g.sendPackets, serveLocally: g.serveDNS, refusesAll: g.tunnel.HasUnverifiedPeers}
	if err := g.addInterface(g.network, tcp.Config{IsInputAuthenticated: true, DefersConflicts: true}); err != nil {
		return nil, err
	}
	g.startMonitor()
	g.startRecoveringMisdirected()
	g.StartTicker(g.timing.HolderNoticeInterval, g.announceFloatingAddress)
	if config.CheckHealth != nil {
		g.StartTicker(g.timing.BalanceInterval, g.balanceDevices)
	}
	return g, nil
}

// ReceivePackets handles authenticated packets from the tunnel, and retains none.
func (g *Gateway) ReceivePackets(packets [][]byte) { g.network.receivePackets(packets) }

func (g *Gateway) isFirstWorker() bool { return g == g.group.Workers[0] }

func (g *Gateway) isAllowed(device, payload netip.Addr) bool {
	_, isAllowed := g.config.Registry().AuthorizeFlow(device, payload)
	return isAllowed
}

func (g *Gateway) isOnline(p *peer) bool {
	return g.tunnel.HasActiveSession(p.address, g.timing.DeviceSilenceTimeout)
}

func (g *Gateway) requestSession(p *peer) time.Duration {
	p.startHandshake()
	g.tunnel.RenewSession(p.address, netip.AddrPort{})
	return g.timing.DeviceAnswerTimeout
}

// listDevices sorts by ID.
func (g *Gateway) listDevices() []*ownedDevice {
	devices := make([]*ownedDevice, 0, g.devices.Len())
	for _, device := range g.devices.Iterate {
		devices = append(devices, device)
	}
	slices.SortFunc(devices, func(a, b *ownedDevice) int { return cmp.Compare(a.device, b.device) })
	return devices
}

// getDevice returns nil unless this worker owns or claims the device at address.
func (g *Gateway) getDevice(address netip.Addr) *ownedDevice {
	return g.devices.Get(tunnel.ToAddressKey(address))
}

func (g *Gateway) listPeers() (peers []*peer) {
	for _, device := range g.listDevices() {
		peers = append(peers, device.peer)
	}
	return peers
}

// findDeviceAddress returns the zero address if the registry is not current, or lacks the device.
func (g *Gateway) findDeviceAddress(id fleet.DeviceID) netip.Addr {
	if registry := g.config.Registry(); registry != nil && registry.GetDevice(id) != nil {
		return registry.GetDevice(id).Address
	}
	return netip.Addr{}
}

func (g *Gateway) getPeer(address netip.Addr) *peer {
	if device := g.getDevice(address); device != nil {
		return device.peer
	}
	return nil
}

// recordActivity returns the peer that sent an authenticated message, and claims it if it is new.
func (g *Gateway) recordActivity(address netip.Addr) *peer {
	device := g.getDevice(address)
	// A message that was opened before its session was freed claims nothing: only a new handshake can.
	if device == nil && !g.tunnel.HasUnverifiedPeers() && g.tunnel.GetEndpoint(address).IsValid() {
		device = g.addDevice(g.config.Registry().GetDeviceByAddress(address), nil)
	}
	if device == nil {
		return nil
	}
	device.LastReceive.Store(g.gate.GetTime())
	if !device.isClaimed() || g.hasNewPath(device) {
		device.claim.hasActivity = true
		g.advanceClaim(device)
	}
	device.sendDeferredResets()
	return device.peer
}

// addDevice starts one period of ownership, unless the device is served already. It returns nil if record is nil, revoked or of another worker.
// adopted is the listed owner of a device that is taken over, and nil for one that sent traffic here.
func (g *Gateway) addDevice(record *fleet.Device, adopted *custody.DeviceOwner) *ownedDevice {
	if record == nil || record.IsRevoked || g.group.getWorker(record.Address) != g {
		return nil
	}
	if device := g.getDevice(record.Address); device != nil {
		device.claim.nextAdoption = cmp.Or(device.claim.nextAdoption, adopted)
		g.advanceClaim(device)
		return device
	}
	device := &ownedDevice{peer: newPeer(g.network, record.Address, record.ID)}
	if engineer := g.config.Registry().GetEngineer(record.Engineer); engineer != nil {
		device.customer = engineer.Customer
	}
	g.devices.Set(tunnel.ToAddressKey(record.Address), device)
	g.deviceGates.Store(record.Address, &device.DeviceState)
	device.RunAtEnd(func() { g.removeDevice(device) })
	g.startClaim(device, adopted)
	return device
}

func (g *Gateway) removeDevice(device *ownedDevice) {
	if device.isFenced() {
		g.counters[fencedDevices]++
	}
	g.misdirected.freeTimes[device.device] = g.getTime()
	g.tunnel.Disconnect(device.address)
	g.deviceGates.Delete(device.address)
	g.devices.Delete(tunnel.ToAddressKey(device.address))
}
