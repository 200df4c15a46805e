package jobapi

import (
	"encoding/json"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

const (
	maxJobTargetCount = 30_000
	// maxJobBodyBytes also limits the job requests of one customer that are in progress together.
	maxJobBodyBytes = 4 << 20
	// maxRetryBodyBytes limits a retry or an import.
	maxRetryBodyBytes = 2 << 20
	// maxTotalJobBodyBytes limits those of all customers.
	maxTotalJobBodyBytes = 40 << 20
)

// jobBody counts its targets before they are decoded, and recognizes an earlier release's.
type jobBody struct{ api.CreateJobRequest }

func (*jobBody) CheckEncoding(data []byte) error {
	var counted struct {
		Targets        targetCounter
		Content, Image json.RawMessage
		Operation      string
	}
	if _ = json.Unmarshal(data, &counted); counted.Targets > maxJobTargetCount { // The decoder reports invalid JSON.
		return call.NewError(api.CodeInvalidRequest, "the job has %d targets, expected at most %d", counted.Targets, maxJobTargetCount)
	}
	if counted.Targets > 0 && counted.Content == nil && counted.Image == nil && !isContentless(counted.Operation) {
		return call.NewError(api.CodeInvalidRequest, "the job has no content; if this client is from release 0.3 or earlier, install the gateways' release of passvpn")
	}
	return nil
}

// targetCounter adds up the elements of arrays, because an object can repeat a key.
type targetCounter int

func (c *targetCounter) UnmarshalJSON(data []byte) error {
	var elements []struct{}
	_ = json.Unmarshal(data, &elements) // An element of another type is counted too.
	*c += targetCounter(len(elements))
	return nil
}

// jobBodyBudget has the bytes of the job requests in progress in this process.
var jobBodyBudget = struct {
	sync.Mutex
	totalBytes      int64
	bytesByCustomer map[fleet.CustomerID]int64
}{bytesByCustomer: map[fleet.CustomerID]int64{}}

// reserveJobBody refuses instead of waiting, because an unread body blocks the other requests of its HTTP/2 connection.
func reserveJobBody(r *call.Request) (release func(), err error) {
	budget, customer, byteCount := &jobBodyBudget, r.Account.Customer, min(r.Incoming.ContentLength, maxJobBodyBytes)
	if byteCount < 0 {
		byteCount = maxJobBodyBytes
	}
	addBytes := func(change int64) (isAdded bool) {
		budget.Lock()
		defer budget.Unlock()
		if budget.totalBytes+change > maxTotalJobBodyBytes || budget.bytesByCustomer[customer]+change > maxJobBodyBytes {
			return false
		}
		budget.totalBytes, budget.bytesByCustomer[customer] = budget.totalBytes+change, budget.bytesByCustomer[customer]+change
		return true
	}
	if !addBytes(byteCount) {
		return nil, call.NewError(api.CodeUnavailable, "other job requests leave no memory for a body of %d bytes; retry", byteCount)
	}
	return func() { addBytes(-byteCount) }, nil
}
