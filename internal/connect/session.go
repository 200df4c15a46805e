// Package connect is the engineer's end of the tunnel in user space. It offers
// the VPN as a SOCKS5 proxy, an HTTP proxy and port forwards, or as a TUN interface.
//
// A connection has no timeout, and one that was cut never ends with a FIN. Each
// connection has its own goroutines; a Session is safe for concurrent use.
package connect

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// flushDelay lets the last RSTs leave the WireGuard device before it closes.
	flushDelay = 50 * time.Millisecond
)

// ErrDeviceInUse reports that another Session on this machine has the profile's WireGuard key. Each would take the other's tunnel.
var ErrDeviceInUse = errors.New("another `passvpn connect` is using this profile, and a WireGuard key has one session; stop it, use its listeners, or use another device's profile")

// Config describes a Session. Addresses are HOST:PORT, and an empty one disables its listener.
type Config struct {
	Profile                   *api.Profile
	SOCKSAddress, HTTPAddress string
	Forwards                  []Forward
	// AllowsOtherUsers opens loopback listeners to all users of the machine. It is off by default, because
	// they then act as the engineer. Set it for a tool with its own user ID. See journal/library-review.md.
	AllowsOtherUsers bool
	// TUNName, if set, creates a kernel interface instead of listeners.
	TUNName string
	// DrainTimeout limits how long Close waits for the tools' bytes and replies. The default is 30 s.
	DrainTimeout time.Duration
	// Notify, if set, gets lines about refusals, expiries, gaps and gateway changes. Calls may be concurrent.
	// Without it, the Session reads no events, including that of a restore.
	Notify func(line string)
}

// Forward carries the connections to a local address to TARGET:PORT.
type Forward struct {
	ListenAddress string `json:"listen_address"`
	Destination   string `json:"destination"`
}

// Listeners gives the addresses that a Session has bound.
type Listeners struct {
	SOCKSAddress string    `json:"socks_address,omitempty"`
	HTTPAddress  string    `json:"http_address,omitempty"`
	Forwards     []Forward `json:"forwards,omitempty"`
	TUNName      string    `json:"tun_name,omitempty"`
}

// Session is a running tunnel.
type Session struct {
	// keepaliveInterval, unless 0, replaces defaultKeepaliveInterval.
	keepaliveInterval time.Duration

	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	client     *client.Client
	wireGuard  *tunnel.Client
	device     tunnel.Device // wireGuard, with path MTU discovery
	host       *tunnel.Host
	listeners  Listeners
	deviceLock io.Closer
	// routesLost is nil without a TUN interface.
	routesLost <-chan struct{}
	// signInEnded is closed once the gateways reject the token of a profile from passvpn login, whose device ends with it.
	signInEnded chan struct{}
	// deviceRejected is closed instead for another profile, whose device may outlive its token, once a gateway says that it has not.
	deviceRejected chan struct{}
	// unansweredHandshakes has an element if a WireGuard handshake has gone unanswered since it was last read.
	unansweredHandshakes chan struct{}
	publicKey            fleet.Key
	// closeDevices runs once no relay holds relayLock for reading.
	closeDevices func() error
	relayLock    sync.RWMutex
	// relays has the *remoteConnection of each relay as a key.
	relays sync.Map
	// dialingForwards has a forwardDial for each accepted socket, until it has a relay or needs none.
	dialingForwards sync.Map
	// openListeners has the kernelListener of each running accept loop as a key.
	openListeners sync.Map
	// drainedRelays has, as keys, the *remoteConnection of the relays that ended during the drain. The value is true if Close ended it.
	drainedRelays sync.Map
	// drainCtx ends once isDraining is set.
	drainCtx     context.Context
	startDrain   context.CancelFunc
	isDraining   atomic.Bool
	drainTimeout time.Duration
	listStreams  func(context.Context, client.StreamFilter) (api.StreamList, error)

	// hasRestoreEvent is set by reportEvents, and cleared by followGateways.
	hasRestoreEvent atomic.Bool

	resolvedTargets, reportedTargets sync.Map
}

// Start opens the listeners and starts to connect, without waiting for a gateway.
func Start(config Config) (*Session, error) {
	apiClient, err := client.New(config.Profile)
	if err != nil {
		return nil, err
	}
	s := &Session{config: config, client: apiClient, drainTimeout: cmp.Or(config.DrainTimeout, maxDrainTime), listStreams: apiClient.ListStreams, signInEnded: make(chan struct{})}
	s.deviceRejected, s.unansweredHandshakes = make(chan struct{}), make(chan struct{}, 1)
	if s.wireGuard, err = s.openWireGuard(config.Profile); err != nil {
		return nil, err
	}
	// Only the holder of the private key can compute the name.
	if s.deviceLock, err = tryLock(fmt.Sprintf("passvpn-connect-%x", sha256.Sum256([]byte(config.Profile.DevicePrivateKey)))); s.deviceLock == nil {
		return nil, errors.Join(cmp.Or(err, fmt.Errorf("device %s: %w", config.Profile.DeviceAddress, ErrDeviceInUse)), s.wireGuard.Close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.drainCtx, s.startDrain = context.WithCancel(s.ctx)
	s.device = tunnel.DiscoverPathMTU(s.wireGuard, config.Profile.DeviceAddress, func(mtu int) {
		s.reportNotice("the path to the gateway carries packets of up to %d bytes in the tunnel", mtu)
	})
	s.closeDevices = s.device.Close
	if config.TUNName != "" {
		err = s.startTUN()
	} else {
		err = s.startListeners()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go s.followGateways()
	if config.Notify != nil || config.Profile.Login != nil {
		go s.reportEvents()
	}
	return s, nil
}

// Wait returns nil once ctx ends, or an error once the Session can carry no more traffic.
func (s *Session) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.signInEnded:
		s.drainTimeout = endedDrainTime
		return errors.New("the session of this profile has ended; run passvpn login, and start connect again")
	case <-s.deviceRejected:
		s.drainTimeout = endedDrainTime
		return errors.New("the device of this profile is revoked or retired")
	case <-s.routesLost:
		return fmt.Errorf("interface %s was set down, which deleted its routes; start connect again", s.config.TUNName)
	}
}

// GetListeners returns the bound addresses.
func (s *Session) GetListeners() Listeners { return s.listeners }

// GetSOCKSAddress returns the bound address of the SOCKS5 proxy.
func (s *Session) GetSOCKSAddress() string { return s.listeners.SOCKSAddress }

// Close lets the gateway save what local tools have sent, or returns ErrUnsavedBytes, and lets the tools take
// the replies in progress, or returns ErrUndeliveredReply.
// It then resets the open connections, and ends the tunnel. It returns ErrUnfinishedReply if one had a reply without a FIN. Saved bytes are still delivered.
func (s *Session) Close() error {
	remotes := drain{}
	reported, drainErr := s.drainRelays(remotes)
	s.cancel()
	s.relayLock.Lock()
	defer s.relayLock.Unlock()
	_, unsaved, _ := s.readRelayProgress(remotes) // A relay may have read bytes since the drain's last poll.
	unreported := slices.DeleteFunc(unsaved, func(destination string) bool { return slices.Contains(reported, destination) })
	drainErr = errors.Join(drainErr, buildUnsavedError(unreported))
	drainErr = errors.Join(drainErr, s.reportResetRelays())
	s.client.Close()
	time.Sleep(flushDelay)
	closeDevices := s.closeDevices
	s.closeDevices = func() error { return nil }
	defer s.deviceLock.Close()
	return errors.Join(drainErr, closeDevices())
}

func (s *Session) startTUN() error {
	device, err := tunnel.OpenTUN(s.config.TUNName)
	if err != nil {
		return fmt.Errorf("%w; a TUN interface needs root or CAP_NET_ADMIN", err)
	}
	s.closeDevices = func() error { return errors.Join(s.device.Close(), device.Close()) }
	s.listeners.TUNName, s.routesLost = s.config.TUNName, device.GetRouteLoss()
	tunnel.Bridge(device, s.device)
	return device.Configure(s.config.Profile.DeviceAddress, s.config.Profile.Prefixes)
}

func (s *Session) startListeners() (err error) {
	if s.host, err = tunnel.NewHost(s.device, s.config.Profile.DeviceAddress); err != nil {
		return err
	}
	s.closeDevices = s.host.Close
	if s.listeners.SOCKSAddress, err = s.openListener(s.config.SOCKSAddress, s.newProxyHandler(s.serveSOCKS, forwardDial{isHandshake: true})); err != nil {
		return err
	}
	if s.listeners.HTTPAddress, err = s.openHTTPProxy(); err != nil {
		return err
	}
	for _, forward := range s.config.Forwards {
		address, err := s.openForward(forward)
		if err != nil {
			return err
		}
		s.listeners.Forwards = append(s.listeners.Forwards, Forward{address, forward.Destination})
	}
	return nil
}

// openListener starts serve on address, and returns the bound address.
func (s *Session) openListener(address string, serve func([]net.Conn)) (string, error) {
	if address == "" {
		return "", nil
	}
	listener, err := s.bindListener(address)
	if err != nil {
		return "", err
	}
	s.startAcceptLoop(listener.(kernelListener), serialListener{listener}, serve)
	return listener.Addr().String(), nil
}

func (s *Session) bindListener(address string) (net.Listener, error) {
	// Accepted sockets inherit the option, which must precede their second urgent byte.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error { return enableInlineUrgentData(socket) }}
	config.SetMultipathTCP(false) // MPTCP sockets lack the options of a deferredListener.
	listener, err := config.Listen(s.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	return s.restrictListener(listener.(*net.TCPListener))
}

func (s *Session) reportNotice(format string, arguments ...any) {
	if s.config.Notify != nil && s.ctx.Err() == nil {
		s.config.Notify(display.EscapeText(fmt.Sprintf(format, arguments...)))
	}
}

func (s *Session) observeUnansweredHandshake() {
	select {
	case s.unansweredHandshakes <- struct{}{}:
	default:
	}
}

// watchDevice follows the token's rejection. No gateway resets the connections of a key that it ignores, but an outage is as silent.
func (s *Session) watchDevice() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.unansweredHandshakes:
			if s.client.IsDeviceRevoked(s.ctx, s.publicKey.String()) {
				close(s.deviceRejected)
				return
			}
		}
	}
}

func (s *Session) reportEvents() {
	for s.ctx.Err() == nil {
		err := s.client.FollowEvents(s.ctx, client.EventFilter{Cursor: api.CursorNow}, func(event api.Event) error {
			if event.Kind == "restored" {
				s.hasRestoreEvent.Store(true)
			}
			if event.Kind != string(api.StateDelivered) {
				s.reportNotice("%s", display.FormatEvent(event))
			}
			return nil
		})
		if s.config.Profile.Login != nil && client.HasCode(err, api.CodeUnauthenticated) {
			close(s.signInEnded)
			return
		} else if !errors.Is(err, client.ErrUnreachable) {
			if s.reportNotice("events are no longer reported: %v", err); client.HasCode(err, api.CodeUnauthenticated) {
				s.watchDevice()
			}
			return
		}
		time.Sleep(gatewayCheckInterval)
	}
}
