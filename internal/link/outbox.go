package link

import (
	"cmp"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// openingCostBytes is roughly what a stream's first report takes.
	openingCostBytes = 16
)

// byteRange is the offsets from start up to end of one stream.
type byteRange struct{ number, start, end uint64 }

// cursor is how far one stream has gone toward one destination: a station's spool, or on board the ground.
type cursor struct {
	number uint64
	view   *custody.LinkStream
	// The bytes below departed no longer wait for the radio, those below next are in
	// segments, and custody was asked to release those below requested.
	departed, next, requested uint64
	// isRequested, isOpened and hasDeparted say the same of the stream's opening.
	isRequested, isOpened, hasDeparted bool
	// isAwaited says that the spool was told of a later stream that waits for the opening.
	isAwaited bool
	// reportedSaved and reportedEnd are those of the last report that went with the bytes.
	reportedSaved uint64
	reportedEnd   custody.End
	// openingTag is the segmentcache.Piece.OpeningTag that was sealed or adopted, or 0.
	openingTag uint32
	// spooled is the station's latest status of the stream.
	spooled segmentcache.StreamStatus
	// adoptableEnd is the most that an earlier leader or epoch can have left in the spool.
	adoptableEnd uint64
	// The bytes below dataEnd go in data segments, so that none overtakes the earlier ones.
	dataEnd uint64
	// refillEnd is 0 until scheduleRefill sets it.
	refillEnd uint64
	// hasResetRefill says that resetStaleRefill has done so.
	hasResetRefill bool
	// The lost ranges below repeatEnd are ranked by their size like new bytes, because they can have minutes of airtime.
	repeatEnd uint64
	// lost is sorted.
	lost      []byteRange
	isLoading bool
	// unreadableIn has the cursor among its numbers, and blockedBy among its successors. Each may be nil.
	unreadableIn, blockedBy *unreadableGroup
	item                    schedule.Item[*cursor]
	demand
	writeHistory
}

// outbox cuts streams into segments for one destination. It alone opens streams at the peer.
type outbox struct {
	store   Store
	cursors map[uint64]*cursor
	// isLive selects the streams that are released only just ahead of the radio.
	isLive func(*custody.LinkStream) bool
	// spoolEnd is the LOS of the contact in whose spool the segments wait. It is 0 on board.
	spoolEnd fleet.Time
	// isInPass says that this contact has a route.
	isInPass     bool
	segmentBytes int
	planner      planner
	coalescers   []*coalescer
	ready        schedule.Scheduler[*cursor]
	unreadable   map[orderClass]*unreadableGroup
	order        map[uint64]*orderNode
}

func newOutbox(store Store, spoolEnd fleet.Time, isLive func(*custody.LinkStream) bool) *outbox {
	return &outbox{store: store, cursors: map[uint64]*cursor{}, isLive: isLive, spoolEnd: spoolEnd, unreadable: map[orderClass]*unreadableGroup{}, order: map[uint64]*orderNode{}}
}

// updateStream follows a change in custody. A nil view removes the stream.
func (o *outbox) updateStream(number uint64, view *custody.LinkStream) {
	o.updateOrder(number, view)
	c := o.cursors[number]
	switch {
	case c == nil && !view.HasOutput():
		return
	case c == nil:
		c = &cursor{number: number, adoptableEnd: view.SendLimit}
		c.item.Value, o.cursors[number] = c, c
	case !view.HasOutput():
		delete(o.cursors, number)
		c.view = nil
		o.planner.removeCursor(c)
		o.setUnreadable(c, false)
		o.ready.Update(&c.item, c.item.GetRank(), false)
		return
	case c.view.IsReleased && !view.IsReleased:
		c.isRequested, c.requested = false, c.next // Custody asks for a new release after a restart on board.
	case view.SendEnd > c.view.SendEnd:
		o.ensureCoalescer(view.Customer).recordWrite(c, view.SendEnd-c.view.SendEnd)
	}
	isRefillDue := c.view == nil || !o.isInPass || c.resetStaleRefill(view)
	hasGrown := c.view == nil || view.SendEnd > c.view.SendEnd
	c.view, c.isLoading = view, false
	c.requested = min(c.requested, view.SendEnd) // SendEnd falls if the stream stops before a requested release commits.
	if c.skipBytes(view.SendStart, view.SendStart); isRefillDue {
		o.scheduleRefill(c)
	}
	if hasGrown {
		o.extendFirstRefill(c)
	}
	for len(c.lost) > 0 && c.lost[0].end <= view.SendStart {
		c.lost = c.lost[1:]
	}
	o.rankCursor(c)
}

func (c *cursor) skipBytes(departed, next uint64) {
	c.next = max(c.next, next)
	c.departed, c.requested = max(c.departed, min(departed, c.next)), max(c.requested, c.next)
}

func (c *cursor) needsOpening() bool { return c.view.Report.Spec != nil && !c.isOpened }

// needsReport reports whether the peer might not know the stream, or would mistake how it continues after offset end.
func (c *cursor) needsReport(end uint64) bool {
	report := &c.view.Report
	return c.needsOpening() || end >= c.reportedSaved && (report.Saved > end || report.End != c.reportedEnd)
}

// getSendEnd returns the end of the new bytes that may be put in segments.
func (c *cursor) getSendEnd() uint64 {
	if c.view.IsPaused {
		return c.next
	}
	return max(min(c.requested, c.view.SendLimit), c.next)
}

// isTailPaused reports whether a paused stream has lost all of its last bytes. A peer without space would
// refuse them again, and it buffers no later bytes that wait for them.
func (c *cursor) isTailPaused() bool {
	if !c.view.IsPaused || len(c.lost) == 0 || c.needsOpening() {
		return false
	}
	start := c.next
	for _, lost := range slices.Backward(c.lost) {
		if lost.end < start {
			return false
		}
		start = lost.start
	}
	return true
}

// getSpoolRank returns the stream's turn at the radio.
func (c *cursor) getSpoolRank() schedule.Rank {
	view := c.view
	return schedule.Rank{
		Customer: view.Customer, Priority: view.Priority, Sequence: view.Sequence,
		IsSmall: view.SendEnd <= c.departed+custody.OpeningBytes, IsShort: view.SendEnd <= c.departed+schedule.MaxShortBytes,
	}
}

func (o *outbox) rankCursor(c *cursor) {
	view, rank := c.view, c.getSpoolRank()
	o.planner.updateCursor(c, rank, o.getNextPriority(c), o.isLive(view), o.isRefill(c, c.requested), o.ensureCoalescer(view.Customer).delayCursor(c, o.segmentBytes))
	// Released bytes that cannot be read would fill the horizon of their class. The stream stays ready, so its read is repeated.
	isUnreadable := view.IsUnreadable && c.next < c.getSendEnd()
	if o.setUnreadable(c, isUnreadable && o.spoolEnd != 0); isUnreadable {
		o.planner.suspendCursor(c)
	}
	hasReport := c.isRequested && view.IsReleased && c.next == c.requested && (c.needsOpening() || c.next == view.SendEnd && c.needsReport(c.next))
	rank.IsSmall, rank.Priority = rank.IsSmall || len(c.lost) > 0 || c.needsOpening(), o.getNextPriority(c)
	if len(c.lost) > 0 && c.lost[0].start < c.repeatEnd && !c.needsOpening() {
		rank.IsSmall, rank.IsShort = view.SendEnd <= c.lost[0].start+custody.OpeningBytes, view.SendEnd <= c.lost[0].start+schedule.MaxShortBytes
	}
	if o.isRefill(c, c.next) { // Normal traffic can fill a whole pass, so a refill is never bulk.
		rank.IsSmall, rank.Priority = true, max(rank.Priority, fleet.PriorityNormal)
	}
	o.ready.Update(&c.item, rank, !c.isLoading && !c.isTailPaused() && (len(c.lost) > 0 || c.next < c.getSendEnd() || hasReport))
}

// markLost has a range put in a segment again, with the stream's report.
func (o *outbox) markLost(lost byteRange) {
	c := o.cursors[lost.number]
	if c == nil {
		return
	}
	c.isOpened, c.reportedSaved = false, 0
	o.addLostBytes(c, lost)
}

func (o *outbox) addLostBytes(c *cursor, lost byteRange) {
	if lost.end > max(lost.start, c.view.SendStart) {
		index, _ := slices.BinarySearchFunc(c.lost, lost, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
		if index > 0 && c.lost[index-1].end == lost.start { // Without joining, a long loss would cost quadratic time.
			c.lost[index-1].end = lost.end
		} else {
			c.lost = slices.Insert(c.lost, index, lost)
		}
	}
	o.rankCursor(c)
}

func (o *outbox) hasUnsentBytes(number uint64) bool {
	c := o.cursors[number]
	return c != nil && (c.next < c.view.SendEnd || len(c.lost) > 0)
}

// peekCursor returns the stream that starts the next segment, or nil.
func (o *outbox) peekCursor() *cursor {
	if item := o.ready.Peek(); item != nil {
		return item.Value
	}
	return nil
}

func (c *cursor) countRemainingBytes() int { return int(min(c.view.SendEnd-c.departed, math.MaxInt32)) }

// fillSegment adds the next bytes of one stream, or all remaining bytes of several of one class.
// The entry has no pieces if nothing is ready.
func (o *outbox) fillSegment(builder *chunk.Builder) (entry segmentcache.Entry, ranges []byteRange) {
	var rank schedule.Rank
	for c := o.peekCursor(); c != nil && len(ranges) < chunk.MaxSegmentReports; c = o.peekCursor() {
		roomBytes := o.segmentBytes - len(builder.Plaintext)
		isWhole := c.countRemainingBytes() <= roomBytes && len(c.lost) == 0
		if len(ranges) == 0 {
			rank = c.item.GetRank()
			entry = segmentcache.Entry{CustomerTag: rank.Customer, Priority: rank.Priority, Sequence: rank.Sequence, IsLive: c.class.isLive}
			entry.IsRefill = len(c.lost) == 0 && o.isRefill(c, c.next)
		} else if !isWhole || c.next < c.dataEnd || c.view.Customer != rank.Customer || c.view.Priority != rank.Priority || c.class.isLive != entry.IsLive {
			break
		}
		if o.spoolEnd != 0 && !isWhole {
			roomBytes = o.countBytesToBoundary(c.getNextRange().start)
		}
		if c.needsOpening() && !isWhole {
			roomBytes = min(roomBytes, custody.OpeningBytes) // A later stream may have to wait for this segment.
		}
		piece, added := o.addPiece(builder, c, roomBytes)
		if o.rankCursor(c); piece.End == 0 {
			continue
		}
		if entry.Pieces, ranges = append(entry.Pieces, piece), append(ranges, added); !isWhole {
			break
		}
	}
	if len(ranges) > 0 {
		o.ready.Charge(rank, len(builder.Plaintext))
	}
	return entry, ranges
}

// countBytesToBoundary has all spools cut a stream at the same offsets, one of which is the end of
// its first release. Otherwise a pass would repeat a part of a segment for each stream in progress.
func (o *outbox) countBytesToBoundary(offset uint64) int {
	if offset < custody.OpeningBytes {
		return min(o.segmentBytes-int(offset)%o.segmentBytes, custody.OpeningBytes-int(offset))
	}
	return o.segmentBytes - int((offset-custody.OpeningBytes)%uint64(o.segmentBytes))
}

// getNextRange returns the stream's first lost range, or else its new bytes.
func (c *cursor) getNextRange() byteRange {
	if len(c.lost) > 0 {
		return byteRange{c.number, max(c.lost[0].start, c.view.SendStart), max(c.lost[0].end, c.view.SendStart)}
	}
	return byteRange{c.number, c.next, c.getSendEnd()}
}

// addPiece adds a stream's first lost range, or else new bytes. The piece is zero while they are loaded from disk.
func (o *outbox) addPiece(builder *chunk.Builder, c *cursor, maxBytes int) (segmentcache.Piece, byteRange) {
	added, report := c.getNextRange(), &c.view.Report
	parts, length := o.readBytes(c, added.start, int(min(added.end-added.start, uint64(maxBytes))))
	if added.end = added.start + uint64(length); c.isLoading && length == 0 {
		return segmentcache.Piece{}, added
	}
	piece := segmentcache.Piece{Stream: c.number, Start: 1 + added.start, End: 1 + added.end, SavedBytes: report.Saved}
	if c.needsOpening() {
		c.openingTag = computeOpeningTag(c.view)
		piece.Start, piece.After, piece.OpeningTag = 0, report.After, c.openingTag
	}
	var addedReport *custody.Report
	if c.needsReport(added.end) {
		addedReport, piece.HasReport = report, true
		c.isOpened, c.reportedSaved, c.reportedEnd = report.Spec != nil, report.Saved, report.End
	}
	if added.end == report.Saved && report.End != custody.EndNone {
		piece.End++
	}
	builder.AddStream(c.number, addedReport, added.start, length, parts)
	builder.AddDeadlines(added.start, added.end, o.listUnreportedDeadlines(c, added))
	o.advanceCursor(c, added)
	return piece, added
}

// advanceCursor follows a segment with added, which is the start of getNextRange.
func (o *outbox) advanceCursor(c *cursor, added byteRange) {
	if len(c.lost) == 0 {
		c.next = added.end
	} else if c.lost[0].start = added.end; added.end >= c.lost[0].end {
		c.lost = c.lost[1:]
	}
	if o.spoolEnd == 0 {
		c.departed, c.hasDeparted = c.next, true
	}
}

func (o *outbox) readBytes(c *cursor, offset uint64, maxBytes int) (parts [][]byte, length int) {
	for length < maxBytes && !c.isLoading {
		data := o.store.ReadStream(c.number, offset+uint64(length), maxBytes-length)
		parts, length, c.isLoading = append(parts, data), length+len(data), data == nil
	}
	return parts, length
}
