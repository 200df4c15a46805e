package deterministic

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// sendFromPayload returns after the stream is saved on board.
func (s *simulation) sendFromPayload(lifetime time.Duration) *transfer {
	records := &s.seed.Records
	addresses := flow{netip.AddrPortFrom(records.Devices[0].Address, defaultPort), netip.AddrPortFrom(records.Payloads[0].Address, uint16(firstEphemeralPort+len(s.workload.transfers)))}
	return s.saveTransfer(&transfer{isFromSpace: true, request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: lifetime}}, 100_000)
}

func TestRebootedSpacecraftUsesAReceiveOnlyPassForBytesWithADeadline(t *testing.T) {
	t.Parallel()
	const twoWayStart = lastPassEnd + 5*time.Second
	s := newSimulation(Options{Seed: *firstSeed})
	s.scenario = &scenario{segmentBytes: 1 << 20, stagingLead: linkdriver.DefaultStagingLead, faultDuration: 2 * twoWayStart, monitorInterval: time.Second}
	s.addExactPass(s.addContact(0, 0, 6*time.Second, 10*time.Second))
	receiveOnly := s.addContact(1, 0, lastPassStart, lastPassEnd)
	receiveOnly.Rates[0].UplinkBPS = 0
	s.addExactPass(receiveOnly)
	s.addExactPass(s.addContact(0, 0, twoWayStart, twoWayStart+10*time.Second))
	s.startSingleSpacecraft()
	s.advanceTo(firstCommandTime)
	lasting, expiring := s.sendFromPayload(fleet.DefaultStreamLifetime), s.sendFromPayload(shortLifetime)
	s.advanceTo(earlierPassStart)
	s.killNode(s.spacecraft[0], true)
	s.startNode(s.spacecraft[0])
	s.advanceTo(laterCommandTime)
	undated := s.sendFromPayload(fleet.DefaultStreamLifetime)
	if s.requireArrivals(t, lasting); undated.acceptor != nil || expiring.acceptor != nil && expiring.acceptor.receivedBytes > 0 {
		t.Errorf("the undated stream has the receiver %+v and the expired one %+v, expected no bytes", undated.acceptor, expiring.acceptor)
	}
	if s.advanceTo(twoWayStart + 5*time.Second); undated.acceptor == nil || !undated.acceptor.hasReceivedFIN || s.result.Violation != nil {
		t.Errorf("after a two-way pass, the undated stream has the receiver %+v and the violation is %v, expected a FIN and none", undated.acceptor, s.result.Violation)
	}
}
