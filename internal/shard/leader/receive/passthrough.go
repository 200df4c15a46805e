// Package receive holds the bytes that a queue's link has received until a reader or the log has them, and pauses the peer when space runs out.
package receive

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A spacecraft keeps downlink bytes until the ground reports them durable, and a committed ACK of
// the client makes them as durable as a committed copy does. So the leader buffers received bytes in
// memory, serves reads from there, and stores only those that are not acknowledged in time.
// Losing the buffer costs a retransmission. See journal/downlink-pass-through.md.

const (
	// A byte waits for about roundTripsPerACK round trips between gateways: the commits of its read limit and its ACK, a watch, a read and a call.
	// Each takes about as long as a commit. protocol.BufferTimeout covers coveredGatewayDelay of that.
	roundTripsPerACK                     = 5
	coveredGatewayDelay, maxGatewayDelay = 650 * time.Millisecond, 3 * time.Second
)

// Side is what differs between a gateway and a spacecraft.
type Side interface {
	// PassesThrough reports whether received bytes may reach their reader without being stored.
	PassesThrough() bool
	// GetReceiveShareBytes returns how many received bytes each of customerCount customers may hold.
	GetReceiveShareBytes(customerCount int) int64
}

// Receiver holds the received bytes that are not yet saved.
type Receiver struct {
	*leader.Context
	side     Side
	Bulk     *bulk.Proposer
	Pressure *Backpressure
	exports  *exportBuffers
	// onReadable is called for a stream whose buffer has grown.
	onReadable func(number uint64)

	// memory is charged for the chunks that wait for a client or for the log.
	memory credit.Accounts
	// pendingBytes are on their way to the log.
	pendingBytes         int
	customerPendingBytes map[fleet.CustomerID]int64
	buffers              map[uint64]*receiveBuffer
	// extended lists the streams whose readers have yet to be woken.
	extended              []uint64
	wakeTimer, storeTimer loop.Timer
}

// receiveBuffer has at least one chunk. Its chunks are contiguous.
type receiveBuffer struct {
	chunks []receivedChunk
	// The first storedCount chunks are on their way to the log. They stay readable, so that a slow log does not delay the client.
	storedCount    int
	requestedLimit uint64
	// progressAt is when an ACK last freed a chunk.
	progressAt time.Duration
	customer   fleet.CustomerID
}

type receivedChunk struct {
	offset     uint64
	data       []byte
	receivedAt time.Duration
}

func (c *receivedChunk) getEnd() uint64 { return c.offset + uint64(len(c.data)) }

// NewReceiver takes the shard's window for received bytes. exportHandler holds nil while no bucket is served.
func NewReceiver(
	context *leader.Context, side Side, window *bulk.Window, exportHandler *atomic.Pointer[func(shard.BufferedStream)], onReadable func(number uint64),
) *Receiver {
	r := &Receiver{Context: context, side: side, onReadable: onReadable, buffers: map[uint64]*receiveBuffer{}, memory: credit.NewAccounts(context.Budgets.ReceiveMemory)}
	r.customerPendingBytes = map[fleet.CustomerID]int64{}
	r.Bulk = bulk.NewProposer(context, window, r.isAwaitingClient)
	r.exports = newExportBuffers(r, exportHandler)
	r.wakeTimer, r.storeTimer, r.Pressure = r.Loop.NewTimer(r.wakeReaders), r.Loop.NewTimer(r.storeOverdueChunks), newBackpressure(r)
	return r
}

// SaveData implements link.Store.
func (r *Receiver) SaveData(number, offset uint64, data []byte) {
	stream := r.Queue.GetStream(number)
	chunk, buffer := receivedChunk{offset, data, r.Loop.Now()}, r.buffers[number]
	if r.exports.addChunk(number, chunk) {
		return
	}
	if !r.side.PassesThrough() || stream == nil || !stream.In.IsReceiving() || chunk.getEnd() <= stream.In.Saved {
		r.storeChunk(number, chunk)
		return
	}
	if buffer == nil {
		buffer = &receiveBuffer{requestedLimit: stream.In.ReadLimit, customer: stream.Spec.Customer}
		r.buffers[number] = buffer
	}
	// Storing a small chunk costs no more than committing a read limit for it.
	mayWait := r.HasCurrentReader(stream) && (len(data) > protocol.MaxSmallBodyBytes || buffer.storedCount < len(buffer.chunks))
	buffer.chunks = append(buffer.chunks, chunk)
	r.memory.ChargeBytes(buffer.customer, int64(len(data)))
	r.storeChunksWhile(number, func(*receivedChunk) bool {
		return !mayWait || r.memory.IsExhausted(buffer.customer)
	})
	if mayWait && !slices.Contains(r.extended, number) {
		r.extended = append(r.extended, number)
		loop.ArmTimer(r.wakeTimer, 0)
		loop.ArmTimer(r.storeTimer, protocol.BufferTimeout)
		r.Pressure.scheduleUpdate()
	}
}

// getGatewayDelay returns the part of the time from a byte's arrival to the commit of its ACK that the client does not cause.
func (r *Receiver) getGatewayDelay() time.Duration {
	_, commitTime := r.Log.GetCommitTimes()
	return min(max(roundTripsPerACK*commitTime-coveredGatewayDelay, 0), maxGatewayDelay)
}

// HasCurrentReader reports whether stream has a TCP client that has left no stored byte unacknowledged for BufferTimeout.
func (r *Receiver) HasCurrentReader(stream *custody.Stream) bool {
	if !stream.IsEstablished || stream.IsDetached {
		return false
	}
	extents := stream.In.Extents
	return len(extents) == 0 || r.GetTime() < extents[0].Deadline.Add(protocol.BufferTimeout+r.getGatewayDelay()-stream.Spec.Lifetime)
}

// isAwaitingClient reports whether the chunk at offset is younger than timeout, and has a current reader.
func (r *Receiver) isAwaitingClient(number, offset uint64, timeout time.Duration) bool {
	buffer, stream := r.buffers[number], r.Queue.GetStream(number)
	if buffer == nil || stream == nil || !r.HasCurrentReader(stream) {
		return false
	}
	index, isFound := slices.BinarySearchFunc(buffer.chunks, offset, func(chunk receivedChunk, target uint64) int { return cmp.Compare(chunk.offset, target) })
	return isFound && buffer.chunks[index].getEnd() <= buffer.requestedLimit &&
		r.Loop.Now()-buffer.chunks[index].receivedAt < timeout
}

// wakeReaders runs once for each batch of chunks, and keeps the read limits ahead of them.
func (r *Receiver) wakeReaders() {
	numbers := r.extended
	r.extended = nil
	for _, number := range numbers {
		buffer := r.buffers[number]
		if buffer == nil {
			continue
		}
		end := buffer.getEnd()
		if buffer.requestedLimit < end+protocol.ReadLimitLeadBytes/2 {
			buffer.requestedLimit = end + protocol.ReadLimitLeadBytes
			r.ProposeCommand(number, custody.Command{Operation: &custody.RaiseReadLimit{Limit: buffer.requestedLimit}}, nil, nil)
		}
		if in := &r.Queue.GetStream(number).In; end >= in.PeerSaved && end > in.GetReadLimit() {
			r.Flusher.Flush() // The client waits for the last bytes, and they wait for a limit or a report.
		}
		r.onReadable(number)
	}
}

func (b *receiveBuffer) getEnd() uint64 { return b.chunks[len(b.chunks)-1].getEnd() }

// GetReadableEnd returns the end of the bytes that the stream's attachment may read.
func (r *Receiver) GetReadableEnd(stream *custody.Stream) uint64 {
	if buffer := r.buffers[stream.ID.Number]; buffer != nil {
		return max(stream.In.Saved, min(buffer.getEnd(), stream.In.GetReadLimit()))
	}
	return stream.In.Saved
}

// ReadBuffer returns up to maxBytes of stream at offset, or nil if none are buffered below the read limit.
func (r *Receiver) ReadBuffer(stream *custody.Stream, offset, maxBytes uint64) (parts [][]byte) {
	buffer, limit := r.buffers[stream.ID.Number], min(offset+maxBytes, stream.In.GetReadLimit())
	if buffer == nil {
		return nil
	}
	for _, chunk := range buffer.chunks {
		if end := min(chunk.getEnd(), limit); chunk.offset <= offset && offset < end {
			parts, offset = append(parts, chunk.data[offset-chunk.offset:end-chunk.offset]), end
		}
	}
	return parts
}

// ObserveStream follows a change of a stream, which is nil if it was deleted.
func (r *Receiver) ObserveStream(number uint64, stream *custody.Stream) {
	r.trimBuffer(number, stream)
	r.exports.observeStream(number, stream)
	r.Pressure.observeStream(number, stream)
}

// ObserveUnknownStream follows a report on a stream that the queue does not have, and that the report has not created.
func (r *Receiver) ObserveUnknownStream(number uint64) { r.exports.observeStream(number, nil) }

// ObserveReport precedes the commit of report.
func (r *Receiver) ObserveReport(report *custody.PeerReport) { r.exports.observeReport(report) }

// CountExportOpenings returns the number of inbox streams whose first report is being committed.
func (r *Receiver) CountExportOpenings() int { return len(r.exports.openings) }

// trimBuffer frees the chunks that a change of stream has made unnecessary, or all if stream is nil.
func (r *Receiver) trimBuffer(number uint64, stream *custody.Stream) {
	buffer := r.buffers[number]
	if buffer == nil {
		return
	}
	if stream != nil && buffer.storedCount > 0 && buffer.chunks[0].getEnd() <= stream.In.Delivered {
		r.Bulk.DropSavedProposals(number, stream.In.Saved)
	}
	for len(buffer.chunks) > 0 {
		chunk := &buffer.chunks[0]
		isSaved := stream != nil && chunk.getEnd() <= stream.In.Saved
		if !isSaved && stream != nil && stream.In.IsReceiving() {
			return
		}
		if buffer.storedCount > 0 {
			buffer.storedCount--
		} else if r.memory.ChargeBytes(buffer.customer, -int64(len(chunk.data))); isSaved {
			buffer.progressAt = r.Loop.Now()
			r.Client.Counters.PassedThroughBytes.Add(uint64(len(chunk.data)))
		}
		*chunk, buffer.chunks = receivedChunk{}, buffer.chunks[1:]
	}
	delete(r.buffers, number)
}

func (r *Receiver) discardBuffers() {
	for number := range r.buffers {
		r.trimBuffer(number, nil)
	}
}

// storeChunksWhile stores a buffer's oldest waiting chunks for as long as isDue returns true.
func (r *Receiver) storeChunksWhile(number uint64, isDue func(*receivedChunk) bool) {
	for buffer := r.buffers[number]; buffer.storedCount < len(buffer.chunks) && isDue(&buffer.chunks[buffer.storedCount]); {
		chunk := buffer.chunks[buffer.storedCount]
		buffer.storedCount++
		r.memory.ChargeBytes(buffer.customer, -int64(len(chunk.data)))
		r.storeChunk(number, chunk)
	}
}

// FlushBuffers proposes all waiting chunks, regardless of credit, and empties the buffers.
func (r *Receiver) FlushBuffers() {
	r.exports.storeAllBuffers()
	for _, number := range slices.Sorted(maps.Keys(r.buffers)) {
		r.storeChunksWhile(number, func(*receivedChunk) bool { return true })
	}
	r.discardBuffers()
	r.Bulk.ProposeAll()
}

func (r *Receiver) storeOverdueChunks() {
	now := r.Loop.Now() - r.getGatewayDelay()
	nextAt := airtime.Never
	for _, number := range slices.Sorted(maps.Keys(r.buffers)) {
		buffer := r.buffers[number]
		r.storeChunksWhile(number, func(chunk *receivedChunk) bool {
			return now >= protocol.ComputeBufferDeadline(chunk.receivedAt, buffer.progressAt)
		})
		if buffer.storedCount < len(buffer.chunks) {
			nextAt = min(nextAt, protocol.ComputeBufferDeadline(buffer.chunks[buffer.storedCount].receivedAt, buffer.progressAt))
		}
	}
	if nextAt != airtime.Never {
		r.storeTimer.Reset(min(nextAt-now, protocol.BufferTimeout))
	}
}

func (r *Receiver) storeChunk(number uint64, chunk receivedChunk) {
	byteCount, customer := len(chunk.data), fleet.CustomerID(0)
	if stream := r.Queue.GetStream(number); stream != nil {
		customer = stream.Spec.Customer
	}
	r.addPendingBytes(customer, byteCount)
	r.Pressure.scheduleUpdate()
	r.Bulk.ProposeBody(number, chunk.offset, custody.Command{Operation: &custody.Receive{Offset: chunk.offset}}, chunk.data, func(result *custody.Result) {
		if r.addPendingBytes(customer, -byteCount); result == nil {
			r.Client.Counters.PassedThroughBytes.Add(uint64(byteCount))
		} else {
			r.Client.Counters.StoredReceivedBytes.Add(uint64(byteCount))
		}
		r.Pressure.scheduleUpdate()
	})
}

// CountPendingBytes implements link.Store.
func (r *Receiver) CountPendingBytes() int { return r.pendingBytes }

// IsBufferFull implements link.Store.
func (r *Receiver) IsBufferFull() bool { return r.memory.CountFreeBytes() < -MaxOverdraftBytes }

func (r *Receiver) addPendingBytes(customer fleet.CustomerID, byteCount int) {
	if !r.IsStopped {
		r.pendingBytes += byteCount
		r.customerPendingBytes[customer] += int64(byteCount)
		r.memory.ChargeBytes(customer, int64(byteCount))
	}
}

// ReleaseMemory returns the queue's credit, before its leader stops.
func (r *Receiver) ReleaseMemory() {
	r.discardBuffers()
	r.Bulk.DiscardAll()
	r.memory.ReturnAllBytes()
	r.exports.memory.ReturnAllBytes()
}
