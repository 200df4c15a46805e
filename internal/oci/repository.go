// Package oci keeps the repositories of an OCI registry in each customer's blob store.
//
// All their state is pins of that store, so a tag and its content are replicated, and rewound by an override, together:
//
//	oci/blob/REPOSITORY@DIGEST                weak: the repository has this blob
//	oci/manifest/REPOSITORY@DIGEST            weak: the repository has this manifest
//	oci/tag/REPOSITORY:TAG                    keeps its manifest
//	oci/references/REPOSITORY@DIGEST          keeps what a manifest lists, for as long as the manifest stays
//	oci/referrer/REPOSITORY@SUBJECT/DIGEST    keeps a referrer, for as long as its subject stays
//
// So whatever pins a manifest, such as a job, pins its whole image. A pin is set only after those that it relies on.
package oci

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"cuelabs.dev/go/oci/ociregistry"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	blobPrefix       = "oci/blob/"
	manifestPrefix   = "oci/manifest/"
	tagPrefix        = "oci/tag/"
	referencesPrefix = "oci/references/"
	referrerPrefix   = "oci/referrer/"

	pinPageSize        = 1000
	maxConcurrentCalls = 16
)

// Entry is a blob or a manifest of a repository, and the value of its pins. A blob has no MediaType.
type Entry struct {
	Digest    fleet.Digest
	Bytes     int64
	MediaType string `cbor:",omitempty"`
}

// pinValue is the stored form of an Entry.
type pinValue struct {
	Entry
	// RewoundAt, in a tag, is the store's latest recovery override when the tag was set.
	RewoundAt fleet.Time `cbor:",omitempty"`
}

// ErrTagRewound reports a tag that may not name its last acknowledged image. It comes with ociregistry.ErrManifestUnknown, so that a client pushes it again.
var ErrTagRewound = errors.New("a recovery override may have moved the tag back; push it again, or name a digest")

// GetDescriptor returns the entry as the specification describes content.
func (e Entry) GetDescriptor() ocispec.Descriptor {
	return ocispec.Descriptor{MediaType: cmp.Or(e.MediaType, "application/octet-stream"), Digest: manifest.FormatDigest(e.Digest), Size: e.Bytes}
}

// Repository is safe for concurrent use. Its caller has validated Name, and checked the grants.
// Its methods fail with the errors of package ociregistry, or with those of Store other than blob.ErrNotFound.
type Repository struct {
	Store    *blob.Store
	Customer fleet.CustomerID
	Name     string
}

func (r Repository) getPinName(prefix string, digest fleet.Digest) string {
	return prefix + r.Name + "@" + digest.String()
}

func (r Repository) getTagName(tag string) string { return tagPrefix + r.Name + ":" + tag }

func replaceNotFound(err, replacement error) error {
	if errors.Is(err, blob.ErrNotFound) {
		return replacement
	}
	return err
}

func (r Repository) loadEntry(ctx context.Context, pinName string, notFoundErr error) (entry pinValue, _ error) {
	pin, err := r.Store.GetPin(ctx, r.Customer, pinName)
	if err == nil {
		_, err = wire.DecodeStored(pin.Value, &entry)
	}
	return entry, replaceNotFound(err, notFoundErr)
}

func (r Repository) saveEntry(ctx context.Context, pin blob.Pin, entry Entry) error {
	pin.Customer, pin.Digests, pin.Value = r.Customer, []fleet.Digest{entry.Digest}, wire.Encode(entry)
	return r.Store.SetPin(ctx, pin)
}

// AddBlob makes a blob of the store part of the repository. The caller has received its content, or may read it in another repository.
func (r Repository) AddBlob(ctx context.Context, entry Entry) error {
	return replaceNotFound(r.saveEntry(ctx, blob.Pin{Name: r.getPinName(blobPrefix, entry.Digest), IsWeak: true}, entry), ociregistry.ErrBlobUnknown)
}

// FindBlob touches the blob, because a client that finds it does not upload it.
func (r Repository) FindBlob(ctx context.Context, digest fleet.Digest) (Entry, error) {
	entry, err := r.loadEntry(ctx, r.getPinName(blobPrefix, digest), ociregistry.ErrBlobUnknown)
	if err == nil {
		err = r.Store.TouchBlobs(ctx, r.Customer, digest)
	}
	return entry.Entry, replaceNotFound(err, ociregistry.ErrBlobUnknown)
}

// FindManifest uses tag only if digest is zero. It touches the manifest, which also keeps what that lists.
func (r Repository) FindManifest(ctx context.Context, tag string, digest fleet.Digest) (Entry, error) {
	pinName := r.getPinName(manifestPrefix, digest)
	if digest.IsZero() {
		pinName = r.getTagName(tag)
	}
	entry, err := r.loadEntry(ctx, pinName, ociregistry.ErrManifestUnknown)
	if err == nil && digest.IsZero() {
		var rewoundAt fleet.Time
		if rewoundAt, err = r.Store.GetRewindTime(ctx, r.Customer); entry.RewoundAt < rewoundAt {
			return Entry{}, fmt.Errorf("%w: %w; it has %s", ociregistry.ErrManifestUnknown, ErrTagRewound, manifest.FormatDigest(entry.Digest))
		}
	}
	if err == nil {
		err = r.Store.TouchBlobs(ctx, r.Customer, entry.Digest)
	}
	return entry.Entry, replaceNotFound(err, ociregistry.ErrManifestUnknown)
}

func (r Repository) saveTag(ctx context.Context, tag string, entry Entry) error {
	rewoundAt, err := r.Store.GetRewindTime(ctx, r.Customer)
	if err != nil {
		return err
	}
	return r.Store.SetPin(ctx, blob.Pin{Customer: r.Customer, Name: r.getTagName(tag), Digests: []fleet.Digest{entry.Digest}, Value: wire.Encode(pinValue{entry, rewoundAt})})
}

// ReadManifest parses a manifest of a customer's store. It fails with blob.ErrNotFound if that is absent.
func ReadManifest(ctx context.Context, store *blob.Store, customer fleet.CustomerID, entry Entry) (*manifest.Manifest, error) {
	reader, err := store.OpenBlob(ctx, customer, entry.Digest)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(reader, manifest.MaxBytes))
	if err != nil {
		return nil, err
	}
	return manifest.Parse(content, entry.MediaType)
}

// PutManifest stores a manifest whose references are in the repository. Unless tag is empty, it then moves that tag.
func (r Repository) PutManifest(ctx context.Context, tag string, content []byte, mediaType string) (Entry, error) {
	parsed, err := manifest.Parse(content, mediaType)
	if err != nil {
		return Entry{}, fmt.Errorf("%w: %w", ociregistry.ErrManifestInvalid, err)
	}
	entry := Entry{Digest: sha256.Sum256(content), Bytes: int64(len(content)), MediaType: mediaType}
	references, err := r.checkReferences(ctx, parsed)
	if err == nil {
		err = r.Store.SetPin(ctx, blob.Pin{Customer: r.Customer, Name: r.getPinName(referencesPrefix, entry.Digest), Digests: references, Parent: entry.Digest})
	}
	if err == nil {
		if err = r.Store.TouchBlobs(ctx, r.Customer, entry.Digest); errors.Is(err, blob.ErrNotFound) {
			_, _, err = r.Store.PutBlob(ctx, r.Customer, bytes.NewReader(content), uint64(len(content)))
		}
	}
	if err == nil {
		err = r.saveEntry(ctx, blob.Pin{Name: r.getPinName(manifestPrefix, entry.Digest), IsWeak: true}, entry)
	}
	if subject, name := r.getReferrerName(parsed, entry.Digest); err == nil && name != "" {
		err = r.saveEntry(ctx, blob.Pin{Name: name, Parent: subject}, entry)
	}
	if err == nil && tag != "" {
		err = r.saveTag(ctx, tag, entry)
	}
	return entry, replaceNotFound(err, ociregistry.ErrManifestBlobUnknown)
}

// getReferrerName returns an empty name for a manifest without a subject.
func (r Repository) getReferrerName(parsed *manifest.Manifest, digest fleet.Digest) (subject fleet.Digest, name string) {
	if parsed.Subject == nil {
		return subject, ""
	}
	subject, _ = manifest.ParseDigest(parsed.Subject.Digest) // Parse has checked it.
	return subject, r.getPinName(referrerPrefix, subject) + "/" + digest.String()
}

// checkReferences returns what a manifest lists, without the foreign layers that the repository lacks.
func (r Repository) checkReferences(ctx context.Context, parsed *manifest.Manifest) ([]fleet.Digest, error) {
	descriptors, isIndex := parsed.ListReferences(), manifest.IsIndex(parsed.MediaType)
	digests := make([]fleet.Digest, len(descriptors))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, descriptor := range descriptors {
		group.Go(func() error {
			prefix := blobPrefix
			if isIndex && manifest.IsManifest(descriptor.MediaType) {
				prefix = manifestPrefix
			}
			digest, _ := manifest.ParseDigest(descriptor.Digest) // Parse has checked it.
			entry, err := r.loadEntry(ctx, r.getPinName(prefix, digest), blob.ErrNotFound)
			switch {
			case errors.Is(err, blob.ErrNotFound) && prefix == blobPrefix && manifest.IsForeign(descriptor):
				return nil
			case err == nil && (entry.Bytes != descriptor.Size || prefix == manifestPrefix && entry.MediaType != descriptor.MediaType):
				return fmt.Errorf("%w: it lists %s as %d bytes of %.100q, expected %d bytes of %q",
					ociregistry.ErrManifestInvalid, descriptor.Digest, descriptor.Size, descriptor.MediaType, entry.Bytes, cmp.Or(entry.MediaType, descriptor.MediaType))
			}
			digests[index] = digest
			return replaceNotFound(err, fmt.Errorf("%w: %s", ociregistry.ErrManifestBlobUnknown, descriptor.Digest))
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(digests, fleet.Digest.IsZero), err
}

// DeleteTag leaves the manifest until it is collected.
func (r Repository) DeleteTag(ctx context.Context, tag string) error {
	if _, err := r.loadEntry(ctx, r.getTagName(tag), ociregistry.ErrManifestUnknown); err != nil {
		return err
	}
	return r.Store.DeletePin(ctx, r.Customer, r.getTagName(tag))
}

// DeleteManifest also deletes the manifest's tags. They go first, so a repeat finishes an interrupted deletion.
func (r Repository) DeleteManifest(ctx context.Context, digest fleet.Digest) error {
	entry, err := r.loadEntry(ctx, r.getPinName(manifestPrefix, digest), ociregistry.ErrManifestUnknown)
	if err != nil {
		return err
	}
	var names []string
	for pin, err := range r.iteratePins(ctx, r.getTagName(""), "") {
		if err != nil {
			return err
		} else if pin.Digests[0] == digest {
			names = append(names, pin.Name)
		}
	}
	if parsed, err := ReadManifest(ctx, r.Store, r.Customer, entry.Entry); replaceNotFound(err, nil) != nil {
		return err
	} else if parsed != nil && parsed.Subject != nil {
		_, name := r.getReferrerName(parsed, digest)
		names = append(names, name)
	}
	for _, name := range append(names, r.getPinName(manifestPrefix, digest)) {
		if err := r.Store.DeletePin(ctx, r.Customer, name); err != nil {
			return err
		}
	}
	return nil
}

func (r Repository) iteratePins(ctx context.Context, prefix, after string) iter.Seq2[blob.Pin, error] {
	return func(yield func(blob.Pin, error) bool) {
		for {
			pins, err := r.Store.ListPins(ctx, r.Customer, prefix, after, pinPageSize)
			if err != nil {
				yield(blob.Pin{}, err)
			}
			if err != nil || slices.ContainsFunc(pins, func(pin blob.Pin) bool { return !yield(pin, nil) }) || len(pins) < pinPageSize {
				return
			}
			after = pins[len(pins)-1].Name
		}
	}
}

// IterateTags yields, in order, the tags that follow after. A repository without a manifest is unknown.
func (r Repository) IterateTags(ctx context.Context, after string) iter.Seq2[string, error] {
	if pins, err := r.Store.ListPins(ctx, r.Customer, manifestPrefix+r.Name+"@", "", 1); len(pins) == 0 {
		return ociregistry.ErrorSeq[string](cmp.Or[error](err, ociregistry.ErrNameUnknown))
	}
	return func(yield func(string, error) bool) {
		for pin, err := range r.iteratePins(ctx, r.getTagName(""), r.getTagName(after)) {
			if !yield(strings.TrimPrefix(pin.Name, r.getTagName("")), err) {
				return
			}
		}
	}
}

// IterateReferrers yields the manifests whose subject is subject.
func (r Repository) IterateReferrers(ctx context.Context, subject fleet.Digest) iter.Seq2[ocispec.Descriptor, error] {
	return func(yield func(ocispec.Descriptor, error) bool) {
		for pin, err := range r.iteratePins(ctx, r.getPinName(referrerPrefix, subject)+"/", "") {
			var entry Entry
			var parsed *manifest.Manifest
			if err == nil {
				_, err = wire.DecodeStored(pin.Value, &entry)
			}
			if err == nil {
				parsed, err = ReadManifest(ctx, r.Store, r.Customer, entry)
			}
			descriptor := entry.GetDescriptor()
			if err == nil {
				descriptor = parsed.DescribeReferrer(descriptor)
			}
			if !errors.Is(err, blob.ErrNotFound) && !yield(descriptor, err) {
				return
			}
		}
	}
}

// ListRepositories returns, in order, the names of a customer's repositories that have a manifest.
func ListRepositories(ctx context.Context, store *blob.Store, customer fleet.CustomerID) (names []string, _ error) {
	for pin, err := range (Repository{Store: store, Customer: customer}).iteratePins(ctx, manifestPrefix, "") {
		if err != nil {
			return nil, err
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(pin.Name, manifestPrefix), "@")
		names = append(names, name)
	}
	slices.Sort(names) // Pins have another order, because @ sorts after the separators of a name.
	return slices.Compact(names), nil
}
