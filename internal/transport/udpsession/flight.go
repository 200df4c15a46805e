package udpsession

import (
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/congestion"
)

type packetState uint8

const (
	stateAcked packetState = iota
	stateInFlight
	stateLost
	stateSizeProbe    // Its loss says nothing about congestion.
	stateMisaddressed // Nor does that of a packet to the peer's former address.
)

const (
	timerGranularity = time.Millisecond
	// maxUnconfirmedCount bounds the probes that are remembered while the path is blocked.
	maxUnconfirmedCount = 64
	minStorageCount     = 32
)

type streamSpan struct {
	span
	stream int
}

type sentPacket struct {
	congestion.Packet
	number uint64
	// Unused elements of contents are empty.
	contents [StreamCount]streamSpan
	// ackedBelow follows the highest packet number that this packet acknowledged.
	ackedBelow uint64
	byteCount  int
	state      packetState
}

// flight records the packets that elicit an acknowledgement, and the timing of their acknowledgements.
type flight struct {
	// packets is sorted by number. The first decidedCount are not in flight, and are kept to recognize a late acknowledgement.
	packets      []sentPacket
	decidedCount int
	// storage is the array behind packets, which move to its start when they reach its end.
	storage   []sentPacket
	byteCount int
	acked     spanSet
	// ackedBelow follows the highest number acknowledged, which took latestFlightTime.
	ackedBelow       uint64
	latestFlightTime time.Duration
	frame            ackFrame
	// minFlightTime is the shortest that was measured. The peer's reported delay takes no sample below it (RFC 9002, section 5.3).
	minFlightTime time.Duration

	sentAt, ackedAt, lossAt              time.Duration
	roundTrip, variation                 time.Duration
	reorderWindow                        time.Duration
	isConfirmed, isProbing, hasRoundTrip bool
	loss                                 lossMeter
}

func newFlight(now, roundTrip time.Duration) flight {
	return flight{sentAt: now - firstProbeInterval, ackedAt: now, roundTrip: roundTrip, isProbing: true, lossAt: never, minFlightTime: never}
}

func (f *flight) addPacket(number uint64, packet sentPacket) {
	if count := len(f.packets); count == cap(f.packets) {
		if capacity := 2*count + minStorageCount; len(f.storage) < capacity || len(f.storage) > 8*capacity {
			f.storage = make([]sentPacket, 2*capacity)
		}
		f.packets = append(f.storage[:0], f.packets...)
	}
	packet.number = number
	if f.packets = append(f.packets, packet); !f.isConfirmed && len(f.packets) > maxUnconfirmedCount {
		f.byteCount -= f.packets[0].byteCount
		f.packets = f.packets[1:]
	}
}

func (f *flight) findIndex(number uint64) int {
	return sort.Search(len(f.packets), func(index int) bool { return f.packets[index].number >= number })
}

func (f *flight) addRoundTrip(sample time.Duration) {
	if !f.hasRoundTrip {
		f.roundTrip, f.variation, f.hasRoundTrip = sample, sample/4, true
	}
	f.variation = (3*f.variation + (f.roundTrip - sample).Abs()) / 4
	f.roundTrip = (7*f.roundTrip + sample) / 8
}

func (f *flight) getProbeTimeout() time.Duration {
	return f.roundTrip + max(4*f.variation, 2*timerGranularity) + maxAckDelay
}

// lossMeter halves its counts after lossPeriod, once they cover minLossSampleCount packets.
type lossMeter struct {
	lostCount, totalCount int
	periodStart           time.Duration
}

const (
	lossPeriod         = 5 * time.Second
	minLossSampleCount = 200
)

func (m *lossMeter) getFraction() float64 {
	return float64(max(m.lostCount, 0)) / float64(max(m.totalCount, 1))
}

// finishPeriod reports whether a period has ended.
func (m *lossMeter) finishPeriod(now time.Duration) bool {
	if now-m.periodStart < lossPeriod || m.totalCount < minLossSampleCount {
		return false
	}
	*m = lossMeter{m.lostCount / 2, m.totalCount / 2, now}
	return true
}
