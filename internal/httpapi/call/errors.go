package call

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

var StatusByCode = map[api.ErrorCode]int{
	api.CodeInvalidRequest:   http.StatusBadRequest,
	api.CodeUnauthenticated:  http.StatusUnauthorized,
	api.CodeForbidden:        http.StatusForbidden,
	api.CodeNotFound:         http.StatusNotFound,
	api.CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	api.CodeConflict:         http.StatusConflict,
	api.CodeContentMismatch:  http.StatusConflict,
	api.CodeKeyUnverifiable:  http.StatusConflict,
	api.CodeBlobMissing:      http.StatusConflict,
	api.CodeForceRequired:    http.StatusConflict,
	api.CodeStreamCut:        http.StatusGone,
	api.CodeReleased:         http.StatusGone,
	api.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	api.CodeTooManyRequests:  http.StatusTooManyRequests,
	api.CodeInternal:         http.StatusInternalServerError,
	api.CodeUnavailable:      http.StatusServiceUnavailable,
	api.CodeOutcomeUnknown:   http.StatusGatewayTimeout,
	api.CodeRefused:          http.StatusInsufficientStorage,
}

var codesByCause = []struct {
	cause error
	code  api.ErrorCode
}{
	{shard.ErrNotFound, api.CodeNotFound},
	{job.ErrJobNotFound, api.CodeNotFound},
	{job.ErrJobTooLarge, api.CodeInvalidRequest},
	{job.ErrContentMissing, api.CodeBlobMissing},
	{job.ErrRolloutState, api.CodeConflict},
	{job.ErrJobIDInUse, api.CodeContentMismatch},
	{blob.ErrOffset, api.CodeConflict},
	{blob.ErrDigestMismatch, api.CodeContentMismatch},
	{blob.ErrDerivation, api.CodeConflict},
	{shard.ErrRecordLimit, api.CodeRefused},
	{shard.ErrRevoked, api.CodeUnauthenticated},
	{shard.ErrForbidden, api.CodeForbidden},
	{grant.ErrDenied, api.CodeForbidden},
	{shard.ErrFenced, api.CodeConflict},
	{shard.ErrConflict, api.CodeConflict},
	{shard.ErrUnavailable, api.CodeUnavailable},
	{shard.ErrOutcomeUnknown, api.CodeOutcomeUnknown},
	{shard.ErrContentMismatch, api.CodeContentMismatch},
	{shard.ErrCut, api.CodeStreamCut},
	{shard.ErrFreed, api.CodeReleased},
	{shard.ErrInvalidCursor, api.CodeInvalidRequest},
	{plan.ErrInvalid, api.CodeInvalidRequest},
	{plan.ErrVersionMismatch, api.CodeConflict},
	{control.ErrInvalid, api.CodeInvalidRequest},
	{control.ErrNotFound, api.CodeNotFound},
	{control.ErrKeyReused, api.CodeContentMismatch},
	{control.ErrConflict, api.CodeConflict},
	{control.ErrVersionMismatch, api.CodeConflict},
	{control.ErrSignInRefused, api.CodeForbidden},
	{control.ErrForceRequired, api.CodeForceRequired},
	{context.Canceled, api.CodeUnavailable},
	{context.DeadlineExceeded, api.CodeUnavailable},
}

func NewError(code api.ErrorCode, format string, arguments ...any) error {
	return &api.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func NewNotFoundError(kind, name string) error {
	return NewError(api.CodeNotFound, "%s %q not found", kind, name)
}

func (h *Handler) convertToUTC(clusterTime fleet.Time) fleet.Time {
	return h.Control.GetView().Registry.ConvertToUTC(clusterTime)
}

func (h *Handler) ConvertError(err error) *api.Error {
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return failure
	}
	if refusal, ok := errors.AsType[*shard.RefusalError](err); ok {
		inUTC := &shard.RefusalError{Reason: refusal.Reason, RetryAt: h.convertToUTC(refusal.RetryAt)}
		return &api.Error{Code: api.CodeRefused, Message: strings.Replace(err.Error(), refusal.Error(), inUTC.Error(), 1), Reason: refusal.Reason, RetryAt: inUTC.RetryAt.ToTime()}
	}
	if loss, ok := errors.AsType[*shard.KeyLossError](err); ok {
		inUTC := &shard.KeyLossError{LostUntil: h.convertToUTC(loss.LostUntil)}
		return &api.Error{Code: api.CodeKeyUnverifiable, Message: inUTC.Error() + "; if it was not used before then, repeat with is_key_new (send --new-key)"}
	}
	for _, entry := range codesByCause {
		if errors.Is(err, entry.cause) {
			return &api.Error{Code: entry.code, Message: err.Error()}
		}
	}
	h.Logger.Error("API request failed", "error", err)
	return &api.Error{Code: api.CodeInternal, Message: "internal error; see the log of " + h.Gateway}
}

func (h *Handler) WriteError(writer http.ResponseWriter, err error) {
	failure := h.ConvertError(err)
	switch failure.Code {
	case api.CodeRefused, api.CodeUnavailable, api.CodeTooManyRequests:
		if failure.Code == api.CodeRefused && failure.RetryAt.IsZero() {
			break
		}
		delay := failure.RetryAt.Sub(h.convertToUTC(h.Clock.Now()).ToTime())
		writer.Header().Set("Retry-After", strconv.Itoa(int(max(1, math.Ceil(delay.Seconds())))))
	case api.CodeUnauthenticated:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	default:
	}
	writeJSON(writer, StatusByCode[failure.Code], failure)
}
