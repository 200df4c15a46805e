package jobapi

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
)

// parseContentIdentity is resolveContent for content that need not be in the store. The result has no blob.
func parseContentIdentity(_ *call.Request, name string, described *api.JobContent) (content encoder.Content, err error) {
	if described != nil {
		content.Bytes = described.Bytes
		content.Digest, err = parseDigest(name+".sha256", cmp.Or(described.SHA256, described.Blob))
	}
	return content, err
}

func FindJobMatch(r *call.Request) (any, error) {
	release, err := reserveJobBody(r)
	if err != nil {
		return nil, err
	}
	defer release()
	var body jobBody
	if err := r.DecodeBody(&body, maxJobBodyBytes); err != nil {
		return nil, err
	} else if isContentless(body.Operation) {
		return nil, call.NewError(api.CodeInvalidRequest, "operation is %q, expected push, push_image or push_directory", body.Operation)
	}
	transfers, err := parseJob(r, &body.CreateJobRequest, parseContentIdentity)
	if err == nil {
		err = r.CheckTransferGrants(transfers...)
	}
	if err != nil {
		return nil, err
	}
	match, err := r.Jobs.FindMatch(r.Context, transfers)
	if err != nil || len(r.SelectVisibleTransfers(match.Transfers)) != len(transfers) {
		return api.JobMatch{}, err
	}
	jobs, err := describeJobs(r, match.Transfers, 1)
	return api.JobMatch{Job: &jobs[0], IsContinuable: match.IsContinuable}, err
}
