package leader

import (
	"github.com/kovarra-orbital/passvpn/internal/credit"
)

const (
	// WriteMemoryBytes is at most a send queue, whose overflow would make a gateway repeat all of its calls.
	WriteMemoryBytes   = 32 << 20
	ReceiveMemoryBytes = 88 << 20
	// exportMemoryBytes gives one spacecraft 1.3 s of the fastest downlink.
	exportMemoryBytes = 384 << 20
	ReplicationBytes  = 3 << 20
	// progressReplicationBytes gives 1,000 uploads a piece every 4 s, at commits of 0.25 s.
	progressReplicationBytes = ReplicationBytes / 4
)

// Budgets has the memory and the network that a node's customers share. Each direction
// has its own part of both, so that a download never takes the credit of an upload.
type Budgets struct {
	// WriteMemory is for the senders' windows, and ReceiveMemory for the received bytes that are not yet saved.
	WriteMemory, ReceiveMemory *credit.Budget
	// ExportMemory is for the inbox streams that wait for a bucket.
	ExportMemory *credit.Budget
	// These are for the large bodies that are in a log but not committed.
	WriteReplication, ReceiveReplication *credit.Budget
	// ProgressReplication is for the small pieces of the uploads that wait for WriteReplication.
	ProgressReplication *credit.Budget
}

func NewBudgets() *Budgets {
	return &Budgets{
		WriteMemory: credit.NewBudget(WriteMemoryBytes), ReceiveMemory: credit.NewBudget(ReceiveMemoryBytes),
		ExportMemory:     credit.NewBudget(exportMemoryBytes),
		WriteReplication: credit.NewBudget(ReplicationBytes), ReceiveReplication: credit.NewBudget(ReplicationBytes),
		ProgressReplication: credit.NewBudget(progressReplicationBytes),
	}
}
