package httpapi

import (
	"cmp"
	"errors"
	"fmt"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// This file finds the source of a push in the OCI registry.

// resolveImage also returns the bytes of the image.
func (r *request) resolveImage(text string) (oci.Image, int64, error) {
	name, err := manifest.ParseReference(text)
	if err != nil {
		return oci.Image{}, 0, newError(api.CodeInvalidRequest, "%v", err)
	}
	if err := cmp.Or(r.requireCustomer(), r.checkGrant(grant.PullImage(name.Repository))); err != nil {
		return oci.Image{}, 0, err
	}
	if err := r.checkTagChoice(name); err != nil {
		return oci.Image{}, 0, err
	}
	image, byteCount, err := oci.ResolveImage(r.ctx, r.Blobs, r.account.Customer, name)
	if errors.Is(err, ociregistry.ErrManifestUnknown) {
		err = newError(api.CodeNotFound, "the registry has no image %s; `passvpn registry info` shows where to push it", name)
	} else if errors.Is(err, layout.ErrUnsupported) {
		err = newError(api.CodeInvalidRequest, "%s: %v", name, err)
	}
	return image, byteCount, err
}

// checkTagChoice lets only a writer of the repository pair a tag with a digest that the tag does not name, because the payload then serves that image under the tag.
func (r *request) checkTagChoice(name manifest.Reference) error {
	write := grant.PushImage(name.Repository)
	if name.Tag == "" || name.Digest.IsZero() || r.isGranted(write) {
		return nil
	}
	tagged, err := oci.Repository{Store: r.Blobs, Customer: r.account.Customer, Name: name.Repository}.FindManifest(r.ctx, name.Tag, fleet.Digest{})
	if err != nil && !errors.Is(err, ociregistry.ErrManifestUnknown) || tagged.Digest == name.Digest {
		return err
	}
	return fmt.Errorf("tag %s does not name that digest; omit one of them: %w", name.Tag, r.checkGrant(write))
}

func (r *request) getImage() (any, error) {
	image, byteCount, err := r.resolveImage(r.query.Get("reference"))
	return api.Image{Reference: image.Name.String(), SHA256: image.Root.Digest.String(), Bytes: byteCount}, err
}

// resolveSource returns the content of a push. For an image, that has only the digest and length, and no blob.
func (r *request) resolveSource(body *api.CreateJobRequest) (content encoder.Content, image oci.Image, err error) {
	if body.Image == "" {
		content, err = r.resolveContent("content", body.Content)
		return content, image, err
	}
	imageOperation := protocol.OperationPushImage.GetName()
	if body.Operation = cmp.Or(body.Operation, imageOperation); body.Content != nil || body.Base != nil || body.Operation != imageOperation {
		return content, image, newError(api.CodeInvalidRequest, "the job has an image, so expected no content, no base, and no operation but %s", imageOperation)
	}
	image, content.Bytes, err = r.resolveImage(body.Image)
	content.Digest = image.Root.Digest
	return content, image, err
}
