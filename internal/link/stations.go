package link

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file is the spacecraft's side of its hops, and its choice of the station that transmits.

const (
	maxStationCount = 8
	maxPermitCount  = 64
	// A station that is not heard for this long loses its turn to one that is, and after stationRetention its hop.
	stationTimeout   = 300 * time.Millisecond
	stationRetention = 10 * time.Second
	// A new hop is told of every stream, so a contact replaces its hop at most this often.
	minHopLifetime = 100 * time.Millisecond
	// Progress is sent this often, or this many bytes of airtime apart for each byte that it takes.
	feedbackInterval      = 100 * time.Millisecond
	feedbackSpacingFactor = 200
	// One message has at most this many streams, or feedbackInterval of airtime.
	maxFeedbackStreams = 4096
	minFeedbackStreams = 16
	// A sample of a hop's loss covers at least this time and this many frames.
	lossSampleTime   = time.Second
	lossSampleFrames = 24
	// Loss decides between two stations if the delivery ratio of one is below this part of the other's.
	deliveryRatioThreshold = 0.75
	// lossHoldDownTime is about the shortest period of alternating loss at which handovers gain anything.
	lossHoldDownTime = 10 * time.Second
)

// station is one hop.
type station struct {
	*hop.Acceptor
	permits    map[uint64]*session.Permit
	state      relay.State
	hasState   bool
	acceptedAt time.Duration
	// isFeedbackDue says that the station does not know whether it is selected, or that hasDropped is set.
	isFeedbackDue, hasDropped bool
	// These are as in relay.Feedback.
	isTakingOver, hasExpedited bool
	// isUnresponsive is the latest result of IsPeerUnresponsive.
	isUnresponsive bool
	// changed lists the streams whose progress it has not been sent.
	changed        []uint64
	changedStreams map[uint64]*inbound.Stream
	nextFeedbackAt time.Duration
	loss           lossEstimator
}

// lossEstimator measures the part of a hop's uplink frames that is lost.
type lossEstimator struct {
	// The current sample began at startedAt, with these results of CountFrames.
	startedAt                time.Duration
	receivedCount, sentCount uint64
	samples                  [3]float64
}

func (e *lossEstimator) updateSamples(now time.Duration, connection *hop.Connection) {
	receivedCount, sentCount := connection.CountFrames()
	if e.receivedCount > 0 {
		if now < e.startedAt+lossSampleTime || sentCount < e.sentCount+lossSampleFrames {
			return
		}
		e.samples = [...]float64{e.samples[1], e.samples[2], max(1-float64(receivedCount-e.receivedCount)/float64(sentCount-e.sentCount), 0)}
	}
	e.startedAt, e.receivedCount, e.sentCount = now, receivedCount, sentCount
}

// lossHoldDown follows a handover for loss, and prevents another until isHandoverDue has been constant for lossHoldDownTime.
// Otherwise, loss that moves between two stations every few seconds would have the lossy one selected most of the time.
type lossHoldDown struct {
	isActive bool
	// isHandoverDue says that the selected station's loss makes another one preferable. It last changed at changedAt.
	isHandoverDue bool
	changedAt     time.Duration
}

// allowsHandover records isHandoverDue, and reports whether that handover takes place now.
func (h *lossHoldDown) allowsHandover(now time.Duration, isHandoverDue bool) bool {
	h.isActive = h.isActive && now < h.changedAt+lossHoldDownTime
	if isHandoverDue && !h.isActive {
		*h = lossHoldDown{isActive: true, changedAt: now}
		return true
	}
	if isHandoverDue != h.isHandoverDue {
		h.isHandoverDue, h.changedAt = isHandoverDue, now
	}
	return false
}

func (s *station) markChanged(stream *inbound.Stream) {
	if s.state.IsUplinkOnly {
		return
	}
	if s.changedStreams[stream.Number] == nil {
		s.changed = append(s.changed, stream.Number)
	}
	s.changedStreams[stream.Number] = stream
}

func (s *station) setExpedited(hasExpedited bool) {
	s.isFeedbackDue, s.hasExpedited = s.isFeedbackDue || hasExpedited != s.hasExpedited, hasExpedited
}

// sendFeedback returns when to call it again.
func (s *station) sendFeedback(now time.Duration, rate airtime.Rate, isSelected, isTransmitter bool) time.Duration {
	if !s.hasState || s.state.IsUplinkOnly || rate == 0 || !s.NeedsMessage(hop.LaneControl) {
		return airtime.Never
	}
	if s.isFeedbackDue || (len(s.changed) > 0 || s.hasDropped) && now >= s.nextFeedbackAt {
		feedback := relay.Feedback{IsSelected: isTransmitter, IsTakingOver: isTransmitter && s.isTakingOver, SendsCommands: isSelected && !isTransmitter, HasDropped: s.hasDropped, HasExpedited: s.hasExpedited}
		count := min(len(s.changed), max(rate.CountBytes(feedbackInterval)/16, minFeedbackStreams), maxFeedbackStreams)
		for _, number := range s.changed[:count] {
			feedback.Progress = append(feedback.Progress, s.changedStreams[number].GetProgress())
			delete(s.changedStreams, number)
		}
		message := feedback.Encode()
		if s.Send(hop.LaneControl, message); s.isFeedbackDue && len(message) < fleet.MaxFrameBytes {
			s.RepeatQueued(hop.LaneControl)
		}
		s.changed, s.isFeedbackDue, s.hasDropped = s.changed[count:], false, false
		s.nextFeedbackAt = now + max(feedbackInterval, rate.ComputeTime(feedbackSpacingFactor*min(len(message)+session.MaxHopOverheadBytes, 100)))
	}
	if len(s.changed) == 0 && !s.hasDropped {
		return airtime.Never
	}
	return s.nextFeedbackAt
}

// getUplink discounts the station's rate for a loss that is much heavier than that of other.
func (s *station) getUplink(other *station, isLossIgnored bool) fleet.Uplink {
	rate := uint64(s.state.UplinkRate)
	// Its best sample is compared with the other's worst, so that neither one fade nor noise causes a handover.
	if ratio, otherRatio := 1-slices.Min(s.loss.samples[:]), 1-slices.Max(other.loss.samples[:]); !isLossIgnored && ratio < deliveryRatioThreshold*otherRatio {
		rate = uint64(float64(rate) * ratio / otherRatio)
	}
	return fleet.Uplink{BPS: max(rate, 1), IsDraining: s.state.IsDraining}
}

// backhaulFlagCount is the number of low bits of rankHop that describe the ground, and not the hop.
const backhaulFlagCount = 3

// rankHop is higher for a hop that works better, by what only the spacecraft can observe.
func (s *station) rankHop(now time.Duration, rates airtime.Rates) uint64 {
	if s.state.UplinkRate > 0 {
		rates.Receive = min(rates.Receive, s.state.UplinkRate) // The carrier has the rate of the fastest station.
	}
	isHeard, isStaying, isListening := now-s.GetLastHeard() <= stationTimeout+rates.ComputeFrameQueueing(), !s.state.IsEnding, !s.state.IsUplinkOnly
	isResponsive, hasRecorder := !s.isUnresponsive, s.state.RecorderTag != 0 && !s.state.HasGateway
	return wire.PackFlags(&s.state.HasBacklog, &hasRecorder, &s.state.HasGateway, &isStaying, &isListening, &isResponsive, &isHeard)
}

// isPreferred ignores the loss of exempt, which may be nil.
func (s *Space) isPreferred(now time.Duration, candidate, other, exempt *station) bool {
	order, _ := fleet.CompareUplinks(candidate.getUplink(other, candidate == exempt), other.getUplink(candidate, other == exempt))
	return cmp.Or(cmp.Compare(other.rankHop(now, s.rates), candidate.rankHop(now, s.rates)), order) < 0
}

// findBestStation prefers best among equals, and ignores the loss of exempt. Both may be nil.
func (s *Space) findBestStation(now time.Duration, best, exempt *station) *station {
	for _, candidate := range s.stations {
		if candidate.hasState && candidate != best && (best == nil || s.isPreferred(now, candidate, best, exempt)) {
			best = candidate
		}
	}
	return best
}

// selectStation keeps the current station among equals.
func (s *Space) selectStation(now time.Duration) {
	s.stations = slices.DeleteFunc(s.stations, func(old *station) bool {
		return now-old.GetLastHeard() >= stationRetention+hop.ComputeSilenceAllowance(s.rates)
	})
	best, heardSince := s.selected, now-stationTimeout-s.rates.ComputeFrameQueueing()
	if !slices.Contains(s.stations, best) {
		best = nil
	}
	for _, candidate := range s.stations {
		candidate.loss.updateSamples(now, candidate.Connection)
		// The acknowledgement of this feedback shows when the station hears again.
		candidate.isFeedbackDue = candidate.isFeedbackDue || candidate.IsPeerUnresponsive() && !candidate.isUnresponsive
		candidate.isUnresponsive = candidate.IsPeerUnresponsive() && !candidate.state.IsUplinkOnly
	}
	bestWithLoss := s.findBestStation(now, best, nil)
	if best = s.findBestStation(now, best, best); s.holdDown.allowsHandover(now, bestWithLoss != best) {
		best = bestWithLoss
	}
	transmitter := s.findTransmitter(now, best)
	isTakingOver := slices.Contains(s.stations, s.transmitter) && s.transmitter.GetLastHeard() >= heardSince
	for _, candidate := range s.stations {
		candidate.SetPeerStandby(candidate.hasState && candidate != transmitter)
		if (candidate == best) != (candidate == s.selected) || (candidate == transmitter) != (candidate == s.transmitter) {
			candidate.isFeedbackDue, candidate.isTakingOver = true, isTakingOver
		}
	}
	s.selected, s.transmitter = best, transmitter
}

// findTransmitter returns selected, unless that keeps the downlink only for its gateway or recorder, and its loss makes it slower than a station with a backlog.
func (s *Space) findTransmitter(now time.Duration, selected *station) *station {
	for _, other := range s.stations {
		if other == selected || !other.state.HasBacklog || selected.state.HasBacklog || other.rankHop(now, s.rates)>>backhaulFlagCount < selected.rankHop(now, s.rates)>>backhaulFlagCount {
			continue
		}
		discounted := selected.getUplink(other, false)
		if order, _ := fleet.CompareUplinks(other.getUplink(selected, false), discounted); order < 0 && discounted != selected.getUplink(other, true) {
			return other
		}
	}
	return selected
}

func (s *Space) receiveHello(now time.Duration, frame []byte) error {
	hello, err := hop.ParseHello(frame)
	if err != nil || !s.config.Keys.GetVersions().ContainsVersion(hello.Version) {
		return session.ErrUnauthentic
	}
	for _, known := range s.stations {
		if known.MatchesHello(hello) {
			return known.ReceiveHello(now, hello)
		}
	}
	permit, err := s.config.Keys.OpenPermit(hello.Permit, s.secret)
	if err != nil {
		s.isHintDue = true
		return err
	}
	// A later leader may have corrected cluster time, which only a hop can bring on board.
	if s.hasPermitEnded(permit) && !s.timeFence.IsBelow(permit.Fence) {
		return session.ErrReplayed
	}
	isReplaced := func(old *station) bool {
		return old.permits[0].Contact == permit.Contact && old.permits[0].StationTag == permit.StationTag
	}
	if index := slices.IndexFunc(s.stations, isReplaced); index >= 0 && now-s.stations[index].acceptedAt < minHopLifetime {
		return session.ErrReplayed // The station repeats its hello.
	}
	acceptor, err := hop.Accept(now, s.rates, s.config.HopCounters, s.config.Keys.Entropy, hello, permit.HopKey)
	if err != nil {
		return err
	}
	added := &station{Acceptor: acceptor, acceptedAt: now, permits: map[uint64]*session.Permit{0: permit}, changedStreams: map[uint64]*inbound.Stream{}}
	// The spool may be older than the last pass. The streams that were saved last matter most.
	for _, stream := range slices.SortedFunc(maps.Values(s.inbox.Streams), func(a, b *inbound.Stream) int {
		return cmp.Or(cmp.Compare(b.NextSaveAt, a.NextSaveAt), cmp.Compare(a.Number, b.Number))
	}) {
		added.markChanged(stream)
	}
	// A station that dials again under the same permit has given up its earlier hop.
	s.stations = slices.DeleteFunc(s.stations, isReplaced)
	s.stations = append(s.stations[max(len(s.stations)+1-maxStationCount, 0):], added)
	return nil
}

// receiveHopFrame tries each hop's key, because a frame does not name its hop.
func (s *Space) receiveHopFrame(now time.Duration, frame []byte) error {
	for index, candidate := range slices.Backward(s.stations) {
		attempt := frame
		if index > 0 {
			attempt = bytes.Clone(frame)
		}
		if err := candidate.ReceiveFrame(now, attempt); !errors.Is(err, session.ErrUnauthentic) {
			return err
		}
	}
	return session.ErrUnauthentic
}

// readMessages leaves staged segments in their lanes, without credit, while they could not be judged or saved.
func (s *Space) readMessages(now time.Duration, from *station) {
	for lane := range hop.LaneCount {
		for from.CountReadyBytes(lane) > 0 && (lane == hop.LaneControl || s.hasTime && !s.inbox.IsFull() || !from.hasState || from.state.IsUplinkOnly) {
			s.config.Counters.countError(s.receiveMessage(now, from, from.TakeMessage(lane)))
		}
		from.SetThrottled(lane, from.CountReadyBytes(lane) > maxSegmentBytes)
	}
}

func (s *Space) receiveMessage(now time.Duration, from *station, message []byte) error {
	kind, body, err := relay.ParseMessage(message)
	switch {
	case err != nil:
	case kind == relay.KindSession:
		err = s.receiveSessionSegment(now, body)
	case kind == relay.KindState:
		from.state, err = relay.DecodeState(body)
		from.isFeedbackDue, from.hasState = from.isFeedbackDue || !from.hasState, true
	case kind == relay.KindPermit:
		err = s.receivePermit(from, body)
	case kind >= relay.KindStaged:
		err = s.receiveStagedSegment(from, from.permits[kind-relay.KindStaged], body)
	}
	return err
}

func (s *Space) receivePermit(from *station, body []byte) error {
	number, sealed, err := relay.ParseMessage(body)
	if err != nil || from.permits[number] != nil {
		return err
	}
	permit, err := s.config.Keys.OpenPermit(sealed, s.secret)
	if err != nil {
		return err
	}
	if from.permits[number] = permit; len(from.permits) > maxPermitCount {
		s.stations = slices.DeleteFunc(slices.Clone(s.stations), func(other *station) bool { return other == from }) // It dials again.
	}
	return nil
}

func (s *Space) receiveStagedSegment(from *station, permit *session.Permit, segment []byte) error {
	if permit == nil || s.config.Keys.IsRevoked(permit) {
		return session.ErrUnauthentic
	}
	plaintext, _, err := permit.Channel.Open(segment)
	if err != nil {
		return err
	}
	received, err := chunk.DecodeSegment(plaintext)
	if err != nil {
		return err
	}
	s.config.Counters.ReceivedSegments++
	for index := range received.Data {
		received.Data[index].Origin = chunk.Origin{Permit: permit, IsAutonomous: from.hasState && !from.state.HasGateway}
	}
	if s.hasEndedBeforeCorrection(permit) {
		from.refuseContent(&received)
		return nil
	}
	s.tombstones.FilterStaged(permit.Fence, &received, from.markChanged)
	if _, latest := s.config.GetTimeBounds(); !s.hasTime || latest > permit.End || !s.inbox.ReceiveContent(permit.Fence, &received) {
		s.config.Counters.DeferredSegments++
		if from.hasDropped = true; !from.state.IsUplinkOnly { // It sends everything again.
			s.inbox.Reordered.FreeMemory()
		}
	}
	return nil
}
