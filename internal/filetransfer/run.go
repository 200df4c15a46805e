package filetransfer

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

func newJobID() string { return "job-" + strings.ToLower(rand.Text()[:10]) }

// StartJob creates a job without content, under a new ID. With an error, the job has an ID if it may exist.
func (c *Client) StartJob(ctx context.Context, request api.CreateJobRequest) (api.Job, error) {
	request.ID = newJobID()
	return c.createJob(ctx, request)
}

// createJob returns the zero job after a rejection, and otherwise at least the ID.
func (c *Client) createJob(ctx context.Context, request api.CreateJobRequest) (api.Job, error) {
	job, err := c.api.CreateJob(ctx, request)
	if err == nil || isRejection(err) {
		return job, err
	}
	return api.Job{ID: request.ID}, fmt.Errorf("%w; the gateways may have the job, and then finish it; before a repeat, see: passvpn job show %s", err, request.ID)
}

// isRejection reports whether err proves that a request for a job has changed nothing.
func isRejection(err error) bool {
	codes := []api.ErrorCode{api.CodeInvalidRequest, api.CodeForbidden, api.CodeNotFound, api.CodeBlobMissing, api.CodeContentMismatch, api.CodeConflict, api.CodeRefused}
	return slices.ContainsFunc(codes, func(code api.ErrorCode) bool { return client.HasCode(err, code) })
}

// ExplainUnknownOutcome extends the error of a request that changes a job, unless it is nil or a rejection. command is the passvpn command that shows the outcome.
func ExplainUnknownOutcome(err error, command string) error {
	if err == nil || isRejection(err) {
		return err
	}
	return fmt.Errorf("%w; the request may have taken effect; before a repeat, see: passvpn %s", err, command)
}

// RunReport is a run with the result of each target.
type RunReport struct {
	api.Job
	Targets []api.RunResult `json:"targets"`
}

// FetchRunResults returns the results in the order of the job's targets. With an error, they lack those that it could not read.
func (c *Client) FetchRunResults(ctx context.Context, job api.Job) (RunReport, error) {
	var results sync.Map
	err := visitTargets(&job, func(target *api.JobTarget) error {
		result, err := api.RunResult{JobTarget: *target}, error(nil)
		if target.State == api.JobCompleted || target.State == api.JobCommandFailed {
			result, err = c.api.GetRunResult(ctx, job.ID, target.Target)
		}
		if err == nil {
			results.Store(target, result)
		}
		return err
	})
	report := RunReport{Job: job, Targets: []api.RunResult{}}
	for index := range job.Targets {
		if result, isRead := results.Load(&job.Targets[index]); isRead {
			report.Targets = append(report.Targets, result.(api.RunResult))
		}
	}
	return report, err
}
