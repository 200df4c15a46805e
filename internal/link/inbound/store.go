package inbound

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Store is the part of a custody queue that an Inbox writes to. The rules of link.Store apply.
type Store interface {
	// GetStream returns false once the link has nothing more to do for the
	// stream. For a stream that only the peer knows, it returns an IsUnknown report for a while.
	GetStream(number uint64) (custody.LinkStream, bool)
	// SaveDeadlines commits the peer's marks, and takes ownership of them. It precedes the SaveData of their bytes.
	SaveDeadlines(number uint64, marks []custody.DeadlineMark)
	// SaveReports commits the peer's reports. For each stream, the link must
	// never pass a whole report older than one that it passed before in this session.
	SaveReports(reports []custody.Report)
	// SaveTallies has the spacecraft's tallies committed with the next SaveReports.
	SaveTallies(tallies []passlog.Tally)
	// SetCarrier names another for one stream, unless carrier is zero.
	SetCarrier(number uint64, carrier passlog.Carrier)
	// SaveData commits at most 1 MiB of received bytes, and takes ownership of
	// data. In a session, calls for a stream are contiguous from Report.Durable
	// or earlier. The stream must be known, or its Spec already passed to SaveReports.
	// On the ground, the commit may be that of the client's ACK, and may follow later calls.
	SaveData(number, offset uint64, data []byte)
	// CountPendingBytes returns the bytes given to SaveData that wait for the log.
	CountPendingBytes() int
	// IsBufferFull reports whether the node has no memory for the bytes that paused streams still have in flight.
	IsBufferFull() bool
	// HasSpace reports whether the customer's limit and the disk allow further received bytes. If not, its streams are
	// paused, or soon will be. isSmall asks for the reserve, which is for short streams and for gaps before buffered bytes.
	// precedingBytes of the stream come before the new ones, and have yet to be given to SaveData.
	HasSpace(customer fleet.CustomerID, precedingBytes uint64, isSmall bool) bool
	// GetStorageClass also accepts a stream that is not yet committed, for which isOpenedForInbox comes from its Spec.
	GetStorageClass(customer fleet.CustomerID, number uint64, isOpenedForInbox bool) admission.StorageClass
}
