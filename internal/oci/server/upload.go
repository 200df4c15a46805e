package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const abortTimeout = 10 * time.Second

// blobWriter continues an upload for one request. Close saves what it has received, so a response reports only committed bytes.
type blobWriter struct {
	*backend
	repository oci.Repository
	id         string
	upload     *blob.Upload
}

// getStoredID binds an upload to its repository, for which its sender has a grant.
func (w *blobWriter) getStoredID() string {
	return fmt.Sprintf("oci/%x", sha256.Sum256([]byte(w.repository.Name+"@"+w.id)))
}

func (b *backend) PushBlobChunked(ctx context.Context, name string, _ int) (ociregistry.BlobWriter, error) {
	return b.startUpload(ctx, name, 0)
}

func (b *backend) startUpload(ctx context.Context, name string, expectedBytes int64) (w *blobWriter, err error) {
	w = &blobWriter{backend: b, id: rand.Text()}
	if w.repository, err = b.openRepository(name, grant.PushImage); err == nil {
		w.upload, err = b.Store.StartUpload(ctx, b.Customer, w.getStoredID(), uint64(max(expectedBytes, 0)))
	}
	return w, err
}

func (b *backend) PushBlob(ctx context.Context, name string, expected ociregistry.Descriptor, content io.Reader) (ociregistry.Descriptor, error) {
	w, err := b.startUpload(ctx, name, expected.Size)
	if err != nil {
		return ociregistry.Descriptor{}, err
	}
	b.streamedUpload = w
	if _, err := io.Copy(w, content); err != nil {
		return ociregistry.Descriptor{}, errors.Join(err, w.Cancel()) // No client knows its ID.
	}
	return w.Commit(expected.Digest)
}

// PushBlobChunkedResume appends a body that has no Content-Range, for which ociserver passes the offset 0.
func (b *backend) PushBlobChunkedResume(ctx context.Context, name, id string, offset int64, _ int) (_ ociregistry.BlobWriter, err error) {
	w := &blobWriter{backend: b, id: id}
	if w.repository, err = b.openRepository(name, grant.PushImage); err != nil {
		return nil, err
	}
	w.upload, err = b.Store.ResumeUpload(ctx, b.Customer, w.getStoredID())
	if err == nil && offset >= 0 && w.Size() == 0 && b.incoming.Header.Get("Content-Range") == "" {
		b.streamedUpload = w
	}
	switch {
	case err != nil:
	case b.isCancellation:
		err = w.Cancel()
	case offset >= 0 && b.incoming.Header.Get("Content-Range") != "" && offset != w.Size():
		err = fmt.Errorf("%w: the chunk starts at offset %d, expected %d", ociregistry.ErrBlobUploadInvalid, offset, w.Size())
	case offset >= 0 && b.incoming.ContentLength > blobtable.MaxChunkBytes: // A full quota refuses it before its bytes are sent.
		_, err = b.Store.StartUpload(ctx, b.Customer, w.getStoredID(), uint64(w.Size())+uint64(b.incoming.ContentLength))
	}
	return w, w.recordFailure(err)
}

// abortAfterDisconnection frees the upload's quota, although the request's context has ended. After an error, a collection does.
func (w *blobWriter) abortAfterDisconnection() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.incoming.Context()), abortTimeout)
	defer cancel()
	if upload, err := w.Store.ResumeUpload(ctx, w.Customer, w.getStoredID()); err == nil {
		_ = upload.Abort()
	}
}

// recordFailure returns the request's first error. Container tools never resume a refused upload, so it frees that upload's quota.
func (w *blobWriter) recordFailure(err error) error {
	switch {
	case w.writeErr != nil:
		return w.writeErr
	case errors.As(err, new(*shard.RefusalError)) && w.upload != nil:
		// If these fail, the next collection does the same.
		_, _ = w.Cancel(), w.Store.MakeSpace(w.incoming.Context(), w.Customer)
	case errors.Is(err, blob.ErrNotFound):
		err = ociregistry.ErrBlobUploadUnknown
	case errors.Is(err, blob.ErrOffset):
		err = fmt.Errorf("%w: %w", ociregistry.ErrBlobUploadInvalid, err)
	case errors.Is(err, blob.ErrDigestMismatch):
		err = fmt.Errorf("%w: %w", ociregistry.ErrDigestInvalid, err)
	}
	w.writeErr = err
	return err
}

func (w *blobWriter) Write(data []byte) (int, error) {
	byteCount, err := w.upload.Write(data)
	return byteCount, w.recordFailure(err)
}

func (w *blobWriter) Close() error { return w.recordFailure(w.upload.Flush()) }

func (w *blobWriter) Size() int64 { return w.upload.GetSavedBytes() }

func (*blobWriter) ChunkSize() int { return blobtable.MinChargeBytes }

func (w *blobWriter) ID() string { return w.id }

func (w *blobWriter) Cancel() error { return w.upload.Abort() }

// Commit compares the digest itself: the store accepts that of any blob for an upload that another request has ended.
func (w *blobWriter) Commit(digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	err := w.upload.Flush()
	entry := oci.Entry{Digest: w.upload.GetDigest(), Bytes: w.Size()}
	if actual := manifest.FormatDigest(entry.Digest); err == nil && actual != digest {
		err = cmp.Or(w.Cancel(), fmt.Errorf("%w: the content has the digest %s, expected %s", ociregistry.ErrDigestInvalid, actual, digest))
	}
	if err == nil {
		err = w.upload.Commit(entry.Digest)
	}
	if err == nil {
		err = w.repository.AddBlob(w.incoming.Context(), entry)
	}
	return describeEntry(entry, w.recordFailure(err))
}
