package jobapi

import (
	"cmp"
	"encoding/base64"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// isUpdate is true only of transfers that no customer can load.
func isUpdate(t *job.Transfer) bool { return t.GetScope().Customer == fleet.OperatorCustomer }

func buildUpdateSender(r *call.Request) job.Sender {
	return job.Sender{Engineer: r.Account.ID, DeviceAddress: fleet.UpdateSourceAddress}
}

func CreateUpdate(r *call.Request) (any, error) {
	var body api.CreateUpdateRequest
	if err := r.DecodeBody(&body, maxJobBodyBytes); err != nil {
		return nil, err
	}
	content, contentErr := resolveContent(r, "content", body.Content)
	base, baseErr := resolveContent(r, "base", body.Base)
	if err := cmp.Or(checkJobID(body.ID), contentErr, baseErr); err != nil {
		return nil, err
	}
	if len(body.Targets) == 0 || body.LifetimeSeconds < 0 || body.LifetimeSeconds > fleet.MaxLifetime.Seconds() {
		return nil, call.NewError(api.CodeInvalidRequest, "the update has %d targets and lifetime_s %g, expected at least 1, and 0 to %.0f", len(body.Targets), body.LifetimeSeconds, fleet.MaxLifetime.Seconds())
	}
	var transfers []*job.Transfer
	isListed := map[string]bool{}
	for _, target := range body.Targets {
		t, err := parseUpdate(r, body.ID, target, content)
		if err != nil {
			return nil, err
		} else if isListed[target.Spacecraft] {
			return nil, call.NewError(api.CodeInvalidRequest, "spacecraft %q is listed twice", target.Spacecraft)
		}
		t.Content, t.ChosenBase, t.Lifetime = content, base, time.Duration(body.LifetimeSeconds*float64(time.Second))
		transfers, isListed[target.Spacecraft] = append(transfers, t), true
	}
	if err := assignStages(transfers, body.RolloutOptions); err != nil {
		return nil, err
	}
	if err := r.Jobs.CreateJob(r.Context, transfers); err != nil {
		return nil, err
	}
	return buildJobResponse(r, body.ID)
}

func parseUpdate(r *call.Request, jobID string, target api.SignedUpdate, content encoder.Content) (*job.Transfer, error) {
	spacecraft := r.Registry.GetSpacecraftByName(target.Spacecraft)
	if spacecraft == nil {
		return nil, call.NewNotFoundError("spacecraft", target.Spacecraft)
	}
	message := protocol.Request{
		Operation: protocol.OperationUpdate, Version: 1, File: protocol.File{Digest: content.Digest, Bytes: content.Bytes}, Update: protocol.Update{Manifest: target.Manifest},
	}
	signature, signatureErr := base64.StdEncoding.DecodeString(target.Signature)
	switch manifest, err := update.ParseManifest(target.Manifest); {
	case err != nil:
		return nil, call.NewError(api.CodeInvalidRequest, "%s: %v", spacecraft.Name, err)
	case signatureErr != nil || len(signature) != len(message.Update.Signature):
		return nil, call.NewError(api.CodeInvalidRequest, "%s: the signature is %.100q, expected %d bytes in base64", spacecraft.Name, target.Signature, len(message.Update.Signature))
	case manifest.GetExecutable() != message.File:
		return nil, call.NewError(api.CodeInvalidRequest, "%s: the manifest has sha256 %q and %d bytes, expected those of content", spacecraft.Name, manifest.SHA256, manifest.ExecutableBytes)
	}
	if message.Path, message.Update.Signature = "executable", [64]byte(signature); content.Digest.IsZero() {
		message.Path = "config"
	}
	return job.NewTransfer(jobID, r.Registry.GetPayloadByAddress(fleet.GetUpdateAddress(spacecraft.Prefix)), buildUpdateSender(r), message), nil
}
