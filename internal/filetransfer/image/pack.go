// Package image converts a container image on this machine to the archive of package layout, with its layers uncompressed.
//
// The configuration is kept byte for byte, so the image ID does not change, although the manifest's digest does. The functions keep no state.
package image

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/opencontainers/go-digest"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// Pack writes the image in an OCI layout, an OCI archive or a docker save archive, and returns its image ID.
func Pack(output io.Writer, sourcePath string) (imageID string, err error) {
	input, err := openSource(sourcePath)
	if err != nil {
		return "", err
	}
	defer input.Close()
	contents, err := input.findImage()
	if err != nil {
		return "", err
	}
	var config struct{ RootFS ocispec.RootFS }
	configJSON, err := input.readJSON(contents.Config, &config)
	if err != nil || len(config.RootFS.DiffIDs) != len(contents.Layers) {
		return "", cmp.Or(err, fmt.Errorf("the image has %d layers, but its configuration lists %d", len(contents.Layers), len(config.RootFS.DiffIDs)))
	}
	archive := layout.NewWriter(output)
	packed := manifest.Manifest{SchemaVersion: 2, MediaType: ocispec.MediaTypeImageManifest, Layers: []ocispec.Descriptor{}}
	for index, name := range contents.Layers {
		layer := ocispec.Descriptor{MediaType: ocispec.MediaTypeImageLayer, Digest: config.RootFS.DiffIDs[index]}
		if layer.Size, err = input.measureLayer(name, layer.Digest); err != nil { // The tar header needs its length.
			return "", fmt.Errorf("layer %s: %w", name, err)
		}
		archive.AddEntry(layout.GetBlobName(layer), layer.Size, func(output io.Writer) error {
			return input.readLayer(name, func(content io.Reader) error { return protocol.CopyFrom(content)(output) })
		})
		packed.Layers = append(packed.Layers, layer)
	}
	packed.Config = archive.AddBlob(ocispec.MediaTypeImageConfig, configJSON)
	manifestJSON, err := json.Marshal(packed)
	root := archive.AddBlob(packed.MediaType, manifestJSON)
	root.Annotations = contents.annotations
	return packed.Config.Digest.String(), cmp.Or(err, archive.Finish(root))
}

// measureLayer verifies the uncompressed layer, and returns its length.
func (s *source) measureLayer(name string, expected digest.Digest) (byteCount int64, _ error) {
	var actual protocol.Digest
	err := s.readLayer(name, func(content io.Reader) (err error) {
		actual, byteCount, err = protocol.CopyWithDigest(io.Discard, content)
		return err
	})
	if err == nil && manifest.FormatDigest(actual) != expected {
		err = fmt.Errorf("digest is sha256:%s, expected %s", actual, expected)
	}
	return byteCount, err
}

func (s *source) readLayer(name string, read func(io.Reader) error) error {
	file, err := s.openEntry(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return readDecompressed(file, read)
}
