package check

import "slices"

// The admission rules of docs/internals/custody.md.
const (
	defaultQueueLimitBytes = 2 << 30
	reserveDivisor         = 32
	smallStreamBytes       = 16 << 10
	initialCreditBytes     = 16 << 10
	maxCreditBytes         = 4 << 20
	maxDatagramCount       = 16384
	maxStreamCount         = 32768
)

// Tolerances for what a gateway knows earlier or later than clients and payloads observe it.
const (
	// saveLeadSeconds is how long before its ACK a byte may occupy the queue.
	saveLeadSeconds = 0.5
	// freeLagSeconds is how much two-way link time may pass before a delivered byte leaves the queue.
	freeLagSeconds = 2.0
	// grantMarginBytes is the free space whose eighth is the initial credit.
	grantMarginBytes = 8 * initialCreditBytes
	// volumeEfficiency is the share of the planned volume that admission must count on.
	volumeEfficiency = 0.9
	// clockToleranceSeconds bounds the difference between cluster time and the runner's clock.
	clockToleranceSeconds = 0.5
)

// customerUsage holds upper bounds on what one customer has in one spacecraft's queue.
type customerUsage struct {
	bytes                      [rankCount]series
	datagramCount, streamCount series
}

// queueAccounting is the checker's own account of one spacecraft's uplink queue.
type queueAccounting struct {
	customers map[string]*customerUsage
	// credit is an upper bound on all outstanding credit.
	credit series
}

// getAccounting builds the account on first use, since most spacecraft refuse nothing.
func (s *spacecraft) getAccounting() *queueAccounting {
	if s.accounting != nil {
		return s.accounting
	}
	accounting := &queueAccounting{customers: map[string]*customerUsage{}}
	// A customer whose payload only sends files has a guaranteed share too.
	for _, row := range slices.Concat(s.rows, s.files) {
		if accounting.customers[row.Customer] == nil {
			accounting.customers[row.Customer] = &customerUsage{}
		}
	}
	for _, row := range s.rows {
		usage := accounting.customers[row.Customer]
		if row.refusedAt != never {
			continue
		}
		bytes := &usage.bytes[row.getPriorityRank()]
		if row.isDatagram() {
			end := findDatagramRemoval(row)
			*bytes = append(*bytes, sample{row.startedAt, row.Bytes}, sample{end, -row.Bytes})
			usage.datagramCount = append(usage.datagramCount, sample{row.startedAt, 1}, sample{end, -1})
			continue
		}
		credit := listCreditChanges(row)
		accounting.credit = append(accounting.credit, credit...)
		*bytes = append(append(*bytes, credit...), s.listQueueChanges(row)...)
		end := max(row.findEventTime(outcomeKinds...), min(row.clientFINAt, row.clientResetAt))
		usage.streamCount = append(usage.streamCount, sample{row.startedAt, 1}, sample{end + freeLagSeconds, -1})
	}
	accounting.credit.accumulateDeltas()
	for _, usage := range accounting.customers {
		for _, bytes := range usage.bytes {
			bytes.accumulateDeltas()
		}
		usage.datagramCount.accumulateDeltas()
		usage.streamCount.accumulateDeltas()
	}
	s.accounting = accounting
	return accounting
}

// findPeakCredit returns the most credit that was outstanding in failovers. Only such credit may exceed the queue's limit.
func (a *queueAccounting) findPeakCredit(failovers intervalSet) (peakBytes int64) {
	for _, failover := range failovers {
		changes := a.credit[a.credit.countUntil(failover.start):a.credit.countUntil(failover.end)]
		peakBytes = max(peakBytes, a.credit.getValueAt(failover.start), changes.findPeak().value)
	}
	return peakBytes
}

// findDatagramRemoval returns the latest time at which a datagram may have been in the queue.
func findDatagramRemoval(row *row) float64 {
	return min(row.findArrivalTime(), row.timeExceededAt, row.startedAt+row.Lifetime) + freeLagSeconds
}

// listQueueChanges returns the changes of an upper bound on the saved and retained bytes of a stream.
func (s *spacecraft) listQueueChanges(row *row) series {
	cutAt := row.findEventTime(kindExpired) + freeLagSeconds
	var changes series
	for next, growth := range row.acknowledged.iterateChanges() {
		changes = append(changes, sample{next.time - saveLeadSeconds, growth})
	}
	heldBytes := row.acknowledged.getLastValue()
	for next, growth := range row.delivered.iterateChanges() {
		growth = min(growth, heldBytes)
		heldBytes -= growth
		changes = append(changes, sample{min(cutAt, s.reportable.advanceTime(next.time, freeLagSeconds)), -growth})
	}
	return append(changes, sample{cutAt, -heldBytes})
}

// listCreditChanges returns the changes of an upper bound on the credit of a stream. A zero window holds none.
func listCreditChanges(row *row) series {
	var closed []interval
	for _, window := range row.listZeroWindows() {
		closed = append(closed, interval{window.start + saveLeadSeconds, window.end - saveLeadSeconds})
	}
	open := newIntervalSet(interval{row.startedAt, max(row.startedAt, row.findSendingInterval().end) + freeLagSeconds})
	var changes series
	for part := range row.acknowledged.iterateGaps(open.subtractSet(newIntervalSet(closed...))) {
		credit := min(maxCreditBytes, initialCreditBytes+2*row.acknowledged.getValueAt(part.end))
		changes = append(changes, sample{part.start, credit}, sample{part.end, -credit})
	}
	return changes
}

func (u *customerUsage) sumBytesAbove(rank int, time float64) int64 {
	var total int64
	for _, bytes := range u.bytes[:rank] {
		total += bytes.getValueAt(time)
	}
	return total
}

// isLimitReached reports whether the admission rules allow refusing the next byte of row at time.
func (r *run) isLimitReached(row *row, time float64) bool {
	return r.isQueueFull(row, time) || r.lacksVolume(row, time)
}

func (r *run) isQueueFull(row *row, time float64) bool {
	customers := r.getSpacecraft(row.Spacecraft).getAccounting().customers
	own := customers[row.Customer]
	if row.isDatagram() && own.datagramCount.getValueAt(time) >= maxDatagramCount ||
		!row.isDatagram() && own.streamCount.getValueAt(time) >= maxStreamCount {
		return true
	}

	customerCount := int64(len(customers))
	reserve := r.QueueLimitBytes / reserveDivisor
	share := (r.QueueLimitBytes - reserve) / (2 * customerCount)
	capacity := r.QueueLimitBytes - reserve
	var totalBytes int64
	for _, usage := range customers {
		usedBytes := usage.sumBytesAbove(rankCount, time)
		totalBytes += usedBytes
		if usage != own {
			capacity -= max(share, usedBytes)
		}
	}
	capacity = max(capacity, share)
	if row.getPriorityRank() == rankExpedited || row.getPriorityRank() == rankNormal && isSmall(row, time) {
		capacity += reserve / customerCount
	}
	return own.sumBytesAbove(rankCount, time)+grantMarginBytes >= capacity || totalBytes+grantMarginBytes >= r.QueueLimitBytes
}

// isSmall reports whether the next byte of row at time is among its first smallStreamBytes.
func isSmall(row *row, time float64) bool {
	return row.acknowledged.getValueAt(time+saveLeadSeconds) < smallStreamBytes
}

func (r *run) lacksVolume(row *row, time float64) bool {
	deadline := time + row.Lifetime - clockToleranceSeconds
	if deadline > r.Duration {
		return false
	}
	craft := r.getSpacecraft(row.Spacecraft)
	customers := craft.getAccounting().customers
	rank := row.getPriorityRank()
	ownBytes := customers[row.Customer].bytes[rank].getValueAt(time) + initialCreditBytes
	neededBytes := int64(initialCreditBytes)
	for _, usage := range customers {
		neededBytes += usage.sumBytesAbove(rank, time)
		if row.isDatagram() || !isSmall(row, time) {
			neededBytes += min(ownBytes, usage.bytes[rank].getValueAt(time))
		}
	}
	return float64(neededBytes) >= volumeEfficiency*craft.computePlannedVolume(interval{time + clockToleranceSeconds, deadline})
}
