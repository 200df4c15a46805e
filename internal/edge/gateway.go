package edge

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// GatewayConfig configures the edge of a gateway.
type GatewayConfig struct {
	// Name is this gateway's name in the registry.
	Name    string
	Service shard.Service
	// Registry returns the current registry, or nil if there is none yet.
	Registry func() *fleet.Registry
	// Limiter, if set, admits the devices' traffic.
	Limiter *overload.Limiter
	// Server becomes the property of the edge.
	Server *tunnel.Server
	// HoldsFloatingAddress defaults to that of Server.
	HoldsFloatingAddress func() bool
	// CheckHealth, if set, enables the balancing of devices. It fails while this gateway should serve none.
	CheckHealth func(context.Context) error
	// HandshakeTimeout defaults to defaultHandshakeTimeout.
	HandshakeTimeout time.Duration
}

type gateway struct {
	*Edge
	config        GatewayConfig
	network       *netInterface
	gate          transmitGate
	withheld      withheldTable
	verification  verification
	adoptionSlots *semaphore.Weighted
	// idleHandshakes limits the initiations to devices without a connection, most of which are offline.
	idleHandshakes *rate.Limiter

	mutex   sync.RWMutex
	devices map[netip.Addr]*ownedDevice
	// trials has, by device address, the start time of the latest tryHandshake.
	trials      sync.Map
	misdirected misdirectedSet
	// freeTimes has, by device ID, the transmitGate time of the latest freeSession.
	freeTimes sync.Map
	// loads has a gatewayLoad by gateway name.
	loads sync.Map
	// holderSeenAt is the latest transmitGate time at which any gateway held the floating address.
	holderSeenAt atomic.Int64
	isHolder     atomic.Bool
	// offerMutex is held by offerDevicesToHolder.
	offerMutex sync.Mutex
}

// ownedDevice is a device that this gateway owns or is claiming.
type ownedDevice struct {
	*peer
	// lastReceive is the transmitGate time of the latest authenticated message.
	lastReceive atomic.Int64
	// verifiedSuspension is the start of the latest suspension in which custody has confirmed the ownership.
	verifiedSuspension atomic.Int64
	// committedEndpoint is nil until the claim is committed.
	committedEndpoint atomic.Pointer[netip.AddrPort]
	// isFloating is the committed custody.DeviceOwner.IsFloating.
	isFloating atomic.Bool
	// activity is signalled by each authenticated message that differs from committedEndpoint or isFloating.
	activity chan struct{}
	// adoptions gets the listed owner from a takeover or verification that found the device here already.
	adoptions chan *custody.DeviceOwner
	// moveStartedAt belongs to balanceDevices, and offeredAt to offerDevicesToHolder.
	moveStartedAt, offeredAt time.Time
}

// NewGateway starts the edge of a gateway. It does not block.
func NewGateway(config GatewayConfig) (*Edge, error) {
	if config.HoldsFloatingAddress == nil {
		config.HoldsFloatingAddress = config.Server.HoldsFloatingAddress
	}
	g := &gateway{config: config, devices: map[netip.Addr]*ownedDevice{}, idleHandshakes: rate.NewLimiter(idleHandshakeRate, idleHandshakeBurst)}
	g.adoptionSlots = semaphore.NewWeighted(maxPendingAdoptions)
	g.gate.start, g.withheld.byPeer = time.Now(), map[*peer]*withheldOutput{}
	g.Edge = newEdge(config.Service, policy{
		isAllowed: func(device, payload netip.Addr) bool {
			_, isAllowed := config.Registry().AuthorizeFlow(device, payload)
			return isAllowed
		},
		waitForTransmission: g.waitForTransmission, waitForSession: g.waitForSession, awaitsResetConfirmation: true,
		// Some systems discard unread bytes at a RST, so the client gets a moment to read them.
		lingerTimeout: 200 * time.Millisecond, maxLinger: 200 * time.Millisecond,
	})
	g.limiter = config.Limiter
	g.network = &netInterface{device: config.Server, findPeer: g.recordActivity, sendPackets: g.sendPackets, serveLocally: g.serveDNS, refusesAll: config.Server.HasUnverifiedPeers}
	g.network.handshakeTimeout = config.HandshakeTimeout
	if err := g.addInterface(g.network, tcp.Config{IsInputAuthenticated: true}); err != nil {
		return nil, errors.Join(err, g.Close(), config.Server.Close())
	}
	config.Server.SetSessionHandler(g)
	config.Server.SetReceiver(g.network.receivePackets)
	config.Service.SetNoticeHandler(g.handleNotice)
	g.workers.startTask(g.monitorOwnership)
	g.workers.startTask(g.releaseWithheldOutput)
	g.workers.startTask(g.shareSessions)
	g.workers.startTask(g.recoverMisdirectedDevices)
	g.workers.startTask(g.announceFloatingAddress)
	if config.CheckHealth != nil {
		g.workers.startTask(g.balanceDevices)
	}
	return g.Edge, nil
}

// HandleKeepalive implements tunnel.SessionHandler.
func (g *gateway) HandleKeepalive(address netip.Addr) { g.recordActivity(address) }

// findDeviceAddress returns the zero address if the registry is not current, or lacks the device.
func (g *gateway) findDeviceAddress(id fleet.DeviceID) netip.Addr {
	if registry := g.config.Registry(); registry != nil && registry.GetDevice(id) != nil {
		return registry.GetDevice(id).Address
	}
	return netip.Addr{}
}

func (g *gateway) getDevice(address netip.Addr) *ownedDevice {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.devices[address]
}

func (g *gateway) getPeer(address netip.Addr) *peer {
	if device := g.getDevice(address); device != nil && device.ctx.Err() == nil {
		return device.peer
	}
	return nil
}

// recordActivity returns the peer that sent an authenticated message, and claims it if it is new.
func (g *gateway) recordActivity(address netip.Addr) *peer {
	device := g.getDevice(address)
	if device == nil {
		if g.config.Server.HasUnverifiedPeers() {
			return nil
		}
		if device = g.addDevice(g.config.Registry().GetDeviceByAddress(address), nil); device == nil {
			return nil
		}
	}
	device.lastReceive.Store(g.gate.getTime())
	if committed := device.committedEndpoint.Load(); committed == nil || *committed != g.config.Server.GetEndpoint(address) ||
		device.isFloating.Load() != g.config.Server.UsesFloatingAddress(address) {
		sendSignal(device.activity)
	}
	device.sendDeferredResets()
	return device.peer
}

// addDevice starts serving a device unless it is served already. It returns nil if record is nil or revoked.
// adopted is the listed owner of a device that is taken over, and nil for one that sent traffic here.
func (g *gateway) addDevice(record *fleet.Device, adopted *custody.DeviceOwner) *ownedDevice {
	if record == nil || record.IsRevoked {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.devices[record.Address] == nil {
		device := &ownedDevice{peer: newPeer(g.network, record.Address, record.ID), activity: make(chan struct{}, 1)}
		if engineer := g.config.Registry().GetEngineer(record.Engineer); engineer != nil {
			device.customer = engineer.Customer
		}
		device.adoptions = make(chan *custody.DeviceOwner, 1)
		g.devices[record.Address] = device
		g.workers.startTask(func() { g.serveDevice(device, adopted) })
	} else if adopted != nil {
		select {
		case g.devices[record.Address].adoptions <- adopted:
		default:
		}
	}
	return g.devices[record.Address]
}

// serveDevice runs one period of ownership. The device stays in g.devices until its
// session and connections are gone, so only a new handshake can claim it again.
func (g *gateway) serveDevice(device *ownedDevice, adopted *custody.DeviceOwner) {
	endpoint, err := g.claimDevice(device, adopted)
	if err == nil {
		err = g.followEndpoint(device, endpoint)
	}
	device.cancel(err)
	if errors.Is(context.Cause(device.ctx), shard.ErrFenced) {
		g.incrementCounter(fencedDevices)
	}
	g.freeSession(device)
	device.waitForEnd()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.devices, device.address)
}
