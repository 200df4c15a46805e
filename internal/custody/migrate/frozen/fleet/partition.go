package fleet

// PartitionCount is the number of sets of shards that a gateway can run in parallel. It is part of the node protocol, and of no stored format.
// It is prime, because placement gives each gateway every Nth shard. See journal/data-loops.md.
const PartitionCount = 7

// GetPartition returns the index of a shard's partition.
func (g GroupID) GetPartition() int { return int(g % PartitionCount) }
