package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// An upload of known length is admitted whole: the leader reserves queue space for its remainder, and counts it against its customer's contact volume.
// Reservations are not replicated. A new leader derives them from Stream.ExpectedBytes.

// reservationTimeout ends the reservation of an upload that saves nothing. When it resumes, its remainder is admitted whole again.
const reservationTimeout = 2 * time.Minute

// reservation is the remainder of one upload.
type reservation struct {
	class custody.Class
	// uncreditedBytes is the part of unsavedBytes that a writer's credit does not cover.
	unsavedBytes, uncreditedBytes int64
	// sourceBytes replaces uncreditedBytes for a custody.Source, which needs no disk.
	sourceBytes int64
	timer       loop.Timer
	// These count a stream or a datagram until it is in the queue's usage.
	streamCount, datagramCount int
}

// reservationTable has a queue's reservations, and keeps their sums in admission.
type reservationTable struct {
	*queueContext
	admission *admitter
	// getCredit is that of writerTable.
	getCredit func(number uint64) uint64
	byStream  idmap.Map[uint64, reservation]
}

func newReservationTable(admission *admitter, getCredit func(number uint64) uint64) *reservationTable {
	return &reservationTable{queueContext: admission.queueContext, admission: admission, getCredit: getCredit}
}

// restoreReservation takes over the space that an earlier leader may have promised to a stream.
func (t *reservationTable) restoreReservation(stream *custody.Stream) {
	reservedBytes := countUnsavedBytes(stream)
	if reservedBytes > 0 && stream.ActiveAt > t.host.config.Clock.Now().Add(-reservationTimeout) {
		t.reserveRemainder(stream.ID.Number)
	} else {
		reservedBytes = 0
	}
	t.admission.inherited.addStream(stream, reservedBytes)
}

// countUnsavedBytes returns the expected bytes that stream, which may be nil, can still save.
func countUnsavedBytes(stream *custody.Stream) int64 {
	if stream == nil || stream.Out.End != custody.EndNone || !stream.Out.MaySend() {
		return 0
	}
	return max(int64(stream.ExpectedBytes-stream.Out.Saved), 0)
}

// chargeReservation adds a reservation to the totals (sign +1) or removes it (sign -1).
func (t *reservationTable) chargeReservation(r *reservation, sign int64) {
	usage := t.admission.reserved[r.class.Customer]
	usage.OutboundBytes += sign * (r.uncreditedBytes + r.sourceBytes)
	usage.SourceBytes += sign * r.sourceBytes
	usage.AddPending(r.class.Priority, sign*r.unsavedBytes)
	usage.StreamCount += int(sign) * r.streamCount
	usage.DatagramCount += int(sign) * r.datagramCount
	t.admission.reserved[r.class.Customer] = usage
	t.host.totals.GetCustomerTotals(r.class.Customer).PromisedBytes.Add(sign * r.uncreditedBytes)
	t.host.totals.UncreditedBytes.Add(sign * r.uncreditedBytes)
}

// reserveForOpen counts a stream that is not yet committed, and reserves its length, until free is called. A repeat needs neither.
func (t *reservationTable) reserveForOpen(open *custody.Open, isRepeat bool) (free func()) {
	if isRepeat {
		return func() {}
	}
	byteCount := int64(open.ExpectedBytes)
	return t.reserveForProposal(&open.Spec, &reservation{unsavedBytes: byteCount, uncreditedBytes: byteCount, streamCount: 1})
}

// reserveForChange is reserveForOpen for a user's change of stream. Only a retry needs anything: volume, but no space.
func (t *reservationTable) reserveForChange(stream *custody.Stream, command *custody.Command) (free func()) {
	if !custody.IsOperation[custody.Retry](command) || !stream.IsRetryable() || stream.RetriedAs != 0 {
		return func() {}
	}
	return t.reserveForProposal(&stream.Spec, &reservation{unsavedBytes: int64(stream.Out.Saved)})
}

// reserveForDatagram is reserveForOpen for a datagram.
func (t *reservationTable) reserveForDatagram(spec *custody.Spec, length int) (free func()) {
	return t.reserveForProposal(spec, &reservation{unsavedBytes: int64(length), uncreditedBytes: int64(length), datagramCount: 1})
}

func (t *reservationTable) reserveForProposal(spec *custody.Spec, r *reservation) (free func()) {
	r.class = custody.Class{Customer: spec.Customer, Priority: spec.Priority}
	t.chargeReservation(r, +1)
	return func() {
		if !t.IsStopped {
			t.chargeReservation(r, -1)
		}
	}
}

// reserveRemainder requires that admission has accepted the remainder.
func (t *reservationTable) reserveRemainder(number uint64) {
	if t.byStream.Get(number) == nil {
		t.byStream.Set(number, &reservation{timer: t.host.config.Loop.NewTimer(func() { t.removeReservation(number) })})
		t.updateReservation(number)
	}
}

// updateReservation follows a change of a stream or of its credit.
func (t *reservationTable) updateReservation(number uint64) {
	r := t.byStream.Get(number)
	if r == nil {
		return
	}
	stream := t.Queue.GetStream(number)
	unsavedBytes := countUnsavedBytes(stream)
	if unsavedBytes == 0 {
		t.removeReservation(number)
		return
	}
	if unsavedBytes != r.unsavedBytes {
		r.timer.Reset(reservationTimeout)
	}
	t.chargeReservation(r, -1)
	r.class, r.unsavedBytes = custody.Class{Customer: stream.Spec.Customer, Priority: stream.Spec.Priority}, unsavedBytes
	r.uncreditedBytes = min(max(int64(stream.ExpectedBytes-t.getCredit(number)), 0), unsavedBytes)
	t.chargeReservation(r, +1)
}

func (t *reservationTable) removeReservation(number uint64) {
	r := t.byStream.Get(number)
	r.timer.Stop()
	t.chargeReservation(r, -1)
	t.byStream.Delete(number)
}

func (t *reservationTable) removeAllReservations() {
	for _, number := range t.byStream.ListIDs() {
		t.removeReservation(number)
	}
	for customer, usage := range t.admission.reserved {
		t.host.totals.GetCustomerTotals(customer).PromisedBytes.Add(usage.SourceBytes - usage.OutboundBytes)
		t.host.totals.UncreditedBytes.Add(usage.SourceBytes - usage.OutboundBytes)
	}
	clear(t.admission.reserved)
}

// countGrantableBytes is countAdmissibleBytes for a writer. reservedBytes is the part of freeBytes that the stream has reserved.
func (t *reservationTable) countGrantableBytes(stream *custody.Stream, w *writer) (freeBytes, reservedBytes int64, reason string) {
	number := stream.ID.Number
	if freeBytes, reason = t.admission.countAdmissibleBytes(&stream.Spec, w.credit); t.admission.isIndexFull(&stream.Spec) {
		freeBytes, reason = 0, shard.ReasonQueueFull
	}
	if volumeBytes, isKnown := t.side.countDependentVolume(stream); isKnown && volumeBytes < w.credit+uint64(freeBytes) {
		freeBytes, reason = int64(volumeBytes-min(volumeBytes, w.credit)), shard.ReasonContactVolume
	}
	remainingBytes := max(int64(stream.ExpectedBytes-w.credit), 0)
	switch {
	case remainingBytes == 0:
		return freeBytes, 0, reason
	case t.byStream.Get(number) == nil:
		if freeBytes < remainingBytes {
			return 0, 0, reason
		}
		if t.admission.limitByInheritedCredit(&stream.Spec, w.credit, remainingBytes) < remainingBytes {
			return freeBytes, 0, reason
		}
		t.reserveRemainder(number)
		return freeBytes, remainingBytes, reason
	case t.admission.countFreeDiskBytes() < remainingBytes: // Other shards and programs share the disk.
		return t.admission.countFreeDiskBytes(), 0, shard.ReasonDiskFull
	default:
		return freeBytes + remainingBytes, remainingBytes, reason
	}
}
