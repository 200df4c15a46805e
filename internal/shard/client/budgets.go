package client

import (
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/credit"
)

const (
	directMemoryBytes  = 80 << 20
	handoffMemoryBytes = 48 << 20
	// readBytes is a quarter of a send queue.
	readBytes = 8 << 20
)

// clientBudgets has the memory and the network that the downloads of a node's clients share.
type clientBudgets struct {
	// directMemory is for direct segments that wait for a client, and handoffMemory for those that wait for their leader.
	directMemory, handoffMemory *credit.Budget
	// handoffNetwork is for the part of the latter that has been sent.
	handoffNetwork *credit.Budget
	// reads has, by leader, the budget for the bytes that were requested from it.
	reads sync.Map
}

func newClientBudgets() *clientBudgets {
	return &clientBudgets{
		directMemory: credit.NewBudget(directMemoryBytes), handoffMemory: credit.NewBudget(handoffMemoryBytes), handoffNetwork: credit.NewBudget(readBytes),
	}
}

func (b *clientBudgets) getReadBudget(leader string) *credit.Budget {
	budget, _ := b.reads.LoadOrStore(leader, credit.NewBudget(readBytes))
	return budget.(*credit.Budget)
}
