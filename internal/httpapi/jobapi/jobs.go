package jobapi

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

func nameTarget(r *call.Request, t *job.Transfer) api.JobTarget {
	target := api.JobTarget{Target: r.GetPayloadName(t.PayloadAddress), Spacecraft: r.GetSpacecraftName(t.GetScope().Spacecraft)}
	if t.Rollout != nil {
		target.Stage = t.Stage + 1
	}
	return target
}

func describeTransfer(r *call.Request, t *job.Transfer) (api.JobTarget, error) {
	progress, err := r.Jobs.GetProgress(r.Context, t)
	target := nameTarget(r, t)
	target.State, target.Message, target.Attempt, target.IsDelta = progress.State, progress.Message, t.Attempt, !t.Request.Base.IsZero()
	target.IsInDoubt = t.IsInDoubt && progress.State == api.JobFailed
	if target.UplinkBytes = t.EarlierUplinkBytes; !t.IsWaiting { // The body is chosen when the stage starts.
		target.UplinkBytes += t.Request.CountStreamBytes()
	}
	target.SavedBytes, target.DeliveredBytes = t.EarlierUplinkBytes+int64(progress.SavedBytes), t.EarlierUplinkBytes+int64(progress.DeliveredBytes)
	if t.Stream != 0 {
		target.StreamID = t.GetStreamID(t.Stream).String()
	}
	if progress.EstimatedDelivery != 0 {
		target.EstimatedDelivery = new(r.ConvertTime(progress.EstimatedDelivery))
	}
	if t.Deadline != 0 {
		target.Deadline = r.ConvertTime(t.Deadline)
	}
	if progress.Refusal != nil {
		target.Refusal = r.ConvertError(progress.Refusal)
	}
	if r.IsOperator() || t.Request.Operation == protocol.OperationRun || r.Account.IsRestricted && !r.IsGranted(t.ListAccesses(r.Registry)...) {
		return target, err
	}
	reply, isEvicted, replyErr := r.Jobs.GetReply(r.Context, t)
	if target.Reply = string(reply); isEvicted {
		target.Message = cmp.Or(target.Message, "the gateways no longer keep the command's reply")
	}
	return target, cmp.Or(err, replyErr)
}

// describeJob describes the job that t belongs to, with targets.
func describeJob(r *call.Request, t *job.Transfer, targets []api.JobTarget) api.Job {
	described := t.Request.DescribeJob(targets, r.Registry.UTCOffset)
	described.Image = t.Image.Name.String()
	described.ID, described.ImageID, described.Customer, described.Engineer = t.JobID, t.ImageID, r.GetCustomerName(t.GetScope().Customer), r.GetEngineerName(t.Engineer)
	if r.IsOperator() {
		return described
	}
	described.JobOptions = api.JobOptions{LifetimeSeconds: t.Lifetime.Seconds(), IsUnstaged: t.IsUnstaged}
	if t.Request.Operation.IsPush() {
		described.Mode = new(uint32(t.Request.Mode))
	} else if t.Request.Operation == protocol.OperationRun {
		described.RunOptions = describeProgram(t.Request.Program)
	}
	if t.Rollout != nil {
		described.RolloutOptions = api.RolloutOptions{Stages: t.Rollout.Stages, MaxFailures: t.Rollout.MaxFailures}
	}
	if check := t.Request.Check; check.Command != "" {
		described.Check = &api.JobCheck{Command: check.Command, TimeoutSeconds: check.Timeout.Seconds()}
	}
	if t.Priority != nil {
		described.Priority = t.Priority.String()
	}
	if t.After != 0 {
		described.After = t.GetStreamID(t.After).String()
	}
	if t.Request.Command.Port != 0 {
		described.Command = new(api.JobCommand(t.Request.Command))
	}
	return described
}

type jobKey struct {
	customer fleet.CustomerID
	id       string
}

func getJobKey(t *job.Transfer) jobKey { return jobKey{t.GetScope().Customer, t.JobID} }

// describeJobs returns the first limit jobs that transfers belong to.
func describeJobs(r *call.Request, transfers []*job.Transfer, limit int) ([]api.Job, error) {
	var selected []*job.Transfer
	var transfersByJob [][]*job.Transfer
	jobIndexes := map[jobKey]int{}
	for _, t := range transfers {
		key := getJobKey(t)
		if index, isKnown := jobIndexes[key]; isKnown {
			transfersByJob[index], selected = append(transfersByJob[index], t), append(selected, t)
		} else if len(transfersByJob) < limit {
			jobIndexes[key], transfersByJob, selected = len(transfersByJob), append(transfersByJob, []*job.Transfer{t}), append(selected, t)
		}
	}
	targets := make([][]api.JobTarget, len(transfersByJob))
	var mutex sync.Mutex
	err := job.VisitTransfers(selected, func(t *job.Transfer) error {
		target, err := describeTransfer(r, t)
		mutex.Lock()
		defer mutex.Unlock()
		index := jobIndexes[getJobKey(t)]
		targets[index] = append(targets[index], target)
		return err
	})
	jobs := []api.Job{}
	for index, transfers := range transfersByJob {
		described := describeJob(r, transfers[0], targets[index])
		if err == nil {
			described.Rollout, err = r.Jobs.DescribeRollout(r.Context, transfers)
		}
		jobs = append(jobs, described)
	}
	return jobs, err
}

func ListJobs(r *call.Request) (any, error) {
	spacecraft, limit, isInstalled := r.ParseSpacecraftFilter(), r.ParseLimit(), r.ParseBool("installed", false)
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	var transfers []*job.Transfer
	var err error
	terms := strings.Fields(strings.ToLower(r.Query.Get("search")))
	if spacecraft == 0 && !isInstalled && len(terms) == 0 && !r.Query.Has("path") && !r.Account.IsRestricted {
		transfers, err = r.Jobs.ListLatestTransfers(r.Context, r.Account.Customer, limit)
	} else {
		transfers, err = r.Jobs.ListTransfers(r.Context, r.Account.Customer, spacecraft, "")
	}
	if err != nil {
		return nil, err
	}
	payload := r.ParsePayloadFilter()
	transfers = slices.DeleteFunc(r.SelectVisibleTransfers(transfers), func(t *job.Transfer) bool {
		return payload.IsValid() && t.PayloadAddress != payload || isInstalled && (!t.State.IsInstalled() || !t.Request.Operation.IsPush()) || r.Query.Has("path") && t.Request.Path != r.Query.Get("path")
	})
	if len(terms) > 0 {
		if transfers, err = searchJobs(r, transfers, terms); err != nil {
			return nil, err
		}
	}
	jobs, err := describeJobs(r, transfers, limit)
	return api.JobList{Jobs: jobs}, err
}

// searchJobs returns the transfers of the jobs that contain each of the lower-case terms.
func searchJobs(r *call.Request, transfers []*job.Transfer, terms []string) ([]*job.Transfer, error) {
	var mutex sync.Mutex
	missingTerms := map[jobKey][]string{}
	err := job.VisitTransfers(transfers, func(t *job.Transfer) error {
		progress, err := r.Jobs.GetProgress(r.Context, t)
		text := strings.ToLower(fmt.Sprintln(t.JobID, t.Request.Operation.GetName(), t.Request.Path, r.GetEngineerName(t.Engineer), r.GetPayloadName(t.PayloadAddress), progress.State))
		mutex.Lock()
		defer mutex.Unlock()
		missing, isKnown := missingTerms[getJobKey(t)]
		if !isKnown {
			missing = slices.Clone(terms)
		}
		missingTerms[getJobKey(t)] = slices.DeleteFunc(missing, func(term string) bool { return strings.Contains(text, term) })
		return err
	})
	return slices.DeleteFunc(transfers, func(t *job.Transfer) bool { return len(missingTerms[getJobKey(t)]) > 0 }), err
}

func loadTransfers(r *call.Request, jobID string) ([]*job.Transfer, error) {
	if !jobIDPattern.MatchString(jobID) {
		return nil, call.NewNotFoundError("job", jobID)
	}
	transfers, err := r.Jobs.LoadJob(r.Context, r.Account.Customer, jobID)
	if err != nil {
		return nil, err
	} else if len(transfers) > 0 {
		if transfers = r.SelectVisibleTransfers(transfers); len(transfers) == 0 {
			return nil, r.CheckGrant(grant.UseForeign())
		}
		return transfers, nil
	}
	if restoredAt := r.Registry.Recovery.RestoredAt; restoredAt != 0 {
		return nil, call.NewError(api.CodeNotFound, "job %s was not found; the restore at %s lost the jobs created after its backup", jobID, r.ConvertTime(restoredAt).Format(time.RFC3339))
	}
	return nil, call.NewNotFoundError("job", jobID)
}

func buildJobResponse(r *call.Request, jobID string) (any, error) {
	transfers, err := loadTransfers(r, jobID)
	if err != nil {
		return nil, err
	}
	jobs, err := describeJobs(r, transfers, 1)
	jobs[0].MissingTargetCount = max(transfers[0].TargetCount-len(transfers), 0)
	return jobs[0], err
}

func GetJob(r *call.Request) (any, error) { return buildJobResponse(r, r.Incoming.PathValue("id")) }

func CancelJob(r *call.Request) (any, error) {
	var body api.CancelJobRequest
	if err := r.DecodeOptionalBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	return changeJob(r, func(t *job.Transfer) error { return r.Jobs.CancelJob(r.Context, t, body.IsDiscarding) })
}

// checkJobOwner fails unless the caller is an administrator or has sent a target of the job.
func checkJobOwner(r *call.Request, transfers []*job.Transfer) error {
	if !r.IsAdministrator() && !slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return t.Engineer == r.Account.ID }) {
		return call.NewError(api.CodeForbidden, "job %s belongs to engineer %q", transfers[0].JobID, r.GetEngineerName(transfers[0].Engineer))
	}
	if slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return t.GetScope().Customer != transfers[0].GetScope().Customer }) {
		return call.NewError(api.CodeConflict, "several customers have a job %s; cancel its streams instead", transfers[0].JobID)
	}
	return nil
}
