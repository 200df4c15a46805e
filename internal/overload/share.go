package overload

import "slices"

// A share is counted in operations: a new stream, a datagram, a request, or a write, and one more for each bytesPerOperation of that.
const bytesPerOperation = 16 << 10

func (r *Request) countOperations() int {
	if r.Kind == KindRefusable && r.charge.cost == OpenCost {
		return 1
	}
	return 1 + (r.charge.cost-1)/(bytesPerOperation/bytesPerCost)
}

// getDemand returns the operations that the customer has had admitted recently, and those that wait.
func (c *customer) getDemand() float64 { return c.recentOperations + float64(c.queuedOperations) }

// computeShare returns the max-min share: the level at which the demands, each limited to it, add up to what was admitted.
// So the customers below it cannot raise the load, even if all their requests are admitted. Work in flight counts as served,
// or the share would collapse on a gateway that has stalled for a second, while the others serve every customer in full.
func (l *Limiter) computeShare() (share float64) {
	demands, served := make([]float64, 0, len(l.customers)), 0.0
	for _, c := range l.customers {
		if !c.isListing {
			demands = append(demands, c.getDemand())
			served += c.recentOperations
		}
	}
	slices.Sort(demands)
	for index, demand := range demands {
		if share = min(demand, served/float64(len(demands)-index)); share < demand {
			break
		}
		served -= demand
	}
	return share
}
