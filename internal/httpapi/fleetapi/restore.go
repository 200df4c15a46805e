package fleetapi

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

// describeRemoval waits until the removal that created version would outlive a restore or an override, and says so if it would not.
func describeRemoval(r *call.Request, version uint64, commitErr error) (api.Removal, error) {
	if commitErr != nil {
		return api.Removal{}, commitErr
	}
	missingCount, err := r.Control.WaitForWriteQuorum(r.Context, version)
	return api.Removal{Version: version, MissingStationCount: missingCount}, err
}

// StopReplay needs the recovery key, because the caller's token may have been revoked after the backup.
func StopReplay(r *call.Request) (any, error) {
	if err := r.CheckRecoveryKey(); err != nil {
		return nil, err
	}
	return commitRecoveryStep(r, control.RecoveryStep{ReviewerTokenHash: r.Token.Hash, Revision: control.RecoveryRevision})
}

// ResumeAccess needs the recovery key to end a StationWait or to confirm a first start, because the caller's token may be one whose revocation the disk lacks.
func ResumeAccess(r *call.Request) (any, error) {
	if wait := r.Control.GetStationWait(); wait != nil {
		if err := r.CheckRecoveryKey(); err != nil {
			return nil, err
		}
		if len(wait.LaterStations) > 0 {
			problem := call.DescribeStationWait(r.Gateway, wait)
			return nil, call.NewError(api.CodeConflict, "%s; %s", problem.Message, problem.Remedy)
		}
		r.Logger.Warn("access was resumed without the stations' reports", "account", r.Account.Name)
		r.Control.EndStationWait()
		return struct{}{}, nil
	}
	if r.Clock.Now() == 0 || !r.Control.IsCurrent() {
		return nil, r.NewNotCurrentError()
	}
	if r.Registry.Recovery.Suspension == fleet.SuspensionUnconfirmed {
		if err := r.CheckRecoveryKey(); err != nil {
			return nil, err
		}
	} else if err := call.CheckSuspension(r.Registry, r.Token.Hash); err != nil {
		return nil, err
	}
	return commitRecoveryStep(r, control.RecoveryStep{ResumesAccess: true})
}

func commitRecoveryStep(r *call.Request, step control.RecoveryStep) (any, error) {
	_, err := changeRegistry(r, r.BuildRequestID(), control.RegistryChange{Recovery: &step})
	return struct{}{}, err
}
