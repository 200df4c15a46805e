package server

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// historyScanQueue runs one scan of the history at a time for each customer, so that its listings delay only each other.
type historyScanQueue struct {
	// byCustomer has the running scan first. A scan calls onIdle once.
	byCustomer map[fleet.CustomerID][]func(onIdle func())
}

func (h *Host) addHistoryScan(customer fleet.CustomerID, scan func(onIdle func())) {
	queue := &h.historyScans
	if queue.byCustomer == nil {
		queue.byCustomer = map[fleet.CustomerID][]func(func()){}
	}
	if queue.byCustomer[customer] = append(queue.byCustomer[customer], scan); len(queue.byCustomer[customer]) == 1 {
		h.startHistoryScan(customer)
	}
}

func (h *Host) startHistoryScan(customer fleet.CustomerID) {
	byCustomer := h.historyScans.byCustomer
	byCustomer[customer][0](func() {
		if byCustomer[customer][0], byCustomer[customer] = nil, byCustomer[customer][1:]; len(byCustomer[customer]) == 0 {
			delete(byCustomer, customer)
		} else {
			h.config.Loop.Post(func() { h.startHistoryScan(customer) })
		}
	})
}

// replyFromHistoryScan is replyFromHistory for a read that may visit all of a customer's records.
func replyFromHistoryScan[Request, Response any](r *replica, call *rpc.Incoming[Request, Response], customer fleet.CustomerID, read func(history.Reader) (Response, error)) {
	reply := func(response Response) { call.ReplyInBackground(func() Response { return response }) }
	r.host.addHistoryScan(customer, func(onIdle func()) {
		tryReadHistory(r, call, read, reply, onIdle, func() { replyFromHistoryScan(r, call, customer, read) })
	})
}
