package client

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestCustomerWithABacklogDelaysAnotherByOneCall(t *testing.T) {
	const floodCount, quietNumber, fullCallCount = 10 * maxSharedAppendCount, 1, maxSharedAppendCount / protocol.MaxBatchLength
	scheduler, registry := loop.NewScheduler(1), fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	config := Config{Name: "gateway", Loop: scheduler.NewLoop(), Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry }}
	config.Router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: config.Loop, Random: scheduler.Random})
	config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 })
	host := NewNode(config).GetHost(1)
	var calls []*rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]
	protocol.MethodAppend.Handle(config.Router, func(call *rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]) { calls = append(calls, call) })
	config.Router.Serve(1, fleet.Fence{Term: 1})
	writeByte := func(customer fleet.CustomerID, number uint64) {
		info := custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1, Number: number}, Spec: custody.Spec{Customer: customer}}
		handle, _ := host.NewHandle(protocol.StreamReply{Info: &info}, nil, 0)
		handle.Write(0, []byte{1})
	}
	for index := range uint64(floodCount) {
		writeByte(1, 2+index)
	}
	scheduler.RunFor(0)
	writeByte(2, quietNumber)
	if scheduler.RunFor(0); len(calls) != fullCallCount {
		t.Fatalf("%d calls are unanswered, expected %d", len(calls), fullCallCount)
	}
	calls[0].Reply(make(protocol.AppendReplies, len(calls[0].Request.Appends)), nil)
	scheduler.RunFor(0)
	if number := calls[fullCallCount].Request.Appends[1].Attachment.Stream.Number; number != quietNumber {
		t.Errorf("the next call has stream %d second, expected the quiet customer's", number)
	}
}
