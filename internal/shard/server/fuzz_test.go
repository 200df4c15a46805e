package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

// runFuzzSteps runs step until the input ends, on a shard with open streams. The replicas must agree
// afterwards, and the leader must still serve customer 3, whom no input addresses.
func runFuzzSteps(f *testing.F, step func(*streamLimitFixture, *fuzzinput.Reader)) {
	for seed := range uint64(4) {
		f.Add(fuzzinput.GenerateSeed(seed, 300))
	}
	addresses := []netip.AddrPort{buildTestAddress(144, 1), buildTestAddress(128, 1), buildTestAddress(144, 2), buildTestAddress(128, 2)}
	f.Fuzz(func(t *testing.T, data []byte) {
		fixture := startStreamLimitFixture(t, "")
		for customer := range byte(2) {
			fixture.openStream(t, customer+1).Write(0, make([]byte, 100))
		}
		for input := (&fuzzinput.Reader{Data: data[:min(len(data), 500)], Addresses: addresses}); len(input.Data) > 0; {
			step(fixture, input)
			fixture.RunFor(time.Duration(input.ReadIndex(256)) * time.Millisecond)
		}
		fixture.openStream(t, 3)
		encodeSnapshot := func(name string) string { return string(fixture.hosts[name].replicas[1].Snapshot()()) }
		if !fixture.RunUntil(time.Second, func() bool { return encodeSnapshot("leader") == encodeSnapshot("follower") }) {
			t.Fatal("the snapshots of the leader and a follower differ")
		}
	})
}

func (f *streamLimitFixture) openStream(t *testing.T, customer byte) (handle *client.Handle) {
	var err error
	request := shard.OpenRequest{DeviceAddress: buildTestAddress(144, customer), PayloadAddress: buildTestAddress(128, customer)}
	f.hosts["edge"].StartOpen(request, func(opened *client.Handle, openErr error) { handle, err = opened, openErr })
	if f.RunFor(time.Second); handle == nil {
		t.Fatalf("customer %d cannot open a stream: %v", customer, err)
	}
	return handle
}

// FuzzSpacecraftInput passes a leader what a link could decode from a spacecraft's frames.
func FuzzSpacecraftInput(f *testing.F) {
	runFuzzSteps(f, func(fixture *streamLimitFixture, input *fuzzinput.Reader) {
		q, number := fixture.hosts["leader"].replicas[1].queues[1], uint64(input.ReadIndex(6))
		switch input.ReadIndex(6) {
		case 0:
			q.store.StartSession(fuzzinput.ReadValue[custody.PeerBoot](input))
		case 1:
			q.store.ReleaseStream(number, uint64(input.ReadIndex(256)))
		case 2:
			if view, isKnown := q.store.GetStream(number); isKnown {
				q.receiver.SaveData(number, view.Report.Durable, make([]byte, 1+input.ReadIndex(256)<<input.ReadIndex(9)))
			}
		case 3:
			q.store.DeliverDatagram(1, 0, input.Data)
		default:
			report := fuzzinput.ReadValue[custody.Report](input)
			if number != 0 {
				report.Number = number
			}
			q.store.SaveReports([]custody.Report{report})
		}
	})
}

func sendFuzzCall[Request, Response any](method rpc.Method[Request, Response]) func(*rpc.Router, *fuzzinput.Reader) {
	return func(router *rpc.Router, input *fuzzinput.Reader) {
		options := rpc.Options{Body: make([]byte, input.ReadIndex(256)), Timeout: time.Second}
		method.Call(router, 1, fuzzinput.ReadValue[Request](input), options, func(Response, []byte, error) {})
	}
}

func FuzzCalls(f *testing.F) {
	senders := []func(*rpc.Router, *fuzzinput.Reader){
		sendFuzzCall(protocol.MethodOpen), sendFuzzCall(protocol.MethodAppend), sendFuzzCall(protocol.MethodWatch), sendFuzzCall(protocol.MethodGetStream), sendFuzzCall(protocol.MethodRead),
		sendFuzzCall(protocol.MethodSendDatagrams), sendFuzzCall(protocol.MethodClaimDevice), sendFuzzCall(protocol.MethodGetDevice), sendFuzzCall(protocol.MethodListDevices),
		sendFuzzCall(protocol.MethodListConnections), sendFuzzCall(protocol.MethodListStreams), sendFuzzCall(protocol.MethodListEvents), sendFuzzCall(protocol.MethodListQueues),
		sendFuzzCall(protocol.MethodWatchDataKey), sendFuzzCall(protocol.MethodPeekConnections), sendFuzzCall(protocol.MethodIsLinkConfirmed),
		sendFuzzCall(protocol.MethodReturnCredit),
		sendFuzzCall(protocol.MethodListSpools), sendFuzzCall(protocol.MethodListRecords), sendFuzzCall(protocol.MethodListRecentKeys), sendFuzzCall(protocol.MethodListArchivedKeys),
		sendFuzzCall(protocol.MethodListPasses), sendFuzzCall(protocol.MethodListUsage), sendFuzzCall(protocol.MethodListLatestEvents), sendFuzzCall(protocol.MethodListBacklog),
		func(router *rpc.Router, input *fuzzinput.Reader) {
			command := custody.Command{Operation: input.ReadOneOf(custody.OperationKinds[1:])}
			command.Stream = fleet.StreamID{Spacecraft: 1, Number: uint64(input.ReadIndex(6))}
			protocol.MethodCommand.Call(router, 1, command, rpc.Options{}, func(protocol.StreamReply, []byte, error) {})
		},
	}
	runFuzzSteps(f, func(fixture *streamLimitFixture, input *fuzzinput.Reader) {
		senders[input.ReadIndex(len(senders))](fixture.hosts["edge"].router, input)
	})
}
