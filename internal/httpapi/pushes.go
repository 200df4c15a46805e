package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"regexp"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oci"
)

// maxContentBytes keeps sums of lengths from overflowing.
const maxContentBytes = 1 << 50

var jobIDPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

func checkJobID(id string) error {
	if !jobIDPattern.MatchString(id) {
		return newError(api.CodeInvalidRequest, "job_id is %.80q, expected 1 to 64 lower-case letters, digits and hyphens", id)
	}
	return nil
}

func (r *request) newTransfer(jobID string, stream api.OpenStreamRequest, message protocol.Request) (*job.Transfer, error) {
	stream.Port = protocol.Port
	open, err := r.parseOpenRequest(stream)
	if err != nil {
		return nil, err
	}
	sender := job.Sender{Engineer: r.account.ID, Device: r.token.Device, DeviceAddress: open.DeviceAddress.Addr()}
	transfer := job.NewTransfer(jobID, r.registry.GetPayloadByAddress(open.PayloadAddress.Addr()), sender, message)
	transfer.StreamOptions = job.StreamOptions{Priority: open.Priority, Lifetime: open.Lifetime, After: open.After, IsUnstaged: open.IsUnstaged}
	return transfer, nil
}

// resolveContent returns the zero value for nil, and fails unless the caller's store has the blob.
func (r *request) resolveContent(name string, described *api.JobContent) (content encoder.Content, err error) {
	if described == nil {
		return content, nil
	}
	var digestErr error
	content.Blob, err = parseDigest(name+".blob", described.Blob)
	content.Digest, digestErr = parseDigest(name+".sha256", cmp.Or(described.SHA256, described.Blob))
	if err := cmp.Or(err, digestErr); err != nil {
		return content, err
	}
	stored, err := r.findBlob(content.Blob)
	switch content.Bytes, content.BlobBytes, content.IsCompressed = described.Bytes, stored.SavedBytes, described.IsCompressed; {
	case err != nil:
		return content, err
	case !stored.IsComplete:
		return content, newError(api.CodeBlobMissing, "%s.blob %s is not in the customer's store; upload it", name, content.Blob)
	case content.IsCompressed && (described.SHA256 == "" || content.Bytes < 0 || content.Bytes > maxContentBytes || content.BlobBytes == 0):
		return content, newError(api.CodeInvalidRequest, "%s is compressed, and has sha256 %q and %d bytes, expected those of the decompressed blob", name, described.SHA256, content.Bytes)
	case !content.IsCompressed && (content.Digest != content.Blob || cmp.Or(content.Bytes, content.BlobBytes) != content.BlobBytes):
		return content, newError(api.CodeInvalidRequest, "%s has sha256 %s and %d bytes, expected those of its blob, or is_compressed", name, content.Digest, content.Bytes)
	case !content.IsCompressed:
		content.Bytes = content.BlobBytes
	}
	return content, nil
}

func parsePushRequest(body *api.CreateJobRequest, content encoder.Content) (protocol.Request, error) {
	message := protocol.Request{
		Operation: protocol.ParseOperation(cmp.Or(body.Operation, protocol.OperationPush.GetName())), Version: 1,
		File: protocol.File{Path: protocol.RootPath, Bytes: content.Bytes, Digest: content.Digest, Mode: fs.FileMode(*cmp.Or(body.Mode, new(uint32(0o644))))},
	}
	check, checkErr := protocol.ConvertCheck(body.Check)
	var err error
	if message.Check = check; body.Command != nil {
		message.Command = protocol.Command(*body.Command)
	}
	switch {
	case !message.Operation.IsPush() || message.Operation == protocol.OperationUpdate:
		err = fmt.Errorf("operation is %.80q, expected push, push_image, push_directory, delete, list or run", body.Operation)
	case message.Mode != message.Mode.Perm():
		err = fmt.Errorf("mode is %d, expected permission bits, up to %d", *body.Mode, fs.ModePerm)
	case body.Command != nil && body.Command.Port == 0:
		err = errors.New("command.port is 0, expected 1 to 65535")
	case message.Operation != protocol.OperationPushDirectory || !protocol.IsRootPath(body.Path):
		message.Path, err = protocol.CleanPath(body.Path)
	}
	if err := cmp.Or(err, checkErr, message.Validate()); err != nil {
		return message, newError(api.CodeInvalidRequest, "%v", err)
	}
	return message.StampVersion(), nil
}

// parseJob returns a transfer from the caller to each distinct target.
func (r *request) parseJob(body *api.CreateJobRequest) (transfers []*job.Transfer, _ error) {
	if len(body.Targets) == 0 || body.Content == nil && body.Image == "" && !isContentless(body.Operation) {
		return nil, newError(api.CodeInvalidRequest, "the job has %d targets, expected content and at least 1", len(body.Targets))
	}
	content, image, contentErr := r.resolveSource(body)
	base, baseErr := r.resolveContent("base", body.Base)
	message, err := parsePushRequest(body, content)
	if isContentless(body.Operation) {
		message, err = parseContentlessRequest(body)
	}
	if err := cmp.Or(r.requireCustomer(), checkOperationFields(body), checkTextLength("image_id", body.ImageID), contentErr, baseErr, err); err != nil {
		return nil, err
	}
	isTarget := map[netip.Addr]bool{}
	for _, target := range body.Targets {
		stream := api.OpenStreamRequest{Target: target, Priority: body.Priority, LifetimeSeconds: body.LifetimeSeconds, After: body.After, IsUnstaged: body.IsUnstaged}
		t, err := r.newTransfer(body.ID, stream, message)
		if err != nil {
			return nil, err
		}
		t.ImageID, t.Image, t.Content, t.ChosenBase, t.IsAttended = body.ImageID, image, content, base, body.IsAttended
		if !isTarget[t.PayloadAddress] {
			isTarget[t.PayloadAddress], transfers = true, append(transfers, t)
		}
	}
	transfers[0].TargetCount = len(transfers) // Even one target needs a job record, because the caller has chosen the ID.
	return transfers, assignStages(transfers, body.RolloutOptions)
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
	transfers, err := r.parseJob(&body.CreateJobRequest)
	if err == nil {
		err = r.checkTransferGrants(transfers...)
	}
	if err == nil && body.IsDryRun {
		return r.planJob(transfers)
	} else if err := cmp.Or(err, checkJobID(body.ID)); err != nil {
		return nil, err
	}
	if err := r.Jobs.CreateJob(r.ctx, transfers); err != nil {
		return nil, err
	}
	return r.buildJobResponse(body.ID)
}

// planJob leaves a target as saving if its body is not ready in time. The computation continues.
func (r *request) planJob(transfers []*job.Transfer) (any, error) {
	ctx, cancel := context.WithTimeout(r.ctx, job.AdmissionTimeout)
	defer cancel()
	var mutex sync.Mutex
	var targets []api.JobTarget
	err := job.VisitTransfers(transfers, func(t *job.Transfer) error {
		target, err := r.nameTarget(t), r.Jobs.PlanTransfer(ctx, t)
		if target.State = api.JobSaving; err == nil {
			target.State, target.IsDelta, target.UplinkBytes = api.JobPlanned, !t.Request.Base.IsZero(), t.Request.CountStreamBytes()
		} else if ctx.Err() == nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		targets = append(targets, target)
		return nil
	})
	planned := r.describeJob(transfers[0], targets)
	if planned.ID = ""; transfers[0].Rollout != nil {
		planned.Rollout = &api.Rollout{State: api.RolloutPlanned, MaxFailures: transfers[0].Rollout.MaxFailures, StageSizes: transfers[0].Rollout.StageSizes}
	}
	return planned, cmp.Or(err, r.ctx.Err())
}

// buildRetrySender lets an operator retry only an update.
func (r *request) buildRetrySender(transfers []*job.Transfer) (job.Sender, error) {
	if !slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return !isUpdate(t) }) {
		return r.buildUpdateSender(), nil
	}
	device := r.registry.GetDevice(r.token.Device)
	if err := r.requireCustomer(); err != nil || device == nil {
		return job.Sender{}, cmp.Or(err, r.newDevicelessError())
	}
	return job.Sender{Engineer: r.account.ID, Device: device.ID, DeviceAddress: device.Address}, nil
}

func (r *request) retryJob() (any, error) {
	var body api.RetryJobRequest
	transfers, err := r.loadTransfers(r.incoming.PathValue("id"))
	if err := cmp.Or(err, r.decodeOptionalBody(&body, maxRetryBodyBytes)); err != nil {
		return nil, err
	}
	retry := job.Retry{IsAttended: body.IsAttended, MaxFailures: body.MaxFailures}
	if retry.Sender, err = r.buildRetrySender(transfers); err != nil {
		return nil, err
	}
	if body.MaxFailures != nil {
		if *body.MaxFailures < 0 || transfers[0].Rollout == nil {
			return nil, newError(api.CodeInvalidRequest, "max_failures is %d, expected at least 0, and a job that has stages", *body.MaxFailures)
		} else if err := r.checkJobOwner(transfers); err != nil {
			return nil, err
		}
	}
	if retry.Content, err = r.resolveContent("content", body.Content); err != nil {
		return nil, err
	}
	if file := transfers[0].Request.File; body.Content != nil && (transfers[0].Image != oci.Image{} || retry.Content.Digest != file.Digest || retry.Content.Bytes != file.Bytes) {
		return nil, newError(api.CodeContentMismatch, "content has sha256 %s and %d bytes, expected the job's %s and %d", retry.Content.Digest, retry.Content.Bytes, file.Digest, file.Bytes)
	}
	transfers = slices.DeleteFunc(transfers, func(t *job.Transfer) bool {
		attempt, isListed := body.Attempts[r.getPayloadName(t.PayloadAddress)]
		isSpent := isUpdate(t) && t.State == api.JobRolledBack // A signature allows one trial.
		return isSpent || body.Attempts != nil && (!isListed || attempt != t.Attempt)
	})
	if err := r.checkTransferGrants(transfers...); err != nil {
		return nil, err
	}
	if err := r.Jobs.RetryJob(r.ctx, transfers, retry); err != nil {
		return nil, err
	}
	return r.getJob()
}
