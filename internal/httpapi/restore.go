package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func (r *request) getBackup() (any, error) {
	includesPlan := r.parseBool("plan", true)
	if err := cmp.Or(r.parameterErr, r.refreshView()); err != nil {
		return nil, err
	}
	if r.registry.Recovery.LogKey == (fleet.Key{}) { // Without this key, a restore could replay nothing.
		if _, err := r.changeRegistry("", control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: new(pki.GeneratePrivateKey())}}); err != nil {
			return nil, err
		}
	}
	content, err := r.Control.ExportRegistry(r.ctx)
	if err != nil {
		return nil, err
	}
	backup := api.Backup{Version: api.BackupVersion, Time: r.convertTime(r.Clock.Now())}
	if includesPlan {
		if content.IdempotencyKeys, err = r.exportKeys(); err != nil {
			return nil, err
		}
		registry := fleet.NewRegistry(content.Records) // It may be later than r.utcPlan.
		content.Horizon = r.utcPlan.GetStatedHorizon()
		for _, contact := range r.utcPlan.ListContacts(fleet.FromTime(backup.Time), plan.MaxTime) {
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

func (r *request) exportKeys() (json.RawMessage, error) {
	streams, err := r.Shards.ExportKeys(r.ctx)
	if err != nil {
		return nil, err
	}
	jobs, err := r.Jobs.ExportJobs(r.ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(append(streams, jobs...))
}

// describeSuspension returns the problem of a registry whose credentials are suspended.
func describeSuspension(registry *fleet.Registry) api.Problem {
	recovery, lastVersion := &registry.Recovery, registry.GetLastChange().Version
	problem := api.Problem{Code: string(recovery.Suspension), Severity: api.SeverityError}
	switch missingCount := registry.CountMissingReports(); {
	case recovery.Suspension == fleet.SuspensionReseeded:
		problem.Message = "the gateways started empty from a bootstrap file that had been used before"
		problem.Remedy = "stop them, move their data directories away, and run `passvpn cluster restore`"
	case recovery.Suspension == fleet.SuspensionReview:
		problem.Message = "the recovery may have lost changes, so only one operator's token works"
		problem.Remedy = "repeat the revocations, then run `passvpn cluster resume-access`"
	case len(recovery.AwaitedStations) > 0:
		problem.Message = "the recovery waits for the change log of " + strings.Join(recovery.AwaitedStations, ", ")
		if missingCount > 0 {
			problem.Message += fmt.Sprintf(", and needs at least %d more to know the revocations", missingCount)
		}
		problem.Remedy = "start them; only if they cannot return, run `passvpn cluster stop-replay`"
	case len(recovery.AwaitedGateways) > 0 && missingCount == 0 && (recovery.ReportedVersion == lastVersion || recovery.IsOverridden && recovery.ReportedVersion < lastVersion):
		problem.Message = "the recovery waits for the report of " + strings.Join(recovery.AwaitedGateways, ", ")
		problem.Remedy = "wait a few seconds"
	case recovery.IsOverridden:
		problem.Message = "the stations cannot return all changes that the recovery may have lost"
		problem.Remedy = "run `passvpn cluster stop-replay`"
	default:
		problem.Message = "no station has all changes made after the backup, or too few stations have kept a change log to show it"
		problem.Remedy = "restore a later backup, or run `passvpn cluster stop-replay`"
	}
	return problem
}

func describeStationWait(gateway string, wait *fleet.StationWait) api.Problem {
	if len(wait.LaterStations) > 0 {
		return api.Problem{
			Code: "gateway_rolled_back", Severity: api.SeverityError,
			Message: fmt.Sprintf("%s serves nothing, because its disk lacks commits that are known to %s", gateway, strings.Join(wait.LaterStations, ", ")),
			Remedy: "if the cluster has other gateways, empty its data_dir, and install the result of `passvpn cluster write-config " + gateway + "`; " +
				"otherwise start it on its current disk, or continue from this one with `passvpn cluster override-recovery " + gateway + "`",
		}
	}
	return api.Problem{
		Code: "stations_awaited", Severity: api.SeverityError,
		Message: fmt.Sprintf("%s has restarted as the only voter, and serves nothing until %d more of %s have confirmed that its disk is current; a station on an empty disk cannot",
			gateway, wait.MissingCount, strings.Join(wait.SilentStations, ", ")),
		Remedy: "start them, or run `passvpn cluster resume-access " + gateway + "` if its machine was not rolled back",
	}
}

// describeRemoval waits until the removal that created version would outlive a restore or an override, and says so if it would not.
func (r *request) describeRemoval(version uint64, commitErr error) (api.Removal, error) {
	if commitErr != nil {
		return api.Removal{}, commitErr
	}
	missingCount, err := r.Control.WaitForWriteQuorum(r.ctx, version)
	return api.Removal{Version: version, MissingStationCount: missingCount}, err
}

// checkSuspension refuses a credential whose revocation a restore may have undone.
func checkSuspension(registry *fleet.Registry, tokenHash string) error {
	if recovery := &registry.Recovery; recovery.IsSuspended() && recovery.ReviewerTokenHash != tokenHash {
		return newError(api.CodeUnavailable, "access is suspended (%s); an operator's `passvpn status` gives the remedy", recovery.Suspension)
	}
	return nil
}

// stopReplay needs the recovery key, because the caller's token may have been revoked after the backup.
func (r *request) stopReplay() (any, error) {
	if err := r.checkRecoveryKey(); err != nil {
		return nil, err
	}
	return r.commitRecoveryStep(control.RecoveryStep{ReviewerTokenHash: r.token.Hash, Revision: control.RecoveryRevision})
}

// resumeAccess needs the recovery key to end a StationWait, because the caller's token may be one whose revocation the disk lacks.
func (r *request) resumeAccess() (any, error) {
	if wait := r.Control.GetStationWait(); wait != nil {
		if err := r.checkRecoveryKey(); err != nil {
			return nil, err
		}
		if len(wait.LaterStations) > 0 {
			problem := describeStationWait(r.Gateway, wait)
			return nil, newError(api.CodeConflict, "%s; %s", problem.Message, problem.Remedy)
		}
		r.Logger.Warn("access was resumed without the stations' reports", "account", r.account.Name)
		r.Control.EndStationWait()
		return struct{}{}, nil
	}
	if r.Clock.Now() == 0 || !r.Control.IsCurrent() {
		return nil, r.newNotCurrentError()
	}
	if err := checkSuspension(r.registry, r.token.Hash); err != nil {
		return nil, err
	}
	return r.commitRecoveryStep(control.RecoveryStep{ResumesAccess: true})
}

func (r *request) commitRecoveryStep(step control.RecoveryStep) (any, error) {
	_, err := r.changeRegistry(r.buildRequestID(), control.RegistryChange{Recovery: &step})
	return struct{}{}, err
}
