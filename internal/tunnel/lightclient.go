package tunnel

import (
	"net/netip"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// LightClient is a WireGuard Device for simulating thousands of engineers in one
// process. It has one socket and two goroutines, where a Client has three
// goroutines for each CPU and megabytes of buffers. It follows Client's
// timers and roaming, and starts its first handshake at its first packet. Real users get Client.
type LightClient struct {
	*wireGuard
	gateway  *peer
	repeater handshakeRepeater
}

// NewLightClient opens a UDP socket. Give each of many clients its own loopback
// address, because a gateway under load limits handshakes by source address.
func NewLightClient(config ClientConfig) (*LightClient, error) {
	c := &LightClient{}
	var err error
	if c.wireGuard, err = newWireGuard(config.PrivateKey, config.Socket, config.ListenAddress, c); err != nil {
		return nil, err
	}
	c.startSending(config)
	c.workers.Go(func() { c.readMessages(maxCoalescedBytes) })
	return c, nil
}

func (c *LightClient) startSending(config ClientConfig) {
	c.gateway = c.newPeer(config.ServerPublicKey, netip.Addr{})
	c.gateway.endpoint.remote = config.Endpoint
	c.enableRecovery(c, &c.repeater, config.SelectNextEndpoint)
	c.workers.Go(func() {
		c.drainQueue(batchSize, func(packets [][]byte) error {
			c.gateway.writePackets(packets)
			return nil
		})
	})
}

// SetEndpoint ends the current session and starts a handshake with the gateway at endpoint.
func (c *LightClient) SetEndpoint(endpoint netip.AddrPort) {
	c.repeater.startHandshake(func() { c.gateway.refreshSession(udpPath{remote: endpoint}, 0, device.RekeyAttemptTime) }, c.watchHandshake())
}

func (c *LightClient) watchHandshake() (isFinished func() bool) {
	start := time.Now()
	return func() bool { return c.isClosed() || c.gateway.hasSessionSince(start) }
}

// GetEndpoint returns the address of the current gateway.
func (c *LightClient) GetEndpoint() netip.AddrPort { return c.gateway.getEndpoint() }

func (c *LightClient) loadPeer(key fleet.Key) *peer {
	if key != c.gateway.key {
		return nil
	}
	return c.gateway
}

func (c *LightClient) scheduleHandshake(message []byte, source udpPath) {
	c.handleHandshake(message, source)
}

func (c *LightClient) readHandshakeTime() time.Time       { return time.Now() }
func (c *LightClient) takePendingPackets([][]byte) bool   { return false }
func (c *LightClient) mayTransmit(*peer, bool) bool       { return true }
func (c *LightClient) observeKeepalive(*peer)             {}
func (c *LightClient) acceptTimestamp(*peer, []byte) bool { return true }

func (c *LightClient) observeSession(*peer, *session) {}

func (c *LightClient) observeUnknownSession([]byte, udpPath) {}
