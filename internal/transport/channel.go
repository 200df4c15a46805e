package transport

import "context"

// peerState outlives connections. TLS.mutex guards it.
type peerState struct {
	name            string
	address         string // Empty if this node does not dial the peer.
	stopDialing     context.CancelFunc
	isFirstDial     bool
	channels        [ClassCount]channel
	connectionCount uint64
	// lastPrimary is the latest connection of ClassUrgent, which may have ended.
	lastPrimary *connection
	inbound     Direction
}

func (p *peerState) isConnected() bool { return p.channels[ClassUrgent].connection != nil }

func (p *peerState) addConnection(c *connection) {
	p.connectionCount++
	c.state, c.generation = p, p.connectionCount
	if c.class == ClassUrgent {
		p.lastPrimary = c
	}
	for class := range ClassCount {
		if channel := &p.channels[class]; c.usesUDP || class == c.class {
			if channel.connection != nil {
				channel.connection.close()
			}
			channel.connection = c
		}
	}
	p.isFirstDial = false
}

// removeConnection closes c. The connections of the other classes end with their primary. It returns all that it closed.
func (p *peerState) removeConnection(c *connection) (closed []*connection) {
	for class := range ClassCount {
		if channel := &p.channels[class]; channel.connection != nil && (c.class == ClassUrgent || channel.connection == c) {
			channel.connection.close()
			closed, channel.connection = append(closed, channel.connection), nil
		}
	}
	return closed
}

// channel is the state of one class to one peer. It outlives connections.
type channel struct {
	connection *connection
	queue      sendQueue
	// deliveredGeneration, which only the loop uses, is the connection.generation of the last message delivered.
	deliveredGeneration uint64
}

func (c *channel) enqueueMessage(message outboundMessage) bool {
	if !c.queue.addMessage(message) {
		return false
	}
	if c.connection != nil {
		c.connection.scheduleWrite()
	}
	return true
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// attachConnection makes c its channel's connection. If two processes dialed
// each other at once, both keep the connection dialed by the lower name.
func (n *TLS) attachConnection(c *connection) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// The authorizer may have changed since the handshake.
	if err := n.checkAuthorization(c); err != nil {
		return err
	}
	delete(n.refusedAt, c.peer)
	peer := n.ensurePeer(c.peer.Name)
	if previous := peer.channels[c.class].connection; previous != nil {
		isSimultaneous := previous.incarnation == c.incarnation && previous.isDialed != c.isDialed
		if previous.class != c.class || isSimultaneous && previous.isDialed == (n.config.Identity.Name < c.peer.Name) {
			c.close()
			return nil
		}
		if closed := peer.removeConnection(previous); !isSimultaneous {
			n.reportDisconnect(previous.peer, closed)
		}
	}
	peer.addConnection(c)
	n.config.Loop.Post(c.deliverInbox)
	if c.class == ClassUrgent && !c.isLocal() {
		n.goroutines.Go(c.reportPath)
	}
	if c.usesUDP {
		c.scheduleWrite()
		n.goroutines.Go(func() { n.detachConnection(c, c.waitForClose()) })
		return nil
	}
	if c.isDialed && c.class == ClassUrgent {
		n.dialOtherClasses(c)
	}
	c.socket.isBatching, c.isWriting = true, true
	sendSignal(c.sendReady)
	n.goroutines.Go(c.writeMessages)
	n.goroutines.Go(func() { n.detachConnection(c, c.readMessages()) })
	return nil
}

func (n *TLS) detachConnection(c *connection, cause error) {
	c.cancel(cause)
	n.mutex.Lock()
	isCurrent := c.state.channels[c.class].connection == c
	if isCurrent {
		closed := c.state.removeConnection(c)
		n.discardUnconnectedQueues(c.state)
		n.reportDisconnect(c.peer, closed)
	}
	n.mutex.Unlock()
	if isCurrent && n.ctx.Err() == nil {
		n.config.Logger.Info("connection closed", "peer", c.peer.Name, "class", c.class, "cause", context.Cause(c.ctx))
	}
}

// discardUnconnectedQueues runs with n.mutex held.
func (n *TLS) discardUnconnectedQueues(peer *peerState) {
	for class := range peer.channels {
		if channel := &peer.channels[class]; channel.connection == nil && !peer.isFirstDial {
			n.droppedMessageCount.Add(channel.queue.discardMessages())
		}
	}
}

// reportDisconnect first delivers what the closed connections have received. A later message would seem to come from the peer's next process.
func (n *TLS) reportDisconnect(peer Peer, closed []*connection) {
	n.config.Loop.Post(func() {
		for _, c := range closed {
			c.deliverInbox()
			c.isDisconnectReported = true
		}
		for _, callback := range n.disconnectCallbacks {
			callback(peer)
		}
	})
}
