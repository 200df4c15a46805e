package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A spacecraft keeps downlink bytes until the ground reports them durable, and a committed ACK of
// the client makes them as durable as a committed copy does. So the leader buffers received bytes in
// memory, serves reads from there, and stores only those that are not acknowledged in time.
// Losing the buffer costs a retransmission. See journal/downlink-pass-through.md.

// laggingBufferTimeout replaces it while a follower lags, because each stored byte then lengthens a failover.
const laggingBufferTimeout = 15 * time.Second

// receiver holds the received bytes that are not yet saved.
type receiver struct {
	*queueContext
	bulk     *bulkProposer
	pressure *backpressure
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

func newReceiver(context *queueContext, changes *changeNotifier, onReadable func(number uint64)) *receiver {
	r := &receiver{queueContext: context, onReadable: onReadable, buffers: map[uint64]*receiveBuffer{}, memory: credit.NewAccounts(context.host.budgets.receiveMemory)}
	r.customerPendingBytes = map[fleet.CustomerID]int64{}
	r.bulk = newBulkProposer(context, context.shard.receiveWindow)
	r.bulk.isAwaitingClient, r.exports = r.isAwaitingClient, newExportBuffers(r)
	r.wakeTimer, r.storeTimer, r.pressure = r.loop.NewTimer(r.wakeReaders), r.loop.NewTimer(r.storeOverdueChunks), newBackpressure(r, changes)
	return r
}

// SaveData implements link.Store.
func (r *receiver) SaveData(number, offset uint64, data []byte) {
	stream := r.queue.GetStream(number)
	chunk, buffer := receivedChunk{offset, data, r.loop.Now()}, r.buffers[number]
	if r.exports.addChunk(number, chunk) {
		return
	}
	if !r.side.passesThrough() || stream == nil || !stream.In.IsReceiving() || chunk.getEnd() <= stream.In.Saved {
		r.storeChunk(number, chunk)
		return
	}
	if buffer == nil {
		buffer = &receiveBuffer{requestedLimit: stream.In.ReadLimit, customer: stream.Spec.Customer}
		r.buffers[number] = buffer
	}
	// Storing a small chunk costs no more than committing a read limit for it.
	mayWait := r.hasCurrentReader(stream) && (len(data) > protocol.MaxSmallPayloadBytes || buffer.storedCount < len(buffer.chunks))
	buffer.chunks = append(buffer.chunks, chunk)
	r.memory.ChargeBytes(buffer.customer, int64(len(data)))
	r.storeChunksWhile(number, func(*receivedChunk) bool {
		return !mayWait || r.memory.IsExhausted(buffer.customer)
	})
	if mayWait && !slices.Contains(r.extended, number) {
		r.extended = append(r.extended, number)
		loop.ArmTimer(r.wakeTimer, 0)
		loop.ArmTimer(r.storeTimer, protocol.BufferTimeout)
		r.pressure.scheduleUpdate()
	}
}

// hasCurrentReader reports whether stream has a TCP client that has left no stored byte unacknowledged for BufferTimeout.
func (r *receiver) hasCurrentReader(stream *custody.Stream) bool {
	if !stream.IsEstablished || stream.IsDetached {
		return false
	}
	extents := stream.In.Extents
	return len(extents) == 0 || r.host.config.Clock.Now() < extents[0].Deadline.Add(protocol.BufferTimeout-stream.Spec.Lifetime)
}

// isAwaitingClient reports whether the chunk at offset is younger than timeout, and has a current reader.
func (r *receiver) isAwaitingClient(number, offset uint64, timeout time.Duration) bool {
	buffer, stream := r.buffers[number], r.queue.GetStream(number)
	if buffer == nil || stream == nil || !r.hasCurrentReader(stream) {
		return false
	}
	index, isFound := slices.BinarySearchFunc(buffer.chunks, offset, func(chunk receivedChunk, target uint64) int { return cmp.Compare(chunk.offset, target) })
	return isFound && buffer.chunks[index].getEnd() <= buffer.requestedLimit &&
		r.loop.Now()-buffer.chunks[index].receivedAt < timeout
}

// wakeReaders runs once for each batch of chunks, and keeps the read limits ahead of them.
func (r *receiver) wakeReaders() {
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
			r.proposeCommand(number, custody.Command{Operation: &custody.RaiseReadLimit{Limit: buffer.requestedLimit}}, nil, nil)
		}
		if in := &r.queue.GetStream(number).In; end >= in.PeerSaved && end > in.GetReadLimit() {
			r.host.flusher.Flush() // The client waits for the last bytes, and they wait for a limit or a report.
		}
		r.onReadable(number)
	}
}

func (b *receiveBuffer) getEnd() uint64 { return b.chunks[len(b.chunks)-1].getEnd() }

// getReadableEnd returns the end of the bytes that the stream's attachment may read.
func (r *receiver) getReadableEnd(stream *custody.Stream) uint64 {
	if buffer := r.buffers[stream.ID.Number]; buffer != nil {
		return max(stream.In.Saved, min(buffer.getEnd(), stream.In.GetReadLimit()))
	}
	return stream.In.Saved
}

// readBuffer returns up to request.MaxBufferedBytes at request.Offset, or nil if this replica has none buffered below the read limit.
func (r *replica) readBuffer(request *protocol.ReadRequest) [][]byte {
	q, stream := r.findStream(request.Stream)
	if stream == nil || q.receiver.buffers[stream.ID.Number] == nil {
		return nil
	}
	var parts [][]byte
	offset, limit := request.Offset, min(request.Offset+request.MaxBufferedBytes, stream.In.GetReadLimit())
	for _, chunk := range q.receiver.buffers[stream.ID.Number].chunks {
		if end := min(chunk.getEnd(), limit); chunk.offset <= offset && offset < end {
			parts, offset = append(parts, chunk.data[offset-chunk.offset:end-chunk.offset]), end
		}
	}
	return parts
}

// trimBuffer frees the chunks that a change of stream has made unnecessary, or all if stream is nil.
func (r *receiver) trimBuffer(number uint64, stream *custody.Stream) {
	buffer := r.buffers[number]
	if buffer == nil {
		return
	}
	if stream != nil && buffer.storedCount > 0 && buffer.chunks[0].getEnd() <= stream.In.Delivered {
		r.bulk.dropSavedProposals(number, stream.In.Saved)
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
			buffer.progressAt = r.loop.Now()
			r.host.Counters.PassedThroughBytes.Add(uint64(len(chunk.data)))
		}
		*chunk, buffer.chunks = receivedChunk{}, buffer.chunks[1:]
	}
	delete(r.buffers, number)
}

func (r *receiver) discardBuffers() {
	for number := range r.buffers {
		r.trimBuffer(number, nil)
	}
}

// storeChunksWhile stores a buffer's oldest waiting chunks for as long as isDue returns true.
func (r *receiver) storeChunksWhile(number uint64, isDue func(*receivedChunk) bool) {
	for buffer := r.buffers[number]; buffer.storedCount < len(buffer.chunks) && isDue(&buffer.chunks[buffer.storedCount]); {
		chunk := buffer.chunks[buffer.storedCount]
		buffer.storedCount++
		r.memory.ChargeBytes(buffer.customer, -int64(len(chunk.data)))
		r.storeChunk(number, chunk)
	}
}

// flushBuffers stores all waiting chunks and empties the buffers.
func (r *receiver) flushBuffers() {
	r.exports.storeAllBuffers()
	for _, number := range slices.Sorted(maps.Keys(r.buffers)) {
		r.storeChunksWhile(number, func(*receivedChunk) bool { return true })
	}
	r.discardBuffers()
}

func (r *receiver) storeOverdueChunks() {
	now := r.loop.Now()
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
		r.storeTimer.Reset(nextAt - now)
	}
}

func (r *receiver) storeChunk(number uint64, chunk receivedChunk) {
	byteCount, customer := len(chunk.data), fleet.CustomerID(0)
	if stream := r.queue.GetStream(number); stream != nil {
		customer = stream.Spec.Customer
	}
	r.addPendingBytes(customer, byteCount)
	r.pressure.scheduleUpdate()
	r.bulk.proposePayload(number, chunk.offset, custody.Command{Operation: &custody.Receive{Offset: chunk.offset}}, chunk.data, func(result *custody.Result) {
		if r.addPendingBytes(customer, -byteCount); result == nil {
			r.host.Counters.PassedThroughBytes.Add(uint64(byteCount))
		} else {
			r.host.Counters.StoredReceivedBytes.Add(uint64(byteCount))
		}
		r.pressure.scheduleUpdate()
	})
}

func (r *receiver) CountPendingBytes() int { return r.pendingBytes }

func (r *receiver) addPendingBytes(customer fleet.CustomerID, byteCount int) {
	if !r.isStopped {
		r.pendingBytes += byteCount
		r.customerPendingBytes[customer] += int64(byteCount)
		r.memory.ChargeBytes(customer, int64(byteCount))
	}
}

// releaseMemory returns the queue's credit, before its leader stops.
func (r *receiver) releaseMemory() {
	r.discardBuffers()
	r.bulk.discardAll()
	r.memory.ReturnAllBytes()
	r.exports.memory.ReturnAllBytes()
}
