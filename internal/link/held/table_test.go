package held

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const never = time.Duration(1 << 62)

func TestTableMatchesAHolderForEachPosition(t *testing.T) {
	const positionCount = 200
	random, table := rand.New(rand.NewPCG(1, 2)), NewTable()
	var expected [positionCount]uint32
	for step := range 5000 {
		now, start := time.Duration(step)*100*time.Millisecond, random.Uint64N(positionCount)
		target, tag := segment.Range{Stream: 3, Start: start, End: min(start+1+random.Uint64N(30), positionCount)}, random.Uint32N(4)
		if tag == 0 {
			table.RemoveRange(target, now)
		} else {
			table.AddEntry(Entry{Range: target, Holder: Holder{RecorderTag: tag}, SentAt: now})
		}
		for position := target.Start; position < target.End; position++ {
			expected[position] = tag
		}
		table.CompactEntries(now)
		var actual [positionCount]uint32
		table.ListRanges(func(entry *Entry) bool {
			for position := entry.Start; position < entry.End; position++ {
				actual[position] += entry.RecorderTag
			}
			return false
		})
		if actual != expected {
			t.Fatalf("after step %d the holders are %v, expected %v", step, actual, expected)
		}
	}
}

func TestRangeIsDueAfterSixHoursWithoutWordOfItsHolder(t *testing.T) {
	table, current := NewTable(), Holder{RecorderTag: 9}
	table.AddEntry(Entry{Range: segment.Range{Stream: 3, End: 100}, Holder: Holder{RecorderTag: 7}, SentAt: time.Hour, Deadline: never})
	table.ApplyVerdict(2*time.Hour, &Verdict{HeardTags: []uint32{7}})
	table.ApplyVerdict(3*time.Hour, &Verdict{SilentTags: []uint32{7}})
	for now, expected := range map[time.Duration]bool{8*time.Hour - time.Second: false, 8 * time.Hour: true} {
		if claims := table.BuildClaims(now, now, Site{Holder: current}, 10).Claims; len(claims) != 1 || claims[0].IsDue != expected {
			t.Errorf("the claims at %s are %+v, expected one with IsDue %t", now, claims, expected)
		}
	}
}

func TestLateVerdictSparesARangeThatWasSentAgain(t *testing.T) {
	table := NewTable()
	table.AddEntry(Entry{Range: segment.Range{Stream: 3, End: 100}, SentAt: time.Second})
	table.AddEntry(Entry{Range: segment.Range{Stream: 3, End: 60}, SentAt: 5 * time.Second})
	lost := table.ApplyVerdict(6*time.Second, &Verdict{SentBy: 2 * time.Second, Lost: []segment.Range{{Stream: 3, End: 100}}})
	if len(lost) != 1 || lost[0].Range != (segment.Range{Stream: 3, Start: 60, End: 100}) {
		t.Errorf("the lost entries are %+v, expected positions 60 to 100", lost)
	}
}

func TestClaimsReachEveryStreamInTurn(t *testing.T) {
	table := NewTable()
	for stream := range uint64(10) {
		table.AddEntry(Entry{Range: segment.Range{Stream: 1 + stream, End: 100}, Deadline: never})
	}
	var streams []uint64
	for range 4 {
		for _, claim := range table.BuildClaims(time.Second, time.Second, Site{}, 3).Claims {
			streams = append(streams, claim.Stream)
		}
	}
	if expected := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 1, 2}; !slices.Equal(streams, expected) {
		t.Errorf("the claimed streams are %v, expected %v", streams, expected)
	}
}

func TestExpeditedRangeAtAnotherRecorderIsInEveryClaim(t *testing.T) {
	table := NewTable()
	for stream := range uint64(100) {
		table.AddEntry(Entry{Range: segment.Range{Stream: 1 + stream, End: 100}, Holder: Holder{RecorderTag: 7}, Deadline: never, IsUrgent: stream == 90, IsExpedited: stream == 90})
	}
	for round := range uint64(3) {
		if claims := table.BuildClaims(time.Second, time.Second, Site{}, 4).Claims; len(claims) != 4 || claims[0].Stream != 91 || !claims[0].IsDue || claims[1].Stream != 1+3*round {
			t.Errorf("the claims are %+v, expected stream 91 as due, and three from %d on", claims, 1+3*round)
		}
	}
	if claims := table.BuildClaims(time.Second, time.Second, Site{ExpeditedTag: 7}, 100).Claims; slices.ContainsFunc(claims, func(claim Claim) bool { return claim.IsDue }) {
		t.Errorf("the claims at the recorder's own site are %+v, expected none that is due", claims)
	}
}

func TestEveryRangeThatBlocksASiteShortOfSpaceIsDue(t *testing.T) {
	current := Site{Holder: Holder{RecorderTag: 9}, IsShortOfSpace: true, StartedAt: time.Minute}
	table := NewTable()
	for index, holder := range []Holder{{RecorderTag: 7}, {}, {IsBroadcast: true}, current.Holder, {RecorderTag: 7}} {
		table.AddEntry(Entry{Range: segment.Range{Stream: 3, Start: uint64(100 * index), End: uint64(100*index + 99)}, Holder: holder, Deadline: never})
	}
	table.ApplyVerdict(time.Minute, &Verdict{HeardTags: []uint32{7, 9}})
	var actual []bool
	for _, claim := range table.BuildClaims(time.Minute, time.Minute, current, 10).Claims {
		actual = append(actual, claim.IsDue)
	}
	if expected := []bool{true, true, true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("the claims have IsDue %v, expected %v", actual, expected)
	}
}

func FuzzClaimsAndVerdict(f *testing.F) {
	ranges := []segment.Range{{Stream: 1 << 63, Start: 5, End: 9}, {Stream: 3, End: 1}}
	f.Add((&Claims{time.Second, []Claim{{ranges[0], 7, true}, {ranges[1], 0, false}}}).Encode())
	f.Add((&Verdict{time.Second, []uint32{7}, []uint32{8}, ranges}).Encode(2))
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := wire.NewUnversionedReader(body)
		if claims := ReadClaims(&reader); !reader.HasFailed() {
			if again := ReadClaims(new(wire.NewUnversionedReader(claims.Encode()))); !reflect.DeepEqual(again, claims) {
				t.Fatalf("decoded %+v, expected %+v", again, claims)
			}
		}
		reader = wire.NewUnversionedReader(body)
		if verdict := ReadVerdict(&reader); !reader.HasFailed() {
			if again := ReadVerdict(new(wire.NewUnversionedReader(verdict.Encode(len(verdict.Lost))))); !reflect.DeepEqual(again, verdict) {
				t.Fatalf("decoded %+v, expected %+v", again, verdict)
			}
		}
	})
}

func TestEarlierRangeIsDueOnlyIfTheLaterOneCannotWaitForIt(t *testing.T) {
	for name, test := range map[string]struct {
		current  Holder
		verdict  Verdict
		expected bool
	}{
		"both recorders are heard":       {Holder{RecorderTag: 9}, Verdict{HeardTags: []uint32{7, 9}}, false},
		"the earlier recorder is silent": {Holder{RecorderTag: 9}, Verdict{HeardTags: []uint32{9}, SilentTags: []uint32{7}}, true},
		"the later holder is a station":  {Holder{}, Verdict{HeardTags: []uint32{7}}, true},
	} {
		table := NewTable()
		table.AddEntry(Entry{Range: segment.Range{Stream: 3, End: 100}, Holder: Holder{RecorderTag: 7}, Deadline: never})
		table.AddEntry(Entry{Range: segment.Range{Stream: 3, Start: 100, End: 200}, Holder: test.current, Deadline: never})
		table.ApplyVerdict(time.Second, &test.verdict)
		if claims := table.BuildClaims(time.Second, time.Second, Site{Holder: test.current}, 10).Claims; len(claims) != 2 || claims[0].IsDue != test.expected {
			t.Errorf("%s: the claims are %+v, expected two, of which the first has IsDue %t", name, claims, test.expected)
		}
	}
}
