package transport

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const pathReportInterval = time.Second

type tcpStatistics struct {
	roundTrip, minRoundTrip       time.Duration
	rate                          float64
	sentBytes, retransmittedBytes uint64
	unsentBytes                   int
}

// GetPath implements Network. It is safe for concurrent use.
func (n *TLS) GetPath(name string) Path {
	n.mutex.Lock()
	peer := n.peers[name]
	if peer == nil {
		n.mutex.Unlock()
		return Path{IsConnected: name == n.config.Identity.Name, IsReleaseUnknown: name != n.config.Identity.Name}
	}
	path, primary := Path{IsConnected: peer.isConnected(), Inbound: peer.inbound}, peer.lastPrimary
	var connections [ClassCount]*connection
	for class := range peer.channels {
		connections[class], path.QueuedBytes[class] = peer.channels[class].connection, peer.channels[class].queue.byteCount
	}
	n.mutex.Unlock()
	path.Inbound.IsSaturated = path.Inbound.IsSaturated && path.IsConnected
	if path.IsReleaseUnknown = primary == nil; primary == nil {
		return path
	}
	if path.IsEarlierRelease = primary.peerVersion < maxGroundVersion; primary.usesUDP {
		primary.udp.measurePath(&path)
	} else {
		measureTCPPath(&path, connections)
		path.RoundTrip, path.MinRoundTrip = cmp.Or(path.RoundTrip, primary.roundTrip), cmp.Or(path.MinRoundTrip, primary.roundTrip)
	}
	path.RoundTrip += primary.simulatedRoundTrip
	path.MinRoundTrip += primary.simulatedRoundTrip
	return path
}

func measureTCPPath(path *Path, connections [ClassCount]*connection) {
	var sentBytes, retransmittedBytes uint64
	for class, current := range connections {
		if current == nil {
			continue
		}
		statistics, err := readTCPStatistics(current.rawSocket)
		if err != nil { // The socket has just been closed.
			continue
		}
		// The urgent connection comes first, and always has recent samples.
		path.RoundTrip, path.MinRoundTrip = cmp.Or(path.RoundTrip, statistics.roundTrip), cmp.Or(path.MinRoundTrip, statistics.minRoundTrip)
		path.RateBytesPerSecond = max(path.RateBytesPerSecond, statistics.rate)
		path.QueuedBytes[class] += statistics.unsentBytes
		path.IsSaturated = path.IsSaturated || statistics.unsentBytes > 0 && float64(path.QueuedBytes[class]) > 3*statistics.rate*statistics.roundTrip.Seconds()
		sentBytes, retransmittedBytes = sentBytes+statistics.sentBytes, retransmittedBytes+statistics.retransmittedBytes
	}
	path.Kind, path.Loss = PathTCP, float64(retransmittedBytes)/float64(max(sentBytes, 1))
}

// reportPath tells the peer of each change in the direction that leads to it, while the connection lasts. All connections share a wakeup.
func (c *connection) reportPath() {
	for reported := (Direction{}); sleep.For(c.ctx, pathReportInterval-rawio.ReadTime()%pathReportInterval) == nil; {
		if c.usesUDP && c.network.config.Identity.Role.IsAtSite() {
			c.udp.shareCapacity()
		}
		if outbound := c.network.GetPath(c.peer.Name).GetOutbound(); !outbound.isNear(reported) {
			reported = outbound
			c.network.Send(c.peer.Name, protocolPath, ClassUrgent, wire.Encode(outbound))
		}
	}
}

// shareCapacity lets a station's other sessions continue at the rate of its backhaul after a failover, instead of overflowing it.
func (u *udpSession) shareCapacity() {
	now := rawio.ReadTime()
	u.mutex.Lock()
	status := u.session.GetStatus(now)
	u.mutex.Unlock()
	if !status.IsSaturated || status.Capacity == 0 {
		return
	}
	for _, value := range u.connection.network.udpSessions.Range {
		if other := value.(*udpSession); other != u {
			other.mutex.Lock()
			other.session.SuggestCapacity(now, status.Capacity)
			other.mutex.Unlock()
		}
	}
}

func (n *TLS) receivePathReport(from Peer, message []byte) {
	var inbound Direction
	if _, err := wire.Decode(message, &inbound); err != nil || !inbound.isValid() {
		n.droppedMessageCount.Add(1)
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ensurePeer(from.Name).inbound = inbound
}
