package admission

// This file divides the resources that the customers of all spacecraft share on one node.

// Disk is the state that admission by disk space depends on.
type Disk struct {
	// UsedBytes sums the bytes of all customers, and FreeBytes is the rest.
	FreeBytes, UsedBytes int64
	CustomerCount        int
}
