package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestHistoryScansWaitOnlyForTheirOwnCustomer(t *testing.T) {
	g := startGroundLeader(t)
	var finishScan func()
	g.historyScans.AddScan(1, func(onIdle func()) { finishScan = onIdle })
	var answered []fleet.CustomerID
	for _, customer := range []fleet.CustomerID{1, 2} {
		protocol.MethodListStreams.Call(g.router, 1, shard.StreamFilter{Customer: customer}, rpc.Options{}, func([]custody.StreamInfo, []byte, error) { answered = append(answered, customer) })
		g.RunFor(time.Second)
	}
	finishScan()
	if g.RunFor(time.Second); !slices.Equal(answered, []fleet.CustomerID{2, 1}) {
		t.Errorf("the listings of customers %v were answered, expected 2 and then 1", answered)
	}
}

// viewCounter counts the reads of a history.Table.
type viewCounter struct {
	history.Table
	viewCount int
}

func (v *viewCounter) View(read func(history.Rows) error) error {
	v.viewCount++
	return v.Table.View(read)
}

func TestEventQueriesWaitForTheirTurnAndEndWithTheirCaller(t *testing.T) {
	g := archiveOneStream(t, "")
	table := &viewCounter{Table: g.replicas[1].indexer.Table}
	g.replicas[1].indexer.Table = table
	var finishScan func()
	g.historyScans.AddScan(1, func(onIdle func()) { finishScan = onIdle })
	cancelLatest := protocol.MethodListLatestEvents.Call(g.router, 1, shard.ReportFilter{Customer: 1, Limit: 9}, rpc.Options{}, func([]custody.Event, []byte, error) {})
	cancelPage := protocol.MethodListEvents.Call(g.router, 1, protocol.EventsRequest{Customer: 1, Limit: 9}, rpc.Options{}, func([]protocol.EventPage, []byte, error) {})
	g.RunFor(time.Second)
	cancelLatest()
	cancelPage()
	g.RunFor(time.Second)
	finishScan()
	if g.RunFor(time.Second); table.viewCount != 0 {
		t.Errorf("the cancelled queries read the table %d times, expected 0", table.viewCount)
	}
	if events := callLocalLeader(g, protocol.MethodListLatestEvents, shard.ReportFilter{Customer: 1, Limit: 9}); len(events) != 1 || table.viewCount == 0 {
		t.Errorf("a further query got %d events from %d reads, expected 1 from the table", len(events), table.viewCount)
	}
}
