package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// OpenPull is OpenStream for a pull. SavePullRequest must follow.
func (c *Client) OpenPull(ctx context.Context, request api.OpenPullRequest) (api.Stream, error) {
	return c.openStreamAt(ctx, "/v1/pulls", request, false)
}

// SavePullRequest completes the result of OpenPull, or aborts it after an error. The files are in the stream's reply.
func (c *Client) SavePullRequest(ctx context.Context, opened api.Stream, request api.PullRequest) (api.Stream, error) {
	stream, err := callJSON[api.Stream](ctx, c, http.MethodPut, "/v1/pulls/"+escapeSegment(opened.ID)+"/request", request)
	if err != nil {
		return c.abortAfterFailure(ctx, opened, err)
	}
	return stream, nil
}
