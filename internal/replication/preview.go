package replication

import "github.com/kovarra-orbital/passvpn/internal/wal"

// Previewer is a StateMachine whose node needs its state during recovery, when the replica applies no entry.
type Previewer interface {
	// PreviewCommands runs in Open, after Restore, with the stored commands that are known to be committed.
	// It must not change the replicated state: Apply gets the same commands after recovery.
	PreviewCommands(commands [][]byte) error
}

func (g *group) previewCommittedCommands() error {
	previewer, isPreviewer := g.runner.machine.(Previewer)
	if !isPreviewer {
		return nil
	}
	var commands [][]byte
	for _, entry := range g.storage.Log[:g.storage.GetCommit()-g.storage.Base.Index] {
		if _, command := entry.SplitData(); len(command) > 0 {
			commands = append(commands, command)
		}
	}
	return previewer.PreviewCommands(commands)
}

// saveCommitForPreview logs the commit index of a Previewer on the host's loop, which otherwise only the next entry would carry.
func (g *group) saveCommitForPreview() {
	if g.runner.machineLoop != g.runner.hostLoop || g.storage.Commit >= g.storage.GetAppliedIndex() {
		return
	}
	if _, isPreviewer := g.runner.machine.(Previewer); isPreviewer {
		g.writeInOrder(record{Commit: g.storage.GetAppliedIndex()}, nil, func(wal.Location) {})
	}
}
