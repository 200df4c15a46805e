package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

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

// CreateJob starts a push of a blob. Targets that are still saving in the result are admitted later.
// A rejection that follows an attempt without a result has api.CodeOutcomeUnknown.
func (c *Client) CreateJob(ctx context.Context, request api.CreateJobRequest) (api.Job, error) {
	job, isInDoubt, err := retryJSONCall[api.Job](ctx, c, http.MethodPost, "/v1/jobs", request)
	if isInDoubt && err != nil && isFinalResult(err) && !request.IsDryRun {
		err = fmt.Errorf("%w: %w", &api.Error{Code: api.CodeOutcomeUnknown, Message: "outcome unknown: an earlier attempt may have created the job, and its repeat failed"}, err)
	}
	return job, err
}

// FindJobMatch returns the job that a push may continue. The request needs no ID, and its content only SHA256 and Bytes.
func (c *Client) FindJobMatch(ctx context.Context, request api.CreateJobRequest) (api.JobMatch, error) {
	match, _, err := retryJSONCall[api.JobMatch](ctx, c, http.MethodPost, "/v1/job-matches", request)
	return match, err
}

// RetryJob is CreateJob for the targets that have ended without their effect.
func (c *Client) RetryJob(ctx context.Context, id string, request api.RetryJobRequest) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/retry", request)
}

// ImportJob is for the job files of release 0.1.
func (c *Client) ImportJob(ctx context.Context, request api.ImportJobRequest) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, "/v1/job-imports", request)
}

// CancelJob discards a job's undelivered bytes.
func (c *Client) CancelJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/cancel", nil)
}

// DiscardJob is CancelJob that also lets the gateways collect the job's content.
func (c *Client) DiscardJob(ctx context.Context, id string) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, buildJobPath(id)+"/cancel", api.CancelJobRequest{IsDiscarding: true})
}

func buildFilesPath(target string) string { return "/v1/targets/" + escapeSegment(target) + "/files" }

// GetManifest returns the known files at or below remotePath, which may be empty. It needs no pass.
func (c *Client) GetManifest(ctx context.Context, target, remotePath string) (api.Manifest, error) {
	return callJSON[api.Manifest](ctx, c, http.MethodGet, buildFilesPath(target)+buildQuery(map[string]any{"path": remotePath}), nil)
}

// GetManifestSince is GetManifest with the jobs that had not ended at since, instead of those since the listing.
func (c *Client) GetManifestSince(ctx context.Context, target, remotePath string, since time.Time) (api.Manifest, error) {
	query := buildQuery(map[string]any{"path": remotePath, "since": since.Format(time.RFC3339Nano)})
	return callJSON[api.Manifest](ctx, c, http.MethodGet, buildFilesPath(target)+query, nil)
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
