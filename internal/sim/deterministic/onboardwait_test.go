//go:build !race

package deterministic

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestStagedCommandDoesNotWaitForAPredecessorThatWasCancelledUnderAnotherLeader(t *testing.T) {
	t.Parallel()
	s := startCommandRun(*firstSeed, commandRunOptions{isLastPassUplinkOnly: true})
	s.advanceTo(earlierPassEnd + time.Second)
	cancelled, later := s.sendCommand(time.Hour, nil), s.sendCommand(time.Hour, nil)
	s.advanceTo(laterCommandTime)
	restore := s.cutBackhaul(s.stations[1])
	s.cancelTransfer(cancelled, s.gateways[0].process)
	s.advanceTo(laterCommandTime + time.Second)
	for _, gateway := range s.gateways {
		if gateway.process.shards.GetLeadingMachine(1) != nil {
			s.killNode(gateway, false)
			s.startNode(gateway)
		}
	}
	s.advanceTo(lastPassStart - 6*time.Second)
	restore()
	if s.requireArrivals(t, later); cancelled.acceptor != nil {
		t.Error("the cancelled command was connected")
	}
}

func TestDependentOnBoardIsDelayedWithItsDependency(t *testing.T) {
	t.Parallel()
	s := startSequenceRun(*firstSeed, "TT", sequenceBacklog{streamCount: 1, streamBytes: 500_000, priority: fleet.PriorityNormal}, time.Minute)
	dependent, records := s.sendCommand(time.Hour, s.workload.transfers[0]), &s.seed.Records
	s.advanceTo(getSequencePassStart(0) + 5*time.Second)
	s.startUpload(&transfer{request: shard.OpenRequest{
		DeviceAddress: netip.AddrPortFrom(records.Devices[0].Address, firstEphemeralPort+2), PayloadAddress: dependent.request.PayloadAddress,
		Lifetime: time.Hour, Priority: new(fleet.PriorityExpedited),
	}}, 800_000)
	s.advanceTo(getSequencePassStart(2))
	events := slices.DeleteFunc(requireValue(s.readEvents(1)), func(event custody.Event) bool { return event.Stream != dependent.id })
	if dependent.acceptedAt < getSequencePassStart(1) || len(events) != 2 || events[0].Kind != custody.EventDelayed || events[0].Time > startTime.Add(getSequencePassStart(1)) {
		t.Errorf("the dependent arrived at %s with the events %v, expected the second pass, delayed before it, and delivered", dependent.acceptedAt, events)
	}
}
