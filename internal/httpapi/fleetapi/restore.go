package fleetapi

import (
	"cmp"
	"encoding/json"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func GetBackup(r *call.Request) (any, error) {
	includesPlan := r.ParseBool("plan", true)
	if err := cmp.Or(r.ParameterErr, refreshView(r)); err != nil {
		return nil, err
	}
	if r.Registry.Recovery.LogKey == (fleet.Key{}) { // Without this key, a restore could replay nothing.
		if _, err := changeRegistry(r, "", control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: new(pki.GeneratePrivateKey())}}); err != nil {
			return nil, err
		}
	}
	content, err := r.Control.ExportRegistry(r.Context)
	if err != nil {
		return nil, err
	}
	backup := api.Backup{Version: api.BackupVersion, Time: r.ConvertTime(r.Clock.Now())}
	if includesPlan {
		if content.IdempotencyKeys, err = exportKeys(r); err != nil {
			return nil, err
		}
		registry := fleet.NewRegistry(content.Records) // It may be later than r.UTCPlan.
		content.Horizon = r.UTCPlan.GetStatedHorizon()
		for _, contact := range r.UTCPlan.ListContacts(fleet.FromTime(backup.Time), plan.MaxTime) {
			if registry.GetStation(contact.Station) != nil && registry.GetSpacecraftByName(contact.Spacecraft) != nil {
				content.Contacts = append(content.Contacts, *contact)
			}
		}
	}
	secrets, err := json.Marshal(content.RemoveSecrets())
	if err == nil {
		backup.SealedSecrets, err = pki.SealSecrets(r.AuthorityCertificate, secrets)
	}
	if err == nil {
		backup.Content, err = json.Marshal(content)
	}
	return backup, err
}

func exportKeys(r *call.Request) (json.RawMessage, error) {
	streams, err := r.Shards.ExportKeys(r.Context)
	if err != nil {
		return nil, err
	}
	jobs, err := r.Jobs.ExportJobs(r.Context)
	if err != nil {
		return nil, err
	}
	return json.Marshal(append(streams, jobs...))
}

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

// ResumeAccess needs the recovery key to end a StationWait, because the caller's token may be one whose revocation the disk lacks.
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
	if err := call.CheckSuspension(r.Registry, r.Token.Hash); err != nil {
		return nil, err
	}
	return commitRecoveryStep(r, control.RecoveryStep{ResumesAccess: true})
}

func commitRecoveryStep(r *call.Request, step control.RecoveryStep) (any, error) {
	_, err := changeRegistry(r, r.BuildRequestID(), control.RegistryChange{Recovery: &step})
	return struct{}{}, err
}
