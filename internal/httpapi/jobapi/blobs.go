package jobapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

// getBlobOwner gives the operators the store of updates.
func getBlobOwner(r *call.Request) fleet.CustomerID {
	return cmp.Or(r.Account.Customer, fleet.OperatorCustomer)
}

// requireCustomer fails for an operator, who cannot use a customer's blob store.
func requireCustomer(r *call.Request) error {
	if r.IsOperator() {
		return call.NewError(api.CodeForbidden, "a blob store belongs to its customer; use an engineer's profile")
	}
	return nil
}

func parseDigest(name, text string) (fleet.Digest, error) {
	digest, err := fleet.ParseDigest(text)
	if err != nil {
		return digest, call.NewError(api.CodeInvalidRequest, "%s: %v", name, err)
	}
	return digest, nil
}

// getUploadID lets any of the customer's machines continue the upload of a blob.
// A restricted account has its own, since it must show that it has every byte.
func getUploadID(r *call.Request, digest fleet.Digest) string {
	if r.Account.IsRestricted {
		return fmt.Sprintf("api/%d/%s", r.Account.ID, digest)
	}
	return "api/" + digest.String()
}

func GetBlobUsage(r *call.Request) (any, error) {
	if err := r.CheckGrant(grant.Upload()); err != nil {
		return nil, err
	}
	usedBytes, quotaBytes, err := r.Blobs.GetUsage(r.Context, getBlobOwner(r))
	return api.BlobUsage{UsedBytes: usedBytes, QuotaBytes: quotaBytes}, err
}

// findBlob touches a complete blob, because its caller is about to use it instead of uploading it.
func findBlob(r *call.Request, digest fleet.Digest) (api.Blob, error) {
	stored := api.Blob{SHA256: digest.String()}
	if err := r.CheckGrant(grant.Upload()); err != nil {
		return stored, err
	}
	if mayUse, err := r.Jobs.MayUseBlob(r.Context, r.Account, digest); !mayUse {
		return stored, err
	}
	err := r.Blobs.TouchBlobs(r.Context, getBlobOwner(r), digest)
	if stored.IsComplete = err == nil; stored.IsComplete {
		stored.SavedBytes, err = r.Blobs.GetBlobBytes(r.Context, getBlobOwner(r), digest)
	} else if errors.Is(err, blob.ErrNotFound) {
		err = nil
	}
	return stored, err
}

func GetBlob(r *call.Request) (any, error) {
	digest, err := parseDigest("sha256", r.Incoming.PathValue("sha256"))
	if err != nil {
		return nil, err
	}
	stored, err := findBlob(r, digest)
	if err != nil || stored.IsComplete {
		return stored, err
	}
	upload, err := r.Blobs.ResumeUpload(r.Context, getBlobOwner(r), getUploadID(r, digest))
	if err == nil {
		stored.SavedBytes = upload.GetSavedBytes()
	} else if !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	return stored, nil
}

func UploadBlob(r *call.Request) (any, error) {
	digest, err := parseDigest("sha256", r.Incoming.PathValue("sha256"))
	offset, length := int64(r.ParseUint("offset", maxContentBytes)), int64(r.ParseUint("bytes", maxContentBytes))
	if err := cmp.Or(err, r.ParameterErr); err != nil {
		return nil, err
	}
	if !r.Query.Has("bytes") {
		length = offset + min(r.Incoming.ContentLength, maxContentBytes)
	}
	if length < offset {
		return nil, call.NewError(api.CodeInvalidRequest, "bytes is absent or below offset %d, expected the length of the blob, or a Content-Length", offset)
	}
	stored, err := findBlob(r, digest)
	if err == nil && !stored.IsComplete {
		if stored, err = continueUpload(r, digest, offset, length); err == nil || errors.Is(err, blob.ErrDigestMismatch) {
			return stored, err
		}
		// Requests for one blob share its upload, so another may have completed the blob, and so have caused err.
		if stored, _ = findBlob(r, digest); stored.IsComplete && stored.SavedBytes == length {
			err = nil
		}
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil, call.NewError(api.CodeConflict, "another request has ended the upload; get the blob's saved_bytes, and continue there")
	} else if err != nil {
		return nil, err
	}
	_, _ = io.CopyN(io.Discard, r.Incoming.Body, length) // Some clients take a response that precedes the end of their body for an error.
	return stored, nil
}

// continueUpload saves the request's body, and commits the blob if that completes it.
func continueUpload(r *call.Request, digest fleet.Digest, offset, length int64) (api.Blob, error) {
	stored := api.Blob{SHA256: digest.String()}
	upload, err := r.Blobs.StartUpload(r.Context, getBlobOwner(r), getUploadID(r, digest), uint64(length))
	if err != nil {
		return stored, err
	}
	if err = saveBlobBody(r, upload, offset, length); err == nil && upload.GetWrittenBytes() >= length {
		if stored.IsComplete, err = true, upload.Commit(digest); err == nil {
			err = r.Jobs.RecordUpload(r.Context, r.Account, digest)
		}
	}
	stored.SavedBytes = upload.GetSavedBytes()
	return stored, err
}

// saveBlobBody skips the bytes that upload has, and saves the others.
func saveBlobBody(r *call.Request, upload *blob.Upload, offset, length int64) error {
	savedBytes := upload.GetSavedBytes()
	if offset > savedBytes {
		return call.NewError(api.CodeConflict, "offset is %d, expected at most the %d saved bytes", offset, savedBytes)
	}
	_, err := io.CopyN(io.Discard, r.Incoming.Body, savedBytes-offset)
	if err == nil {
		_, err = io.CopyN(upload, r.Incoming.Body, max(length-savedBytes, 0))
	}
	if flushErr := upload.Flush(); flushErr != nil || errors.Is(err, io.EOF) {
		return flushErr
	} else if err != nil {
		return call.NewError(api.CodeInvalidRequest, "read request body: %v", err)
	}
	if byteCount, _ := io.CopyN(io.Discard, r.Incoming.Body, 1); byteCount > 0 {
		return call.NewError(api.CodeInvalidRequest, "the body continues beyond the blob's %d bytes", length)
	}
	return nil
}
