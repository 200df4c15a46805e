package frozen

// DependencyWait is the part of a Position that concerns the stream's chain of dependencies. It is zero without a dependency.
type DependencyWait struct {
	// Root is the first stream of the chain. RootBytes and RootUnreleasedBytes are from its Position.
	Root, RootBytes, RootUnreleasedBytes uint64
	// The link carries ChainBytes of dependents from the delivery of Root to that of the stream's own dependency, and then FinalBytes of them.
	ChainBytes, FinalBytes uint64
}

// BuildDependentPosition returns the position of pendingBytes that depend on the stream of p, and directly follow it.
func (p Position) BuildDependentPosition(pendingBytes uint64) Position {
	wait := p.Wait
	if wait.Root == 0 {
		wait = DependencyWait{Root: p.Number, RootBytes: p.Bytes, RootUnreleasedBytes: p.UnreleasedBytes}
	}
	wait.ChainBytes, wait.FinalBytes = wait.ChainBytes+wait.FinalBytes, pendingBytes
	return Position{Bytes: p.Bytes + pendingBytes, UnreleasedBytes: max(pendingBytes, 1), PendingBytes: pendingBytes, Wait: wait}
}
