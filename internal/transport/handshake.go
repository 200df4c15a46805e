package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

const (
	// tlsTimeout covers a handshake with retransmissions on a path whose round trip is not yet known.
	tlsTimeout = 10 * time.Second
	// The dialer uses TCP if no UDP probe is answered within udpProbeTimeout and two round trips.
	udpProbeTimeout = 300 * time.Millisecond
)

// establishConnection takes ownership of socket, authenticates the peer and
// starts the connection. dialedName is empty for an accepted socket.
func (n *TLS) establishConnection(socket *net.TCPConn, dialedName string, class Class) error {
	c := newConnection(n, dialedName != "", class)
	context.AfterFunc(c.ctx, func() { socket.Close() })
	c.socket.Stream = rawio.NewStream(socket)
	c.rawSocket, _ = socket.SyscallConn() // It fails only for a nil socket.
	c.records.source = c.socket.Stream
	c.readSession = c.newSession(func(credential pki.Credential) error {
		c.peer, c.credential = Peer{credential.Name, credential.Role}, credential
		if c.isDialed && c.peer.Name != dialedName {
			return fmt.Errorf("peer is %q, expected %q", c.peer.Name, dialedName)
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.checkAuthorization(c)
	})
	c.writeSession = c.readSession
	err := c.runHandshake(socket)
	if err == nil {
		err = n.attachConnection(c)
	} else if errors.Is(err, errIncompatibleVersion) {
		n.recordRefusal(c.peer, err)
	}
	if err != nil {
		c.close()
	}
	return err
}

// checkAuthorization runs with n.mutex held.
func (n *TLS) checkAuthorization(c *connection) error {
	if peer := c.peer; peer.Name == n.config.Identity.Name || !n.authorize(peer) {
		return fmt.Errorf("%s %q is not authorized", peer.Role, peer.Name)
	}
	return n.checkCredential(c.credential)
}

func (c *connection) runHandshake(socket *net.TCPConn) error {
	start := time.Now()
	if err := errors.Join(socket.SetDeadline(start.Add(tlsTimeout)), c.readSession.stream.Handshake()); err != nil {
		return err
	}
	c.roundTrip = min(time.Since(start), MaxRoundTrip)
	timeout := getUnresponsiveTimeout(c.roundTrip)
	if err := errors.Join(socket.SetDeadline(time.Now().Add(timeout)), setUserTimeout(c.rawSocket, timeout)); err != nil {
		return err
	}
	isUDPNegotiated, err := c.exchangeHello()
	if err == nil && isUDPNegotiated {
		err = c.chooseTransport()
	}
	if err != nil {
		return err
	}
	if c.usesUDP {
		err = errors.Join(socket.SetKeepAliveConfig(natKeepAliveConfig), setUserTimeout(c.rawSocket, 0))
	} else if c.isLocal() {
		// Where BBR is the host's default, its pacing would limit a short, clean path. Any other algorithm is as good as Reno, so an error is harmless.
		_ = selectCongestionControl(c.rawSocket, "reno")
	} else if err := selectCongestionControl(c.rawSocket, "bbr"); err != nil && c.class == ClassBulk {
		c.network.config.Logger.Warn("connection uses TCP without BBR, so packet loss slows it: open the UDP port, or load tcp_bbr", "peer", c.peer.Name, "error", err)
	}
	return errors.Join(err, socket.SetDeadline(time.Time{}))
}

// exchangeHello starts the UDP session before it advertises one, so that probes overlap the exchange.
func (c *connection) exchangeHello() (isUDPNegotiated bool, err error) {
	n, received := c.network, hello{}
	own := hello{
		minVersion: minGroundVersion, maxVersion: maxGroundVersion, class: c.class, incarnation: n.incarnation,
		simulatedRoundTripMS: uint16(n.config.SimulatedRoundTrip.Milliseconds()),
	}
	supportsUDP := !n.config.IsUDPDisabled
	if !c.isDialed {
		if received, err = readHello(c.readSession.stream); err != nil {
			return false, err
		}
		c.class, own.class, supportsUDP = received.class, received.class, received.udpBufferBytes > 0 && n.acceptsUDP
	}
	if c.isModem() {
		own.minVersion, own.maxVersion = modemVersion, modemVersion
	}
	if supportsUDP = supportsUDP && c.class == ClassUrgent && !c.isLocal(); supportsUDP {
		if err := c.startUDPSession(); err != nil {
			return false, err
		}
		own.udpBufferBytes = uint32(c.udp.socket.ReceiveBufferBytes)
	}
	if _, err = c.writeSession.stream.Write(own.encodeBytes()); err == nil && c.isDialed {
		received, err = readHello(c.readSession.stream)
	}
	if err != nil {
		return false, err
	}
	if c.incarnation, c.peerVersion = received.incarnation, received.maxVersion; !c.isLocal() {
		c.simulatedRoundTrip = n.config.SimulatedRoundTrip + time.Duration(received.simulatedRoundTripMS)*time.Millisecond
	}
	if isUDPNegotiated = supportsUDP && received.udpBufferBytes > 0; isUDPNegotiated {
		c.udp.setPeerBufferBytes(int(received.udpBufferBytes))
	}
	return isUDPNegotiated, own.checkCompatibility(received)
}

// chooseTransport sends the dialer's choice to the listener.
func (c *connection) chooseTransport() error {
	if !c.isDialed {
		return binary.Read(c.readSession.stream, binary.BigEndian, &c.usesUDP)
	}
	timeout := udpProbeTimeout + 2*c.roundTrip
	if c.network.GetPath(c.peer.Name).Kind == PathUDP { // A process that lacks CPU would otherwise alternate between TCP and UDP.
		timeout = max(timeout, getUnresponsiveTimeout(c.roundTrip)/2)
	}
	select {
	case <-c.udp.confirmed:
		c.usesUDP = true
	case <-time.After(timeout):
		c.network.goroutines.Go(c.closeOnceUDPWorks)
	case <-c.ctx.Done():
	}
	return binary.Write(c.writeSession.stream, binary.BigEndian, c.usesUDP)
}

// closeOnceUDPWorks keeps a short outage during the handshake from leaving the peer on TCP.
func (c *connection) closeOnceUDPWorks() {
	select {
	case <-c.udp.confirmed:
		c.cancel(errors.New("UDP now reaches the peer"))
	case <-c.ctx.Done():
	}
}
