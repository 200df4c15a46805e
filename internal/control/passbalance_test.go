package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

type balanceResult struct {
	// meanPeak is the mean over time of the busiest gateway's load, relative to the mean load.
	meanPeak                               float64
	moveCount, interruptedCount, passCount int
}

// simulatePasses runs the planner on random passes of 7 minutes, in which each spacecraft spends 8 % of the time.
func simulatePasses(t testing.TB, gatewayCount, shardCount, spacecraftCount int, duration time.Duration, isBalancing bool) (result balanceResult) {
	const passDuration, interval = 7 * time.Minute, 20 * time.Second
	state, random := newClusterState(gatewayCount, gatewayCount, 1), rand.New(rand.NewPCG(1, 0))
	records := fleet.Records{Gateways: state.View.Registry.Gateways, Groups: BuildPlacement(state.Live, shardCount)}
	var contacts []fleet.Contact
	for index := range spacecraftCount {
		name := fmt.Sprint("sat-", index)
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{Name: name, Shard: fleet.GroupID(1 + index%shardCount)})
		for offset := -time.Duration(random.IntN(5250)) * time.Second; offset < duration+passDuration; offset += time.Duration(4250+random.IntN(2000)) * time.Second {
			start := testNow.Add(offset)
			rates := []fleet.RatePeriod{{Start: start, UplinkBPS: fleet.DefaultUplinkBPS, DownlinkBPS: fleet.DefaultDownlinkBPS}}
			contacts = append(contacts, fleet.Contact{Station: "gs", Spacecraft: name, Start: start, End: start.Add(passDuration), Rates: rates})
		}
	}
	var err error
	if state.View.Plan, err = plan.New(1, 0, contacts); err != nil {
		t.Fatal(err)
	}
	state.View.Registry, state.MayBalancePasses = fleet.NewRegistry(records), isBalancing
	finishMoves(state)
	result.passCount = len(state.View.Plan.ListContacts(testNow, testNow.Add(duration)))
	for ; state.Now < testNow.Add(duration); state.Now = state.Now.Add(interval) {
		sampleTime := state.Now.Add(passWindowStart + interval/2)
		passLoads := computePassLoads(state.View, sampleTime, sampleTime+1)
		for _, move := range PlanMoves(state).Placements {
			state.View.Registry.GetPlacement(move.Group).Replicas = move.Replicas
			result.moveCount, result.interruptedCount = result.moveCount+1, result.interruptedCount+int(passLoads[move.Group])
		}
		finishMoves(state)
		loads, mean := newPlanner(state).computeGatewayLoads(passLoads)
		result.meanPeak += slices.Max(slices.Collect(maps.Values(loads))) / mean * interval.Seconds() / duration.Seconds()
	}
	return result
}

func TestLeadersFollowPlannedPasses(t *testing.T) {
	static, balanced := simulatePasses(t, 12, 100, 1200, 20*time.Minute, false), simulatePasses(t, 12, 100, 1200, 20*time.Minute, true)
	if balanced.meanPeak-1 > 0.65*(static.meanPeak-1) || balanced.interruptedCount > balanced.passCount/2 {
		t.Errorf("result = %+v, expected under 65 %% of the excess of %+v, with at most half of the passes interrupted", balanced, static)
	}
}

func BenchmarkPassBalance(b *testing.B) {
	for _, size := range [][3]int{{12, 48, 1200}, {12, 101, 1200}, {12, 48, 3000}, {12, 251, 3000}, {45, 180, 3000}, {45, 251, 3000}, {45, 500, 3000}} {
		for _, isBalancing := range []bool{false, true} {
			b.Run(fmt.Sprintf("gateways=%d/shards=%d/spacecraft=%d/balancing=%t", size[0], size[1], size[2], isBalancing), func(b *testing.B) {
				for b.Loop() {
					result := simulatePasses(b, size[0], size[1], size[2], 2*time.Hour, isBalancing)
					b.ReportMetric(result.meanPeak, "peak/mean")
					b.ReportMetric(float64(result.moveCount)/float64(result.passCount), "moves/pass")
					b.ReportMetric(float64(result.interruptedCount)/float64(result.passCount), "interruptions/pass")
				}
			})
		}
	}
}

func TestGrowingFleetGetsNewShards(t *testing.T) {
	state := newSeededState(t)
	cluster := ClusterState{Live: []string{"gateway-1"}}
	for index := range 200 {
		added := fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: fmt.Sprint("added-", index), LinkPublicKey: buildKey(index)}}}
		cluster.View = state.GetView()
		added.Groups = PlanMoves(cluster).NewShards
		applyCommand(t, state, Command{Registry: &RegistryChange{Add: added}})
	}
	applyCommand(t, state, Command{Registry: &RegistryChange{Update: fleet.Records{Groups: []fleet.Placement{{Group: 9, Replicas: cluster.Live}}}}})
	registry, counts := restoreSnapshot(t, state).GetView().Registry, map[fleet.GroupID]int{}
	for _, spacecraft := range registry.Spacecraft {
		counts[spacecraft.Shard]++
	}
	if slices.Max(slices.Collect(maps.Values(counts))) != spacecraftPerShard || registry.CountShards() != 18 || registry.CountOriginalShards() != 2 {
		t.Errorf("spacecraft by shard = %v with %d original shards, expected 18 shards of at most %d, and 2", counts, registry.CountOriginalShards(), spacecraftPerShard)
	}
}
