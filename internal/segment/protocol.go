package segment

import (
	"hash/crc32"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the messages between a holder and the gateways.

const (
	// OfferInterval separates a holder's offers to a gateway. The holder is unreachable after OfferTimeout without one.
	OfferInterval = time.Second
	OfferTimeout  = 3 * OfferInterval
	// RenewalInterval is the most that separates the requests of a subscription.
	RenewalInterval = 250 * time.Millisecond
	// A subscription ends this long after its last request. That of a client's gateway keeps streams from the leader, so it ends sooner, unless that gateway is saturated.
	LeaderTimeout = 3 * time.Second
	ClientTimeout = 3 * RenewalInterval
	// MaxRangeCount bounds the ranges of a Query, and the positions of a Request.
	MaxRangeCount = 2048
)

// GetTimeout returns how long the subscription lasts after this request.
func (r *Request) GetTimeout() time.Duration { return getTimeout(r.IsLeader || r.IsSaturated) }

func getTimeout(isLong bool) time.Duration {
	if isLong {
		return LeaderTimeout
	}
	return ClientTimeout
}

// ComputeHolderTag abbreviates a holder's node name for the radio. The result is never 0.
func ComputeHolderTag(name string) uint32 { return max(crc32.ChecksumIEEE([]byte(name)), 1) }

// Offer goes from a holder to every gateway, also when it is empty, and at once when it gains a spacecraft.
type Offer struct {
	// Spacecraft lists those of which the holder has segments, or is about to receive some.
	Spacecraft []fleet.SpacecraftID
	// Report is nil from a station, which sends only one empty offer.
	Report *Report `cbor:",omitempty"`
}

// Report describes a recorder, for people. Nothing else depends on it.
type Report struct {
	UsedBytes, LimitBytes uint64
	// RateBytesPerSecond is that at which it last handed a backlog over, or 0.
	RateBytesPerSecond uint64
	// IsFull says that it refuses its largest customers, and IsFailing that it refuses all.
	IsFull, IsFailing bool
	// MissingStations are registered for it, and not connected.
	MissingStations []string `cbor:",omitempty"`
	Held            []Held
}

// Held is what a recorder has of one customer from one pass, under one key. A report omits the keys that the leader cannot open.
type Held struct {
	_          struct{} `cbor:",toarray"`
	Spacecraft fleet.SpacecraftID
	Customer   fleet.CustomerID
	Contact    fleet.ContactID
	ByteCount  uint64
	// IsStalled says that no gateway takes these segments: they have no leader, as after a restore, or none has been committed lately, as with full disks.
	IsStalled bool
}

// Request starts, renews and changes a gateway's subscription to one spacecraft's segments at one holder.
//
// A subscription has a cursor for each stream, which starts at 0. The holder sends the segments that end
// beyond the cursor, in order and across any gaps, and moves the cursor to the end of each. It keeps a sent segment until that is committed.
// The leader's subscription has all streams except those that a client's gateway has. When one returns, its cursor is the last Position.Committed.
type Request struct {
	Spacecraft fleet.SpacecraftID
	// Number 0 starts the subscription Epoch, which replaces the gateway's last one of the same IsLeader. Later numbers are consecutive.
	Epoch, Number uint64
	// IsLeader says that the gateway leads the spacecraft's shard. Among leaders, the highest live Fence wins.
	IsLeader bool
	Fence    fleet.Fence
	// IsSaturated says that the gateway lacks CPU time. Its path then seems slow, and a detour through the leader would cost it more.
	IsSaturated bool `cbor:",omitempty"`
	// KeyID selects the segments. Those under another key than the leader's will never be opened.
	KeyID uint32
	// LimitBytes is the credit: the holder starts no segment once it has sent that many sealed bytes in this Epoch.
	LimitBytes uint64
	// Positions has the streams that have changed. A client's gateway lists all of its streams in each request.
	Positions []Position `cbor:",omitempty"`
	// Discards has the holder delete the segments that overlap these ranges, because they cannot be used.
	Discards []Range `cbor:",omitempty"`
}

// Position is a gateway's progress in one stream.
type Position struct {
	_      struct{} `cbor:",toarray"`
	Stream uint64
	// Committed releases the segments that end at or below it. It is Finished if the stream needs nothing more.
	Committed uint64
	// Next is the first position that the gateway lacks. It raises the cursor.
	Next uint64
	// IsRewound sets the cursor to Next. The holder then skips no gap until it has sent the segment that contains its cursor, and holds no other gap of the stream.
	IsRewound bool
	// IsPaused withholds the stream until a Position without it.
	IsPaused bool
	// OwnerEpoch is that of the attachment of a client's gateway. Among those that list the stream, the highest wins.
	OwnerEpoch uint64
}

// Delivery has the next segments of a subscription. A holder that has sent none for RenewalInterval answers a request with an empty one.
// All of one subscription keep their order.
type Delivery struct {
	Spacecraft fleet.SpacecraftID
	Epoch      uint64
	IsLeader   bool
	// IsOutOfSync answers a request that follows a missing one, or has an unknown Epoch. The gateway starts a new subscription.
	IsOutOfSync bool
	// RequestCount is the number of requests that were applied when the segments were selected.
	RequestCount uint64
	// SentBytes is the length of the segments in the earlier deliveries of this Epoch, so that a lost one is noticed.
	SentBytes uint64
	// Deadline, from a station, is the cluster time until which it was permitted to forward the segments.
	Deadline fleet.Time
	// Station and Contact carried the segments. They are empty if the holder names a station that is not its own.
	Station  string
	Contact  fleet.ContactID
	Segments [][]byte
	// Memory, unless nil, is the received message that contains the segments.
	Memory *bytepool.Shared
	// Announced has the first and last held position of streams, each once in a leader's subscription at a recorder. The leader then sends their Positions,
	// so the recorder need not send a segment to learn that it was committed, or follows a gap.
	Announced []Range
}

// Query asks a holder which parts of Ranges it has. It needs no subscription.
type Query struct {
	Spacecraft fleet.SpacecraftID
	ID         uint64
	// KeyID 0 stands for that of the leader's subscription.
	KeyID  uint32
	Ranges []Range
}

// Inventory answers a Query. What it omits is lost, or was committed.
type Inventory struct {
	Spacecraft fleet.SpacecraftID
	QueryID    uint64
	// HasLeaderKey says that the KeyID of the query was 0.
	HasLeaderKey bool `cbor:",omitempty"`
	// Ranges joins adjacent segments, and has at most 4 * MaxRangeCount elements.
	Ranges []Range
}
