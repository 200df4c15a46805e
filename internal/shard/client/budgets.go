package client

import (
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/credit"
)

const (
	// The memory for direct downloads is this part of the gateway's memory limit, and at least directMemoryBytes.
	// It bounds their rate to itself divided by the time for which a segment waits, which is up to a second on a busy gateway.
	directMemoryDivisor = 24
	directMemoryBytes   = 80 << 20
	// maxDirectOverdraftBytes takes what a holder sends on the credit that it had when the budget ran out.
	maxDirectOverdraftBytes = 128 << 20
	// readBytes is a quarter of a send queue.
	readBytes = 8 << 20
)

// clientBudgets has the memory and the network that the downloads of a node's clients share.
type clientBudgets struct {
	// directMemory is for fetched segments that wait for a client.
	directMemory *credit.Budget
	// reads has, by leader, the budget for the bytes that were requested from it.
	reads sync.Map
}

func newClientBudgets() *clientBudgets {
	return &clientBudgets{directMemory: credit.NewBudget(directMemoryBytes)}
}

// SetMemoryLimit sizes the memory for direct downloads. Call it before the loops run.
func (n *Node) SetMemoryLimit(limitBytes int64) {
	n.budgets.directMemory = credit.NewBudget(max(limitBytes/directMemoryDivisor, directMemoryBytes))
}

// CountDirectMemoryBytes returns the memory that direct downloads take.
func (n *Node) CountDirectMemoryBytes() int64 { return n.budgets.directMemory.CountUsedBytes() }

func (b *clientBudgets) getReadBudget(leader string) *credit.Budget {
	budget, _ := b.reads.LoadOrStore(leader, credit.NewBudget(readBytes))
	return budget.(*credit.Budget)
}
