package edge

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func newPayloadPump() *pump {
	return &pump{stream: &stream{peer: &peer{timing: timing}, info: &custody.StreamInfo{}, now: time.Now()}}
}

func TestPostponedUploadIsOnlyTrickled(t *testing.T) {
	const offset = 10_000
	for name, test := range map[string]struct {
		status        shard.Status
		offset        uint64
		expectedBytes uint64
	}{
		"paused upload":     {shard.Status{MayTrickle: true, HasMore: true, Readable: offset + 100}, offset, 1},
		"slow server":       {shard.Status{MayTrickle: true, Readable: 2 * offset}, offset, 1},
		"no byte left":      {shard.Status{MayTrickle: true, HasMore: true, Readable: offset}, offset, 0},
		"end of a request":  {shard.Status{MayTrickle: true, Readable: offset + holdBackBytes}, offset, 0},
		"first request":     {shard.Status{MayTrickle: true, HasMore: true, Readable: requestHeaderBytes}, 0, 0},
		"past its deadline": {shard.Status{HasMore: true, Readable: 2 * offset}, offset, 0},
	} {
		p := newPayloadPump()
		p.delivery.offset, p.status, p.status.IsReadPostponed = test.offset, test.status, true
		if limit, _ := p.computeDeliveryLimit(); limit != test.offset+test.expectedBytes {
			t.Errorf("%s: the limit is %d, expected %d", name, limit, test.offset+test.expectedBytes)
		}
		p.delivery.lastWrite = p.now
		if limit, trickleAt := p.computeDeliveryLimit(); limit != test.offset || trickleAt.IsZero() != (test.expectedBytes == 0) {
			t.Errorf("%s: after a write, the limit is %d and trickleAt is %s", name, limit, trickleAt)
		}
	}
}

func TestHeldBytesOutlastMissedPasses(t *testing.T) {
	for _, test := range []struct {
		receivedBytes      uint64
		lifetime, expected time.Duration
	}{
		{1 << 20, 72 * time.Hour, 72 * time.Hour},
		{1 << 20, 10 * time.Hour, 10 * time.Hour},
		{1 << 30, 720 * time.Hour, 72 * time.Hour},
		{17 << 10, 72 * time.Hour, 72 * time.Hour},
		{8192, 72 * time.Hour, (8192 - requestHeaderBytes) * timing.TrickleInterval},
		{4096, 72 * time.Hour, holdBackBytes * timing.TrickleInterval},
	} {
		p := newPayloadPump()
		p.info.Spec.Lifetime, p.delivery.lastWrite, p.status = test.lifetime, p.now, shard.Status{HasMore: true, Readable: test.receivedBytes}
		limit, _ := p.computeDeliveryLimit()
		if duration := time.Duration(test.receivedBytes-limit) * timing.TrickleInterval; duration != test.expected {
			t.Errorf("%+v: the held bytes last for %s", test, duration)
		}
	}
}
