package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// PauseJob lets no further stage of a rollout start. The stages that have started continue.
func (c *Client) PauseJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/pause", nil)
}

// ResumeJob ends a pause. It fails with api.CodeConflict if the rollout has halted.
func (c *Client) ResumeJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/resume", nil)
}

// HaltJob ends the targets of a rollout that have not started. RetryJob continues it.
func (c *Client) HaltJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/halt", nil)
}
