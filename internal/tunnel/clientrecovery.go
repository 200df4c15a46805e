package tunnel

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file implements ClientConfig.SelectNextEndpoint. Silence is more often a delay than a lost
// session, so no step discards the session, and an answer on it cancels the handshake.

type recoveringClient interface {
	Send(packets [][]byte)
	GetEndpoint() netip.AddrPort
	// renewSession sends one initiation to the endpoint, and to alternative if that is valid. The first response wins.
	renewSession(alternative netip.AddrPort)
	cancelHandshake()
	// watchHandshake returns a function that reports whether a handshake has completed since.
	watchHandshake() (isFinished func() bool)
}

type clientRecovery struct {
	client             recoveringClient
	repeater           *handshakeRepeater
	selectNextEndpoint func(netip.AddrPort) netip.AddrPort

	mutex sync.Mutex
	// alternative is the latest other gateway that was tried since the last answer.
	alternative netip.AddrPort
}

func (p *port) enableRecovery(client recoveringClient, repeater *handshakeRepeater, selectNextEndpoint func(netip.AddrPort) netip.AddrPort) {
	if selectNextEndpoint != nil {
		r := &clientRecovery{client: client, repeater: repeater, selectNextEndpoint: selectNextEndpoint}
		p.answers.timeout, p.answers.onTimeout, p.answers.onLateAnswer, p.answers.sendProbe = clientAnswerTimeout, r.handleTimeout, r.handleLateAnswer, r.sendPing
	}
}

func (r *clientRecovery) sendPing(source tcpip.Address) {
	r.client.Send([][]byte{tcp.BuildICMP(source, tcpip.AddrFrom4(fleet.DNSAddress.As4()), header.ICMPv4Echo, 0, 0, nil)})
}

// handleTimeout tries no other gateway while this one completes handshakes, because it also withholds answers during an election.
func (r *clientRecovery) handleTimeout() {
	var alternative netip.AddrPort
	switch endpoint, pendingDuration := r.client.GetEndpoint(), r.repeater.getPendingDuration(); {
	case !endpoint.IsValid(), 0 < pendingDuration && pendingDuration < unresponsiveTimeout:
		return
	case pendingDuration > 0:
		alternative = r.selectNextEndpoint(cmp.Or(r.swapAlternative(alternative), endpoint))
		if alternative == endpoint {
			alternative = r.selectNextEndpoint(endpoint)
		}
		r.swapAlternative(alternative)
	}
	r.repeater.startRenewal(func() { r.client.renewSession(alternative) }, r.client.watchHandshake())
}

func (r *clientRecovery) handleLateAnswer() (isSpurious bool) {
	r.swapAlternative(netip.AddrPort{})
	return r.repeater.cancelRenewal(r.client.cancelHandshake)
}

func (r *clientRecovery) swapAlternative(next netip.AddrPort) (previous netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, r.alternative = r.alternative, next
	return previous
}

// renewSession builds its own initiation, because the library sends one within 5 s of another only after it has discarded the session.
func (c *Client) renewSession(alternative netip.AddrPort) {
	initiation, err := c.device.CreateMessageInitiation(c.peer)
	if err != nil {
		c.dropCount.Add(1)
		return
	}
	message, _ := binary.Append(nil, binary.LittleEndian, initiation) // a value of fixed size always encodes
	var cookies device.CookieGenerator
	cookies.Init(device.NoisePublicKey(c.serverKey))
	cookies.AddMacs(message)
	for _, endpoint := range []netip.AddrPort{c.GetEndpoint(), alternative} {
		if endpoint.IsValid() && c.device.Bind().Send([][]byte{message}, &conn.StdNetEndpoint{AddrPort: endpoint}) != nil {
			c.dropCount.Add(1)
		}
	}
}

// cancelHandshake replaces the initiation by one that is never sent.
func (c *Client) cancelHandshake() {
	_, _ = c.device.CreateMessageInitiation(c.peer) // After a failure, the handshake merely completes.
}

func (c *LightClient) renewSession(alternative netip.AddrPort) { c.gateway.renewSession(alternative) }

func (c *LightClient) cancelHandshake() {
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	c.gateway.sentInitiations, c.gateway.initiatedAt = nil, time.Time{}
}
