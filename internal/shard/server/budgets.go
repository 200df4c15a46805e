package server

import (
	"github.com/kovarra-orbital/passvpn/internal/credit"
)

const (
	// writeMemoryBytes is at most a send queue, whose overflow would make a gateway repeat all of its calls.
	writeMemoryBytes   = 32 << 20
	receiveMemoryBytes = 88 << 20
	// exportMemoryBytes gives one spacecraft 1.3 s of the fastest downlink.
	exportMemoryBytes = 384 << 20
	replicationBytes  = 3 << 20
)

// nodeBudgets has the memory and the network that a node's customers share. Each direction
// has its own part of both, so that a download never takes the credit of an upload.
type nodeBudgets struct {
	// writeMemory is for the senders' windows, and receiveMemory for the received bytes that are not yet saved.
	writeMemory, receiveMemory *credit.Budget
	// exportMemory is for the inbox streams that wait for a bucket.
	exportMemory *credit.Budget
	// These are for the large payloads that are in a log but not committed.
	writeReplication, receiveReplication *credit.Budget
}

func newNodeBudgets() *nodeBudgets {
	return &nodeBudgets{
		writeMemory: credit.NewBudget(writeMemoryBytes), receiveMemory: credit.NewBudget(receiveMemoryBytes),
		exportMemory:     credit.NewBudget(exportMemoryBytes),
		writeReplication: credit.NewBudget(replicationBytes), receiveReplication: credit.NewBudget(replicationBytes),
	}
}
