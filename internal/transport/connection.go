package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

const tlsRecordBytes = 16 << 10

// connection is one TLS connection. That of ClassUrgent is a peer's primary: if UDP works, its session carries every class.
// Otherwise each class has a connection, with one goroutine that reads and one that writes what the loop cannot write at once.
type connection struct {
	network   *TLS
	socket    batchingSocket
	records   recordReader
	ctx       context.Context
	cancel    context.CancelCauseFunc
	rawSocket syscall.RawConn
	isDialed  bool

	// These fields are constant once the connection is attached.
	peer        Peer
	credential  pki.Credential
	class       Class
	incarnation incarnation
	// peerVersion is the highest version of the peer's hello.
	peerVersion uint8
	state       *peerState
	generation  uint64
	// isDisconnectReported belongs to the loop.
	isDisconnectReported bool
	// roundTrip is the duration of the TLS handshake.
	roundTrip, simulatedRoundTrip time.Duration
	// udp, unless usesUDP, is nil or only probes.
	udp     *udpSession
	usesUDP bool

	inbox                   inbox
	sendReady, inboxDrained chan struct{}

	// isWriting, which network.mutex guards, says that the loop or the writing goroutine has the right to write and to use batch.
	isWriting bool
	batch     []outboundMessage
	// writeSession goes with the right to write. readSession belongs to the reading goroutine.
	readSession, writeSession *tlsSession
	// rekeyMessages, which network.mutex guards, precede the channel's messages in the next batch.
	rekeyMessages []outboundMessage
}

func newConnection(network *TLS, isDialed bool, class Class) *connection {
	ctx, cancel := context.WithCancelCause(network.ctx)
	return &connection{
		network: network, ctx: ctx, cancel: cancel, isDialed: isDialed, class: class,
		// UDP packets can overtake the handshake. attachConnection posts the first delivery.
		inbox:     inbox{isDeliveryPosted: true},
		sendReady: make(chan struct{}, 1), inboxDrained: make(chan struct{}, 1),
	}
}

func (c *connection) close() { c.cancel(net.ErrClosed) }

func (c *connection) isModem() bool {
	return c.peer.Role == fleet.RoleRadio || c.network.config.Identity.Role == fleet.RoleRadio
}

// waitForClose waits on the idle TCP connection beside a UDP session, which the peer's kernel closes when its process dies.
// A reset or timeout may come from a NAT that has forgotten the connection, so it leaves the decision to the session.
func (c *connection) waitForClose() error {
	_, err := c.readSession.stream.Read(make([]byte, 1))
	if _, isSocketError := errors.AsType[syscall.Errno](err); isSocketError {
		<-c.ctx.Done()
	}
	return err
}

// minPipelinedBytes is the size from which a message is worth waking the loop's own thread, so that the next one is decrypted meanwhile.
const minPipelinedBytes = 224 << 10

func (c *connection) readMessages() error {
	var header messageHeader
	deliverInbox := c.deliverInbox
	for {
		if _, err := io.ReadFull(c.readSession.stream, header[:]); err != nil {
			return err
		}
		message, err := header.allocateMessage(c.class, getMessageLimitBytes(c.peer.Role))
		if err != nil {
			c.network.rejectedConnectionCount.Add(1)
			return err
		}
		if _, err := io.ReadFull(c.readSession.stream, message.content); err != nil {
			return err
		}
		if message.protocol == protocolRekey {
			if err := c.receiveRekeyMessage(message.content); err != nil {
				return err
			}
			continue
		}
		isFull := c.inbox.addMessage(message)
		switch {
		case !isFull && header.hasSuccessor() || !c.inbox.claimDelivery():
		case len(message.content) >= minPipelinedBytes:
			c.network.config.Loop.Post(deliverInbox)
		default:
			c.network.config.Loop.PostAndRun(deliverInbox)
		}
		if isFull {
			select {
			case <-c.inboxDrained:
			case <-c.ctx.Done():
				return net.ErrClosed
			}
		}
	}
}

// isLocal reports whether the connection uses no backhaul. On a short, clean path, TCP costs less CPU than a UDP session.
func (c *connection) isLocal() bool { return IsLocalPair(c.network.config.Identity.Role, c.peer.Role) }
