//go:build !race

package deterministic

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// This file shows open bugs of passes without reports.

const slowWriterBytes = 2000

// startSlowWriter has writer send 100 bytes a second.
func (s *simulation) startSlowWriter(writer *transfer) *transfer {
	writer.spacecraft, writer.startedAt, writer.acceptorBehavior, writer.request.Priority = s.spacecraft[0], s.scheduler.Now(), behavior{awaitsFIN: true}, new(fleet.PriorityNormal)
	writer.opener = s.newSocket(writer, behavior{sendLength: slowWriterBytes, sendBytesPerSecond: 100})
	s.workload.transfers, s.workload.transfersByFlow[flow{writer.request.DeviceAddress, writer.request.PayloadAddress}] = append(s.workload.transfers, writer), writer
	s.dialTransfer(writer)
	return writer
}

// runSlowWriter writes 100 bytes a second for 20 s of an idle uplink-only pass, and returns an error unless all arrive in that pass.
func runSlowWriter(lifetime time.Duration) error {
	s := startSequenceRun(*firstSeed, "U", sequenceBacklog{}, linkdriver.DefaultStagingLead)
	s.advanceTo(getSequencePassStart(0) + time.Second)
	records := &s.seed.Records
	addresses := flow{netip.AddrPortFrom(records.Devices[0].Address, firstEphemeralPort), netip.AddrPortFrom(records.Payloads[0].Address, defaultPort)}
	writer := s.startSlowWriter(&transfer{request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: lifetime}})
	if s.advanceTo(getSequencePassStart(0) + sequencePassTime); !writer.hasArrived() {
		return fmt.Errorf("with a lifetime of %s, the pass did not deliver all %d bytes", lifetime, slowWriterBytes)
	}
	if s.result.Violation != nil {
		return s.result.Violation
	}
	return nil
}

func TestUplinkOnlyPassCarriesAConnectionForLongerThanItsLifetime(t *testing.T) {
	t.Parallel()
	if err := runSlowWriter(8 * time.Second); err != nil {
		t.Error(err)
	}
}

// runSlowPayload writes for longer than its lifetime in a receive-only pass, and returns an error unless all bytes arrive in that pass.
func runSlowPayload(t *testing.T, hasEarlierSupervisor bool) (err error) {
	const passStart, passEnd = 30 * time.Second, 60 * time.Second
	s := newSimulation(Options{Seed: *firstSeed})
	s.scenario = &scenario{segmentBytes: 1 << 20, stagingLead: linkdriver.DefaultStagingLead, faultDuration: 2 * passEnd, monitorInterval: time.Second, hasEarlierSupervisor: hasEarlierSupervisor}
	s.addExactPass(s.addContact(0, 0, 6*time.Second, 10*time.Second))
	receiveOnly := s.addContact(1, 0, passStart, passEnd)
	receiveOnly.Rates[0].UplinkBPS = 0
	s.addExactPass(receiveOnly)
	s.addExactPass(s.addContact(0, 0, passEnd+5*time.Second, time.Hour))
	s.startSingleSpacecraft()
	s.advanceTo(passStart + time.Second)
	records := &s.seed.Records
	addresses := flow{netip.AddrPortFrom(records.Devices[0].Address, defaultPort), netip.AddrPortFrom(records.Payloads[0].Address, firstEphemeralPort)}
	writer := s.startSlowWriter(&transfer{isFromSpace: true, request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: 8 * time.Second}})
	if s.advanceTo(passEnd); !writer.hasArrived() {
		err = fmt.Errorf("the receiver is %+v at the end of the pass, expected all bytes and a FIN", writer.acceptor)
	}
	if s.advanceTo(passEnd + 15*time.Second); s.result.Violation != nil {
		t.Error(s.result.Violation)
	}
	return err
}

func TestReceiveOnlyPassCarriesAConnectionForLongerThanItsLifetime(t *testing.T) {
	t.Parallel()
	if err := runSlowPayload(t, false); err != nil {
		t.Error(err)
	}
}

// The later bytes need custody.ExtendRelease, which that supervisor could not read as a fallback.
func TestSupervisorOfRelease04KeepsBytesBehindAConditionalCut(t *testing.T) {
	t.Parallel()
	skiptest.ExpectFailure(t, "core2-1", func() error { return runSlowPayload(t, true) })
}

// runLateDependent sends a command in an uplink-only pass, and another that depends on it 10 s later. It returns an error unless that arrives in the pass.
func runLateDependent(dependencyLifetime time.Duration) error {
	s := startSequenceRun(*firstSeed, "U", sequenceBacklog{}, linkdriver.DefaultStagingLead)
	s.advanceTo(getSequencePassStart(0) + time.Second)
	dependency := s.sendCommand(dependencyLifetime, nil)
	s.scheduler.RunFor(10 * time.Second)
	dependent := s.sendCommand(time.Hour, dependency)
	if s.advanceTo(getSequencePassStart(0) + sequencePassTime); !dependent.hasArrived() {
		return fmt.Errorf("the dependent of a command with a lifetime of %s has not arrived", dependencyLifetime)
	}
	if s.advanceTo(getSequencePassStart(1) + 10*time.Second); s.result.Violation != nil {
		return s.result.Violation
	}
	return nil
}

func TestDependentFollowsACommandThatIsUnconfirmedAtItsDeadline(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []time.Duration{time.Hour, 8 * time.Second} {
		if err := runLateDependent(lifetime); err != nil {
			t.Error(err)
		}
	}
}

func TestSecondUplinkOnlyPassOfOneOutageContinuesTheFirst(t *testing.T) {
	t.Parallel()
	s := startSequenceRun(*firstSeed, "uu", sequenceBacklogs[2], linkdriver.DefaultStagingLead)
	s.advanceTo(getSequencePassStart(0) - 2*time.Second)
	for _, station := range s.stations {
		s.cutBackhaul(station)
	}
	s.advanceTo(getSequencePassStart(1))
	firstBytes := s.countBytesOnBoard()
	if firstBytes == 0 {
		t.Fatal("the first pass delivered 0 bytes")
	}
	s.advanceTo(getSequencePassStart(1) + sequencePassTime + time.Second)
	skiptest.ExpectFailure(t, "links-3", func() error {
		if secondBytes := s.countBytesOnBoard() - firstBytes; secondBytes < firstBytes/2 {
			return fmt.Errorf("two equal passes delivered %d and %d bytes", firstBytes, secondBytes)
		}
		return nil
	})
}

// runDeadStation kills the first pass's station after the staging, and returns an error unless the second pass completes the oldest file.
func runDeadStation(sequence string) error {
	s := startSequenceRun(*firstSeed, sequence, sequenceBacklogs[2], linkdriver.DefaultStagingLead)
	s.advanceTo(getSequencePassStart(0) - 2*time.Second)
	s.killNode(s.stations[0], true)
	if s.advanceTo(getSequencePassStart(1) + sequencePassTime + time.Second); !s.workload.transfers[0].hasArrived() {
		return fmt.Errorf("in the sequence %s, a pass with volume for two files did not complete the oldest", sequence)
	}
	return nil
}

func TestUplinkOnlyPassDeliversTheOldestBytesAfterThePassOfADeadStation(t *testing.T) {
	t.Parallel()
	if err := runDeadStation("TU"); err != nil {
		t.Error(err)
	}
	skiptest.ExpectFailure(t, "links-7", func() error { return runDeadStation("UU") })
}

func TestUplinkOnlyPassContinuesAfterAStationThatStaysCutOff(t *testing.T) {
	t.Parallel()
	s := startSequenceRun(*firstSeed, "tU", sequenceBacklogs[2], linkdriver.DefaultStagingLead)
	s.advanceTo(getSequencePassStart(0) - 2*time.Second)
	s.cutBackhaul(s.stations[0])
	s.advanceTo(getSequencePassStart(1))
	earlierBytes := s.countBytesOnBoard()
	s.advanceTo(getSequencePassStart(1) + sequencePassTime + time.Second)
	skiptest.ExpectFailure(t, "links-3", func() error {
		if share := float64(s.countBytesOnBoard()-earlierBytes) / (sequenceUplinkBPS / 8 * sequencePassTime.Seconds()); share < 0.68 {
			return fmt.Errorf("the second pass delivered %.3f of its rate, expected at least 0.68", share)
		}
		return nil
	})
}
