// Package manifest parses the manifests and indexes of OCI and Docker, and names images. It has no I/O and no state.
package manifest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cuelabs.dev/go/oci/ociregistry/ociref"
	"github.com/opencontainers/go-digest"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxBytes is the length that the distribution specification expects a registry to accept.
	MaxBytes = 4 << 20
	// MaxReferenceCount limits the descriptors of one manifest or index.
	MaxReferenceCount = 1024
	maxNameBytes      = 255

	dockerManifestType = "application/vnd.docker.distribution.manifest.v2+json"
	dockerIndexType    = "application/vnd.docker.distribution.manifest.list.v2+json"
)

// ErrInvalid matches each error of Parse.
var ErrInvalid = errors.New("invalid manifest")

// Manifest is an image manifest, an artifact's manifest or an index.
type Manifest struct {
	SchemaVersion int                  `json:"schemaVersion"`
	MediaType     string               `json:"mediaType,omitempty"`
	ArtifactType  string               `json:"artifactType,omitempty"`
	Manifests     []ocispec.Descriptor `json:"manifests,omitzero"`
	Config        ocispec.Descriptor   `json:"config,omitzero"`
	Layers        []ocispec.Descriptor `json:"layers,omitzero"`
	Subject       *ocispec.Descriptor  `json:"subject,omitempty"`
	Annotations   map[string]string    `json:"annotations,omitempty"`
}

// IsIndex reports whether mediaType is that of a list of manifests.
func IsIndex(mediaType string) bool {
	return mediaType == ocispec.MediaTypeImageIndex || mediaType == dockerIndexType
}

// IsManifest reports whether Parse accepts mediaType.
func IsManifest(mediaType string) bool {
	return IsIndex(mediaType) || mediaType == ocispec.MediaTypeImageManifest || mediaType == dockerManifestType
}

// Parse validates content. The result has mediaType, and all its descriptors have a digest that ParseDigest accepts.
func Parse(content []byte, mediaType string) (*Manifest, error) {
	var counts struct{ Manifests, Layers descriptorCounter } // Three bytes of JSON can decode to a descriptor of 120.
	if err := json.Unmarshal(content, &counts); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if count := counts.Manifests + counts.Layers; count >= MaxReferenceCount {
		return nil, fmt.Errorf("%w: it lists %d layers or manifests, expected fewer than %d", ErrInvalid, count, MaxReferenceCount)
	}
	var parsed Manifest
	switch err := json.Unmarshal(content, &parsed); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	case !IsManifest(mediaType) || parsed.SchemaVersion != 2:
		return nil, fmt.Errorf("%w: the media type is %.100q and schemaVersion %d, expected a manifest or index of OCI or Docker, and 2", ErrInvalid, mediaType, parsed.SchemaVersion)
	case parsed.MediaType != "" && parsed.MediaType != mediaType:
		return nil, fmt.Errorf("%w: mediaType is %.100q, expected %q", ErrInvalid, parsed.MediaType, mediaType)
	case IsIndex(mediaType) && (parsed.Layers != nil || parsed.Config.Digest != "") || !IsIndex(mediaType) && parsed.Manifests != nil:
		return nil, fmt.Errorf("%w: it has fields of both a manifest and an index", ErrInvalid)
	}
	parsed.MediaType = mediaType
	descriptors := parsed.ListReferences()
	if parsed.Subject != nil {
		descriptors = append(descriptors, *parsed.Subject)
	}
	for _, descriptor := range descriptors {
		if _, err := ParseDigest(descriptor.Digest); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return &parsed, nil
}

// descriptorCounter adds up the elements of arrays, because an object can repeat a key.
type descriptorCounter int

func (c *descriptorCounter) UnmarshalJSON(data []byte) error {
	var elements []struct{}
	err := json.Unmarshal(data, &elements)
	*c += descriptorCounter(len(elements))
	return err
}

// ListReferences returns the manifests of an index, or the configuration and layers of a manifest.
func (m *Manifest) ListReferences() []ocispec.Descriptor {
	if IsIndex(m.MediaType) {
		return slices.Clone(m.Manifests)
	}
	return append([]ocispec.Descriptor{m.Config}, m.Layers...)
}

// DescribeReferrer returns own, which is the manifest's descriptor, as a list of referrers has it.
func (m *Manifest) DescribeReferrer(own ocispec.Descriptor) ocispec.Descriptor {
	own.ArtifactType, own.Annotations = cmp.Or(m.ArtifactType, m.Config.MediaType), m.Annotations
	return own
}

// IsForeign reports whether a layer is downloaded from elsewhere, so that a registry may lack it.
func IsForeign(layer ocispec.Descriptor) bool {
	return len(layer.URLs) > 0 || strings.Contains(layer.MediaType, ".nondistributable.")
}

// ParseDigest accepts only SHA-256, by which the gateways address content.
func ParseDigest(text digest.Digest) (fleet.Digest, error) {
	parsed, err := fleet.ParseDigest(strings.TrimPrefix(string(text), "sha256:"))
	if err != nil || FormatDigest(parsed) != text || parsed.IsZero() {
		return fleet.Digest{}, fmt.Errorf("the digest is %.80q, expected sha256: and 64 lower-case hexadecimal digits", text)
	}
	return parsed, nil
}

// FormatDigest reverses ParseDigest.
func FormatDigest(value fleet.Digest) digest.Digest { return digest.Digest("sha256:" + value.String()) }

// Reference names a manifest by its tag, its digest or both. The digest then decides, and the tag is only its name.
type Reference struct {
	Repository string
	Tag        string       `cbor:",omitempty"`
	Digest     fleet.Digest `cbor:",omitzero"`
}

// CheckRepository also limits the length of name, as container tools do.
func CheckRepository(name string) error {
	if len(name) > maxNameBytes || !ociref.IsValidRepository(name) {
		return fmt.Errorf("the repository is %.80q, expected up to %d lower-case letters, digits and separators", name, maxNameBytes)
	}
	return nil
}

// ParseReference accepts REPOSITORY[:TAG][@DIGEST]. Without both, the tag is latest.
func ParseReference(text string) (reference Reference, err error) {
	name, digestText, hasDigest := strings.Cut(text, "@")
	repository, tag, hasTag := strings.Cut(name, ":")
	switch reference = (Reference{Repository: repository, Tag: tag}); {
	case hasTag && (tag == "" || !ociref.IsValidTag(tag)):
		return reference, fmt.Errorf("the image is %.200q, expected REPOSITORY[:TAG][@DIGEST] without a host", text)
	case hasDigest:
		if reference.Digest, err = ParseDigest(digest.Digest(digestText)); err != nil {
			return reference, err
		}
	case !hasTag:
		reference.Tag = "latest"
	}
	return reference, CheckRepository(repository)
}

// String reverses ParseReference.
func (r Reference) String() string {
	text := r.Repository
	if r.Tag != "" {
		text += ":" + r.Tag
	}
	if !r.Digest.IsZero() {
		text += "@" + FormatDigest(r.Digest).String()
	}
	return text
}
