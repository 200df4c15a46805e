// Package holder serves the segments of a store to the gateways that subscribe to them, in the protocol of package segment.
// A recorder runs one on its disk, and a station on its memory.
//
// Deliveries follow the link's order: priority, then equal bytes for each customer, then arrival. A Holder is used on its loop.
package holder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Config describes a Holder.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Store   *store.Store
	// ListGateways returns the sorted names of the gateways that may send requests.
	ListGateways func() []string
	// NeedsOffer, unless nil, selects those that get offers.
	NeedsOffer func(gateway string) bool
	// GetDeadline, unless nil, returns the cluster time until which a spacecraft's segments may be sent, or 0 if they may not.
	GetDeadline func(fleet.SpacecraftID) fleet.Time
	// MayServeClient, unless nil, decides whether a gateway other than the leader may subscribe.
	MayServeClient func(spacecraft fleet.SpacecraftID, gateway string) bool
	// IsRecorder has the streams announced, and bounds what is in flight to all gateways together. For a station, that slower start would cost airtime.
	IsRecorder bool
	// CompleteOffer, unless nil, adds to each offer. Such a holder also sends empty offers.
	CompleteOffer func(*segment.Offer)
}

// Counters are totals since the process started.
type Counters struct {
	// SentBytes counts the segments that went to gateways, repeats included.
	SentBytes uint64
	// DroppedMessageCount counts malformed and unauthorized messages, and malformed segments.
	DroppedMessageCount uint64
}

// Holder holds a site's or a station's downlink segments.
type Holder struct {
	Counters Counters

	config     Config
	store      *store.Store
	spacecraft map[fleet.SpacecraftID]*spacecraft
	// expected lists the spacecraft whose segments are about to arrive.
	expected []fleet.SpacecraftID
	// offered is the last offer, which went to offeredTo at offeredAt.
	offeredTo  []string
	offered    []fleet.SpacecraftID
	offeredAt  time.Duration
	offerTimer loop.Timer
	// scheduler has the subscriptions that can send, each with the rank of its next stream.
	scheduler schedule.Scheduler[*subscription]
	sender    sender
}

// spacecraft exists while the holder has segments of it, or a subscription to it.
type spacecraft struct {
	id            fleet.SpacecraftID
	streams       map[*store.Stream]*stream
	subscriptions []*subscription
	// leader is the leader's subscription with the highest fence, or nil.
	leader *subscription
	// committedAt is when a gateway last committed a segment of each customer, or else when its first one came.
	// Sending proves nothing, because a full gateway asks again.
	committedAt map[fleet.CustomerID]time.Duration
	// The leader has had keyID since keySince. hasOtherKeys says that there may be segments under another.
	keyID        uint32
	keySince     time.Duration
	hasOtherKeys bool
}

const (
	maintenanceInterval = 100 * time.Millisecond
	// allowanceBytes lets an expedited file of several megabytes go first on a slow backhaul that many customers share.
	allowanceBytes = 16 << 20
	// Segments under another key than the leader's are deleted after staleKeyTimeout.
	staleKeyTimeout = time.Minute
	// A customer's segments are reported as stalled after stallTimeout without a commit.
	stallTimeout = 10 * time.Second
)

// New starts a holder, which handles transport.ProtocolHolder.
func New(config Config) *Holder {
	h := &Holder{config: config, store: config.Store, spacecraft: map[fleet.SpacecraftID]*spacecraft{}}
	h.offerTimer, h.sender.timer = config.Loop.NewTimer(h.runMaintenance), config.Loop.NewTimer(h.sendSegments)
	h.scheduler.AllowanceBytes = allowanceBytes
	h.offerTimer.Reset(0)
	h.store.OnChange, h.store.OnRead = h.followStream, h.SendNow
	for _, id := range h.store.ListSpacecraft() {
		for _, held := range h.store.ListStreams(id) {
			h.followStream(held)
		}
	}
	config.Network.SetHandler(transport.ProtocolHolder, func(from transport.Peer, message []byte) {
		if from.Role != fleet.RoleGateway || !slices.Contains(config.ListGateways(), from.Name) || !h.handleMessage(from.Name, message) {
			h.Counters.DroppedMessageCount++
		}
	})
	config.Network.OnDisconnect(func(peer transport.Peer) {
		h.endSubscriptions(func(ended *subscription) bool { return ended.gateway == peer.Name })
	})
	return h
}

func (h *Holder) handleMessage(gateway string, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case segment.KindRequest:
		if request, err := radio.DecodeValue[segment.Request](message); err == nil {
			h.applyRequest(gateway, &request)
			return true
		}
	case segment.KindQuery:
		if query, err := radio.DecodeValue[segment.Query](message); err == nil {
			h.config.Network.Send(gateway, transport.ProtocolHolder, transport.ClassUplink, radio.EncodeValue(segment.KindInventory, h.buildInventory(&query)))
			return true
		}
	}
	return false
}

func (h *Holder) buildInventory(query *segment.Query) *segment.Inventory {
	inventory := &segment.Inventory{Spacecraft: query.Spacecraft, QueryID: query.ID, HasLeaderKey: query.KeyID == 0}
	if target := h.spacecraft[query.Spacecraft]; target != nil {
		query.KeyID = cmp.Or(query.KeyID, target.keyID)
	}
	for _, asked := range query.Ranges {
		if held := h.store.GetStream(query.Spacecraft, store.StreamKey{KeyID: query.KeyID, Number: asked.Stream}); held != nil {
			inventory.Ranges = held.AppendRanges(inventory.Ranges, asked.Start, asked.End)
		}
		if len(inventory.Ranges) >= 4*segment.MaxRangeCount {
			inventory.Ranges = inventory.Ranges[:4*segment.MaxRangeCount]
			break
		}
	}
	return inventory
}

// AddSegment takes ownership of a sealed segment. now is cluster time.
func (h *Holder) AddSegment(now fleet.Time, id fleet.SpacecraftID, carrier *store.Carrier, sealed []byte) {
	label, _, err := segment.ParseLabel(sealed)
	if err != nil || len(sealed) > store.MaxSegmentBytes || label.End-label.Start > uint64(len(sealed)) {
		h.Counters.DroppedMessageCount++
		return
	}
	target := h.ensureSpacecraft(id)
	if label.KeyID != target.keyID {
		target.keySince, target.hasOtherKeys = h.config.Loop.Now(), true
	} else if target.leader != nil && label.End <= target.leader.getCursor(label.Stream).committed {
		return
	}
	h.store.AddSegment(now, id, carrier, &label, sealed)
	h.sender.addedBytes += len(sealed)
	h.scheduleSending()
}

func (h *Holder) ensureSpacecraft(id fleet.SpacecraftID) *spacecraft {
	if h.spacecraft[id] == nil {
		h.spacecraft[id] = &spacecraft{id: id, streams: map[*store.Stream]*stream{}, committedAt: map[fleet.CustomerID]time.Duration{}}
		h.offerTimer.Reset(0)
	}
	return h.spacecraft[id]
}

// SetExpected lists the spacecraft whose segments are about to arrive, so that their gateways subscribe beforehand.
func (h *Holder) SetExpected(expected []fleet.SpacecraftID) {
	if !slices.Equal(expected, h.expected) {
		h.expected = expected
		h.offerTimer.Reset(0)
	}
}

// runMaintenance runs only while the holder has something to do, because a fleet has many idle stations.
func (h *Holder) runMaintenance() {
	now := h.config.Loop.Now()
	h.endSubscriptions(func(current *subscription) bool { return now >= current.expiry })
	for _, id := range slices.Sorted(maps.Keys(h.spacecraft)) {
		target := h.spacecraft[id]
		if leader := target.leader; leader != nil && len(leader.unanswered) > 0 && now-leader.sentAt >= stallTimeout {
			h.repeatUnanswered(leader)
		}
		if target.leader != nil && target.hasOtherKeys && now-target.keySince >= staleKeyTimeout {
			h.dropOtherKeys(target)
		} else if len(target.streams)+len(target.subscriptions) == 0 {
			delete(h.spacecraft, id)
		}
	}
	h.sendOffer(now)
	if len(h.spacecraft)+len(h.offered) > 0 {
		h.offerTimer.Reset(maintenanceInterval)
	} else if h.config.CompleteOffer != nil {
		h.offerTimer.Reset(h.offeredAt + segment.OfferInterval - now)
	}
}

func (h *Holder) dropOtherKeys(target *spacecraft) {
	target.hasOtherKeys = false
	for _, held := range h.store.ListStreams(target.id) {
		if held.Key.KeyID != target.keyID {
			h.store.Counters.ExpiredBytes += h.store.DropRange(held, 0, segment.Finished)
		}
	}
}

// sendOffer does not wait for the interval if there is a new spacecraft, or a gateway has connected.
func (h *Holder) sendOffer(now time.Duration) {
	offer := segment.Offer{Spacecraft: slices.Concat(h.store.ListSpacecraft(), h.expected)}
	if len(offer.Spacecraft)+len(h.offered) == 0 && h.config.CompleteOffer == nil {
		return
	}
	slices.Sort(offer.Spacecraft)
	offer.Spacecraft = slices.Compact(offer.Spacecraft)
	gateways := slices.DeleteFunc(slices.Clone(h.config.ListGateways()), func(gateway string) bool {
		return h.config.NeedsOffer != nil && !h.config.NeedsOffer(gateway) || !h.config.Network.GetPath(gateway).IsConnected
	})
	isDue := now >= h.offeredAt+segment.OfferInterval || !isSubset(offer.Spacecraft, h.offered) || !isSubset(gateways, h.offeredTo)
	if h.offeredTo = gateways; !isDue {
		return
	}
	if h.offered, h.offeredAt = offer.Spacecraft, now; h.config.CompleteOffer != nil {
		h.config.CompleteOffer(&offer)
	}
	message := radio.EncodeValue(segment.KindOffer, offer)
	for _, gateway := range gateways {
		h.config.Network.Send(gateway, transport.ProtocolHolder, transport.ClassUrgent, message)
	}
}

func isSubset[T cmp.Ordered](elements, sorted []T) bool {
	return !slices.ContainsFunc(elements, func(element T) bool {
		_, exists := slices.BinarySearch(sorted, element)
		return !exists
	})
}

// Backlog is the bytes of a spacecraft that wait for the backhaul or for credit. It omits those that are paused, or behind a gap.
type Backlog struct {
	// LeaderBytes has all bytes while no leader subscribes.
	LeaderBytes uint64
	// ClientBytes are for other gateways than the leader.
	ClientBytes uint64
	HasLeader   bool
}

// GetBacklog returns the backlog of a spacecraft.
func (h *Holder) GetBacklog(id fleet.SpacecraftID) (backlog Backlog) {
	target := h.spacecraft[id]
	if target == nil || target.leader == nil {
		return Backlog{LeaderBytes: h.countHeldBytes(id)}
	}
	for _, current := range target.subscriptions {
		if current.gateway == target.leader.gateway {
			backlog.LeaderBytes += current.pendingBytes
		} else {
			backlog.ClientBytes += current.pendingBytes
		}
	}
	backlog.HasLeader = true
	return backlog
}

// ListWaitingClients returns the gateways for which some of Backlog.ClientBytes wait, although they have credit and CPU time.
func (h *Holder) ListWaitingClients(id fleet.SpacecraftID) (gateways []string) {
	if target := h.spacecraft[id]; target != nil && target.leader != nil {
		for _, current := range target.subscriptions {
			if current.gateway != target.leader.gateway && current.pendingBytes > 0 && current.sentBytes < current.limitBytes && !current.isSaturated {
				gateways = append(gateways, current.gateway)
			}
		}
	}
	return gateways
}

// ListHeld describes the segments of a spacecraft, by customer and contact. It omits those under another key than its leader's.
func (h *Holder) ListHeld(id fleet.SpacecraftID) (list []segment.Held) {
	target, held := h.spacecraft[id], h.store.GetSpacecraft(id)
	if target == nil || held == nil {
		return nil
	}
	for _, origin := range slices.SortedFunc(maps.Keys(held.HeldBytes), func(a, b store.Origin) int {
		return cmp.Or(cmp.Compare(a.Customer, b.Customer), cmp.Compare(a.Contact, b.Contact), cmp.Compare(a.KeyID, b.KeyID))
	}) {
		if target.leader == nil || target.leader.keyID == origin.KeyID {
			isStalled := target.leader == nil || h.config.Loop.Now()-target.committedAt[origin.Customer] >= stallTimeout
			list = append(list, segment.Held{Spacecraft: id, Customer: origin.Customer, Contact: origin.Contact, ByteCount: held.HeldBytes[origin], IsStalled: isStalled})
		}
	}
	return list
}

func (h *Holder) countHeldBytes(id fleet.SpacecraftID) (heldBytes uint64) {
	if held := h.store.GetSpacecraft(id); held != nil {
		for _, byteCount := range held.HeldBytes {
			heldBytes += byteCount
		}
	}
	return heldBytes
}

// LimitSpacecraft bounds the positions that are held of a spacecraft. It drops those that cannot be sent, the last first,
// then those that were sent, and only then others. It leaves some room, so that its cost is spread over many segments.
func (h *Holder) LimitSpacecraft(id fleet.SpacecraftID, limitBytes uint64) {
	heldBytes := h.countHeldBytes(id)
	if heldBytes <= limitBytes {
		return
	}
	excessBytes, streams := heldBytes-(limitBytes-limitBytes/8), h.store.ListStreams(id)
	dropTail := func(held *store.Stream, floor uint64) {
		excessBytes -= min(excessBytes, h.dropTail(held, floor, excessBytes))
	}
	for _, held := range slices.Backward(streams) {
		if current := h.spacecraft[id].streams[held]; current.pendingBytes == 0 {
			dropTail(held, current.getPosition())
		}
	}
	for _, held := range streams {
		if first, _, exists := held.FindPosition(0); exists {
			droppedBytes := h.store.DropRange(held, first, min(first+excessBytes, h.spacecraft[id].streams[held].getPosition()))
			excessBytes, h.store.Counters.EvictedBytes = excessBytes-droppedBytes, h.store.Counters.EvictedBytes+droppedBytes
		}
	}
	for _, held := range slices.Backward(streams) {
		dropTail(held, 0)
	}
}
