package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	maxBodyBytes    = 64 << 10
	bodyReadTimeout = 2 * time.Minute
	resetDelay      = 500 * time.Millisecond
	// maxTextBytes limits labels, idempotency keys and comments.
	maxTextBytes     = 256
	defaultListLimit = 1000
	maxListLimit     = 50_000
)

// request is one call in progress, with the registry and plan of its start.
type request struct {
	*handler
	ctx      context.Context
	writer   http.ResponseWriter
	incoming *http.Request
	query    url.Values
	registry *fleet.Registry
	// plan is in cluster time.
	plan, utcPlan *plan.Plan
	token         *fleet.Token
	account       *fleet.Engineer
	used          *usedAccesses
	// parameterErr is the first error of parseBool and parseUint.
	parameterErr error
	isStreaming  bool
	// contentLength, unless empty, is that header of a streamed response.
	contentLength string
}

func (r *request) setView(view control.View) {
	r.registry, r.utcPlan, r.plan = view.Registry, view.Plan, r.Control.GetPlan()
}

func (h *handler) newRequest(writer http.ResponseWriter, incoming *http.Request) (*request, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(shard.WithRequestTime(incoming.Context(), h.Clock.Now()))
	call := &request{handler: h, ctx: ctx, writer: writer, incoming: incoming, used: &usedAccesses{}}
	call.setView(h.Control.GetView())
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	return call, cancel
}

func (h *handler) serveEndpoint(operation endpoint, writer http.ResponseWriter, incoming *http.Request) {
	call, cancel := h.newRequest(writer, incoming)
	defer cancel(nil)
	err := call.runEndpoint(operation, cancel)
	switch {
	case err != nil && call.isStreaming:
		// A clean end would tell the client that the body is complete.
		panic(http.ErrAbortHandler)
	case errors.Is(err, context.Canceled):
		h.writeError(writer, cmp.Or(context.Cause(call.ctx), err))
	case err != nil:
		h.writeError(writer, err)
		call.delayReset()
	}
}

// delayReset separates an error response from the reset that ends an unread
// request body. If both arrive together, curl discards the response.
func (r *request) delayReset() {
	if length := r.incoming.ContentLength; length < 0 || length > maxBodyBytes {
		_ = http.NewResponseController(r.writer).Flush()
		time.Sleep(resetDelay) // With HTTP/1.1, interrupting a read of the body has already cancelled r.ctx.
	}
}

// admitAccount authenticates the request, and counts it and watches its token until finish is called.
func (r *request) admitAccount(required access, cancel context.CancelCauseFunc) (finish func(), _ error) {
	if err := r.authorizeRequest(required); err != nil {
		return nil, err
	}
	retainConnection(r.ctx)
	if r.changeRequestCount(r.account.ID, 1) > maxAccountRequestCount {
		r.changeRequestCount(r.account.ID, -1)
		return nil, newError(api.CodeTooManyRequests, "account %q has %d requests in progress", r.account.Name, maxAccountRequestCount)
	}
	r.ctx = rpc.WithCredentialSource(r.ctx, r.newCredentialSource())
	watcher := time.AfterFunc(accessCheckInterval, func() { r.watchRevocation(cancel) })
	return func() {
		watcher.Stop()
		r.changeRequestCount(r.account.ID, -1)
	}, nil
}

func (r *request) runEndpoint(operation endpoint, cancel context.CancelCauseFunc) error {
	var err error
	if required := r.resolveAccess(operation.access); required != accessPublic {
		finish, err := r.admitAccount(required, cancel)
		if err != nil {
			return err
		}
		defer finish()
	}
	if r.query, err = url.ParseQuery(r.incoming.URL.RawQuery); err != nil {
		return newError(api.CodeInvalidRequest, "invalid query: %v", err)
	}
	for name, values := range r.query {
		if !slices.Contains(strings.Fields(operation.parameters), name) || len(values) > 1 {
			return newError(api.CodeInvalidRequest, "query parameter %q is unknown or repeated; expected any of [%s]", name, operation.parameters)
		}
	}
	if err := r.rejectUnexpectedBody(operation); err != nil {
		return err
	}
	if operation.startsWork() {
		if err := r.admitRequest(); err != nil {
			return err
		}
	}
	response, err := operation.serve(r)
	if err != nil || response == nil {
		return err
	}
	return r.writeResponse(response)
}

// withCurrentRegistry returns a copy of a long request, which has the names that were registered since its start.
func (r *request) withCurrentRegistry() *request {
	current := *r
	current.registry = r.Control.GetView().Registry
	return &current
}

func (r *request) parseBool(name string, defaultValue bool) bool {
	if !r.query.Has(name) {
		return defaultValue
	}
	value, err := strconv.ParseBool(r.query.Get(name))
	if err != nil && r.parameterErr == nil {
		r.parameterErr = newError(api.CodeInvalidRequest, "%s is %q, expected true or false", name, r.query.Get(name))
	}
	return value
}

func (r *request) parseUint(name string, maxValue uint64) uint64 {
	if !r.query.Has(name) {
		return 0
	}
	value, err := strconv.ParseUint(r.query.Get(name), 10, 64)
	if (err != nil || value > maxValue) && r.parameterErr == nil {
		r.parameterErr = newError(api.CodeInvalidRequest, "%s is %q, expected an integer from 0 to %d", name, r.query.Get(name), maxValue)
	}
	return value
}

func (r *request) parseLimit() int {
	return int(cmp.Or(r.parseUint("limit", maxListLimit), defaultListLimit))
}

func (r *request) decodeBody(target any, maxBytes int64) error {
	controller := http.NewResponseController(r.writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	data, err := io.ReadAll(http.MaxBytesReader(r.writer, r.incoming.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newError(api.CodeTooLarge, "the request body exceeds %d bytes", maxBytes)
	} else if err != nil {
		return newError(api.CodeInvalidRequest, "read request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if checker, hasCheck := target.(interface{ checkEncoding([]byte) error }); hasCheck {
		if err := checker.checkEncoding(data); err != nil {
			return err
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newError(api.CodeInvalidRequest, "invalid JSON body: %v", err)
	}
	if data[0] != '{' || decoder.InputOffset() != int64(len(data)) {
		return newError(api.CodeInvalidRequest, "invalid JSON body: expected exactly one object")
	}
	return nil
}

func checkTextLength(name, value string) error {
	if len(value) > maxTextBytes {
		return newError(api.CodeInvalidRequest, "%s has %d bytes, expected at most %d", name, len(value), maxTextBytes)
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
}

func (r *request) startStreaming(contentType string) {
	if !r.isStreaming {
		r.isStreaming = true
		r.writer.Header().Set("Content-Type", contentType)
		if r.contentLength != "" {
			r.writer.Header().Set("Content-Length", r.contentLength)
		}
	}
}

// writeChunk sends part of a streamed response at once.
func (r *request) writeChunk(contentType string, data []byte) error {
	r.startStreaming(contentType)
	if _, err := r.writer.Write(data); err != nil {
		return err
	}
	return http.NewResponseController(r.writer).Flush()
}

// bufferLine writes a JSON line that is sent with the next flush, or with the end of the response.
func (r *request) bufferLine(value any) error {
	r.startStreaming("application/x-ndjson")
	return json.NewEncoder(r.writer).Encode(value)
}

func (r *request) writeLine(value any) error {
	if err := r.bufferLine(value); err != nil {
		return err
	}
	return http.NewResponseController(r.writer).Flush()
}
