package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// importJob takes over a job that release 0.1 kept on its sender's machine.
func (r *request) importJob() (any, error) {
	var body api.ImportJobRequest
	if err := r.decodeBody(&body, maxRetryBodyBytes); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkJobID(body.ID), checkTextLength("image_id", body.ImageID)); err != nil || len(body.Targets) == 0 {
		return nil, cmp.Or(err, newError(api.CodeInvalidRequest, "the job has no targets, expected at least 1"))
	}
	content, err := r.resolveContent("content", body.Content)
	if err != nil {
		return nil, err
	}
	var transfers []*job.Transfer
	for _, target := range body.Targets {
		t, err := r.parseImportedTarget(body.ID, target)
		if err != nil {
			return nil, err
		}
		t.ImageID, t.Content, transfers = body.ImageID, content, append(transfers, t)
	}
	if err := r.Jobs.StoreTransfers(r.ctx, transfers); err != nil {
		return nil, err
	}
	return r.buildJobResponse(body.ID)
}

func (r *request) parseImportedTarget(jobID string, target api.ImportedTarget) (*job.Transfer, error) {
	message, err := protocol.ReadMessage[protocol.Request](bytes.NewReader(target.Request))
	if err := cmp.Or(err, message.Validate()); err != nil || !message.Operation.IsPush() || message.Operation == protocol.OperationUpdate {
		return nil, newError(api.CodeInvalidRequest, "request: %v", cmp.Or(err, errors.New("it is no push")))
	}
	t, err := r.newTransfer(jobID, target.Stream, message)
	if err != nil {
		return nil, err
	}
	t.ResumeOffset = min(max(target.ResumeOffset, 0), message.BodyBytes)
	if target.State.IsFinal() {
		t.State, t.Message, t.Reply = target.State, fmt.Sprintf("%.2000s", target.Message), []byte(target.Reply[:min(len(target.Reply), protocol.MaxCommandBytes)])
		return t, nil
	}
	id, _ := fleet.ParseStreamID(target.StreamID) // An invalid one is not found.
	info, err := r.Shards.GetStream(r.ctx, id)
	switch {
	case err != nil && !errors.Is(err, shard.ErrNotFound):
		return nil, err
	case info.Engineer == r.account.ID && info.Spec.PayloadAddress == netip.AddrPortFrom(t.PayloadAddress, protocol.Port):
		t.Stream, t.Deadline = id.Number, r.Clock.Now().Add(info.Spec.Lifetime)
	default:
		t.State, t.Message = api.JobInterrupted, job.ErrContentMissing.Error()
	}
	return t, nil
}
