package deterministic

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	smallWriterCount, smallWriteBytes, smallWriteCount = 120, 100, 25
	smallWriteEndTime                                  = 40 * time.Second
)

// startSmallWriters has two devices whose streams write once a second, so that their gateways hold writes for the tick. The pass follows the writes.
func startSmallWriters(seed uint64) *simulation {
	s := newSimulation(Options{Seed: seed})
	s.scenario = &scenario{segmentBytes: 1 << 20, faultDuration: smallWriteEndTime, settleTimeout: 2 * time.Minute, monitorInterval: time.Second}
	s.addExactPass(s.addContact(0, 0, smallWriteEndTime, time.Hour))
	s.prepareSeed(s.random, clusterSize{gatewayCount: 3, shardCount: 1, stationCount: 1, spacecraftCount: 1, customerCount: 2, engineerCount: 2, payloadsPerSpacecraft: 2})
	s.network = newNetwork(s)
	s.createNodes()
	s.scheduleWorkload()
	s.scheduleFaults()
	s.startNodes()
	s.runMonitor()
	s.scheduler.RunFor(6 * time.Second)
	for index, device := range s.devices {
		s.moveDevice(device, s.gateways[1+index])
	}
	s.streamCount = smallWriterCount
	for index := range s.streamCount {
		device, payload := s.drawEndpoints(s.random)
		addresses := flow{netip.AddrPortFrom(device.Address, uint16(firstEphemeralPort+index)), netip.AddrPortFrom(payload.Address, defaultPort)}
		started := &transfer{
			spacecraft: s.spacecraft[0], startedAt: s.scheduler.Now(), acceptorBehavior: behavior{awaitsFIN: true},
			request: shard.OpenRequest{DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: fleet.DefaultStreamLifetime},
		}
		started.opener = s.newSocket(started, behavior{contentOffset: uint64(index), sendLength: smallWriteCount * smallWriteBytes, sendBytesPerSecond: smallWriteBytes})
		s.workload.transfers, s.workload.transfersByFlow[addresses] = append(s.workload.transfers, started), started
		s.dialTransfer(started)
		s.scheduler.RunFor(time.Second / smallWriterCount)
	}
	return s
}

// restartGateway cuts the power of a gateway, unless it is down, and starts it again within two seconds.
func (s *simulation) restartGateway(target *node) {
	if target.process != nil {
		s.killNode(target, true)
		s.scheduler.Schedule(s.random.drawDuration(0, 2*time.Second), func() { s.startNode(target) })
	}
}

// smallWriteFaults are named by a letter: a device changes gateway, the leader changes, and a gateway loses its disk.
var smallWriteFaults = map[rune]func(*simulation){
	'g': func(s *simulation) {
		s.moveDevice(drawElement(s.random, s.devices...), drawElement(s.random, s.gateways...))
	},
	'l': func(s *simulation) {
		for _, gateway := range s.gateways {
			if gateway.process != nil && gateway.process.leadsFirstShard() {
				s.restartGateway(gateway)
			}
		}
	},
	'd': func(s *simulation) {
		target := drawElement(s.random, s.gateways...)
		s.restartGateway(target)
		target.disk, target.storedTime, s.faults.damagedGateway = vfs.NewMemory(), 0, target
		target.lostStateAt, target.damageTimes = s.scheduler.Now(), append(target.damageTimes, s.scheduler.Now())
	},
}

func TestHeldWritesAreDeliveredOnceAfterFaultsInAnyOrder(t *testing.T) {
	for index, order := range []string{"gld", "gdl", "lgd", "ldg", "dgl", "dlg"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			for round := range uint64(max(*seedCount/6, 1)) {
				seed := *firstSeed + 6*round + uint64(index)
				s := startSmallWriters(seed)
				s.scheduler.RunFor(s.random.drawDuration(2*time.Second, 18*time.Second))
				for _, letter := range order {
					smallWriteFaults[letter](s)
					s.scheduler.RunFor(drawLogUniform(s.random, time.Millisecond, 3*time.Second))
				}
				s.runUntil(s.faultDuration-s.scheduler.Now(), func() bool { return false })
				if s.checkRecovery(); s.result.Violation != nil {
					t.Fatalf("seed %d: %v", seed, s.result.Violation)
				}
				for _, sent := range s.workload.transfers {
					if sent.acceptor == nil || sent.acceptor.receivedBytes != sent.opener.sendLength || !sent.acceptor.hasReceivedFIN {
						t.Fatalf("seed %d: the payload of %v has %+v, expected every byte and the FIN", seed, sent, sent.acceptor)
					}
				}
			}
		})
	}
}
