package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file takes ranges out of the spacecraft's table, to be sent again: when their hop or the ground
// says that they are lost, when they are overdue, and when the radio has nothing else to do.

const (
	sweepInterval = 250 * time.Millisecond
	// A range is claimed once it has had claimDelay to get from the station to its recorder.
	claimDelay = time.Second
	// One segment has at most claimTime of claims, and they take 1/claimSpacingFactor of the link.
	claimTime          = 100 * time.Millisecond
	claimSpacingFactor = 400
	// The station forwards the segments itself for silentBypassTime after a verdict that lacks its recorder, and for failedBypassTime after a failure of that.
	silentBypassTime = 3 * time.Second
	failedBypassTime = 30 * time.Second
	// A recorder without a backlog has failed if it keeps a range for longer. That exceeds the slowest uplink's interval between reports.
	idleHandoverTimeout = maxUplinkReceiptInterval + 10*time.Second
	// repeatBatchTime of airtime is queued at a time, so new bytes wait no longer than that.
	repeatBatchTime = 100 * time.Millisecond
	// repeatCostBytes is the least that a range counts toward a batch.
	repeatCostBytes = 200
)

// resendRange takes a range that is not in the table.
func (s *Space) resendRange(lost segment.Range) {
	c := s.outbox.cursors[lost.Stream]
	if c == nil {
		return
	}
	if lost.End > 1+c.view.Report.Saved {
		c.reportedEnd = custody.EndNone
	}
	c.isOpened, c.repeatEnd = c.isOpened && lost.Start > 0, c.next
	s.outbox.addLostBytes(c, byteRange{lost.Stream, min(chunk.GetOffset(lost.Start), c.next), min(chunk.GetOffset(lost.End), c.next)})
}

// resendHeld sends again the parts of target that were last sent by sentBy, and returns about how many bytes that takes.
func (s *Space) resendHeld(target segment.Range, sentBy time.Duration) (byteCount uint64) {
	for _, lost := range s.downlink.table.RemoveRange(target, sentBy) {
		s.resendRange(lost.Range)
		byteCount += lost.End - lost.Start + repeatCostBytes
	}
	return byteCount
}

func (s *Space) resendEntries(now time.Duration, isSelected func(*held.Entry) bool) {
	for _, lost := range s.downlink.table.ListRanges(isSelected) {
		s.resendHeld(lost, now)
	}
}

// resendUnheld sends again what is not in the table. That includes the bytes of the session's segments, which only their leader had.
func (s *Space) resendUnheld() {
	table := s.downlink.table.ListRanges(func(*held.Entry) bool { return true })
	for _, number := range slices.Sorted(maps.Keys(s.outbox.cursors)) {
		c := s.outbox.cursors[number]
		sent := segment.Range{Stream: number, Start: 1 + c.view.SendStart, End: chunk.GetEndPosition(&c.view.Report, c.next)}
		if c.lost, c.reportedSaved = nil, 0; c.view.Report.Spec != nil {
			sent.Start = 0
		}
		for _, lost := range table.AppendMissing(nil, sent) {
			s.resendRange(lost)
		}
		s.outbox.rankCursor(c)
	}
}

// advanceResends returns when to call it again.
func (s *Space) advanceResends(now time.Duration) time.Duration {
	d := &s.downlink
	if now >= d.nextSweepAt {
		d.nextSweepAt = now + sweepInterval
		s.settleSegments(now)
		d.table.CompactEntries(now)
		if s.channel.path.rates.IsTwoWay() {
			s.sendClaims(now)
		} else {
			s.resendEntries(now, func(entry *held.Entry) bool { return d.table.IsOverdue(now, entry) })
		}
	}
	if s.broadcast == nil && d.table.IsEmpty() && len(d.unsettled) == 0 {
		return airtime.Never
	}
	if s.repeatWhenIdle(now); len(d.repeats) > 0 {
		return now + repeatBatchTime/2
	}
	return d.nextSweepAt
}

// settleSegments takes a hop's acknowledgements, or a broadcast's parity, as the holder's receipt. A replaced hop has pathSkew to finish.
func (s *Space) settleSegments(now time.Duration) {
	d := &s.downlink
	var connection *hop.Connection
	var settledEnd uint64
	for ; len(d.unsettled) > 0; d.unsettled[0], d.unsettled = (unsettledSegment{}), d.unsettled[1:] {
		first := &d.unsettled[0]
		if first.connection == s.broadcast {
			d.unsettled = d.unsettled[len(d.unsettled)-int(min(uint64(len(d.unsettled)), s.broadcast.CountUnprotectedMessages(now))):]
			return
		}
		if first.connection != connection {
			connection, settledEnd = first.connection, first.connection.GetSettledPosition()[hop.LaneBulk]
		}
		if first.hopEnd <= settledEnd {
			continue
		}
		if connection == s.output || now < first.sentAt+pathSkew {
			return
		}
		s.resendUnsettled(first)
	}
}

// resendUnsettled follows the end of a segment's hop. A recorder has most of the last round trip's segments, which can take seconds of a slower pass.
// So if a leader can check them, they are claimed like those of a broadcast: any holder may have them, or none.
func (s *Space) resendUnsettled(sent *unsettledSegment) {
	table := s.downlink.table
	for _, entry := range table.RemoveRange(sent.Range, sent.sentAt+sweepInterval) {
		if entry.RecorderTag == 0 || entry.IsUrgent || !s.channel.path.rates.IsTwoWay() {
			s.resendRange(entry.Range)
		} else {
			entry.Holder = held.Holder{IsBroadcast: true}
			table.AddEntry(entry)
		}
	}
}

func (s *Space) sendClaims(now time.Duration) {
	d := &s.downlink
	sentBy := max(now-claimDelay, d.broadcastEndedAt) // Possibly no station received that broadcast.
	if now < d.nextClaimAt || d.table.IsEmpty() {
		return
	}
	if len(d.unsettled) > 0 && d.unsettled[0].connection == s.output {
		sentBy = min(sentBy, max(d.unsettled[0].sentAt-claimDelay/2, d.broadcastEndedAt))
	}
	maxCount := min(max(d.rate.CountBytes(claimTime), fleet.MaxFrameBytes/2)/held.MaxClaimBytes, segment.MaxRangeCount)
	if claims := d.table.BuildClaims(now, sentBy, d.holder, maxCount); len(claims.Claims) > 0 {
		builder := s.channel.startSegment()
		builder.AddClaims(&claims)
		d.nextClaimAt = now + max(claimDelay, d.rate.ComputeTime(claimSpacingFactor*len(builder.Plaintext)))
		s.sendSegment(hop.LaneControl, s.channel.sealSegment(now, hop.LaneControl, builder, nil))
	}
}

// receiveVerdict bypasses the site's recorder while the leader does not hear it, and after it has failed twice to hand a range over.
func (s *Space) receiveVerdict(now time.Duration, verdict *held.Verdict) {
	d := &s.downlink
	if d.hasVerdict = true; slices.Contains(verdict.SilentTags, d.siteTag) {
		d.bypassUntil = max(d.bypassUntil, now+silentBypassTime)
	}
	for _, lost := range d.table.ApplyVerdict(now, verdict) {
		if d.holder.HasEntry(&lost) && d.siteTag != 0 {
			if lost.IsRepeat && lost.SentAt >= d.firstLossAt || d.table.IsOverdue(now, &lost) {
				d.bypassUntil = now + failedBypassTime
			}
			d.firstLossAt = min(d.firstLossAt, now)
		}
		s.config.Counters.LostSegments++
		s.resendRange(lost.Range)
		d.nextClaimAt = min(d.nextClaimAt, now+claimDelay) // The verdict may have been cut.
	}
}

// repeatWhenIdle queues the next batch of repeats if nothing else waits.
func (s *Space) repeatWhenIdle(now time.Duration) {
	d := &s.downlink
	if s.outbox.peekCursor() != nil || s.outbox.planner.unsealedBytes > 0 || now < d.nextRepeatAt {
		return
	}
	if s.broadcast == nil && (!d.hasVerdict || !s.channel.path.isReliable) {
		return
	}
	if len(d.repeats) == 0 {
		d.repeats, d.nextRepeatAt = s.listRepeats(now), now+sweepInterval
	}
	batchBytes, limitBytes := 0, max(d.rate.CountBytes(repeatBatchTime), s.outbox.segmentBytes)
	for len(d.repeats) > 0 && batchBytes < limitBytes {
		batch := d.repeats[0]
		batch.End = min(batch.End, batch.Start+uint64(limitBytes))
		if d.repeats[0].Start = batch.End; batch.End == d.repeats[0].End {
			d.repeats = d.repeats[1:]
		}
		batchBytes += int(s.resendHeld(batch, now))
		d.nextRepeatAt = now + d.rate.ComputeTime(batchBytes)/2
	}
}

// listRepeats returns, in a broadcast, all that no recorder has, because no receipt says what a fade has lost.
// Otherwise it returns what silent sites have recorded, or else what any other site has, and what no known holder has handed over in time.
// The newest stream is first, because a site hands over the oldest first.
func (s *Space) listRepeats(now time.Duration) []segment.Range {
	d, sentBy := &s.downlink, now-held.CompactionAge
	if s.broadcast != nil {
		s.channel.flight.abandonSegments(func(_ *laneFlight, sent *sentSegment) bool { return sent.sentAt <= sentBy }, s.channel.resendSegment)
		return d.table.ListRanges(func(entry *held.Entry) bool { return entry.RecorderTag == 0 && entry.SentAt <= sentBy })
	}
	isRepeated := func(entry *held.Entry) bool {
		isOverdue := entry.SentAt+idleHandoverTimeout < now && !s.selected.state.IsBehind
		if entry.RecorderTag == 0 || d.paused[entry.Stream] {
			return isOverdue && !d.paused[entry.Stream] // No verdict calls it lost while any recorder says that it has it.
		}
		if d.holder.HasEntry(entry) && isOverdue {
			d.bypassUntil = now + failedBypassTime // The next list has the entry.
		}
		return !d.holder.HasEntry(entry)
	}
	ranges := d.table.ListRanges(func(entry *held.Entry) bool { return d.table.IsSilent(entry) && isRepeated(entry) })
	if state := &s.selected.state; len(ranges) == 0 && (!state.IsBehind || !state.IsShortOfSpace) { // Copies must not take the space of later passes.
		ranges = d.table.ListRanges(isRepeated)
	}
	slices.SortStableFunc(ranges, func(a, b segment.Range) int { return cmp.Compare(b.Stream, a.Stream) })
	return ranges
}

// startBroadcast repeats what the last two-way pass left in a station's memory or with its leader, since no report can settle that now.
func (s *Space) startBroadcast(now time.Duration) {
	s.channel.flight.abandonSegments(func(lane *laneFlight, _ *sentSegment) bool { return lane.path != oneWayPath }, s.channel.resendSegment)
	s.resendEntries(now, func(entry *held.Entry) bool { return entry.Holder == held.Holder{} })
	s.resendUnheld()
	s.broadcast = hop.NewBroadcast(now, s.rates.Send, s.config.HopCounters, s.config.Keys.Entropy, s.config.Keys.GetVersions().Min, s.downlink.key.DeriveBroadcastKey())
}

// stopBroadcast repeats the messages that lack their parity.
func (s *Space) stopBroadcast(now time.Duration) {
	d, unprotectedCount := &s.downlink, s.broadcast.CountUnprotectedMessages(now)
	s.channel.flight.abandonSegments(func(_ *laneFlight, sent *sentSegment) bool {
		return sent.number+unprotectedCount >= s.channel.nextNumber
	}, s.channel.resendSegment)
	s.settleSegments(now)
	d.unsettled = slices.DeleteFunc(d.unsettled, func(sent unsettledSegment) bool {
		if sent.connection == s.broadcast {
			s.resendHeld(sent.Range, now)
		}
		return sent.connection == s.broadcast
	})
	s.broadcast, d.broadcastEndedAt = nil, now-time.Millisecond
}

// repeatFadeBroadcast has what was broadcast in a fade sent again. The faded station supplied its
// carrier, so possibly no station received it, and the ground could save nothing that follows such a gap.
func (s *Space) repeatFadeBroadcast(now time.Duration) {
	if s.fadeBroadcastAt == airtime.Never {
		return
	}
	s.channel.flight.abandonSegments(func(_ *laneFlight, sent *sentSegment) bool { return sent.sentAt >= s.fadeBroadcastAt }, s.channel.resendSegment)
	s.resendEntries(now, func(entry *held.Entry) bool { return entry.IsBroadcast && entry.SentAt >= s.fadeBroadcastAt })
	s.fadeBroadcastAt = airtime.Never
}
