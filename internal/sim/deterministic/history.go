package deterministic

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
)

// readEvents returns a shard's events, archived or not. It fails unless every replica has the same ones.
func (s *simulation) readEvents(shard fleet.GroupID) (expected []custody.Event, err error) {
	for index, name := range s.gateways[0].process.gateway.Control.GetRegistry().GetPlacement(shard).Replicas {
		reader, isIndexed := s.network.nodes[name].process.shards.GetHost(shard).GetHistoryReader(shard)
		if !isIndexed {
			return nil, fmt.Errorf("%s has not indexed the history of shard %d", name, shard)
		}
		events, err := reader.ListEvents(history.Scope{}, 0, math.MaxInt)
		if err != nil {
			return nil, err
		}
		// An override skips sequences, and the later events continue from its own.
		skippedTo := s.network.nodes[name].process.shards.GetReplicaMachine(shard).GetOverrideEvent().Sequence
		earlierCount := sort.Search(len(events), func(index int) bool { return events[index].Sequence > skippedTo })
		if index > 0 && !slices.Equal(events, expected) || skippedTo+uint64(len(events)-earlierCount) != reader.Recent.LastSequence {
			return nil, fmt.Errorf("%s has %d events of shard %d up to sequence %d, and another replica has %d", name, len(events), shard, reader.Recent.LastSequence, len(expected))
		}
		expected = events
	}
	return expected, nil
}
