package check

import (
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// Load is counted in operations: a SYN, a datagram, a small write, or operationBytes of any other stream.
const operationBytes = 16 << 10

// customerLoad holds one customer's operations, as running totals at the boundaries of the bins.
type customerLoad struct {
	// offered is what the workload schedules. withdrawn is the part of it that belongs to refused or reset rows.
	offered, withdrawn, served []float64
}

// loadTable holds the load of each customer before the drain.
type loadTable struct {
	binSeconds float64
	binCount   int
	customers  map[string]*customerLoad
	// fairShares has, for each bin, the max-min share of its goodput.
	fairShares []float64
}

// getLoad builds the table on first use, since most runs have neither phases nor overload.
func (r *run) getLoad() *loadTable {
	if r.load != nil {
		return r.load
	}
	table := &loadTable{binSeconds: max(1, r.Duration/maxProbeCount), customers: map[string]*customerLoad{}}
	table.binCount = table.findBin(r.Duration) + 1
	newBins := func() []float64 { return make([]float64, table.binCount+1) }
	for _, row := range slices.Concat(r.rows, r.files) {
		if table.customers[row.Customer] == nil {
			table.customers[row.Customer] = &customerLoad{newBins(), newBins(), newBins()}
		}
		if row.startedAt != never {
			table.addRow(table.customers[row.Customer], row)
		}
	}
	for _, customer := range table.customers {
		for _, bins := range [][]float64{customer.offered, customer.withdrawn, customer.served} {
			for bin := range table.binCount {
				bins[bin+1] += bins[bin]
			}
		}
	}
	for bin := range table.binCount {
		table.fairShares = append(table.fairShares, table.computeFairShare(bin))
	}
	r.load = table
	return table
}

func (t *loadTable) findBin(time float64) int { return int(max(0, time) / t.binSeconds) }

func (t *loadTable) addOperations(bins []float64, time, count float64) {
	if time < float64(t.binCount)*t.binSeconds {
		bins[t.findBin(time)+1] += count
	}
}

func (t *loadTable) addRow(customer *customerLoad, row *row) {
	offer := func(time, count float64) {
		t.addOperations(customer.offered, time, count)
		if endedAt := min(row.refusedAt, row.clientResetAt); endedAt != never {
			t.addOperations(customer.withdrawn, max(time, endedAt), count)
		}
	}
	offer(row.startedAt, 1)
	if row.isDatagram() && row.refusedAt == never || row.Kind == history.KindFile {
		t.addOperations(customer.served, row.startedAt, 1)
	}
	t.addOperations(customer.served, row.connectedAt, 1)
	unitBytes := float64(operationBytes)
	if row.hasSmallWrites() {
		unitBytes = float64(row.WriteBytes)
	}
	for next, growth := range row.acknowledged.iterateChanges() {
		t.addOperations(customer.served, next.time, float64(growth)/unitBytes)
	}
	// The radio limits the downlink, so its bytes are offered when they are served.
	for next, growth := range row.getDownlinkCounter().iterateChanges() {
		t.addOperations(customer.offered, next.time, float64(growth)/operationBytes)
		t.addOperations(customer.served, next.time, float64(growth)/operationBytes)
	}
	switch totalBytes, start := float64(row.getUplinkBytes()), row.startedAt; {
	case row.isDatagram():
	case !row.isPacedPush():
		offer(start, totalBytes/unitBytes)
	default:
		if row.firstByteAt != never {
			start = row.firstByteAt
		}
		for bin, offeredBytes := t.findBin(start), 0.0; bin < t.binCount && offeredBytes < totalBytes; bin++ {
			dueBytes := float64(row.countDueBytes(float64(bin+1)*t.binSeconds - start))
			offer((float64(bin)+0.5)*t.binSeconds, (dueBytes-offeredBytes)/unitBytes)
			offeredBytes = dueBytes
		}
	}
}

// getDemand returns the operations that the customer offered in bin, and those that were still waiting at its start.
func (c *customerLoad) getDemand(bin int) float64 {
	return c.offered[bin+1] - c.offered[bin] + max(0, c.offered[bin]-c.withdrawn[bin]-c.served[bin])
}

// computeFairShare returns the level at which the demands of bin, each limited to it, add up to its goodput. It is at most the largest demand.
func (t *loadTable) computeFairShare(bin int) (share float64) {
	var demands []float64
	goodput := 0.0
	for _, customer := range t.customers {
		demands, goodput = append(demands, customer.getDemand(bin)), goodput+customer.served[bin+1]-customer.served[bin]
	}
	slices.Sort(demands)
	for index, demand := range demands {
		if share = min(demand, goodput/float64(len(demands)-index)); share < demand {
			break
		}
		goodput -= demand
	}
	return share
}

// computeRate returns the operations a second of all customers, over the bins that window overlaps.
func (t *loadTable) computeRate(window interval, selectBins func(*customerLoad) []float64) (rate float64) {
	first, end := t.findBin(window.start), min(t.binCount, int(math.Ceil(window.end/t.binSeconds)))
	for _, customer := range t.customers {
		if bins := selectBins(customer); first < end {
			rate += (bins[end] - bins[first]) / (float64(end-first) * t.binSeconds)
		}
	}
	return math.Round(rate)
}
