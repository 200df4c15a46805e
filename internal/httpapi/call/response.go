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
	// rejected has the latest rejected response of each customer that holds bytes.
	rejected map[fleet.CustomerID]rejectedResponse
}

type rejectedResponse struct {
	account   fleet.EngineerID
	uri       string
	byteCount int
}

func (b *responseBudget) exceedsShare(customer fleet.CustomerID, byteCount int) bool {
	heldBytes := b.byCustomer[customer]
	return heldBytes > 0 && heldBytes+byteCount > 2*(responseBudgetBytes-b.totalBytes-byteCount)
}

// chargeBytes charges nothing if it fails. The result of a change is never rejected.
func (b *responseBudget) chargeBytes(r *Request, byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byCustomer == nil {
		b.byCustomer, b.rejected = map[fleet.CustomerID]int{}, map[fleet.CustomerID]rejectedResponse{}
	}
	customer := r.Account.Customer
	if r.Incoming.Method == http.MethodGet && b.exceedsShare(customer, byteCount) {
		b.rejected[customer] = rejectedResponse{r.Account.ID, r.Incoming.RequestURI, byteCount}
		return buildResponseLimitError(byteCount)
	}
	b.totalBytes += byteCount
	b.byCustomer[customer] += byteCount
	return nil
}

func (b *responseBudget) returnBytes(customer fleet.CustomerID, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= byteCount
	b.byCustomer[customer] -= byteCount
	delete(b.rejected, customer)
}

func buildResponseLimitError(byteCount int) error {
	return NewError(api.CodeTooManyRequests, "the response has %d bytes, and the customer's other large responses are still being read", byteCount)
}

// RejectRepeat fails for the repeat of a request whose response still has no room, so that it is not computed again.
func (r *Request) RejectRepeat() error {
	if r.Account == nil || r.Incoming.Method != http.MethodGet {
		return nil
	}
	b := &r.responses
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if last := b.rejected[r.Account.Customer]; last.account == r.Account.ID && last.uri == r.Incoming.RequestURI && b.exceedsShare(r.Account.Customer, last.byteCount) {
		return buildResponseLimitError(last.byteCount)
	}
	return nil
}

// WriteResponse sends value as JSON. A large response ends early if the client stops reading, or its token is revoked.
func (r *Request) WriteResponse(value any) error {
	var body bytes.Buffer
	if err := json.NewEncoder(&body).Encode(value); err != nil {
		return err
	}
	controller := http.NewResponseController(r.Writer)
	if length := body.Len(); length > responseChunkBytes && r.Account != nil {
		if err := r.responses.chargeBytes(r, length); err != nil {
			return err
		}
		defer r.responses.returnBytes(r.Account.Customer, length)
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
