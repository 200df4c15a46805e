package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

func buildJobPath(id string) string { return "/v1/jobs/" + escapeSegment(id) }

// JobFilter selects jobs, and their targets. The zero value selects the customer's latest 1,000.
type JobFilter struct {
	Target, Path string
	// Search has space-separated terms. A job has each in its ID, operation, path or engineer, or in a target's name or state.
	Search string
	// IsInstalled selects the pushes that the agent has confirmed.
	IsInstalled bool
	Limit       int
}

// ListJobs returns jobs, newest first.
func (c *Client) ListJobs(ctx context.Context, filter JobFilter) (api.JobList, error) {
	return callJSON[api.JobList](ctx, c, http.MethodGet, "/v1/jobs"+buildQuery(map[string]any{
		"target": filter.Target, "path": filter.Path, "installed": filter.IsInstalled, "search": filter.Search, "limit": filter.Limit,
	}), nil)
}

// GetJob returns a job of any of the customer's engineers.
func (c *Client) GetJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodGet, buildJobPath(id), nil)
}

// CreateJob records a push, whose targets then need StartAttempt.
func (c *Client) CreateJob(ctx context.Context, request api.CreateJobRequest) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, "/v1/jobs", request)
}

// StartAttempt opens a target's stream. If the result's Upload.Stream has an idempotency key, Send with it fills the stream.
func (c *Client) StartAttempt(ctx context.Context, id string, request api.StartAttemptRequest) (api.JobTarget, error) {
	return callJSON[api.JobTarget](ctx, c, http.MethodPost, buildJobPath(id)+"/attempts", request)
}

// CancelJob discards a job's undelivered bytes.
func (c *Client) CancelJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/cancel", nil)
}

// GetJobSignature returns the signature with which a job was created.
func (c *Client) GetJobSignature(ctx context.Context, id string) (api.JobSignature, error) {
	return callJSON[api.JobSignature](ctx, c, http.MethodGet, buildJobPath(id)+"/signature", nil)
}

func buildFilesPath(target string) string { return "/v1/targets/" + escapeSegment(target) + "/files" }

// GetManifest returns the known files at or below remotePath, which may be empty. It needs no pass.
func (c *Client) GetManifest(ctx context.Context, target, remotePath string) (api.Manifest, error) {
	return callJSON[api.Manifest](ctx, c, http.MethodGet, buildFilesPath(target)+buildQuery(map[string]any{"path": remotePath}), nil)
}

// RefreshManifest queues a listing of a payload's files.
func (c *Client) RefreshManifest(ctx context.Context, target string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildFilesPath(target)+"/refresh", nil)
}

// DeleteFiles queues the removal of a path from a payload.
func (c *Client) DeleteFiles(ctx context.Context, target string, request api.DeleteFilesRequest) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildFilesPath(target)+"/delete", request)
}

func buildBucketPath(customer string) string {
	return "/v1/fleet/customers/" + escapeSegment(customer) + "/bucket"
}

// SetBucket has the gateways move a customer's outbox files to a bucket.
func (c *Client) SetBucket(ctx context.Context, customer string, bucket api.Bucket) (api.Customer, error) {
	return callJSON[api.Customer](ctx, c, http.MethodPost, buildBucketPath(customer), bucket)
}

// RemoveBucket leaves a customer's further outbox files in its inbox.
func (c *Client) RemoveBucket(ctx context.Context, customer string) (api.Customer, error) {
	return callJSON[api.Customer](ctx, c, http.MethodDelete, buildBucketPath(customer), nil)
}
