package history

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// countingTable counts the rows that its views yield.
type countingTable struct {
	Table
	rows     Rows
	rowCount int
}

func (c *countingTable) View(read func(Rows) error) error {
	return c.Table.View(func(rows Rows) error {
		c.rows = rows
		return read(c)
	})
}

func (c *countingTable) Scan(boundary string, isDescending bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		c.rows.Scan(boundary, isDescending)(func(row Row) bool {
			c.rowCount++
			return yield(row)
		})
	}
}

func TestLatestEventsOfAQuietSpacecraftReadFewRows(t *testing.T) {
	runWithEachTable(t, func(t *testing.T, a *archive) {
		random := rand.New(rand.NewPCG(1, 2))
		for index := range 3000 {
			spacecraft, customer := fleet.SpacecraftID(1+random.IntN(2)), fleet.CustomerID(1+random.IntN(2))
			if index%300 == 7 {
				spacecraft = 3
			}
			id := a.applyCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: spacecraft}, Operation: &custody.Open{Spec: custody.Spec{Customer: customer, Lifetime: 1e12}}}, nil).Stream.ID
			if a.applyCommand(custody.Command{Stream: id, Operation: &custody.Cancel{}}, nil); index%1000 == 999 {
				a.archiveStreams(0)
			}
		}
		reader, table := a.indexBatches(a.machine.ListHistoryBatches()), &countingTable{Table: a.table}
		all, _ := reader.ListLatestEvents(Scope{}, math.MaxInt)
		reader.Table = table
		for _, scope := range []Scope{{Customer: 1, Spacecraft: 1}, {Customer: 2, Spacecraft: 3}, {Customer: 1, Spacecraft: 4}, {Customer: 3, Spacecraft: 1}} {
			expected := slices.DeleteFunc(slices.Clone(all), func(event custody.Event) bool { return !scope.matchesEvent(&event) })
			table.rowCount = 0
			if events, err := reader.ListLatestEvents(scope, math.MaxInt); len(all) != 3000 || !slices.Equal(events, expected) || table.rowCount > 50+10*len(expected) {
				t.Errorf("%+v: got %d of %d events (%v) from %d rows, expected %d", scope, len(events), len(all), err, table.rowCount, len(expected))
			}
		}
	})
}
