package receive

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// A bucket's confirmation makes bytes as durable as a client's ACK does, and is committed like one. So the leader buffers
// an inbox stream for its exporter, and stores it only if that fails. See journal/direct-export.md.

const (
	// maxExportBytes exceeds the longest stream of the file agent.
	maxExportBytes = 17 << 20
	// A stream is stored if it has stalled for ExportStallTimeout, or has not been confirmed ExportTimeout after its first buffered byte.
	ExportStallTimeout = 3 * time.Second
	ExportTimeout      = 20 * time.Second
)

// exportBuffers has the inbox streams that wait in memory for a bucket.
type exportBuffers struct {
	*Receiver
	handler *atomic.Pointer[func(shard.BufferedStream)]
	memory  credit.Accounts
	streams map[uint64]*exportBuffer
	// openings has the Spec of each inbox stream whose first report is being committed.
	openings map[uint64]*custody.Spec
}

// exportBuffer has the contiguous chunks from start to end. The earlier bytes are stored, such as a header that came down long before the rest.
type exportBuffer struct {
	customer            fleet.CustomerID
	chunks              []receivedChunk
	start, end          uint64
	timer               loop.Timer
	isOffered, isStored bool
}

func (b *exportBuffer) countBytes() int64 { return int64(b.end - b.start) }

func newExportBuffers(r *Receiver, handler *atomic.Pointer[func(shard.BufferedStream)]) *exportBuffers {
	return &exportBuffers{Receiver: r, handler: handler, memory: credit.NewAccounts(r.Budgets.ExportMemory), streams: map[uint64]*exportBuffer{}, openings: map[uint64]*custody.Spec{}}
}

// ObserveReport precedes the commit of a report. A stream's first bytes can overtake its opening, and a cut spares only bytes that are saved before it.
func (e *exportBuffers) observeReport(report *custody.PeerReport) {
	if report.IsCut && e.streams[report.Number] != nil {
		e.storeBuffer(report.Number)
		e.Bulk.ProposeAll()
	}
	if report.Spec != nil && report.Device == fleet.InboxDevice && e.Queue.GetStream(report.Number) == nil {
		e.openings[report.Number] = report.Spec
	}
}

// findExportedSpec returns nil unless the stream may wait for a bucket. An expedited stream is saved sooner by the replicas.
func (e *exportBuffers) findExportedSpec(number uint64) *custody.Spec {
	spec := e.openings[number]
	if stream := e.Queue.GetStream(number); stream != nil && stream.Device == fleet.InboxDevice && stream.In.Start == 0 && stream.In.IsReceiving() {
		spec = &stream.Spec
	}
	if spec == nil || spec.Priority == fleet.PriorityExpedited || e.handler.Load() == nil {
		return nil
	}
	// The port selects the lane that joins a file's parts, also after a change of the stream's priority.
	if port, _ := fleet.ParseInboxPort(spec.DeviceAddress); port.Priority == fleet.PriorityExpedited {
		return nil
	}
	if customer := e.GetRegistry().GetCustomer(spec.Customer); customer == nil || customer.Bucket.URL == "" {
		return nil
	}
	return spec
}

// addChunk returns false if the caller must store the chunk. It has then stored the earlier ones.
func (e *exportBuffers) addChunk(number uint64, chunk receivedChunk) bool {
	buffer := e.streams[number]
	if buffer == nil && chunk.getEnd() <= maxExportBytes {
		if spec := e.findExportedSpec(number); spec != nil {
			buffer = &exportBuffer{customer: spec.Customer, start: chunk.offset, end: chunk.offset, timer: e.Loop.NewTimer(func() { e.storeBuffer(number) })}
			e.streams[number] = buffer
		}
	}
	if buffer == nil {
		return false
	}
	if chunk.offset != buffer.end || chunk.getEnd() > maxExportBytes || buffer.isOffered || !e.hasSpace(buffer.customer, len(chunk.data)) {
		e.storeBuffer(number)
		return false
	}
	buffer.chunks, buffer.end = append(buffer.chunks, chunk), chunk.getEnd()
	e.memory.ChargeBytes(buffer.customer, int64(len(chunk.data)))
	buffer.timer.Reset(min(ExportStallTimeout, buffer.chunks[0].receivedAt+ExportTimeout-chunk.receivedAt))
	e.offerIfComplete(number, e.Queue.GetStream(number))
	return true
}

// hasSpace also requires that all buffered bytes can be stored, because the link has accepted them.
func (e *exportBuffers) hasSpace(customer fleet.CustomerID, byteCount int) bool {
	return e.memory.CountCreditBytes(customer) >= int64(byteCount) && e.Pressure.countReceivableDiskBytes(customer) >= e.memory.CountUsedBytes()+int64(byteCount) &&
		e.Pressure.HasSpace(customer, uint64(e.memory.CountHeldBytes(customer))+uint64(byteCount), false)
}

// ObserveStream follows a change of a stream, which is nil if it was deleted.
func (e *exportBuffers) observeStream(number uint64, stream *custody.Stream) {
	delete(e.openings, number)
	if stream == nil || !stream.In.IsReceiving() {
		e.removeBuffer(number)
	} else {
		e.offerIfComplete(number, stream)
	}
}

func (e *exportBuffers) offerIfComplete(number uint64, stream *custody.Stream) {
	buffer := e.streams[number]
	if buffer == nil || buffer.isOffered || stream == nil || stream.In.PeerEnd == custody.EndNone || buffer.end < stream.In.PeerSaved {
		return
	}
	// Storing a few bytes costs no more than committing their confirmation.
	if buffer.countBytes() <= admission.SmallStreamBytes || buffer.end != stream.In.PeerSaved || stream.In.PeerEnd != custody.EndFIN {
		e.storeBuffer(number)
		return
	}
	// The store may keep the bytes whatever happens to this leader, so every later outcome must count them as in doubt. The commit calls ObserveStream.
	if stream.In.GetReadLimit() < buffer.end {
		e.ProposeCommand(number, custody.Command{Operation: &custody.RaiseReadLimit{Limit: buffer.end}}, nil, nil)
		return
	}
	buffer.isOffered = true
	buffer.timer.Reset(buffer.chunks[0].receivedAt + ExportTimeout - e.Loop.Now())
	offered := shard.BufferedStream{Info: stream.BuildInfo(), Offset: buffer.start, Finish: func(isExported bool) {
		e.HostLoop.Post(func() { e.finishExport(number, buffer, isExported) })
	}}
	for _, chunk := range buffer.chunks {
		offered.Chunks = append(offered.Chunks, chunk.data)
	}
	offered.Info.ReplySavedBytes = buffer.end
	(*e.handler.Load())(offered)
}

// finishExport also confirms a stream that was stored meanwhile. After the end of the leadership it does nothing, and the spacecraft sends the stream again.
func (e *exportBuffers) finishExport(number uint64, buffer *exportBuffer, isExported bool) {
	if e.IsStopped {
		return
	}
	e.memory.ChargeBytes(buffer.customer, -buffer.countBytes())
	if stream := e.Queue.GetStream(number); isExported && stream != nil {
		e.ProposeCommand(number, custody.Command{OwnerEpoch: stream.OwnerEpoch, Operation: &custody.MarkDelivered{Offset: buffer.end}}, nil, nil)
		if !buffer.isStored {
			e.Client.Counters.PassedThroughBytes.Add(uint64(buffer.countBytes()))
		}
	} else if e.streams[number] == buffer {
		e.storeBuffer(number)
	}
}

func (e *exportBuffers) storeBuffer(number uint64) {
	buffer := e.streams[number]
	e.removeBuffer(number)
	buffer.isStored = true
	for _, chunk := range buffer.chunks {
		e.storeChunk(number, chunk)
	}
}

// removeBuffer leaves the memory of an offered buffer to finishExport, because the exporter still has its chunks.
func (e *exportBuffers) removeBuffer(number uint64) {
	if buffer := e.streams[number]; buffer != nil {
		delete(e.streams, number)
		if buffer.timer.Stop(); !buffer.isOffered {
			e.memory.ChargeBytes(buffer.customer, -buffer.countBytes())
		}
	}
}

func (e *exportBuffers) storeAllBuffers() {
	for _, number := range slices.Sorted(maps.Keys(e.streams)) {
		e.storeBuffer(number)
	}
}
