package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/oci/distribution"
	"github.com/kovarra-orbital/passvpn/internal/oci/server"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file serves the OCI distribution API below /v2/. A token is the password, with any user name.

func (h *handler) serveOCI(writer http.ResponseWriter, incoming *http.Request) {
	if _, token, isBasic := incoming.BasicAuth(); isBasic {
		incoming = incoming.Clone(incoming.Context())
		incoming.Header.Set("Authorization", "Bearer "+token)
	}
	call, cancel := h.newRequest(writer, incoming)
	defer cancel(nil)
	writer.Header().Set("Docker-Distribution-API-Version", "registry/2.0")
	if err := call.runOCIRequest(cancel); err != nil {
		if call.ctx.Err() != nil {
			err = context.Cause(call.ctx)
		}
		distribution.WriteError(writer, call.convertOCIError(err))
		call.delayReset()
	}
}

func (r *request) runOCIRequest(cancel context.CancelCauseFunc) error {
	finish, err := r.admitAccount(accessGranted, cancel)
	if err != nil {
		return err
	}
	defer finish()
	if err := r.requireCustomer(); err != nil {
		return err
	}
	if r.incoming.Method == http.MethodPost { // It starts an upload. A refusal of a later request would make the client discard that.
		if err := r.admitRequest(); err != nil {
			return err
		}
	}
	return server.ServeRequest(server.Caller{
		Store: r.Blobs, Customer: r.account.Customer, CheckGrant: r.checkGrant, ReserveBody: r.reserveJobBody,
		IsGranted: func(access grant.Access) bool { return r.isGranted(access) },
	}, r.writer, r.incoming.WithContext(r.ctx))
}

// convertOCIError also sets the headers that belong to the error.
func (r *request) convertOCIError(err error) error {
	if distribution.IsProtocolError(err) {
		return err
	}
	failure := r.convertError(err)
	switch {
	case failure.Code == api.CodeUnauthenticated:
		r.writer.Header().Set("WWW-Authenticate", `Basic realm="passvpn"`)
		return fmt.Errorf("%w: expected a valid token as the password; run passvpn registry login", ociregistry.ErrUnauthorized)
	case failure.Reason == blob.ReasonQuota:
		return fmt.Errorf("%w: %s; delete tags, or ask for a larger quota", ociregistry.ErrDenied, failure.Message)
	case failure.Code == api.CodeForbidden:
		return fmt.Errorf("%w: %s", ociregistry.ErrDenied, failure.Message)
	case failure.Code == api.CodeTooManyRequests || failure.Reason == shard.ReasonOverloaded:
		r.writer.Header().Set("Retry-After", strconv.Itoa(int(max(shard.LocalRetryDelay.Seconds(), 1))))
		return fmt.Errorf("%w: %s", ociregistry.ErrTooManyRequests, failure.Message)
	default:
		return distribution.NewStatusError(statusByCode[failure.Code], failure)
	}
}
