package edge

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// offerLog has a spacecraft's offers in their first order. A real spacecraft restarts custody with its edge, and
// custody then offers the waiting streams in order. A fixture's custody keeps running, and may repeat any offer first.
type offerLog struct {
	mutex   sync.Mutex
	offers  []shard.Notice
	handler func(shard.Notice)
}

func (l *offerLog) handleNotice(notice shard.Notice) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if notice.Kind == shard.NoticeStream && !slices.ContainsFunc(l.offers, func(offer shard.Notice) bool { return offer.Stream == notice.Stream }) {
		l.offers = append(l.offers, notice)
	}
	l.handler(notice)
}

// replayingService passes a new handler the logged offers, except those of connected, before any other notice.
type replayingService struct {
	testService
	log       *offerLog
	connected map[uint64]bool
}

func (s replayingService) SetNoticeHandler(handler func(shard.Notice)) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.handler = handler
	for _, offer := range s.log.offers {
		if !s.connected[offer.Stream.Number] {
			handler(offer)
		}
	}
	s.testService.SetNoticeHandler(s.log.handleNotice)
}

// resumeSpacecraft is serveSpacecraft for an edge that gets the offers of a restarted spacecraft. The previous edge must be closed.
func (f *fixture) resumeSpacecraft(service testService, device tunnel.Device) {
	f.offerLog.mutex.Lock()
	offers := slices.Clone(f.offerLog.offers)
	f.offerLog.mutex.Unlock()
	connected := map[uint64]bool{}
	for _, offer := range offers {
		info, err := f.Space[1].GetStream(f.ctx, offer.Stream)
		connected[offer.Stream.Number] = err != nil || info.IsEstablished || info.IsDetached
	}
	f.serveSpacecraft(replayingService{service, &f.offerLog, connected}, device)
}

// Custody repeats each offer every second, so the restart falls between the repeats of the two offers.
func TestRestartBetweenRepeatedOffersKeepsTheirOrder(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.onBoard.StopDialling(f.ctx)
	f.SetContact(true)
	for index, delay := range []time.Duration{500 * time.Millisecond, 750 * time.Millisecond} {
		f.openThroughAPI(payloadService.Port(), fmt.Append(nil, "command ", index))
		time.Sleep(delay)
	}
	_ = f.onBoard.Close()
	f.startSpacecraft()
	f.startPayload()
	for index := range 2 {
		f.expectBytes(f.acceptFrom(f.listener), fmt.Append(nil, "command ", index))
	}
}
