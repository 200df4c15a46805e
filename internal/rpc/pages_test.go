package rpc

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const methodFill Method[int, []byte] = "fill"

// serveFill answers with as many bytes as requested. Each reply repeats a byte of its own.
func (c *testCluster) serveFill(isInBackground bool) {
	var replyCount byte
	for _, router := range c.routers {
		methodFill.Handle(router, func(call *Incoming[int, []byte]) {
			replyCount++
			if reply := bytes.Repeat([]byte{replyCount}, call.Request); isInBackground {
				call.ReplyInBackground(func() []byte { return reply })
			} else {
				call.Reply(reply, nil)
			}
		})
	}
	c.routers["b"].Serve(1, fleet.Fence{Term: 1})
}

// expectFill returns a counter of the call's completions.
func (c *testCluster) expectFill(t *testing.T, byteCount int, options Options) *int {
	completionCount := 0
	methodFill.Call(c.routers["a"], 1, byteCount, options, func(reply, _ []byte, err error) {
		if completionCount++; err != nil || len(reply) != byteCount || bytes.Count(reply, reply[:1]) != byteCount {
			t.Errorf("the call returned %d bytes and %v, expected %d bytes of one reply", len(reply), err, byteCount)
		}
	})
	return &completionCount
}

func TestReplyAboveTheMessageLimitArrivesAlthoughItOutlastsTheTimeout(t *testing.T) {
	cluster := newTestCluster(1, 0)
	cluster.network.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
		return 100 * time.Millisecond, true
	}
	cluster.serveFill(true)
	completionCount := cluster.expectFill(t, transport.MaxMessageBytes+1, Options{Timeout: time.Second})
	if cluster.RunFor(10 * time.Second); *completionCount != 1 || len(cluster.routers["b"].pagedReplies) != 0 {
		t.Fatalf("%d completions and %d kept replies, expected 1 and 0", *completionCount, len(cluster.routers["b"].pagedReplies))
	}
}

func TestPagesOfTwoRepliesAreNeverMixed(t *testing.T) {
	for seed := range uint64(12) {
		cluster := newTestCluster(seed, 0)
		cluster.network.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
			return time.Duration(cluster.Random.IntN(100)) * time.Millisecond, cluster.Now() > 2*time.Second || cluster.Random.IntN(3) > 0
		}
		cluster.serveFill(seed%2 == 0)
		cluster.Schedule(time.Duration(seed)*70*time.Millisecond, func() { cluster.routers["c"].Serve(1, fleet.Fence{Term: 2}) })
		completionCount := cluster.expectFill(t, 3*pageBytes-int(seed), Options{}) // One encoding ends with a full page.
		if cluster.RunFor(5*time.Second + pagedReplyTimeout); *completionCount != 1 {
			t.Fatalf("seed %d: the call completed %d times", seed, *completionCount)
		}
		for name, router := range cluster.routers {
			if len(router.pagedReplies) > 0 {
				t.Errorf("seed %d: %s still keeps a reply", seed, name)
			}
		}
	}
}

func TestOversizedCallFailsAtItsSender(t *testing.T) {
	cluster := newTestCluster(1, 0)
	cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
	var actual error
	methodDouble.Call(cluster.routers["a"], 1, 1, Options{Body: make([]byte, transport.MaxMessageBytes)}, func(_ int, _ []byte, err error) { actual = err })
	if cluster.RunFor(time.Second); !errors.Is(actual, ErrTooLarge) {
		t.Fatalf("the call returned %v, expected %v", actual, ErrTooLarge)
	}
}
