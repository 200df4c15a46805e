package handover

import (
	"slices"
	"strconv"
	"testing"
)

func TestMovesConvergeAlthoughReportsLag(t *testing.T) {
	for _, initial := range [][]int{{0, 1000, 1000}, {30, 0, 0}, {3, 0, 0}, {100, 95, 105}, append(slices.Repeat([]int{100}, 23), 0)} {
		counts, reported, moveCount, lastMoveRound := slices.Clone(initial), initial, 0, 0
		for round := range 100 {
			previous := slices.Clone(counts)
			for sender, count := range previous {
				var loads []Load
				for index, reportedCount := range reported {
					loads = append(loads, Load{Name: strconv.Itoa(index), DeviceCount: reportedCount})
				}
				for _, name := range PlanMoves(count, true, slices.Delete(loads, sender, sender+1)) {
					counts[sender]--
					receiver, _ := strconv.Atoi(name)
					counts[receiver]++
					moveCount, lastMoveRound = moveCount+1, round
				}
			}
			reported = previous
		}
		necessaryCount := 0
		for index, count := range counts {
			necessaryCount += max(count-initial[index], 0)
		}
		if highest := slices.Max(counts); highest-slices.Min(counts) > max(highest/10, 4) || lastMoveRound > 60 || moveCount > necessaryCount*5/4 {
			t.Errorf("%v became %v after %d moves, the last in round %d", initial, counts, moveCount, lastMoveRound)
		}
	}
}

func TestUnhealthyGatewayMovesItsDevicesAtTheRateLimit(t *testing.T) {
	if receivers := PlanMoves(50, false, []Load{{Name: "other", DeviceCount: 1000}}); len(receivers) != maxMoveCount {
		t.Errorf("planned %d moves, expected %d", len(receivers), maxMoveCount)
	}
}
