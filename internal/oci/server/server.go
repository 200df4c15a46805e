// Package server answers the OCI distribution API from a customer's repositories.
//
// It connects package distribution to package oci, and adds grants and the limits of a request.
// It keeps no state between requests, so an upload can continue on another gateway.
package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"mime"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/distribution"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// maxReferrerBytes limits the annotations in one list of referrers, which is built in memory.
const maxReferrerBytes = 4 * manifest.MaxBytes

const (
	manifestReadTimeout = 2 * time.Minute
	// A shorter manifest takes less memory than an upload does, and is never refused for that of other requests.
	unreservedBytes = 64 << 10
)

// Caller is the authenticated account of a request.
type Caller struct {
	Store    *blob.Store
	Customer fleet.CustomerID
	// CheckGrant denies an access with an error. IsGranted does so without reporting a denial.
	CheckGrant func(...grant.Access) error
	IsGranted  func(grant.Access) bool
	// ReserveBody precedes the reading of a long manifest into memory.
	ReserveBody func() (release func(), err error)
}

// backend serves one request.
type backend struct {
	*ociregistry.Funcs
	Caller
	incoming *http.Request
	// isCancellation says that incoming, which asks for the status of an upload, was its deletion.
	isCancellation bool
	// writeErr is the failure of an upload, which ociserver does not always wrap.
	writeErr error
	// streamedUpload, unless nil, gets its content from the start in this request, without a range. A tool that loses such a request starts a new upload.
	streamedUpload *blobWriter
}

var errMountFailed = errors.New("the blob cannot be mounted")

// ServeRequest writes nothing if it fails. The caller then passes the error, in the terms of ociregistry, to distribution.WriteError.
func ServeRequest(caller Caller, writer http.ResponseWriter, incoming *http.Request) (err error) {
	b := &backend{Caller: caller, incoming: incoming.Clone(incoming.Context())}
	switch resource := distribution.GetResource(incoming); {
	case incoming.Method == http.MethodPut && resource == "manifests":
		release, err := b.readManifest(writer)
		if err != nil {
			return err
		}
		defer release()
	case incoming.Method == http.MethodDelete && resource == "uploads": // ociserver lacks this operation.
		b.incoming.Method, b.isCancellation = http.MethodGet, true
	}
	if err = distribution.ServeRequest(b, writer, b.incoming); errors.Is(err, errMountFailed) { // The specification then starts an upload.
		b.incoming.URL.RawQuery = ""
		err = distribution.ServeRequest(b, writer, b.incoming)
	}
	if err = cmp.Or(b.writeErr, err); err != nil && b.streamedUpload != nil && incoming.Context().Err() != nil {
		b.streamedUpload.abortAfterDisconnection()
	}
	return err
}

// readManifest replaces the request's body by a copy of limited length, and removes the parameters of its media type.
func (b *backend) readManifest(writer http.ResponseWriter) (release func(), err error) {
	tooLargeErr := distribution.NewStatusError(http.StatusRequestEntityTooLarge, fmt.Errorf("%w: it exceeds %d bytes", ociregistry.ErrManifestInvalid, manifest.MaxBytes))
	if b.incoming.ContentLength > manifest.MaxBytes {
		return nil, tooLargeErr
	}
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(manifestReadTimeout)) // A stalled client would keep the reservation.
	body, release := http.MaxBytesReader(writer, b.incoming.Body, manifest.MaxBytes), func() {}
	content, err := io.ReadAll(io.LimitReader(body, unreservedBytes))
	if len(content) == unreservedBytes {
		if release, err = b.ReserveBody(); err != nil {
			return nil, err
		}
		content, err = io.ReadAll(io.MultiReader(bytes.NewReader(content), body))
	}
	mediaType, _, _ := mime.ParseMediaType(b.incoming.Header.Get("Content-Type"))
	if err == nil {
		_, err = manifest.Parse(content, mediaType)
	}
	if err == nil {
		b.incoming.Body = io.NopCloser(bytes.NewReader(content))
		b.incoming.Header.Set("Content-Type", mediaType)
		return release, nil
	}
	release()
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, tooLargeErr
	}
	return nil, fmt.Errorf("%w: %w", ociregistry.ErrManifestInvalid, err)
}

func (b *backend) openRepository(name string, newAccess func(string) grant.Access) (oci.Repository, error) {
	if err := manifest.CheckRepository(name); err != nil {
		return oci.Repository{}, fmt.Errorf("%w: %w", ociregistry.ErrNameInvalid, err)
	}
	return oci.Repository{Store: b.Store, Customer: b.Customer, Name: name}, b.CheckGrant(newAccess(name))
}

// locateContent fails with unknownErr for a digest of another algorithm, which no repository has.
func (b *backend) locateContent(name string, newAccess func(string) grant.Access, digest ociregistry.Digest, unknownErr error) (oci.Repository, fleet.Digest, error) {
	repository, err := b.openRepository(name, newAccess)
	parsed, digestErr := manifest.ParseDigest(digest)
	if err == nil && digestErr != nil {
		err = fmt.Errorf("%w: %w", unknownErr, digestErr)
	}
	return repository, parsed, err
}

func (b *backend) findBlob(ctx context.Context, name string, digest ociregistry.Digest) (oci.Entry, error) {
	repository, parsed, err := b.locateContent(name, grant.PullImage, digest, ociregistry.ErrBlobUnknown)
	if err != nil {
		return oci.Entry{}, err
	}
	return repository.FindBlob(ctx, parsed)
}

func (b *backend) findManifest(ctx context.Context, name string, digest ociregistry.Digest) (oci.Entry, error) {
	repository, parsed, err := b.locateContent(name, grant.PullImage, digest, ociregistry.ErrManifestUnknown)
	if err != nil {
		return oci.Entry{}, err
	}
	return repository.FindManifest(ctx, "", parsed)
}

func (b *backend) findTag(ctx context.Context, name, tag string) (oci.Entry, error) {
	repository, err := b.openRepository(name, grant.PullImage)
	if err != nil {
		return oci.Entry{}, err
	}
	return repository.FindManifest(ctx, tag, fleet.Digest{})
}

func describeEntry(entry oci.Entry, err error) (ociregistry.Descriptor, error) {
	return entry.GetDescriptor(), err
}

func (b *backend) ResolveBlob(ctx context.Context, name string, digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	return describeEntry(b.findBlob(ctx, name, digest))
}

func (b *backend) ResolveManifest(ctx context.Context, name string, digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	return describeEntry(b.findManifest(ctx, name, digest))
}

func (b *backend) ResolveTag(ctx context.Context, name, tag string) (ociregistry.Descriptor, error) {
	return describeEntry(b.findTag(ctx, name, tag))
}

func (b *backend) openEntry(entry oci.Entry, err error) (ociregistry.BlobReader, error) {
	content := distribution.Content{Described: entry.GetDescriptor()}
	if err == nil {
		content.ReadSeeker, err = b.Store.OpenBlob(b.incoming.Context(), b.Customer, entry.Digest)
	}
	if errors.Is(err, blob.ErrNotFound) {
		err = ociregistry.ErrBlobUnknown
	}
	return content, err
}

func (b *backend) GetBlob(ctx context.Context, name string, digest ociregistry.Digest) (ociregistry.BlobReader, error) {
	return b.openEntry(b.findBlob(ctx, name, digest))
}

func (b *backend) GetManifest(ctx context.Context, name string, digest ociregistry.Digest) (ociregistry.BlobReader, error) {
	return b.openEntry(b.findManifest(ctx, name, digest))
}

func (b *backend) GetTag(ctx context.Context, name, tag string) (ociregistry.BlobReader, error) {
	return b.openEntry(b.findTag(ctx, name, tag))
}

// MountBlob finds only the caller's own repositories, so it shows nothing of another customer's, or of one that is not granted.
func (b *backend) MountBlob(ctx context.Context, sourceName, name string, digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	repository, err := b.openRepository(name, grant.PushImage)
	if err != nil || !b.IsGranted(grant.PullImage(sourceName)) {
		return ociregistry.Descriptor{}, cmp.Or(err, errMountFailed)
	}
	entry, err := b.findBlob(ctx, sourceName, digest)
	if err == nil {
		err = repository.AddBlob(ctx, entry)
	}
	if distribution.IsProtocolError(err) {
		err = errMountFailed
	}
	return describeEntry(entry, err)
}

func (b *backend) PushManifest(ctx context.Context, name, tag string, content []byte, mediaType string) (ociregistry.Descriptor, error) {
	repository, err := b.openRepository(name, grant.PushImage)
	if err != nil {
		return ociregistry.Descriptor{}, err
	}
	entry, err := repository.PutManifest(ctx, tag, content, mediaType)
	if errors.Is(err, ociregistry.ErrManifestBlobUnknown) { // Its default status would say that the repository is unknown.
		err = distribution.NewStatusError(http.StatusBadRequest, err)
	}
	return describeEntry(entry, err)
}

func (*backend) DeleteBlob(context.Context, string, ociregistry.Digest) error {
	return distribution.NewStatusError(http.StatusMethodNotAllowed, fmt.Errorf("%w: delete the tags, and their blobs are collected", ociregistry.ErrUnsupported))
}

func (b *backend) DeleteManifest(ctx context.Context, name string, digest ociregistry.Digest) error {
	repository, parsed, err := b.locateContent(name, grant.PushImage, digest, ociregistry.ErrManifestUnknown)
	if err != nil {
		return err
	}
	return repository.DeleteManifest(ctx, parsed)
}

func (b *backend) DeleteTag(ctx context.Context, name, tag string) error {
	repository, err := b.openRepository(name, grant.PushImage)
	if err != nil {
		return err
	}
	return repository.DeleteTag(ctx, tag)
}

func (b *backend) Repositories(ctx context.Context, after string) iter.Seq2[string, error] {
	names, err := oci.ListRepositories(ctx, b.Store, b.Customer)
	if err != nil {
		return ociregistry.ErrorSeq[string](err)
	}
	return ociregistry.SliceSeq(slices.DeleteFunc(names, func(name string) bool { return name <= after || !b.IsGranted(grant.PullImage(name)) }))
}

func (b *backend) Tags(ctx context.Context, name, after string) iter.Seq2[string, error] {
	repository, err := b.openRepository(name, grant.PullImage)
	if err == nil && !utf8.ValidString(after) {
		err = fmt.Errorf("%w: last is %.80q, expected a tag", ociregistry.ErrNameInvalid, after)
	}
	if err != nil {
		return ociregistry.ErrorSeq[string](err)
	}
	return repository.IterateTags(ctx, after)
}

func (b *backend) Referrers(ctx context.Context, name string, subject ociregistry.Digest, artifactType string) iter.Seq2[ociregistry.Descriptor, error] {
	repository, parsed, err := b.locateContent(name, grant.PullImage, subject, ociregistry.ErrDigestInvalid)
	if err != nil {
		return ociregistry.ErrorSeq[ociregistry.Descriptor](err)
	}
	return func(yield func(ociregistry.Descriptor, error) bool) {
		totalBytes := 0
		for descriptor, err := range repository.IterateReferrers(ctx, parsed) {
			if err == nil && artifactType != "" && descriptor.ArtifactType != artifactType {
				continue
			}
			encoded, _ := json.Marshal(descriptor) // It has only strings and integers.
			if totalBytes += len(encoded); totalBytes > maxReferrerBytes {
				err = fmt.Errorf("%w: the list of referrers exceeds %d bytes; select an artifactType", ociregistry.ErrSizeInvalid, maxReferrerBytes)
			}
			if !yield(descriptor, err) {
				return
			}
		}
	}
}
