package call

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	MaxBodyBytes    = 64 << 10
	bodyReadTimeout = 2 * time.Minute
	resetDelay      = 500 * time.Millisecond
	// maxTextBytes limits labels, idempotency keys and comments.
	maxTextBytes     = 256
	defaultListLimit = 1000
	MaxListLimit     = 50_000
)

// Request is one call in progress, with the registry and plan of its start.
type Request struct {
	*Handler
	Context  context.Context
	Writer   http.ResponseWriter
	Incoming *http.Request
	Query    url.Values
	Registry *fleet.Registry
	// Plan is in cluster time.
	Plan, UTCPlan *plan.Plan
	Token         *fleet.Token
	Account       *fleet.Engineer
	used          *usedAccesses
	// hasUnknownID is set once a conversion has met an ID of which Registry has neither a record nor a tombstone.
	hasUnknownID bool
	bodyDigest   [sha256.Size]byte
	// ParameterErr is the first error of ParseBool and ParseUint.
	ParameterErr error
	IsStreaming  bool
	// ContentLength, unless empty, is that header of a streamed response.
	ContentLength string
}

func (r *Request) SetView(view control.View) {
	r.Registry, r.UTCPlan, r.Plan = view.Registry, view.Plan, r.Control.GetPlan()
}

func (h *Handler) NewRequest(writer http.ResponseWriter, incoming *http.Request) (*Request, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(shard.WithRequestTime(incoming.Context(), h.Clock.Now()))
	r := &Request{Handler: h, Context: ctx, Writer: writer, Incoming: incoming, used: &usedAccesses{}}
	r.SetView(h.Control.GetView())
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	return r, cancel
}

// DelayReset separates an error response from the reset that ends an unread
// request body. If both arrive together, curl discards the response.
func (r *Request) DelayReset() {
	if length := r.Incoming.ContentLength; length < 0 || length > MaxBodyBytes {
		_ = http.NewResponseController(r.Writer).Flush()
		time.Sleep(resetDelay) // With HTTP/1.1, interrupting a read of the body has already cancelled r.ctx.
	}
}

// AdmitAccount authenticates the request, and counts it and watches its token until finish is called.
func (r *Request) AdmitAccount(required Access, cancel context.CancelCauseFunc) (finish func(), _ error) {
	if err := r.authorizeRequest(required); err != nil {
		return nil, err
	}
	RetainConnection(r.Context)
	if r.changeRequestCount(r.Account.ID, 1) > maxAccountRequestCount {
		r.changeRequestCount(r.Account.ID, -1)
		return nil, NewError(api.CodeTooManyRequests, "account %q has %d requests in progress", r.Account.Name, maxAccountRequestCount)
	}
	r.Context = rpc.WithCredentialSource(r.Context, r.newCredentialSource())
	ctx := r.Context // A handler may replace the field.
	watcher := time.AfterFunc(accessCheckInterval, func() { r.watchRevocation(ctx, cancel) })
	return func() {
		watcher.Stop()
		r.changeRequestCount(r.Account.ID, -1)
	}, nil
}

// WithCurrentRegistry returns a copy of a long request, which has the names that were registered since its start.
func (r *Request) WithCurrentRegistry() *Request {
	current := *r
	current.Registry, current.hasUnknownID = r.Control.GetView().Registry, false
	return &current
}

func (r *Request) ParseBool(name string, defaultValue bool) bool {
	if !r.Query.Has(name) {
		return defaultValue
	}
	value, err := strconv.ParseBool(r.Query.Get(name))
	if err != nil && r.ParameterErr == nil {
		r.ParameterErr = NewError(api.CodeInvalidRequest, "%s is %q, expected true or false", name, r.Query.Get(name))
	}
	return value
}

func (r *Request) ParseUint(name string, maxValue uint64) uint64 {
	if !r.Query.Has(name) {
		return 0
	}
	value, err := strconv.ParseUint(r.Query.Get(name), 10, 64)
	if (err != nil || value > maxValue) && r.ParameterErr == nil {
		r.ParameterErr = NewError(api.CodeInvalidRequest, "%s is %q, expected an integer from 0 to %d", name, r.Query.Get(name), maxValue)
	}
	return value
}

func (r *Request) ParseLimit() int {
	return int(cmp.Or(r.ParseUint("limit", MaxListLimit), defaultListLimit))
}

func (r *Request) DecodeBody(target any, maxBytes int64) error {
	controller := http.NewResponseController(r.Writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	data, err := io.ReadAll(http.MaxBytesReader(r.Writer, r.Incoming.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return NewError(api.CodeTooLarge, "the request body exceeds %d bytes", maxBytes)
	} else if err != nil {
		return NewError(api.CodeInvalidRequest, "read request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	r.bodyDigest = sha256.Sum256(data)
	if checker, hasCheck := target.(interface{ CheckEncoding([]byte) error }); hasCheck {
		if err := checker.CheckEncoding(data); err != nil {
			return err
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return NewError(api.CodeInvalidRequest, "invalid JSON body: %v", err)
	}
	if data[0] != '{' || decoder.InputOffset() != int64(len(data)) {
		return NewError(api.CodeInvalidRequest, "invalid JSON body: expected exactly one object")
	}
	return nil
}

func CheckTextLength(name, value string) error {
	if len(value) > maxTextBytes {
		return NewError(api.CodeInvalidRequest, "%s has %d bytes, expected at most %d", name, len(value), maxTextBytes)
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
}

func (r *Request) startStreaming(contentType string) {
	if !r.IsStreaming {
		r.IsStreaming = true
		r.Writer.Header().Set("Content-Type", contentType)
		if r.ContentLength != "" {
			r.Writer.Header().Set("Content-Length", r.ContentLength)
		}
	}
}

// WriteChunk sends part of a streamed response at once.
func (r *Request) WriteChunk(contentType string, data []byte) error {
	r.startStreaming(contentType)
	if _, err := r.Writer.Write(data); err != nil {
		return err
	}
	return http.NewResponseController(r.Writer).Flush()
}

// BufferLine writes a JSON line that is sent with the next flush, or with the end of the response.
func (r *Request) BufferLine(value any) error {
	r.startStreaming("application/x-ndjson")
	return json.NewEncoder(r.Writer).Encode(value)
}

func (r *Request) WriteLine(value any) error {
	if err := r.BufferLine(value); err != nil {
		return err
	}
	return http.NewResponseController(r.Writer).Flush()
}

// DecodeOptionalBody is DecodeBody that leaves target unchanged if the body is empty.
func (r *Request) DecodeOptionalBody(target any, maxBytes int64) error {
	controller, body := http.NewResponseController(r.Writer), bufio.NewReader(r.Incoming.Body)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	if _, err := body.Peek(1); errors.Is(err, io.EOF) {
		_ = controller.SetReadDeadline(time.Time{})
		return nil
	}
	r.Incoming.Body = io.NopCloser(body)
	return r.DecodeBody(target, maxBytes)
}

// BuildRequestID scopes the idempotency key to the account and the operation, and adds a digest of the query and of the body that DecodeBody has read.
func (r *Request) BuildRequestID() string {
	key := r.Incoming.Header.Get(api.IdempotencyKeyHeader)
	if key == "" {
		return ""
	}
	scope := fmt.Sprint("customer ", r.Account.Customer)
	if r.IsOperator() {
		scope = fmt.Sprint("operator ", r.Account.ID)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s %q %s", r.Account.ID, r.Incoming.Method, r.Incoming.URL.Path, key))
	content := sha256.Sum256(append(r.bodyDigest[:], r.Query.Encode()...))
	return fmt.Sprintf("%x%s%.8x%s%s", digest, control.RequestContentSeparator, content, control.RequestScopeSeparator, scope)
}
