package relay

import (
	"bytes"
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file keeps the spool in step with the leader.

// maxStatusStreams keeps a status far below the size limit of a station's messages.
const maxStatusStreams = 2048

type leaderState struct {
	grant *segmentcache.Grant
	// status is the last one that was sent, apart from UpdateCount.
	status segmentcache.Status
	// sessionFence is that of the last leader that was answered, or sent a segment of its session.
	sessionFence fleet.Fence
	isStatusDue  bool
	nextStatusAt time.Duration
	// hadControlGap says that an update since the last status found the control lane empty.
	hadControlGap bool
	// These are as in the latest segmentcache.Update that had them.
	listeners, standbyWindows []segmentcache.Window
}

// GetFence returns that of the leader whose updates the spool follows.
func (r *Relay) GetFence() fleet.Fence { return r.leader.status.Fence }

// HasSession reports whether the leader with this fence may be able to open the downlink.
func (r *Relay) HasSession(fence fleet.Fence) bool {
	return r.dialer == nil || r.leader.sessionFence == fence
}

// ApplyUpdate returns false if an earlier update is missing. The spool takes entries until it holds limitBytes.
func (r *Relay) ApplyUpdate(now time.Duration, update *segmentcache.Update, limitBytes int) (isInSync bool) {
	if update.IsPreview {
		r.applyPreview(update, limitBytes)
		return true
	}
	status := &r.leader.status
	if update.Number == 0 && update.Grant != nil {
		r.applyGrant(now, update.Grant)
		*status, r.leader.nextStatusAt = segmentcache.Status{Contact: update.Contact, Fence: update.Fence, Epoch: update.Epoch}, 0
		r.spool.MarkAllChanged()
		r.protected.markAllChanged()
		for index := range r.revocations.pending {
			r.revocations.pending[index].updateNumber = 0
		}
	}
	if r.leader.grant == nil || update.Fence != status.Fence || update.Epoch != status.Epoch || update.Number != status.UpdateCount {
		return false
	}
	status.UpdateCount++
	r.leader.isStatusDue, r.leader.listeners, r.leader.standbyWindows = true, update.Listeners, update.StandbyWindows
	for _, stream := range update.Revocations {
		r.revokeStream(stream, update.Number)
		r.leader.nextStatusAt = 0
	}
	for _, progress := range update.Confirmed {
		r.spool.Confirm(progress.Stream, progress.Position)
	}
	for _, order := range update.Orders {
		r.spool.SetOrder(order)
	}
	for _, stream := range update.Awaited {
		r.spool.MarkAwaited(stream)
	}
	if update.InFlight != nil && (r.dialer == nil || r.dialer.IsOneWay()) { // A two-way hop has feedback instead.
		if r.spool.ApplyInFlight(update.InFlight); r.dialer != nil {
			r.spool.ExpireInFlight(false)
		}
	}
	for _, entry := range update.Entries {
		r.spool.AddEntry(entry, r.leader.grant, r.spool.CountBytes() < limitBytes && len(entry.Segment) < hop.MaxMessageBytes)
		r.counters.Spool.SpooledBytes += uint64(len(entry.Segment))
	}
	r.leader.hadControlGap = r.leader.hadControlGap || r.isControlLaneFree()
	for _, segment := range update.Segments {
		r.leader.sessionFence = update.Fence
		if now < r.turns.end {
			r.turns.sessionSegments = append(r.turns.sessionSegments, segment)
		} else if r.dialer != nil && r.dialer.CountQueuedBytes() < r.conditions.Rates.Send.CountBytes(time.Second)+hop.MaxMessageBytes {
			r.dialer.Send(hop.LaneControl, []byte{KindSession}, segment)
		}
	}
	if update.Number == 0 && r.dialer != nil {
		r.dialer.RepeatQueued(hop.LaneControl) // A new boot takes no staged segment before it has the time.
	}
	return true
}

func (r *Relay) applyGrant(now time.Duration, grant *segmentcache.Grant) {
	previous := cmp.Or(r.leader.grant, &segmentcache.Grant{})
	if bytes.Equal(previous.Permit, grant.Permit) {
		return
	}
	if previous.KeyTag != grant.KeyTag || r.getHopStatus(now).IsSilent {
		r.closeHop()
	}
	if previous.KeyTag != grant.KeyTag {
		r.protected = protectedTable{}
	}
	if previous.KeyTag != grant.KeyTag || previous.End < grant.End {
		r.spool = segmentcache.New()
	}
	r.leader.grant = grant
	r.openHop(now)
}

func (r *Relay) isControlLaneFree() bool {
	return r.dialer == nil || r.dialer.NeedsMessage(hop.LaneControl)
}

func (r *Relay) getHopStatus(now time.Duration) segmentcache.HopStatus {
	if r.dialer == nil {
		return segmentcache.HopStatus{}
	}
	isAnswered := r.dialer.IsAnswered(now)
	return segmentcache.HopStatus{IsAnswered: isAnswered, IsSilent: r.dialer.IsPeerSilent(now), IsSelected: r.isSelected && isAnswered && !r.dialer.IsStandby()}
}

// TakeStatus returns the status that is due, or nil, and when to call it again.
func (r *Relay) TakeStatus(now time.Duration) (due *segmentcache.Status, deadline time.Duration) {
	leader, hopStatus := &r.leader, r.getHopStatus(now)
	if count := r.settleRevocations(now); count != leader.status.UnsettledCount {
		leader.status.UnsettledCount, leader.isStatusDue = count, true
	}
	r.advanceProtected(now)
	leader.isStatusDue = leader.isStatusDue || len(r.protected.changed) > 0
	if leader.grant != nil && (hopStatus != leader.status.Hop || now >= leader.nextStatusAt && (leader.isStatusDue || r.spool.HasChanges())) {
		leader.status.Hop, leader.isStatusDue, leader.nextStatusAt = hopStatus, false, now+segmentcache.StatusInterval
		due = new(leader.status)
		due.Streams = r.spool.TakeChanges(maxStatusStreams)
		due.HasMore, due.InFlight = r.spool.HasChanges(), r.protected.takeChanges()
		if r.dialer != nil && r.dialer.IsOneWay() {
			due.QueuedBytes = r.dialer.CountQueuedBytes() + r.dialer.CountParityBytes()
		}
		due.IsStarved, leader.hadControlGap = !leader.hadControlGap && !r.isControlLaneFree(), false
		leader.status.Number++
	}
	if leader.isStatusDue || r.spool.HasChanges() || len(r.protected.changed) > 0 {
		return due, leader.nextStatusAt
	}
	return due, airtime.Never
}

// applyPreview adds the entries that need no earlier update. Their own update then adds nothing. A preview that follows
// that update is ignored, because a later one may have revoked its streams.
func (r *Relay) applyPreview(update *segmentcache.Update, limitBytes int) {
	status := &r.leader.status
	if r.leader.grant == nil || update.Fence != status.Fence || update.Epoch != status.Epoch || update.Number < status.UpdateCount {
		return
	}
	for _, entry := range update.Entries {
		if r.spool.IsContinuedBy(&entry) && r.spool.CountBytes() < limitBytes && len(entry.Segment) < hop.MaxMessageBytes {
			r.spool.AddEntry(entry, r.leader.grant, true)
		}
	}
}
