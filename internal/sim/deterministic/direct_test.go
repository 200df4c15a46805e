package deterministic

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	downloadBytesPerSecond = 2_000_000
	downloadFaultTime      = 14 * time.Second
	downloadEndTime        = 30 * time.Second
)

// downloadRun has three customers, who download through the three gateways that do not lead the shard. The fault hits the first.
type downloadRun struct {
	*simulation
	leader  *node
	readers []*node
	clients []*socket
}

func startDownloadRun(seed uint64, hasHandover bool) *downloadRun {
	return startSizedDownloadRun(seed, hasHandover, 24<<20, downloadBytesPerSecond)
}

func startSizedDownloadRun(seed uint64, hasHandover bool, byteCount, bytesPerSecond uint64) *downloadRun {
	r := &downloadRun{simulation: newSimulation(Options{Seed: seed})}
	r.scenario = &scenario{segmentBytes: 1 << 20, faultDuration: downloadEndTime, monitorInterval: time.Second}
	passes := [][2]time.Duration{{8 * time.Second, time.Minute}}
	if hasHandover {
		passes = [][2]time.Duration{{8 * time.Second, downloadFaultTime + 2*time.Second}, {downloadFaultTime - time.Second, time.Minute}}
	}
	for station, pass := range passes {
		contact := r.addContact(station, 0, pass[0], pass[1])
		contact.Rates[0].DownlinkBPS = 8 * bytesPerSecond
		r.addExactPass(contact)
	}
	r.prepareSeed(r.random, clusterSize{gatewayCount: 4, shardCount: 1, stationCount: 2, spacecraftCount: 1, customerCount: 3, engineerCount: 3, payloadsPerSpacecraft: 3})
	r.network = newNetwork(r.simulation)
	r.createNodes()
	r.scheduleWorkload()
	r.scheduleFaults()
	r.startNodes()
	r.scheduler.RunFor(6 * time.Second)
	for _, gateway := range r.gateways {
		if gateway.process.shards.GetLeadingMachine(1) != nil {
			r.leader = gateway
		} else {
			r.startDownload(gateway, byteCount)
		}
	}
	return r
}

func (r *downloadRun) startDownload(gateway *node, byteCount uint64) {
	records, client := &r.seed.Records, r.devices[len(r.readers)]
	device := records.Devices[len(r.readers)]
	payload := records.Payloads[slices.IndexFunc(records.Payloads, func(payload fleet.Payload) bool { return int(payload.Customer) == int(device.ID) })]
	addresses := flow{netip.AddrPortFrom(device.Address, firstEphemeralPort), netip.AddrPortFrom(payload.Address, defaultPort)}
	started := &transfer{
		spacecraft: r.spacecraft[0], acceptorBehavior: behavior{contentOffset: uint64(device.ID), sendLength: byteCount},
		request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: fleet.DefaultStreamLifetime},
	}
	started.opener = r.newSocket(started, behavior{sendLength: 1})
	r.workload.transfers, r.workload.transfersByFlow[addresses] = append(r.workload.transfers, started), started
	r.readers, r.clients = append(r.readers, gateway), append(r.clients, started.opener)
	r.moveDevice(client, gateway)
	r.dialTransfer(started)
}

func (r *downloadRun) moveFirstClient() {
	r.scheduler.Schedule(time.Second, func() { r.moveDevice(r.devices[0], r.readers[1]) })
}

func (r *downloadRun) dropMessages(first, second *node) {
	r.network.impairments = []*impairment{{from: first, to: second, loss: 1}, {from: second, to: first, loss: 1}}
}

func (r *downloadRun) limitPathRate(gateway *node, bytesPerSecond float64) {
	r.network.GetConditions = func(from, to transport.Peer) (conditions transport.Conditions) {
		if from == r.stations[0].Peer && to == gateway.Peer {
			conditions.RateBytesPerSecond = bytesPerSecond
		}
		return conditions
	}
}

func (r *downloadRun) limitBackhaulRate(bytesPerSecond float64) {
	r.network.GetConditions = func(from, _ transport.Peer) (conditions transport.Conditions) {
		if from.Role == fleet.RoleStation {
			conditions.RateBytesPerSecond = bytesPerSecond
		}
		return conditions
	}
}

func (r *downloadRun) countReceivedBytes() uint64 {
	return r.clients[0].receivedBytes + r.clients[1].receivedBytes + r.clients[2].receivedBytes
}

// measureFault returns the airtime from the fault on that delivered nothing (framing takes 200 ms), and each client's longest wait.
func (r *downloadRun) measureFault(inject func(*downloadRun)) (lostTime time.Duration, stalls [3]time.Duration) {
	const step = 10 * time.Millisecond
	r.scheduler.RunFor(downloadFaultTime - r.scheduler.Now())
	inject(r)
	lostTime = downloadEndTime - downloadFaultTime
	for waits := [3]time.Duration{}; r.scheduler.Now() < downloadEndTime; {
		before := [...]uint64{r.clients[0].receivedBytes, r.clients[1].receivedBytes, r.clients[2].receivedBytes}
		r.scheduler.RunFor(step)
		for index, client := range r.clients {
			if waits[index] += step; client.receivedBytes > before[index] {
				waits[index] = 0
			}
			lostTime -= time.Duration(client.receivedBytes-before[index]) * time.Second / downloadBytesPerSecond
			stalls[index] = max(stalls[index], waits[index])
		}
	}
	return lostTime, stalls
}

func TestSlowBackhaulIsNotSplitBetweenGateways(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*downloadRun){
		"idle gateways":              func(*downloadRun) {},
		"saturated leader":           func(r *downloadRun) { r.saturateGateway(r.leader) },
		"saturated client's gateway": func(r *downloadRun) { r.saturateGateway(r.readers[0]) },
	} {
		r := startDownloadRun(*firstSeed, false)
		prepare(r)
		r.limitBackhaulRate(downloadBytesPerSecond / 2)
		r.scheduler.RunFor(downloadFaultTime - r.scheduler.Now())
		if directBytes := r.readers[0].process.shards.Counters.DirectBytes.Load(); directBytes > 0 || r.clients[0].receivedBytes == 0 {
			t.Errorf("%s: %d of %d bytes were direct, expected 0 of some", name, directBytes, r.clients[0].receivedBytes)
		}
	}
}

// The clients' gateways subscribe at the second station before its radio has a rate.
func TestSlowBackhaulIsNotSplitAfterAHandover(t *testing.T) {
	t.Parallel()
	r := startDownloadRun(*firstSeed, true)
	r.limitBackhaulRate(downloadBytesPerSecond / 2)
	for _, gateway := range r.readers {
		r.saturateGateway(gateway)
	}
	r.scheduler.RunFor(downloadFaultTime + 6*time.Second - r.scheduler.Now())
	if directBytes, _ := r.countDownlinkPaths(); directBytes > 0 || r.countReceivedBytes() == 0 {
		t.Errorf("%d of %d bytes were direct, expected 0 of some", directBytes, r.countReceivedBytes())
	}
}

// saturateGateway has a gateway report that it uses all of its processors.
func (r *downloadRun) saturateGateway(gateway *node) { gateway.readProcessorTime = r.scheduler.Now }

func (r *downloadRun) countDownlinkPaths() (directBytes, storedBytes int) {
	for _, gateway := range r.gateways {
		r.countDownlinkBytes(gateway.process)
	}
	return r.result.Counts["downlink bytes direct"], r.result.Counts["downlink bytes stored"]
}

func TestSaturatedGatewaySlowsItsDownloadsInsteadOfStoringThem(t *testing.T) {
	t.Parallel()
	const readBytesPerSecond = downloadBytesPerSecond / 5
	r := startDownloadRun(*firstSeed, false)
	r.measureFault(func(r *downloadRun) {
		r.saturateGateway(r.readers[0])
		r.clients[0].readBytesPerSecond = readBytesPerSecond
	})
	receivedBytes := r.clients[0].receivedBytes
	r.scheduler.RunFor(20 * time.Second)
	receivedBytes = r.clients[0].receivedBytes - receivedBytes
	if _, storedBytes := r.countDownlinkPaths(); storedBytes > 1e6 || receivedBytes < 18*readBytesPerSecond || r.result.Violation != nil {
		t.Errorf("%d bytes were stored, and the client got %d in 20 s (violation: %v); expected under 1,000,000, and %d a second", storedBytes, receivedBytes, r.result.Violation, readBytesPerSecond)
	}
}

func TestSlowClientOfASaturatedGatewayDelaysOthersOnlyBriefly(t *testing.T) {
	t.Parallel()
	r := startDownloadRun(*firstSeed, false)
	lostTime, _ := r.measureFault(func(r *downloadRun) {
		r.saturateGateway(r.readers[0])
		r.clients[0].readBytesPerSecond = 20_000
	})
	r.scheduler.RunFor(10 * time.Second)
	receivedBytes := r.clients[1].receivedBytes
	r.scheduler.RunFor(5 * time.Second)
	if receivedBytes = r.clients[1].receivedBytes - receivedBytes; receivedBytes < 4*downloadBytesPerSecond/3 || r.result.Violation != nil {
		t.Errorf("after %v of lost airtime, another client got %d bytes in 5 s (violation: %v), expected a third of the radio's rate", lostTime, receivedBytes, r.result.Violation)
	}
}

func TestSlowPathToASaturatedGatewayIsNotAvoided(t *testing.T) {
	t.Parallel()
	r := startDownloadRun(*firstSeed, false)
	r.measureFault(func(r *downloadRun) {
		r.saturateGateway(r.readers[0])
		r.limitPathRate(r.readers[0], downloadBytesPerSecond/10)
	})
	r.requireDirectShare(t, 0.9)
}

// A busy host can lower a path's rate for a few seconds, and the leader's path costs more.
func TestSlightlySlowPathIsTriedAgainSoon(t *testing.T) {
	t.Parallel()
	r := startSizedDownloadRun(*firstSeed, false, 64<<20, downloadBytesPerSecond)
	for _, other := range r.clients[1:] {
		other.transfer.acceptorBehavior.sendLength = 1
	}
	r.scheduler.RunFor(10*time.Second - r.scheduler.Now())
	r.limitPathRate(r.readers[0], downloadBytesPerSecond*0.7)
	r.scheduler.RunFor(6 * time.Second)
	r.limitPathRate(r.readers[0], 0)
	counter := &r.readers[0].process.shards.Counters.DirectBytes
	measureDirectBytes := func(duration time.Duration) uint64 {
		before := counter.Load()
		r.scheduler.RunFor(duration)
		return counter.Load() - before
	}
	if earlyBytes, laterBytes := measureDirectBytes(2*time.Second), measureDirectBytes(14*time.Second); earlyBytes > 0 || laterBytes < 5*downloadBytesPerSecond {
		t.Errorf("%d bytes were direct in the first 2 s, and %d in the next 14 s; expected none, and those of 5 s", earlyBytes, laterBytes)
	}
}

func TestBurstAtTheStationKeepsDownloadsDirect(t *testing.T) {
	t.Parallel()
	r := startDownloadRun(*firstSeed, false)
	r.measureFault(func(r *downloadRun) {
		station := r.stations[0].process.loop
		station.Pause()
		r.scheduler.Schedule(time.Second, station.Resume)
	})
	r.requireDirectShare(t, 0.9)
}

// The gateway has fetched the end of a reply, and the killed leader had buffered its middle. No further segment follows.
func TestNewLeaderFetchesTheBytesBelowADirectBuffer(t *testing.T) {
	t.Parallel()
	const byteCount, bytesPerSecond = 8_000_000, 40_000_000
	r := startSizedDownloadRun(*firstSeed, false, byteCount, bytesPerSecond)
	for _, client := range r.clients {
		client.readBytesPerSecond, client.transfer.acceptorBehavior.omitsFIN = 200_000, true
	}
	r.scheduler.RunFor(9*time.Second - r.scheduler.Now())
	r.killNode(r.leader, false)
	for index, gateway := range r.readers {
		r.network.impairments = append(r.network.impairments, &impairment{from: r.stations[0], to: gateway, loss: 1})
		r.clients[index].readBytesPerSecond = 0
	}
	r.scheduler.RunFor(6 * time.Second)
	r.network.impairments = nil
	r.limitBackhaulRate(bytesPerSecond / 10)
	if r.scheduler.RunFor(30 * time.Second); r.countReceivedBytes() != 3*byteCount || r.result.Violation != nil {
		t.Errorf("the clients have %d bytes (violation: %v), expected %d", r.countReceivedBytes(), r.result.Violation, 3*byteCount)
	}
}

func (r *downloadRun) requireDirectShare(t *testing.T, minShare float64) {
	t.Helper()
	directBytes, _ := r.countDownlinkPaths()
	if receivedBytes := r.countReceivedBytes(); float64(directBytes) < minShare*float64(receivedBytes) || r.result.Violation != nil {
		t.Errorf("%d of %d bytes were direct (violation: %v), expected a share of %.2f", directBytes, receivedBytes, r.result.Violation, minShare)
	}
}

func TestDirectDownlinkUnderFaults(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		inject                                func(*downloadRun)
		maxLostTime, maxStall, maxOthersStall time.Duration
		minDirectShare                        float64
	}{
		"no fault":               {func(*downloadRun) {}, 300 * ms, 200 * ms, 200 * ms, 0.95},
		"handover":               {func(*downloadRun) {}, 400 * ms, 800 * ms, 800 * ms, 0.9},
		"client changes gateway": {(*downloadRun).moveFirstClient, 400 * ms, 400 * ms, 200 * ms, 0.9},
		"client stops reading":   {func(r *downloadRun) { r.clients[0].readAt = downloadFaultTime + 5*time.Second }, 400 * ms, 5300 * ms, 200 * ms, 0.8},
		"leader is killed":       {func(r *downloadRun) { r.killNode(r.leader, false) }, 1400 * ms, 1200 * ms, 1200 * ms, 0.9},
		"gateway is killed": {func(r *downloadRun) {
			r.killNode(r.readers[0], false)
			r.moveFirstClient()
		}, 500 * ms, 1400 * ms, 200 * ms, 0.9},
		"gateway is paused": {func(r *downloadRun) {
			r.readers[0].process.loop.Pause()
			r.moveFirstClient()
		}, 700 * ms, 1600 * ms, 200 * ms, 0.9},
		"gateway is cut off from the station": {func(r *downloadRun) { r.dropMessages(r.readers[0], r.stations[0]) }, 700 * ms, 1600 * ms, 200 * ms, 0.7},
		"gateway is cut off from the leader": {func(r *downloadRun) {
			r.dropMessages(r.readers[0], r.leader)
			r.moveFirstClient()
		}, 1600 * ms, 1600 * ms, 200 * ms, 0.75},
		"gateway does not hear the station": {func(r *downloadRun) {
			r.network.impairments = []*impairment{{from: r.stations[0], to: r.readers[0], loss: 1}}
		}, 1100 * ms, 2500 * ms, 200 * ms, 0.7},
		"path to the gateway is slow": {func(r *downloadRun) { r.limitPathRate(r.readers[0], downloadBytesPerSecond/10) }, 600 * ms, 500 * ms, 500 * ms, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startDownloadRun(*firstSeed, name == "handover")
			lostTime, stalls := r.measureFault(test.inject)
			directBytes, _ := r.countDownlinkPaths()
			directShare := float64(directBytes) / float64(r.countReceivedBytes())
			t.Logf("%s: lost airtime %v, stalls %v, direct share %.2f", name, lostTime.Round(ms), stalls, directShare)
			if r.result.Violation != nil {
				t.Error(r.result.Violation)
			}
			if lostTime > test.maxLostTime || stalls[0] > test.maxStall || max(stalls[1], stalls[2]) > test.maxOthersStall || directShare < test.minDirectShare {
				t.Errorf("expected the limits %+v", test)
			}
		})
	}
}

// Each stored byte crosses the network between gateways three times, and a gateway without a replica waits a round trip for each read.
func TestDownloadLeavesTheStoredPath(t *testing.T) {
	const bytesPerSecond, measuredSeconds = 6_000_000, 8
	for name, test := range map[string]struct{ gatewayDelay, stallTime, recoveryTime time.Duration }{
		"after a stall of its client": {15 * time.Millisecond, 4 * time.Second, 4 * time.Second},
		"between slow gateways":       {250 * time.Millisecond, 0, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSizedDownloadRun(*firstSeed, false, 120<<20, bytesPerSecond)
			r.scheduler.RunFor(time.Second)
			index := slices.IndexFunc(r.readers, func(gateway *node) bool { return gateway.process.shards.CountStreams() == 0 })
			for _, other := range slices.Delete(slices.Clone(r.clients), index, index+1) {
				other.transfer.acceptorBehavior.sendLength = 1
			}
			r.network.GetConditions = func(from, to transport.Peer) (conditions transport.Conditions) {
				if from.Role == fleet.RoleGateway && to.Role == fleet.RoleGateway {
					conditions.Delay = test.gatewayDelay
				}
				return conditions
			}
			r.scheduler.RunFor(11*time.Second - r.scheduler.Now())
			r.clients[index].readAt = r.scheduler.Now() + test.stallTime
			r.scheduler.RunFor(test.stallTime + test.recoveryTime)
			// The counter follows the commits of ACKs, which can be a second apart.
			counter := &r.readers[index].process.shards.Counters.DirectBytes
			directBytes := counter.Load()
			r.scheduler.RunFor(measuredSeconds * time.Second)
			if directBytes = counter.Load() - directBytes; directBytes < measuredSeconds*bytesPerSecond*8/10 || r.result.Violation != nil {
				t.Errorf("%d bytes were direct in %d s (violation: %v), expected %d a second", directBytes, measuredSeconds, r.result.Violation, bytesPerSecond)
			}
		})
	}
}
