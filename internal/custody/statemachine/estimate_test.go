package statemachine

import (
	"math"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestPositionsFollowTheLinkScheduler(t *testing.T) {
	const expedited, normal, bulk = fleet.PriorityExpedited, fleet.PriorityNormal, fleet.PriorityBulk
	type upload struct {
		customer         fleet.CustomerID
		priority         fleet.Priority
		byteCount        int
		expectedPosition float64
	}
	for name, uploads := range map[string][]upload{
		"only 4 KiB overtakes": {{1, normal, 1e6, 1_004_096}, {1, normal, 4096, 4096}, {1, normal, 4097, 1_008_193}},
		"small remainder":      {{1, normal, 1e6, 1_008_292}, {1, normal, 8192, 8192}, {1, normal, 100, 8292}},
		"equal shares":         {{1, normal, 1e9, 1.5e9}, {2, normal, 5e8, 1e9}},
		"minimum share":        {{1, normal, 1e8, 1.02e8}, {2, bulk, 2e6, 4e7}},
		// After its allowance, expedited traffic gets an eighth of the link and half of the rest.
		"expedited allowance": {{1, expedited, 9e7, 1.6e8}, {2, normal, 1e8, 1.9e8}},
	} {
		t.Run(name, func(t *testing.T) {
			ground := newTestPair(t).ground
			expectedPositions := map[uint64]float64{}
			for _, upload := range uploads {
				spec := custody.Spec{Customer: upload.customer, Priority: upload.priority, Lifetime: testLifetime}
				id := ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec}}, 0).Stream.ID
				ground.apply(id.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, upload.byteCount)
				expectedPositions[id.Number] = upload.expectedPosition
			}
			positions := ground.GetQueue(1).ListPositions()
			if len(positions) != len(uploads) {
				t.Fatalf("%d streams have a position, expected %d", len(positions), len(uploads))
			}
			for _, position := range positions {
				if expected := expectedPositions[position.Number]; math.Abs(float64(position.Bytes)/expected-1) > 0.02 {
					t.Errorf("stream %d has position %d, expected %.0f within 2 %%", position.Number, position.Bytes, expected)
				}
			}
		})
	}
}

func TestOnlyAnEstimateAfterThePreviousPassReportsADelay(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	for _, step := range []struct {
		arrival, passEnd   fleet.Time
		expectedEventCount int
	}{{pair.now + 10, pair.now + 20, 0}, {pair.now + 20, pair.now + 20, 0}, {pair.now + 30, pair.now + 40, 1}, {0, 0, 2}, {0, 0, 2}} {
		pair.ground.apply(0, custody.Command{Operation: &custody.SetEstimates{Estimates: []custody.Estimate{{Number: number, Arrival: step.arrival, PassEnd: step.passEnd}}}}, 0)
		if kinds := listEventKinds(pair.ground.Machine); !slices.Equal(kinds, slices.Repeat([]custody.EventKind{custody.EventDelayed}, step.expectedEventCount)) {
			t.Fatalf("after %+v, the events are %v", step, kinds)
		}
	}
}
