package segment

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// Progress is sent this often. It lets another holder continue a stream.
	progressInterval = 50 * time.Millisecond
	// A stream whose next segment was deferred is paused for this long.
	deferralTime = 250 * time.Millisecond
	// A subscription's credit is minCreditBytes plus what it received in about the last creditTime, so it doubles in each round trip.
	minCreditBytes = 4 << 20
	maxCreditBytes = 256 << 20
	creditTime     = time.Second
)

// Result is what a Consumer did with a segment.
type Result uint8

// The results. All but the first two have the stream rewound.
const (
	// ResultAccepted includes segments of finished streams.
	ResultAccepted Result = iota
	// ResultDuplicate says that the leader had all of the segment's bytes.
	ResultDuplicate
	// ResultGap says that earlier positions are missing.
	ResultGap
	// ResultDeferred says that the consumer has no space for now.
	ResultDeferred
	// ResultInvalid has the holder discard the segment.
	ResultInvalid
)

// Consumer takes the segments of a Fetcher, in order for each stream.
type Consumer interface {
	// ReceiveSegment may overwrite sealed, a segment of delivery, which starts with label in labelBytes bytes.
	// To keep it, the consumer must become a user of delivery.Memory.
	ReceiveSegment(delivery *Delivery, label *Label, sealed []byte, labelBytes int) Result
	// GetPosition leaves IsRewound false.
	GetPosition(stream uint64) Position
	// CountBacklogBytes returns the accepted bytes that count against the credit.
	CountBacklogBytes() int
}

// Network is a gateway's access to the holders.
type Network interface {
	// ListHolders returns the sorted names of the reachable holders whose Offer has the spacecraft.
	ListHolders(spacecraft fleet.SpacecraftID) []string
	// IsHolderReachable takes a result of ComputeHolderTag.
	IsHolderReachable(tag uint32) bool
	// IsSaturated reports whether this gateway has recently lacked CPU time.
	IsSaturated() bool
	SendRequest(holder string, request *Request)
	SendQuery(holder string, query *Query)
}

// FetcherConfig configures a Fetcher.
type FetcherConfig struct {
	Network    Network
	Consumer   Consumer
	Spacecraft fleet.SpacecraftID
	Fence      fleet.Fence
	KeyID      uint32
	// FirstEpoch must be random.
	FirstEpoch uint64
	// ListStreams is nil on the leader, which takes all streams.
	ListStreams func() []uint64
}

// Fetcher is a gateway's subscriptions to one spacecraft's segments under one key. It is not safe for concurrent use.
type Fetcher struct {
	config        FetcherConfig
	subscriptions []*subscription
}

type subscription struct {
	holder              string
	epoch, requestCount uint64
	// receivedBytes and limitBytes count from the start of the epoch. recentBytes decays with creditTime.
	receivedBytes, limitBytes uint64
	recentBytes               float64
	requestedAt               time.Duration
	// heardAt is the time of the last delivery, or 0.
	heardAt time.Duration
	// isUrgent says that the holder waits for the next request.
	isUrgent bool
	streams  map[uint64]*fetchedStream
	changed  []uint64
	discards []Range
}

// fetchedStream is a stream that one holder has sent, or has been asked for.
type fetchedStream struct {
	isChanged, isRewindDue, isAnnounced bool
	// The holder last sent new bytes at acceptedAt. duplicateSince is 0 unless its latest segments were duplicates.
	acceptedAt, duplicateSince time.Duration
	// Deliveries with a lower RequestCount than rewindCount were sent before the last rewind.
	rewindCount uint64
	pausedUntil time.Duration
}

// NewFetcher returns a Fetcher without subscriptions.
func NewFetcher(config FetcherConfig) *Fetcher { return &Fetcher{config: config} }

func (s *subscription) markChanged(number uint64) {
	if stream := s.streams[number]; stream != nil && !stream.isChanged {
		stream.isChanged, s.changed = true, append(s.changed, number)
	}
}

// MarkChanged follows a change of a stream's Position.
func (f *Fetcher) MarkChanged(stream uint64) {
	for _, s := range f.subscriptions {
		s.markChanged(stream)
	}
}

// CountCreditBytes returns the sum of the subscriptions' credit before the consumer's backlog is subtracted.
func (f *Fetcher) CountCreditBytes() (byteCount int) {
	for _, s := range f.subscriptions {
		byteCount = min(byteCount+s.computeCreditBytes(), maxCreditBytes)
	}
	return byteCount
}

func (s *subscription) computeCreditBytes() int {
	return int(min(minCreditBytes+s.recentBytes, maxCreditBytes))
}

func (f *Fetcher) startEpoch(s *subscription) {
	f.config.FirstEpoch++
	*s = subscription{
		holder: s.holder, epoch: f.config.FirstEpoch, recentBytes: s.recentBytes, requestedAt: s.requestedAt,
		heardAt: s.heardAt, isUrgent: true, streams: map[uint64]*fetchedStream{},
	}
}

// ReceiveDelivery gives the segments to the consumer, and releases delivery.Memory. Call Advance afterwards.
func (f *Fetcher) ReceiveDelivery(now time.Duration, holder string, delivery *Delivery) {
	defer delivery.Memory.Release()
	index := slices.IndexFunc(f.subscriptions, func(s *subscription) bool { return s.holder == holder && s.epoch == delivery.Epoch })
	if index < 0 {
		return
	}
	s := f.subscriptions[index]
	s.isUrgent = s.isUrgent || f.config.ListStreams != nil && !f.hearsHolder(now, s)
	if s.heardAt = now; delivery.IsOutOfSync || delivery.SentBytes != s.receivedBytes {
		f.startEpoch(s)
		return
	}
	for _, sealed := range delivery.Segments {
		label, labelBytes, err := ParseLabel(sealed)
		hasCredit := s.receivedBytes < s.limitBytes
		if s.receivedBytes += uint64(len(sealed)); err != nil || label.KeyID != f.config.KeyID || !hasCredit {
			continue
		}
		result := f.config.Consumer.ReceiveSegment(delivery, &label, sealed, labelBytes)
		if result <= ResultDuplicate {
			s.recentBytes += float64(len(sealed))
		}
		// Each request of a client's gateway lists all of its streams, so their progress needs no further one.
		if result != ResultAccepted || f.config.ListStreams == nil {
			s.applyResult(now, delivery.RequestCount, label.Range, result)
		}
		if result <= ResultDuplicate && f.config.ListStreams == nil {
			f.judgeRace(now, s, label.Stream, result)
		}
	}
	if f.config.ListStreams == nil {
		f.trackAnnounced(now, s, delivery)
	}
}

// hearsHolder is false if the holder may not reach this gateway. A client's gateway then takes no stream from the leader.
func (f *Fetcher) hearsHolder(now time.Duration, s *subscription) bool {
	return s.heardAt != 0 && now < s.heardAt+getTimeout(f.config.Network.IsSaturated())+RenewalInterval
}

func (s *subscription) applyResult(now time.Duration, requestCount uint64, received Range, result Result) {
	stream := s.streams[received.Stream]
	if result == ResultInvalid && len(s.discards) < MaxRangeCount {
		s.discards, s.isUrgent = append(s.discards, received), true
	}
	if stream == nil && result == ResultInvalid {
		return // Its label may name a stream that does not exist.
	}
	if stream == nil {
		stream = &fetchedStream{}
		s.streams[received.Stream] = stream
	}
	s.markChanged(received.Stream)
	if result == ResultDeferred {
		stream.pausedUntil = now + deferralTime
	}
	if result > ResultDuplicate && requestCount >= stream.rewindCount {
		stream.isRewindDue, s.isUrgent = true, true
	}
}

// Advance follows the holders' offers and sends the requests that are due. It returns when to call it again.
func (f *Fetcher) Advance(now time.Duration) (deadline time.Duration) {
	holders := f.config.Network.ListHolders(f.config.Spacecraft)
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool { return !slices.Contains(holders, s.holder) })
	for _, holder := range holders {
		if !slices.ContainsFunc(f.subscriptions, func(s *subscription) bool { return s.holder == holder }) {
			f.subscriptions = append(f.subscriptions, &subscription{holder: holder})
			f.startEpoch(f.subscriptions[len(f.subscriptions)-1])
		}
	}
	deadline = math.MaxInt64
	for _, s := range f.subscriptions {
		if s.isUrgent || now >= s.getDeadline() || f.computeLimitBytes(s) >= s.limitBytes+uint64(s.computeCreditBytes()/4) {
			f.sendRequest(now, s)
		}
		deadline = min(deadline, s.getDeadline())
	}
	return deadline
}

// SendRequests sends every subscription's request now, as after a change of FetcherConfig.ListStreams.
func (f *Fetcher) SendRequests(now time.Duration) {
	for _, s := range f.subscriptions {
		f.sendRequest(now, s)
	}
}

func (s *subscription) getDeadline() time.Duration {
	if len(s.changed) > 0 {
		return s.requestedAt + progressInterval
	}
	return s.requestedAt + RenewalInterval
}

// computeLimitBytes never takes credit back.
func (f *Fetcher) computeLimitBytes(s *subscription) uint64 {
	return max(s.limitBytes, s.receivedBytes+uint64(max(s.computeCreditBytes()-f.config.Consumer.CountBacklogBytes(), 0)))
}

func (f *Fetcher) sendRequest(now time.Duration, s *subscription) {
	s.recentBytes *= math.Exp(float64(s.requestedAt-now) / float64(creditTime))
	s.limitBytes, s.requestedAt, s.isUrgent = f.computeLimitBytes(s), now, false
	request := &Request{
		Spacecraft: f.config.Spacecraft, Epoch: s.epoch, Number: s.requestCount, IsLeader: f.config.ListStreams == nil,
		Fence: f.config.Fence, KeyID: f.config.KeyID, LimitBytes: s.limitBytes, Discards: s.discards, IsSaturated: f.config.Network.IsSaturated(),
	}
	if s.requestCount, s.discards = s.requestCount+1, nil; !request.IsLeader && f.hearsHolder(now, s) {
		s.replaceStreams(f.config.ListStreams())
	} else if !request.IsLeader {
		s.replaceStreams(nil)
	}
	numbers := s.changed[:min(len(s.changed), MaxRangeCount)]
	s.changed = s.changed[len(numbers):]
	for _, number := range numbers {
		request.Positions = append(request.Positions, s.buildPosition(now, f.config.Consumer.GetPosition(number)))
	}
	f.config.Network.SendRequest(s.holder, request)
}

// replaceStreams marks all of numbers changed, and rewinds those that are new.
func (s *subscription) replaceStreams(numbers []uint64) {
	previous := s.streams
	s.streams, s.changed = make(map[uint64]*fetchedStream, len(numbers)), slices.Clone(numbers)
	for _, number := range numbers {
		if s.streams[number] = previous[number]; previous[number] == nil {
			s.streams[number] = &fetchedStream{isRewindDue: true}
		}
	}
}

func (s *subscription) buildPosition(now time.Duration, position Position) Position {
	stream := s.streams[position.Stream]
	if position.IsRewound = stream.isRewindDue; position.IsRewound {
		stream.rewindCount = s.requestCount
	}
	stream.isChanged, stream.isRewindDue = false, false
	if position.Committed == Finished {
		delete(s.streams, position.Stream)
	} else if now < stream.pausedUntil {
		position.IsPaused = true
		s.markChanged(position.Stream)
	}
	return position
}
