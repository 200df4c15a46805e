package jobapi

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

func parseRemotePath(remotePath string) (string, error) {
	cleaned, err := protocol.CleanPath(remotePath)
	if err != nil {
		return "", call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return cleaned, nil
}

func GetManifest(r *call.Request) (any, error) {
	var remotePath string
	payload, err := r.ResolvePayload(r.Incoming.PathValue("target"))
	if err == nil && !protocol.IsRootPath(r.Query.Get("path")) {
		remotePath, err = parseRemotePath(r.Query.Get("path"))
	}
	if err != nil || r.IsOperator() {
		return nil, cmp.Or(err, call.NewError(api.CodeForbidden, "a payload's files belong to its customer; use an engineer's profile"))
	}
	if err := r.CheckGrant(grant.List(payload, cmp.Or(remotePath, protocol.RootPath))); err != nil {
		return nil, err
	}
	filter := job.ManifestFilter{Path: remotePath, CanSeeJobsOf: r.CanSeeRecordOf, CanSeePath: func(name string) bool {
		return r.IsGranted(grant.Read(payload, name)) || r.IsGranted(grant.Write(payload, name))
	}, CanListPath: func(name string) bool { return r.IsGranted(grant.List(payload, name)) }}
	if text := r.Query.Get("since"); text != "" {
		since, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return nil, call.NewError(api.CodeInvalidRequest, "since is %.80q, expected a time such as 2027-01-31T12:00:00Z", text)
		}
		if filter.Since, err = call.ParseTime("since", since); err != nil {
			return nil, err
		}
		filter.Since = r.Registry.ConvertFromUTC(filter.Since)
	}
	manifest, err := r.Jobs.GetManifest(r.Context, payload, filter)
	if !manifest.ListedAt.IsZero() {
		manifest.ListedAt = r.ConvertTime(fleet.FromTime(manifest.ListedAt))
	}
	return manifest, err
}

func RefreshManifest(r *call.Request) (any, error) {
	return queueAgentRequest(r, protocol.Request{Operation: protocol.OperationList, File: protocol.File{Path: protocol.RootPath}})
}

func DeleteFiles(r *call.Request) (any, error) {
	var body api.DeleteFilesRequest
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	_, targetErr := r.ResolvePayload(r.Incoming.PathValue("target"))
	remotePath, err := parseRemotePath(body.Path)
	if err := cmp.Or(targetErr, err); err != nil {
		return nil, err
	}
	return queueAgentRequest(r, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: remotePath}, IsRecursive: body.IsRecursive})
}

// queueAgentRequest creates a job for a request without a body. A repeat with the same idempotency key returns the same job.
func queueAgentRequest(r *call.Request, message protocol.Request) (any, error) {
	target, key := r.Incoming.PathValue("target"), cmp.Or(r.Incoming.Header.Get(api.IdempotencyKeyHeader), rand.Text())
	jobID := "job-" + protocol.HashNames(r.Account.Name, target, key, fmt.Sprint(message))[:12]
	transfer, err := newTransfer(r, jobID, api.OpenStreamRequest{Target: target}, message)
	if err == nil {
		err = r.CheckTransferGrants(transfer)
	}
	if err == nil {
		err = r.Jobs.CreateJob(r.Context, []*job.Transfer{transfer})
	}
	if err != nil {
		return nil, err
	}
	return buildJobResponse(r, jobID)
}
