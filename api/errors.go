// Package api holds the JSON types of the HTTP API, its OpenAPI description and
// the profile file format. Types only ever gain fields. Times are RFC 3339 in
// cluster time, and sizes are bytes.
package api

import "time"

// ErrorCode is the stable name of a failure.
type ErrorCode string

// The error codes, with their HTTP status.
const (
	CodeInvalidRequest   ErrorCode = "invalid_request"    // 400
	CodeUnauthenticated  ErrorCode = "unauthenticated"    // 401
	CodeForbidden        ErrorCode = "forbidden"          // 403
	CodeNotFound         ErrorCode = "not_found"          // 404, also for what another customer owns
	CodeMethodNotAllowed ErrorCode = "method_not_allowed" // 405
	CodeConflict         ErrorCode = "conflict"           // 409
	CodeContentMismatch  ErrorCode = "content_mismatch"   // 409: the idempotency key was used for other content
	CodeKeyUnverifiable  ErrorCode = "key_unverifiable"   // 409: the idempotency key may have been in history that is lost
	CodeBlobMissing      ErrorCode = "blob_missing"       // 409: the customer's store lacks the content of a push
	CodeForceRequired    ErrorCode = "force_required"     // 409
	CodeStreamCut        ErrorCode = "stream_cut"         // 410: the direction ended without a FIN
	CodeReleased         ErrorCode = "released"           // 410: the bytes were delivered or expired
	CodeTooLarge         ErrorCode = "too_large"          // 413
	CodeTooManyRequests  ErrorCode = "too_many_requests"  // 429
	CodeInternal         ErrorCode = "internal"           // 500
	CodeUnavailable      ErrorCode = "unavailable"        // 503: try another gateway
	CodeOutcomeUnknown   ErrorCode = "outcome_unknown"    // 504: bytes after SavedBytes may still be saved and delivered
	CodeRefused          ErrorCode = "refused"            // 507: the refused bytes are never delivered
)

// ReasonNoQuorum is the reason of a refusal that another gateway may not give.
const ReasonNoQuorum = "no_quorum"

// DeviceKeyHeader names the request header with a device's public key. If the token is rejected, and
// that device has no access either, the error has ReasonDeviceRevoked.
const DeviceKeyHeader, ReasonDeviceRevoked = "Passvpn-Device-Key", "device_revoked"

// ReasonSlowCommit is the reason of the events of a write that reachable gateways have not saved for seconds.
const ReasonSlowCommit = "slow_commit"

// IsServedBeforeCommit reports whether an event with reason can appear twice: before and after it is committed.
func IsServedBeforeCommit(reason string) bool {
	return reason == ReasonNoQuorum || reason == ReasonSlowCommit
}

// Error is the body of every response with a status of 400 or above.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// Reason and RetryAt are set for CodeRefused. RetryAt is absent for a size that can never fit.
	Reason  string    `json:"reason,omitempty"`
	RetryAt time.Time `json:"retry_at,omitzero"`
	// StreamID and SavedBytes say where a failed upload can resume.
	StreamID   string  `json:"stream_id,omitempty"`
	SavedBytes *uint64 `json:"saved_bytes,omitempty"`
}

func (e *Error) Error() string { return e.Message }
