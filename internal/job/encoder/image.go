package encoder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file turns an image of the registry into the content of a push.

const (
	archiveKind = "image_archive"
	// Content.Layers has up to maxSummaryCount of the longest blobs, of at least minSummaryBytes.
	maxSummaryCount = 24
	minSummaryBytes = 32 << 10
	// digestPrefixLength is enough to choose a base, because a collision only lengthens a delta.
	digestPrefixLength = 10
)

// LayerSummary has "PREFIX:LENGTH " for each layer, with a prefix of its digest. It is a string, so that a Content is comparable.
type LayerSummary string

// ArchiveRequest names the archive of an image for a platform, which is empty if the image has no choice.
type ArchiveRequest struct {
	Image      oci.Image
	Platform   string `cbor:",omitempty"`
	IsVerbatim bool   `cbor:",omitempty"`
	// SelectionVersion is set by PackImage. It keeps the store from answering with an archive of release 0.4, which may lack blobs.
	SelectionVersion int `cbor:",omitempty"`
}

// PackImage fails with blob.ErrNotFound if the store lacks a part of the image. The caller must pin and touch the result.
func (e *Encoder) PackImage(ctx context.Context, customer fleet.CustomerID, request ArchiveRequest) (content Content, _ error) {
	request.SelectionVersion = 1
	derived, err := e.Store.Derive(ctx, customer, blob.Derivation{Kind: archiveKind, Inputs: []fleet.Digest{request.Image.Root.Digest}, Parameters: wire.Encode(request)})
	if err == nil {
		_, err = wire.DecodeStored(derived.Value, &content)
	}
	content.Blob, content.BlobBytes = derived.Digest, derived.Bytes
	return content, err
}

func (e *Encoder) deriveArchive(ctx context.Context, customer fleet.CustomerID, derivation blob.Derivation) (blob.Derived, error) {
	var request ArchiveRequest
	if _, err := wire.Decode(derivation.Parameters, &request); err != nil {
		return blob.Derived{}, err
	}
	selection, err := request.Image.SelectBlobs(ctx, e.Store, customer, request.Platform)
	if err != nil {
		return blob.Derived{}, err
	}
	image := &layout.Image{Name: request.Image.Name, Selection: selection, IsVerbatim: request.IsVerbatim}
	derived, err := e.scheduleTask(ctx, customer, task{Image: image})
	if errors.Is(err, errWorker) && !image.IsVerbatim && ctx.Err() == nil { // That needs less time, memory and disk space.
		image.IsVerbatim = true
		return e.scheduleTask(ctx, customer, task{Image: image})
	}
	return derived, err
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// writeArchive returns the encoded Content, without its blob.
func writeArchive(directory string, image *layout.Image) ([]byte, error) {
	hash, byteCount := sha256.New(), new(byteCounter)
	err := writeFile(filepath.Join(directory, bodyName), func(output io.Writer) error {
		return protocol.CompressStream(output, image.CountBytes(), func(archive io.Writer) error {
			return image.Pack(io.MultiWriter(archive, hash, byteCount), directory)
		})
	})
	return wire.Encode(Content{Digest: fleet.Digest(hash.Sum(nil)), Bytes: int64(*byteCount), IsCompressed: true, Layers: summarizeLayers(image.Blobs)}), err
}

func summarizeLayers(blobs []ocispec.Descriptor) LayerSummary {
	var summary []byte
	blobs = slices.SortedStableFunc(slices.Values(blobs), func(a, b ocispec.Descriptor) int { return cmp.Compare(b.Size, a.Size) })
	for _, layer := range blobs[:min(len(blobs), maxSummaryCount)] {
		if layer.Size >= minSummaryBytes {
			summary = fmt.Appendf(summary, "%.*s:%d ", digestPrefixLength, layer.Digest.Encoded(), layer.Size)
		}
	}
	return LayerSummary(summary)
}

// CountNewBytes returns the length of the layers that other shares with s, and that none of bases has.
func (s LayerSummary) CountNewBytes(other LayerSummary, bases []Content) (byteCount int64) {
	for layer := range strings.FieldsSeq(string(s)) {
		hasLayer := func(summary LayerSummary) bool { return strings.Contains(string(summary), layer+" ") }
		if hasLayer(other) && !slices.ContainsFunc(bases, func(base Content) bool { return hasLayer(base.Layers) }) {
			length, _ := strconv.ParseInt(layer[digestPrefixLength+1:], 10, 64)
			byteCount += length
		}
	}
	return byteCount
}
