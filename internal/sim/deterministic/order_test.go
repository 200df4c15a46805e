package deterministic

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

func TestOrderHoldsWithDependentsAndUnstagedStreams(t *testing.T) {
	counts := runSeeds(t, []uint64{FirstOrderSeed, FirstOrderSeed + 1, FirstOrderSeed + 2})
	for _, name := range []string{"dependent connected", "ordered pair"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

// The first station has a pass for the handshake, and the earlier pass. The second has the last pass.
const (
	firstCommandTime                 = 12 * time.Second
	earlierPassStart, earlierPassEnd = 20 * time.Second, 25 * time.Second
	laterCommandTime                 = 28 * time.Second
	lastPassStart, lastPassEnd       = 40 * time.Second, 55 * time.Second
	// shortLifetime ends before the last pass does, even for a command that is sent at laterCommandTime.
	shortLifetime = 15 * time.Second
)

type commandRunOptions struct {
	// earlierLoss is the share of frames that the earlier pass loses. It is uplink-only.
	earlierLoss float64
	// isLastPassUplinkOnly keeps the backhaul of the last pass, which otherwise has none.
	isLastPassUplinkOnly bool
}

// startCommandRun returns a simulation at firstCommandTime.
func startCommandRun(seed uint64, options commandRunOptions) *simulation {
	s := newSimulation(Options{Seed: seed})
	s.scenario = &scenario{segmentBytes: 1 << 20, stagingLead: linkdriver.DefaultStagingLead, faultDuration: lastPassEnd, monitorInterval: time.Second}
	s.addExactPass(s.addContact(0, 0, 6*time.Second, 10*time.Second))
	earlier := s.addContact(0, 0, earlierPassStart, earlierPassEnd)
	earlier.Rates[0].DownlinkBPS = 0
	s.addExactPass(earlier)
	s.truth.Conditions = []channel.Condition{{Window: buildWindow(earlier, earlier.Start, earlier.End), DelayMS: 5, Loss: options.earlierLoss}}
	last := s.addContact(1, 0, lastPassStart, lastPassEnd)
	if options.isLastPassUplinkOnly {
		last.Rates[0].DownlinkBPS = 0
	}
	s.addExactPass(last)
	s.startSingleSpacecraft()
	if !options.isLastPassUplinkOnly {
		s.scheduler.Schedule(lastPassStart-time.Second, func() { s.cutBackhaul(s.stations[1]) })
	}
	s.advanceTo(firstCommandTime)
	return s
}

// startSingleSpacecraft starts a cluster with two stations, one engineer and one payload.
func (s *simulation) startSingleSpacecraft() {
	s.prepareSeed(s.random, clusterSize{gatewayCount: 3, shardCount: 1, stationCount: 2, spacecraftCount: 1, customerCount: 1, engineerCount: 1, payloadsPerSpacecraft: 1})
	s.network = newNetwork(s)
	s.createNodes()
	s.scheduleWorkload()
	s.scheduleFaults()
	s.startNodes()
	s.runMonitor()
}

// cutBackhaul loses all messages between a station and the gateways, until restore is called.
func (s *simulation) cutBackhaul(station *node) (restore func()) {
	var added []*impairment
	for _, gateway := range s.gateways {
		added = append(added, &impairment{from: gateway, to: station, loss: 1}, &impairment{from: station, to: gateway, loss: 1})
	}
	s.network.impairments = append(s.network.impairments, added...)
	return func() {
		s.network.impairments = slices.DeleteFunc(s.network.impairments, func(other *impairment) bool { return slices.Contains(added, other) })
	}
}

func (s *simulation) advanceTo(instant time.Duration) {
	s.scheduler.RunFor(instant - s.scheduler.Now())
}

// sendCommand returns after the command is saved.
func (s *simulation) sendCommand(lifetime time.Duration, dependency *transfer) *transfer {
	records := &s.seed.Records
	addresses := flow{netip.AddrPortFrom(records.Devices[0].Address, uint16(firstEphemeralPort+len(s.workload.transfers))), netip.AddrPortFrom(records.Payloads[0].Address, defaultPort)}
	return s.saveTransfer(&transfer{dependency: dependency, request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: lifetime}}, 100)
}

// saveTransfer completes and starts a transfer of byteCount bytes without a reply.
func (s *simulation) saveTransfer(started *transfer, byteCount uint64) *transfer {
	started.request.Priority = new(fleet.PriorityNormal)
	s.startUpload(started, byteCount)
	s.scheduler.RunUntil(5*time.Second, func() bool { return started.opener.isFINAcked })
	return started
}

// startUpload is saveTransfer with the priority of started.request, and without the wait.
func (s *simulation) startUpload(started *transfer, byteCount uint64) {
	started.spacecraft, started.startedAt, started.acceptorBehavior = s.spacecraft[0], s.scheduler.Now(), behavior{awaitsFIN: true}
	started.opener = s.newSocket(started, behavior{sendLength: byteCount})
	s.workload.transfers, s.workload.transfersByFlow[flow{started.request.DeviceAddress, started.request.PayloadAddress}] = append(s.workload.transfers, started), started
	s.dialTransfer(started)
}

// requireArrivals checks that the commands arrive in order by the end of the last pass.
func (s *simulation) requireArrivals(t *testing.T, commands ...*transfer) {
	t.Helper()
	if s.advanceTo(lastPassEnd); s.result.Violation != nil {
		t.Error(s.result.Violation)
	}
	for index, command := range commands {
		if command.acceptor == nil || !command.acceptor.hasReceivedFIN {
			t.Errorf("command %d of %d has not arrived", index, len(commands))
		} else if index > 0 && command.acceptanceIndex < commands[index-1].acceptanceIndex {
			t.Errorf("command %d was connected before its predecessor", index)
		}
	}
}

func TestDependentsUseAPassThatCannotReportTheirDependency(t *testing.T) {
	t.Parallel()
	for _, isUplinkOnly := range []bool{false, true} {
		s := startCommandRun(*firstSeed, commandRunOptions{isLastPassUplinkOnly: isUplinkOnly})
		s.advanceTo(laterCommandTime)
		first := s.sendCommand(time.Hour, nil)
		second, third := s.sendCommand(time.Hour, first), s.sendCommand(time.Hour, first)
		s.requireArrivals(t, first, second, third, s.sendCommand(time.Hour, third))
	}
}

func TestDependentOfARefusedStreamIsOvertakenAndNeverConnected(t *testing.T) {
	t.Parallel()
	s := startCommandRun(*firstSeed, commandRunOptions{})
	s.advanceTo(laterCommandTime)
	refused := s.sendCommand(time.Hour, nil)
	refused.acceptorBehavior.abortStop = custody.StopReset
	dependent := s.sendCommand(time.Hour, refused)
	if s.requireArrivals(t, s.sendCommand(time.Hour, nil)); dependent.acceptor != nil {
		t.Error("the dependent was connected")
	}
}

func TestExpiredPredecessorsDoNotBlockAPassWithoutABackhaul(t *testing.T) {
	t.Parallel()
	const earlierDeadline = lastPassStart + 10*time.Second
	for _, loss := range []float64{0, 1} {
		s := startCommandRun(*firstSeed, commandRunOptions{earlierLoss: loss})
		lasting := s.sendCommand(time.Hour, nil)
		s.sendCommand(earlierDeadline-firstCommandTime, nil) // It is staged only for the earlier pass.
		s.advanceTo(laterCommandTime)
		s.sendCommand(shortLifetime, nil)
		last := s.sendCommand(time.Hour, nil)
		if s.requireArrivals(t, lasting, last); loss == 0 && last.acceptedAt > earlierDeadline {
			t.Errorf("the last command waited until %s, for the deadline of a delivered one", last.acceptedAt)
		}
	}
}

func TestCommandsArriveWithoutABackhaulAfterALossyUplinkOnlyPass(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := startCommandRun(*firstSeed+seed, commandRunOptions{earlierLoss: []float64{0.6, 0.9}[seed%2]})
		var lasting []*transfer
		for index := range 18 {
			if s.advanceTo(earlierPassEnd - time.Duration(18-index)*250*time.Millisecond); index%3 == 0 {
				s.sendCommand(2*shortLifetime-time.Duration(index)*500*time.Millisecond, nil)
			} else {
				lasting = append(lasting, s.sendCommand(time.Hour, nil))
			}
		}
		s.requireArrivals(t, lasting...)
	}
}
