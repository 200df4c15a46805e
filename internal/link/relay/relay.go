// Package relay is a station's part of the link for one contact: it fills the spool
// from the leader's updates, transmits it over the hop, and collects the downlink.
//
// It runs the pass by itself, so it needs the leader only for new traffic. It holds
// no key that opens a segment. A Relay has no I/O, and is not safe for concurrent use.
package relay

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// A station that loses its turn has at least this much airtime queued at its radio.
	takeoverSkipTime = 60 * time.Millisecond
	// Feedback on that arrives within takeoverTimeout.
	takeoverTimeout = 500 * time.Millisecond
	// Frames are presumed lost for this long before the radio reports a loss of lock.
	lockLossDelay = 4 * time.Second
	// A receive-only contact is announced from this long after its AOS until this long before its LOS.
	listenerStartMargin = time.Second
	listenerEndMargin   = 500 * time.Millisecond
	// A station that has lost its turn sends its remaining bulk blocks in at most 1/replacedShareDivisor of the time.
	replacedShareDivisor = 32
)

// Counters are totals over any number of relays.
type Counters struct {
	Hop   hop.Counters
	Spool SpoolCounters
}

// SpoolCounters count segment bytes and frames.
type SpoolCounters struct {
	// SpooledBytes arrived from gateways, and TransmittedBytes went to the hop. The rest was revoked, duplicate or left at LOS.
	SpooledBytes, TransmittedBytes uint64
	// AutonomousBytes is the part of TransmittedBytes that was sent without a gateway.
	AutonomousBytes uint64
	// IgnoredFrames were not authentic. In an overlap, those for the other station are.
	IgnoredFrames uint64
}

// Conditions describes the station and its carrier.
type Conditions struct {
	// Rates is zero without lock.
	Rates                  airtime.Rates
	HasGateway, IsDraining bool
	// MayTransmit is false once the station has been without a gateway for longer than its operator allows.
	MayTransmit bool
	IsEnding    bool
	ClusterTime fleet.Time
	// These are as in State.
	RecorderTag, ExpeditedTag                    uint32
	IsBehind, IsShortOfSpace, IsDownlinkChanging bool
	// BroadcastKey is zero unless a leader has given one.
	BroadcastKey fleet.Key
}

// Relay serves one contact. Times are monotonic.
type Relay struct {
	counters  *Counters
	entropy   io.Reader
	spool     *segmentcache.Spool
	leader    leaderState
	protected protectedTable

	conditions Conditions
	// dialer is nil without an uplink or a grant.
	dialer   *hop.Dialer
	listener hop.Listener
	// The remaining fields describe the dialer.
	isSelected, sendsCommands, hasExpedited bool
	revocations                             hopRevocations
	// selectedAt is the last time at which IsStandby was false.
	selectedAt time.Duration
	// After a handover, the next takeoverBytes are presumed to arrive from the previous station.
	takeoverBytes int
	// inFlightUntil is 0 if the next feedback ends the spool's marks.
	inFlightUntil time.Duration
	sentState     State
	// permits has the grants by their numbers, and lanePermits which of them each lane has carried.
	permits          []*segmentcache.Grant
	lanePermits      [hop.LaneCount]map[int]bool
	interactiveUntil time.Duration
	// nextRepeatAt is the earliest start of a round of repeats.
	nextRepeatAt time.Duration
	turns        repeatTurns
	// truncated is the latest repeat that a revocation or a new message has preempted.
	truncated truncatedRepeat
}

// New returns a relay with an empty spool.
func New(counters *Counters, entropy io.Reader) *Relay {
	return &Relay{counters: counters, entropy: entropy, spool: segmentcache.New()}
}

// CountSpoolBytes returns the memory that the spool takes.
func (r *Relay) CountSpoolBytes() int { return r.spool.CountBytes() }

// IsInteractive reports whether a stream has recently sent what may be a keystroke.
func (r *Relay) IsInteractive(now time.Duration) bool { return now < r.interactiveUntil }

// SetConditions must precede the other methods after any change.
func (r *Relay) SetConditions(now time.Duration, conditions Conditions) {
	r.conditions = conditions
	r.advanceProtected(now)
	switch {
	case r.dialer == nil:
	case conditions.Rates.Send == 0 && r.dialer.IsOneWay():
		r.interruptOneWayHop()
		r.closeHop()
	case conditions.Rates.Send == 0 || r.dialer.IsOneWay() != (conditions.Rates.Receive == 0):
		r.closeHop()
	}
	if r.openHop(now); r.dialer != nil {
		r.dialer.SetRates(conditions.Rates)
		r.sendState()
	}
}

func (r *Relay) openHop(now time.Duration) {
	grant := r.leader.grant
	if r.dialer != nil || grant == nil || grant.IsEmpty() || r.conditions.Rates.Send == 0 {
		return
	}
	r.dialer = hop.Dial(now, r.conditions.Rates, &r.counters.Hop, r.entropy, min(grant.Version, session.SupportedVersions.Max), grant.Permit, grant.HopKey)
	r.isSelected, r.sentState, r.permits = !grant.IsOverlapping || r.dialer.IsOneWay(), State{}, []*segmentcache.Grant{grant}
	r.revocations.streamEnds, r.sendsCommands, r.hasExpedited = map[uint64]hop.Position{}, false, false
	r.resetLanePermits()
	if r.dialer.IsOneWay() {
		r.spool.ExpireInFlight(false)
	}
	r.sendState()
	r.dialer.RepeatQueued(hop.LaneControl)
}

func (r *Relay) resetLanePermits() {
	for lane := range r.lanePermits {
		r.lanePermits[lane] = map[int]bool{0: true} // The hello has permit 0.
	}
}

func (r *Relay) closeHop() {
	if r.dialer != nil {
		r.spool.Rewind()
		r.spool.ResumeStreams()
		r.dialer, r.revocations, r.protected.pieces, r.protected.protectedCount, r.turns = nil, hopRevocations{}, nil, 0, repeatTurns{}
	}
}

func (r *Relay) sendState() {
	current := &r.conditions
	state := State{
		HasGateway: current.HasGateway, IsEnding: current.IsEnding, IsDraining: current.IsDraining, IsUplinkOnly: r.dialer.IsOneWay(), UplinkRate: current.Rates.Send,
		HasBacklog:  !current.HasGateway && current.MayTransmit && r.spool.Peek() != nil,
		HasListener: !current.HasGateway && r.hasListener(), NextListener: r.findNextListener(),
		RecorderTag: current.RecorderTag, ExpeditedTag: current.ExpeditedTag, IsBehind: current.IsBehind, IsShortOfSpace: current.IsShortOfSpace,
		IsDownlinkChanging: current.IsDownlinkChanging,
	}
	if state != r.sentState {
		r.sentState = state
		r.dialer.Send(hop.LaneControl, state.encode())
	}
}

// hasListener reports whether a receive-only contact is in progress, with a margin for its lock.
func (r *Relay) hasListener() bool {
	return slices.ContainsFunc(r.leader.listeners, func(window segmentcache.Window) bool {
		return r.conditions.ClusterTime >= window.Start.Add(listenerStartMargin) && r.conditions.ClusterTime < window.End.Add(-listenerEndMargin)
	})
}

// findNextListener returns State.NextListener, with the margins of hasListener. It joins contacts that follow each other without a gap.
func (r *Relay) findNextListener() (next segmentcache.Window) {
	for _, window := range r.leader.listeners {
		switch end := window.End.Add(-listenerEndMargin); {
		case next.End != 0 && window.Start <= next.End.Add(listenerEndMargin):
			next.End = max(next.End, end)
		case next.End <= r.conditions.ClusterTime:
			next = segmentcache.Window{Start: window.Start.Add(listenerStartMargin), End: end}
		}
	}
	if next.End <= r.conditions.ClusterTime {
		return segmentcache.Window{}
	}
	return next
}

// OpenAhead is that of hop.Connection. It may return nil.
func (r *Relay) OpenAhead(frames [][]byte) (task func()) {
	if r.dialer == nil {
		return nil
	}
	return r.dialer.OpenAhead(frames)
}

// ReceiveFrame takes ownership of a frame of the hop. It returns false for any other frame, which belongs to the leader.
func (r *Relay) ReceiveFrame(now time.Duration, frame []byte) (isConsumed bool) {
	err := session.ErrUnauthentic
	switch kind := session.GetKind(frame); {
	case kind == session.KindBroadcast:
		err = r.listener.ReceiveFrame(now, r.conditions.Rates.Receive, &r.counters.Hop, r.conditions.BroadcastKey, frame)
	case kind == session.KindResponse:
		r.leader.sessionFence = r.GetFence()
		return false
	case kind != session.KindWelcome && kind != session.KindData:
		return false
	case r.dialer == nil:
	case kind == session.KindWelcome:
		err = r.dialer.ReceiveWelcome(now, frame)
	default:
		err = r.dialer.ReceiveFrame(now, frame)
	}
	if errors.Is(err, hop.ErrRestarted) {
		r.closeHop()
	} else if err != nil {
		r.counters.Spool.IgnoredFrames++
	}
	return true
}

// TakeSegment removes and returns the next received segment of a lane, or nil. Its kind is KindSession, KindData or KindUnrecordedData.
func (r *Relay) TakeSegment(lane hop.Lane) (kind uint64, sealed []byte) {
	for _, connection := range r.listConnections() {
		for connection != nil && connection.CountReadyBytes(lane) > 0 {
			switch kind, body, err := ParseMessage(connection.TakeMessage(lane)); {
			case err != nil || len(body) == 0:
			case kind == KindSession || kind == KindData || kind == KindUnrecordedData:
				return kind, body
			case kind == KindFeedback && r.dialer != nil && connection == r.dialer.Connection:
				r.applyFeedback(body)
			}
		}
	}
	return 0, nil
}

func (r *Relay) listConnections() (connections [3]*hop.Connection) {
	if copy(connections[:], r.listener.Connections[:]); r.dialer != nil {
		connections[2] = r.dialer.Connection
	}
	return connections
}

// CountReadyBytes returns the bytes that TakeSegment has for a lane.
func (r *Relay) CountReadyBytes(lane hop.Lane) (byteCount int) {
	for _, connection := range r.listConnections() {
		if connection != nil {
			byteCount += connection.CountReadyBytes(lane)
		}
	}
	return byteCount
}

// SetThrottled withholds or restores the spacecraft's credit for a lane.
func (r *Relay) SetThrottled(lane hop.Lane, isThrottled bool) {
	if r.dialer != nil {
		r.dialer.SetThrottled(lane, isThrottled)
	}
}

// HasExpedited is that of the spacecraft's last Feedback.
func (r *Relay) HasExpedited() bool { return r.hasExpedited }

func (r *Relay) applyFeedback(body []byte) {
	feedback, err := decodeFeedback(body)
	if err != nil {
		return
	}
	if feedback.IsTakingOver && !r.isSelected {
		r.takeoverBytes = r.conditions.Rates.Send.CountBytes(takeoverSkipTime)
	}
	if r.isSelected, r.sendsCommands, r.hasExpedited = feedback.IsSelected, feedback.SendsCommands, feedback.HasExpedited; feedback.HasDropped {
		r.spool.Rewind()
	}
	for _, progress := range feedback.Progress {
		if progress.IsRefused {
			r.spool.MarkLost(progress.Stream)
			continue
		}
		if !r.conditions.HasGateway && r.spool.HasStream(progress.Stream) {
			r.protected.setPosition(progress.Stream, progress.Position)
		}
		r.spool.Confirm(progress.Stream, progress.Position)
		r.spool.SetPaused(progress.Stream, progress.IsPaused)
	}
	if r.inFlightUntil == 0 {
		r.spool.ExpireInFlight(true)
	}
}

// AppendFrame appends the next frame to buffer, if there is anything to send. The radio can transmit remainingBytes before the planned LOS.
func (r *Relay) AppendFrame(now time.Duration, buffer []byte, remainingBytes int) []byte {
	if r.dialer == nil || !r.conditions.MayTransmit {
		return buffer
	}
	// A spacecraft that has dropped the hop would refuse a hello with the permit of the shorter contact.
	if r.permits[0].End < r.leader.grant.End && r.dialer.IsPeerSilent(now) {
		r.closeHop()
		r.openHop(now)
	}
	r.advanceTakeover(now)
	r.limitBulkLane(now)
	assignedBytes := min(remainingBytes, r.countBytesUntilStandby())
	r.advanceTurn(now, assignedBytes)
	for (r.isSelected || r.sendsCommands && isCommand(r.spool.Peek())) && r.sendEntry(now, assignedBytes-r.dialer.CountQueuedBytes()) {
	}
	r.dialer.LimitFrames(remainingBytes - remainingBytes/32) // A frame that LOS cuts is lost whole.
	return r.dialer.AppendFrame(now, buffer)
}

// isCommand accepts nil.
func isCommand(entry *segmentcache.Stored) bool {
	return entry != nil && (entry.IsSmall || entry.Priority == fleet.PriorityExpedited)
}

// countBytesUntilStandby returns how much the radio can transmit before the uplink is assigned to another station.
func (r *Relay) countBytesUntilStandby() int {
	for _, window := range r.leader.standbyWindows {
		if now := r.conditions.ClusterTime; now < window.End {
			return r.conditions.Rates.Send.CountBytes(max(window.Start.Sub(now), 0))
		}
	}
	return math.MaxInt
}

// limitBulkLane leaves the spacecraft's receiver to the station that has taken over, which repeats the same bytes after takeoverTimeout.
// A revocation waits for those blocks, so it lifts the limit.
func (r *Relay) limitBulkLane(now time.Duration) {
	factor := 0
	if !r.dialer.IsStandby() || r.sendsCommands {
		r.selectedAt = now
	} else if now > r.selectedAt+takeoverTimeout && len(r.revocations.pending) == 0 {
		factor = replacedShareDivisor
	}
	r.dialer.SetBulkSpacing(factor)
}

// advanceTakeover skips what the previous station is transmitting. A command is repeated instead, because a wrong mark would delay it.
func (r *Relay) advanceTakeover(now time.Duration) {
	if r.inFlightUntil != 0 && now >= r.inFlightUntil {
		r.inFlightUntil = 0
		r.spool.ExpireInFlight(true)
	}
	for r.takeoverBytes > 0 {
		entry := r.spool.Peek()
		if entry == nil || entry.IsSmall {
			break
		}
		r.takeoverBytes, r.inFlightUntil = r.takeoverBytes-max(len(entry.Segment), 1), now+takeoverTimeout
		r.spool.MarkInFlight(entry)
	}
	r.takeoverBytes = 0
}

// sendEntry moves the spool's next segment to its lane, and reports whether to call it again.
func (r *Relay) sendEntry(now time.Duration, remainingBytes int) bool {
	entry, lane := r.spool.Peek(), hop.LaneBulk
	if r.dialer.IsOneWay() && r.isRepeatDue(now, entry) {
		return r.sendRepeat(now, remainingBytes)
	}
	if entry == nil || remainingBytes <= 0 {
		return false
	}
	// The next one-way pass continues after these bytes, so their parity must precede LOS. A last command may follow that.
	mayLackParity := r.dialer.IsOneWay() && remainingBytes < 2*len(entry.Segment)+r.dialer.CountParityBytes()
	if mayLackParity && (!entry.IsSmall || r.dialer.CountParityBytes() > 0) {
		return false
	}
	if entry.IsLive && !r.conditions.HasGateway {
		r.spool.Drop(entry)
		return true
	}
	if entry.IsSmall {
		lane = hop.LaneCommand
	}
	if !r.dialer.NeedsMessage(lane) {
		return false
	}
	if r.dialer.IsOneWay() || !r.conditions.HasGateway { // Otherwise the session carries the reports.
		for _, report := range r.spool.TakeSkippedReports(entry) {
			r.sendSegments(lane, report, remainingBytes)
		}
	}
	r.sendSegments(lane, entry, remainingBytes)
	if entry.MayLackParity = mayLackParity; entry.IsSmall && entry.Priority == fleet.PriorityExpedited && entry.Pieces[0].Start == 0 && len(entry.Segment) < 2*fleet.MaxFrameBytes {
		r.dialer.RepeatQueued(lane)
	}
	if entry.IsKeystroke() {
		r.interactiveUntil = now + segmentcache.InteractiveTime
	}
	if r.dialer.IsOneWay() {
		r.markSentOneWay(entry)
		r.recordWrite(now, entry)
	} else {
		r.spool.MarkSent(entry)
	}
	return true
}

func (r *Relay) sendSegments(lane hop.Lane, entry *segmentcache.Stored, remainingBytes int) {
	segments, byteCount := r.spool.ListSegments(entry, remainingBytes)
	for _, segment := range segments {
		r.dialer.Send(lane, wire.AppendVarints(nil, KindStaged+r.sendPermit(lane, entry.Grant)), segment)
	}
	if r.counters.Spool.TransmittedBytes += uint64(byteCount); !r.conditions.HasGateway {
		r.counters.Spool.AutonomousBytes += uint64(byteCount)
	}
	for _, piece := range entry.Pieces {
		r.revocations.streamEnds[piece.Stream] = r.dialer.GetPosition()
	}
}

// sendPermit returns the number of a grant's permit, which it sends if the lane has not carried it.
func (r *Relay) sendPermit(lane hop.Lane, grant *segmentcache.Grant) uint64 {
	index := slices.Index(r.permits, grant)
	if index < 0 {
		index, r.permits = len(r.permits), append(r.permits, grant)
	}
	if !r.lanePermits[lane][index] {
		r.lanePermits[lane][index] = true
		r.dialer.Send(lane, wire.AppendVarints(nil, KindPermit, uint64(index)), grant.Permit)
	}
	return uint64(index)
}

// GetDeadline returns when AppendFrame will have something to send although nothing else has happened.
func (r *Relay) GetDeadline() time.Duration {
	if r.dialer == nil || !r.conditions.MayTransmit {
		return airtime.Never
	}
	return r.dialer.GetDeadline()
}
