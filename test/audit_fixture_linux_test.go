package test

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	auditBurstSpacecraft      = "sat-001"
	auditSmallQueueSpacecraft = "sat-002"
	// auditDiskLossSpacecraft is the only spacecraft that is wiped and rolled back, so the others may lose nothing.
	auditDiskLossSpacecraft = "sat-003"

	auditPort              = 5000
	auditShortLifetimePort = 5001
	auditShortLifetime     = 15 * time.Second
)

// auditHost is a laptop or a payload with the kernel's IP stack.
type auditHost struct {
	namespace
	Customer, Spacecraft string
	Address              netip.Addr
	client               *client.Client // Nil for a payload.
	dialCount            atomic.Uint32
}

type auditFixture struct {
	*fixture
	directory        string
	description      *cluster.Fleet
	laptopByCustomer map[string]*auditHost
	payloads         []*auditHost
	record           auditRecord
}

// buildAuditFleet plans passes of 24 s with a handover every 36 s, and then one long pass. A sixth of the passes fail, and a sixth end early.
func buildAuditFleet() *cluster.Fleet {
	const periodSeconds, drainSeconds, burstStreamsPerSecond = 36, 1800, 500
	result, random, end := cluster.BuildSmallFleet(), createAuditRandom(0), auditDuration.Seconds()
	result.Name, result.IsPeriodic, result.Duration, result.Contacts = "audit", false, end+drainSeconds, nil
	for index := range result.Customers {
		result.Customers[index].PortRules = []fleet.PortRule{{Port: auditShortLifetimePort, Lifetime: auditShortLifetime}}
	}
	for index := range result.Spacecraft {
		spacecraft := &result.Spacecraft[index]
		if spacecraft.Name == auditSmallQueueSpacecraft {
			spacecraft.QueueLimitBytes = 2 << 20
		}
		addContact := func(stationOffset int, start, end, carrierEnd float64) {
			station := result.Stations[(index+stationOffset)%len(result.Stations)]
			result.Contacts = append(result.Contacts, workload.Contact{Station: station, Spacecraft: spacecraft.Name, Start: start, End: end, UplinkBPS: 2e6, DownlinkBPS: 50e6})
			if carrierEnd > start {
				result.Radio = append(result.Radio, workload.Radio{Station: station, Spacecraft: spacecraft.Name, Start: start, End: min(end, carrierEnd), DelayMS: 10, Loss: 0.03 * random.Float64(), BurstFrames: 3})
			}
			if carrierEnd < end {
				result.Radio = append(result.Radio, workload.Radio{Station: station, Spacecraft: spacecraft.Name, Start: max(start, carrierEnd), End: end, Loss: 1, BurstFrames: 1})
			}
		}
		addContact(2, 0, 4, 4) // Nothing is staged before a first handshake.
		for start := float64(10 + 4*index); start < end; start += periodSeconds {
			carrierEnd := start + selectRandomElement(random, []float64{0, 24 * random.Float64(), 24, 24, 24, 24})
			if spacecraft.Name == auditBurstSpacecraft && start < float64(*auditBurstCount)/burstStreamsPerSecond {
				carrierEnd = start // The whole burst is queued.
			}
			addContact(0, start, min(end, start+14), carrierEnd)
			if start+10 < end {
				addContact(1, start+10, min(end, start+24), carrierEnd)
			}
		}
		addContact(2, end+2, result.Duration, result.Duration)
	}
	return result
}

// buildAuditPaths gives the stations a terrestrial, a lossy and a geostationary backhaul.
func buildAuditPaths(description *cluster.Fleet) workload.Network {
	end := description.Duration
	return workload.Network{
		{A: workload.Gateways, B: workload.Gateways, End: end, DelayMS: 5, Loss: 0.0005},
		{A: workload.Engineers, B: workload.Gateways, End: end, DelayMS: 30, Loss: 0.005, RateBPS: 100e6},
		{A: "gs-01", B: workload.Gateways, End: end, DelayMS: 30, Loss: 0.001, RateBPS: 100e6},
		{A: "gs-02", B: workload.Gateways, End: end, DelayMS: 300, Loss: 0.005, RateBPS: 20e6},
		{A: "gs-03", B: workload.Gateways, End: end, DelayMS: 75, Loss: 0.01, RateBPS: 50e6, BurstPackets: 3},
	}
}

// buildAuditPathsWithOutages also cuts off stations and gateways.
func buildAuditPathsWithOutages(description *cluster.Fleet) workload.Network {
	random, paths := createAuditRandom(1), buildAuditPaths(description)
	for start := 8.0; start < auditDuration.Seconds(); start += 5 + 20*random.Float64() {
		outage := workload.Path{Start: start, End: min(auditDuration.Seconds(), start+2+18*random.Float64()), Loss: 1}
		station, gateway := selectRandomElement(random, description.Stations), selectRandomElement(random, description.ListGateways())
		var remoteEnds []string
		switch random.IntN(4) {
		case 0:
			outage.A, remoteEnds = gateway, append([]string{workload.Gateways, workload.Engineers}, description.Stations...)
		case 1:
			outage.A, remoteEnds = station, []string{gateway}
		default:
			outage.A, remoteEnds = station, []string{workload.Gateways}
		}
		for _, outage.B = range remoteEnds {
			paths = append(paths, outage)
		}
	}
	return paths
}

func startAuditFixture(t *testing.T, executable string, buildPaths func(*cluster.Fleet) workload.Network) *auditFixture {
	f := &auditFixture{
		fixture: &fixture{t: t, ctx: t.Context()}, directory: cmp.Or(*auditDirectory, t.TempDir()),
		description: buildAuditFleet(), laptopByCustomer: map[string]*auditHost{},
	}

	var startTime atomic.Pointer[time.Time]
	startTime.Store(new(time.Now().Add(time.Hour)))
	f.record.Paths, f.record.Restarts = buildPaths(f.description), map[string][]auditRestart{}
	network, err := ground.Start(ground.Config{
		Gateways: f.description.ListGateways(), Stations: f.description.Stations, Paths: f.record.Paths,
		ReadClock: func() float64 { return time.Since(*startTime.Load()).Seconds() },
	})
	requireSuccess(t, err)
	t.Cleanup(network.Close)
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		writeFile(t, "/proc/sys/net/ipv4", name, []byte(value))
	}
	options := cluster.Options{
		Directory: f.directory, Fleet: f.description, Network: network, Executable: executable, LeadTime: 2 * time.Second,
		TUNNames: map[string]string{}, IsRadioRecorded: true, PowerLossNodes: f.description.ListGateways(),
	}
	for _, spacecraft := range f.description.Spacecraft {
		options.PowerLossNodes = append(options.PowerLossNodes, spacecraft.Name)
		for _, customer := range spacecraft.Customers {
			name := deploy.FormatPayloadName(customer, spacecraft.Name)
			options.TUNNames[name] = name
			f.runIP("tuntap add %s mode tun; link set %[1]s up", name)
		}
	}
	f.Cluster, err = cluster.Start(createContext(t), options)
	requireSuccess(t, err)
	t.Cleanup(f.Close)
	startTime.Store(new(f.GetStartTime()))
	f.manifest, f.operator = f.BuildManifest(), f.GetOperatorClient()
	f.attachLaptop(cluster.DemoCustomer, cluster.DemoEngineer, network.GetEngineerRange().Addr().Next())
	f.attachLaptop(cluster.SecondCustomer, cluster.SecondEngineer, network.GetEngineerRange().Addr().Next().Next())
	for _, payload := range f.GetRegistry().Payloads {
		f.attachPayload(payload)
	}
	return f
}

// runIP runs ip in the test's own namespace, once for each command between semicolons.
func (f *auditFixture) runIP(format string, arguments ...any) {
	for line := range strings.SplitSeq(fmt.Sprintf(format, arguments...), ";") {
		runCommand(f.ctx, f.t, append([]string{findTool(f.t, "ip")}, strings.Fields(line)...)...)
	}
}

// attachLaptop sends WireGuard's packets from outerAddress, for which the ground network uses the engineers' path.
func (f *auditFixture) attachLaptop(customer, account string, outerAddress netip.Addr) {
	t, profile, routingTable := f.t, f.BuildProfile(account), fmt.Sprint(10+len(f.laptopByCustomer))
	host := &auditHost{namespace: createNamespace(t), Customer: customer, Address: profile.DeviceAddress, client: f.createClient(profile)}
	host.startWireGuard(findTool(t, "wireguard"), findTool(t, "wg"), writeFile(t, t.TempDir(), "passvpn.conf", deploy.FormatWireGuardConfig(profile)))
	runCommand(f.ctx, t, findTool(t, "wg"), "set", host.name, "fwmark", routingTable)
	f.runIP("rule add fwmark %s table %[1]s; route add default dev ground src %s table %[1]s", routingTable, outerAddress)
	f.laptopByCustomer[customer] = host
	f.startReceivers(host)
}

// attachPayload routes between the payload's TUN device and a namespace, as on a spacecraft's bus.
func (f *auditFixture) attachPayload(payload fleet.Payload) {
	registry, routingTable := f.GetRegistry(), 100+len(f.payloads)
	host := &auditHost{
		namespace: createNamespace(f.t), Address: payload.Address,
		Customer: registry.GetCustomer(payload.Customer).Name, Spacecraft: registry.GetSpacecraft(payload.Spacecraft).Name,
	}
	router := fmt.Sprint("192.0.2.", routingTable)
	f.runIP("link add %s type veth peer name bus netns %[1]s; address add %s peer %s dev %[1]s; link set %[1]s up", host.name, router, host.Address)
	f.runIP("rule add iif %s table %d; route add default dev %s table %[2]d", host.name, routingTable, payload.Name)
	host.runIP(fmt.Sprintf("address add %s peer %s dev bus", host.Address, router), "link set bus up", "route add default via "+router)
	f.payloads = append(f.payloads, host)
	f.startReceivers(host)
}
