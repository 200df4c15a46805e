package shard

import (
	"maps"
	"slices"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
)

const (
	offerRepeatInterval = time.Second
	// This covers more streams than the link's replay window can hold stale frames for.
	maxTombstoneCount = 1 << 16
)

// offerState decides when the edge is asked to connect the streams that the far side opened.
type offerState struct {
	waiting map[uint64]*offer
	// tombstones has the streams deleted on board in this boot, which a delayed frame must not create again.
	tombstones  recentSet
	sendTimer   loop.Timer
	repeatTimer loop.Timer
}

type offer struct {
	// isConfirmed says that the ground reported on the stream during this boot. Without
	// that, a spacecraft started from an old disk could connect a finished stream again.
	isConfirmed bool
	wasSent     bool
}

func (q *queueLeader) initializeOffers() {
	q.offers = offerState{
		waiting: map[uint64]*offer{}, tombstones: recentSet{capacity: maxTombstoneCount},
		sendTimer:   q.newTimer(func() { q.sendOffers(false) }),
		repeatTimer: q.newTimer(func() { q.sendOffers(true) }),
	}
	for _, stream := range q.queue.ListStreams(q.needsConnection) {
		q.updateOffer(stream.ID.Number, stream)
	}
}

// failRolledBackStreams fails, after a rollback, each stream that the lost writes may have connected.
func (q *queueLeader) failRolledBackStreams() {
	if config := &q.host.config; config.IsRolledBack != nil && config.IsRolledBack() {
		for _, stream := range q.queue.ListStreams(q.needsConnection) {
			q.proposeCommand(stream.ID.Number, custody.Command{Lose: true}, nil, nil)
		}
		q.proposeCommand(0, custody.Command{}, nil, func(*custody.Result) { config.FinishRollback() })
	}
}

func (q *queueLeader) needsConnection(stream *custody.Stream) bool {
	return stream.ID.IsFromSpace() != q.host.isOnBoard() && !stream.IsEstablished && !stream.IsDetached &&
		stream.In.Stop == custody.StopNone && stream.Device != fleet.InboxDevice
}

// updateOffer follows a change of a stream, which is nil if it was deleted.
func (q *queueLeader) updateOffer(number uint64, stream *custody.Stream) {
	state := &q.offers
	switch entry := state.waiting[number]; {
	case stream != nil && q.needsConnection(stream):
		if entry == nil {
			state.waiting[number] = &offer{isConfirmed: !q.host.isOnBoard()}
		}
		if entry == nil || !entry.wasSent {
			armTimer(state.sendTimer, 0)
		}
	case entry != nil:
		delete(state.waiting, number)
		if !entry.wasSent {
			armTimer(state.sendTimer, 0)
		}
	}
}

func (q *queueLeader) confirmStreams(reports []custody.PeerReport) {
	for index := range reports {
		number := reports[index].Number
		if stream := q.queue.GetStream(number); stream != nil && q.needsConnection(stream) {
			q.updateOffer(number, stream)
			q.offers.waiting[number].isConfirmed = true
		}
	}
}

// hasLeftQueue reports whether later streams need not wait for the first SYN of stream number.
func (q *queueLeader) hasLeftQueue(number uint64) bool {
	if entry := q.offers.waiting[number]; entry != nil {
		return entry.wasSent
	}
	return number == 0 || q.offers.tombstones.containsNumber(number) || q.queue.GetStream(number) != nil
}

func (q *queueLeader) sendOffers(isRepeat bool) {
	for _, number := range slices.Sorted(maps.Keys(q.offers.waiting)) {
		entry, stream := q.offers.waiting[number], q.queue.GetStream(number)
		if stream == nil {
			delete(q.offers.waiting, number)
			continue
		}
		if !entry.isConfirmed || !q.hasLeftQueue(stream.ConnectAfter) {
			continue
		}
		armTimer(q.offers.repeatTimer, offerRepeatInterval)
		// On the ground, the attached edge may not know that it has lost the device.
		if (isRepeat || !entry.wasSent) && (q.credit.writers[number] == nil || !q.host.isOnBoard()) {
			q.host.sendNotice(Notice{Kind: NoticeStream, Stream: stream.ID, Device: stream.Device})
		}
		entry.wasSent = true
	}
}
