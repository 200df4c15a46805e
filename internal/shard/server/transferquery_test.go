package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	files "github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestQueryIsAnsweredOnceItsPartsAreRenewed(t *testing.T) {
	f := startExport(t, fleet.PriorityExpedited)
	f.receiveChunk(1)
	var queries []shard.TransferQuery
	f.leader.host.SetTransferQueryHandler(func(query shard.TransferQuery) { queries = append(queries, query) })
	getStream := func(number uint64) *custody.Stream {
		f.RunFor(5 * time.Second)
		return f.hosts["follower"].replicas[1].machine.GetStream(f.leader.BuildID(number))
	}
	firstDeadline := getStream(1).In.GetDeadline()
	query, states := files.EncodeTransferMessage(make([]files.Transfer, 1)), []files.TransferState{{IsSaved: true}}
	spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, fleet.InboxReportPort.Encode()), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: fleet.PriorityExpedited}
	f.leader.store.SaveReports([]custody.Report{{Number: 3, Spec: spec, Saved: uint64(len(query))}})
	for offset := range query {
		if getStream(3); len(queries) > 0 {
			t.Fatalf("%d bytes of a query were handled", offset)
		}
		f.leader.receiver.SaveData(3, uint64(offset), query[offset:offset+1])
	}
	getStream(3)
	queries[0].Finish(states, []uint64{1, 5})
	if getStream(3).Out.Saved > 0 || len(queries) != 2 {
		t.Fatalf("the query was handled %d times, expected no answer and a repeat, because stream 5 does not exist", len(queries))
	}
	queries[1].Finish(states, []uint64{1})
	if stream := getStream(3); stream.Out.Saved != uint64(len(files.EncodeTransferMessage(states))) || len(queries) != 2 || getStream(1).In.GetDeadline() <= firstDeadline {
		t.Fatalf("the answer is %+v after %d calls, expected one with a later deadline for stream 1", stream.Out, len(queries))
	}
	f.leader.store.SaveReports([]custody.Report{{Number: 3, Saved: uint64(len(query)), End: custody.EndFIN}})
	if stream := getStream(3); stream.State != custody.StateDelivered || stream.Out.End != custody.EndFIN {
		t.Errorf("after its FIN, the query is %s with %+v, expected it to be delivered and closed", stream.State, stream.Out)
	}
}

func TestQueryThatHasEndedIsAnsweredBeforeTheFIN(t *testing.T) {
	states := []files.TransferState{{MissingIndexes: make([]int, 1000)}}
	query := files.EncodeTransferMessage(make([]files.Transfer, 1))
	answerBytes := len(files.EncodeTransferMessage(files.LimitMissingIndexes(states)))
	for content, expectedBytes := range map[string]int{string(query): answerBytes, string(query[:5]): 0, "a report": 0} {
		f := startExport(t, fleet.PriorityExpedited)
		f.leader.host.SetTransferQueryHandler(func(query shard.TransferQuery) { query.Finish(states, nil) })
		spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, fleet.InboxReportPort.Encode()), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: fleet.PriorityExpedited}
		f.leader.store.SaveReports([]custody.Report{{Number: 3, Spec: spec, Saved: uint64(len(content)), End: custody.EndFIN}})
		f.leader.receiver.SaveData(3, 0, []byte(content))
		f.RunFor(5 * time.Second)
		stream := f.hosts["follower"].replicas[1].machine.GetStream(f.leader.BuildID(3))
		if stream.State != custody.StateDelivered || stream.Out.End != custody.EndFIN || stream.Out.Saved != uint64(expectedBytes) {
			t.Errorf("the stream with %q is %s with %+v, expected %d bytes and a FIN", content, stream.State, stream.Out, expectedBytes)
		}
	}
}
