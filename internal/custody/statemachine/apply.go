package statemachine

import (
	"cmp"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file maps each operation to its rule.

// applyStreamOperation reports whether operation is one on a stream.
func (t *transaction) applyStreamOperation(stream *custody.Stream, operation custody.Operation) bool {
	switch o := operation.(type) {
	case *custody.Append:
		t.admitAppend(stream, o)
	case *custody.Release:
		t.releaseStream(stream, o, getSliceLimit(o.SliceLength))
	case *custody.ExtendRelease:
		t.updateUnexpiredStream(stream, func() { extendRelease(stream, o.Limit) })
	case *custody.Receive:
		t.updateStream(stream, func() { t.receiveBytes(stream, o) })
	case *custody.Merge:
		merged := custody.Extent{Index: t.index, Offset: o.Offset, End: o.Offset + t.bodyBytes}
		t.updateStream(stream, func() { t.isBodyKept = mergeExtents(stream.GetBuffer(o.IsInbound), merged, t.result) })
	case *custody.MarkDelivered:
		if t.admitEdge(stream) {
			t.updateStream(stream, func() { t.markDelivered(stream, *o) })
		}
	case *custody.RaiseReadLimit:
		t.updateStream(stream, func() { raiseReadLimit(stream, o.Limit) })
	case *custody.Confirm:
		t.updateStream(stream, func() { confirmOpen(stream) })
	case *custody.OrderByFirstUse:
		t.updateStream(stream, func() { stream.IsOrderedByFirstUse = stream.IsTentative })
	case *custody.Attach:
		if t.admitEdge(stream) {
			t.updateStream(stream, func() { t.attachEdge(stream, o, t.ownerEpoch) })
			t.retractConnections(o.AlsoRetracted)
		}
	case *custody.Detach:
		if t.isInContact, t.omitsRefusedEvent = o.IsInContact, o.OmitsEvent; t.admitEdge(stream) {
			t.updateStream(stream, func() { t.detachEdge(stream, *o) })
		}
	case *custody.SaveDeadlines:
		t.updateStream(stream, func() { t.addPeerDeadlines(stream, o.Marks...) })
	case *custody.SetPriority:
		if t.admitRequest(stream, o.RequestedAt) {
			t.updateStream(stream, func() { t.setPriority(stream, o.Priority, o.RequestID) })
		}
	case *custody.Retry:
		if t.admitRequest(stream, o.RequestedAt) {
			t.retryStream(stream, o)
		}
	case *custody.RefuseChange:
		t.recordChangeRefusal(stream)
	case *custody.Cancel:
		t.updateStream(stream, func() { t.cancelStream(stream, o) })
	case *custody.Abandon:
		t.updateStream(stream, func() { t.abandonUpload(stream, o.WriterEnd) })
	case *custody.Resume:
		t.updateStream(stream, func() { t.resumeIdleUpload(stream) })
	case *custody.Lose:
		t.updateStream(stream, func() { t.failLostStream(stream) })
	case *custody.LosePayload:
		t.updateStream(stream, func() { t.loseBody(stream, o.Index) })
	case *custody.Forbid:
		t.updateStream(stream, func() { t.forbidStream(stream) })
	case *custody.ForbidDevice:
		t.updateStream(stream, func() { t.forbidDevice(stream) })
	case *custody.EndLink:
		t.updateStream(stream, func() { t.endLink(stream) })
	case *custody.ScheduleInbox:
		t.updateStream(stream, func() { t.scheduleInbox(stream, o.Schedule) })
	case *custody.RenewInbox:
		t.updateStream(stream, func() { t.renewInbox(stream) })
	case *custody.Fill:
		t.updateStream(stream, func() { t.fillStream(stream, o) })
	case *custody.SetCarrier:
		if stream.In.IsReceiving() {
			t.updateStream(stream, func() { stream.In.Carrier = o.Carrier })
		}
	default:
		return false
	}
	return true
}

// applyQueueOperation reports whether operation is one on a queue or on the whole shard.
func (t *transaction) applyQueueOperation(operation custody.Operation) bool {
	switch o := operation.(type) {
	case *custody.Open:
		t.openStream(o, t.ownerEpoch)
	case *custody.WithdrawOpen:
		t.withdrawOpen(o)
	case *custody.SaveReports:
		if !o.IsPartial {
			t.queue.passLog.ApplyTallies(o.Tallies)
		}
		for _, report := range o.Reports {
			t.applyReport(&report, o.Peer)
		}
	case *custody.SaveBoot:
		t.saveBoot(o.Boot)
	case *custody.SaveOneWayProgress:
		t.queue.oneWayProgress, t.queue.oneWayProgressUntil = o.Positions, o.Until
	case *custody.SaveSpools:
		t.queue.spools = o.Spools
	case *custody.SaveDatagram:
		t.saveDatagram(o)
	case *custody.TakeDatagrams:
		t.takeDatagrams(o)
	case *custody.CancelDatagrams:
		t.cancelDatagrams(o.Device, o.Reason)
	case *custody.SetEstimates:
		t.setEstimates(o.Estimates)
	case *custody.ObservePasses:
		t.queue.passLog.RecordObservation((*passlog.Observation)(o), t.now)
	case *custody.Expire:
		t.expireQueue(getSliceLimit(o.SliceLength), o.PostponesTentative)
	case *custody.SetDownlinkSource:
		t.queue.passLog.DownlinkSource = o.Contact
	case *custody.SaveUptime:
		t.saveUptime(o.ProcessID, t.uptime)
	case *custody.AddEvent:
		t.addEvent(o.Event)
	case *custody.AddLocalEvents:
		t.addLocalEvents(o.Events)
	case *custody.ConfirmEvents:
		t.confirmEvents(o.Last)
	case *custody.ResumeDatagrams:
		t.resumeDatagrams(o.BootID)
	case *custody.LockDatagrams:
		t.datagramLockBoot = o.BootID
	case *custody.UnlockDatagrams:
		t.datagramLockBoot = 0
	case *custody.RecordOverride:
		t.recordOverride(o.Epoch)
	case *custody.RecordRestarts:
		t.recordRestarts(o.Count)
	case *custody.Archive:
		t.archiveHistory(o)
	case *custody.RestoreKeys:
		t.restoreKeys(o)
	case *custody.PutRecord:
		t.putRecord(o)
	case *custody.ClaimDevice:
		t.claimDevice(o)
	case *custody.ChangeBlobs:
		t.changeBlobs(&o.Command)
	default:
		return false
	}
	return true
}

func (t *transaction) admitAppend(stream *custody.Stream, write *custody.Append) {
	switch {
	case !t.admitEdge(stream):
	case t.isPlainAppend(stream, write):
		t.applyPlainAppend(stream)
	default:
		t.applyAppend(stream, write)
	}
}

// admitEdge reports whether the command's OwnerEpoch is current, and otherwise fails the command.
func (t *transaction) admitEdge(stream *custody.Stream) bool {
	if stream.IsFenced(t.ownerEpoch) {
		t.result.Failure = custody.FailureFenced
	}
	return t.result.Failure == custody.FailureNone
}

// admitRequest is admitEdge for the time of a user's request.
func (t *transaction) admitRequest(stream *custody.Stream, requestedAt fleet.Time) bool {
	if t.precedesRefusal(stream, requestedAt) {
		t.result.Failure = custody.FailureSuperseded
	}
	return t.result.Failure == custody.FailureNone
}

func (t *transaction) applyAppend(stream *custody.Stream, write *custody.Append) {
	t.updateStream(stream, func() {
		if t.appendBytes(stream, write); t.result.HasAppended {
			recordDevices(stream, write.WriterDevice)
		}
	})
}

func getSliceLimit(sliceLength int) int { return cmp.Or(max(sliceLength, 0), math.MaxInt) }
