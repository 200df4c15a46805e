package httpapi

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

// assignStages is job.AssignStages for a request.
func assignStages(transfers []*job.Transfer, options api.RolloutOptions) error {
	if err := job.AssignStages(transfers, options); err != nil {
		return newError(api.CodeInvalidRequest, "%v", err)
	}
	return nil
}

// changeJob passes change a transfer of the job in the path, if the caller may stop that job, and responds with the job.
func (r *request) changeJob(change func(*job.Transfer) error) (any, error) {
	transfers, err := r.loadTransfers(r.incoming.PathValue("id"))
	if err == nil {
		err = r.checkJobOwner(transfers)
	}
	if err == nil {
		err = change(transfers[0])
	}
	if err != nil {
		return nil, err
	}
	return r.getJob()
}

func (r *request) pauseJob() (any, error) {
	return r.changeJob(func(t *job.Transfer) error { return r.Jobs.SetPaused(r.ctx, t, true) })
}

func (r *request) resumeJob() (any, error) {
	return r.changeJob(func(t *job.Transfer) error { return r.Jobs.SetPaused(r.ctx, t, false) })
}

func (r *request) haltJob() (any, error) {
	return r.changeJob(func(t *job.Transfer) error {
		return r.Jobs.HaltJob(r.ctx, t, fmt.Sprint("requested by ", r.account.Name))
	})
}
