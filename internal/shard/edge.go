package shard

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// EdgeService is custody for an edge, which runs on a loop of its own. No method blocks, and all callbacks run on that loop,
// never within the call. Calls find the shard's leader, and fail, as those of Service do.
type EdgeService interface {
	// OpenStream commits a new stream and attaches to it.
	OpenStream(request OpenRequest, done func(EdgeAttachment, error))
	// Attach takes over an existing stream, and fences attachments of a lower ownerEpoch.
	Attach(id fleet.StreamID, ownerEpoch uint64, done func(EdgeAttachment, error))
	// GetStream returns a stream.
	GetStream(id fleet.StreamID, done func(custody.StreamInfo, error))
	// VisitConnections passes visit a device's streams that have a connection record and are not detached. On board, device is 0.
	// They come as each shard answers, by ascending number, and at most loop.SliceLength in one turn.
	// Unless isLinearizable is set, it does not wait for a commit, and may miss the latest streams.
	VisitConnections(device fleet.DeviceID, isLinearizable bool, visit func([]custody.StreamInfo), done func(error))

	// SendDatagram queues an IP packet, and takes ownership of it. Datagrams of one spacecraft keep their order.
	// Any goroutine may call it.
	SendDatagram(datagram Datagram, done func(error))
	// ReportRefusal adds the event of traffic that the edge has refused by itself.
	ReportRefusal(refusal Refusal)
	// SaveRefusals calls done once the reported refusals would survive a crash, or the disk has stalled.
	SaveRefusals(done func())
	// ReportDiscardedLinkPacket takes a NoticeDatagram's packet that was discarded before reassembly.
	// It adds an event only for a datagram's last fragment, because the sender can queue the datagram again until it has sent that.
	ReportDiscardedLinkPacket(packet []byte, reason string)
	// ReportUndeliveredPacket adds the event of a datagram whose last fragment has arrived, and that is never delivered.
	// packet is any of its fragments.
	ReportUndeliveredPacket(packet []byte, reason string)

	// ClaimDevice makes this gateway the device's owner, or updates its endpoint. It fails with ErrFenced if the claim is out of date.
	ClaimDevice(claim DeviceClaim, done func(custody.DeviceOwner, error))
	// VisitDevices is VisitConnections for the devices that a gateway owns. Unless isLinearizable is set, it may miss the latest claims.
	VisitDevices(gateway string, isLinearizable bool, visit func([]custody.DeviceOwner), done func(error))
	// ListLiveGateways returns this gateway and those that it has exchanged messages with, both ways, within the last half second, sorted.
	ListLiveGateways() []string

	// SetNoticeHandler sets the receiver of notices.
	SetNoticeHandler(handler func(Notice))
	// NotifyGateway sends a notice to a gateway's edge.
	NotifyGateway(gateway string, notice Notice)
	// NotifyOwner sends a notice to the edge that owns its device. It may be lost.
	NotifyOwner(notice Notice)

	// PutRecord and VisitRecords are as in RecordStore.
	PutRecord(put custody.PutRecord, done func(error))
	VisitRecords(filter recordtable.RecordFilter, visit func([]recordtable.Record), done func(error))

	// Close may be called from any goroutine. No callback is posted to the loop afterwards: a late
	// attachment is treated as by CloseUnclaimed, and a datagram is reported as undeliverable.
	Close()
}

// EdgeAttachment is the local end of a stream that an EdgeService has attached to.
// Writes and progress are repeated to each new leader for as long as it is open.
type EdgeAttachment interface {
	// GetInfo returns the stream as it was when attached, read-only.
	GetInfo() *custody.StreamInfo
	// PeekStatus returns the latest status.
	PeekStatus() Status
	// SetObserver has observer called after each change of the status. Changes may share a call.
	SetObserver(observer StatusObserver)
	// Prefetch prefetches one level of the memory that PeekStatus and Write use. level counts from 0 up to PrefetchLevelCount,
	// and each reads the memory of the previous one. See package prefetch.
	Prefetch(level int)
	// GetClusterTime returns the time with which to compare Status.ReadDeadlines, or 0.
	GetClusterTime() fleet.Time

	// Write is Attachment.Write that copies data.
	Write(offset uint64, data []byte)
	// ReportBlockedByte, CloseWrite, MarkDelivered, Confirm and Close are as in Attachment.
	ReportBlockedByte(offset uint64)
	CloseWrite(length uint64)
	MarkDelivered(offset uint64, isComplete bool)
	Confirm()
	Close()
	// OrderByFirstUse gives up the position that the stream has had since its SYN, because its handshake is late.
	OrderByFirstUse()
	// CloseUnclaimed is Close that tells the device's owner of an established connection,
	// because it may have listed its connections before this one was committed.
	CloseUnclaimed()

	// Read is Attachment.Read. done is not called after cancel.
	Read(offset, maxBufferedBytes uint64, done func([]byte, error)) (cancel func())
	// ReadDirect returns up to maxBytes readable bytes at offset, if this gateway has fetched them from their holder.
	// The memory of a byte is reused after MarkDelivered with an offset beyond it.
	ReadDirect(offset, maxBytes uint64) [][]byte

	// SaveConnection and Detach are as in Attachment.
	SaveConnection(request custody.Attach, done func(error))
	Detach(request Detachment, done func(error))
}

// PrefetchLevelCount is the number of levels of EdgeAttachment.Prefetch.
const PrefetchLevelCount = 3

// StatusObserver follows an EdgeAttachment. If it is a pointer, the first cache line of its object is prefetched.
type StatusObserver interface{ HandleStatusChange() }
