package jobapi

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

// assignStages is job.AssignStages for a request.
func assignStages(transfers []*job.Transfer, options api.RolloutOptions) error {
	if err := job.AssignStages(transfers, options); err != nil {
		return call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return nil
}

// changeJob passes change a transfer of the job in the path, if the caller may stop that job, and responds with the job.
func changeJob(r *call.Request, change func(*job.Transfer) error) (any, error) {
	transfers, err := loadTransfers(r, r.Incoming.PathValue("id"))
	if err == nil {
		err = checkJobOwner(r, transfers)
	}
	if err == nil {
		err = change(transfers[0])
	}
	if err != nil {
		return nil, err
	}
	return GetJob(r)
}

func PauseJob(r *call.Request) (any, error) {
	return changeJob(r, func(t *job.Transfer) error { return r.Jobs.SetPaused(r.Context, t, true) })
}

func ResumeJob(r *call.Request) (any, error) {
	return changeJob(r, func(t *job.Transfer) error { return r.Jobs.SetPaused(r.Context, t, false) })
}

func HaltJob(r *call.Request) (any, error) {
	return changeJob(r, func(t *job.Transfer) error {
		return r.Jobs.HaltJob(r.Context, t, fmt.Sprint("requested by ", r.Account.Name))
	})
}
