package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
	"github.com/kovarra-orbital/passvpn/internal/transport/udpsession"
)

const (
	udpSecretLabel = "EXPORTER-passvpn-node-udp"
	// udpQuantumBytes is each protocol's share of what a stream takes from its send queue at a time.
	udpQuantumBytes = 64 << 10
	// socketRetryDelay follows a write that found the socket's buffer full.
	socketRetryDelay = time.Millisecond
	// A loop is busy if a posted callback has waited for busyLoopDelay.
	busyLoopDelay = time.Millisecond
)

var packetBuffers = sync.Pool{New: func() any { return new([rawio.MaxSegmentedBytes]byte) }}

// udpSession drives the datagram.Session of a connection, with one stream for each class. The loop and
// the poller each send what is due, so a busy loop delays no acknowledgement.
type udpSession struct {
	connection *connection
	id         udpsession.ID
	socket     *rawio.Datagram
	reader     *socketReader
	// confirmed is closed once packets have passed in both directions.
	confirmed chan struct{}
	published publishedStatus

	// mutex guards the following fields. It is taken before network.mutex.
	mutex      sync.Mutex
	session    *udpsession.Session
	assemblers [ClassCount]messageAssembler
	violation  error
	// peerAddress is zero at the dialer, and until a packet has arrived.
	peerAddress             rawio.Address
	validation              pathValidation
	isConfirmed, isCarrying bool
	// unsent holds sealed packets of segmentBytes each.
	unsent       []byte
	segmentBytes int
	batch        []outboundMessage
}

// publishedStatus lets the loops measure a path without waiting for the session's mutex, which is held for whole batches of encryption and system calls.
type publishedStatus struct {
	mutex       sync.Mutex
	status      udpsession.Status
	unsentBytes [ClassCount]int
}

// startUDPSession derives a session from the connection's TLS handshake. It ends with the connection.
func (c *connection) startUDPSession() error {
	state := c.readSession.stream.ConnectionState()
	secret, err := state.ExportKeyingMaterial(udpSecretLabel, nil, len(udpsession.Config{}.Secret))
	if err != nil {
		return err
	}
	u := &udpSession{connection: c, confirmed: make(chan struct{})}
	if u.socket, err = c.openUDPSocket(); err != nil {
		return err
	}
	if u.reader, err = c.network.newSocketReader(c.ctx, u.socket, u); err != nil {
		return err
	}
	u.reader.task.Flush = u.postDelivery
	for class := range ClassCount {
		u.assemblers[class] = messageAssembler{class: class, limitBytes: getMessageLimitBytes(c.peer.Role)}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.session = udpsession.NewSession(rawio.ReadTime(), udpsession.Config{
		Secret: [32]byte(secret), IsDialer: c.isDialed, RoundTrip: c.roundTrip, BufferBytes: u.socket.ReceiveBufferBytes, Receive: u.receiveBytes,
	})
	u.id = u.session.GetID()
	u.publishStatus(rawio.ReadTime())
	if _, isTaken := c.network.udpSessions.LoadOrStore(u.id, u); isTaken {
		return fmt.Errorf("UDP session ID %d is in use", u.id)
	}
	c.udp = u
	context.AfterFunc(c.ctx, func() { c.network.udpSessions.Delete(u.id) })
	u.reader.task.Wake()
	return u.reader.input.WatchSocket(u.socket)
}

func (u *udpSession) setPeerBufferBytes(byteCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.session.SetPeerBufferBytes(byteCount)
}

func (u *udpSession) receivePackets(message rawio.Message) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for packet := range message.SplitDatagrams() {
		isNewest, err := u.session.ReceivePacket(message.ArrivedAt, packet)
		if err != nil {
			u.violation = err
		}
		if message.Source == u.peerAddress {
			u.validation.replacedAt = 0
		} else if isNewest && !u.connection.isDialed {
			u.handleNewSource(message.Source, len(packet))
		}
	}
}

// receiveBytes runs with u.mutex held.
func (u *udpSession) receiveBytes(stream int, data []byte) {
	if u.violation == nil {
		u.violation = u.assemblers[stream].addBytes(data, func(message inboundMessage) {
			if u.connection.inbox.addMessage(message) {
				u.session.SetPaused(true)
			}
		})
	}
}

func (u *udpSession) postDelivery() {
	if c := u.connection; c.inbox.claimDelivery() {
		// PostAndRun would leave every socket unread for a whole turn, and saves no CPU. See journal/transport-wakeups.md.
		c.network.config.Loop.Post(c.deliverInbox)
	}
}

// finishInput follows a batch of packets, or a deadline.
func (u *udpSession) finishInput() {
	c := u.connection
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.violation != nil && c.ctx.Err() == nil {
		c.network.rejectedConnectionCount.Add(1)
		c.cancel(u.violation)
	}
	now := rawio.ReadTime()
	status := u.session.GetStatus(now)
	if !u.isConfirmed && status.IsConfirmed {
		u.isConfirmed = true
		close(u.confirmed)
	}
	if u.isUnresponsive(status) {
		c.cancel(fmt.Errorf("no acknowledgement for %s", status.Silence.Round(time.Millisecond)))
	}
	if readTime := u.session.ScheduleRead(now); readTime > now {
		u.reader.input.DeferInput(readTime)
	}
	u.sendPackets()
}

func (u *udpSession) isUnresponsive(status udpsession.Status) bool {
	return u.isCarrying && status.Silence > getUnresponsiveTimeout(status.RoundTrip)
}

func (u *udpSession) resumeInput() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.session.SetPaused(false)
	u.sendPackets()
}

// startWrite runs on the loop. A busy one leaves the encryption and the system calls to another goroutine, which is otherwise not worth its wakeup.
func (u *udpSession) startWrite(postedAt time.Duration) {
	if rawio.ReadTime()-postedAt < busyLoopDelay {
		u.writeQueuedMessages()
	} else {
		go u.writeQueuedMessages()
	}
}

func (u *udpSession) writeQueuedMessages() {
	u.connection.network.mutex.Lock()
	u.connection.isWriting = false
	u.connection.network.mutex.Unlock()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isCarrying = true
	u.sendPackets()
}

// sendPackets runs with u.mutex held. After maxInlineBytes, it leaves the remainder to the poller.
func (u *udpSession) sendPackets() {
	if u.connection.ctx.Err() != nil || !u.connection.isDialed && u.peerAddress == (rawio.Address{}) {
		return
	}
	buffer := packetBuffers.Get().(*[rawio.MaxSegmentedBytes]byte)
	defer packetBuffers.Put(buffer)
	now := rawio.ReadTime()
	if len(u.unsent) > 0 {
		u.unsent = u.socket.WriteSegments(u.unsent, u.segmentBytes)
	}
	for sentBytes := 0; len(u.unsent) == 0 && sentBytes < maxInlineBytes; now = rawio.ReadTime() {
		u.fillStreams(now)
		u.publishStatus(now)
		packets := u.appendPackets(now, buffer[:0])
		if len(packets) == 0 {
			break
		}
		sentBytes += len(packets)
		u.unsent = slices.Clone(u.socket.WriteSegments(packets, u.segmentBytes))
	}
	deadline := u.session.GetDeadline(now)
	if len(u.unsent) > 0 {
		deadline = now + socketRetryDelay
	}
	// Each message postpones the deadline of the next probe, so frequent ones would keep finishInput from running.
	if u.isUnresponsive(u.publishStatus(now)) {
		deadline = now
	}
	u.reader.task.SetDeadline(deadline)
}

// appendPackets fills an empty buffer with packets of u.segmentBytes, which it sets. The last may be shorter.
func (u *udpSession) appendPackets(now time.Duration, buffer []byte) []byte {
	if buffer = u.session.AppendSizeProbe(now, buffer); len(buffer) > 0 {
		u.segmentBytes = len(buffer)
		return buffer
	}
	u.segmentBytes = u.session.GetPacketBytes()
	for end := 0; len(buffer) == end && end+u.segmentBytes <= cap(buffer); end += u.segmentBytes {
		buffer = u.session.AppendPacket(now, buffer)
	}
	return buffer
}

// fillStreams moves messages from the send queues as late as possible, so that protocols keep their shares.
func (u *udpSession) fillStreams(now time.Duration) {
	if !u.isCarrying {
		return
	}
	c := u.connection
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for class := range c.state.channels {
		channel := &c.state.channels[class]
		if channel.connection != c || channel.queue.byteCount == 0 || u.session.CountUnsentBytes(class) >= rawio.MaxSegmentedBytes {
			continue
		}
		u.batch = channel.queue.takeRound(u.batch[:0], udpQuantumBytes)
		headers := make([]byte, 0, headerBytes*len(u.batch))
		for _, message := range u.batch {
			headers = appendMessageHeader(headers[len(headers):], message, false)
			u.session.WriteStream(now, class, headers)
			for _, part := range message.parts {
				u.session.WriteStream(now, class, part)
			}
		}
		clear(u.batch)
	}
}

// publishStatus runs with u.mutex held.
func (u *udpSession) publishStatus(now time.Duration) udpsession.Status {
	published := &u.published
	published.mutex.Lock()
	defer published.mutex.Unlock()
	published.status = u.session.GetStatus(now)
	for class := range published.unsentBytes {
		published.unsentBytes[class] = u.session.CountUnsentBytes(class)
	}
	return published.status
}

func (u *udpSession) measurePath(path *Path) {
	u.published.mutex.Lock()
	defer u.published.mutex.Unlock()
	status := &u.published.status
	path.Kind, path.RoundTrip, path.MinRoundTrip, path.Loss, path.RateBytesPerSecond = PathUDP, status.RoundTrip, status.MinRoundTrip, status.Loss, status.Rate
	if path.IsConnected {
		path.IsSaturated, path.InFlightBytes = status.IsSaturated, status.InFlightBytes
		for class, byteCount := range u.published.unsentBytes {
			path.QueuedBytes[class] += byteCount
		}
	}
}
