package httpapi

import (
	"cmp"
	"encoding/base64"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// isUpdate is true only of transfers that no customer can load.
func isUpdate(t *job.Transfer) bool { return t.GetScope().Customer == fleet.OperatorCustomer }

func (r *request) buildUpdateSender() job.Sender {
	return job.Sender{Engineer: r.account.ID, DeviceAddress: fleet.UpdateSourceAddress}
}

func (r *request) createUpdate() (any, error) {
	var body api.CreateUpdateRequest
	if err := r.decodeBody(&body, maxJobBodyBytes); err != nil {
		return nil, err
	}
	content, contentErr := r.resolveContent("content", body.Content)
	base, baseErr := r.resolveContent("base", body.Base)
	if err := cmp.Or(checkJobID(body.ID), contentErr, baseErr); err != nil {
		return nil, err
	}
	if len(body.Targets) == 0 || body.LifetimeSeconds < 0 || body.LifetimeSeconds > fleet.MaxLifetime.Seconds() {
		return nil, newError(api.CodeInvalidRequest, "the update has %d targets and lifetime_s %g, expected at least 1, and 0 to %.0f", len(body.Targets), body.LifetimeSeconds, fleet.MaxLifetime.Seconds())
	}
	var transfers []*job.Transfer
	isListed := map[string]bool{}
	for _, target := range body.Targets {
		t, err := r.parseUpdate(body.ID, target, content)
		if err != nil {
			return nil, err
		} else if isListed[target.Spacecraft] {
			return nil, newError(api.CodeInvalidRequest, "spacecraft %q is listed twice", target.Spacecraft)
		}
		t.Content, t.ChosenBase, t.Lifetime = content, base, time.Duration(body.LifetimeSeconds*float64(time.Second))
		transfers, isListed[target.Spacecraft] = append(transfers, t), true
	}
	if err := assignStages(transfers, body.RolloutOptions); err != nil {
		return nil, err
	}
	if err := r.Jobs.CreateJob(r.ctx, transfers); err != nil {
		return nil, err
	}
	return r.buildJobResponse(body.ID)
}

func (r *request) parseUpdate(jobID string, target api.SignedUpdate, content encoder.Content) (*job.Transfer, error) {
	spacecraft := r.registry.GetSpacecraftByName(target.Spacecraft)
	if spacecraft == nil {
		return nil, newNotFoundError("spacecraft", target.Spacecraft)
	}
	message := protocol.Request{
		Operation: protocol.OperationUpdate, Version: 1, File: protocol.File{Digest: content.Digest, Bytes: content.Bytes}, Update: protocol.Update{Manifest: target.Manifest},
	}
	signature, signatureErr := base64.StdEncoding.DecodeString(target.Signature)
	switch manifest, err := update.ParseManifest(target.Manifest); {
	case err != nil:
		return nil, newError(api.CodeInvalidRequest, "%s: %v", spacecraft.Name, err)
	case signatureErr != nil || len(signature) != len(message.Update.Signature):
		return nil, newError(api.CodeInvalidRequest, "%s: the signature is %.100q, expected %d bytes in base64", spacecraft.Name, target.Signature, len(message.Update.Signature))
	case manifest.GetExecutable() != message.File:
		return nil, newError(api.CodeInvalidRequest, "%s: the manifest has sha256 %q and %d bytes, expected those of content", spacecraft.Name, manifest.SHA256, manifest.ExecutableBytes)
	}
	if message.Path, message.Update.Signature = "executable", [64]byte(signature); content.Digest.IsZero() {
		message.Path = "config"
	}
	return job.NewTransfer(jobID, r.registry.GetPayloadByAddress(fleet.GetUpdateAddress(spacecraft.Prefix)), r.buildUpdateSender(), message), nil
}
