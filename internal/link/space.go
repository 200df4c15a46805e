package link

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/reorder"
	"github.com/kovarra-orbital/passvpn/internal/link/sealing"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// A downlink segment has this much airtime, and at least minDownlinkSegmentBytes.
	downlinkSegmentTime     = 20 * time.Millisecond
	minDownlinkSegmentBytes = 4 << 10
	// A hop normally starts within unansweredTimeout of its carrier.
	unansweredTimeout = 2 * time.Second
)

// SpaceConfig configures a Space.
type SpaceConfig struct {
	Config
	HopCounters *hop.Counters
	// DescribeBoot returns what a handshake tells the ground, apart from the secret.
	DescribeBoot func() session.Boot
	// SetTime receives the ground's cluster time, and an upper bound on its age. GetTimeBounds is valid after the first call.
	SetTime       func(received fleet.Time, maxAge time.Duration)
	GetTimeBounds func() (earliest, latest fleet.Time)
	// SaveKey, unless nil, stores each new key for ResumeKey.
	SaveKey func(SavedKey)
	// Disk, unless nil, takes the received bytes beyond a hole that exceed the memory.
	Disk *reorder.Disk
	// StartTask may be nil.
	StartTask sealing.StartTask
}

// Space is a spacecraft's end of its link, for one boot. It transmits on carrier lock, and needs no plan.
type Space struct {
	// DeferredSeals, unless nil, takes the encryption of the frames that AppendFrame appends for stations.
	DeferredSeals *session.DeferredSeals

	config SpaceConfig
	// secret lets the ground seal permits that only this boot can open.
	secret  fleet.Key
	rates   airtime.Rates
	hasTime bool
	// timeFence is that of the session that last gave the time.
	timeFence   fleet.Fence
	corrections []timeCorrection
	// postponedTime is nil unless the boot has received only imprecise times.
	postponedTime *postponedTime
	// These outlive a session, because staged segments and data segments do.
	inbox      *inbound.Inbox
	outbox     *outbox
	downlink   downlink
	tombstones *inbound.Tombstones
	// channel is nil until the first session. After ResumeKey it has no session, and no path.
	channel   *channel
	lastOrder uint64
	// minSerial is that of the ground's keys when the session began.
	minSerial uint64

	stations []*station
	// selected takes the downlink, and transmitter sends its spool. They are usually the same.
	selected, transmitter *station
	holdDown              lossHoldDown
	// carrierAt is when the carrier was acquired. A station that has not been heard since may belong to the last pass.
	carrierAt time.Duration
	// nextListener is that of the last selected station, whose hop it outlives.
	nextListener segmentcache.Window
	// answeredAt is when a station last had a two-way hop, and heard the spacecraft.
	answeredAt time.Duration
	// broadcast is set while no station can answer.
	broadcast *hop.Connection
	// fadeBroadcastAt is the start of the first broadcast in a fade that repeatFadeBroadcast has not repeated, or airtime.Never.
	fadeBroadcastAt time.Duration
	// output is the connection that takes the segments, or nil.
	output           *hop.Connection
	pathID           uint64
	interactiveUntil time.Duration

	responder session.Responder
	// respondedAt is when responder.Candidate was made.
	respondedAt time.Duration
	response    []byte
	hint        handshakeTimer
	isHintDue   bool
	// unrefreshed, unless nil, has the streams that the session has yet to read.
	unrefreshed StreamCursor
}

// NewSpace returns a link in a gap.
func NewSpace(config SpaceConfig) *Space {
	s := &Space{config: config, fadeBroadcastAt: airtime.Never, tombstones: inbound.NewTombstones()}
	if _, err := io.ReadFull(config.Keys.Entropy, s.secret[:]); err != nil {
		panic(fmt.Sprintf("read the boot's secret: %v", err))
	}
	s.outbox, s.downlink.table = newOutbox(config.Store, 0, func(*custody.LinkStream) bool { return true }), held.NewTable()
	s.downlink.paused = map[uint64]bool{}
	s.inbox = inbound.NewInbox(config.Store, func(stream *inbound.Stream) {
		for _, listener := range s.stations {
			listener.markChanged(stream)
		}
	})
	s.inbox.Reordered.Disk, s.inbox.OnLoad = config.Disk, config.OnWork
	config.Store.Subscribe(func(number uint64) {
		if s.channel != nil {
			s.refreshStream(number)
			config.OnWork()
		}
	}, func() {
		if s.channel != nil {
			s.channel.datagrams.isStale = true
			config.OnWork()
		}
	})
	return s
}

func (s *Space) refreshStream(number uint64) {
	view := readStream(s.config.Store, number)
	if committed := (segment.Range{Stream: number, End: segment.Finished}); !view.HasOutput() {
		s.downlink.table.RemoveRange(committed, airtime.Never)
	} else if committed.End = 1 + view.SendStart; view.Report.Spec == nil {
		s.downlink.table.RemoveRange(committed, airtime.Never)
	}
	s.outbox.updateStream(number, s.downlink.applyPause(number, view))
	s.channel.reporter.UpdateStream(number, view)
	s.inbox.UpdateStream(number, view)
}

// Stop gives custody the datagrams that the session has taken, or is taking. The session is unusable afterwards.
func (s *Space) Stop() {
	if s.channel != nil {
		s.channel.reportUnconfirmed()
		s.channel.setPath(path{})
	}
}

// ReceiveFrame processes a frame, and takes ownership of it. Call Advance after a batch of frames.
func (s *Space) ReceiveFrame(now time.Duration, frame []byte) {
	err := session.ErrUnauthentic
	switch session.GetKind(frame) {
	case session.KindData:
		err = s.receiveHopFrame(now, frame)
	case session.KindHello:
		err = s.receiveHello(now, frame)
	case session.KindInitiation:
		err = s.receiveInitiation(now, frame)
	}
	s.config.Counters.countError(err)
}

func (s *Space) getSession() *session.Session {
	if s.channel == nil {
		return nil
	}
	return s.channel.session
}

func (s *Space) receiveInitiation(now time.Duration, frame []byte) error {
	previous := s.responder.Candidate
	response, err := s.responder.Respond(&s.config.Keys, frame, s.getSession(), func() session.Boot {
		boot := s.config.DescribeBoot()
		if boot.Secret = s.secret; s.downlink.processSalt != 0 {
			boot.ResumedKeyID = s.downlink.key.ID
		}
		return boot
	})
	if err == nil {
		s.response = response
	}
	if s.responder.Candidate != previous {
		s.respondedAt = now
	}
	// A higher fence proves that the current leader is deposed. But if the response is lost, a new leader of the same
	// epoch has only the current session's downlink key. An initiation that a station held until AOS precedes its hop.
	if next := s.responder.CandidateFence; err == nil && s.getSession() != nil && s.channel.fence.IsBelow(next) && (next.Epoch != s.channel.fence.Epoch || s.hasTwoWayHop(now)) {
		s.startSession(s.responder.Candidate)
	}
	return err
}

func (s *Space) hasTwoWayHop(now time.Duration) bool {
	return s.rates.Send > 0 && s.selected != nil && !s.selected.state.IsUplinkOnly && !s.selected.IsPeerSilent(now) && s.selected.GetLastHeard() >= s.carrierAt
}

func (s *Space) receiveSessionSegment(now time.Duration, segment []byte) error {
	addressed := s.getSession()
	if !addressed.IsAddressed(segment) {
		addressed = s.responder.Candidate
	}
	plaintext, number, err := addressed.Open(segment)
	if s.isHintDue = s.isHintDue || errors.Is(err, session.ErrUnauthentic); err != nil {
		return err
	}
	if addressed != s.getSession() {
		s.startSession(addressed)
	}
	received, err := chunk.DecodeSegment(plaintext)
	if err == nil {
		s.tombstones.RecordCloses(s.channel.fence, &received)
		s.channel.receiveSegment(now, number, &received, s.inbox)
		if received.DataSalt != 0 {
			s.receiveSalt(received.DataSalt)
		}
		if received.Verdict != nil {
			s.receiveVerdict(now, received.Verdict)
		}
	}
	return err
}

func (s *Space) startSession(established *session.Session) {
	fence := s.responder.CandidateFence
	s.inbox.Flush(airtime.Never)
	if s.Stop(); s.channel != nil && s.channel.fence.Epoch != fence.Epoch {
		s.setDataKey(session.DataKey{})
	}
	if minSerial := s.config.Keys.GetMinSerial(); minSerial != s.minSerial {
		s.minSerial = minSerial
		inbound.ForgetOrdersAbove(fence, s.inbox, s.tombstones)
	}
	s.startChannel(s.respondedAt, established, fence)
}

func (s *Space) startChannel(now time.Duration, established *session.Session, fence fleet.Fence) {
	s.config.Store.StartSession(custody.PeerBoot{GroundEpoch: fence.Epoch + 1})
	s.channel = newChannel(&s.config.Config, established, fence, &s.lastOrder)
	s.channel.ages = segmentAges{sessionAt: now, receiptedAt: now}
	s.channel.outbox, s.downlink.nextClaimAt = s.outbox, 0
	s.resendUnheld()
	earliest, _ := s.config.GetTimeBounds()
	s.channel.tallies = &s.inbox.Tallies
	s.channel.tallies.StartSession(earliest)
	s.channel.setTime = s.receiveTime
	s.unrefreshed = s.config.Store.OpenCursor()
	refreshNextStreams(now, &s.unrefreshed, s.refreshStream)
}

// Advance does what is due under the carrier's rates, and returns when to call it again. Call AppendFrame afterwards.
func (s *Space) Advance(now time.Duration, rates airtime.Rates) (deadline time.Duration) {
	if s.sendBatch(); s.rates.Send == 0 {
		s.hint, s.carrierAt = handshakeTimer{}, now
	}
	if s.rates = rates; rates.Receive > 0 {
		s.inbox.Rates = rates // It keeps the last ones for the frames that arrive after LOS.
	}
	for _, from := range s.stations {
		if rates.Receive > 0 {
			from.SetRates(rates)
		}
		from.SetRemainingTime(s.getRemainingTime(from))
		s.readMessages(now, from)
	}
	s.selectStation(now)
	deadline = min(refreshNextStreams(now, &s.unrefreshed, s.refreshStream), s.inbox.Flush(now), s.advancePostponedTime(now))
	for _, listener := range s.stations {
		listener.setExpedited(listener.Connection == s.output && s.hasExpedited(listener.hasExpedited))
		deadline = min(deadline, listener.sendFeedback(now, rates.Send, listener == s.selected, listener == s.transmitter), listener.GetLastHeard()+stationRetention+hop.ComputeSilenceAllowance(rates))
	}
	if s.channel == nil {
		return deadline
	}
	hasListener, listenerDeadline := s.updateListener(now)
	s.selectOutput(now, hasListener)
	deadline = min(deadline, listenerDeadline)
	sender, rate := s.outbox, s.downlink.rate
	if rate == 0 {
		return deadline
	}
	sender.segmentBytes = min(max(rate.CountBytes(downlinkSegmentTime), minDownlinkSegmentBytes), maxSegmentBytes)
	if s.postponedTime != nil {
		return deadline
	}
	liveBytes := max(rate.CountBytes(computeLiveHorizon(s.config.Store)), 2*custody.OpeningBytes)
	deadline = min(deadline, sender.releaseBytes(now, horizon{rate: rate, liveBytes: liveBytes, unsealedBytes: math.MaxInt}), s.channel.advanceDatagrams(now, sender))
	return min(deadline, s.advanceResends(now))
}

// updateListener reports whether a receive-only contact may use a downlink that no two-way station takes, and returns when to call it again.
// The spacecraft has no plan. It presumes such a contact until a station has answered, and then needs an announcement.
func (s *Space) updateListener(now time.Duration) (hasListener bool, deadline time.Duration) {
	if s.hasTwoWayHop(now) && s.selected.IsConfirmed() {
		s.answeredAt = now
	}
	if s.rates.Send > 0 && s.answeredAt < s.carrierAt {
		return now-s.carrierAt > unansweredTimeout+hop.ComputeSilenceAllowance(s.rates), now + stationTimeout
	}
	if s.selected != nil {
		s.nextListener = s.selected.state.NextListener
		s.nextListener.End = min(s.nextListener.End, s.selected.permits[0].End) // A false state must not affect later passes.
	}
	if !s.hasTime || s.rates.Send == 0 || s.nextListener.End == 0 {
		return false, airtime.Never
	}
	earliest, latest := s.config.GetTimeBounds()
	if latest >= s.nextListener.End {
		return false, airtime.Never
	}
	return earliest >= s.nextListener.Start, now + stationTimeout // No frame arrives in a fade.
}

// selectOutput leaves the downlink on board while no station could forward or record it.
func (s *Space) selectOutput(now time.Duration, hasListener bool) {
	isOneWay := s.rates.Send > 0 && (s.rates.Receive == 0 || s.selected != nil && (s.selected.state.IsUplinkOnly || s.selected.state.HasListener))
	if isOneWay || hasListener && s.fadeBroadcastAt < s.carrierAt {
		s.repeatFadeBroadcast(now)
	}
	if !isOneWay && hasListener && s.answeredAt < now {
		isOneWay, s.fadeBroadcastAt = true, min(s.fadeBroadcastAt, now)
	}
	if s.rates.Receive == 0 && s.rates.Send > 0 {
		s.response = nil // The leader would change to a session whose first segment it cannot send.
	}
	if s.broadcast != nil && !isOneWay {
		s.stopBroadcast(now)
	} else if s.broadcast == nil && isOneWay {
		s.startBroadcast(now)
	}
	d, output, next := &s.downlink, s.broadcast, path{}
	if d.rate = 0; isOneWay {
		next.rates.Send = s.rates.Send
		s.setSite(held.Site{Holder: held.Holder{IsBroadcast: true}})
		output.SetRates(next.rates)
	} else if s.hasTwoWayHop(now) && (s.selected.state.HasGateway || s.selected.state.RecorderTag != 0) {
		state := &s.selected.state
		if output, d.siteTag = s.selected.Connection, cmp.Or(state.RecorderTag, state.ExpeditedTag); state.HasGateway {
			next = path{rates: s.rates, isReliable: !state.IsEnding && !state.IsDownlinkChanging}
		}
		site := held.Site{Holder: held.Holder{RecorderTag: state.RecorderTag}, ExpeditedTag: state.ExpeditedTag}
		if state.HasGateway && output == s.output && now < d.bypassUntil {
			site = held.Site{}
		}
		if site.IsShortOfSpace, site.StartedAt = site.RecorderTag == 0 || state.IsShortOfSpace, d.holder.StartedAt; output != s.output {
			site.StartedAt = now
		}
		s.setSite(site)
	}
	if output != nil {
		d.rate = s.rates.Send
	}
	if output != nil && output != s.output {
		s.output, s.pathID, d.firstLossAt, d.expeditedHopEnd = output, s.pathID+1, airtime.Never, 0
		d.repeats, d.hasVerdict, d.nextSweepAt, d.nextClaimAt, d.nextRepeatAt, d.bypassUntil = nil, false, 0, 0, 0, 0
	}
	if next.id = s.pathID; s.channel.session != nil {
		s.channel.setPath(next)
	}
}

// AppendFrame appends the next frame to buffer, if there is anything to send. Call Advance after the last of a series of frames.
func (s *Space) AppendFrame(now time.Duration, buffer []byte) []byte {
	switch {
	case s.rates.Send == 0:
		return buffer
	case s.response != nil:
		buffer, s.response = append(buffer, s.response...), nil
		return buffer
	case now >= s.getHintDeadline():
		s.isHintDue = false
		s.hint.recordRepeat(now, s.rates.Send, len(noSessionHint))
		return append(buffer, noSessionHint...)
	}
	if s.downlink.rate > 0 {
		s.fillLanes(now)
	}
	// The other stations need only acknowledgements and repairs, so they go first.
	for _, isOutput := range [...]bool{false, true} {
		for _, listener := range s.stations {
			if (listener.Connection == s.output) != isOutput || listener.state.IsUplinkOnly {
				continue
			}
			listener.DeferSeals(s.DeferredSeals)
			if extended := listener.AppendFrame(now, buffer); len(extended) > len(buffer) {
				return extended
			}
		}
	}
	if s.broadcast != nil {
		if extended := s.broadcast.AppendFrame(now, buffer); len(extended) > len(buffer) {
			return extended
		}
	}
	s.sendBatch()
	return buffer
}

func (s *Space) getHintDeadline() time.Duration {
	if s.isHintDue || s.getSession() == nil && s.responder.Candidate == nil {
		return s.hint.dueAt
	}
	return airtime.Never
}

func (s *Space) sendSegment(lane hop.Lane, sealed []byte) {
	if sealed != nil {
		s.output.Send(lane, []byte{relay.KindSession}, sealed)
	}
}

// fillLanes seals segments only for lanes that are about to run empty.
func (s *Space) fillLanes(now time.Duration) {
	c := s.channel
	if s.output.NeedsMessage(hop.LaneControl) {
		s.sendSegment(hop.LaneControl, c.sealControl(now))
	}
	datagramLane := hop.LaneCommand
	if c.datagrams.takenBytes > custody.OpeningBytes {
		datagramLane = hop.LaneBulk
	}
	hasRoom := s.output.NeedsMessage(datagramLane)
	if s.output.NeedsMessage(hop.LaneBulk) { // This probe goes first, because data segments can fill the lane.
		s.sendSegment(hop.LaneBulk, c.sealProbe(now, hop.LaneBulk))
		s.sendBatch()
	}
	for next := s.outbox.peekCursor(); next != nil && s.sendStream(now, next); next = s.outbox.peekCursor() {
	}
	if s.downlink.batch.Start(s.downlink.cipher, s.config.StartTask); s.output.NeedsMessage(hop.LaneBulk) {
		s.sendBatch()
	}
	if hasRoom && len(c.datagrams.taken) > 0 {
		s.sendSegment(datagramLane, c.sealDatagrams(now, datagramLane))
	}
	if s.output.NeedsMessage(hop.LaneCommand) {
		s.sendSegment(hop.LaneCommand, c.sealProbe(now, hop.LaneCommand))
	}
}

// sendStream reports false if the next segment has to wait for its lane or its key.
func (s *Space) sendStream(now time.Duration, next *cursor) bool {
	if !s.usesSession(next) {
		return s.addDataSegment(now, next)
	}
	if !s.output.NeedsMessage(hop.LaneCommand) {
		return false
	}
	builder := s.channel.startSegment()
	if entry, ranges := s.outbox.fillSegment(builder); len(ranges) > 0 {
		if s.sendSegment(hop.LaneCommand, s.channel.sealSegment(now, hop.LaneCommand, builder, &sentSegment{ranges: ranges})); entry.IsKeystroke() {
			s.interactiveUntil = now + segmentcache.InteractiveTime
		}
	}
	return true
}

// GetSendDeadline returns when AppendFrame will have something to send although nothing else has happened.
func (s *Space) GetSendDeadline() time.Duration {
	if s.rates.Send == 0 {
		return airtime.Never
	}
	deadline := s.getHintDeadline()
	if s.channel != nil && s.output != nil && s.output.CountQueuedBytes() == 0 {
		deadline = min(deadline, s.channel.getDeadline())
	}
	for _, listener := range s.stations {
		if !listener.state.IsUplinkOnly {
			deadline = min(deadline, listener.GetDeadline())
		}
	}
	if s.broadcast != nil {
		deadline = min(deadline, s.broadcast.GetDeadline())
	}
	return deadline
}

// IsInteractive reports whether a stream has recently sent what may be a keystroke.
func (s *Space) IsInteractive(now time.Duration) bool { return now < s.interactiveUntil }
