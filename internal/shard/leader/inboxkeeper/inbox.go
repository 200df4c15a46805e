// Package inboxkeeper does what the streams to the inbox need from their leader.
package inboxkeeper

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	files "github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// A record of outboxRecordKind has the outboxRecord of the payload whose address is its key.
	outboxRecordKind       = "outbox"
	outboxRecordLimitBytes = 64 << 10
	// maxHeaderBytes is the longest message of the file agent.
	maxHeaderBytes = 2 + 1<<16
	maxClassCount  = int(fleet.PriorityExpedited - fleet.PriorityBulk + 1)
)

// outboxRecord has a payload's latest report, without its expired files.
type outboxRecord struct {
	Report files.OutboxReport
	// Sequence is that of the report's stream, and LastNumber identifies the stream whose events were added last.
	Sequence, LastNumber uint64
	// NeedsKeys says that a files.OutboxReport.IsKeyRequest is in effect.
	NeedsKeys bool `cbor:",omitempty"`
}

// Keeper serves one queue. On board, it applies the schedule in a header, and keeps the receipts.
// On the ground, it consumes the agents' reports, answers their queries, and confirms each stream.
type Keeper struct {
	*leader.Context
	// receipts is used on board.
	receipts     *receipt.Table
	due, retries *loop.WorkQueue[uint64]
	// isBusy has the streams with a read or a command in progress.
	isBusy       map[uint64]bool
	queryHandler *atomic.Pointer[func(shard.TransferQuery)]
	// isQuerying has the payloads whose query is with queryHandler.
	isQuerying map[netip.Addr]bool
}

// New takes the host's receipts.
func New(context *leader.Context, receipts *receipt.Table, queryHandler *atomic.Pointer[func(shard.TransferQuery)]) *Keeper {
	k := &Keeper{Context: context, receipts: receipts, isBusy: map[uint64]bool{}, queryHandler: queryHandler, isQuerying: map[netip.Addr]bool{}}
	k.due, k.retries = loop.NewWorkQueue(k.Loop, 0, k.handleStream), loop.NewWorkQueue(k.Loop, leader.ReadRetryDelay, k.handleStream)
	return k
}

// ObserveStream follows a change of stream.
func (k *Keeper) ObserveStream(stream *custody.Stream) {
	if stream.Spec.IsToInbox() && (k.Machine.GetInboxAnswer(stream) != nil || k.Machine.NeedsInboxSchedule(stream) || hasUnreadReport(stream) || mayAwaitAnswer(stream)) {
		k.due.Add(stream.ID.Number)
	}
}

func isReportStream(stream *custody.Stream) bool {
	port, _ := fleet.ParseInboxPort(stream.Spec.DeviceAddress)
	return port.IsReport && stream.Device == fleet.InboxDevice
}

func hasUnreadReport(stream *custody.Stream) bool {
	return isReportStream(stream) && stream.In.End == custody.EndFIN && stream.In.CountHeldBytes() > 0
}

func (k *Keeper) handleStream(number uint64) {
	switch stream, machine := k.Queue.GetStream(number), k.Machine; {
	case stream == nil || k.isBusy[number]:
	case mayAwaitAnswer(stream):
		k.readStart(stream, &stream.In.Buffer, maxQueryBytes, k.handleQuery)
	case machine.GetInboxAnswer(stream) != nil:
		k.proposeFIN(stream, nil)
	case machine.NeedsInboxSchedule(stream):
		k.readStart(stream, &stream.Out.Buffer, maxHeaderBytes, k.applySchedule)
	case k.IsOnBoard() && hasUnreadAnswer(stream):
		k.readStart(stream, &stream.In.Buffer, maxInboxAnswerBytes, func(stream *custody.Stream, answer []byte) {
			delete(k.isBusy, number)
			k.confirmStream(stream, answer)
		})
	case hasUnreadReport(stream):
		k.readStart(stream, &stream.In.Buffer, files.MaxReportBytes, k.applyReport)
	}
}

func (k *Keeper) proposeFIN(stream *custody.Stream, onResult func(*custody.Result)) {
	command := custody.Command{OwnerEpoch: stream.OwnerEpoch, Operation: &custody.Append{Offset: stream.Out.Saved, IsFIN: true}}
	k.ProposeCommand(stream.ID.Number, command, k.buildAnswer(stream), onResult)
}

// buildAnswer returns the bytes before the inbox's FIN.
func (k *Keeper) buildAnswer(stream *custody.Stream) []byte {
	payload := stream.Spec.PayloadAddress
	record := k.Machine.GetRecord(k.buildOutboxScope(stream.Spec.Customer), payload.Addr().String())
	if record != nil && !isReportStream(stream) && decodeOutboxRecord(record).NeedsKeys {
		return files.EncodeKeyAnswer(files.StreamKey{Number: stream.ID.Number, Port: payload.Port()})
	}
	return k.Machine.GetInboxAnswer(stream)
}

// readStart passes handle at least maxBytes of buffer, or all of it. handle must call finishWork.
func (k *Keeper) readStart(stream *custody.Stream, buffer *custody.Buffer, maxBytes uint64, handle func(*custody.Stream, []byte)) {
	number, extents := stream.ID.Number, buffer.Extents
	if index := slices.IndexFunc(extents, func(extent custody.Extent) bool { return extent.End >= buffer.Start+maxBytes }); index >= 0 {
		extents = extents[:index+1]
	}
	k.isBusy[number] = true
	k.Shard.ReadExtents(stream.ID, extents, buffer.Start, func(data []byte) {
		if stream := k.Queue.GetStream(number); stream != nil && data != nil && !k.IsStopped {
			handle(stream, data)
		} else {
			k.finishWork(number)
		}
	})
}

// finishWork looks at the stream again, in case the work has failed or the stream has changed meanwhile.
func (k *Keeper) finishWork(number uint64) {
	if delete(k.isBusy, number); !k.IsStopped {
		k.retries.Add(number)
	}
}

// applySchedule gives a stream with a malformed header the default schedule.
func (k *Keeper) applySchedule(stream *custody.Stream, data []byte) {
	number := stream.ID.Number
	header, err := files.ReadMessage[files.Receipt](bytes.NewReader(data))
	if files.IsTruncated(err) && stream.Out.End == custody.EndNone && uint64(len(data)) < maxHeaderBytes {
		if delete(k.isBusy, number); stream.Out.Saved > uint64(len(data)) {
			k.due.Add(number)
		}
		return
	}
	schedule := &custody.InboxSchedule{NewestAt: header.NewestAt, Lifetime: header.Lifetime}
	k.ProposeCommand(number, custody.Command{Operation: &custody.ScheduleInbox{Schedule: *schedule}}, nil, func(*custody.Result) { k.finishWork(number) })
}

// applyReport frees the stream once its record and events are committed. It takes a malformed report for an empty one.
func (k *Keeper) applyReport(stream *custody.Stream, data []byte) {
	now, number := k.GetTime(), stream.ID.Number
	free := custody.Command{OwnerEpoch: stream.OwnerEpoch, Operation: &custody.MarkDelivered{Offset: stream.In.Saved, IsComplete: true}}
	freeStream := func() { k.ProposeCommand(number, free, nil, func(*custody.Result) { k.finishWork(number) }) }
	if files.IsTransferQuery(data) {
		freeStream()
		return
	}
	var report files.OutboxReport
	if _, err := wire.Decode(data, &report); err != nil || len(report.ExpiredFiles) > files.MaxReportedFileCount || len(report.Classes) > maxClassCount {
		report = files.OutboxReport{}
	}
	record := recordtable.Record{RecordScope: k.buildOutboxScope(stream.Spec.Customer), Key: stream.Spec.PayloadAddress.Addr().String()}
	var value outboxRecord
	if stored := k.Machine.GetRecord(record.RecordScope, record.Key); stored != nil {
		record.Version, value = stored.Version, decodeOutboxRecord(stored)
	}
	var events []custody.Event
	for _, file := range report.ExpiredFiles {
		path, err := files.CleanPath(file.Path)
		if event := stream.BuildEvent(custody.EventFileExpired); err == nil && value.LastNumber != number {
			event.Stream.Number, event.Reason, event.Path, event.Age = 0, "", path, max(now.Sub(file.WrittenAt), 0)
			event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes = file.Bytes, 0, 0
			if file.MayHaveArrived {
				event.Reason, event.InDoubtBytes = custody.ReasonUnconfirmed, file.Bytes
			}
			events = append(events, event)
		}
	}
	if report.IsKeyRequest {
		value.NeedsKeys = true
	} else if value.LastNumber = number; stream.Sequence >= value.Sequence {
		value.NeedsKeys = value.NeedsKeys && report.AcceptsKeys
		value.Sequence, value.Report = stream.Sequence, files.OutboxReport{Time: min(cmp.Or(report.Time, now), now), Classes: report.Classes}
	}
	record.Value = wire.Encode(value)
	k.ProposeCommand(0, custody.Command{Operation: &custody.PutRecord{Record: record, LimitBytes: outboxRecordLimitBytes, Events: events}}, nil, func(result *custody.Result) {
		if result.Failure != custody.FailureNone {
			k.finishWork(number)
			return
		}
		freeStream()
	})
}

func (k *Keeper) buildOutboxScope(customer fleet.CustomerID) recordtable.RecordScope {
	return recordtable.RecordScope{Kind: outboxRecordKind, Customer: customer, Spacecraft: k.Spacecraft.ID}
}

func decodeOutboxRecord(record *recordtable.Record) (value outboxRecord) {
	_, _ = wire.Decode(record.Value, &value) // applyReport has encoded it.
	return value
}

// ListOutboxes returns, by customer, the classes of files that the payloads have last reported.
func (k *Keeper) ListOutboxes() map[fleet.CustomerID][]shard.OutboxUsage {
	outboxes := map[fleet.CustomerID][]shard.OutboxUsage{}
	for _, payload := range k.GetRegistry().ListSpacecraftPayloads(k.Spacecraft.ID) {
		if record := k.Machine.GetRecord(k.buildOutboxScope(payload.Customer), payload.Address.String()); record != nil {
			report := decodeOutboxRecord(record).Report
			for _, class := range report.Classes {
				outboxes[payload.Customer] = append(outboxes[payload.Customer], shard.OutboxUsage{
					Payload: payload.Name, Priority: class.Priority, FileCount: class.FileCount, Bytes: class.Bytes,
					OldestWrittenAt: min(class.OldestWrittenAt, report.Time), ReportedAt: report.Time,
				})
			}
		}
	}
	return outboxes
}
