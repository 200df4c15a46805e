package admission

// This file divides the resources that the customers of all spacecraft share on one node.

const (
	// indexBudgetBytes is the most excess index of a node. One account alone reaches MaxIndexBytes.
	indexBudgetBytes = MaxIndexBytes * 3 / 2
	// 1/diskGuaranteeDivisor of a disk is split into equal guaranteed shares.
	diskGuaranteeDivisor = 8
)

// IsIndexFull reports whether an account may add no excess index to a queue. An account is a customer's extents, or its datagrams.
// It has queueBytes in that queue and direction, and accountBytes on the node, and may hold twice as much as the node has free.
func IsIndexFull(queueBytes, accountBytes, nodeBytes int64) bool {
	return queueBytes >= GuaranteedIndexBytes && accountBytes >= 2*(indexBudgetBytes-nodeBytes)
}

// Disk is the state that admission by disk space depends on.
type Disk struct {
	// UsedBytes sums the bytes of all customers, and FreeBytes is the rest.
	FreeBytes, UsedBytes int64
	CustomerCount        int
}

// CountFreeBytes returns how many bytes a customer that has ownBytes may add. The other customers' guaranteed shares stay free.
func (d Disk) CountFreeBytes(ownBytes int64) int64 {
	customerCount := int64(max(d.CustomerCount, 1))
	shareBytes := max(d.FreeBytes+d.UsedBytes, 0) / diskGuaranteeDivisor / customerCount
	return max(d.FreeBytes-shareBytes*(customerCount-1), min(d.FreeBytes, shareBytes-ownBytes), 0)
}
