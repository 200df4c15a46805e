package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestUploadsShareASlowPathAndAreSentOnce(t *testing.T) {
	const callCount, bytesPerSecond = 1000, 4e6 // The calls are two send queues, and take 16 s.
	cluster, body := newTestCluster(1, 0), make([]byte, 64<<10)
	cluster.network.GetConditions = func(_, _ transport.Peer) transport.Conditions {
		return transport.Conditions{RateBytesPerSecond: bytesPerSecond}
	}
	var arrived []int
	methodDouble.Handle(cluster.routers["b"], func(call *Incoming[int, int]) {
		arrived = append(arrived, call.Request)
		call.Reply(0, nil)
	})
	cluster.routers["b"].Serve(1, fleet.Fence{Term: 1})
	cluster.RunFor(time.Second)
	startCall := func(request int, customer fleet.CustomerID) (cancel func()) {
		options := Options{Body: body, IsUplink: true, Timeout: time.Second, Credential: Credential{TokenHash: "token", Customer: customer}}
		return methodDouble.Call(cluster.routers["a"], 1, request, options, func(_ int, _ []byte, err error) {
			if err != nil {
				t.Fatalf("call %d failed with %v, expected it to wait for its turn", request, err)
			}
		})
	}
	for index := range callCount {
		startCall(index, 1)
	}
	startCall(callCount, 1)()
	cluster.RunFor(2 * time.Second)
	cluster.routers["a"].peers["b"].hasLostReplies = true
	startCall(-1, 2)
	if cluster.RunFor(500 * time.Millisecond); !slices.Contains(arrived, -1) {
		t.Error("the call of another customer has not arrived after 0.5 s")
	}
	cluster.RunFor(15 * time.Second)
	distinct := slices.Compact(slices.Sorted(slices.Values(arrived)))
	if repeatCount := len(arrived) - len(distinct); len(distinct) != callCount+1 || slices.Contains(arrived, callCount) || repeatCount > 2*maxQueuedUplinkBytes/len(body) {
		t.Errorf("%d calls arrived with %d repeats, expected %d, not the cancelled one, and repeats only of those in the send queue", len(distinct), repeatCount, callCount+1)
	}
}
