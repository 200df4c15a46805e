// Package admission decides how many more bytes a spacecraft's queue takes from
// a customer. Its functions are pure.
//
// Of a queue's limit, 1/32 is a reserve for small and expedited traffic, split
// equally between the spacecraft's customers. Half of the rest is split into
// equal guaranteed shares, and the other half goes to whoever comes first.
package admission

import "github.com/kovarra-orbital/passvpn/internal/fleet"

const (
	// SmallStreamBytes is how much of a stream of normal priority may use the reserve.
	SmallStreamBytes = 16 << 10
	// MaxStreamCount limits a customer's unfinished streams on one spacecraft. Those to the inbox have an equal limit of their own.
	MaxStreamCount = 32768
	// MaxPayloadStreamCount limits, on board, those that the customer's payloads opened, except to the inbox. They can exceed a gateway's limit by this many.
	MaxPayloadStreamCount = 2048
	// DefaultGatewayStreamLimit is the stream count of a gateway from which only guaranteed streams are admitted.
	DefaultGatewayStreamLimit = 131072
	// MaxDatagramCount limits a customer's waiting datagrams on one spacecraft.
	MaxDatagramCount = 16384
	// Each stream may have streamExtentCount extents, and each LargeExtentBytes of backlog one. Further extents, and all datagrams, are excess index.
	LargeExtentBytes  = 32 << 10
	streamExtentCount = 8
	// MaxIndexBytes is the most excess index of one account on a node. GuaranteedIndexBytes
	// of it are always available, for each spacecraft and direction.
	MaxIndexBytes        = 48 << 20
	GuaranteedIndexBytes = 16 << 10
	// The memory of one index entry, with its location in the log, as BenchmarkBacklogMemory measures it.
	extentIndexBytes   = 80
	datagramIndexBytes = 260

	reserveDivisor = 32
	// ActiveReaderBytes exceeds the unread bytes of a stream whose reader keeps up. Its customer's backlog does not pause it.
	ActiveReaderBytes = 256 << 10
)

// Usage is what one customer holds in one queue.
type Usage struct {
	OutboundBytes, InboundBytes int64
	// SourceBytes is the part of OutboundBytes that is in a blob store, and so takes no disk space.
	SourceBytes                             int64
	OutboundExtentCount, InboundExtentCount int
	StreamCount, DatagramCount              int
	// PayloadStreamCount is the part of StreamCount that payloads opened, and InboxStreamCount the part of that for the inbox.
	PayloadStreamCount, InboxStreamCount int

	pendingBytes [fleet.PriorityExpedited - fleet.PriorityBulk + 1]int64
}

// AddPending adjusts the count of bytes that still need the link.
func (u *Usage) AddPending(priority fleet.Priority, byteCount int64) {
	u.pendingBytes[getPriorityIndex(priority)] += byteCount
}

// GetPending returns the bytes of one priority that still need the link.
func (u *Usage) GetPending(priority fleet.Priority) int64 {
	return u.pendingBytes[getPriorityIndex(priority)]
}

// SumPending returns the bytes of all priorities that still need the link.
func (u *Usage) SumPending() (total int64) {
	for _, byteCount := range u.pendingBytes {
		total += byteCount
	}
	return total
}

// CountOutboundIndexBytes returns the excess index memory of the outbound streams.
func (u *Usage) CountOutboundIndexBytes() int64 {
	return u.countExcessExtents(u.OutboundExtentCount, u.OutboundBytes) * extentIndexBytes
}

// CountInboundIndexBytes returns the excess index memory of the inbound streams.
func (u *Usage) CountInboundIndexBytes() int64 {
	return u.countExcessExtents(u.InboundExtentCount, u.InboundBytes) * extentIndexBytes
}

// CountDatagramIndexBytes returns the index memory of the datagrams.
func (u *Usage) CountDatagramIndexBytes() int64 { return int64(u.DatagramCount) * datagramIndexBytes }

func (u *Usage) countExcessExtents(extentCount int, byteCount int64) int64 {
	return max(int64(extentCount-streamExtentCount*u.StreamCount)-byteCount/LargeExtentBytes, 0)
}

func getPriorityIndex(priority fleet.Priority) int {
	return int(min(max(priority, fleet.PriorityBulk), fleet.PriorityExpedited) - fleet.PriorityBulk)
}

// CountGuaranteedStreams returns how many streams each customer may have on each of its spacecraft
// although a gateway is full. The guarantees of the whole fleet sum to at most streamLimit, or to one for each payload.
func CountGuaranteedStreams(streamLimit, payloadCount int) int {
	return max(streamLimit/max(payloadCount, 1), 1)
}

// Queue is the state that admission by size depends on.
type Queue struct {
	LimitBytes int64
	// UsedBytes has the held and the promised bytes of every customer on the spacecraft.
	UsedBytes map[fleet.CustomerID]int64
}

// CountFreeBytes returns how many more bytes the customer may add.
func (q Queue) CountFreeBytes(customer fleet.CustomerID, mayUseReserve bool) int64 {
	customerCount := int64(max(len(q.UsedBytes), 1))
	reserve := q.LimitBytes / reserveDivisor
	share := (q.LimitBytes - reserve) / (2 * customerCount)
	capacity, unused := q.LimitBytes-reserve, q.LimitBytes
	for other, usedBytes := range q.UsedBytes {
		unused -= usedBytes
		if other != customer {
			capacity -= max(usedBytes, share)
		}
	}
	capacity = max(capacity, share)
	if mayUseReserve {
		capacity += reserve / customerCount
	}
	return max(min(capacity-q.UsedBytes[customer], unused), 0)
}

// Pressure says how full a customer's part of a receiving queue is.
type Pressure uint8

// The pressure levels.
const (
	PressureNone Pressure = iota
	PressureHigh          // only streams whose readers keep up receive
	PressureFull          // only streams whose readers have freed all their bytes receive
)

// GetPressure compares a customer's received bytes with its share of the receiving queue.
func (u *Usage) GetPressure(shareBytes int64) Pressure {
	switch {
	case u.InboundBytes >= shareBytes || u.StreamCount-u.InboxStreamCount > 2*MaxStreamCount:
		return PressureFull
	case u.InboundBytes >= shareBytes-shareBytes/8:
		return PressureHigh
	default:
		return PressureNone
	}
}
