package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// GetRunResult returns the state, output and exit code of one target of a job that CreateJob has started with the operation run.
func (c *Client) GetRunResult(ctx context.Context, jobID, target string) (api.RunResult, error) {
	return callJSON[api.RunResult](ctx, c, http.MethodGet, buildJobPath(jobID)+"/output/"+escapeSegment(target), nil)
}
