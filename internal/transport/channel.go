package transport

// channel is the state of one class to one peer. It outlives connections.
type channel struct {
	connection  *connection
	isFirstDial bool
	queue       sendQueue
	// generation counts the connections. deliveredGeneration, which only the
	// loop uses, is that of the last message delivered.
	generation, deliveredGeneration uint64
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
	channel := &n.ensurePeer(c.peer.Name).channels[c.class]
	if previous := channel.connection; previous != nil {
		isSimultaneous := previous.incarnation == c.incarnation && previous.isDialed != c.isDialed
		if isSimultaneous && previous.isDialed == (n.config.Identity.Name < c.peer.Name) {
			c.close()
			return nil
		}
		previous.close()
		if !isSimultaneous {
			n.reportDisconnect(previous.peer)
		}
	}
	channel.connection, channel.isFirstDial = c, false
	channel.generation++
	c.channel, c.generation = channel, channel.generation
	c.socket.isBatching, c.isWriting = true, true
	sendSignal(c.sendReady)
	n.goroutines.Go(c.writeMessages)
	n.goroutines.Go(func() { n.detachConnection(c, c.readMessages()) })
	return nil
}

func (n *TLS) detachConnection(c *connection, cause error) {
	n.mutex.Lock()
	isCurrent := c.channel.connection == c
	if isCurrent {
		c.channel.connection = nil
		n.discardUnconnectedQueues(n.peers[c.peer.Name])
		n.reportDisconnect(c.peer)
	}
	n.mutex.Unlock()
	c.close()
	if isCurrent && n.ctx.Err() == nil {
		n.config.Logger.Info("connection closed", "peer", c.peer.Name, "class", c.class, "cause", cause)
	}
}

// discardUnconnectedQueues runs with n.mutex held.
func (n *TLS) discardUnconnectedQueues(peer *peerState) {
	for class := range peer.channels {
		if channel := &peer.channels[class]; channel.connection == nil && !channel.isFirstDial {
			n.droppedMessageCount.Add(channel.queue.discardMessages())
		}
	}
}

func (n *TLS) reportDisconnect(peer Peer) {
	n.config.Loop.Post(func() {
		for _, callback := range n.disconnectCallbacks {
			callback(peer)
		}
	})
}
