package agent

// writerEvidence is what an agent without leases has seen of a file's descriptors. See journal/sent-files.md.
type writerEvidence uint8

const (
	evidenceNone writerEvidence = iota
	evidenceOpen
	evidenceClosed
)

// fileActivity sums up the events of one file. They may have begun before the watch, and the kernel merges equal ones, so openCount can be wrong.
type fileActivity struct {
	openCount int
	// watchID, unless 0, is that of a watch on the open file itself. Its events alternate with the directory's, so the kernel merges none.
	watchID int
	// mayLackClose says that a close without that watch may have stood for several.
	mayLackClose bool
	// hasClosedWriter says that a writer has closed the file, and isModified that a write has followed the last such close.
	hasClosedWriter, isModified bool
}

func (f fileActivity) getEvidence() writerEvidence {
	switch {
	case f.openCount > 0 && (f.isModified || !f.mayLackClose), f.isModified && !f.hasClosedWriter:
		return evidenceOpen
	case f.hasClosedWriter && !f.isModified && f.openCount == 0:
		return evidenceClosed
	}
	return evidenceNone
}
