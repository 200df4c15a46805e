package client

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A gateway takes its clients' large downloads straight from the station. It is only a cache: the spacecraft gets a
// receipt for a segment once this gateway has handed it to the leader, and otherwise sends its bytes again.
// See journal/direct-downlink.md.

const (
	// maxSubscribedStreams bounds a subscription's size. The oldest streams go first, as they do on the radio.
	maxSubscribedStreams = 256
	// A receiver without streams stays this long, for the segments in transit and the next download.
	directIdleTimeout = 5 * time.Second
)

// SubscribeStreams is backhaul.Backhaul.SubscribeStreams, except that receive runs on the host's loop.
type SubscribeStreams func(spacecraft fleet.SpacecraftID, fence fleet.Fence, streams map[uint64]uint64, receive func(segments [][]byte))

// directReceiver subscribes to one spacecraft's direct segments, opens them, and gives each to its stream's buffer.
type directReceiver struct {
	host       *Host
	spacecraft fleet.SpacecraftID
	key        session.OpeningKey
	// opener is nil until the leader has sent a key.
	opener      session.Opener
	cancelWatch func()
	handoff     *handoffQueue
	memory      credit.Accounts

	buffers map[uint64]*directBuffer
	// streams has the keys of buffers, oldest first. isSubscriptionStale says that the stations have another list.
	streams                   []uint64
	isSubscriptionStale       bool
	awaitedHandoffCount       int
	subscribeTimer, idleTimer loop.Timer
}

func (h *Host) ensureDirectReceiver(spacecraft fleet.SpacecraftID) *directReceiver {
	if h.directReceivers[spacecraft] == nil {
		r := &directReceiver{host: h, spacecraft: spacecraft, buffers: map[uint64]*directBuffer{}, memory: credit.NewAccounts(h.budgets.directMemory)}
		r.subscribeTimer, r.idleTimer = h.config.Loop.NewTimer(r.updateSubscription), h.config.Loop.NewTimer(r.stopReceiver)
		r.handoff = newHandoffQueue(h, spacecraft, r.observeHandoff)
		r.watchKey()
		h.directReceivers[spacecraft] = r
	}
	return h.directReceivers[spacecraft]
}

func (r *directReceiver) stopReceiver() {
	r.cancelWatch()
	r.isSubscriptionStale = false
	r.host.config.SubscribeStreams(r.spacecraft, r.key.Fence, nil, nil)
	delete(r.host.directReceivers, r.spacecraft)
}

func (r *directReceiver) watchKey() {
	request := protocol.DownlinkKeyRequest{Spacecraft: r.spacecraft, KnownSessionID: r.key.SessionID}
	r.cancelWatch = protocol.MethodWatchDownlinkKey.Call(r.host.router, r.host.FindShard(r.spacecraft), request, rpc.Options{IsLongPoll: true},
		func(key session.OpeningKey, _ []byte, err error) {
			if err == nil {
				r.startSession(key)
				r.watchKey()
			}
		})
}

// startSession discards the segments of the last session, because the spacecraft starts again from custody's offsets.
func (r *directReceiver) startSession(key session.OpeningKey) {
	r.key, r.opener, r.isSubscriptionStale = key, key.NewOpener(), true
	for _, number := range r.streams {
		r.buffers[number].releaseSegments(len(r.buffers[number].segments))
		r.buffers[number].publishStatus()
	}
	r.handoff.startSession(key.SessionID)
	r.updateSubscription()
}

func (r *directReceiver) addBuffer(number uint64, buffer *directBuffer) {
	r.buffers[number], r.streams, r.isSubscriptionStale = buffer, append(r.streams, number), true
	r.idleTimer.Stop()
	loop.ArmTimer(r.subscribeTimer, 0)
}

// removeBuffer ends the subscription only after the buffer's handoff. A segment that overtook those would make them seem lost.
func (r *directReceiver) removeBuffer(number uint64) {
	delete(r.buffers, number)
	index := slices.Index(r.streams, number)
	if r.streams, r.isSubscriptionStale = slices.Delete(r.streams, index, index+1), true; len(r.streams) == 0 {
		r.idleTimer.Reset(directIdleTimeout)
	}
	r.awaitedHandoffCount = r.handoff.addedCount
	r.observeHandoff()
}

func (r *directReceiver) observeHandoff() {
	if r.isSubscriptionStale && r.handoff.finishedCount >= r.awaitedHandoffCount {
		loop.ArmTimer(r.subscribeTimer, 0)
	}
}

func (r *directReceiver) updateSubscription() {
	if !r.isSubscriptionStale || r.opener == nil {
		return
	}
	r.isSubscriptionStale = false
	streams := map[uint64]uint64{}
	for _, number := range r.streams[:min(len(r.streams), maxSubscribedStreams)] {
		streams[number] = r.buffers[number].handle.ownerEpoch
	}
	r.host.config.SubscribeStreams(r.spacecraft, r.key.Fence, streams, r.receiveSegments)
}

// hasMemory allows for one burst of the spacecraft's downlink.
func (r *directReceiver) hasMemory(customer fleet.CustomerID) bool {
	if record := r.host.GetRegistry().GetSpacecraft(r.spacecraft); record != nil && r.memory.IsExhausted(customer) {
		burstBytes, now := int64(r.host.ComputeBurstBytes(record)), r.host.config.Loop.Now()
		r.memory.ExtendCapacity(burstBytes, now)
		r.handoff.memory.ExtendCapacity(2*burstBytes, now) // A handoff takes that burst, and what arrives until it ends.
	}
	return !r.memory.IsExhausted(customer)
}

func (r *directReceiver) receiveSegments(segments [][]byte) {
	var extended []*directBuffer
	for _, sealed := range segments {
		segment, err := link.OpenDirectSegment(r.opener, sealed)
		switch buffer := r.buffers[segment.Stream]; {
		case err != nil:
			r.host.Counters.DroppedDirectSegments.Add(1)
		case buffer == nil:
			r.handoff.addSegment(segment.OpenedFrame)
		default:
			if buffer.addSegment(segment); !slices.Contains(extended, buffer) {
				extended = append(extended, buffer)
			}
		}
	}
	for _, buffer := range extended {
		buffer.finishBatch()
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
