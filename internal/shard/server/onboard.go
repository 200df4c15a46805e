package server

import (
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	// With this much of the same or a higher priority waiting for the downlink, a spacecraft saves its payloads'
	// bulk output at a limited rate, so that the disk stays fast for small commits.
	ingestThrottleBytes  = 64 << 20
	releaseDecayTime     = 2 * time.Second
	ingestBytesPerSecond = 10 << 20
	// minUploadFreeBytes holds the bytes that are in flight when an upload pauses, and the commits of their delivery.
	minUploadFreeBytes = 1 << 20
)

// onboardSide is the queueSide of a spacecraft.
type onboardSide struct {
	*queueLeader

	// tombstones has the streams deleted in this boot, which neither a delayed frame nor the ground after a recovery override may create again.
	tombstones leader.ClosedSet
	// ingestReadyAt is when the throttled bytes granted so far are paid for.
	ingestReadyAt time.Duration
	// releasedBytes is about what the link took in the releaseDecayTime before releasedAt.
	// On a fast link these alone exceed ingestThrottleBytes, although they no longer wait.
	releasedBytes float64
	releasedAt    time.Duration
	// The downlink counts as being in use until activeUntil.
	activeUntil time.Duration
}

func newOnboardSide(q *queueLeader) *onboardSide { return &onboardSide{queueLeader: q} }

func (o *onboardSide) startSide() {
	if o.Queue.MarkRestart(); o.host.flusher.Counter != nil {
		o.host.flusher.Counter.RaiseMark(o.Queue.FindHighestGroundNumber())
	}
	o.store.ResumeDatagrams()
	if o.Queue.HasSavedUptime() {
		o.saveUptime()
	}
}

func (*onboardSide) observeResult(*custody.Command, *custody.Result) {}

func (*onboardSide) ObserveWaiting(uint64, *custody.Stream, bool) {}

func (*onboardSide) observeContacts() {}

func (*onboardSide) observeWriterRemoval(uint64) {}

func (o *onboardSide) observeRelease(byteCount uint64) {
	now := o.Loop.Now()
	o.releasedBytes, o.releasedAt = o.releasedBytes*math.Exp(float64(o.releasedAt-now)/float64(releaseDecayTime))+float64(byteCount), now
	if byteCount > 0 {
		o.activeUntil = now + releaseDecayTime
	}
}

func (o *onboardSide) getLimitBytes() int64 { return o.getDownlinkLimitBytes() }

// GetReceiveShareBytes is unlimited, because the ground's queue limit already bounds and divides the undelivered bytes.
func (*onboardSide) GetReceiveShareBytes(int) int64 { return 1 << 60 }

func (*onboardSide) isOutOfContact() bool { return false }

func (o *onboardSide) limitGrant(stream *custody.Stream, grant int64) int64 {
	// The link is about to run out of this stream's bytes, however many more wait for the ground's report.
	if out := &stream.Out; out.Saved-out.SendLimit < min(out.SendLimit-out.Durable, ingestThrottleBytes) {
		return grant
	}
	// Between passes no commit is urgent, and the next pass may need more files than the limited rate can save until then.
	if stream.Spec.IsToInbox() && o.Loop.Now() >= o.activeUntil {
		return grant
	}
	var precedingBytes int64
	for priority := stream.Spec.Priority; priority <= fleet.PriorityExpedited; priority++ {
		precedingBytes += o.Queue.GetCustomerUsage(stream.Spec.Customer).GetPending(priority)
	}
	if o.observeRelease(0); precedingBytes < ingestThrottleBytes+int64(o.releasedBytes) {
		return grant
	}
	now := o.Loop.Now()
	if o.ingestReadyAt > now+creditRetryInterval {
		return 0
	}
	grant = min(grant, ingestBytesPerSecond/10)
	o.ingestReadyAt = max(o.ingestReadyAt, now) + time.Duration(grant)*time.Second/ingestBytesPerSecond
	return grant
}

func (o *onboardSide) FindIsolationCut(stream *custody.Stream) *custody.Command {
	if stream.IsDetached || o.MayAccept(stream) {
		return nil
	}
	return &custody.Command{Operation: &custody.Detach{Stop: custody.StopForbidden}}
}

func (*onboardSide) countFreeVolume(*custody.Spec, int64) (int64, bool) { return 0, false }

func (*onboardSide) countDependentVolume(*custody.Stream) (uint64, bool) { return 0, false }

func (o *onboardSide) isAtPayloadStreamLimit(spec *custody.Spec) bool {
	usage, reservedCount := o.Queue.GetCustomerUsage(spec.Customer), o.admission.reserved[spec.Customer].StreamCount
	if spec.IsToInbox() {
		return usage.InboxStreamCount+reservedCount >= admission.CountMaxInboxStreams(o.getLimitBytes(), spec.Priority)
	}
	return usage.PayloadStreamCount-usage.InboxStreamCount+reservedCount >= admission.MaxPayloadStreamCount
}

func (*onboardSide) EstimateDelivery(*custody.Stream) fleet.Time { return 0 }

func (*onboardSide) MayTransmit(*custody.Stream) bool { return true }

func (*onboardSide) PassesThrough() bool { return false }

func (*onboardSide) IsIncoming(id fleet.StreamID) bool { return !id.IsFromSpace() }

// MayAccept refuses a stream that the ground sent to another customer's payload.
func (o *onboardSide) MayAccept(stream *custody.Stream) bool {
	return !o.IsIncoming(stream.ID) || !o.host.HasOtherOwner(stream.Spec.PayloadAddress.Addr(), stream.Spec.Customer)
}

// MustDelayOffer covers the time from a reboot until the next pass, when a spacecraft cannot tell whether a deadline has passed.
// It also covers an opening that LOS has split or a fade has lost, and an upload that the disk cannot take, for which a server would time out, unless that holds up a command.
func (o *onboardSide) MustDelayOffer(stream *custody.Stream, isAwaited bool) bool {
	in := &stream.In
	needsReader := in.Saved == 0 && o.receiver.Pressure.IsPausedForStorage(stream) // On a full disk, only its connection resumes the stream.
	isOpeningIncomplete := in.IsReceiving() && in.Saved < min(in.PeerSaved, custody.OpeningBytes)
	isCommand := in.PeerEnd != custody.EndNone && in.PeerSaved <= custody.OpeningBytes // It may free space.
	isUpdate := stream.Spec.Customer == fleet.OperatorCustomer                         // Its server has no timeout, and a commit that waits for space starts rescue mode.
	lacksSpace := in.IsReceiving() && !isCommand && !isUpdate && !isAwaited && o.host.config.GetTotalFreeBytes() < minUploadFreeBytes
	return isOpeningIncomplete && !needsReader || lacksSpace || o.host.config.Clock.Now() == 0
}

func (o *onboardSide) SendOffer(stream *custody.Stream, isAttached bool) bool {
	if !isAttached {
		o.host.Notices.SendNotice(buildOfferNotice(stream))
	}
	return !stream.In.IsCut
}

func (o *onboardSide) identifyBoot(peer custody.PeerBoot) custody.PeerBoot {
	peer.ID = o.host.config.BootID
	return peer
}

func (o *onboardSide) buildUnknownReport(number uint64) custody.Report {
	return o.Queue.BuildUnknownReport(number)
}

func (*onboardSide) completeReport(_ *custody.Stream, report custody.Report) custody.Report {
	return report
}

func (o *onboardSide) authorizeReport(report custody.Report) custody.PeerReport {
	if report.IsClosed {
		o.tombstones.AddNumber(report.Number)
	}
	if o.tombstones.ContainsNumber(report.Number) {
		report.Spec = nil
	}
	return custody.PeerReport{Report: report}
}

func (o *onboardSide) AuthorizeDatagram(customer fleet.CustomerID, _, destination netip.Addr, _ []byte) (fleet.DeviceID, bool) {
	return 0, o.host.checkDatagramOwner(destination, customer)
}
