package historyindex

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// ScanQueue runs one scan of the history at a time for each customer, so that its listings delay only each other.
type ScanQueue struct {
	loop loop.Loop
	// byCustomer has the running scan first. A scan calls onIdle once.
	byCustomer map[fleet.CustomerID][]func(onIdle func())
}

// NewScanQueue returns the queue for the shards of target.
func NewScanQueue(target loop.Loop) *ScanQueue {
	return &ScanQueue{target, map[fleet.CustomerID][]func(func()){}}
}

// AddScan calls scan once the customer's earlier scans are idle.
func (q *ScanQueue) AddScan(customer fleet.CustomerID, scan func(onIdle func())) {
	if q.byCustomer[customer] = append(q.byCustomer[customer], scan); len(q.byCustomer[customer]) == 1 {
		q.startHistoryScan(customer)
	}
}

func (q *ScanQueue) startHistoryScan(customer fleet.CustomerID) {
	byCustomer := q.byCustomer
	byCustomer[customer][0](func() {
		if byCustomer[customer][0], byCustomer[customer] = nil, byCustomer[customer][1:]; len(byCustomer[customer]) == 0 {
			delete(byCustomer, customer)
		} else {
			q.loop.Post(func() { q.startHistoryScan(customer) })
		}
	})
}

// ReplyFromHistoryScan is ReplyFromHistory for a read that may visit all of a customer's records.
func ReplyFromHistoryScan[Request, Response any](
	queue *ScanQueue, x *Indexer, call *rpc.Incoming[Request, Response], customer fleet.CustomerID, read func(history.Reader) (Response, error),
) {
	reply := func(response Response) { call.ReplyInBackground(func() Response { return response }) }
	queue.AddScan(customer, func(onIdle func()) {
		tryReadHistory(x, x.OpenReader, call, read, reply, onIdle, func() { ReplyFromHistoryScan(queue, x, call, customer, read) })
	})
}
