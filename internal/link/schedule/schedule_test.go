package schedule

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	bulk      = fleet.PriorityBulk
	expedited = fleet.PriorityExpedited
)

func addItems(scheduler *Scheduler[int], ranks []Rank) []Item[int] {
	items := make([]Item[int], len(ranks))
	for index := range slices.Backward(items) {
		items[index].Value = index
		scheduler.Update(&items[index], ranks[index], true)
	}
	return items
}

// measureShares serves totalBytes in pieces whose size differs for each item.
func measureShares(scheduler *Scheduler[int], itemCount, totalBytes int) []float64 {
	shares := make([]float64, itemCount)
	for sentBytes := 0; sentBytes < totalBytes; {
		item := scheduler.Peek()
		byteCount := 1500 / (1 + item.Value)
		scheduler.Charge(item.GetRank(), byteCount)
		shares[item.Value] += float64(byteCount) / float64(totalBytes)
		sentBytes += byteCount
	}
	return shares
}

func assertShares(t *testing.T, actual, expected []float64) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) < 0.015 }) {
		t.Errorf("shares are %.3f, expected %.3f", actual, expected)
	}
}

func TestShares(t *testing.T) {
	for name, test := range map[string]struct {
		ranks      []Rank
		totalBytes int
		expected   []float64
	}{
		"equal bytes":                      {[]Rank{{Customer: 1}, {Customer: 2}, {Customer: 2, Sequence: 1}}, 1e6, []float64{0.5, 0.5, 0}},
		"short item beside older long one": {[]Rank{{}, {IsShort: true, Sequence: 1}, {IsShort: true, Sequence: 2}}, 1e6, []float64{0.5, 0.5, 0}},
		"older short item":                 {[]Rank{{IsShort: true}, {Sequence: 1}}, 1e6, []float64{1, 0}},
		"short item of lower priority":     {[]Rank{{}, {IsShort: true, Priority: bulk}}, 1e6, []float64{1, 0}},
		"minimum share":                    {[]Rank{{Customer: 1}, {Customer: 2, Priority: bulk}}, 20e6, []float64{0.95, 0.05}},
		"expedited within allowance":       {[]Rank{{Customer: 1, Priority: expedited}, {Customer: 2}}, 100e3, []float64{1, 0}},
		"expedited above allowance":        {[]Rank{{Customer: 1, Priority: expedited}, {Customer: 2}}, 50e6, []float64{0.5625, 0.4375}},
	} {
		t.Run(name, func(t *testing.T) {
			var scheduler Scheduler[int]
			addItems(&scheduler, test.ranks)
			assertShares(t, measureShares(&scheduler, len(test.ranks), test.totalBytes), test.expected)
		})
	}
}

func TestNoneOfManyCustomersStarves(t *testing.T) {
	for customerCount, shareDivisor := range map[int]int{11: 20, 20: 20, 21: 42, 31: 62, 100: 200} {
		var scheduler Scheduler[int]
		ranks := []Rank{{Priority: expedited}}
		for len(ranks) < customerCount {
			ranks = append(ranks, Rank{Customer: fleet.CustomerID(len(ranks)), Priority: bulk})
		}
		addItems(&scheduler, ranks)
		frameCounts := make([]int, customerCount)
		for range 200 * shareDivisor {
			item := scheduler.Peek()
			scheduler.Charge(item.GetRank(), 1500)
			frameCounts[item.Value]++
		}
		if slices.Min(frameCounts) < 180 {
			t.Errorf("frame counts are %v, expected at least 180 each", frameCounts)
		}
	}
}

func TestPriorityHasHalfOfTheLinkAmongManyCustomers(t *testing.T) {
	for _, customerCount := range []int{21, 31, 100} {
		var scheduler Scheduler[int]
		ranks, expected := []Rank{{Priority: expedited}}, []float64{0.5 + 0.5/float64(customerCount)}
		for len(ranks) < customerCount {
			ranks, expected = append(ranks, Rank{Customer: fleet.CustomerID(len(ranks)), Priority: bulk}), append(expected, 0.5/float64(customerCount))
		}
		addItems(&scheduler, ranks)
		assertShares(t, measureShares(&scheduler, customerCount, 50e6), expected)
	}
}

func TestIdleCustomerAccumulatesNoCredit(t *testing.T) {
	var scheduler Scheduler[int]
	idle := &addItems(&scheduler, []Rank{{Customer: 1}, {Customer: 2}})[1]
	scheduler.Update(idle, idle.GetRank(), false)
	assertShares(t, measureShares(&scheduler, 2, 10e6), []float64{1, 0})
	scheduler.Update(idle, idle.GetRank(), true)
	assertShares(t, measureShares(&scheduler, 2, 200e3), []float64{0.5, 0.5})
}

func TestOrderWithinCustomer(t *testing.T) {
	var scheduler Scheduler[int]
	ranks := []Rank{{Priority: expedited, Sequence: 9}, {IsSmall: true, Sequence: 8}, {Sequence: 2}, {Sequence: 3}, {Priority: bulk, IsSmall: true}}
	for expected := range addItems(&scheduler, ranks) {
		item := scheduler.Peek()
		if item.Value != expected {
			t.Fatalf("item %d is next, expected %d", item.Value, expected)
		}
		scheduler.Update(item, item.GetRank(), false)
	}
}

func TestUpdatesMatchLinearSearch(t *testing.T) {
	var scheduler Scheduler[int]
	var waiting []*Item[int]
	random, items := rand.New(rand.NewPCG(1, 0)), make([]Item[int], 50)
	for range 5000 {
		item, isWaiting := &items[random.IntN(len(items))], random.IntN(2) == 0
		scheduler.Update(item, Rank{Sequence: random.Uint64()}, isWaiting)
		if waiting = slices.DeleteFunc(waiting, func(other *Item[int]) bool { return other == item }); isWaiting {
			waiting = append(waiting, item)
		}
		var expected *Item[int]
		if len(waiting) > 0 {
			expected = slices.MinFunc(waiting, func(a, b *Item[int]) int { return cmp.Compare(a.rank.Sequence, b.rank.Sequence) })
		}
		if actual := scheduler.Peek(); actual != expected {
			t.Fatalf("next item is %+v, expected %+v", actual, expected)
		}
	}
}

func BenchmarkTenThousandItems(b *testing.B) {
	var scheduler Scheduler[int]
	ranks := make([]Rank, 10_000)
	for index := range ranks {
		ranks[index] = Rank{Customer: fleet.CustomerID(index % 5), Sequence: uint64(index)}
	}
	addItems(&scheduler, ranks)
	for b.Loop() {
		item := scheduler.Peek()
		rank := item.GetRank()
		rank.Sequence += uint64(len(ranks))
		scheduler.Charge(rank, 1500)
		scheduler.Update(item, rank, true)
	}
}
