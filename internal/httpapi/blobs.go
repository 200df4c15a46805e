package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

// getBlobOwner gives the operators the store of updates.
func (r *request) getBlobOwner() fleet.CustomerID {
	return cmp.Or(r.account.Customer, fleet.OperatorCustomer)
}

// requireCustomer fails for an operator, who cannot use a customer's blob store.
func (r *request) requireCustomer() error {
	if r.isOperator() {
		return newError(api.CodeForbidden, "a blob store belongs to its customer; use an engineer's profile")
	}
	return nil
}

func parseDigest(name, text string) (fleet.Digest, error) {
	digest, err := fleet.ParseDigest(text)
	if err != nil {
		return digest, newError(api.CodeInvalidRequest, "%s: %v", name, err)
	}
	return digest, nil
}

// getUploadID lets any of the customer's machines continue the upload of a blob.
// A restricted account has its own, since it must show that it has every byte.
func (r *request) getUploadID(digest fleet.Digest) string {
	if r.account.IsRestricted {
		return fmt.Sprintf("api/%d/%s", r.account.ID, digest)
	}
	return "api/" + digest.String()
}

func (r *request) getBlobUsage() (any, error) {
	if err := r.checkGrant(grant.Upload()); err != nil {
		return nil, err
	}
	usedBytes, quotaBytes, err := r.Blobs.GetUsage(r.ctx, r.getBlobOwner())
	return api.BlobUsage{UsedBytes: usedBytes, QuotaBytes: quotaBytes}, err
}

// findBlob touches a complete blob, because its caller is about to use it instead of uploading it.
func (r *request) findBlob(digest fleet.Digest) (api.Blob, error) {
	stored := api.Blob{SHA256: digest.String()}
	if err := r.checkGrant(grant.Upload()); err != nil {
		return stored, err
	}
	if mayUse, err := r.Jobs.MayUseBlob(r.ctx, r.account, digest); !mayUse {
		return stored, err
	}
	err := r.Blobs.TouchBlobs(r.ctx, r.getBlobOwner(), digest)
	if stored.IsComplete = err == nil; stored.IsComplete {
		stored.SavedBytes, err = r.Blobs.GetBlobBytes(r.ctx, r.getBlobOwner(), digest)
	} else if errors.Is(err, blob.ErrNotFound) {
		err = nil
	}
	return stored, err
}

func (r *request) getBlob() (any, error) {
	digest, err := parseDigest("sha256", r.incoming.PathValue("sha256"))
	if err != nil {
		return nil, err
	}
	stored, err := r.findBlob(digest)
	if err != nil || stored.IsComplete {
		return stored, err
	}
	upload, err := r.Blobs.ResumeUpload(r.ctx, r.getBlobOwner(), r.getUploadID(digest))
	if err == nil {
		stored.SavedBytes = upload.GetSavedBytes()
	} else if !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	return stored, nil
}

func (r *request) uploadBlob() (any, error) {
	digest, err := parseDigest("sha256", r.incoming.PathValue("sha256"))
	offset, length := int64(r.parseUint("offset", maxContentBytes)), int64(r.parseUint("bytes", maxContentBytes))
	if err := cmp.Or(err, r.parameterErr); err != nil {
		return nil, err
	}
	if !r.query.Has("bytes") {
		length = offset + min(r.incoming.ContentLength, maxContentBytes)
	}
	if length < offset {
		return nil, newError(api.CodeInvalidRequest, "bytes is absent or below offset %d, expected the length of the blob, or a Content-Length", offset)
	}
	stored, err := r.findBlob(digest)
	if err != nil {
		return nil, err
	} else if stored.IsComplete {
		_, _ = io.CopyN(io.Discard, r.incoming.Body, length) // Some clients take a response that precedes the end of their body for an error.
		return stored, nil
	}
	upload, err := r.Blobs.StartUpload(r.ctx, r.getBlobOwner(), r.getUploadID(digest), uint64(length))
	if err != nil {
		return nil, err
	}
	if err = r.saveBlobBody(upload, offset, length); err == nil && upload.GetWrittenBytes() >= length {
		if stored.IsComplete, err = true, upload.Commit(digest); err == nil {
			err = r.Jobs.RecordUpload(r.ctx, r.account, digest)
		}
	}
	if stored.SavedBytes = upload.GetSavedBytes(); errors.Is(err, blob.ErrNotFound) {
		err = newError(api.CodeConflict, "another request has ended the upload; get the blob's saved_bytes, and continue there")
	}
	return stored, err
}

// saveBlobBody skips the bytes that upload has, and saves the others.
func (r *request) saveBlobBody(upload *blob.Upload, offset, length int64) error {
	savedBytes := upload.GetSavedBytes()
	if offset > savedBytes {
		return newError(api.CodeConflict, "offset is %d, expected at most the %d saved bytes", offset, savedBytes)
	}
	_, err := io.CopyN(io.Discard, r.incoming.Body, savedBytes-offset)
	if err == nil {
		_, err = io.CopyN(upload, r.incoming.Body, max(length-savedBytes, 0))
	}
	if flushErr := upload.Flush(); flushErr != nil || errors.Is(err, io.EOF) {
		return flushErr
	} else if err != nil {
		return newError(api.CodeInvalidRequest, "read request body: %v", err)
	}
	if byteCount, _ := io.CopyN(io.Discard, r.incoming.Body, 1); byteCount > 0 {
		return newError(api.CodeInvalidRequest, "the body continues beyond the blob's %d bytes", length)
	}
	return nil
}
