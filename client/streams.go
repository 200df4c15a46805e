package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

// escapeSegment keeps any text, even "" or "..", within one path segment.
func escapeSegment(text string) string {
	if text == "" {
		return "%20"
	}
	return strings.ReplaceAll(url.PathEscape(text), ".", "%2E")
}

func buildStreamPath(id string) string { return "/v1/streams/" + escapeSegment(id) }

// buildQuery omits zero values.
func buildQuery(parameters map[string]any) string {
	query := url.Values{}
	for name, value := range parameters {
		if !reflect.ValueOf(value).IsZero() {
			query.Set(name, fmt.Sprint(value))
		}
	}
	return "?" + query.Encode()
}

// OpenStream commits a new, empty stream. It is neither connected nor listed until its first Upload or read.
// An error with api.CodeOutcomeUnknown means that the stream may exist. A repeat with the same IdempotencyKey returns it.
func (c *Client) OpenStream(ctx context.Context, request api.OpenStreamRequest) (api.Stream, error) {
	return c.openStreamAt(ctx, "/v1/streams", request, request.IdempotencyKey != "")
}

func (c *Client) openStreamAt(ctx context.Context, path string, request any, hasKey bool) (api.Stream, error) {
	if ctx.Err() != nil {
		return api.Stream{}, context.Cause(ctx)
	}
	// Only the answer has the ID with which an interrupted open can be aborted, so the call outlasts ctx.
	callCtx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abortTimeout, func() { cancel(context.Cause(ctx)) }) })()
	stream, isInDoubt, err := retryJSONCall[api.Stream](callCtx, c, http.MethodPost, path, request)
	if err == nil && ctx.Err() != nil && !hasKey {
		return c.abortAfterFailure(ctx, stream, context.Cause(ctx))
	}
	// A gateway without a quorum cannot know what became of an earlier attempt.
	if failure, _ := errors.AsType[*api.Error](err); isInDoubt && err != nil && (failure == nil || failure.Reason == api.ReasonNoQuorum) {
		err = fmt.Errorf("%w: %w", &api.Error{Code: api.CodeOutcomeUnknown, Message: "outcome unknown: no byte was sent, but an earlier attempt may have opened an empty stream"}, err)
	}
	return stream, err
}

// GetStream returns a stream's state and offsets.
func (c *Client) GetStream(ctx context.Context, id string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, http.MethodGet, buildStreamPath(id), nil)
}

// WaitForOutcome blocks until the stream is delivered, truncated, expired, cancelled or failed.
func (c *Client) WaitForOutcome(ctx context.Context, id string) (stream api.Stream, err error) {
	err = c.retryCall(ctx, retryForever, func(ctx context.Context, server *gateway, _ func()) error {
		return c.sendRequest(ctx, server, operation{method: http.MethodGet, path: buildStreamPath(id) + "?wait=true"}, decodeInto(&stream))
	})
	return stream, err
}

// StreamFilter selects streams. The zero value selects the caller's latest 1,000.
type StreamFilter struct {
	Target, Label string
	DeviceID      uint32
	Port          uint16
	State         api.State
	// IsAbandoned selects the streams whose client went away before delivery.
	IsAbandoned bool
	// IsPending selects the streams without an outcome.
	IsPending bool
	// IncludesAll adds the streams of the customer's other engineers.
	IncludesAll bool
	Limit       int
}

func (f StreamFilter) encodeQuery() string {
	return buildQuery(map[string]any{
		"target": f.Target, "label": f.Label, "device_id": uint64(f.DeviceID),
		"port": f.Port, "state": f.State, "abandoned": f.IsAbandoned,
		"pending": f.IsPending, "all": f.IncludesAll, "limit": f.Limit,
	})
}

// ListStreams returns streams, newest first.
func (c *Client) ListStreams(ctx context.Context, filter StreamFilter) (api.StreamList, error) {
	return callJSON[api.StreamList](ctx, c, http.MethodGet, "/v1/streams"+filter.encodeQuery(), nil)
}

// CancelStreams cancels the streams that filter selects, and returns them. Without filter.State, it selects only those without an outcome.
func (c *Client) CancelStreams(ctx context.Context, filter StreamFilter) (api.StreamList, error) {
	return c.changeStreams(ctx, "/v1/stream-cancellations", filter, nil)
}

const (
	streamRetriesPath = "/v1/stream-retries"
	// maxNamedStreamCount bounds the IDs in an error message.
	maxNamedStreamCount = 20
)

// ErrNotRetried reports that a filtered retry has left some of the streams that it selected.
var ErrNotRetried = errors.New("selected streams were not retried")

// RetryStreams retries, oldest first, the failed streams that filter selects and that are still whole. It returns the new streams,
// also with ErrNotRetried.
func (c *Client) RetryStreams(ctx context.Context, filter StreamFilter) (api.StreamList, error) {
	return c.RetryCheckedStreams(ctx, filter, nil)
}

// RetryCheckedStreams is RetryStreams that retries nothing if checkStream, unless nil, returns an error for a selected stream.
func (c *Client) RetryCheckedStreams(ctx context.Context, filter StreamFilter, checkStream func(api.Stream) error) (api.StreamList, error) {
	return c.changeStreams(ctx, streamRetriesPath, filter, checkStream)
}

// changeStreams names the streams of a dry run. So a repeat on another gateway returns the
// same streams, and an attempt that a gateway delays cannot reach a stream that is saved later.
func (c *Client) changeStreams(ctx context.Context, path string, filter StreamFilter, checkStream func(api.Stream) error) (api.StreamList, error) {
	path += filter.encodeQuery()
	selected, err := callJSON[api.StreamList](ctx, c, http.MethodPost, path+"&dry_run=true", nil)
	if err != nil || len(selected.Streams) == 0 {
		return selected, err
	}
	var selection api.StreamSelection
	for _, stream := range selected.Streams {
		if checkStream != nil {
			if err := checkStream(stream); err != nil {
				return api.StreamList{}, err
			}
		}
		selection.StreamIDs = append(selection.StreamIDs, stream.ID)
	}
	changed, err := callJSON[api.StreamList](ctx, c, http.MethodPost, path, selection)
	changed.IsTruncated = selected.IsTruncated
	if err == nil && strings.HasPrefix(path, streamRetriesPath) && len(changed.Streams) < len(selected.Streams) {
		err = c.buildNotRetriedError(ctx, path, selection.StreamIDs, len(selected.Streams)-len(changed.Streams))
	}
	return changed, err
}

// buildNotRetriedError names those of selectedIDs that a dry run of path still selects.
func (c *Client) buildNotRetriedError(ctx context.Context, path string, selectedIDs []string, omittedCount int) error {
	var omittedIDs []string
	remaining, _ := callJSON[api.StreamList](ctx, c, http.MethodPost, path+"&dry_run=true", nil) // After an error, only the count is reported.
	for _, stream := range remaining.Streams {
		if len(omittedIDs) < maxNamedStreamCount && slices.Contains(selectedIDs, stream.ID) {
			omittedIDs = append(omittedIDs, stream.ID)
		}
	}
	return fmt.Errorf("%d %w, among them %v; a retry by ID gives the reason", omittedCount, ErrNotRetried, omittedIDs)
}

// CancelStream discards a stream's undelivered bytes, in both directions.
func (c *Client) CancelStream(ctx context.Context, id string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, http.MethodPost, buildStreamPath(id)+"/cancel", nil)
}

// AbortStream ends an incomplete upload. The payload gets the saved bytes, then a RST.
func (c *Client) AbortStream(ctx context.Context, id string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, http.MethodPost, buildStreamPath(id)+"/abort", nil)
}

// RetryStream moves the bytes of a failed stream that is still whole to a new stream.
func (c *Client) RetryStream(ctx context.Context, id string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, http.MethodPost, buildStreamPath(id)+"/retry", nil)
}

// SetPriority changes the priority of a stream's remaining bytes.
func (c *Client) SetPriority(ctx context.Context, id, priority string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, http.MethodPatch, buildStreamPath(id), api.UpdateStreamRequest{Priority: priority})
}
