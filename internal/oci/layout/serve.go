package layout

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"

	"cuelabs.dev/go/oci/ociregistry"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/distribution"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// This file serves layouts as a read-only registry. It reads them for each request, so it follows every push, rollback and deletion.

// Installed is a layout that has an image of the gateways' registry.
type Installed struct {
	Directory string
	// IndexDigest is that of the index.json that has the name.
	IndexDigest protocol.Digest
	name        manifest.Reference
	root        ocispec.Descriptor
}

func readJSONFile(root *os.Root, name string) ([]byte, error) {
	file, err := protocol.OpenForReading(root, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, manifest.MaxBytes))
}

// FindInstalled reports whether directory is such a layout.
func FindInstalled(root *os.Root, directory string) (_ Installed, isFound bool) {
	var index manifest.Manifest
	encoded, err := readJSONFile(root, path.Join(directory, ocispec.ImageIndexFile))
	if err != nil || json.Unmarshal(encoded, &index) != nil || len(index.Manifests) != 1 {
		return Installed{}, false
	}
	text, isServed := strings.CutPrefix(index.Manifests[0].Annotations[NameAnnotation], servedPrefix)
	name, err := manifest.ParseReference(text)
	return Installed{directory, sha256.Sum256(encoded), name, index.Manifests[0]}, isServed && err == nil
}

// NewHandler serves the layouts that list returns. Of those with one tag, the first has it.
func NewHandler(root *os.Root, list func() []Installed) http.Handler {
	digests := &digestCache{entries: map[string]cachedDigest{}}
	return http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		var err error
		if incoming.Method == http.MethodGet || incoming.Method == http.MethodHead {
			b := &backend{root: root, layouts: list(), digests: digests}
			defer b.closeFiles()
			err = distribution.ServeRequest(b, writer, incoming)
		} else {
			err = distribution.NewStatusError(http.StatusMethodNotAllowed, fmt.Errorf("%w: this registry is read-only; push to the gateways' registry", ociregistry.ErrUnsupported))
		}
		if err != nil {
			distribution.WriteError(writer, err)
		}
	})
}

// backend serves one request.
type backend struct {
	*ociregistry.Funcs
	root    *os.Root
	layouts []Installed
	files   []*os.File
	digests *digestCache
}

func (b *backend) closeFiles() {
	for _, file := range b.files {
		_ = file.Close() // It was only read.
	}
}

func (b *backend) listLayouts(repository string) []Installed {
	return slices.DeleteFunc(slices.Clone(b.layouts), func(layout Installed) bool { return layout.name.Repository != repository })
}

// openBlob returns nil if the layout lacks the blob, or has other content under its digest, which would hide the blob of another layout.
func (b *backend) openBlob(layout Installed, blob ocispec.Descriptor) ociregistry.BlobReader {
	expected, err := manifest.ParseDigest(blob.Digest)
	if err != nil {
		return nil
	}
	name := path.Join(layout.Directory, GetBlobName(blob))
	file, err := protocol.OpenForReading(b.root, name)
	if err != nil {
		return nil
	}
	b.files = append(b.files, file)
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || b.digests.getDigest(name, file, info) != expected {
		return nil
	}
	return distribution.Content{ReadSeeker: file, Described: ocispec.Descriptor{MediaType: blob.MediaType, Digest: blob.Digest, Size: info.Size()}}
}

// readManifest returns nil if the layout lacks the manifest, or has other content under its digest. Whoever may write the
// layout's path can replace that file, and a client that pulls a tag has no digest to verify. It does verify what a manifest lists.
func (b *backend) readManifest(layout Installed, described ocispec.Descriptor) []byte {
	encoded, err := readJSONFile(b.root, path.Join(layout.Directory, GetBlobName(described)))
	if err != nil || manifest.FormatDigest(sha256.Sum256(encoded)) != described.Digest {
		return nil
	}
	return encoded
}

// openManifest returns nil if readManifest does.
func (b *backend) openManifest(layout Installed, described ocispec.Descriptor) ociregistry.BlobReader {
	encoded := b.readManifest(layout, described)
	if encoded == nil {
		return nil
	}
	return distribution.Content{ReadSeeker: bytes.NewReader(encoded), Described: ocispec.Descriptor{MediaType: described.MediaType, Digest: described.Digest, Size: int64(len(encoded))}}
}

// findManifest searches below parent for the descriptor, which has the media type.
func (b *backend) findManifest(layout Installed, parent ocispec.Descriptor, digest ociregistry.Digest, isVisited map[ociregistry.Digest]bool) ociregistry.BlobReader {
	if parent.Digest == digest && manifest.IsManifest(parent.MediaType) {
		return b.openManifest(layout, parent)
	} else if isVisited[parent.Digest] || !manifest.IsIndex(parent.MediaType) {
		return nil
	}
	isVisited[parent.Digest] = true
	index, err := manifest.Parse(b.readManifest(layout, parent), parent.MediaType) // Parse rejects nil.
	if err != nil {
		return nil
	}
	for _, entry := range index.Manifests {
		if found := b.findManifest(layout, entry, digest, isVisited); found != nil {
			return found
		}
	}
	return nil
}

func (b *backend) searchLayouts(repository string, unknownErr error, open func(Installed) ociregistry.BlobReader) (ociregistry.BlobReader, error) {
	for _, layout := range b.listLayouts(repository) {
		if found := open(layout); found != nil {
			return found, nil
		}
	}
	return distribution.Content{}, unknownErr
}

func (b *backend) GetBlob(_ context.Context, repository string, digest ociregistry.Digest) (ociregistry.BlobReader, error) {
	return b.searchLayouts(repository, ociregistry.ErrBlobUnknown, func(layout Installed) ociregistry.BlobReader {
		return b.openBlob(layout, ocispec.Descriptor{MediaType: "application/octet-stream", Digest: digest})
	})
}

func (b *backend) GetManifest(_ context.Context, repository string, digest ociregistry.Digest) (ociregistry.BlobReader, error) {
	return b.searchLayouts(repository, ociregistry.ErrManifestUnknown, func(layout Installed) ociregistry.BlobReader {
		return b.findManifest(layout, layout.root, digest, map[ociregistry.Digest]bool{})
	})
}

func (b *backend) GetTag(_ context.Context, repository, tag string) (ociregistry.BlobReader, error) {
	return b.searchLayouts(repository, ociregistry.ErrManifestUnknown, func(layout Installed) ociregistry.BlobReader {
		if layout.name.Tag != tag {
			return nil
		}
		return b.openManifest(layout, layout.root)
	})
}

func describeContent(content ociregistry.BlobReader, err error) (ociregistry.Descriptor, error) {
	return content.Descriptor(), err
}

func (b *backend) ResolveBlob(ctx context.Context, repository string, digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	return describeContent(b.GetBlob(ctx, repository, digest))
}

func (b *backend) ResolveManifest(ctx context.Context, repository string, digest ociregistry.Digest) (ociregistry.Descriptor, error) {
	return describeContent(b.GetManifest(ctx, repository, digest))
}

func (b *backend) ResolveTag(ctx context.Context, repository, tag string) (ociregistry.Descriptor, error) {
	return describeContent(b.GetTag(ctx, repository, tag))
}

func listNames(layouts []Installed, after string, getName func(manifest.Reference) string) iter.Seq2[string, error] {
	var names []string
	for _, layout := range layouts {
		if name := getName(layout.name); name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return ociregistry.SliceSeq(slices.Compact(names))
}

func (b *backend) Repositories(_ context.Context, after string) iter.Seq2[string, error] {
	return listNames(b.layouts, after, func(name manifest.Reference) string { return name.Repository })
}

func (b *backend) Tags(_ context.Context, repository, after string) iter.Seq2[string, error] {
	layouts := b.listLayouts(repository)
	if len(layouts) == 0 {
		return ociregistry.ErrorSeq[string](ociregistry.ErrNameUnknown)
	}
	return listNames(layouts, after, func(name manifest.Reference) string { return name.Tag })
}

// Referrers finds one that was pushed to a path of its own, such as a signature.
func (b *backend) Referrers(_ context.Context, repository string, subject ociregistry.Digest, artifactType string) iter.Seq2[ociregistry.Descriptor, error] {
	var referrers []ocispec.Descriptor
	for _, layout := range b.listLayouts(repository) {
		if parsed, err := manifest.Parse(b.readManifest(layout, layout.root), layout.root.MediaType); err == nil && parsed.Subject != nil && parsed.Subject.Digest == subject {
			if referrer := parsed.DescribeReferrer(layout.root); artifactType == "" || referrer.ArtifactType == artifactType {
				referrers = append(referrers, referrer)
			}
		}
	}
	return ociregistry.SliceSeq(referrers)
}
