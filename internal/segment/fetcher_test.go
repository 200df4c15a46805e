package segment

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// fetchRun is the Network and the Consumer of a Fetcher with one holder.
type fetchRun struct {
	*Fetcher
	now          time.Duration
	result       Result
	backlogBytes int
	requests     []*Request
	sentBytes    uint64
}

func newFetchRun() *fetchRun {
	r := &fetchRun{now: time.Hour}
	r.Fetcher = NewFetcher(FetcherConfig{Network: r, Consumer: r, KeyID: 1})
	r.Advance(r.now)
	return r
}

func (*fetchRun) ListHolders(fleet.SpacecraftID) []string { return []string{"holder"} }
func (*fetchRun) IsSaturated() bool                       { return false }
func (*fetchRun) IsHolderReachable(uint32) bool           { return true }
func (*fetchRun) SendQuery(string, *Query)                {}
func (*fetchRun) GetPosition(stream uint64) Position      { return Position{Stream: stream} }
func (r *fetchRun) CountBacklogBytes() int                { return r.backlogBytes }
func (r *fetchRun) getLastRequest() *Request              { return r.requests[len(r.requests)-1] }

func (r *fetchRun) SendRequest(_ string, request *Request) { r.requests = append(r.requests, request) }

func (r *fetchRun) ReceiveSegment(*Delivery, *Label, []byte, int) Result { return r.result }

// deliverSegment sends a segment that the holder chose after requestCount requests.
func (r *fetchRun) deliverSegment(stream, requestCount uint64, byteCount int) {
	sealed := append((&Label{KeyID: 1, Range: Range{Stream: stream, Start: 5, End: 6}}).AppendTo(nil), make([]byte, byteCount)...)
	r.ReceiveDelivery(r.now, "holder", &Delivery{Epoch: r.getLastRequest().Epoch, RequestCount: requestCount, SentBytes: r.sentBytes, Segments: [][]byte{sealed}})
	r.sentBytes += uint64(len(sealed))
	r.Advance(r.now)
}

func TestSegmentsInFlightCauseOneRewind(t *testing.T) {
	r := newFetchRun()
	r.result = ResultGap
	for range 20 {
		r.now += progressInterval
		r.deliverSegment(3, 1, 10)
	}
	rewinds := slices.DeleteFunc(r.requests, func(request *Request) bool { return len(request.Positions) == 0 || !request.Positions[0].IsRewound })
	if len(rewinds) != 1 {
		t.Errorf("%d requests rewind the stream, expected 1", len(rewinds))
	}
}

func TestForgedLabelsLeaveNoState(t *testing.T) {
	r := newFetchRun()
	r.result = ResultInvalid
	for stream := range uint64(100) {
		r.deliverSegment(1+stream, 1, 10)
	}
	if count, discards := len(r.subscriptions[0].streams), r.getLastRequest().Discards; count > 0 || len(discards) != 1 {
		t.Errorf("the subscription has %d streams and the last request discards %v, expected none and one range", count, discards)
	}
}

func TestCreditFollowsTheRateAndStopsWithABacklog(t *testing.T) {
	r := newFetchRun()
	for range 100 {
		r.deliverSegment(3, 1, 1<<20)
	}
	limitBytes := r.getLastRequest().LimitBytes
	if limitBytes < r.sentBytes+50<<20 {
		t.Errorf("the limit is %d after %d bytes, expected over 50 MiB more", limitBytes, r.sentBytes)
	}
	r.backlogBytes, r.now = maxCreditBytes, r.now+time.Second
	if r.deliverSegment(3, 1, 1<<20); r.getLastRequest().LimitBytes != limitBytes {
		t.Errorf("the limit rose from %d to %d despite a backlog", limitBytes, r.getLastRequest().LimitBytes)
	}
}

func TestClientSendsProgressOnlyWithItsRenewals(t *testing.T) {
	r := newFetchRun()
	r.config.ListStreams = func() []uint64 { return []uint64{3} }
	r.deliverSegment(3, 1, 10)
	r.requests = r.requests[len(r.requests)-1:]
	for range 20 {
		r.now += progressInterval
		r.deliverSegment(3, 1, 10)
	}
	if count, expected := len(r.requests)-1, int(20*progressInterval/RenewalInterval); count != expected || len(r.getLastRequest().Positions) != 1 {
		t.Errorf("sent %d requests, the last with %v, expected %d with the stream's position", count, r.getLastRequest().Positions, expected)
	}
}

func TestLostDeliveryStartsANewSubscription(t *testing.T) {
	r := newFetchRun()
	epoch := r.getLastRequest().Epoch
	r.sentBytes = 100
	if r.deliverSegment(3, 1, 10); r.getLastRequest().Epoch == epoch || r.getLastRequest().Number != 0 {
		t.Errorf("the last request is %+v, expected the first of another epoch than %d", r.getLastRequest(), epoch)
	}
}

func TestRangeSetGivesTheMissingParts(t *testing.T) {
	set := NewRangeSet([]Range{{Stream: 3, Start: 20, End: 30}, {Stream: 5, End: 99}, {Stream: 3, Start: 5, End: 10}, {Stream: 3, Start: 8, End: 12}, {Stream: 1, End: 99}})
	expected := []Range{{Stream: 3, End: 5}, {Stream: 3, Start: 12, End: 20}, {Stream: 3, Start: 30, End: 40}}
	if actual := set.AppendMissing(nil, Range{Stream: 3, End: 40}); !slices.Equal(actual, expected) {
		t.Errorf("the missing ranges are %v, expected %v", actual, expected)
	}
}

func TestAnnouncedStreamsAreAnsweredAndBounded(t *testing.T) {
	r := newFetchRun()
	announceStreams := func(ranges ...Range) {
		delivery, err := DecodeDelivery(bytes.Join((&Delivery{Epoch: r.getLastRequest().Epoch, RequestCount: 1, Announced: ranges}).Encode(), nil))
		if err != nil || !slices.Equal(delivery.Announced, ranges) {
			t.Fatalf("decoded %+v (%v), expected %v", delivery, err, ranges)
		}
		r.ReceiveDelivery(r.now, "holder", delivery)
		r.Advance(r.now)
	}
	announceStreams(Range{Stream: 3, End: 9}, Range{Stream: 4, Start: 5, End: 9})
	if actual, expected := r.getLastRequest().Positions, []Position{{Stream: 3}, {Stream: 4, IsRewound: true}}; !slices.Equal(actual, expected) {
		t.Errorf("the positions are %+v, expected %+v", actual, expected)
	}
	for stream := range uint64(maxTrackedCount) {
		announceStreams(Range{Stream: 5 + stream, End: 1})
	}
	if count := len(r.subscriptions[0].streams); count != maxTrackedCount {
		t.Errorf("the subscription has %d streams, expected %d", count, maxTrackedCount)
	}
}

func TestDuplicatesPauseNoHolderWithoutAnotherThatSends(t *testing.T) {
	r := newFetchRun()
	r.ReceiveDelivery(r.now, "holder", &Delivery{Epoch: r.getLastRequest().Epoch, Announced: []Range{{Stream: 3, End: 9}}})
	r.result = ResultDuplicate
	for range 3 {
		r.now += raceTime
		r.deliverSegment(3, 1, 10)
	}
	if positions := r.getLastRequest().Positions; len(positions) != 1 || positions[0].IsPaused {
		t.Errorf("the positions are %+v, expected one that is not paused", positions)
	}
}
