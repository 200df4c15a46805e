package jobapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// ImportJob takes over a job that release 0.1 kept on its sender's machine.
func ImportJob(r *call.Request) (any, error) {
	var body api.ImportJobRequest
	if err := r.DecodeBody(&body, maxRetryBodyBytes); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkJobID(body.ID), call.CheckTextLength("image_id", body.ImageID)); err != nil || len(body.Targets) == 0 {
		return nil, cmp.Or(err, call.NewError(api.CodeInvalidRequest, "the job has no targets, expected at least 1"))
	}
	content, err := resolveContent(r, "content", body.Content)
	if err != nil {
		return nil, err
	}
	var transfers []*job.Transfer
	for _, target := range body.Targets {
		t, err := parseImportedTarget(r, body.ID, target)
		if err != nil {
			return nil, err
		}
		t.ImageID, t.Content, transfers = body.ImageID, content, append(transfers, t)
	}
	if err := r.Jobs.StoreTransfers(r.Context, transfers); err != nil {
		return nil, err
	}
	return buildJobResponse(r, body.ID)
}

func parseImportedTarget(r *call.Request, jobID string, target api.ImportedTarget) (*job.Transfer, error) {
	message, err := protocol.ReadMessage[protocol.Request](bytes.NewReader(target.Request))
	if err := cmp.Or(err, message.Validate()); err != nil || !message.Operation.IsPush() || message.Operation == protocol.OperationUpdate {
		return nil, call.NewError(api.CodeInvalidRequest, "request: %v", cmp.Or(err, errors.New("it is no push")))
	}
	t, err := newTransfer(r, jobID, target.Stream, message)
	if err != nil {
		return nil, err
	}
	t.ResumeOffset = min(max(target.ResumeOffset, 0), message.BodyBytes)
	if target.State.IsFinal() {
		t.State, t.Message, t.Reply = target.State, fmt.Sprintf("%.2000s", target.Message), []byte(target.Reply[:min(len(target.Reply), protocol.MaxCommandBytes)])
		return t, nil
	}
	id, _ := fleet.ParseStreamID(target.StreamID) // An invalid one is not found.
	info, err := r.Shards.GetStream(r.Context, id)
	switch {
	case err != nil && !errors.Is(err, shard.ErrNotFound):
		return nil, err
	case info.Engineer == r.Account.ID && info.Spec.PayloadAddress == netip.AddrPortFrom(t.PayloadAddress, protocol.Port):
		t.Stream, t.Deadline = id.Number, r.Clock.Now().Add(info.Spec.Lifetime)
	default:
		t.State, t.Message = api.JobInterrupted, job.ErrContentMissing.Error()
	}
	return t, nil
}
