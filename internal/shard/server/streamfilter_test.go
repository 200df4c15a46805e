package server

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func buildPayloadAddress(spacecraft fleet.SpacecraftID, customer fleet.CustomerID) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 128, byte(spacecraft), byte(customer)})
}

// listedStream is what a test knows of a stream without asking custody.
type listedStream struct {
	id     fleet.StreamID
	open   custody.Open
	writer fleet.DeviceID
	state  custody.State
}

func (s listedStream) matchesFilter(f shard.StreamFilter) bool {
	spec := s.open.Spec
	return shard.MatchesUnlessZero(f.Customer, spec.Customer) && shard.MatchesUnlessZero(f.Engineer, s.open.Engineer) && shard.MatchesUnlessZero(f.Spacecraft, s.id.Spacecraft) &&
		(shard.MatchesUnlessZero(f.Device, s.open.Device) || f.Device == s.writer) && shard.MatchesUnlessZero(f.Label, s.open.Label) && shard.MatchesUnlessZero(f.State, s.state) &&
		shard.MatchesUnlessZero(f.Port, spec.PayloadAddress.Port()) && shard.MatchesUnlessZero(f.Payload, spec.PayloadAddress.Addr()) &&
		shard.MatchesUnlessZero(f.IsPending || f.IsUnfinished, s.state == custody.StateQueued) && !f.IsAbandoned && !f.IsRetryable
}

func (g *groundLeader) saveRandomStream(random *rand.Rand) listedStream {
	spacecraft, engineer := chooseItem[fleet.SpacecraftID](random, 1, 2), chooseItem[fleet.EngineerID](random, 1, 2, 3)
	customer, q := fleet.CustomerID(min(engineer, 2)), g.replicas[1].queues[spacecraft]
	stream := listedStream{writer: chooseItem[fleet.DeviceID](random, 1, 2, 3), state: custody.StateQueued, open: custody.Open{
		Engineer: engineer, Device: chooseItem[fleet.DeviceID](random, 1, 2, 3), Label: chooseItem(random, "", "a", "b", "ab"), RegistryVersion: 1 << 20,
		Spec: custody.Spec{Customer: customer, Lifetime: time.Hour, PayloadAddress: netip.AddrPortFrom(buildPayloadAddress(spacecraft, customer), chooseItem[uint16](random, 7, 256))},
	}}
	q.ProposeCommand(0, custody.Command{Operation: new(stream.open)}, nil, func(result *custody.Result) { stream.id = result.Stream.ID })
	g.RunFor(10 * time.Millisecond)
	q.ProposeCommand(stream.id.Number, custody.Command{Operation: &custody.Append{WriterDevice: stream.writer}}, []byte("x"), nil)
	g.RunFor(10 * time.Millisecond)
	return stream
}

// buildRandomFilter sets each field in a quarter of its results, or fewer.
func buildRandomFilter(random *rand.Rand) (f shard.StreamFilter) {
	for _, setField := range []func(){
		func() { f.Customer = chooseItem[fleet.CustomerID](random, 1, 2) },
		func() { f.Engineer = chooseItem[fleet.EngineerID](random, 1, 2, 3) },
		func() { f.Device = chooseItem[fleet.DeviceID](random, 1, 2, 3) },
		func() { f.Spacecraft = chooseItem[fleet.SpacecraftID](random, 1, 2) },
		func() { f.Label = chooseItem(random, "a", "b", "ab") },
		func() { f.Port = chooseItem[uint16](random, 7, 256) },
		func() {
			f.State = chooseItem(random, custody.StateQueued, custody.StateCancelled, custody.StateExpired)
		},
		func() {
			f.Payload = buildPayloadAddress(chooseItem[fleet.SpacecraftID](random, 1, 2), chooseItem[fleet.CustomerID](random, 1, 2))
		},
		func() {
			*chooseItem(random, &f.IsPending, &f.IsUnfinished, &f.IsAbandoned, &f.IsRetryable, &f.IsFromGround) = true
		},
		func() { f.Limit = 1 + random.IntN(20) },
	} {
		if random.IntN(4) == 0 {
			setField()
		}
	}
	return f
}

func (g *groundLeader) checkRandomFilters(random *rand.Rand, stage string, streams []listedStream) {
	for range 100 {
		filter := buildRandomFilter(random)
		var expected, actual []fleet.StreamID
		for _, stream := range slices.Backward(streams) {
			if stream.matchesFilter(filter) && len(expected) < filter.GetLimit() {
				expected = append(expected, stream.id)
			}
		}
		for _, info := range callLocalLeader(g, protocol.MethodListStreams, filter) {
			actual = append(actual, info.ID)
		}
		if !slices.Equal(actual, expected) {
			g.t.Errorf("%s: filter %+v gives %v, expected %v", stage, filter, actual, expected)
			return
		}
	}
}

func TestFilterSelectsTheSameLiveRecentAndArchivedStreams(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := startGroundLeader(t, func(config *Config) {
			records := config.GetRegistry().Records
			records.Spacecraft = append(slices.Clone(records.Spacecraft), fleet.Spacecraft{ID: 2, Name: "sat-2", Shard: 1})
			config.MinHistoryBatchLength, config.GetRegistry = 50, func() *fleet.Registry { return fleet.NewRegistry(records) }
		})
		streams := make([]listedStream, 120)
		for index := range streams {
			streams[index] = g.saveRandomStream(random)
		}
		g.checkRandomFilters(random, "live", streams)
		for index := range streams {
			if stream := &streams[index]; random.IntN(2) == 0 {
				stream.state = custody.StateCancelled
				g.StartCancel(stream.id, func(custody.StreamInfo, error) {})
			}
		}
		g.RunFor(100 * time.Millisecond)
		g.checkRandomFilters(random, "live and recent", streams)
		g.RunFor(time.Minute)
		g.checkRandomFilters(random, "live and archived", streams)
		g.clockOffset += time.Hour
		g.RunFor(3 * time.Minute)
		for index := range streams {
			if streams[index].state == custody.StateQueued {
				streams[index].state = custody.StateExpired
			}
		}
		if machine := g.replicas[1].machine; len(machine.ListHistoryBatches()) < 2 {
			t.Fatalf("seed %d: %d batches were archived, expected at least 2", seed, len(machine.ListHistoryBatches()))
		}
		g.checkRandomFilters(random, "archived", streams)
	}
}
