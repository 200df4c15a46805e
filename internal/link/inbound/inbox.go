// Package inbound is the receiving half of a link: it puts the bytes of streams in order, and hands them and the peer's reports to custody.
package inbound

import (
	"bytes"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/bytepool"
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
	// OrphanRetention is the least time for which the bytes of an unknown stream are kept.
	OrphanRetention  = 12 * time.Hour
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

// Inbox puts received bytes in order, and hands them and the peer's reports to custody.
type Inbox struct {
	Store      Store
	IsGround   bool
	Streams    map[uint64]*Stream
	onProgress func(*Stream)
	Rates      airtime.Rates
	Reports    []custody.Report
	// CreditBytes is what the holders of data segments may add to the pending bytes.
	CreditBytes int
	// unsaved lists the streams that have contiguous bytes.
	unsaved []*Stream
	// nextSaveAt is shared by all busy streams, so that their saves share a commit.
	nextSaveAt time.Duration
	// Reordered holds the bytes beyond a hole, and the orphans: those of streams whose first report has not arrived.
	Reordered reorder.Buffer[chunk.StreamData]
	// unloaded lists the streams whose next bytes are on its disk, and wait for custody to have room.
	unloaded []*Stream
	// OnLoad is called after such bytes have arrived. Without a disk it may be nil.
	OnLoad func()
	// orphans had no stream at the last sweep.
	orphans     []uint64
	nextSweepAt time.Duration
	// finished has the latest streams that custody has ended. No report would adopt their late bytes.
	finished []uint64
	Tallies  TallySet
}

// Stream is the receiving state of one stream.
type Stream struct {
	Number                uint64
	customer              fleet.CustomerID
	IsReceiving, IsPaused bool
	// isUnloaded says that Inbox.unloaded has the stream.
	isUnloaded bool
	// IsOpening says that custody has yet to commit the report that creates the stream.
	IsOpening bool
	// isOpenedForInbox comes from that report.
	isOpenedForInbox bool
	// IsRefused is as in segmentcache.Progress.
	IsRefused bool
	// contiguous holds the bytes not yet saved, which end at ContiguousEnd. contiguousMemory has the StreamData.Memory of each element.
	contiguous       [][]byte
	contiguousMemory []*bytepool.Shared
	contiguousBytes  int
	ContiguousEnd    uint64
	NextSaveAt       time.Duration
	lastOrder        reportOrder
	peerSaved        uint64
	carrier          passlog.Carrier
	Durable          uint64
	// KnownSaved and KnownEnd are, on the ground, the most that a report or a data segment has told custody.
	KnownSaved uint64
	KnownEnd   custody.End
	// deadlines waits for the next save. lastDeadline is the latest mark that was added to it.
	deadlines    []custody.DeadlineMark
	lastDeadline custody.DeadlineMark
}

// NewInbox returns an Inbox that tells onProgress of each stream whose GetProgress may have changed.
func NewInbox(store Store, onProgress func(*Stream)) *Inbox {
	return &Inbox{Store: store, onProgress: onProgress, Streams: map[uint64]*Stream{}}
}

// GetProgress returns what a station is told of the stream.
func (s *Stream) GetProgress() segmentcache.Progress {
	if s.IsRefused {
		return segmentcache.Progress{Stream: s.Number, IsRefused: true}
	}
	if !s.IsReceiving {
		return segmentcache.Progress{Stream: s.Number, Position: segmentcache.Finished}
	}
	return segmentcache.Progress{Stream: s.Number, Position: 1 + s.ContiguousEnd, IsPaused: s.IsPaused}
}

// mayYetOpen reports whether view only answers a report on a stream that the peer could still open.
func mayYetOpen(view *custody.LinkStream) bool {
	return view != nil && view.Report.IsUnknown && !view.Report.IsClosed
}

// FindStream returns nil if custody has no record of the stream.
func (i *Inbox) FindStream(number uint64) *Stream {
	if i.Streams[number] == nil {
		if view, exists := i.Store.GetStream(number); exists && !mayYetOpen(&view) {
			i.Streams[number] = &Stream{Number: number, customer: view.Customer, carrier: view.Carrier}
			i.UpdateStream(number, &view)
		}
	}
	return i.Streams[number]
}

// UpdateStream follows a change in custody.
func (i *Inbox) UpdateStream(number uint64, view *custody.LinkStream) {
	s := i.Streams[number]
	if s == nil || s.IsOpening && mayYetOpen(view) {
		return
	}
	if view == nil && !s.IsOpening {
		i.finished = append(i.finished[max(len(i.finished)-maxFinishedCount+1, 0):], number)
	}
	before := s.GetProgress()
	if view == nil || mayYetOpen(view) {
		view = &custody.LinkStream{}
		delete(i.Streams, number)
	}
	s.IsReceiving, s.IsPaused, s.IsOpening = view.IsReceiving, view.Report.IsPaused, false
	s.Durable = view.Report.Durable
	// Durable overtakes the link when the last saves of an earlier session are committed.
	if durable := view.Report.Durable; durable > s.ContiguousEnd || !s.IsReceiving {
		s.contiguous, s.contiguousMemory, s.contiguousBytes, s.ContiguousEnd = nil, nil, 0, durable
	}
	if i.DrainReordered(s); s.GetProgress() != before {
		i.onProgress(s)
	}
}

// ReceiveContent reports false if some bytes were not taken, so that the segment must be sent again.
func (i *Inbox) ReceiveContent(fence fleet.Fence, received *chunk.Content) (isAccepted bool) {
	if len(received.Tallies) > 0 {
		i.Store.SaveTallies(received.Tallies)
	}
	for index := range received.Reports {
		i.receiveReport(reportOrder{fence, received.Order}, &received.Reports[index])
	}
	isAccepted = true
	for _, data := range received.Data {
		isAccepted = i.ReceiveData(data) && isAccepted
	}
	return isAccepted
}

// OpenStream requires that report goes to custody, which creates the stream, or reports it unknown, before it sees the bytes that follow.
func (i *Inbox) OpenStream(report *custody.Report) *Stream {
	s := &Stream{Number: report.Number, customer: report.Spec.Customer, IsReceiving: true, IsOpening: true}
	s.isOpenedForInbox = report.Spec.DeviceAddress.Addr() == fleet.InboxAddress
	i.Streams[s.Number] = s
	i.onProgress(s)
	return s
}

func (i *Inbox) receiveReport(order reportOrder, report *custody.Report) {
	s := i.FindStream(report.Number)
	if s == nil && report.Spec != nil {
		s = i.OpenStream(report)
	}
	if s != nil && order.isBefore(s.lastOrder) {
		i.saveStaleDeadline(s, report)
		return
	}
	if s != nil && i.IsGround && !report.IsUnknown {
		s.completeReport(report)
	}
	if i.Reports = append(i.Reports, *report); s != nil {
		s.lastOrder, s.peerSaved, s.IsOpening = order, report.Saved, s.IsOpening && !report.IsClosed
		i.DrainReordered(s)
	}
}

func (i *Inbox) getLimitBytes() int {
	return minReceiveBufferBytes + i.Rates.Receive.CountBytes(receiveBufferTime)
}

// IsFull reports whether custody is too far behind to take more bytes.
func (i *Inbox) IsFull() bool { return i.Store.CountPendingBytes() > i.getLimitBytes()+i.CreditBytes }

// ReceiveData reports false if the bytes were not taken.
func (i *Inbox) ReceiveData(received chunk.StreamData) bool {
	s := i.FindStream(received.Number)
	switch {
	case s == nil:
		return len(received.Data) == 0 || slices.Contains(i.finished, received.Number) || i.bufferPiece(received)
	case !s.IsReceiving:
	case s.IsPaused && (!i.Rates.IsTwoWay() || i.Store.IsBufferFull()), !i.HasSpace(s, received):
		i.onProgress(s)
		return false // the sender cannot hear the pause, or hears it too late
	case received.Offset <= s.ContiguousEnd:
		if i.IsFull() {
			return false
		}
		i.AppendContiguous(s, received)
		i.DrainReordered(s)
	case !i.bufferPiece(received):
		return false
	}
	i.onProgress(s)
	return true
}

// HasSpace reports whether custody can store the new bytes of received.
func (i *Inbox) HasSpace(s *Stream, received chunk.StreamData) bool {
	end := received.Offset + uint64(len(received.Data))
	fillsGap := i.Reordered.HasPieceFrom(s.Number, received.Offset)
	if end <= s.ContiguousEnd {
		return true
	}
	class := i.Store.GetStorageClass(s.customer, s.Number, s.isOpenedForInbox)
	isSmall := fillsGap || class == admission.StorageReserve || max(end, s.peerSaved) <= admission.SmallStreamBytes
	precedingBytes := uint64(s.contiguousBytes) + max(received.Offset, s.ContiguousEnd) - s.ContiguousEnd
	return (fillsGap || class != admission.StorageNone) && i.Store.HasSpace(s.customer, precedingBytes, isSmall)
}

// bufferPiece reports false if there is no room.
func (i *Inbox) bufferPiece(received chunk.StreamData) bool {
	piece := reorder.Piece[chunk.StreamData]{Offset: received.Offset, Data: received.Data, Details: received, ExtraBytes: len(received.Deadlines) * deadlineMarkBytes}
	piece.Details.Data = nil
	return i.Reordered.AddPiece(received.Number, piece, i.getLimitBytes())
}

// DrainReordered takes the buffered bytes that follow the contiguous ones.
func (i *Inbox) DrainReordered(s *Stream) {
	if !s.IsReceiving {
		i.Reordered.RemoveStream(s.Number)
	}
	piece, isOnDisk := i.Reordered.TakePiece(s.Number, s.ContiguousEnd)
	for ; piece != nil; piece, isOnDisk = i.Reordered.TakePiece(s.Number, s.ContiguousEnd) {
		piece.Details.Data = piece.Data
		i.AppendContiguous(s, piece.Details)
	}
	if isOnDisk && !s.isUnloaded {
		s.isUnloaded, i.unloaded = true, append(i.unloaded, s)
	}
}

// loadReordered reads one block at a time from the disk, and leaves most of the receive buffer to the radio.
func (i *Inbox) loadReordered() {
	if len(i.unloaded) == 0 || i.Reordered.IsLoading() || i.Store.CountPendingBytes() > minReceiveBufferBytes/4 {
		return
	}
	index := slices.IndexFunc(i.unloaded, func(s *Stream) bool {
		return !s.IsReceiving || !s.IsPaused && i.Store.HasSpace(s.customer, uint64(s.contiguousBytes+i.getLimitBytes()), false)
	})
	if index < 0 {
		return
	}
	s := i.unloaded[index]
	s.isUnloaded, i.unloaded = false, slices.Delete(i.unloaded, index, index+1)
	i.Reordered.LoadPiece(s.Number, func() {
		i.DrainReordered(s)
		i.onProgress(s)
		i.OnLoad()
	})
}

// sweepOrphans drops the bytes of the streams that were unknown at the previous sweep too.
func (i *Inbox) sweepOrphans(now time.Duration) {
	if now < i.nextSweepAt || now == airtime.Never {
		return
	}
	orphans := slices.DeleteFunc(i.Reordered.ListStreams(), func(number uint64) bool { return i.Streams[number] != nil })
	for _, number := range orphans {
		if _, isOld := slices.BinarySearch(i.orphans, number); isOld {
			i.Reordered.RemoveStream(number)
		}
	}
	i.orphans, i.nextSweepAt = orphans, now+OrphanRetention
}

// AppendContiguous takes the new bytes of next, whose offset must not exceed s.ContiguousEnd.
func (i *Inbox) AppendContiguous(s *Stream, next chunk.StreamData) {
	data := next.Data[min(s.ContiguousEnd-next.Offset, uint64(len(next.Data))):]
	if len(data) == 0 {
		return
	}
	if next.Origin.Permit != nil {
		i.Tallies.addBytes(next.Origin, s.customer, len(data))
	}
	if next.Carrier != s.carrier {
		if i.saveReports(); s.contiguousBytes > 0 {
			i.saveContiguous(s)
		}
		i.Store.SetCarrier(s.Number, next.Carrier)
		s.carrier = next.Carrier
	}
	if s.contiguousBytes == 0 {
		i.unsaved = append(i.unsaved, s)
	}
	s.addDeadlines(next.Deadlines)
	s.contiguous, s.ContiguousEnd = append(s.contiguous, data), s.ContiguousEnd+uint64(len(data))
	s.contiguousMemory = append(s.contiguousMemory, next.Memory.AddUser())
	if s.contiguousBytes += len(data); s.contiguousBytes+len(data) > saveBytes {
		i.saveContiguous(s)
	}
}

func (i *Inbox) saveReports() {
	if len(i.Reports) > 0 {
		i.Store.SaveReports(i.Reports)
		i.Reports = nil
	}
}

func (i *Inbox) saveContiguous(s *Stream) {
	i.saveReports()
	i.saveDeadlines(s)
	i.Store.SaveData(s.Number, s.ContiguousEnd-uint64(s.contiguousBytes), bytes.Join(s.contiguous, nil))
	for _, memory := range s.contiguousMemory {
		memory.Release()
	}
	clear(s.contiguous)
	clear(s.contiguousMemory)
	s.contiguous, s.contiguousMemory, s.contiguousBytes = s.contiguous[:0], s.contiguousMemory[:0], 0
}

// getSaveDeadline is immediate for the last bytes that the peer is known to have.
func (s *Stream) getSaveDeadline() time.Duration {
	if s.ContiguousEnd >= s.peerSaved {
		return 0
	}
	return s.NextSaveAt
}

// Flush saves what is due, and returns when to call it again.
func (i *Inbox) Flush(now time.Duration) (deadline time.Duration) {
	i.saveReports()
	i.sweepOrphans(now)
	i.loadReordered()
	deadline = airtime.Never
	i.unsaved = slices.DeleteFunc(i.unsaved, func(s *Stream) bool {
		if s.contiguousBytes > 0 && now >= s.getSaveDeadline() {
			if now >= i.nextSaveAt && now != airtime.Never {
				i.nextSaveAt = now + saveInterval
			}
			s.NextSaveAt = i.nextSaveAt
			i.saveContiguous(s)
		} else if s.contiguousBytes > 0 {
			deadline = min(deadline, s.getSaveDeadline())
		}
		return s.contiguousBytes == 0
	})
	return deadline
}
