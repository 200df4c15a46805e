package oci

import (
	"context"
	"slices"

	"cuelabs.dev/go/oci/ociregistry"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// Image is the source of a push. It does not depend on its tag, which may move, and it stays while its Root is pinned.
type Image struct {
	// Name has a digest.
	Name manifest.Reference
	Root Entry
	// DefaultPlatform is assumed for a payload that has reported none. It is empty if all payloads get the same.
	DefaultPlatform string `cbor:",omitempty"`
}

// ResolveImage also returns the bytes of the image for its default platform. It fails with ociregistry.ErrManifestUnknown or layout.ErrUnsupported.
func ResolveImage(ctx context.Context, store *blob.Store, customer fleet.CustomerID, name manifest.Reference) (image Image, byteCount int64, err error) {
	if image.Root, err = (Repository{store, customer, name.Repository}).FindManifest(ctx, name.Tag, name.Digest); err != nil {
		return image, 0, err
	}
	image.Name, image.Name.Digest = name, image.Root.Digest
	selection, err := image.SelectBlobs(ctx, store, customer, "")
	image.DefaultPlatform = selection.Platform
	return image, selection.CountBytes(), replaceNotFound(err, ociregistry.ErrManifestUnknown)
}

// SelectBlobs is layout.SelectBlobs in a customer's store.
func (i Image) SelectBlobs(ctx context.Context, store *blob.Store, customer fleet.CustomerID, platform string) (layout.Selection, error) {
	return layout.SelectBlobs(i.Root.GetDescriptor(), platform, imageSource{ctx, Repository{store, customer, i.Name.Repository}})
}

// imageSource is the layout.Source of one call.
type imageSource struct {
	ctx context.Context
	Repository
}

func (s imageSource) ReadManifest(descriptor ocispec.Descriptor) (*manifest.Manifest, error) {
	digest, err := manifest.ParseDigest(descriptor.Digest)
	if err != nil {
		return nil, err
	}
	return ReadManifest(s.ctx, s.Store, s.Customer, Entry{Digest: digest, MediaType: descriptor.MediaType})
}

// HasForeignLayer asks the manifest's pin, because the store may have the layer only for a repository that the image's sender may not read.
func (s imageSource) HasForeignLayer(parent, layer ocispec.Descriptor) (bool, error) {
	parentDigest, _ := manifest.ParseDigest(parent.Digest) // Parse has checked both.
	layerDigest, _ := manifest.ParseDigest(layer.Digest)
	pin, err := s.Store.GetPin(s.ctx, s.Customer, s.getPinName(referencesPrefix, parentDigest))
	return slices.Contains(pin.Digests, layerDigest), err
}
