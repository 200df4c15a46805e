package client

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A gateway fetches its clients' large downloads straight from their holders. Those keep the bytes until the
// client's ACK is committed, so a stream that leaves the subscription continues through its leader. See journal/downlink-segments.md.

const (
	// maxSubscribedStreams bounds a subscription's size. The oldest streams go first, as they do on the radio.
	maxSubscribedStreams = 256
	// A receiver without streams stays this long, for the next download.
	directIdleTimeout = 5 * time.Second
)

// directReceiver fetches one spacecraft's data segments, opens them, and gives each to its stream's buffer. It implements segment.Consumer.
type directReceiver struct {
	host       *Host
	spacecraft fleet.SpacecraftID
	// fetcher and cipher are nil until the leader has sent a key.
	fetcher     *segment.Fetcher
	cipher      *session.DataCipher
	cancelWatch func()
	// memory is charged for the segments of all buffers, and for the remainder of their messages.
	memory credit.Accounts
	// saturatedAt is the last time at which checkSaturation returned true.
	saturatedAt time.Duration
	// lateUntil follows the last time at which a segment had waited for protocol.BufferTimeout.
	lateUntil time.Duration

	buffers map[uint64]*directBuffer
	// streams has the buffers that fetch, oldest first. extended has those to which the current delivery has added.
	streams  []uint64
	extended []*directBuffer
	// message is that of the current delivery.
	message               *heldMessage
	fetchTimer, idleTimer loop.Timer
}

func (h *Host) ensureDirectReceiver(spacecraft fleet.SpacecraftID) *directReceiver {
	if h.directReceivers[spacecraft] == nil {
		r := &directReceiver{host: h, spacecraft: spacecraft, buffers: map[uint64]*directBuffer{}, memory: credit.NewAccounts(h.budgets.directMemory)}
		r.fetchTimer, r.idleTimer = h.config.Loop.NewTimer(r.advanceFetcher), h.config.Loop.NewTimer(r.stopReceiver)
		r.watchKey(0)
		h.directReceivers[spacecraft] = r
	}
	return h.directReceivers[spacecraft]
}

func (r *directReceiver) stopReceiver() {
	r.cancelWatch()
	r.fetchTimer.Stop()
	delete(r.host.directReceivers, r.spacecraft)
}

// watchKey discards the segments of the last key, because the spacecraft sends them again.
func (r *directReceiver) watchKey(knownKeyID uint32) {
	config, request := &r.host.config, protocol.DataKeyRequest{Spacecraft: r.spacecraft, KnownKeyID: knownKeyID}
	r.cancelWatch = protocol.MethodWatchDataKey.Call(r.host.router, r.host.FindShard(r.spacecraft), request, rpc.Options{IsLongPoll: true},
		func(key session.DataKey, _ []byte, err error) {
			if err != nil {
				return
			}
			for _, number := range slices.Sorted(maps.Keys(r.buffers)) {
				r.buffers[number].discardSegments()
				r.buffers[number].publishStatus()
			}
			r.cipher, r.fetcher = key.NewCipher(), segment.NewFetcher(segment.FetcherConfig{
				Network: config.Holders, Consumer: r, Spacecraft: r.spacecraft, KeyID: key.ID, FirstEpoch: config.Random.Uint64(),
				ListStreams: func() []uint64 { return r.streams[:min(len(r.streams), maxSubscribedStreams)] },
			})
			r.advanceFetcher()
			r.watchKey(key.ID)
		})
}

func (r *directReceiver) advanceFetcher() {
	now := r.host.config.Loop.Now()
	r.fetchTimer.Reset(min(r.fetcher.Advance(now)-now, segment.RenewalInterval))
}

// setFetching tells the holders at once that a stream has joined or left the subscription. They first get the last position of one that leaves.
func (r *directReceiver) setFetching(number uint64, isFetching bool) {
	index := slices.Index(r.streams, number)
	switch {
	case isFetching == (index >= 0):
		return
	case isFetching:
		r.streams = append(r.streams, number)
	default:
		r.sendRequests()
		r.streams = slices.Delete(r.streams, index, index+1)
	}
	r.sendRequests()
}

func (r *directReceiver) sendRequests() {
	if r.fetcher != nil {
		r.fetcher.SendRequests(r.host.config.Loop.Now())
	}
}

func (r *directReceiver) removeBuffer(number uint64) {
	r.setFetching(number, false)
	if delete(r.buffers, number); len(r.buffers) == 0 {
		r.idleTimer.Reset(directIdleTimeout)
	}
}

// hasMemory allows for one burst of the spacecraft's downlink.
func (r *directReceiver) hasMemory(customer fleet.CustomerID) bool {
	if record := r.host.GetRegistry().GetSpacecraft(r.spacecraft); record != nil && r.memory.IsExhausted(customer) {
		r.memory.ExtendCapacity(int64(r.host.ComputeBurstBytes(record)), r.host.config.Loop.Now())
	}
	return !r.memory.IsExhausted(customer)
}

func (r *directReceiver) checkSaturation() (isSaturated bool) {
	if isSaturated = r.host.config.Holders.IsSaturated(); isSaturated {
		r.saturatedAt = r.host.config.Loop.Now()
	}
	return isSaturated
}

// ReceiveDelivery takes a holder's delivery to the subscription of this gateway's clients, and owns its segments.
func (h *Host) ReceiveDelivery(holder string, delivery *segment.Delivery) {
	r := h.directReceivers[delivery.Spacecraft]
	if r == nil || r.fetcher == nil {
		return
	}
	r.message = &heldMessage{Shared: delivery.Memory}
	r.fetcher.ReceiveDelivery(h.config.Loop.Now(), holder, delivery)
	for _, buffer := range r.extended {
		buffer.finishBatch()
	}
	r.message, r.extended = nil, nil
	r.advanceFetcher()
}

func (r *directReceiver) ReceiveSegment(delivery *segment.Delivery, label *segment.Label, sealed []byte, labelBytes int) segment.Result {
	buffer := r.buffers[label.Stream]
	if slices.Contains(r.streams, label.Stream) && r.memory.CountFreeBytes() < -maxDirectOverdraftBytes {
		buffer.fallBackToLeader()
	}
	if !slices.Contains(r.streams, label.Stream) {
		return segment.ResultAccepted // The leader gets it again.
	}
	received, err := chunk.OpenDataSegment(r.cipher, label, sealed, labelBytes)
	if err != nil {
		r.host.Counters.DroppedDirectSegments.Add(1)
		return segment.ResultInvalid
	}
	if !buffer.addSegment(received.Offset, received.Data, r.message) {
		return segment.ResultGap
	}
	if h, carrier := buffer.handle, (passlog.Carrier{Station: delivery.Station, Contact: delivery.Contact}); carrier != buffer.carrier {
		buffer.carrier = carrier
		callLeader(h, protocol.MethodCommand, custody.Command{Stream: h.info.ID, Operation: &custody.SetCarrier{Carrier: carrier}}, func() {})
	}
	if !slices.Contains(r.extended, buffer) {
		r.extended = append(r.extended, buffer)
	}
	return segment.ResultAccepted
}

func (r *directReceiver) GetPosition(number uint64) segment.Position {
	b := r.buffers[number]
	return segment.Position{Stream: number, Committed: 1 + b.leaderStatus.Delivered, Next: 1 + b.getNextOffset(), OwnerEpoch: b.handle.ownerEpoch}
}

// CountBacklogBytes lets a saturated gateway fetch no faster than it delivers. Elsewhere, a stream whose client is behind leaves the subscription.
// Only the streams of the subscription count, because no deadline ends the wait of the others' bytes.
func (r *directReceiver) CountBacklogBytes() int {
	if !r.checkSaturation() {
		return 0
	}
	heldBytes := 0
	for _, number := range r.streams {
		heldBytes += r.buffers[number].countHeldBytes()
	}
	switch {
	case heldBytes > 0 && r.memory.CountFreeBytes() <= 0:
		return math.MaxInt
	case r.host.config.Loop.Now() < r.lateUntil:
		return heldBytes
	default: // A new connection's slow start must not cost airtime.
		return 0
	}
}

const (
	// After a repair on the radio and one on the backhaul, up to burstTime of a downlink arrives at once.
	// That is no overload, so the budget is extended by one burst of the fastest link.
	burstTime     = time.Second
	maxBurstBytes = 144 << 20
)

func (h *Host) ComputeBurstBytes(spacecraft *fleet.Spacecraft) (byteCount int) {
	now := h.config.Clock.Now()
	for _, contact := range h.config.GetPlan().ListSpacecraftContacts(spacecraft.Name, now.Add(-protocol.CongestedBufferTimeout), now) {
		byteCount = max(byteCount, airtime.Rate(contact.GetRate(min(now, contact.End-1)).DownlinkBPS).CountBytes(burstTime))
	}
	return min(byteCount, maxBurstBytes)
}
