package receive

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	PressurePollInterval = 250 * time.Millisecond
	// Receiving pauses this far before the disk is full, which leaves room for the bytes in flight.
	ReceiveHeadroomBytes = 32 << 20
	// Small streams may use that room, and exceed a customer's share by 1/smallOverdraftDivisor.
	smallOverdraftDivisor = 32
	// A customer that holds less than this receives small streams on any disk, so that a command can free space.
	GuaranteedReceiveBytes = 4 * admission.SmallStreamBytes
	// A customer without credit for memory has its streams with over minPausedBacklogBytes to come paused.
	// The backlog then stays with the sender, and is neither buffered nor retransmitted.
	minPausedBacklogBytes = 256 << 10
	// On a saturated network a pause takes seconds to act, so beyond this overdraft the frames of paused streams are dropped.
	MaxOverdraftBytes = 16 << 20
	// maxFinishingBytes is how far the streams of findFinishingStream may exceed the share. It holds the file agent's largest stream of each priority.
	maxFinishingBytes = 3 * maxExportBytes
)

// Backpressure decides which of the peer's streams are paused.
type Backpressure struct {
	*leader.Context
	receiver *Receiver
	late     lateClients

	byCustomer map[fleet.CustomerID]customerPressure
	timer      loop.Timer
	// shareBytes is each customer's part of the limit, as of the last update, and 0 before the first.
	shareBytes int64
	// readOffsets has the highest offset that was requested of each receiving stream. A reader need not free the bytes below it.
	readOffsets map[uint64]uint64
	// trickleBytes has countTrickleBytes of each customer at PressureFull, as of the last update.
	trickleBytes map[fleet.CustomerID]int64
}

type customerPressure struct {
	storage     admission.Pressure
	lacksCredit bool
	// pausedInboxCount counts the priorities, from the lowest, whose inbox streams are paused.
	pausedInboxCount fleet.Priority
	// lacksReserve says, at PressureFull, that even the bytes of a small stream would be discarded.
	lacksReserve bool
	// lacksReaderReserve says the same of a long stream that has a reader.
	lacksReaderReserve bool
	// finishingNumber is the result of findFinishingStream.
	finishingNumber uint64
}

func (c customerPressure) pausesInbox(priority fleet.Priority) bool {
	return c.storage == admission.PressureFull || priority-fleet.PriorityBulk < c.pausedInboxCount
}

// countFullPriorities returns how many priorities, from the lowest, have reached their part of limitBytes.
func countFullPriorities(limitBytes, heldBytes int64) (count fleet.Priority) {
	for priority := fleet.PriorityBulk; priority <= fleet.PriorityExpedited && heldBytes >= admission.LimitInboxUsage(limitBytes, priority); priority++ {
		count++
	}
	return count
}

func newBackpressure(receiver *Receiver) *Backpressure {
	p := &Backpressure{Context: receiver.Context, receiver: receiver, byCustomer: map[fleet.CustomerID]customerPressure{}, readOffsets: map[uint64]uint64{}}
	p.trickleBytes = map[fleet.CustomerID]int64{}
	p.timer, p.late = p.Loop.NewTimer(p.UpdatePressure), lateClients{Receiver: receiver, streams: map[uint64]time.Duration{}}
	return p
}

func (p *Backpressure) scheduleUpdate() { loop.ArmTimer(p.timer, PressurePollInterval) }

// IsPaused reports whether the peer must send no more bytes of stream.
func (p *Backpressure) IsPaused(stream *custody.Stream) bool {
	pressure := p.byCustomer[stream.Spec.Customer]
	return pressure.lacksCredit && hasBacklog(stream) || p.IsPausedForStorage(stream)
}

// GetStoragePressure returns the state of the customer's share, as of the last update.
func (p *Backpressure) GetStoragePressure(customer fleet.CustomerID) admission.Pressure {
	return p.byCustomer[customer].storage
}

// IsPausedForStorage keeps the last part of a customer's share for the streams that are being read.
func (p *Backpressure) IsPausedForStorage(stream *custody.Stream) bool {
	in, pressure := &stream.In, p.byCustomer[stream.Spec.Customer]
	if stream.Device == fleet.InboxDevice {
		return pressure.pausesInbox(stream.Spec.Priority) && stream.ID.Number != pressure.finishingNumber
	}
	switch pressure.storage {
	case admission.PressureNone:
		return false
	case admission.PressureHigh:
		return in.Saved >= max(in.Start, p.readOffsets[stream.ID.Number])+admission.ActiveReaderBytes
	default:
		return pressure.lacksReserve || pressure.lacksReaderReserve && in.PeerSaved > admission.SmallStreamBytes || in.CountHeldBytes() > p.Machine.GetHoldBackBytes(stream) || !p.hasReader(stream)
	}
}

func (p *Backpressure) hasReader(stream *custody.Stream) bool {
	_, wasRequested := p.readOffsets[stream.ID.Number]
	return stream.Device != fleet.InboxDevice && (wasRequested || stream.IsEstablished && !stream.IsDetached)
}

// ObserveRead follows a request for the stream's received bytes at offset. A reader that has reached their end always asks the leader.
func (p *Backpressure) ObserveRead(stream *custody.Stream, offset uint64) {
	if number := stream.ID.Number; stream.In.IsReceiving() {
		wasPaused := p.IsPausedForStorage(stream)
		if p.readOffsets[number] = max(p.readOffsets[number], offset); wasPaused && !p.IsPausedForStorage(stream) {
			p.Changes.NotifyLink(number)
		}
	}
}

// ObserveStream follows a change of a stream, which is nil if it was deleted.
func (p *Backpressure) observeStream(number uint64, stream *custody.Stream) {
	if stream == nil || !stream.In.IsReceiving() {
		delete(p.readOffsets, number)
	}
}

// GetStorageClass implements link.Store. It does not wait for an inbox's pause, before which bulk files could take the room of the higher priorities.
func (p *Backpressure) GetStorageClass(customer fleet.CustomerID, number uint64, isOpenedForInbox bool) admission.StorageClass {
	pressure := p.byCustomer[customer]
	if p.shareBytes > 0 {
		// The bytes that wait for a bucket are stored if it fails.
		heldBytes := p.countHeldBytes(customer) + p.receiver.exports.memory.CountHeldBytes(customer)
		pressure.pausedInboxCount = max(pressure.pausedInboxCount, countFullPriorities(p.shareBytes, heldBytes))
	}
	if !pressure.pausesInbox(fleet.PriorityBulk) && pressure.storage == admission.PressureNone {
		return admission.StorageDefault
	}
	switch stream := p.Queue.GetStream(number); {
	case number == pressure.finishingNumber:
		return admission.StorageReserve
	case stream == nil && isOpenedForInbox, stream != nil && stream.Device == fleet.InboxDevice && pressure.pausesInbox(stream.Spec.Priority):
		return admission.StorageNone
	case pressure.storage == admission.PressureNone:
		return admission.StorageDefault
	case stream != nil && p.hasReader(stream) && p.hasReaderReserve(customer, p.receiver.customerPendingBytes[customer]) &&
		stream.In.CountHeldBytes()+uint64(p.receiver.pendingBytes) < admission.ActiveReaderBytes:
		return admission.StorageReserve
	default:
		return admission.StorageDefault
	}
}

// HasSpace implements link.Store. A pause takes a round trip, in which a new stream can arrive whole, so it bounds nothing by itself.
// The pressure lags by up to PressurePollInterval, in which one stream could also fill the reserve.
func (p *Backpressure) HasSpace(customer fleet.CustomerID, precedingBytes uint64, isSmall bool) bool {
	freeBytes := p.shareBytes - p.countHeldBytes(customer)
	fitsShare := p.shareBytes == 0 || precedingBytes < uint64(max(freeBytes, 0))
	if fitsShare && p.Shard.GetFreeBytes() > 0 && p.byCustomer[customer].storage != admission.PressureFull {
		return true
	}
	p.scheduleUpdate()
	return isSmall && p.hasReserve(customer, p.receiver.pendingBytes)
}

// countHeldBytes includes the received bytes that are on their way to the log.
func (p *Backpressure) countHeldBytes(customer fleet.CustomerID) int64 {
	return p.Queue.GetCustomerUsage(customer).InboundBytes + p.receiver.customerPendingBytes[customer]
}

func (p *Backpressure) hasReserve(customer fleet.CustomerID, pendingBytes int) bool {
	heldBytes := p.Queue.GetCustomerUsage(customer).InboundBytes + int64(pendingBytes)
	limitBytes := p.shareBytes + p.shareBytes/smallOverdraftDivisor
	if p.byCustomer[customer].finishingNumber != 0 {
		limitBytes += maxFinishingBytes
	}
	return heldBytes-p.trickleBytes[customer] < GuaranteedReceiveBytes || p.Shard.GetFreeBytes() > 0 && heldBytes < limitBytes
}

// findFinishingStream returns the number of the inbox stream that continues during a pause, or 0. Only a complete stream can be freed,
// so a pause that incomplete streams cause by themselves would never end.
func (p *Backpressure) findFinishingStream(customer fleet.CustomerID, usage *admission.Usage) uint64 {
	if usage.InboundBytes >= p.shareBytes+maxFinishingBytes || p.countReceivableDiskBytes(customer) == 0 {
		return 0
	}
	return selectFinishingStream(p.shareBytes, p.Queue.ListStreams(func(stream *custody.Stream) bool {
		return stream.Spec.Customer == customer && stream.Device == fleet.InboxDevice && stream.In.IsReceiving()
	}))
}

// selectFinishingStream considers the streams that the incomplete ones pause, unless one does so alone, and of which the spacecraft has bytes.
// The highest priority goes first, because its bytes on board keep the payload from writing the rest of a lower one. Then the longest does.
func selectFinishingStream(shareBytes int64, incomplete []*custody.Stream) uint64 {
	var incompleteBytes int64
	for _, stream := range incomplete {
		incompleteBytes += int64(stream.In.CountHeldBytes())
	}
	var selected *custody.Stream
	for _, stream := range incomplete {
		limitBytes, heldBytes := admission.LimitInboxUsage(shareBytes, stream.Spec.Priority), stream.In.CountHeldBytes()
		if incompleteBytes >= limitBytes && int64(heldBytes) < limitBytes && stream.In.PeerSaved > stream.In.Saved &&
			(selected == nil || cmp.Or(cmp.Compare(stream.Spec.Priority, selected.Spec.Priority), cmp.Compare(heldBytes, selected.In.CountHeldBytes())) > 0) {
			selected = stream
		}
	}
	if selected == nil {
		return 0
	}
	return selected.ID.Number
}

// hasReaderReserve keeps half of the overdraft for small streams, because any number of long ones can have a reader that frees nothing.
func (p *Backpressure) hasReaderReserve(customer fleet.CustomerID, pendingBytes int64) bool {
	heldBytes := p.Queue.GetCustomerUsage(customer).InboundBytes + pendingBytes
	return heldBytes < max(GuaranteedReceiveBytes+p.trickleBytes[customer], p.shareBytes+p.shareBytes/(2*smallOverdraftDivisor))
}

// countTrickleBytes returns what the edge holds back of the customer's uploads, beyond custody.HoldBackBytes each.
// No server can read those bytes, so they do not count toward GuaranteedReceiveBytes.
func (p *Backpressure) countTrickleBytes(customer fleet.CustomerID) (byteCount int64) {
	countBytes := func(stream *custody.Stream) int64 {
		return int64(min(stream.In.CountHeldBytes(), p.Machine.GetHoldBackBytes(stream))) - custody.HoldBackBytes
	}
	for _, stream := range p.Queue.ListStreams(func(stream *custody.Stream) bool { return stream.Spec.Customer == customer && countBytes(stream) > 0 }) {
		byteCount += countBytes(stream)
	}
	return byteCount
}

func hasBacklog(stream *custody.Stream) bool {
	return stream.In.PeerSaved > stream.In.Saved+minPausedBacklogBytes
}

// countReceivableDiskBytes returns the disk space that the customer's received bytes may take before its streams are paused.
func (p *Backpressure) countReceivableDiskBytes(customer fleet.CustomerID) int64 {
	disk := p.Totals.DescribeDisk(p.GetRegistry(), p.Shard.GetFreeBytes()-ReceiveHeadroomBytes, 0)
	return disk.CountFreeBytes(p.Totals.GetCustomerTotals(customer).HeldBytes.Load())
}

// IsDiskFull implements link.DiskStore.
func (p *Backpressure) IsDiskFull() bool {
	for _, payload := range p.GetRegistry().ListSpacecraftPayloads(p.Spacecraft.ID) {
		if p.countReceivableDiskBytes(payload.Customer) == 0 {
			return true
		}
	}
	return p.Flusher.Counter != nil && p.Flusher.Counter.IsDiskFull()
}

// UpdatePressure pauses and resumes the peer's streams as each customer's received bytes reach its share, or it runs out of credit.
func (p *Backpressure) UpdatePressure() {
	customers := map[fleet.CustomerID]struct{}{}
	for _, payload := range p.GetRegistry().ListSpacecraftPayloads(p.Spacecraft.ID) {
		customers[payload.Customer] = struct{}{}
	}
	p.shareBytes = p.receiver.side.GetReceiveShareBytes(len(customers))
	customers[fleet.OperatorCustomer] = struct{}{} // An update takes no share, but needs the reserve of a full disk too.
	if p.receiver.pendingBytes > 0 || len(p.receiver.buffers) > 0 {
		p.receiver.memory.ExtendCapacity(int64(p.Client.ComputeBurstBytes(p.Spacecraft)), p.Loop.Now())
		p.scheduleUpdate()
	}
	lateCustomers := p.late.updateCustomers()
	for _, customer := range slices.Sorted(maps.Keys(customers)) {
		usage := p.Queue.GetCustomerUsage(customer)
		limitBytes := min(p.shareBytes, usage.InboundBytes+p.countReceivableDiskBytes(customer))
		pressure := customerPressure{storage: usage.GetPressure(limitBytes), lacksCredit: p.receiver.memory.IsExhausted(customer) || lateCustomers[customer]}
		pressure.pausedInboxCount = countFullPriorities(limitBytes, usage.InboundBytes)
		if p.Totals.IsExtentIndexFull(customer, usage.CountInboundIndexBytes()) {
			pressure.storage = admission.PressureFull
		} else if pressure.pausedInboxCount > 0 && p.receiver.side.PassesThrough() {
			pressure.finishingNumber = p.findFinishingStream(customer, usage)
		}
		if delete(p.trickleBytes, customer); pressure.storage == admission.PressureFull && !p.receiver.side.PassesThrough() {
			p.trickleBytes[customer] = p.countTrickleBytes(customer)
		}
		pressure.lacksReserve = pressure.storage == admission.PressureFull && !p.hasReserve(customer, 0)
		pressure.lacksReaderReserve = pressure.storage == admission.PressureFull && !p.hasReaderReserve(customer, 0)
		if pressure != (customerPressure{}) {
			p.scheduleUpdate()
		}
		if pressure == p.byCustomer[customer] {
			continue
		}
		p.byCustomer[customer] = pressure
		p.notifyReceivers(customer)
	}
}

// notifyReceivers has the link report again on the customer's streams that the peer may know.
func (p *Backpressure) notifyReceivers(customer fleet.CustomerID) {
	p.Maintenance.AddJob(func(view *statemachine.View) func() {
		var numbers []uint64
		for stream := range view.IterateStreams() {
			if stream.Spec.Customer == customer && stream.NeedsLink() && stream.IsReleased {
				numbers = append(numbers, stream.ID.Number)
			}
		}
		return func() {
			for _, number := range numbers {
				p.Changes.NotifyLink(number)
			}
		}
	})
}
