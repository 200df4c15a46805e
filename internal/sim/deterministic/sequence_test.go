//go:build !race

package deterministic

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"
	"unicode"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file checks each sequence of passes against its planned volume and the delivery estimates.
// It runs without the race detector, like TestRegressionSeeds.
// A letter is a pass: T is two-way, and U uplink-only. In lower case, its station has no backhaul. X is a two-way pass whose station is off.

const (
	sequenceUplinkBPS                = 200_000
	sequencePeriod, sequencePassTime = 50 * time.Second, 30 * time.Second
	// A pass must deliver minVolumeShare of its planned volume.
	minVolumeShare = 0.95
	// maxEstimateError is the share of a pass's time by which a stream may arrive later than estimated before that pass.
	maxEstimateError = 0.2
)

// sequenceBacklog exceeds the volume of a sequence.
type sequenceBacklog struct {
	name        string
	streamCount int
	streamBytes uint64
	priority    fleet.Priority
}

var sequenceBacklogs = []sequenceBacklog{
	{"commands", 800, 3000, fleet.PriorityNormal},
	{"small files", 200, 12_000, fleet.PriorityNormal},
	{"large files", 8, 300_000, fleet.PriorityNormal},
	{"expedited files", 8, 300_000, fleet.PriorityExpedited},
}

func getSequencePassStart(index int) time.Duration { return time.Duration(index+1) * sequencePeriod }

// startSequenceRun alternates the stations, and saves the backlog in the first gap.
func startSequenceRun(seed uint64, sequence string, backlog sequenceBacklog, stagingLead time.Duration) *simulation {
	s := newSimulation(Options{Seed: seed})
	s.scenario = &scenario{
		segmentBytes: 4 << 20, stagingLead: stagingLead, faultDuration: getSequencePassStart(len(sequence)), monitorInterval: 10 * time.Second, modemStatusInterval: 100 * time.Millisecond,
	}
	s.addExactPass(s.addContact(0, 0, 6*time.Second, 10*time.Second))
	s.addExactPass(s.addContact(0, 0, getSequencePassStart(len(sequence)), time.Hour))
	for index, kind := range sequence {
		contact := s.addContact(index%2, 0, getSequencePassStart(index), getSequencePassStart(index)+sequencePassTime)
		if contact.Rates[0].UplinkBPS = sequenceUplinkBPS; unicode.ToUpper(kind) == 'U' {
			contact.Rates[0].DownlinkBPS = 0
		}
		s.addExactPass(contact)
	}
	s.startSingleSpacecraft()
	s.advanceTo(firstCommandTime)
	records := &s.seed.Records
	for index := range backlog.streamCount {
		s.startUpload(&transfer{request: shard.OpenRequest{
			DeviceAddress: netip.AddrPortFrom(records.Devices[0].Address, uint16(firstEphemeralPort+index)), PayloadAddress: netip.AddrPortFrom(records.Payloads[0].Address, defaultPort),
			Lifetime: time.Hour, Priority: &backlog.priority,
		}}, backlog.streamBytes)
		s.scheduler.RunFor(10 * time.Second / time.Duration(backlog.streamCount))
	}
	return s
}

// describeTransfers returns what `stream show` says of each.
func (s *simulation) describeTransfers(transfers ...*transfer) []custody.StreamInfo {
	infos, gateway, answerCount := make([]custody.StreamInfo, len(transfers)), s.gateways[0].process, 0
	for index, described := range transfers {
		gateway.loop.Post(func() {
			request := protocol.GetStreamRequest{Stream: described.id}
			client.StartFetchInfo(gateway.shards.GetSpacecraftHost(described.id.Spacecraft).Host, described.id, protocol.MethodGetStream, request, rpc.Options{Timeout: time.Second}, func(info custody.StreamInfo, _ error) {
				infos[index], answerCount = info, answerCount+1
			})
		})
	}
	s.scheduler.RunUntil(2*time.Second, func() bool { return answerCount == len(transfers) })
	return infos
}

func (t *transfer) hasArrived() bool { return t.acceptor != nil && t.acceptor.hasReceivedFIN }

// countBytesOnBoard includes those that the spacecraft holds back from the payload.
func (s *simulation) countBytesOnBoard() (byteCount uint64) {
	machine := s.spacecraft[0].process.shards.GetLeadingMachine(onboardShard)
	for _, upload := range s.workload.transfers {
		if stream := machine.GetStream(upload.id); stream != nil {
			byteCount += stream.In.Saved
		} else if upload.hasArrived() {
			byteCount += upload.opener.sendLength
		}
	}
	return byteCount
}

func checkSequence(t *testing.T, s *simulation, sequence string) {
	contactPlan := requireValue(plan.New(1, 0, s.contacts))
	for index, kind := range sequence {
		start, earlierBytes, restore := getSequencePassStart(index), s.countBytesOnBoard(), func() {}
		end, station := start+sequencePassTime, s.stations[index%2]
		if s.advanceTo(start - 4*time.Second); kind == 'X' {
			s.killNode(station, true)
			s.advanceTo(end + time.Second)
			s.startNode(station)
			continue
		}
		waiting := slices.DeleteFunc(slices.Clone(s.workload.transfers), (*transfer).hasArrived)
		infos := s.describeTransfers(waiting...)
		if s.advanceTo(start - 2*time.Second); unicode.IsLower(kind) {
			restore = s.cutBackhaul(station)
		}
		s.advanceTo(end + time.Second)
		restore()
		volumeBytes, _ := contactPlan.GetUplinkVolume(s.spacecraft[0].Name, startTime.Add(start), startTime.Add(end))
		share := float64(s.countBytesOnBoard()-earlierBytes) / float64(volumeBytes)
		if t.Logf("pass %d delivered %.3f of its volume", index, share); share < minVolumeShare {
			t.Errorf("pass %d delivered %.3f of its planned volume, expected at least %g", index, share, minVolumeShare)
		}
		margin := time.Duration(maxEstimateError * float64(sequencePassTime))
		for streamIndex, upload := range waiting {
			estimate := infos[streamIndex].EstimatedDelivery.Sub(startTime)
			isLate, isEarly := estimate < end-margin && !upload.hasArrived(), estimate > end+sequencePeriod-sequencePassTime+margin && upload.hasArrived()
			if infos[streamIndex].EstimatedDelivery == 0 || isLate || isEarly {
				t.Errorf("pass %d ends at %s; %s was estimated at %s, and hasArrived is %t", index, end, upload, estimate, upload.hasArrived())
				break
			}
		}
	}
	if s.result.Violation != nil {
		t.Error(s.result.Violation)
	}
}

func listPassSequences(length int) (sequences []string) {
	if length == 0 {
		return []string{""}
	}
	for _, prefix := range listPassSequences(length - 1) {
		sequences = append(sequences, prefix+"T", prefix+"t", prefix+"U", prefix+"u", prefix+"X")
	}
	return sequences
}

var sequenceLength = flag.Int("sequence-length", 0, "check every sequence of this many passes with every backlog and staging lead")

func TestEachPassOfASequenceCarriesItsVolumeAsEstimated(t *testing.T) {
	t.Parallel()
	sequences := append(listPassSequences(2), "ttU", "UtU")
	if *sequenceLength > 0 {
		sequences = listPassSequences(*sequenceLength)
	}
	for sequenceIndex, sequence := range sequences {
		for backlogIndex, backlog := range sequenceBacklogs {
			for leadIndex, stagingLead := range []time.Duration{15 * time.Second, linkdriver.DefaultStagingLead} {
				// By default a sequence has one variant, and UU has each backlog.
				if *sequenceLength == 0 && (leadIndex != sequenceIndex/len(sequenceBacklogs)%2 || backlogIndex != sequenceIndex%len(sequenceBacklogs) && sequence != "UU") {
					continue
				}
				t.Run(fmt.Sprintf("%s/%s/%s", sequence, backlog.name, stagingLead), func(t *testing.T) {
					t.Parallel()
					checkSequence(t, startSequenceRun(*firstSeed, sequence, backlog, stagingLead), sequence)
				})
			}
		}
	}
}
