package call

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A client must read responseChunkBytes of a JSON response in each responseWriteTimeout.
	responseChunkBytes   = 64 << 10
	responseWriteTimeout = time.Minute
	// responseBudgetBytes is a gateway's memory for the responses above responseChunkBytes that are being written.
	responseBudgetBytes = 128 << 20
)

// responseBudget lets a customer hold one response, or twice as much as the budget has free.
type responseBudget struct {
	mutex      sync.Mutex
	totalBytes int
	byCustomer map[fleet.CustomerID]int
}

// chargeBytes reports false, and charges nothing, if mayReject and the customer has used its share.
func (b *responseBudget) chargeBytes(customer fleet.CustomerID, byteCount int, mayReject bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if heldBytes := b.byCustomer[customer]; mayReject && heldBytes > 0 && heldBytes+byteCount > 2*(responseBudgetBytes-b.totalBytes-byteCount) {
		return false
	}
	if b.byCustomer == nil {
		b.byCustomer = map[fleet.CustomerID]int{}
	}
	b.totalBytes += byteCount
	b.byCustomer[customer] += byteCount
	return true
}

// WriteResponse sends value as JSON. A large response ends early if the client stops reading, or its token is revoked.
func (r *Request) WriteResponse(value any) error {
	var body bytes.Buffer
	if err := json.NewEncoder(&body).Encode(value); err != nil {
		return err
	}
	controller := http.NewResponseController(r.Writer)
	if length := body.Len(); length > responseChunkBytes && r.Account != nil {
		// The result of a change is never withheld.
		if !r.responses.chargeBytes(r.Account.Customer, length, r.Incoming.Method == http.MethodGet) {
			return NewError(api.CodeTooManyRequests, "the response has %d bytes, and the customer's other large responses are still being read", length)
		}
		defer r.responses.chargeBytes(r.Account.Customer, -length, false)
		interrupted := make(chan struct{})
		stop := context.AfterFunc(r.Context, func() {
			defer close(interrupted)
			_ = controller.SetWriteDeadline(time.Now())
		})
		defer func() {
			if !stop() {
				<-interrupted
			}
		}()
	}
	r.startStreaming("application/json")
	for chunk := range slices.Chunk(body.Bytes(), responseChunkBytes) {
		if _ = controller.SetWriteDeadline(time.Now().Add(responseWriteTimeout)); body.Len() > responseChunkBytes && r.Context.Err() != nil {
			return r.Context.Err()
		}
		if _, err := r.Writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
