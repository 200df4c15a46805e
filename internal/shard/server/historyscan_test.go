package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
