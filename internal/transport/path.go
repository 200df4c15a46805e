package transport

import (
	"math"
	"time"
)

// PathKind names the transport of a path.
type PathKind string

// The kinds of path.
const (
	PathUDP PathKind = "udp"
	PathTCP PathKind = "tcp"
)

// Path is what a node has measured of its path to a peer. A field is zero until it has been measured,
// and keeps its last value while the peer is disconnected.
type Path struct {
	IsConnected bool
	Kind        PathKind
	// RoundTrip is smoothed, and includes the queues of the network but not the send queue. MinRoundTrip includes neither.
	RoundTrip, MinRoundTrip time.Duration
	// Loss is the fraction of recent packets to the peer that had to be retransmitted.
	Loss float64
	// RateBytesPerSecond is the highest recent delivery rate to the peer. It is the path's capacity
	// if IsSaturated, and otherwise only a lower bound: a sender that stays below it never raises it.
	RateBytesPerSecond float64
	// IsSaturated says that messages have been waiting for the path for several round trips.
	IsSaturated bool
	// QueuedBytes is the size of the messages that Send has accepted and not yet transmitted, by class.
	QueuedBytes [ClassCount]int
	// InFlightBytes were transmitted, and are neither acknowledged nor lost. Only a UDP session counts them.
	InFlightBytes int `cbor:",omitempty"`
	// Inbound is the direction from the peer, as the peer reported it within about a second.
	Inbound Direction
	// Relay names the gateway that forwards the messages while there is no direct connection.
	Relay string
	// IsEarlierRelease says that the peer had a lower protocol version than this node when it last connected.
	IsEarlierRelease bool `cbor:"-"`
	// IsReleaseUnknown says that the peer has not connected to this process.
	IsReleaseUnknown bool `cbor:"-"`
}

// Direction holds the fields of Path that only the sender can measure.
type Direction struct {
	Loss, RateBytesPerSecond float64
	IsSaturated              bool
}

// GetOutbound returns the direction to the peer.
func (p Path) GetOutbound() Direction { return Direction{p.Loss, p.RateBytesPerSecond, p.IsSaturated} }

// SetOutbound sets the direction to the peer.
func (p *Path) SetOutbound(outbound Direction) {
	p.Loss, p.RateBytesPerSecond, p.IsSaturated = outbound.Loss, outbound.RateBytesPerSecond, outbound.IsSaturated
}

// isNear reports whether each field is within a sixteenth of that of other.
func (d Direction) isNear(other Direction) bool {
	return d.IsSaturated == other.IsSaturated && math.Abs(d.Loss-other.Loss) <= other.Loss/16 &&
		math.Abs(d.RateBytesPerSecond-other.RateBytesPerSecond) <= other.RateBytesPerSecond/16
}

func (d Direction) isValid() bool {
	return d.Loss >= 0 && d.Loss <= 1 && d.RateBytesPerSecond >= 0 && d.RateBytesPerSecond <= 1e15
}

// IsValid checks a Path that a peer has sent.
func (p Path) IsValid() bool {
	return (p.Kind == PathUDP || p.Kind == PathTCP) && p.GetOutbound().isValid() && p.Inbound.isValid() &&
		min(p.RoundTrip, p.MinRoundTrip) >= 0 && max(p.RoundTrip, p.MinRoundTrip) <= time.Minute
}

// GetBaseRoundTrip returns the longest minimum round trip to the connected nodes among peers, at most MaxRoundTrip.
// It does not vary with load, so timeouts can add it. network may be nil.
func GetBaseRoundTrip(network Network, peers ...string) (longest time.Duration) {
	if network == nil {
		return 0
	}
	for _, peer := range peers {
		if path := network.GetPath(peer); path.IsConnected {
			longest = max(longest, path.MinRoundTrip)
		}
	}
	return min(longest, MaxRoundTrip)
}

// GetPipeBytes returns what a window must allow, in addition to the bytes that may queue, to keep the path full.
// It lets the rate double, and leaves a third of a send queue free.
func (p Path) GetPipeBytes() uint64 {
	return min(uint64(2*p.RateBytesPerSecond*p.MinRoundTrip.Seconds()), maxQueueBytes*2/3)
}
