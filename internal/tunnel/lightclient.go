package tunnel

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	maxMessageBytes   = MTU + device.MessageTransportSize + device.PaddingMultiple
	lightBatchSize    = 64
	lightTickInterval = time.Second
)

// LightClient is a WireGuard Device for simulating thousands of engineers in one
// process. It has one socket and two goroutines, where a Client has three
// goroutines for each CPU and megabytes of buffers. It follows a stock client's
// timers and roaming, and starts its first handshake at its first packet. Real users get Client.
type LightClient struct {
	*port
	socket  *ipv4.PacketConn
	workers sync.WaitGroup

	mutex      sync.Mutex
	endpoint   netip.AddrPort
	handshaker *handshaker
	// next is a session that the gateway initiated and has not yet used.
	previous, current, next *lightSession
	pending                 [][]byte
	// Each time is zero while nothing is outstanding.
	initiatedAt, unansweredSince, unacknowledgedSince time.Time
	isTickScheduled                                   bool
}

// NewLightClient opens a UDP socket. Give each of many clients its own loopback
// address, because a gateway under load limits handshakes by source address.
func NewLightClient(config ClientConfig) (*LightClient, error) {
	handshaker, err := newHandshaker(config.PrivateKey, config.ServerPublicKey)
	if err != nil {
		return nil, err
	}
	udp, err := listenUDP(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("start WireGuard client: %w", err)
	}
	c := &LightClient{port: newPort(), socket: ipv4.NewPacketConn(udp), endpoint: config.Endpoint, handshaker: handshaker}
	c.workers.Go(c.readMessages)
	c.workers.Go(func() { c.drainQueue(lightBatchSize, c.writePackets) })
	return c, nil
}

// GetMTU implements Device.
func (c *LightClient) GetMTU() int { return MTU }

// Close implements Device.
func (c *LightClient) Close() error {
	c.closePort()
	err := c.socket.Close()
	c.workers.Wait()
	return err
}

// SetEndpoint ends the current session and starts a handshake with the gateway at endpoint.
func (c *LightClient) SetEndpoint(endpoint netip.AddrPort) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endpoint, c.previous, c.current, c.next, c.initiatedAt = endpoint, nil, nil, nil, time.Time{}
	c.sendInitiation()
}

// GetEndpoint returns the address of the current gateway.
func (c *LightClient) GetEndpoint() netip.AddrPort {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.endpoint
}

func (c *LightClient) writePackets(packets [][]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.current.isUsable() {
		count := min(len(packets), maxPendingPackets-len(c.pending))
		c.pending = append(c.pending, packets[:count]...)
		c.dropCount.Add(uint64(len(packets) - count))
		c.sendInitiation()
		return nil
	}
	c.sendEncrypted(packets)
	if c.current.isInitiator && time.Since(c.current.createdAt) > device.RekeyAfterTime {
		c.sendInitiation()
	}
	return nil
}

// sendEncrypted sends packets in the current session, or a keepalive if there are none.
func (c *LightClient) sendEncrypted(packets [][]byte) {
	if c.unacknowledgedSince = (time.Time{}); len(packets) == 0 {
		packets = [][]byte{nil}
	} else {
		c.startTimer(&c.unansweredSince)
	}
	for index, packet := range packets {
		packets[index] = c.current.sealPacket(packet)
	}
	c.sendMessages(packets...)
}

func (c *LightClient) sendMessages(messages ...[]byte) {
	if writeDatagrams(c.socket, messages, c.endpoint) != nil {
		c.dropCount.Add(uint64(len(messages)))
	}
}

func (c *LightClient) sendInitiation() {
	if time.Since(c.initiatedAt) < device.RekeyTimeout {
		return
	}
	c.initiatedAt = time.Time{}
	c.startTimer(&c.initiatedAt)
	if message, err := c.handshaker.createInitiation(); err == nil {
		c.sendMessages(message)
	} else {
		c.dropCount.Add(1)
	}
}

func (c *LightClient) startTimer(since *time.Time) {
	if since.IsZero() {
		*since = time.Now()
	}
	if !c.isTickScheduled {
		c.isTickScheduled = true
		time.AfterFunc(lightTickInterval, c.runTick)
	}
}

func (c *LightClient) runTick() {
	select {
	case <-c.closed:
		return
	default:
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isTickScheduled = false
	hasExpired := func(since *time.Time, timeout time.Duration) bool {
		if since.IsZero() {
			return false
		}
		if time.Since(*since) < timeout {
			c.startTimer(since)
			return false
		}
		*since = time.Time{}
		return true
	}
	if hasExpired(&c.unacknowledgedSince, device.KeepaliveTimeout) && c.current.isUsable() {
		c.sendEncrypted(nil)
	}
	if hasExpired(&c.initiatedAt, device.RekeyTimeout) || hasExpired(&c.unansweredSince, device.KeepaliveTimeout+device.RekeyTimeout) {
		c.sendInitiation()
	}
}

func (c *LightClient) readMessages() {
	var messages []ipv4.Message
	var packets [][]byte
	for count := 0; ; packets = packets[:0] {
		// The batch grows only when it is filled, so an idle client has few buffers.
		if count == len(messages) && count < lightBatchSize {
			messages = append(messages, ipv4.Message{Buffers: [][]byte{make([]byte, maxMessageBytes)}})
		}
		var err error
		if count, err = c.socket.ReadBatch(messages, 0); err != nil {
			return
		}
		c.mutex.Lock()
		for _, message := range messages[:count] {
			packet, err := c.handleMessage(message.Buffers[0][:message.N], message.Addr.(*net.UDPAddr).AddrPort())
			if ip := header.IPv4(packet); ip.IsValid(len(packet)) {
				packets = append(packets, ip[:ip.TotalLength()])
			} else if err != nil || len(packet) > 0 {
				c.dropCount.Add(1)
			}
		}
		c.mutex.Unlock()
		c.deliverPackets(packets)
	}
}

// handleMessage returns the padded packet in message, if it has one.
func (c *LightClient) handleMessage(message []byte, source netip.AddrPort) ([]byte, error) {
	if len(message) < device.MinMessageSize {
		return nil, errInvalidMessage
	}
	switch kind := binary.LittleEndian.Uint32(message); {
	case kind == device.MessageTransportType:
		return c.handleTransport(message, source)
	case kind == device.MessageInitiationType && len(message) == device.MessageInitiationSize:
		session, response, err := c.handshaker.acceptInitiation(message)
		if err == nil {
			c.next, c.endpoint = session, source
			c.sendMessages(response)
		}
		return nil, err
	case kind == device.MessageResponseType && len(message) == device.MessageResponseSize:
		session, err := c.handshaker.acceptResponse(message)
		if err == nil {
			c.endpoint = source
			c.activateSession(session)
		}
		return nil, err
	case kind == device.MessageCookieReplyType:
		return nil, c.handshaker.acceptCookie(message)
	default:
		return nil, errInvalidMessage
	}
}

func (c *LightClient) handleTransport(message []byte, source netip.AddrPort) ([]byte, error) {
	sessions := []*lightSession{c.current, c.next, c.previous}
	index := slices.IndexFunc(sessions, func(session *lightSession) bool {
		return session.isUsable() && session.localIndex == binary.LittleEndian.Uint32(message[device.MessageTransportOffsetReceiver:])
	})
	if index < 0 {
		return nil, errInvalidMessage
	}
	packet, err := sessions[index].openMessage(message)
	if err != nil {
		return nil, err
	}
	c.endpoint, c.unansweredSince = source, time.Time{}
	if sessions[index] == c.next {
		c.activateSession(c.next)
	}
	if len(packet) > 0 {
		c.startTimer(&c.unacknowledgedSince)
	}
	return packet, nil
}

func (c *LightClient) activateSession(session *lightSession) {
	c.previous, c.current, c.next = c.current, session, nil
	c.initiatedAt, c.unansweredSince = time.Time{}, time.Time{}
	if session.isInitiator || c.pending != nil {
		c.sendEncrypted(c.pending)
		c.pending = nil
	}
}
