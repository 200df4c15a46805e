package layout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/containerd/platforms"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// This file selects the part of an image that a payload gets.

const (
	// MaxIndexDepth limits indexes that list indexes.
	MaxIndexDepth = 4
	maxBlobCount  = 4096
	// attestationSubjectAnnotation has the digest of the image that an attestation describes. Docker pulls both.
	attestationSubjectAnnotation = "vnd.docker.reference.digest"
	// likeliestPlatform is assumed for a payload that has not yet reported its own.
	likeliestPlatform = "linux/amd64"
)

// GetOwnPlatform returns that of this program, in the form of ParsePlatform.
func GetOwnPlatform() string { return formatPlatform(platforms.DefaultSpec()) }

// ParsePlatform normalizes OS/ARCHITECTURE[/VARIANT], so that equal platforms have equal names.
func ParsePlatform(text string) (string, error) {
	parsed, err := platforms.Parse(text)
	return formatPlatform(parsed), err
}

func formatPlatform(platform ocispec.Platform) string {
	return platforms.Format(platforms.Normalize(platform))
}

// Selection is an image without the other platforms, and without the foreign layers that the registry lacks.
type Selection struct {
	// Blobs has each manifest after what it lists, so the root is the last.
	Blobs []ocispec.Descriptor
	// Platform is empty if the selection is the same for all.
	Platform string
}

// CountBytes returns the sum of the blobs' lengths.
func (s Selection) CountBytes() (byteCount int64) {
	for _, blob := range s.Blobs {
		byteCount += blob.Size
	}
	return byteCount
}

// Source reads an image.
type Source interface {
	ReadManifest(ocispec.Descriptor) (*manifest.Manifest, error)
	// HasForeignLayer reports whether the registry keeps layer for the manifest parent.
	HasForeignLayer(parent, layer ocispec.Descriptor) (bool, error)
}

type selector struct {
	Selection
	Source
	requestedPlatform string
	isVisited         map[string]bool
}

// SelectBlobs takes from each index all that a client on platform may pull: every image of the best platform, their attestations, and the entries that have no platform.
// If platform is empty, it assumes one that the first index has.
func SelectBlobs(root ocispec.Descriptor, platform string, source Source) (Selection, error) {
	s := &selector{requestedPlatform: platform, Source: source, isVisited: map[string]bool{}}
	err := s.addManifest(root, 0)
	return s.Selection, err
}

// visitBlob reports whether the blob is new.
func (s *selector) visitBlob(blob ocispec.Descriptor) bool {
	isNew := !s.isVisited[blob.Digest.String()]
	s.isVisited[blob.Digest.String()] = true
	return isNew
}

func (s *selector) addManifest(descriptor ocispec.Descriptor, depth int) error {
	if depth > MaxIndexDepth || len(s.Blobs) > maxBlobCount {
		return fmt.Errorf("%w: its indexes are nested more than %d deep, or it has more than %d blobs", ErrUnsupported, MaxIndexDepth, maxBlobCount)
	}
	parsed, err := s.ReadManifest(descriptor)
	if err != nil {
		return err
	}
	references, isIndex := parsed.ListReferences(), manifest.IsIndex(parsed.MediaType)
	if isIndex {
		if references, err = s.selectEntries(references); err != nil {
			return err
		}
	}
	for _, reference := range references {
		isManifest, isPresent := isIndex && manifest.IsManifest(reference.MediaType), true
		if !isManifest && manifest.IsForeign(reference) {
			if isPresent, err = s.HasForeignLayer(descriptor, reference); err != nil {
				return err
			}
		}
		switch {
		case !isPresent || !s.visitBlob(reference):
		case isManifest:
			if err := s.addManifest(reference, depth+1); err != nil {
				return err
			}
		default:
			s.appendBlob(reference)
		}
	}
	s.appendBlob(descriptor)
	return nil
}

// appendBlob drops the annotations, which can be long.
func (s *selector) appendBlob(blob ocispec.Descriptor) {
	s.Blobs = append(s.Blobs, ocispec.Descriptor{MediaType: fmt.Sprintf("%.255s", blob.MediaType), Digest: blob.Digest, Size: blob.Size})
}

func (s *selector) selectEntries(entries []ocispec.Descriptor) (selected []ocispec.Descriptor, _ error) {
	var images []ocispec.Descriptor
	var names []string
	for _, entry := range entries {
		if entry.Platform == nil {
			selected = append(selected, entry)
		} else if entry.Platform.Architecture != "unknown" { // That marks buildkit's attestations.
			images, names = append(images, entry), append(names, formatPlatform(*entry.Platform))
		}
	}
	if len(images) == 0 {
		return selected, nil
	}
	if s.Platform = cmp.Or(s.Platform, s.requestedPlatform); s.Platform == "" {
		s.Platform = names[max(slices.Index(names, likeliestPlatform), 0)]
	}
	platform, err := platforms.Parse(s.Platform)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	matcher := platforms.Only(platform)
	var best *ocispec.Descriptor
	for _, image := range images {
		if matcher.Match(*image.Platform) && (best == nil || matcher.Less(*image.Platform, *best.Platform)) {
			best = &image
		}
	}
	if best == nil {
		return nil, fmt.Errorf("%w: its index has the platforms %.300s, and the payload is %s", ErrUnsupported, strings.Join(names, ", "), s.Platform)
	}
	isSelected := map[string]bool{}
	for index, image := range images { // One platform can have an image for each compression.
		if names[index] == formatPlatform(*best.Platform) && image.Platform.OSVersion == best.Platform.OSVersion {
			selected, isSelected[image.Digest.String()] = append(selected, image), true
		}
	}
	for _, entry := range entries {
		if isSelected[entry.Annotations[attestationSubjectAnnotation]] {
			selected = append(selected, entry)
		}
	}
	return selected, nil
}
