package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// listingTimeout is how long a payload that is in a pass may take, before its last listing is used.
const listingTimeout = 10 * time.Second

// ListingRequest is the job that brings a target's next listing.
type ListingRequest struct {
	Target string
	// Passes has the current or next pass.
	Passes api.PassList
	job    api.Job
}

// IsInContact reports whether the target was in a pass.
func (r ListingRequest) IsInContact() bool {
	return len(r.Passes.Passes) > 0 && !r.Passes.Passes[0].Start.After(r.Passes.Time)
}

func mapTargets[Result any](targets []string, fetch func(target string) (Result, error)) ([]Result, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentTargets)
	results := make([]Result, len(targets))
	for index, target := range targets {
		group.Go(func() (err error) {
			results[index], err = fetch(target)
			return err
		})
	}
	return results, group.Wait()
}

// RequestListings queues one job for those of targets, a result of ResolveTargets, that have no listing waiting for a pass.
func (c *Client) RequestListings(ctx context.Context, targets []string) ([]ListingRequest, error) {
	operation := protocol.OperationList.GetName()
	requests, err := mapTargets(targets, func(target string) (ListingRequest, error) {
		passes, passErr := c.api.ListPasses(ctx, target, 1)
		latest, err := c.api.ListJobs(ctx, client.JobFilter{Target: target, Limit: 1})
		request := ListingRequest{Target: target, Passes: passes}
		if len(latest.Jobs) > 0 && latest.Jobs[0].Operation == operation && latest.Jobs[0].Targets[0].State == api.JobQueued {
			request.job = latest.Jobs[0]
		}
		return request, cmp.Or(passErr, err)
	})
	var newTargets []string
	for _, request := range requests {
		if request.job.ID == "" && err == nil {
			newTargets = append(newTargets, request.Target)
		}
	}
	var created api.Job
	if len(newTargets) == 1 {
		created, err = c.api.RefreshManifest(ctx, newTargets[0])
	} else if len(newTargets) > 1 {
		created, err = c.StartJob(ctx, api.CreateJobRequest{Operation: operation, Targets: newTargets})
	}
	for index := range requests {
		if requests[index].job.ID == "" {
			requests[index].job = created
		}
	}
	return requests, err
}

// WaitForListings waits for each request if isAcrossGaps, and otherwise for those in contact, up to listingTimeout. It names each that has failed.
func (c *Client) WaitForListings(ctx context.Context, requests []ListingRequest, isAcrossGaps bool) error {
	waitCtx, jobs, awaitedJobIDs := ctx, map[string]api.Job{}, map[string]string{}
	if !isAcrossGaps {
		var cancel func()
		waitCtx, cancel = context.WithTimeout(ctx, listingTimeout)
		defer cancel()
	}
	for _, request := range requests {
		if isAcrossGaps || request.IsInContact() {
			jobs[request.job.ID], awaitedJobIDs[request.Target] = request.job, request.job.ID
		}
	}
	var errs []error
	for _, id := range slices.Sorted(maps.Keys(jobs)) {
		job, err := c.api.GetJob(ctx, id) // A request has only its own target of an earlier job.
		if err == nil {
			err = c.followJob(waitCtx, &job, func(target api.JobTarget) bool { return awaitedJobIDs[target.Target] == id && !target.State.IsFinal() }, func(api.Job) {})
		}
		if waitCtx.Err() == nil {
			errs = append(errs, err)
		}
		for _, target := range job.Targets {
			if awaitedJobIDs[target.Target] == id && target.State.IsFinal() && target.State != api.JobCompleted {
				errs = append(errs, fmt.Errorf("listing %s is %s on %s: %s", id, target.State, target.Target, target.Message))
			}
		}
	}
	return cmp.Or(ctx.Err(), errors.Join(errs...))
}

// FetchManifests returns the stored listing of each target.
func (c *Client) FetchManifests(ctx context.Context, targets []string, remotePath string) ([]api.Manifest, error) {
	return mapTargets(targets, func(target string) (api.Manifest, error) { return c.api.GetManifest(ctx, target, remotePath) })
}
