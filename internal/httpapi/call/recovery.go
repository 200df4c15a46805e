package call

import (
	"fmt"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/pki"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (r *Request) CheckRecoveryKey() error {
	body, err := r.ReadRecoveryRequest()
	if err == nil && (body.IsDryRun || body.Epoch != 0 || body.Membership != nil) {
		return NewError(api.CodeInvalidRequest, "membership, dry_run and epoch apply only to override-recovery")
	}
	return err
}

// CheckSuspension refuses a credential whose revocation a restore may have undone.
func CheckSuspension(registry *fleet.Registry, tokenHash string) error {
	if recovery := &registry.Recovery; recovery.IsSuspended() && recovery.ReviewerTokenHash != tokenHash {
		return NewError(api.CodeUnavailable, "access is suspended (%s); an operator's `passvpn status` gives the remedy", recovery.Suspension)
	}
	return nil
}

// DescribeSuspension returns the problem of a registry whose credentials are suspended.
func DescribeSuspension(registry *fleet.Registry) api.Problem {
	recovery, lastVersion := &registry.Recovery, registry.GetLastChange().Version
	problem := api.Problem{Code: string(recovery.Suspension), Severity: api.SeverityError}
	switch missingCount := registry.CountMissingReports(); {
	case recovery.Suspension == fleet.SuspensionReseeded:
		problem.Message = "the gateways started empty from a bootstrap file that had been used before"
		problem.Remedy = "stop them, move their data directories away, and run `passvpn cluster restore`"
	case recovery.Suspension == fleet.SuspensionUnconfirmed:
		problem.Message = "the gateways started empty from an old bootstrap file, and admit nobody until it is known that the cluster has not run before"
		problem.Remedy = "if it has, stop them, move their data directories away, and run `passvpn cluster restore`; otherwise "
		if len(recovery.AwaitedStations) > 0 {
			problem.Remedy += fmt.Sprintf("start %d more of %s, or ", control.CountMissingConfirmations(registry), strings.Join(recovery.AwaitedStations, ", "))
		}
		problem.Remedy += "run `passvpn cluster resume-access GATEWAY` for one gateway"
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

// ListChangeLogProblems warns if the change log does not reach back to a daily backup.
func ListChangeLogProblems(registry *fleet.Registry, now fleet.Time) []api.Problem {
	const minSpan = 25 * time.Hour
	start := control.FindReplayStart(registry)
	if start == 0 || now.Sub(start) >= minSpan {
		return nil
	}
	return []api.Problem{{
		Code: "change_log_short", Severity: api.SeverityWarning,
		Message: fmt.Sprintf("the change log holds only the last %s, so the restore of an older backup needs a review", now.Sub(start).Round(time.Minute)),
		Remedy:  "run `passvpn cluster backup` more often than that",
	}}
}

func (r *Request) NewNotCurrentError() error {
	remedy := ""
	if r.Registry.Version == 0 {
		remedy = ", and has no registry; start the other gateways. If one is lost for good, or if this lasts while all of them run, " +
			"run `passvpn cluster override-recovery GATEWAY` for each gateway that has kept its data. Name " + r.Gateway +
			" last, and only if the cluster is still blocked. Run `passvpn cluster restore` only if every gateway's disk is lost"
	} else if r.Control.GetStationWait() != nil {
		remedy = ", and waits for the stations; an operator's `passvpn status` gives the remedy"
	}
	return NewError(api.CodeUnavailable, "%s has not caught up with the cluster since it started%s", r.Gateway, remedy)
}

func DescribeStationWait(gateway string, wait *fleet.StationWait) api.Problem {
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

// ReadRecoveryRequest fails unless the body has the recovery key.
func (r *Request) ReadRecoveryRequest() (body api.RecoveryOverrideRequest, err error) {
	if r.Incoming.ContentLength != 0 {
		if err := r.DecodeBody(&body, maxRecoveryRequestBytes); err != nil {
			return body, err
		}
	}
	if r.RequiresRecoveryKey && !pki.IsRecoveryKeySigned(r.AuthorityCertificate, r.Gateway, body.RecoveryKey) {
		return body, NewError(api.CodeForbidden, "recovery_key is missing or wrong; run the command beside the deployment directory, or pass --dir")
	}
	return body, nil
}

// maxRecoveryRequestBytes holds the membership of control.MaxShardCount full shards.
const maxRecoveryRequestBytes = 1 << 20
