package udpsession

import (
	"sync"
	"time"
)

const (
	pageBytes = 32 << 10
	// A stream's credit covers windowRoundTrips at its recent rate, so a packet that is lost twice does not stop the sender.
	windowRoundTrips = 5
	maxWindowBytes   = 128 << 20
	// maxGapCount bounds the work that a peer can cause with scattered bytes.
	maxGapCount = 1 << 14
	// Beyond sparsePageCount pages, each further one needs minPageFillBytes of data.
	sparsePageCount, minPageFillBytes = 512, pageBytes / 4
)

type page [pageBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

// receiveStream puts a stream's bytes in order. It copies only those that arrive after a gap.
type receiveStream struct {
	// Bytes below delivered have been passed on, and those below limit have credit.
	delivered, limit uint64
	stored           spanSet
	pages            map[uint64]*page
	// storedBytes counts the bytes stored since the stream last had no gap.
	storedBytes int

	windowBytes uint64
	// rate is the highest recent one.
	rate float64
	// highest is the highest offset received. It was creditedOffset at the last credit, and periodOffset at periodStart.
	highest, creditedOffset, periodOffset uint64
	periodStart                           time.Duration
}

// receiveData returns false if it had to discard data.
func (r *receiveStream) receiveData(offset uint64, data []byte, deliver func([]byte)) bool {
	end := offset + uint64(len(data))
	r.highest = max(r.highest, end)
	switch {
	case end <= r.delivered:
	case offset <= r.delivered:
		firstPage := r.delivered / pageBytes
		deliver(data[r.delivered-offset:])
		r.delivered = end
		r.deliverStored(firstPage, deliver)
	case len(r.stored) >= maxGapCount || len(r.pages) > sparsePageCount+r.storedBytes/minPageFillBytes:
		return false
	default:
		r.storeData(offset, data)
	}
	return true
}

func (r *receiveStream) storeData(offset uint64, data []byte) {
	if len(r.stored) == 0 {
		r.storedBytes = 0
	}
	r.storedBytes = min(r.storedBytes+len(data), maxWindowBytes)
	r.stored.addSpan(span{offset, offset + uint64(len(data))})
	if r.pages == nil {
		r.pages = map[uint64]*page{}
	}
	for len(data) > 0 {
		target := r.pages[offset/pageBytes]
		if target == nil {
			target = pagePool.Get().(*page)
			r.pages[offset/pageBytes] = target
		}
		count := copy(target[offset%pageBytes:], data)
		offset, data = offset+uint64(count), data[count:]
	}
}

func (r *receiveStream) deliverStored(firstPage uint64, deliver func([]byte)) {
	for r.stored.removeBelow(r.delivered); len(r.stored) > 0 && r.stored[0].start == r.delivered; r.stored.removeBelow(r.delivered) {
		data := r.pages[r.delivered/pageBytes][r.delivered%pageBytes:]
		data = data[:min(uint64(len(data)), r.stored[0].end-r.delivered)]
		deliver(data)
		r.delivered += uint64(len(data))
	}
	for index := firstPage; index < r.delivered/pageBytes; index++ {
		if finished := r.pages[index]; finished != nil {
			pagePool.Put(finished)
			delete(r.pages, index)
		}
	}
}

func (r *receiveStream) needsCredit() bool { return r.highest-r.creditedOffset >= r.windowBytes/4 }

func (r *receiveStream) extendCredit(now, roundTrip time.Duration, minWindowBytes int) {
	elapsed, period := now-r.periodStart, max(roundTrip, maxAckDelay)
	rate := max(initialRate, float64(r.highest-r.periodOffset)/max(elapsed, period).Seconds())
	if elapsed >= period {
		r.periodStart, r.periodOffset = now, r.highest
		r.windowBytes -= r.windowBytes / 8
		r.rate -= r.rate / 8
	}
	r.rate = max(r.rate, rate)
	r.windowBytes = min(max(r.windowBytes, uint64(windowRoundTrips*rate*roundTrip.Seconds()), uint64(minWindowBytes)), maxWindowBytes)
	r.limit, r.creditedOffset = max(r.limit, r.delivered+r.windowBytes), r.highest
}
