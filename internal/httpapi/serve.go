package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func serveEndpoint(h *call.Handler, operation endpoint, writer http.ResponseWriter, incoming *http.Request) {
	r, cancel := h.NewRequest(writer, incoming)
	defer cancel(nil)
	err := runEndpoint(r, operation, cancel)
	switch {
	case err != nil && r.IsStreaming:
		// A clean end would tell the client that the body is complete.
		panic(http.ErrAbortHandler)
	case errors.Is(err, context.Canceled):
		h.WriteError(writer, cmp.Or(context.Cause(r.Context), err))
	case err != nil:
		h.WriteError(writer, err)
		r.DelayReset()
	}
}

func runEndpoint(r *call.Request, operation endpoint, cancel context.CancelCauseFunc) error {
	var err error
	if required := r.ResolveAccess(operation.access); required != call.AccessPublic {
		finish, err := r.AdmitAccount(required, cancel)
		if err != nil {
			return operation.confirmAnswer(r, err)
		}
		defer finish()
	}
	if r.Query, err = url.ParseQuery(r.Incoming.URL.RawQuery); err != nil {
		return call.NewError(api.CodeInvalidRequest, "invalid query: %v", err)
	}
	for name, values := range r.Query {
		if !slices.Contains(strings.Fields(operation.parameters), name) || len(values) > 1 {
			return call.NewError(api.CodeInvalidRequest, "query parameter %q is unknown or repeated; expected any of [%s]", name, operation.parameters)
		}
	}
	if err := rejectUnexpectedBody(r, operation); err != nil {
		return err
	}
	if err := r.RejectRepeat(); err != nil {
		return err
	}
	if operation.startsWork() {
		if err := r.AdmitRequest(); err != nil {
			return err
		}
	}
	response, err := operation.serve(r)
	if err = operation.confirmAnswer(r, err); err != nil || response == nil {
		return err
	}
	return r.WriteResponse(response)
}

// confirmAnswer exempts the endpoints that must work without a quorum.
func (e endpoint) confirmAnswer(r *call.Request, err error) error {
	if e.access == call.AccessDiagnostic || e.access == call.AccessRecovery || e.access == call.AccessOverride {
		return err
	}
	return r.ConfirmAnswer(err)
}

// startsWork reports whether the endpoint needs AdmitRequest. A stream's open and uploads have their own admission, with an event.
func (e endpoint) startsWork() bool {
	if e.method != http.MethodPost && e.method != http.MethodPut || e.access != call.AccessEngineer && e.access != call.AccessGranted {
		return false
	}
	return !slices.Contains([]string{"streams", "data", "acknowledge", "abort", "cancel", "stream-cancellations", "pause", "halt"}, path.Base(e.path))
}

// rejectUnexpectedBody fails if a change that takes no body has one with a field. To ignore the field could widen the change.
func rejectUnexpectedBody(r *call.Request, operation endpoint) error {
	bodies, err := getDescribedBodies()
	if err != nil || operation.method == http.MethodGet || bodies[operation.path][strings.ToLower(operation.method)].RequestBody != nil {
		return err
	}
	return r.DecodeOptionalBody(&struct{}{}, call.MaxBodyBytes)
}
