package recordtable

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRecordFilterSelectsWhatAScanDoes(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), New()
	generate := func(minID int) RecordFilter {
		spacecraft := []fleet.SpacecraftID{0, 1, 2, 4, NoSpacecraft}[minID+random.IntN(5-minID)]
		scope := RecordScope{Kind: []string{"a", "b"}[random.IntN(2)], Customer: fleet.CustomerID(minID + random.IntN(3)), Spacecraft: spacecraft}
		return RecordFilter{RecordScope: scope, KeyPrefix: []string{"", "j", "j/", "j/1", "k/", "l/2"}[random.IntN(6)]}
	}
	for range 80 {
		filter := generate(1)
		table.byKey.ReplaceOrInsert(&Record{RecordScope: filter.RecordScope, Key: filter.KeyPrefix})
	}
	for range 1000 {
		filter := generate(0)
		expected := slices.DeleteFunc(collectRecords(table.byKey), func(record Record) bool {
			return record.RecordScope != RecordScope{filter.Kind, cmp.Or(filter.Customer, record.Customer), cmp.Or(filter.Spacecraft, record.Spacecraft)} || !strings.HasPrefix(record.Key, filter.KeyPrefix)
		})
		if actual := (RecordView{byKey: table.byKey}).ListRecords(filter); !slices.EqualFunc(actual, expected, func(a, b Record) bool { return a.RecordScope == b.RecordScope && a.Key == b.Key }) {
			t.Fatalf("%+v selects %d records, expected %d", filter, len(actual), len(expected))
		}
	}
}
