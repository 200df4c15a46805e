package jobapi

import (
	"cmp"
	"errors"
	"fmt"

	"cuelabs.dev/go/oci/ociregistry"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// This file finds the source of a push in the OCI registry.

// resolveImage also returns the bytes of the image.
func resolveImage(r *call.Request, text string) (oci.Image, int64, error) {
	name, err := manifest.ParseReference(text)
	if err != nil {
		return oci.Image{}, 0, call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	if err := cmp.Or(requireCustomer(r), r.CheckGrant(grant.PullImage(name.Repository))); err != nil {
		return oci.Image{}, 0, err
	}
	if err := checkTagChoice(r, name); err != nil {
		return oci.Image{}, 0, err
	}
	image, byteCount, err := oci.ResolveImage(r.Context, r.Blobs, r.Account.Customer, name)
	if errors.Is(err, oci.ErrTagRewound) {
		err = call.NewError(api.CodeNotFound, "%s: %v", name, err)
	} else if errors.Is(err, ociregistry.ErrManifestUnknown) {
		err = call.NewError(api.CodeNotFound, "the registry has no image %s; `passvpn registry info` shows where to push it", name)
	} else if errors.Is(err, layout.ErrUnsupported) {
		err = call.NewError(api.CodeInvalidRequest, "%s: %v", name, err)
	}
	return image, byteCount, err
}

// checkTagChoice lets only a writer of the repository pair a tag with a digest that the tag does not name, because the payload then serves that image under the tag.
func checkTagChoice(r *call.Request, name manifest.Reference) error {
	write := grant.PushImage(name.Repository)
	if name.Tag == "" || name.Digest.IsZero() || r.IsGranted(write) {
		return nil
	}
	tagged, err := oci.Repository{Store: r.Blobs, Customer: r.Account.Customer, Name: name.Repository}.FindManifest(r.Context, name.Tag, fleet.Digest{})
	if err != nil && !errors.Is(err, ociregistry.ErrManifestUnknown) || tagged.Digest == name.Digest {
		return err
	}
	return fmt.Errorf("tag %s does not name that digest; omit one of them: %w", name.Tag, r.CheckGrant(write))
}

func GetImage(r *call.Request) (any, error) {
	image, byteCount, err := resolveImage(r, r.Query.Get("reference"))
	return api.Image{Reference: image.Name.String(), SHA256: image.Root.Digest.String(), Bytes: byteCount}, err
}

// resolveSource returns the content of a push. For an image, that has only the digest and length, and no blob.
func resolveSource(r *call.Request, body *api.CreateJobRequest, convertContent contentConverter) (content encoder.Content, image oci.Image, err error) {
	if body.Image == "" {
		content, err = convertContent(r, "content", body.Content)
		return content, image, err
	}
	imageOperation := protocol.OperationPushImage.GetName()
	if body.Operation = cmp.Or(body.Operation, imageOperation); body.Content != nil || body.Base != nil || body.Operation != imageOperation {
		return content, image, call.NewError(api.CodeInvalidRequest, "the job has an image, so expected no content, no base, and no operation but %s", imageOperation)
	}
	image, content.Bytes, err = resolveImage(r, body.Image)
	content.Digest = image.Root.Digest
	return content, image, err
}
