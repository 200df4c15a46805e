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

// maxSearchTermCount bounds the work that a search causes for each record.
const maxSearchTermCount = 32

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
	target.IsInDoubt = t.IsInDoubt && progress.State.IsRetryable()
	if target.UplinkBytes = t.EarlierUplinkBytes; !t.IsWaiting { // The body is chosen when the stage starts.
		target.UplinkBytes += t.Request.CountStreamBytes()
	}
	target.SavedBytes, target.DeliveredBytes = t.EarlierUplinkBytes+int64(progress.SavedBytes), t.EarlierUplinkBytes+int64(progress.DeliveredBytes)
	if port := t.Request.Command.Port; port != 0 && progress.State == api.JobDelivered && target.Message == "" && !r.IsOperator() {
		target.Message = fmt.Sprintf("no receipt yet; while port %d is closed, the payload dials it until the deadline", port)
	}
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
	described.ID, described.ImageID, described.Customer, described.Engineer = t.JobID, t.ImageID, r.GetCustomerName(t.GetScope().Customer), r.GetEngineerName(t.GetOwner())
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
	query := job.Query{
		Customer: r.Account.Customer, Spacecraft: r.ParseSpacecraftFilter(), Payload: r.ParsePayloadFilter(), Limit: r.ParseLimit(), IsInstalled: r.ParseBool("installed", false),
		Terms: strings.Fields(strings.ToLower(r.Query.Get("search"))), Registry: r.Registry, GetEngineerName: r.GetEngineerName, GetPayloadName: r.GetPayloadName,
	}
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	} else if len(query.Terms) > maxSearchTermCount {
		return nil, call.NewError(api.CodeInvalidRequest, "search has %d terms, expected at most %d", len(query.Terms), maxSearchTermCount)
	}
	if r.Query.Has("path") {
		query.Path = new(r.Query.Get("path"))
	}
	if r.Account.IsRestricted {
		query.Owner = r.Account.ID
	}
	transfers, err := r.Jobs.ListJobs(r.Context, query)
	if err != nil {
		return nil, err
	}
	jobs, err := describeJobs(r, transfers, query.Limit)
	return api.JobList{Jobs: jobs}, err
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

// checkJobOwner fails unless the caller is an administrator or has created the job.
func checkJobOwner(r *call.Request, transfers []*job.Transfer) error {
	if !r.IsAdministrator() && !slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return t.GetOwner() == r.Account.ID }) {
		return call.NewError(api.CodeForbidden, "job %s belongs to engineer %q", transfers[0].JobID, r.GetEngineerName(transfers[0].GetOwner()))
	}
	if slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return t.GetScope().Customer != transfers[0].GetScope().Customer }) {
		return call.NewError(api.CodeConflict, "several customers have a job %s; cancel its streams instead", transfers[0].JobID)
	}
	return nil
}
