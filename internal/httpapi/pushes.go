package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

const maxSignatureBytes = 64 << 10

var jobIDPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// parseUpload returns a transfer from the caller to the upload's target.
func (r *request) parseUpload(jobID string, upload *api.JobUpload) (*job.Transfer, error) {
	if upload == nil || !jobIDPattern.MatchString(jobID) {
		return nil, newError(api.CodeInvalidRequest, "job_id is %.80q, expected 1 to 64 lower-case letters, digits and hyphens, and an upload for each target", jobID)
	}
	message, err := protocol.ReadMessage[protocol.Request](bytes.NewReader(upload.Request))
	if err := cmp.Or(err, message.Validate()); err != nil || !bytes.Equal(protocol.EncodeMessage(message), upload.Request) {
		return nil, newError(api.CodeInvalidRequest, "request: %v", cmp.Or(err, errors.New("it has an unknown field or is not canonical")))
	}
	if message.ProtocolVersion != protocol.CurrentVersion {
		return nil, newError(api.CodeInvalidRequest, "this client is from release 0.3 or earlier; install the gateways' release of passvpn")
	}
	return r.newTransfer(jobID, upload.Stream, message)
}

func (r *request) newTransfer(jobID string, stream api.OpenStreamRequest, message protocol.Request) (*job.Transfer, error) {
	stream.Port = protocol.Port
	open, err := r.parseOpenRequest(stream)
	if err != nil {
		return nil, err
	}
	sender := job.Sender{Engineer: r.account.ID, DeviceAddress: open.DeviceAddress.Addr()}
	transfer := job.NewTransfer(jobID, r.registry.GetPayloadByAddress(open.PayloadAddress.Addr()), sender, message.StampVersion())
	transfer.StreamOptions = job.StreamOptions{Priority: open.Priority, Lifetime: open.Lifetime, After: open.After, IsUnstaged: open.IsUnstaged}
	return transfer, nil
}

func (r *request) createJob() (any, error) {
	release, err := r.reserveJobBody()
	if err != nil {
		return nil, err
	}
	defer release()
	var body jobBody
	if err := r.decodeBody(&body, maxJobBodyBytes); err != nil {
		return nil, err
	}
	if len(body.Targets) == 0 || len(body.Signature) > maxSignatureBytes {
		return nil, newError(api.CodeInvalidRequest, "the job has %d targets and a signature of %d bytes, expected at least 1 and at most %d", len(body.Targets), len(body.Signature), maxSignatureBytes)
	}
	var transfers []*job.Transfer
	for _, target := range body.Targets {
		t, err := r.parseUpload(body.ID, target.Upload)
		if err := cmp.Or(err, checkTextLength("image_id", body.ImageID)); err != nil {
			return nil, err
		}
		if t.ImageID, t.Attempt = body.ImageID, target.Attempt; target.State.IsFinal() {
			t.Outcome = job.Outcome{
				State: target.State, Message: fmt.Sprintf("%.2000s", target.Message), Reply: []byte(target.Reply[:min(len(target.Reply), protocol.MaxCommandBytes)]),
				ResumeOffset: min(max(target.Upload.ResumeOffset, 0), t.Request.BodyBytes),
			}
		}
		transfers = append(transfers, t)
	}
	if err = r.Jobs.CreateJob(r.ctx, transfers); errors.Is(err, job.ErrJobTooLarge) {
		return nil, newError(api.CodeInvalidRequest, "%v", err)
	}
	if err == nil && len(body.Signature) > 0 {
		err = r.Jobs.SaveSignature(r.ctx, transfers[0], body.Signature)
	}
	if err != nil {
		return nil, err
	}
	return r.buildJobResponse(body.ID)
}

func (r *request) startAttempt() (any, error) {
	var body api.StartAttemptRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	next, err := r.parseUpload(r.incoming.PathValue("id"), &body.Upload)
	if err != nil {
		_, lookupErr := r.loadTransfers(r.incoming.PathValue("id"))
		return nil, cmp.Or(lookupErr, err)
	}
	next.Attempt = body.Attempt
	stored, err := r.Jobs.StartAttempt(r.ctx, next, job.AttemptOptions{
		IsUnattended: body.Upload.Stream.IsUnattended, IsAdministrator: r.isAdministrator(), KeepsDeadline: body.KeepsDeadline,
		BuildKey: func(attempt int) string { return clientKeyPrefix + r.buildUploadKey(next, attempt) },
	})
	if errors.Is(err, job.ErrOtherSender) {
		return nil, newError(api.CodeForbidden, "job %s belongs to engineer %q; %v", next.JobID, r.getEngineerName(stored.Engineer), err)
	} else if err != nil {
		return nil, err
	}
	return r.describeTransfer(stored)
}

func (r *request) getJobSignature() (any, error) {
	jobID := r.incoming.PathValue("id")
	if r.isOperator() || !jobIDPattern.MatchString(jobID) {
		return nil, newNotFoundError("signature of job", jobID)
	}
	signature, err := r.Jobs.GetSignature(r.ctx, r.account.Customer, jobID)
	return api.JobSignature{Signature: signature}, err
}
