package httpapi

import (
	"cmp"
	"crypto/rand"
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

func parseRemotePath(remotePath string) (string, error) {
	cleaned, err := protocol.CleanPath(remotePath)
	if err != nil {
		return "", newError(api.CodeInvalidRequest, "%v", err)
	}
	return cleaned, nil
}

func (r *request) getManifest() (any, error) {
	var remotePath string
	payload, err := r.resolvePayload(r.incoming.PathValue("target"))
	if err == nil && !protocol.IsRootPath(r.query.Get("path")) {
		remotePath, err = parseRemotePath(r.query.Get("path"))
	}
	if err != nil || r.isOperator() {
		return nil, cmp.Or(err, newError(api.CodeForbidden, "a payload's files belong to its customer; use an engineer's profile"))
	}
	if err := r.checkGrant(grant.List(payload, cmp.Or(remotePath, protocol.RootPath))); err != nil {
		return nil, err
	}
	manifest, err := r.Jobs.GetManifest(r.ctx, payload, remotePath, func(name string) bool {
		return r.isGranted(grant.Read(payload, name)) || r.isGranted(grant.Write(payload, name))
	})
	if !manifest.ListedAt.IsZero() {
		manifest.ListedAt = r.convertTime(fleet.FromTime(manifest.ListedAt))
	}
	return manifest, err
}

func (r *request) refreshManifest() (any, error) {
	return r.queueAgentRequest(protocol.Request{Operation: protocol.OperationList, File: protocol.File{Path: protocol.RootPath}})
}

func (r *request) deleteFiles() (any, error) {
	var body api.DeleteFilesRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	_, targetErr := r.resolvePayload(r.incoming.PathValue("target"))
	remotePath, err := parseRemotePath(body.Path)
	if err := cmp.Or(targetErr, err); err != nil {
		return nil, err
	}
	return r.queueAgentRequest(protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: remotePath}, IsRecursive: body.IsRecursive})
}

// queueAgentRequest creates a job for a request without a body. A repeat with the same idempotency key returns the same job.
func (r *request) queueAgentRequest(message protocol.Request) (any, error) {
	target, key := r.incoming.PathValue("target"), cmp.Or(r.incoming.Header.Get(api.IdempotencyKeyHeader), rand.Text())
	jobID := "job-" + protocol.HashNames(r.account.Name, target, key, fmt.Sprint(message))[:12]
	transfer, err := r.newTransfer(jobID, api.OpenStreamRequest{Target: target}, message)
	if err == nil {
		err = r.checkTransferGrants(transfer)
	}
	if err == nil {
		err = r.Jobs.CreateJob(r.ctx, []*job.Transfer{transfer})
	}
	if err != nil {
		return nil, err
	}
	return r.buildJobResponse(jobID)
}

func (r *request) setBucket() (any, error) {
	var body api.Bucket
	present, err := r.resolveCustomer(r.incoming.PathValue("name"))
	if err := cmp.Or(err, r.decodeBody(&body, maxBodyBytes)); err != nil {
		return nil, err
	}
	sealed := r.Files.SealBucket(fleet.Bucket(body))
	if err := r.Files.CheckBucket(r.ctx, sealed); err != nil {
		return nil, newError(api.CodeInvalidRequest, "%.2000s", err)
	}
	if err := r.Files.CheckBucketChange(r.ctx, r.registry, present, sealed); err != nil {
		return nil, newError(api.CodeConflict, "%.4000s", err)
	}
	return r.updateCustomer(func(customer *fleet.Customer) { customer.Bucket = sealed })
}

func (r *request) removeBucket() (any, error) {
	return r.updateCustomer(func(customer *fleet.Customer) { customer.Bucket = fleet.Bucket{} })
}

func (r *request) addBucketMetrics(set *metrics.Set) {
	for customer, status := range r.Files.ListExports() {
		if labels := (metrics.Labels{"customer": r.getCustomerName(customer)}); labels["customer"] != "" {
			set.AddGauge("bucket_pending_bytes", "Inbox bytes that are being stored in a bucket, or have failed.", float64(status.PendingBytes), labels)
			set.AddGauge("bucket_lag_seconds", "Age of the oldest pending inbox stream.", status.Lag.Seconds(), labels)
			set.AddLabelledCounter("bucket_stored_files_total", "Files that a bucket has confirmed.", status.StoredFileCount, labels)
			set.AddLabelledCounter("bucket_stored_bytes_total", "Bytes that a bucket has confirmed.", status.StoredBytes, labels)
			set.AddLabelledCounter("bucket_failures_total", "Failed attempts to store a spacecraft's files.", status.FailureCount, labels)
		}
	}
}
