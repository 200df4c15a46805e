package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// Store is one spacecraft's custody queue on this side of the link. It is used
// on the loop, never blocks, and never calls back before a method returns.
// Writes are committed in call order; their effects appear as change notifications.
type Store interface {
	inbound.Store

	// Subscribe sets the callbacks for a stream whose LinkStream changed, was deleted
	// or has bytes ready after a nil ReadStream, and for newly queued datagrams.
	Subscribe(onStream func(number uint64), onDatagrams func())
	// IgnoreBacklogGrowth, while isIgnored, lets the store omit the notification of bytes that only follow others that need the link.
	IgnoreBacklogGrowth(isIgnored bool)
	// StartSession must be called for each new session, before anything is released, sent or
	// saved in it. On board, peer is the zero value. The link then sends every report again.
	// Until the first call, the ground's peer is that of GetLastBoot.
	StartSession(peer custody.PeerBoot)
	// ShareDataKey gives the gateways of clients, on the ground, the key of the data segments.
	ShareDataKey(key session.DataKey)
	// MayLogNewFormats is false while a replica would exit at what release 0.5 has added to the log, such as KnownBoot.DataSecret.
	MayLogNewFormats() bool
	// SaveBoot commits, on the ground, what a later leader needs to stage without a session. GetLastBoot returns that.
	SaveBoot(boot custody.KnownBoot)
	GetLastBoot() custody.KnownBoot
	// SaveOneWayProgress commits how far the passes without a report have got. GetOneWayProgress returns that.
	SaveOneWayProgress(positions []custody.StreamPosition)
	GetOneWayProgress() []custody.StreamPosition
	// SaveSpools commits the spools that a later leader must update or empty. GetSpools returns those.
	SaveSpools(spools []custody.Spool)
	GetSpools() []custody.Spool
	// CountUnheardBytes is that of statemachine.Queue.
	CountUnheardBytes() uint64

	// OpenCursor returns a cursor over the streams that the link has to serve, oldest first.
	OpenCursor() StreamCursor
	// HasStreamEnded reports, for a stream without a view, that no opening can create it.
	HasStreamEnded(number uint64) bool
	// ReleaseStream commits IsReleased and a send limit of at least limit. It
	// also releases the first custody.OpeningBytes of any stream that must connect earlier.
	ReleaseStream(number, limit uint64)
	// StageStream is ReleaseStream for a spool that lasts until end. It releases no byte of an earlier stream that may not be staged.
	StageStream(number, limit uint64, end fleet.Time)
	// ReadStream returns between 1 and maxBytes read-only bytes at offset, or
	// nil while they are loaded from disk. It reads ahead. A result is short at
	// the end of an extent, so call again to fill a segment.
	ReadStream(number, offset uint64, maxBytes int) []byte
	// ListDeadlines is custody.Stream.ListOutboundDeadlines.
	ListDeadlines(number, start, end uint64) []custody.DeadlineMark

	// SetDownlinkSource names, on the ground, the contact that has forwarded a new segment of the session. Bytes that are saved later count toward it.
	SetDownlinkSource(contact fleet.ContactID)
	// GetCongestionDelay returns how much longer than usual a commit takes while the node is congested, and otherwise 0.
	GetCongestionDelay() time.Duration

	// ListDatagrams returns the backlog of datagrams not yet taken.
	ListDatagrams() []custody.DatagramBacklog
	// TakeDatagrams commits the removal of the oldest datagrams of a class, at
	// least one and otherwise up to maxBytes, then passes them to
	// done, possibly none. Each must be transmitted at most once.
	TakeDatagrams(customer fleet.CustomerID, priority fleet.Priority, maxBytes int, done func([]custody.TakenDatagram))
	// ReturnDatagrams queues taken datagrams again, whose last fragment was in no frame. It works even after the link was stopped.
	ReturnDatagrams([]custody.TakenDatagram)
	// DeliverDatagram hands a received IP packet to the edge, which owns it afterwards. It drops one whose payload does not belong to customer,
	// or whose deadline, unless 0, has passed.
	DeliverDatagram(customer fleet.CustomerID, deadline fleet.Time, packet []byte)
}

// StreamCursor examines the next streams, at most limit. It returns the numbers of some, and whether it has reached the end.
type StreamCursor = func(limit int) (numbers []uint64, isLast bool)

// maxRefreshCount bounds the streams that one call reads for a new session or epoch.
const maxRefreshCount = 1024

// refreshNextStreams calls refresh for the next streams of a cursor, which is nil once it has ended. It returns when to call it again.
func refreshNextStreams(now time.Duration, cursor *StreamCursor, refresh func(number uint64)) time.Duration {
	if *cursor == nil {
		return airtime.Never
	}
	numbers, isLast := (*cursor)(maxRefreshCount)
	for _, number := range numbers {
		refresh(number)
	}
	if !isLast {
		return now
	}
	*cursor = nil
	return airtime.Never
}
