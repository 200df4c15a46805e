package link

import (
	"bytes"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/reorder"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// Each save is a replicated commit, so a busy stream is saved this often, or in pieces of this size.
	saveInterval = 120 * time.Millisecond
	saveBytes    = 256 << 10
	// Received bytes that are not yet committed may take this much memory, plus this much of the link's time.
	minReceiveBufferBytes = 2 << 20
	receiveBufferTime     = 2 * time.Second
	// The bytes of a stream that stays unknown are kept for at least orphanRetention.
	orphanRetention  = 12 * time.Hour
	maxFinishedCount = 4096
)

// reportOrder orders the reports on one stream by when they were read from custody.
// A later leader has every commit that an earlier one could report.
type reportOrder struct {
	fence fleet.Fence
	count uint64
}

func (o reportOrder) isBefore(other reportOrder) bool {
	return o.fence.IsBelow(other.fence) || o.fence == other.fence && o.count < other.count
}

// inbox puts received bytes in order, and hands them and the peer's reports to custody.
type inbox struct {
	store    Store
	isGround bool
	streams  map[uint64]*inboundStream
	// onProgress is told of each stream whose getProgress may have changed.
	onProgress func(*inboundStream)
	rates      airtime.Rates
	reports    []custody.Report
	// creditBytes is what the holders of data segments may add to the pending bytes.
	creditBytes int
	// unsaved lists the streams that have contiguous bytes.
	unsaved []*inboundStream
	// nextSaveAt is shared by all busy streams, so that their saves share a commit.
	nextSaveAt time.Duration
	// reordered holds the bytes beyond a hole, and the orphans: those of streams whose first report has not arrived.
	reordered reorder.Buffer[chunk.StreamData]
	// unloaded lists the streams whose next bytes are on its disk, and wait for custody to have room.
	unloaded []*inboundStream
	// onLoad is called after such bytes have arrived. Without a disk it may be nil.
	onLoad func()
	// orphans had no stream at the last sweep.
	orphans     []uint64
	nextSweepAt time.Duration
	// finished has the latest streams that custody has ended. No report would adopt their late bytes.
	finished []uint64
	tallies  tallySet
}

type inboundStream struct {
	number                uint64
	customer              fleet.CustomerID
	isReceiving, isPaused bool
	// isUnloaded says that inbox.unloaded has the stream.
	isUnloaded bool
	// isOpening says that custody has yet to commit the report that creates the stream.
	isOpening bool
	// isOpenedForInbox comes from that report.
	isOpenedForInbox bool
	// isRefused is as in segmentcache.Progress.
	isRefused bool
	// contiguous holds the bytes not yet saved, which end at contiguousEnd.
	contiguous      [][]byte
	contiguousBytes int
	contiguousEnd   uint64
	nextSaveAt      time.Duration
	lastOrder       reportOrder
	peerSaved       uint64
	carrier         passlog.Carrier
	durable         uint64
	// knownSaved and knownEnd are, on the ground, the most that a report or a data segment has told custody.
	knownSaved uint64
	knownEnd   custody.End
	// deadlines waits for the next save. lastDeadline is the latest mark that was added to it.
	deadlines    []custody.DeadlineMark
	lastDeadline custody.DeadlineMark
}

func newInbox(store Store, onProgress func(*inboundStream)) *inbox {
	return &inbox{store: store, onProgress: onProgress, streams: map[uint64]*inboundStream{}}
}

func (s *inboundStream) getProgress() segmentcache.Progress {
	if s.isRefused {
		return segmentcache.Progress{Stream: s.number, IsRefused: true}
	}
	if !s.isReceiving {
		return segmentcache.Progress{Stream: s.number, Position: segmentcache.Finished}
	}
	return segmentcache.Progress{Stream: s.number, Position: 1 + s.contiguousEnd, IsPaused: s.isPaused}
}

// mayYetOpen reports whether view only answers a report on a stream that the peer could still open.
func mayYetOpen(view *custody.LinkStream) bool {
	return view != nil && view.Report.IsUnknown && !view.Report.IsClosed
}

// findStream returns nil if custody has no record of the stream.
func (i *inbox) findStream(number uint64) *inboundStream {
	if i.streams[number] == nil {
		if view := readStream(i.store, number); view != nil && !mayYetOpen(view) {
			i.streams[number] = &inboundStream{number: number, customer: view.Customer, carrier: view.Carrier}
			i.updateStream(number, view)
		}
	}
	return i.streams[number]
}

// updateStream follows a change in custody.
func (i *inbox) updateStream(number uint64, view *custody.LinkStream) {
	s := i.streams[number]
	if s == nil || s.isOpening && mayYetOpen(view) {
		return
	}
	if view == nil && !s.isOpening {
		i.finished = append(i.finished[max(len(i.finished)-maxFinishedCount+1, 0):], number)
	}
	before := s.getProgress()
	if view == nil || mayYetOpen(view) {
		view = &custody.LinkStream{}
		delete(i.streams, number)
	}
	s.isReceiving, s.isPaused, s.isOpening = view.IsReceiving, view.Report.IsPaused, false
	s.durable = view.Report.Durable
	// Durable overtakes the link when the last saves of an earlier session are committed.
	if durable := view.Report.Durable; durable > s.contiguousEnd || !s.isReceiving {
		s.contiguous, s.contiguousBytes, s.contiguousEnd = nil, 0, durable
	}
	if i.drainReordered(s); s.getProgress() != before {
		i.onProgress(s)
	}
}

// receiveContent reports false if some bytes were not taken, so that the segment must be sent again.
func (i *inbox) receiveContent(fence fleet.Fence, received *chunk.Content) (isAccepted bool) {
	if len(received.Tallies) > 0 {
		i.store.SaveTallies(received.Tallies)
	}
	for index := range received.Reports {
		i.receiveReport(reportOrder{fence, received.Order}, &received.Reports[index])
	}
	isAccepted = true
	for _, data := range received.Data {
		isAccepted = i.receiveData(data) && isAccepted
	}
	return isAccepted
}

// openStream requires that report goes to custody, which creates the stream, or reports it unknown, before it sees the bytes that follow.
func (i *inbox) openStream(report *custody.Report) *inboundStream {
	s := &inboundStream{number: report.Number, customer: report.Spec.Customer, isReceiving: true, isOpening: true}
	s.isOpenedForInbox = report.Spec.DeviceAddress.Addr() == fleet.InboxAddress
	i.streams[s.number] = s
	i.onProgress(s)
	return s
}

func (i *inbox) receiveReport(order reportOrder, report *custody.Report) {
	s := i.findStream(report.Number)
	if s == nil && report.Spec != nil {
		s = i.openStream(report)
	}
	if s != nil && order.isBefore(s.lastOrder) {
		i.saveStaleDeadline(s, report)
		return
	}
	if s != nil && i.isGround && !report.IsUnknown {
		s.completeReport(report)
	}
	if i.reports = append(i.reports, *report); s != nil {
		s.lastOrder, s.peerSaved, s.isOpening = order, report.Saved, s.isOpening && !report.IsClosed
		i.drainReordered(s)
	}
}

func (i *inbox) getLimitBytes() int {
	return minReceiveBufferBytes + i.rates.Receive.CountBytes(receiveBufferTime)
}

// isFull reports whether custody is too far behind to take more bytes.
func (i *inbox) isFull() bool { return i.store.CountPendingBytes() > i.getLimitBytes()+i.creditBytes }

func (i *inbox) receiveData(received chunk.StreamData) bool {
	s := i.findStream(received.Number)
	switch {
	case s == nil:
		return len(received.Data) == 0 || slices.Contains(i.finished, received.Number) || i.bufferPiece(received)
	case !s.isReceiving:
	case s.isPaused && (!i.rates.IsTwoWay() || i.store.IsBufferFull()), !i.hasSpace(s, received):
		i.onProgress(s)
		return false // the sender cannot hear the pause, or hears it too late
	case received.Offset <= s.contiguousEnd:
		if i.isFull() {
			return false
		}
		i.appendContiguous(s, received)
		i.drainReordered(s)
	case !i.bufferPiece(received):
		return false
	}
	i.onProgress(s)
	return true
}

// hasSpace reports whether custody can store the new bytes of received.
func (i *inbox) hasSpace(s *inboundStream, received chunk.StreamData) bool {
	end := received.Offset + uint64(len(received.Data))
	fillsGap := i.reordered.HasPieceFrom(s.number, received.Offset)
	if end <= s.contiguousEnd {
		return true
	}
	class := i.store.GetStorageClass(s.customer, s.number, s.isOpenedForInbox)
	isSmall := fillsGap || class == admission.StorageReserve || max(end, s.peerSaved) <= admission.SmallStreamBytes
	precedingBytes := uint64(s.contiguousBytes) + max(received.Offset, s.contiguousEnd) - s.contiguousEnd
	return (fillsGap || class != admission.StorageNone) && i.store.HasSpace(s.customer, precedingBytes, isSmall)
}

// bufferPiece reports false if there is no room.
func (i *inbox) bufferPiece(received chunk.StreamData) bool {
	piece := reorder.Piece[chunk.StreamData]{Offset: received.Offset, Data: received.Data, Details: received, ExtraBytes: len(received.Deadlines) * deadlineMarkBytes}
	piece.Details.Data = nil
	return i.reordered.AddPiece(received.Number, piece, i.getLimitBytes())
}

// drainReordered takes the buffered bytes that follow the contiguous ones.
func (i *inbox) drainReordered(s *inboundStream) {
	if !s.isReceiving {
		i.reordered.RemoveStream(s.number)
	}
	piece, isOnDisk := i.reordered.TakePiece(s.number, s.contiguousEnd)
	for ; piece != nil; piece, isOnDisk = i.reordered.TakePiece(s.number, s.contiguousEnd) {
		piece.Details.Data = piece.Data
		i.appendContiguous(s, piece.Details)
	}
	if isOnDisk && !s.isUnloaded {
		s.isUnloaded, i.unloaded = true, append(i.unloaded, s)
	}
}

// loadReordered reads one block at a time from the disk, and leaves most of the receive buffer to the radio.
func (i *inbox) loadReordered() {
	if len(i.unloaded) == 0 || i.reordered.IsLoading() || i.store.CountPendingBytes() > minReceiveBufferBytes/4 {
		return
	}
	index := slices.IndexFunc(i.unloaded, func(s *inboundStream) bool {
		return !s.isReceiving || !s.isPaused && i.store.HasSpace(s.customer, uint64(s.contiguousBytes+i.getLimitBytes()), false)
	})
	if index < 0 {
		return
	}
	s := i.unloaded[index]
	s.isUnloaded, i.unloaded = false, slices.Delete(i.unloaded, index, index+1)
	i.reordered.LoadPiece(s.number, func() {
		i.drainReordered(s)
		i.onProgress(s)
		i.onLoad()
	})
}

// sweepOrphans drops the bytes of the streams that were unknown at the previous sweep too.
func (i *inbox) sweepOrphans(now time.Duration) {
	if now < i.nextSweepAt || now == airtime.Never {
		return
	}
	orphans := slices.DeleteFunc(i.reordered.ListStreams(), func(number uint64) bool { return i.streams[number] != nil })
	for _, number := range orphans {
		if _, isOld := slices.BinarySearch(i.orphans, number); isOld {
			i.reordered.RemoveStream(number)
		}
	}
	i.orphans, i.nextSweepAt = orphans, now+orphanRetention
}

func (i *inbox) appendContiguous(s *inboundStream, next chunk.StreamData) {
	data := next.Data[min(s.contiguousEnd-next.Offset, uint64(len(next.Data))):]
	if len(data) == 0 {
		return
	}
	if next.Origin.Permit != nil {
		i.tallies.addBytes(next.Origin, s.customer, len(data))
	}
	if next.Carrier != s.carrier {
		if i.saveReports(); s.contiguousBytes > 0 {
			i.saveContiguous(s)
		}
		i.store.SetCarrier(s.number, next.Carrier)
		s.carrier = next.Carrier
	}
	if s.contiguousBytes == 0 {
		i.unsaved = append(i.unsaved, s)
	}
	s.addDeadlines(next.Deadlines)
	s.contiguous, s.contiguousEnd = append(s.contiguous, data), s.contiguousEnd+uint64(len(data))
	if s.contiguousBytes += len(data); s.contiguousBytes+len(data) > saveBytes {
		i.saveContiguous(s)
	}
}

func (i *inbox) saveReports() {
	if len(i.reports) > 0 {
		i.store.SaveReports(i.reports)
		i.reports = nil
	}
}

func (i *inbox) saveContiguous(s *inboundStream) {
	i.saveReports()
	i.saveDeadlines(s)
	i.store.SaveData(s.number, s.contiguousEnd-uint64(s.contiguousBytes), bytes.Join(s.contiguous, nil))
	clear(s.contiguous)
	s.contiguous, s.contiguousBytes = s.contiguous[:0], 0
}

// getSaveDeadline is immediate for the last bytes that the peer is known to have.
func (s *inboundStream) getSaveDeadline() time.Duration {
	if s.contiguousEnd >= s.peerSaved {
		return 0
	}
	return s.nextSaveAt
}

// flush saves what is due, and returns when to call it again.
func (i *inbox) flush(now time.Duration) (deadline time.Duration) {
	i.saveReports()
	i.sweepOrphans(now)
	i.loadReordered()
	deadline = airtime.Never
	i.unsaved = slices.DeleteFunc(i.unsaved, func(s *inboundStream) bool {
		if s.contiguousBytes > 0 && now >= s.getSaveDeadline() {
			if now >= i.nextSaveAt && now != airtime.Never {
				i.nextSaveAt = now + saveInterval
			}
			s.nextSaveAt = i.nextSaveAt
			i.saveContiguous(s)
		} else if s.contiguousBytes > 0 {
			deadline = min(deadline, s.getSaveDeadline())
		}
		return s.contiguousBytes == 0
	})
	return deadline
}
