package plan

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	testEpoch   = fleet.Time(1_800_000_000 * time.Second)
	testSeconds = 400
	seedCount   = 300
)

func toTime(second int) fleet.Time { return testEpoch.Add(time.Duration(second) * time.Second) }

func newRow(station, spacecraft string, start, end int, uplinkBPS uint64) fleet.Contact {
	return fleet.Contact{
		Station: station, Spacecraft: spacecraft, Start: toTime(start), End: toTime(end),
		Rates: []fleet.RatePeriod{{Start: toTime(start), UplinkBPS: uplinkBPS, DownlinkBPS: 50e6}},
	}
}

func setID(row fleet.Contact, id fleet.ContactID) fleet.Contact {
	row.ID = id
	return row
}

var rowsGenerator = rapid.Custom(func(t *rapid.T) []fleet.Contact {
	var rows []fleet.Contact
	for link := range 6 {
		end := 0
		for range rapid.IntRange(0, 4).Draw(t, "row_count") {
			start := end + rapid.IntRange(0, 50).Draw(t, "gap")
			end = start + rapid.IntRange(1, 40).Draw(t, "duration")
			rows = append(rows, newRow(fmt.Sprint("gs-", link%3), fmt.Sprint("sat-", link/3), start, end, 1e6*rapid.Uint64Range(0, 3).Draw(t, "rate")))
		}
	}
	return rapid.Permutation(rows).Draw(t, "order")
})

func applyEdit(t testing.TB, base *Plan, edit Edit) (*Plan, Summary) {
	t.Helper()
	diff, summary, err := base.PrepareEdit(edit)
	if err != nil {
		t.Fatal(err)
	}
	return applyEncodedDiff(t, base, wire.Encode(diff)), summary
}

func applyEncodedDiff(t testing.TB, base *Plan, encoded []byte) *Plan {
	t.Helper()
	var diff Diff
	if _, err := wire.Decode(encoded, &diff); err != nil {
		t.Fatal(err)
	}
	next, err := base.ApplyDiff(diff)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// sampleSecond returns the volume of sat-0 in one second, and whether it is in contact.
func sampleSecond(rows []fleet.Contact, second int) (volume float64, isInContact bool) {
	for _, row := range rows {
		if row.Spacecraft == "sat-0" && row.Start <= toTime(second) && toTime(second) < row.End {
			volume, isInContact = max(volume, float64(row.Rates[0].UplinkBPS)*UplinkEfficiency/8), true
		}
	}
	return volume, isInContact
}

func TestVolumeAndEstimateMatchPerSecondModel(t *testing.T) {
	for seed := range seedCount {
		rows, from := rowsGenerator.Example(seed), seed%40
		current, _ := applyEdit(t, &Plan{}, Edit{Contacts: rows, Horizon: toTime(200) + 1})
		var expected float64
		for second := from; second < testSeconds; second++ {
			actual, isKnown := current.GetUplinkVolume("sat-0", toTime(from), toTime(second))
			if math.Abs(float64(actual)-expected) > 1 || isKnown != (second <= 200) {
				t.Fatalf("seed %d: volume to second %d = %d, %t, expected %.0f", seed, second, actual, isKnown, expected)
			}
			volume, isInContact := sampleSecond(rows, second)
			if volume == 0 {
				continue
			}
			expectedEnd := second
			for ; isInContact; _, isInContact = sampleSecond(rows, expectedEnd) {
				expectedEnd++
			}
			arrival, passEnd := current.EstimateDelivery("sat-0", toTime(from), uint64(expected+volume/2))
			if (arrival.Sub(toTime(second))-time.Second/2).Abs() > time.Millisecond || passEnd != toTime(expectedEnd) {
				t.Fatalf("seed %d: estimate = %s, %s, expected seconds %d.5 and %d", seed, arrival, passEnd, second, expectedEnd)
			}
			expected += volume
		}
		if arrival, passEnd := current.EstimateDelivery("sat-0", toTime(from), uint64(expected)+2); arrival != 0 || passEnd != 0 {
			t.Fatalf("seed %d: estimate beyond the plan = %s, %s, expected zeros", seed, arrival, passEnd)
		}
	}
}

func TestEditsKeepIndexesValidAndAreReversible(t *testing.T) {
	current, stationPart := &Plan{}, &Plan{}
	for seed := range seedCount {
		edit := Edit{Contacts: rowsGenerator.Example(seed), IsMerge: seed%4 != 0}
		next, _ := applyEdit(t, current, edit)
		var all []fleet.Contact
		var expected []*fleet.Contact
		for _, contact := range next.ListContacts(0, MaxTime) {
			if all = append(all, *contact); contact.Station == "gs-1" && contact.End > toTime(20) && contact.Start < toTime(60) {
				expected = append(expected, contact)
			}
		}
		if _, err := Normalize(all); err != nil || len(all) != next.CountContacts() {
			t.Fatalf("seed %d: %d contacts, count %d, error %v", seed, len(all), next.CountContacts(), err)
		}
		stationPart = applyEncodedDiff(t, stationPart, wire.Encode(ComputeStationDiff(current, next, "gs-1")))
		repeated, _, _ := next.PrepareEdit(edit)
		reverted := applyEncodedDiff(t, next, wire.Encode(ComputeDiff(next, current)))
		if difference := cmp.Diff(expected, next.ListStationContacts("gs-1", toTime(20), toTime(60))) +
			cmp.Diff(expected, stationPart.ListContacts(toTime(20), toTime(60))) +
			cmp.Diff(current.ListContacts(0, MaxTime), reverted.ListContacts(0, MaxTime)) +
			cmp.Diff(0, repeated.CountChanges()); difference != "" {
			t.Fatalf("seed %d: %s", seed, difference)
		}
		current = next
	}
}

func TestAdjacentRowsMergeAndIDSurvivesShift(t *testing.T) {
	first, _ := applyEdit(t, &Plan{}, Edit{Contacts: []fleet.Contact{
		newRow("gs", "sat", 20, 30, 2e6), newRow("gs", "sat", 0, 10, 1e6), newRow("gs", "sat", 10, 20, 1e6), newRow("gs", "sat", 90, 99, 1e6),
	}})
	merged := first.ListContacts(0, MaxTime)[0]
	if first.CountContacts() != 2 || merged.End != toTime(30) || len(merged.Rates) != 2 {
		t.Fatalf("first contact = %+v of %d, expected 2 periods and 2 contacts", merged, first.CountContacts())
	}
	for isMerge, expectedHorizon := range map[bool]int{true: 99, false: 35} {
		second, summary := applyEdit(t, first, Edit{Contacts: []fleet.Contact{newRow("gs", "sat", 5, 35, 1e6)}, IsMerge: isMerge})
		if shifted := second.GetContact("sat", merged.ID); shifted == nil || shifted.Start != toTime(5) {
			t.Errorf("IsMerge %t: shifted contact = %+v", isMerge, shifted)
		}
		if len(summary.Modified) != 1 || (len(summary.Removed) == 0) != isMerge || second.GetHorizon() != toTime(expectedHorizon) {
			t.Errorf("IsMerge %t: summary = %+v, horizon = %s", isMerge, summary, second.GetHorizon())
		}
	}
}

func TestRepeatedMergesStayBounded(t *testing.T) {
	current := &Plan{}
	for minute := range 300 {
		current, _ = applyEdit(t, current, Edit{Contacts: []fleet.Contact{newRow("gs", "sat", 60*minute, 60*minute+30, 1e6)}, IsMerge: true, Now: toTime(60 * minute)})
	}
	if current.CountContacts() != 61 {
		t.Errorf("contact count = %d, expected 61", current.CountContacts())
	}
}

func TestInvalidContactsAreRejected(t *testing.T) {
	for expected, row := range map[string]fleet.Contact{
		"overlaps":          newRow("gs", "sat", 9, 20, 1),
		"is also the ID":    setID(newRow("gs", "sat", 11, 20, 1), "a"),
		"is not after":      newRow("gs", "sat", 20, 20, 1),
		"exceeds the limit": newRow("gs", "sat", 20, 30, MaxRateBPS+1),
		"station is empty":  newRow("", "sat", 20, 30, 1),
		"must begin with":   setID(newRow("gs", "sat", 20, 30, 1), "=1+1"),
	} {
		_, err := New(1, 0, []fleet.Contact{setID(newRow("gs", "sat", 0, 10, 1), "a"), row})
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "contact 2:") {
			t.Errorf("error = %v, expected %q for contact 2", err, expected)
		}
	}
}

func FuzzDecodeDiff(f *testing.F) {
	valid, _, _ := (&Plan{}).PrepareEdit(Edit{Contacts: rowsGenerator.Example(1)})
	encoded, _ := valid.MarshalBinary()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var diff Diff
		if diff.UnmarshalBinary(data) != nil {
			return
		}
		if next, err := (&Plan{}).ApplyDiff(diff); err == nil && len(next.ListContacts(0, MaxTime)) != diff.CountChanges() {
			t.Errorf("contact count differs from the %d additions", diff.CountChanges())
		}
	})
}

func FuzzDecodeContactList(f *testing.F) {
	encoded, _ := ContactList(rowsGenerator.Example(1)).MarshalBinary()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(Summary).UnmarshalBinary(data)
		var contacts ContactList
		if contacts.UnmarshalBinary(data) != nil {
			return
		}
		_, expected, err := (&Plan{}).PrepareEdit(Edit{Contacts: contacts})
		var actual Summary
		if _, decodeErr := wire.Decode(wire.Encode(expected), &actual); err == nil && (decodeErr != nil || !cmp.Equal(expected, actual)) {
			t.Errorf("decoded summary = %+v, error %v, expected %+v", actual, decodeErr, expected)
		}
	})
}

func BenchmarkLargePlan(b *testing.B) {
	rows := make([]fleet.Contact, 250_000)
	for index := range rows {
		start := index * 12 / 5
		rows[index] = newRow(fmt.Sprint("gs-", index%239), fmt.Sprint("sat-", index%3000), start, start+420, 2e6)
	}
	diff, _, _ := (&Plan{}).PrepareEdit(Edit{Contacts: rows})
	encoded := wire.Encode(diff)
	large := applyEncodedDiff(b, &Plan{}, encoded)
	shift, _, _ := large.PrepareEdit(Edit{Contacts: []fleet.Contact{newRow("gs-0", "sat-0", 5, 425, 2e6)}, IsMerge: true})
	shiftedRows := slices.Clone(rows)
	for index := range shiftedRows {
		shiftedRows[index].End++
	}
	for name, operation := range map[string]func(){
		"prepare_all":   func() { _, _, _ = (&Plan{}).PrepareEdit(Edit{Contacts: rows}) },
		"prepare_shift": func() { _, _, _ = large.PrepareEdit(Edit{Contacts: shiftedRows}) },
		"merge_shift":   func() { _, _, _ = large.PrepareEdit(Edit{Contacts: shiftedRows, IsMerge: true}) },
		"prepare_one":   func() { _, _, _ = large.PrepareEdit(Edit{Contacts: rows[:1], IsMerge: true}) },
		"apply_all":     func() { applyEncodedDiff(b, &Plan{}, encoded) },
		"apply_one":     func() { _, _ = large.ApplyDiff(shift) },
		"volume_3_days": func() { large.GetUplinkVolume("sat-7", toTime(0), toTime(72*3600)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}

func TestOutcomeJustBeforeLOSIsEstimatedForTheNextPass(t *testing.T) {
	var rows []fleet.Contact
	for _, start := range []int{10, 30} {
		rows = append(rows, fleet.Contact{
			Station: "gs-0", Spacecraft: "sat-0", Start: toTime(start), End: toTime(start + 10),
			Rates: []fleet.RatePeriod{{Start: toTime(start), UplinkBPS: 8000, DownlinkBPS: 8000}},
		})
	}
	current, _ := applyEdit(t, &Plan{}, Edit{Contacts: rows})
	for byteCount, expectedEnd := range map[uint64]int{9000: 20, 9600: 40, 19_300: 40} {
		if _, passEnd := current.EstimateOutcome("sat-0", toTime(0), byteCount); passEnd != toTime(expectedEnd) {
			t.Errorf("the pass for %d bytes ends at %s, expected second %d", byteCount, passEnd, expectedEnd)
		}
	}
}

func TestMergeFindsIDsOnOtherSpacecraft(t *testing.T) {
	first, moved := newRow("gs-0", "sat-0", 0, 10, 2e6), newRow("gs-0", "sat-1", 20, 30, 2e6)
	moved.ID = generateID(&first, 0)
	current := &Plan{}
	for _, row := range []fleet.Contact{first, moved, first} {
		diff, _, err := current.PrepareEdit(Edit{Contacts: []fleet.Contact{row}, IsMerge: true})
		if err != nil {
			t.Fatal(err)
		}
		current = applyEncodedDiff(t, current, wire.Encode(diff))
	}
	if current.CountContacts() != 2 || current.GetContact("sat-1", moved.ID) == nil || current.GetContact("sat-0", generateID(&first, 1)) == nil {
		t.Errorf("contacts = %v, expected the moved contact and a new one with another ID", current.ListContacts(0, MaxTime))
	}
}

func TestCollidingGeneratedIDsAreReplaced(t *testing.T) {
	rows := slices.Repeat([]fleet.Contact{newRow("gs-0", "sat-0", 0, 10, 2e6)}, 3)
	(&Plan{}).generateIDs(listPointers(rows), nil)
	for attempt, row := range rows {
		if expected := generateID(&row, attempt); row.ID != expected {
			t.Errorf("ID %d is %q, expected %q", attempt, row.ID, expected)
		}
	}
}

func TestSummaryPairsOnlyTheMovedContact(t *testing.T) {
	const rowCount = 2000
	buildRows := func(spacecraft string) []fleet.Contact {
		rows := []fleet.Contact{setID(newRow("gs-1", spacecraft, 0, 10, 2e6), "moved")}
		for index := range rowCount {
			rows = append(rows, newRow("gs-0", spacecraft, 20*index, 20*index+10, 2e6))
		}
		return rows
	}
	base, _ := applyEdit(t, &Plan{}, Edit{Contacts: buildRows("sat-0")})
	_, summary := applyEdit(t, base, Edit{Contacts: buildRows("sat-1")})
	if len(summary.Added) != rowCount || len(summary.Removed) != rowCount || len(summary.Modified) != 1 {
		t.Errorf("%d added, %d removed and %d modified, expected %d, %[4]d and 1", len(summary.Added), len(summary.Removed), len(summary.Modified), rowCount)
	}
}
