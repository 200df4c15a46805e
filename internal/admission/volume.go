package admission

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

// linkModel predicts how package schedule divides a link between one customer's bytes of one priority and the other backlogs.
type linkModel struct {
	priority fleet.Priority
	// higherBytes are the customer's own bytes of higher priority.
	higherBytes int64
	// others has the other customers that have a backlog.
	others []*Usage
}

func newLinkModel(usage map[fleet.CustomerID]*Usage, customer fleet.CustomerID, priority fleet.Priority) linkModel {
	model := linkModel{priority: priority}
	for id, backlog := range usage {
		if id == customer {
			for _, byteCount := range backlog.pendingBytes[getPriorityIndex(priority)+1:] {
				model.higherBytes += byteCount
			}
		} else if backlog.SumPending() > 0 {
			model.others = append(model.others, backlog)
		}
	}
	return model
}

// fitsLink reports whether the link has sent ownBytes once it has carried linkBytes in all.
func (m linkModel) fitsLink(ownBytes, linkBytes int64) bool {
	minShareBytes := linkBytes / schedule.GetMinShareDivisor(len(m.others)+1)
	allowanceBytes := schedule.CountAllowanceBytes(linkBytes)
	totalBytes := m.higherBytes + ownBytes
	if totalBytes <= minShareBytes {
		return true
	}
	// Of the customer's bytes, expeditedBytes are sent within its allowance, and normalBytes compete as normal.
	expeditedBytes := min(totalBytes, allowanceBytes)
	if m.priority < fleet.PriorityExpedited {
		expeditedBytes = min(m.higherBytes, allowanceBytes)
	}
	normalBytes := totalBytes - expeditedBytes
	for _, other := range m.others {
		otherExpeditedBytes := min(other.GetPending(fleet.PriorityExpedited), allowanceBytes)
		aboveBulkBytes := other.SumPending() - other.GetPending(fleet.PriorityBulk)
		var aheadBytes int64
		switch {
		case m.priority < fleet.PriorityNormal:
			aheadBytes = aboveBulkBytes + min(other.GetPending(fleet.PriorityBulk), ownBytes)
		case m.priority > fleet.PriorityNormal && normalBytes == 0:
			aheadBytes = min(otherExpeditedBytes, expeditedBytes)
		default:
			aheadBytes = min(aboveBulkBytes, otherExpeditedBytes+normalBytes)
		}
		totalBytes += max(aheadBytes, min(other.SumPending(), minShareBytes-schedule.MinShareBytes))
	}
	return totalBytes <= linkBytes
}

// findBoundary returns the least value above low for which isAbove is true. It must be true for high.
func findBoundary(low, high int64, isAbove func(int64) bool) int64 {
	for high-low > 1 {
		if middle := low + (high-low)/2; isAbove(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// CountLinkBytes returns how many bytes the link carries until it has sent ownBytes of a customer at a priority.
func CountLinkBytes(usage map[fleet.CustomerID]*Usage, customer fleet.CustomerID, priority fleet.Priority, ownBytes int64) int64 {
	model := newLinkModel(usage, customer, priority)
	minBytes := model.higherBytes + ownBytes
	maxBytes := minBytes
	for _, other := range model.others {
		maxBytes += other.SumPending()
	}
	return findBoundary(minBytes-1, maxBytes, func(linkBytes int64) bool { return model.fitsLink(ownBytes, linkBytes) })
}

// CountCarriedBytes returns how many bytes of a customer at a priority the link can send within volumeBytes, including those that are queued.
func CountCarriedBytes(usage map[fleet.CustomerID]*Usage, customer fleet.CustomerID, priority fleet.Priority, volumeBytes int64) int64 {
	model := newLinkModel(usage, customer, priority)
	maxBytes := max(volumeBytes-model.higherBytes, 0)
	if model.fitsLink(maxBytes, volumeBytes) {
		return maxBytes
	}
	return max(findBoundary(0, maxBytes, func(ownBytes int64) bool { return !model.fitsLink(ownBytes, volumeBytes) })-1, 0)
}
