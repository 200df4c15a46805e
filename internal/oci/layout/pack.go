// Package layout has the archive in which an image is pushed, and the OCI layout that it becomes on a payload.
//
// The archive is a tar file of that layout, with index.json last. A delta between two of them omits the layers that they
// share. So that it also omits the unchanged part of a rebuilt layer, a gzip layer may be replaced by two entries:
//
//	recipe                   how to compress the next entry (package recipe)
//	expanded/SHA256.BYTES    the content of the layer that has this digest and length
package layout

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/oci/recipe"
)

const (
	blobDirectory     = "blobs/sha256/"
	expandedDirectory = "expanded/"
	recipeName        = "recipe"

	// NameAnnotation has the full name under which containerd imports an image.
	NameAnnotation = "io.containerd.image.name"
	// servedPrefix starts that name if the agent serves the image.
	servedPrefix = "localhost:5000/"

	// A layer is sent as it is if its content exceeds its length this many times, or would make the archive too long for a delta's base.
	maxExpansionFactor = 32
	maxArchiveBytes    = delta.MaxBaseBytes - 64<<20
)

// ErrUnsupported reports an image of which no archive can be made for a payload.
var ErrUnsupported = errors.New("the image cannot be pushed")

// GetBlobName returns the name of a blob in a layout.
func GetBlobName(blob ocispec.Descriptor) string {
	return blobDirectory + strings.TrimPrefix(blob.Digest.String(), "sha256:")
}

// Writer writes an archive. Equal calls give equal bytes. It keeps its first error for Finish.
type Writer struct {
	archive *tar.Writer
	err     error
}

// NewWriter returns a writer whose last call must be Finish.
func NewWriter(output io.Writer) *Writer { return &Writer{archive: tar.NewWriter(output)} }

// AddEntry adds a file to which write must give byteCount bytes.
func (w *Writer) AddEntry(name string, byteCount int64, write func(io.Writer) error) {
	if w.err == nil {
		w.err = w.archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: byteCount})
	}
	if w.err == nil {
		w.err = write(w.archive)
	}
}

func (w *Writer) addFile(name string, content []byte) {
	w.AddEntry(name, int64(len(content)), protocol.CopyFrom(bytes.NewReader(content)))
}

// AddBlob adds content under its digest.
func (w *Writer) AddBlob(mediaType string, content []byte) ocispec.Descriptor {
	blob := ocispec.Descriptor{MediaType: mediaType, Digest: manifest.FormatDigest(sha256.Sum256(content)), Size: int64(len(content))}
	w.addFile(GetBlobName(blob), content)
	return blob
}

// Finish makes root the layout's only image.
func (w *Writer) Finish(root ocispec.Descriptor) error {
	index, err := json.Marshal(manifest.Manifest{SchemaVersion: 2, Manifests: []ocispec.Descriptor{root}})
	w.addFile(ocispec.ImageLayoutFile, []byte(`{"imageLayoutVersion":"1.0.0"}`))
	w.addFile(ocispec.ImageIndexFile, index)
	return cmp.Or(err, w.err, w.archive.Close())
}

// Image is an image of the gateways' registry.
type Image struct {
	Name manifest.Reference
	Selection
	// IsVerbatim expands no layer.
	IsVerbatim bool
}

// GetMaxBytes bounds the length of the archive, without its headers.
func (i Image) GetMaxBytes() int64 {
	if i.IsVerbatim {
		return i.CountBytes()
	}
	return max(min(i.CountBytes()*maxExpansionFactor, maxArchiveBytes), i.CountBytes())
}

// Pack writes the archive. directory has each blob under its hexadecimal digest, and space for the content of a layer.
func (i Image) Pack(output io.Writer, directory string) error {
	writer, spareBytes := NewWriter(output), i.GetMaxBytes()-i.CountBytes()
	for _, blob := range i.Blobs {
		addedBytes, err := writer.addFileOrContent(blob, directory, min(blob.Size*maxExpansionFactor, blob.Size+spareBytes), !i.IsVerbatim)
		if spareBytes -= addedBytes - blob.Size; err != nil {
			return err
		}
	}
	root := i.Blobs[len(i.Blobs)-1]
	if root.Annotations = map[string]string{NameAnnotation: servedPrefix + i.Name.String()}; i.Name.Tag != "" {
		root.Annotations[NameAnnotation], root.Annotations[ocispec.AnnotationRefName] = servedPrefix+i.Name.Repository+":"+i.Name.Tag, i.Name.Tag
	}
	return writer.Finish(root)
}

// addFileOrContent returns the length of what it has added.
func (w *Writer) addFileOrContent(blob ocispec.Descriptor, directory string, limitBytes int64, mayExpand bool) (int64, error) {
	file, err := os.Open(filepath.Join(directory, blob.Digest.Encoded()))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	original := io.NewSectionReader(file, 0, blob.Size)
	if decoder, err := gzip.NewReader(io.NewSectionReader(file, 0, blob.Size)); err == nil && mayExpand {
		expanded, err := os.Create(filepath.Join(directory, "expanded"))
		if err != nil {
			return 0, err
		}
		defer expanded.Close()
		byteCount, decodeErr := io.Copy(expanded, io.LimitReader(decoder, limitBytes+1))
		if errors.As(decodeErr, new(*fs.PathError)) {
			return 0, decodeErr
		}
		if content := io.NewSectionReader(expanded, 0, byteCount); decodeErr == nil && byteCount <= limitBytes {
			if encoded, err := recipe.Build(original, content); err == nil {
				w.addFile(recipeName, encoded)
				w.AddEntry(fmt.Sprintf("%s%s.%d", expandedDirectory, blob.Digest.Encoded(), blob.Size), byteCount, protocol.CopyFrom(content))
				return byteCount + int64(len(encoded)), w.err
			}
		}
	}
	w.AddEntry(GetBlobName(blob), blob.Size, protocol.CopyFrom(original))
	return blob.Size, w.err
}
