package link

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/sealing"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file sends a spacecraft's data segments. resend.go decides when a range goes again.

const (
	// minResendDelay bounds how often a range is sent because its lifetime is at risk.
	minResendDelay = time.Minute
	// From airtime.MinParallelRate on, batches of sealAheadTime of airtime are sealed beside the loop.
	sealAheadTime = 2 * time.Millisecond
)

// downlink is the spacecraft's state of data segments. It outlives sessions and passes.
type downlink struct {
	// cipher is nil until the ground has sent its salt.
	key        session.DataKey
	cipher     *session.DataCipher
	nextNumber uint64
	// processSalt is 0 unless key is that of an earlier process.
	processSalt uint64
	// lacksClock is set from ResumeKey until the first time. The ground then enforces the deadlines.
	lacksClock bool
	// rate is 0 while no holder could take a segment. Otherwise they go to holder.
	rate   airtime.Rate
	holder held.Site
	// siteTag is the recorder that the station names. Until bypassUntil, a station that has a gateway is the holder instead.
	siteTag     uint32
	bypassUntil time.Duration
	// firstLossAt is when a verdict first said that this output's holder lacks a range, or airtime.Never.
	firstLossAt time.Duration
	table       *held.Table
	// paused has the streams that the ground has paused.
	paused map[uint64]bool
	// batch has the segments that follow those in the bulk lane.
	batch sealing.Batch[held.Entry]
	// unsettled has the segments that their hop may yet lose, oldest first.
	unsettled []unsettledSegment
	// expeditedHopEnd is the hopEnd of the output's last expedited segment, or 0.
	expeditedHopEnd uint64
	// repeats has the ranges that idle airtime sends again.
	repeats                                                  []segment.Range
	nextSweepAt, nextClaimAt, nextRepeatAt, broadcastEndedAt time.Duration
	// hasVerdict says that the ground has answered a claim over the current output, so the table lacks what it has committed.
	hasVerdict bool
}

type unsettledSegment struct {
	segment.Range
	connection *hop.Connection
	// hopEnd is the position of the segment's end in the bulk lane.
	hopEnd uint64
	sentAt time.Duration
}

// SavedKey lets the next process of the same boot use a pass in which no handshake is possible.
type SavedKey struct {
	Key   session.DataKey
	Epoch uint64
}

// ResumeKey must precede the other methods. hasClock says that GetTimeBounds is valid.
func (s *Space) ResumeKey(now time.Duration, saved SavedKey, hasClock bool) {
	s.downlink.lacksClock = !hasClock
	s.startChannel(now, nil, fleet.Fence{Epoch: saved.Epoch})
	s.setDataKey(saved.Key)
	s.downlink.processSalt = max(s.config.readRandomNumber(), 1)
}

// receiveSalt takes the key that the ground has chosen.
func (s *Space) receiveSalt(salt uint64) {
	saved := SavedKey{session.DeriveDataKey(s.secret, s.config.Keys.Public, s.channel.fence.Epoch, salt), s.channel.fence.Epoch}
	if saved.Key != s.downlink.key && s.config.SaveKey != nil {
		s.config.SaveKey(saved)
	}
	s.setDataKey(saved.Key)
}

// setDataKey forgets what was sent under another key, because the ground refuses that.
func (s *Space) setDataKey(key session.DataKey) {
	d := &s.downlink
	if key == d.key {
		return
	}
	if s.broadcast != nil {
		s.broadcast.SetBroadcastKey(key.DeriveBroadcastKey())
	}
	hadEntries := !d.table.IsEmpty()
	d.processSalt = 0
	if d.key, d.cipher, d.table, d.unsettled, d.repeats = key, nil, held.NewTable(), nil, nil; key.ID != 0 {
		d.cipher = key.NewCipher()
	}
	if hadEntries {
		s.resendUnheld()
	}
}

// withholdUndated keeps a stream on board while its deadlines await the clock, since its lifetime would start again on the ground. The inbox has a retention of its own.
func (d *downlink) withholdUndated(view *custody.LinkStream) *custody.LinkStream {
	switch {
	case !d.lacksClock || view == nil || view.IsForInbox:
		return view
	case view.Report.Spec != nil && custody.IsRelativeDeadline(view.Report.Spec.ConnectDeadline):
		return nil
	case view.Report.LastDeadline == 0 && view.SendEnd > view.SendLimit:
		withheld := *view
		withheld.IsPaused = true
		return &withheld
	default:
		return view
	}
}

// applyPause returns the outbox's view of a stream. A recorder keeps what the ground cannot take yet, so there a paused stream only goes behind its customer's others.
func (d *downlink) applyPause(number uint64, view *custody.LinkStream) *custody.LinkStream {
	if delete(d.paused, number); view == nil || !view.IsPaused {
		return d.withholdUndated(d.demoteSplit(number, view))
	}
	if d.paused[number] = true; d.holder.RecorderTag == 0 {
		return view
	}
	demoted := *view
	demoted.IsPaused, demoted.Sequence = false, view.Sequence|1<<63
	return d.withholdUndated(&demoted)
}

// demoteSplit puts a stream behind the others of its customer and priority if this site could take its next bytes only with a copy of the earlier ones.
func (d *downlink) demoteSplit(number uint64, view *custody.LinkStream) *custody.LinkStream {
	if view == nil || !d.holder.IsShortOfSpace || !d.table.IsSplit(number, d.holder) {
		return view
	}
	demoted := *view
	demoted.Sequence |= 1 << 62
	return &demoted
}

// setSite ranks the streams again whose turn depends on the site.
func (s *Space) setSite(next held.Site) {
	d, previous := &s.downlink, s.downlink.holder
	var changed []uint64
	if d.holder = next; (previous.RecorderTag != 0) != (next.RecorderTag != 0) {
		changed = slices.Sorted(maps.Keys(d.paused))
	}
	if previous != next && (previous.IsShortOfSpace || next.IsShortOfSpace) {
		changed = append(changed, slices.DeleteFunc(d.table.ListStreams(), func(number uint64) bool { return !s.outbox.hasUnsentBytes(number) })...)
	}
	for _, number := range changed {
		s.refreshStream(number)
	}
}

// usesSession reports whether a stream's next bytes go to the leader in a segment of the session, with their report.
// That is for commands and keystrokes. A recorder takes even small files, so that a slow backhaul does not delay the radio.
func (s *Space) usesSession(c *cursor) bool {
	view, offset := c.view, c.getNextRange().start
	isRecorded := s.downlink.holder.RecorderTag != 0 && (view.IsForInbox && view.Priority != fleet.PriorityExpedited || s.downlink.paused[c.number])
	return s.channel.path.rates.IsTwoWay() && !isRecorded && offset >= c.dataEnd && view.SendEnd <= offset+custody.OpeningBytes &&
		(view.Priority > fleet.PriorityBulk || view.Customer == fleet.OperatorCustomer) // A rescue process has no key for data segments.
}

// encodeDataSegment adds a stream's first lost range, or else new bytes, to the batch. It adds nothing while they are loaded from disk.
func (s *Space) encodeDataSegment(now time.Duration, c *cursor) {
	o, d, view := s.outbox, &s.downlink, c.view
	defer o.rankCursor(c)
	added, maxBytes := c.getNextRange(), o.segmentBytes
	if c.needsOpening() && added.start > 0 {
		added, maxBytes = byteRange{number: c.number}, 0
	}
	parts, length := o.readBytes(c, added.start, int(min(added.end-added.start, uint64(maxBytes))))
	if added.end = added.start + uint64(length); c.isLoading && length == 0 {
		return
	}
	content := chunk.DataSegment{Offset: added.start, Facts: view.Report}
	label := segment.Label{
		KeyID: d.key.ID, Number: d.nextNumber, ProcessSalt: d.processSalt, Customer: view.Customer, Priority: view.Priority, IsAwaited: !view.IsForInbox,
		Range: segment.Range{Stream: c.number, Start: 1 + added.start, End: chunk.GetEndPosition(&view.Report, added.end)},
	}
	entry := held.Entry{SentAt: now, Deadline: airtime.Never, IsRepeat: len(c.lost) > 0, IsExpedited: view.Priority == fleet.PriorityExpedited}
	entry.Holder, entry.IsUrgent = d.holder.SelectHolder(entry.IsExpedited), label.IsAwaited || entry.IsExpedited
	earliest, latest := s.config.GetTimeBounds()
	if d.lacksClock {
		earliest, latest = view.LastKnownTime, view.LastKnownTime
	}
	if added.start == 0 && view.Report.Spec != nil {
		label.Start, content.SealedAt, c.isOpened = 0, earliest, true
	}
	if content.Deadlines = o.store.ListDeadlines(c.number, added.start, added.end); len(content.Deadlines) > 0 {
		label.Expiry = content.Deadlines[len(content.Deadlines)-1].Deadline
		entry.Deadline = now + max(content.Deadlines[0].Deadline.Sub(latest)/2, minResendDelay)
	}
	if label.End > 1+added.end {
		c.reportedEnd = view.Report.End
	}
	if label.Start == 0 || added.end > c.reportedSaved { // The leader does not see the segments that a client's gateway takes.
		s.channel.reporter.MarkStale(c.number)
		c.reportedSaved = view.Report.Saved
	}
	if c.dataEnd = view.SendEnd; maxBytes > 0 {
		o.advanceCursor(c, added)
	}
	if entry.Range = label.Range; label.Start == label.End {
		return
	}
	unsealed := content.Encode(&label, parts, length)
	o.ready.Charge(c.item.GetRank(), unsealed.SealedBytes)
	d.batch.AddSegment(unsealed, entry)
	d.nextNumber++
}

// countSealAheadBytes returns the size of a batch, or 0 at a rate that the loop seals itself.
func (d *downlink) countSealAheadBytes() int {
	if d.rate < airtime.MinParallelRate {
		return 0
	}
	return d.rate.CountBytes(sealAheadTime)
}

// addDataSegment reports false if the lane and the batch have enough, or there is no key.
func (s *Space) addDataSegment(now time.Duration, c *cursor) bool {
	d, aheadBytes := &s.downlink, s.downlink.countSealAheadBytes()
	switch {
	case d.cipher == nil || d.batch.IsStarted():
		return false
	case aheadBytes == 0 && s.output.NeedsMessage(hop.LaneBulk):
		s.encodeDataSegment(now, c)
		d.batch.Start(d.cipher, nil)
		s.sendBatch()
		return true
	case d.batch.CountBytes() < aheadBytes && s.output.CountQueuedBytes() < 2*aheadBytes:
		s.encodeDataSegment(now, c)
		return true
	default:
		return false
	}
}

// hasExpedited returns relay.Feedback.HasExpedited for the output. That begins only when the station withholds credit.
func (s *Space) hasExpedited(hadExpedited bool) bool {
	return (hadExpedited || s.output.LacksCredit(hop.LaneBulk)) &&
		(s.outbox.ready.HasExpedited() || s.output.GetSettledPosition()[hop.LaneBulk] < s.downlink.expeditedHopEnd)
}

// sendBatch waits for the started segments. It must precede a change of the output, the holder or the key.
func (s *Space) sendBatch() {
	d := &s.downlink
	d.batch.Finish(func(sealed []byte, entry held.Entry) {
		kind := byte(relay.KindData)
		if entry.Holder == (held.Holder{}) {
			kind = relay.KindUnrecordedData
		}
		s.output.Send(hop.LaneBulk, []byte{kind}, sealed)
		s.config.Counters.SentSegments++
		d.unsettled = append(d.unsettled, unsettledSegment{entry.Range, s.output, s.output.GetPosition()[hop.LaneBulk], entry.SentAt})
		if d.table.AddEntry(entry); entry.IsExpedited {
			d.expeditedHopEnd = s.output.GetPosition()[hop.LaneBulk]
		}
	})
}
