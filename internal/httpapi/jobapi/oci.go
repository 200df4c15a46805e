package jobapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/oci/distribution"
	"github.com/kovarra-orbital/passvpn/internal/oci/server"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file serves the OCI distribution API below /v2/. A token is the password, with any user name.

func ServeOCI(h *call.Handler, writer http.ResponseWriter, incoming *http.Request) {
	if _, token, isBasic := incoming.BasicAuth(); isBasic {
		incoming = incoming.Clone(incoming.Context())
		incoming.Header.Set("Authorization", "Bearer "+token)
	}
	r, cancel := h.NewRequest(writer, incoming)
	defer cancel(nil)
	writer.Header().Set("Docker-Distribution-API-Version", "registry/2.0")
	if err := runOCIRequest(r, cancel); err != nil {
		if r.Context.Err() != nil {
			err = context.Cause(r.Context)
		}
		distribution.WriteError(writer, convertOCIError(r, err))
		r.DelayReset()
	}
}

func runOCIRequest(r *call.Request, cancel context.CancelCauseFunc) error {
	finish, err := r.AdmitAccount(call.AccessGranted, cancel)
	if err != nil {
		return err
	}
	defer finish()
	if err := requireCustomer(r); err != nil {
		return err
	}
	if r.Incoming.Method == http.MethodPost { // It starts an upload. A refusal of a later request would make the client discard that.
		if err := r.AdmitRequest(); err != nil {
			return err
		}
	}
	err = server.ServeRequest(server.Caller{
		Store: r.Blobs, Customer: r.Account.Customer, CheckGrant: r.CheckGrant,
		ReserveBody: func() (func(), error) { return reserveJobBody(r) },
		IsGranted:   func(access grant.Access) bool { return r.IsGranted(access) },
	}, r.Writer, r.Incoming.WithContext(r.Context))
	return r.ConfirmAnswer(err)
}

// convertOCIError also sets the headers that belong to the error.
func convertOCIError(r *call.Request, err error) error {
	if distribution.IsProtocolError(err) {
		return err
	}
	failure := r.ConvertError(err)
	switch {
	case failure.Code == api.CodeUnauthenticated:
		r.Writer.Header().Set("WWW-Authenticate", `Basic realm="passvpn"`)
		return fmt.Errorf("%w: expected a valid token as the password; run passvpn registry login", ociregistry.ErrUnauthorized)
	case failure.Reason == blob.ReasonQuota:
		return fmt.Errorf("%w: %s; delete tags, or ask for a larger quota", ociregistry.ErrDenied, failure.Message)
	case failure.Code == api.CodeForbidden:
		return fmt.Errorf("%w: %s", ociregistry.ErrDenied, failure.Message)
	case failure.Code == api.CodeTooManyRequests || failure.Reason == shard.ReasonOverloaded:
		r.Writer.Header().Set("Retry-After", strconv.Itoa(int(max(shard.LocalRetryDelay.Seconds(), 1))))
		return fmt.Errorf("%w: %s", ociregistry.ErrTooManyRequests, failure.Message)
	default:
		return distribution.NewStatusError(call.StatusByCode[failure.Code], failure)
	}
}
