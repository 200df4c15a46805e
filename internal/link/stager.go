package link

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// permitGrace follows the planned LOS. It covers the error of the spacecraft's upper clock bound after a long gap.
	permitGrace = time.Minute
	// A spool is filled at up to this many times the uplink's rate, or minStagingRate. In a pass, a burst that fills the backhaul would delay live traffic.
	stagingRateFactor = 16
	lockedRateFactor  = 4
	minStagingRate    = 1_000_000
	stagingInterval   = 20 * time.Millisecond
	// maxUpdateBytes keeps a command from waiting long behind an update.
	maxUpdateBytes = 256 << 10
	// A preview is small enough for the transport to send it twice.
	maxPreviewBytes = 2000
	// An update is sent at least this often, so that either side soon notices a lost message or a restart.
	idleUpdateInterval   = time.Second
	lockedUpdateInterval = 250 * time.Millisecond
	// An epoch reads every stream, so after epochBurstCount of them a station gets one in each epochInterval.
	epochInterval   = time.Second
	epochBurstCount = 3

	// segmentOverheadBytes is what a segment of one stream adds to its bytes.
	segmentOverheadBytes = 32
	// A larger uplink segment would delay other customers for more than it saves.
	maxUplinkSegmentTime  = 100 * time.Millisecond
	minUplinkSegmentBytes = 8 << 10
	// Parts protect a segment only from a planned LOS, so in a short pass it takes no longer than this.
	maxSplitSegmentTime = 5 * time.Second
	// The last datagram is taken this long, plus a backhaul round trip, before LOS.
	endingTime = 120 * time.Millisecond
)

// Contact describes a contact that is in progress or near, and the backhaul to its station.
type Contact struct {
	ID         fleet.ContactID
	Station    string
	Start, End fleet.Time
	// IsUplinkOnly says that no part of it has a planned downlink.
	IsUplinkOnly bool
	// AssignedBytes is the planned volume that remains for it.
	AssignedBytes int
	// UplinkChangeAt, unless 0, is the next planned fall of its uplink rate or loss of its downlink, or one that its route has yet to show.
	UplinkChangeAt fleet.Time
	// IsOverlapping says that another contact is in progress at its AOS.
	IsOverlapping bool
	// Listeners and StandbyWindows are as in segmentcache.Update.
	Listeners, StandbyWindows []segmentcache.Window
	// IsLocked says that it has a route. Rates has the route's rates, or else the planned ones.
	IsLocked bool
	Rates    airtime.Rates
	// PassBytes is its whole uplink volume. VolumeBytes is the volume of all contacts from now until its End.
	PassBytes, VolumeBytes int
	IsConnected            bool
	RoundTrip              time.Duration
	// QueuedBytes of updates wait for the backhaul.
	QueuedBytes int
}

// stager keeps one contact's spool filled. It assumes nothing that a lost
// message or a restarted station could falsify without the station's status showing it.
type stager struct {
	ground  *Ground
	contact Contact
	permit  *session.Permit
	// spoolEnd is the latest LOS with which the station may hold segments of this contact.
	spoolEnd fleet.Time
	// savedBytes is custody.Spool.Bytes, which may be from an earlier leader. It does not change before nextSampleAt.
	savedBytes   int
	nextSampleAt time.Duration
	outbox       *outbox
	// pending collects the next update.
	pending   segmentcache.Update
	confirmed map[uint64]uint64
	// revocations has, for each stream, the number of the update with its revocation, until the station can transmit no more of it.
	revocations map[uint64]uint64
	// status is the station's latest, apart from its streams.
	status      segmentcache.Status
	statusCount uint64
	statusAt    time.Duration
	// sessionStartCount, unless 0, is the UpdateCount at which the station will have the first segment of the session.
	sessionStartCount uint64
	// unheardBytes is Store.CountUnheardBytes at that status.
	unheardBytes int
	// hasAllStreams says that this epoch has read custody's streams, and isSpoolListed that the station has listed its own.
	hasAllStreams, isSpoolListed bool
	// isOutOfSync says that the next update must start a new epoch, at nextEpochAt or later.
	isOutOfSync bool
	nextEpochAt time.Duration
	// isInterrupted stops live releases until the spacecraft answers, so that bytes which expire meanwhile are not in doubt.
	isInterrupted bool
	// isOneWay says that the contact's last route, or else its plan, has no downlink.
	isOneWay bool
	// unreportedBytes is what Contact.AssignedBytes left for the spool at the last status.
	unreportedBytes int
	// retracted has the streams whose position has fallen during this uplink-only pass, until the station reports their repeat.
	retracted map[uint64]bool
	// skipped has the bytes in flight that peekCursor has passed, and repeatedBytes counts those to which it has returned.
	skipped                    []byteRange
	repeatedBytes              int
	lastSentAt, scheduledUntil time.Duration
}

// startEpoch forgets what the spool holds. The station's first statuses say it again.
func (s *stager) startEpoch(now time.Duration) {
	g := s.ground
	s.nextEpochAt, s.hasAllStreams, s.isSpoolListed = max(s.nextEpochAt, now-epochBurstCount*epochInterval)+epochInterval, false, false
	*g.config.LastOrder++
	s.pending = segmentcache.Update{Contact: s.contact.ID, Fence: g.config.Fence, Epoch: *g.config.LastOrder, Grant: &segmentcache.Grant{
		KeyTag: g.config.Keys.DeriveKeyTag(g.peer.Secret), End: s.permit.End, Version: g.getVersion(), Permit: s.permit.Sealed, HopKey: s.permit.HopKey,
		IsOverlapping: s.contact.IsOverlapping, RepeatBytes: s.countRepeatBytes(),
	}}
	s.pending.Revocations, s.pending.InFlight = slices.Sorted(maps.Keys(s.revocations)), g.inFlight.buildMessage()
	for number := range s.revocations {
		s.revocations[number] = 0
	}
	s.outbox, s.confirmed, s.statusCount, s.isOutOfSync = newOutbox(g.config.Store, s.contact.End, s.isLive), map[uint64]uint64{}, 0, false
	s.outbox.segmentBytes, s.sessionStartCount = s.computeSegmentBytes(), 0
}

// isLive selects what must not wait in a spool. Without a counter, a restart fails every released stream that the spacecraft has not reported.
func (s *stager) isLive(view *custody.LinkStream) bool {
	return view.StageableUntil <= s.contact.End || !s.ground.config.IsStagingEnabled || view.Report.Spec != nil && !s.ground.peer.HasCounter
}

// computeSegmentBytes balances a segment's overhead against the half of one that LOS cuts off.
// A power of two gives passes of different lengths common boundaries.
func (s *stager) computeSegmentBytes() int {
	rate, balancedBytes := s.contact.Rates.Send, 1<<int(math.Round(math.Log2(2*segmentOverheadBytes*float64(max(s.contact.PassBytes, 1)))/2))
	minBytes := max(min(rate.CountBytes(maxSplitSegmentTime), minUplinkSegmentBytes), fleet.MaxFrameBytes/4)
	return max(min(balancedBytes, max(rate.CountBytes(maxUplinkSegmentTime), minUplinkSegmentBytes), maxSegmentBytes), minBytes)
}

func (s *stager) setContact(contact Contact) {
	if contact.IsLocked {
		s.isOneWay = contact.Rates.Receive == 0
	} else if s.outbox == nil {
		s.isOneWay = contact.IsUplinkOnly
	}
	s.isInterrupted = s.isInterrupted || s.contact.IsLocked && !contact.IsLocked
	// A lost connection has probably lost an update, which the station would need a round trip to report.
	s.contact, s.isOutOfSync = contact, s.isOutOfSync || !contact.IsConnected
}

// updateStream follows a change in custody.
func (s *stager) updateStream(number uint64, view *custody.LinkStream) {
	view, s.outbox.isInPass = s.withholdLastByte(number, view), s.contact.IsLocked
	if c := s.outbox.cursors[number]; c != nil && (c.isOpened || c.next > c.view.SendStart) {
		if view != nil && view.Report.After != 0 && view.Report.After != c.view.Report.After {
			s.pending.Orders = append(s.pending.Orders, segmentcache.Order{Stream: number, After: view.Report.After})
		}
		switch before := c.view; {
		case view != nil && view.Report.IsCut && (view.Report.ExpiredEnd == 0 || view.Report.ExpiredEnd != before.Report.ExpiredEnd):
			s.revokeStream(number)
		case !view.HasOutput():
			s.confirmed[number] = segmentcache.Finished
		case view.Priority != before.Priority || view.Sequence != before.Sequence || view.Report.Spec != nil && before.Report.Spec == nil:
			s.revokeStream(number)
		case view.Report.Spec != nil && s.hasLostPredecessor(&before.Report, &view.Report):
			s.revokeStream(number) // Its sealed opening would wait on board for a predecessor that never arrives.
		case view.Report.Spec != nil && view.Report.Wait.IsDependencyDelivered != before.Report.Wait.IsDependencyDelivered:
			s.revokeStream(number) // The spacecraft may have deleted the dependency when the sealed opening arrives.
		case view.SendStart > before.SendStart:
			s.confirmed[number] = 1 + view.SendStart
		}
	}
	if view != nil && view.Report.Spec == nil {
		s.markAwaited(s.outbox.cursors[view.Report.After])
	}
	s.outbox.updateStream(number, view)
}

// markAwaited takes the predecessor of a stream that is on board, or nil.
func (s *stager) markAwaited(c *cursor) {
	if c != nil && c.view.Report.Spec != nil && !c.isAwaited {
		c.isAwaited, s.pending.Awaited = true, append(s.pending.Awaited, c.number)
	}
}

// hasLostPredecessor reports whether a stream that only the earlier report names was cut.
func (s *stager) hasLostPredecessor(before, after *custody.Report) bool {
	isLost := before.After != after.After && s.isCut(before.After)
	for index, expiry := range before.Wait.Expiries {
		isLost = isLost || expiry != after.Wait.Expiries[index] && s.isCut(expiry.After)
	}
	return isLost
}

// isCut takes 0 or a predecessor. One that was cut before its release has no view.
func (s *stager) isCut(number uint64) bool {
	view := readStream(s.ground.config.Store, number)
	return number != 0 && (view == nil || view.Report.IsCut)
}

// revokeStream has the station drop a stream, and forgets its cursor.
func (s *stager) revokeStream(number uint64) {
	s.pending.Revocations, s.revocations[number] = append(s.pending.Revocations, number), s.pending.Number
	s.outbox.updateStream(number, nil)
}

// restageStream replaces all that the spool has of a stream.
func (s *stager) restageStream(c *cursor) {
	view := c.view
	s.revokeStream(c.number)
	s.outbox.updateStream(c.number, view)
	s.outbox.cursors[c.number].adoptableEnd = 0
}

func (s *stager) receiveStatus(now time.Duration, status *segmentcache.Status) {
	if status.Fence != s.pending.Fence || status.Epoch != s.pending.Epoch || s.isOutOfSync {
		return
	}
	if s.isOutOfSync = status.IsOutOfSync || status.Number != s.statusCount; s.isOutOfSync {
		return
	}
	s.status, s.statusCount, s.unheardBytes = *status, s.statusCount+1, int(min(s.ground.config.Store.CountUnheardBytes(), maxUnheardBytes))
	s.status.Streams, s.statusAt, s.isSpoolListed = nil, now, s.isSpoolListed || !status.HasMore
	s.isInterrupted = status.Hop.IsSilent || s.isInterrupted && (!status.Hop.IsAnswered || !s.contact.IsLocked)
	if s.unreportedBytes = s.contact.AssignedBytes - max(status.QueuedBytes, 0); status.InFlight != nil && status.InFlight.IsProtected {
		s.ground.recordInFlight(s, s.removeLatePositions(status.InFlight))
	}
	if status.UpdateCount >= s.sessionStartCount {
		s.sessionStartCount = 0
	}
	if status.IsStarved && s == s.ground.carrier && s.ground.channel != nil {
		s.ground.channel.datagrams.yieldAirtime()
	}
	maps.DeleteFunc(s.revocations, func(_, updateNumber uint64) bool { return updateNumber+status.UnsettledCount < status.UpdateCount })
	for _, stream := range status.Streams {
		if updateNumber, isRevoked := s.revocations[stream.Stream]; (!isRevoked || updateNumber < status.UpdateCount) && stream.End > 0 {
			s.applyStreamStatus(stream)
		}
	}
}

// applyStreamStatus also adopts what an earlier leader or epoch left in the spool. A false status costs only this contact.
func (s *stager) applyStreamStatus(status segmentcache.StreamStatus) {
	if !s.hasAllStreams {
		s.ground.refreshStream(status.Stream)
	}
	c := s.outbox.cursors[status.Stream]
	if c == nil {
		if view := readStream(s.ground.config.Store, status.Stream); view != nil && view.Report.IsCut {
			s.revokeStream(status.Stream)
		} else if !view.HasOutput() {
			s.confirmed[status.Stream] = segmentcache.Finished
		}
		return
	}
	view := c.view
	if status.IsLost || c.hasStaleOpening(status) {
		s.restageStream(c)
		return
	}
	if !view.IsReleased {
		return
	}
	c.skipBytes(max(status.Departed, 1)-1, min(status.End-1, c.adoptableEnd))
	c.spooled, c.openingTag = status, cmp.Or(c.openingTag, status.OpeningTag)
	c.isRequested, c.isOpened, c.hasDeparted = true, view.Report.Spec != nil, c.hasDeparted || status.Departed > 0
	s.outbox.rankCursor(c)
}

// countSpooledBytes returns about how much waits in the spool.
func (s *stager) countSpooledBytes() (byteCount int) {
	if s.statusCount == 0 && s.savedBytes > 0 { // This epoch has yet to learn what the spool holds.
		return s.savedBytes
	}
	for _, listed := range s.outbox.planner.classes {
		byteCount += listed.queuedBytes
	}
	return max(byteCount-s.outbox.planner.unsealedBytes, 0)
}

// mayGoLive reports whether traffic that is sent now is expected to arrive.
func (s *stager) mayGoLive() bool {
	// A modem can report lock while the spacecraft is off. Only the process that the permit names can answer.
	isAwaitingAnswer := !s.ground.peer.HasCounter && s.contact.Rates.IsTwoWay() && !s.status.Hop.IsAnswered
	// No handshake can finish without a downlink, and a permit needs only the boot that an earlier leader has committed.
	isAwaitingHandshake := s.ground.needsHandshake() && (s.ground.hasTwoWayRoute() || s.ground.channel != nil || s.ground.isRefused())
	return s.contact.IsLocked && s.contact.Rates.Send > 0 && !isAwaitingAnswer && (!s.isInterrupted || !s.contact.Rates.IsTwoWay()) && !isAwaitingHandshake &&
		s.contact.End.Sub(s.ground.config.Clock.Now()) > s.contact.RoundTrip+endingTime
}

// isUplinkChanging reports whether the station would discard a datagram that is taken now, as at LOS.
func (s *stager) isUplinkChanging() bool {
	return s.contact.UplinkChangeAt != 0 && s.contact.UplinkChangeAt.Sub(s.ground.config.Clock.Now()) <= s.contact.RoundTrip+endingTime
}

func (s *stager) computeHorizon() (limits horizon) {
	if !s.hasAllStreams {
		return limits // The most urgent stream may be unread.
	}
	rate, aheadTime := s.contact.Rates.Send, computeLiveHorizon(s.ground.config.Store)+2*s.contact.RoundTrip
	liveBytes := max(rate.CountBytes(aheadTime), 2*custody.OpeningBytes, 3*s.outbox.segmentBytes)
	if limits.leadTime = aheadTime; s.mayGoLive() {
		limits.liveBytes = liveBytes
	}
	// Until the station has listed it, the spool may be full already, or without a route not exist.
	if s.contact.IsLocked {
		limits.stagedBytes = liveBytes
	}
	if s.isSpoolListed {
		// Unheard bytes have a share of their own, because the spacecraft has probably received them.
		newBytes := min(s.contact.VolumeBytes+s.contact.VolumeBytes/32, s.status.LimitBytes)
		limits.stagedBytes = max(newBytes+min(s.unheardBytes, s.status.LimitBytes), limits.liveBytes)
	}
	limits.rate, limits.unsealedBytes = rate, max(liveBytes, min(stagingRateFactor*liveBytes, 2*maxQuantumBytes))
	return limits
}

// advance releases and sends what is due, and returns when to call it again.
func (s *stager) advance(now time.Duration) time.Duration {
	if !s.contact.IsConnected || s.isOutOfSync {
		return now + lockedUpdateInterval
	}
	s.outbox.segmentBytes = s.computeSegmentBytes()
	deadline := s.outbox.releaseBytes(now, s.computeHorizon())
	rate := max(stagingRateFactor*s.contact.Rates.Send, minStagingRate)
	if s.contact.IsLocked {
		rate /= stagingRateFactor / lockedRateFactor
	}
	s.scheduledUntil = max(s.scheduledUntil, now-2*stagingInterval)
	roomBytes := min(rate.CountBytes(now-s.scheduledUntil), min(rate.CountBytes(stagingInterval), 16*maxUpdateBytes)+maxUpdateBytes/8-s.contact.QueuedBytes)
	for updateBytes := s.sealEntries(roomBytes); updateBytes > 0 && !s.isOutOfSync; updateBytes = s.sealEntries(roomBytes) {
		s.sendUpdate(now)
		roomBytes, s.scheduledUntil, deadline = roomBytes-updateBytes, s.scheduledUntil+rate.ComputeTime(updateBytes), min(deadline, now+stagingInterval)
	}
	interval := idleUpdateInterval
	if s.contact.IsLocked {
		interval = lockedUpdateInterval
	}
	hasRevocation := slices.ContainsFunc(s.pending.Revocations, func(number uint64) bool { return !s.isReplacementLoading(number) })
	if !s.isOutOfSync && (s.pending.Grant != nil || s.pending.InFlight != nil || hasRevocation || len(s.pending.Segments) > 0 || now >= s.lastSentAt+interval) {
		s.sendUpdate(now)
	}
	if s.outbox.peekCursor() != nil {
		deadline = min(deadline, now+stagingInterval)
	}
	return min(deadline, s.lastSentAt+interval)
}

// sealEntries adds entries to the pending update until they reach roomBytes, and returns their size. Commands may exceed it.
func (s *stager) sealEntries(roomBytes int) (byteCount int) {
	g := s.ground
	for c := s.peekCursor(); c != nil && byteCount < maxUpdateBytes && !s.isOutOfSync; c = s.peekCursor() {
		if byteCount >= roomBytes && (!c.class.isSmall || c.view.Priority == fleet.PriorityBulk || byteCount >= roomBytes+maxUpdateBytes) {
			break
		}
		builder := &chunk.Builder{Plaintext: g.plaintext[:0], LastOrder: g.config.LastOrder}
		entry, _ := s.outbox.fillSegment(builder)
		if g.plaintext = builder.Plaintext; len(entry.Pieces) == 0 {
			break
		}
		entry.Segment = s.sealSegment(builder)
		entry.Parts = s.sealParts(&entry, builder.Plaintext)
		s.sealReports(&entry)
		s.pending.Entries, byteCount = append(s.pending.Entries, entry), byteCount+len(entry.Segment)
		g.config.Counters.SentSegments++
	}
	g.config.Counters.SpooledBytes += uint64(byteCount)
	return byteCount
}

func (s *stager) sealSegment(builder *chunk.Builder) []byte {
	segment, _ := s.permit.Channel.Seal(make([]byte, 0, len(builder.Plaintext)+session.MaxOverheadBytes), builder.Plaintext)
	return segment
}

// isReplacementLoading reports whether a revoked stream is staged again once its first bytes are read.
// The revocation waits for those, or a backhaul that failed in between would leave the spool without the stream.
func (s *stager) isReplacementLoading(number uint64) bool {
	c := s.outbox.cursors[number]
	return c != nil && c.isLoading && !c.isOpened && c.next == c.view.SendStart && !c.view.Report.IsCut && !c.view.IsUnreadable
}

func (s *stager) sendUpdate(now time.Duration) {
	var postponed []uint64
	s.pending.Revocations = slices.DeleteFunc(s.pending.Revocations, func(number uint64) bool {
		isPostponed := s.isReplacementLoading(number)
		if isPostponed {
			postponed, s.revocations[number] = append(postponed, number), s.pending.Number+1
		}
		return isPostponed
	})
	for _, number := range slices.Sorted(maps.Keys(s.confirmed)) {
		s.pending.Confirmed = append(s.pending.Confirmed, segmentcache.Progress{Stream: number, Position: s.confirmed[number]})
	}
	clear(s.confirmed)
	s.pending.Listeners, s.pending.StandbyWindows = s.contact.Listeners, s.contact.StandbyWindows
	s.sendPreview()
	s.isOutOfSync, s.lastSentAt = !s.ground.config.SendUpdate(s.contact.Station, &s.pending), now
	s.pending = segmentcache.Update{Contact: s.pending.Contact, Fence: s.pending.Fence, Epoch: s.pending.Epoch, Number: s.pending.Number + 1, Revocations: postponed}
}

// sendPreview sends the small expedited entries of the pending update ahead of it, in a pass.
func (s *stager) sendPreview() {
	if !s.contact.IsLocked || s.pending.Number == 0 {
		return
	}
	var entries []segmentcache.Entry
	roomBytes := maxPreviewBytes
	for _, entry := range s.pending.Entries {
		if entry.Priority == fleet.PriorityExpedited && len(entry.Parts) == 0 && len(entry.Segment) <= roomBytes {
			entries, roomBytes = append(entries, entry), roomBytes-len(entry.Segment)
		}
	}
	if len(entries) > 0 {
		s.ground.config.SendUpdate(s.contact.Station, &segmentcache.Update{
			Contact: s.pending.Contact, Fence: s.pending.Fence, Epoch: s.pending.Epoch, Number: s.pending.Number, IsPreview: true, Entries: entries,
		})
	}
}
