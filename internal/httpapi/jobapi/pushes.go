package jobapi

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
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/streamapi"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oci"
)

// maxContentBytes keeps sums of lengths from overflowing.
const maxContentBytes = 1 << 50

var jobIDPattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

func checkJobID(id string) error {
	if !jobIDPattern.MatchString(id) {
		return call.NewError(api.CodeInvalidRequest, "job_id is %.80q, expected 1 to 64 lower-case letters, digits and hyphens", id)
	}
	return nil
}

func newTransfer(r *call.Request, jobID string, stream api.OpenStreamRequest, message protocol.Request) (*job.Transfer, error) {
	stream.Port = protocol.Port
	open, err := streamapi.ParseOpenRequest(r, stream)
	if err != nil {
		return nil, err
	}
	sender := job.Sender{Engineer: r.Account.ID, Device: r.Token.Device, DeviceAddress: open.DeviceAddress.Addr()}
	transfer := job.NewTransfer(jobID, r.Registry.GetPayloadByAddress(open.PayloadAddress.Addr()), sender, message)
	transfer.StreamOptions = job.StreamOptions{Priority: open.Priority, Lifetime: open.Lifetime, After: open.After, IsUnstaged: open.IsUnstaged}
	return transfer, nil
}

type contentConverter func(r *call.Request, name string, described *api.JobContent) (encoder.Content, error)

// resolveContent returns the zero value for nil, and fails unless the caller's store has the blob.
func resolveContent(r *call.Request, name string, described *api.JobContent) (content encoder.Content, err error) {
	if described == nil {
		return content, nil
	}
	var digestErr error
	content.Blob, err = parseDigest(name+".blob", described.Blob)
	content.Digest, digestErr = parseDigest(name+".sha256", cmp.Or(described.SHA256, described.Blob))
	if err := cmp.Or(err, digestErr); err != nil {
		return content, err
	}
	stored, err := findBlob(r, content.Blob)
	switch content.Bytes, content.BlobBytes, content.IsCompressed = described.Bytes, stored.SavedBytes, described.IsCompressed; {
	case err != nil:
		return content, err
	case !stored.IsComplete:
		return content, call.NewError(api.CodeBlobMissing, "%s.blob %s is not in the customer's store; upload it", name, content.Blob)
	case content.IsCompressed && (described.SHA256 == "" || content.Bytes < 0 || content.Bytes > maxContentBytes || content.BlobBytes == 0):
		return content, call.NewError(api.CodeInvalidRequest, "%s is compressed, and has sha256 %q and %d bytes, expected those of the decompressed blob", name, described.SHA256, content.Bytes)
	case !content.IsCompressed && (content.Digest != content.Blob || cmp.Or(content.Bytes, content.BlobBytes) != content.BlobBytes):
		return content, call.NewError(api.CodeInvalidRequest, "%s has sha256 %s and %d bytes, expected those of its blob, or is_compressed", name, content.Digest, content.Bytes)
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
		return message, call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return message.StampVersion(), nil
}

// parseJob returns a transfer from the caller to each distinct target. convertContent is resolveContent, or parseContentIdentity.
func parseJob(r *call.Request, body *api.CreateJobRequest, convertContent contentConverter) (transfers []*job.Transfer, _ error) {
	if len(body.Targets) == 0 || body.Content == nil && body.Image == "" && !isContentless(body.Operation) {
		return nil, call.NewError(api.CodeInvalidRequest, "the job has %d targets, expected content and at least 1", len(body.Targets))
	}
	content, image, contentErr := resolveSource(r, body, convertContent)
	base, baseErr := convertContent(r, "base", body.Base)
	message, err := parsePushRequest(body, content)
	if isContentless(body.Operation) {
		message, err = parseContentlessRequest(body)
	}
	if err := cmp.Or(requireCustomer(r), checkOperationFields(body), call.CheckTextLength("image_id", body.ImageID), contentErr, baseErr, err); err != nil {
		return nil, err
	}
	if err := checkDependencyTargets(r, body); err != nil {
		return nil, err
	}
	isTarget := map[netip.Addr]bool{}
	for _, target := range body.Targets {
		stream := api.OpenStreamRequest{Target: target, Priority: body.Priority, LifetimeSeconds: body.LifetimeSeconds, After: body.After, IsUnstaged: body.IsUnstaged}
		t, err := newTransfer(r, body.ID, stream, message)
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

// checkDependencyTargets rejects a dependency of a job whose targets are on several spacecraft, because it names one stream.
func checkDependencyTargets(r *call.Request, body *api.CreateJobRequest) error {
	if body.After == "" {
		return nil
	}
	first, err := r.ResolvePayload(body.Targets[0])
	for index := 1; index < len(body.Targets) && err == nil; index++ {
		var other *fleet.Payload
		if other, err = r.ResolvePayload(body.Targets[index]); err == nil && other.Spacecraft != first.Spacecraft {
			return call.NewError(api.CodeInvalidRequest, "after names one stream, so expected targets on one spacecraft, but %s and %s are on two; "+
				"create one job for each spacecraft, or wait for the earlier job first", first.Name, other.Name)
		}
	}
	return err
}

func CreateJob(r *call.Request) (any, error) {
	release, err := reserveJobBody(r)
	if err != nil {
		return nil, err
	}
	defer release()
	var body jobBody
	if err := r.DecodeBody(&body, maxJobBodyBytes); err != nil {
		return nil, err
	}
	transfers, err := parseJob(r, &body.CreateJobRequest, resolveContent)
	if err == nil {
		err = r.CheckTransferGrants(transfers...)
	}
	if err == nil && body.IsDryRun {
		return planJob(r, transfers)
	} else if err := cmp.Or(err, checkJobID(body.ID)); err != nil {
		return nil, err
	}
	if err := r.Jobs.CreateJob(r.Context, transfers); err != nil {
		return nil, err
	}
	return buildJobResponse(r, body.ID)
}

// planJob leaves a target as saving if its body is not ready in time. The computation continues.
func planJob(r *call.Request, transfers []*job.Transfer) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context, job.AdmissionTimeout)
	defer cancel()
	var mutex sync.Mutex
	var targets []api.JobTarget
	err := job.VisitTransfers(transfers, func(t *job.Transfer) error {
		target, err := nameTarget(r, t), r.Jobs.PlanTransfer(ctx, t)
		if target.State = api.JobSaving; err == nil {
			target.State, target.IsDelta, target.UplinkBytes = api.JobPlanned, !t.Request.Base.IsZero(), t.Request.CountStreamBytes()
			target.Deadline = r.ConvertTime(t.Deadline)
		} else if ctx.Err() == nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		targets = append(targets, target)
		return nil
	})
	planned := describeJob(r, transfers[0], targets)
	if planned.ID = ""; transfers[0].Rollout != nil {
		planned.Rollout = &api.Rollout{State: api.RolloutPlanned, MaxFailures: transfers[0].Rollout.MaxFailures, StageSizes: transfers[0].Rollout.StageSizes}
	}
	return planned, cmp.Or(err, r.Context.Err())
}

// buildRetrySender lets an operator retry only an update.
func buildRetrySender(r *call.Request, transfers []*job.Transfer) (job.Sender, error) {
	if !slices.ContainsFunc(transfers, func(t *job.Transfer) bool { return !isUpdate(t) }) {
		return buildUpdateSender(r), nil
	}
	device := r.Registry.GetDevice(r.Token.Device)
	if err := requireCustomer(r); err != nil || device == nil {
		return job.Sender{}, cmp.Or(err, r.NewDevicelessError())
	}
	return job.Sender{Engineer: r.Account.ID, Device: device.ID, DeviceAddress: device.Address}, nil
}

func RetryJob(r *call.Request) (any, error) {
	var body api.RetryJobRequest
	transfers, err := loadTransfers(r, r.Incoming.PathValue("id"))
	if err := cmp.Or(err, r.DecodeOptionalBody(&body, maxRetryBodyBytes)); err != nil {
		return nil, err
	}
	retry := job.Retry{IsAttended: body.IsAttended, MaxFailures: body.MaxFailures}
	if retry.Sender, err = buildRetrySender(r, transfers); err != nil {
		return nil, err
	}
	if body.MaxFailures != nil {
		if *body.MaxFailures < 0 || transfers[0].Rollout == nil {
			return nil, call.NewError(api.CodeInvalidRequest, "max_failures is %d, expected at least 0, and a job that has stages", *body.MaxFailures)
		} else if err := checkJobOwner(r, transfers); err != nil {
			return nil, err
		}
	}
	if retry.Content, err = resolveContent(r, "content", body.Content); err != nil {
		return nil, err
	}
	if file := transfers[0].Request.File; body.Content != nil && (transfers[0].Image != oci.Image{} || retry.Content.Digest != file.Digest || retry.Content.Bytes != file.Bytes) {
		return nil, call.NewError(api.CodeContentMismatch, "content has sha256 %s and %d bytes, expected the job's %s and %d", retry.Content.Digest, retry.Content.Bytes, file.Digest, file.Bytes)
	}
	transfers = slices.DeleteFunc(transfers, func(t *job.Transfer) bool {
		attempt, isListed := body.Attempts[r.GetPayloadName(t.PayloadAddress)]
		isSpent := isUpdate(t) && t.State == api.JobRolledBack // A signature allows one trial.
		isRemoved := r.Registry.GetPayloadByAddress(t.PayloadAddress) == nil
		return isSpent || isRemoved || body.Attempts != nil && (!isListed || attempt != t.Attempt)
	})
	if err := r.CheckTransferGrants(transfers...); err != nil {
		return nil, err
	}
	if err := r.Jobs.RetryJob(r.Context, transfers, retry); err != nil {
		return nil, err
	}
	return GetJob(r)
}
