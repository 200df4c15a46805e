package client

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A reply saves nothing new if the status has already shown its bytes, and so the writer gets no ACK for it.
func TestWriterIsAnsweredInTimeDespiteAReplyWithoutProgress(t *testing.T) {
	const documentedTimeout = 8 * time.Second
	scheduler, registry := loop.NewScheduler(1), fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	config := Config{Name: "gateway", Loop: scheduler.NewLoop(), Random: scheduler.Random, GetRegistry: func() *fleet.Registry { return registry }}
	config.Router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: config.Loop, Random: scheduler.Random})
	config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 })
	host := NewNode(config).GetHost(1)
	var calls []*rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]
	protocol.MethodAppend.Handle(config.Router, func(call *rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]) { calls = append(calls, call) })
	config.Router.Serve(1, fleet.Fence{Term: 1})
	handle, _ := host.NewHandle(protocol.StreamReply{Info: &custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1, Number: 1}}}, nil, 0)
	replies := protocol.AppendReplies{new(protocol.AppendReply).AppendFields(nil)}
	for offset := range uint64(2) {
		handle.Write(offset, []byte{1})
		scheduler.RunFor(time.Second)
	}
	calls[0].Reply(replies, nil)
	// The write may have waited for overload.MaxWait before it reached the handle.
	if scheduler.RunFor(documentedTimeout - overload.MaxWait - 2*time.Second + time.Millisecond); !handle.PeekStatus().IsStalled {
		t.Fatalf("the status is %+v, expected IsStalled", handle.PeekStatus())
	}
	calls[1].Reply(replies, nil)
	if scheduler.RunFor(2 * StallTimeout); handle.PeekStatus().IsStalled {
		t.Errorf("the status is %+v after the last reply, expected no stall", handle.PeekStatus())
	}
}
