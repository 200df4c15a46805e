package image

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mikelolasagasti/xz"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

const (
	maxJSONBytes   = 16 << 20
	dockerManifest = "manifest.json"
)

// source is a directory or a tar archive.
type source struct {
	io.Closer
	openEntry func(name string) (io.ReadCloser, error)
}

// imageEntries names the entries of one image. Its exported fields are those of docker's manifest.json.
type imageEntries struct {
	Config           string
	Layers, RepoTags []string
	annotations      map[string]string
}

// IsImage reports whether sourcePath is an OCI layout, an OCI archive or a docker save archive. An archive may be compressed.
func IsImage(sourcePath string) (isImage bool) {
	if _, err := os.Stat(filepath.Join(sourcePath, ocispec.ImageLayoutFile)); err == nil {
		return true
	}
	if encoded, err := os.ReadFile(filepath.Join(sourcePath, dockerManifest)); err == nil {
		return isDockerManifest(bytes.NewReader(encoded))
	}
	// Reading a pipe would consume its first bytes.
	if info, err := os.Stat(sourcePath); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(sourcePath)
	if err != nil {
		return false
	}
	defer file.Close()
	findManifest := func(content io.Reader) error {
		for archive := tar.NewReader(content); !isImage; {
			header, err := archive.Next()
			if err != nil {
				return err
			}
			name := path.Clean(header.Name)
			isImage = name == ocispec.ImageLayoutFile || name == dockerManifest && isDockerManifest(archive)
		}
		return nil
	}
	// What cannot be read as an archive is a plain file. An unsupported xz filter can hide an image, so Pack gets such a file, and refuses it.
	err = readDecompressed(file, findManifest)
	return isImage || errors.Is(err, xz.ErrOptions)
}

func isDockerManifest(content io.Reader) bool {
	var images []imageEntries
	return json.NewDecoder(io.LimitReader(content, maxJSONBytes)).Decode(&images) == nil && len(images) > 0 && images[0].Config != "" && images[0].Layers != nil
}

func openSource(sourcePath string) (*source, error) {
	if root, err := os.OpenRoot(sourcePath); err == nil {
		return &source{root, func(name string) (io.ReadCloser, error) { return protocol.OpenForReading(root, name) }}, nil
	}
	file, err := openArchive(sourcePath)
	if err != nil {
		return nil, err
	}
	sections, links := map[string]*io.SectionReader{}, map[string]string{}
	archive := tar.NewReader(file)
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		name := path.Clean(header.Name)
		if offset, err := file.Seek(0, io.SeekCurrent); err == nil && header.Typeflag == tar.TypeReg {
			sections[name] = io.NewSectionReader(file, offset, header.Size)
		} else if header.Typeflag == tar.TypeSymlink {
			links[name] = path.Join(path.Dir(name), header.Linkname)
		}
	}
	return &source{file, func(name string) (io.ReadCloser, error) {
		section := sections[cmp.Or(links[path.Clean(name)], path.Clean(name))]
		if section == nil {
			return nil, fmt.Errorf("archive entry %s: %w", name, fs.ErrNotExist)
		}
		return io.NopCloser(io.NewSectionReader(section, 0, section.Size())), nil
	}}, nil
}

func (s *source) isLayout() bool {
	_, err := s.readJSON(ocispec.ImageLayoutFile, &struct{}{})
	return err == nil
}

func (s *source) readJSON(name string, value any) ([]byte, error) {
	file, err := s.openEntry(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, maxJSONBytes))
	if err := cmp.Or(err, json.Unmarshal(encoded, value)); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return encoded, nil
}

func newImageCountError(imageCount int) error {
	return fmt.Errorf("found %d images or platforms, expected 1; select one with skopeo copy", imageCount)
}

func (s *source) findImage() (imageEntries, error) {
	if s.isLayout() {
		return s.findLayoutImage()
	}
	var images []imageEntries
	if _, err := s.readJSON(dockerManifest, &images); err != nil || len(images) != 1 {
		return imageEntries{}, cmp.Or(err, newImageCountError(len(images)))
	}
	if names := images[0].RepoTags; len(names) > 0 {
		images[0].annotations = map[string]string{layout.NameAnnotation: normalizeImageName(names[0]), ocispec.AnnotationRefName: names[0][strings.LastIndex(names[0], ":")+1:]}
	}
	return images[0], nil
}

// normalizeImageName adds the registry and namespace that docker omits, as reference.ParseNormalizedNamed does.
func normalizeImageName(name string) string {
	switch domain, remainder, hasSlash := strings.Cut(name, "/"); {
	case hasSlash && (domain == "docker.io" || domain == "index.docker.io"):
		name = remainder
	case hasSlash && (strings.ContainsAny(domain, ".:") || domain == "localhost" || domain != strings.ToLower(domain)):
		return name
	}
	if !strings.Contains(name, "/") {
		name = "library/" + name
	}
	return "docker.io/" + name
}

func (s *source) findLayoutImage() (entries imageEntries, err error) {
	name := ocispec.ImageIndexFile
	for range layout.MaxIndexDepth {
		var current manifest.Manifest
		if _, err := s.readJSON(name, &current); err != nil {
			return entries, err
		}
		if current.Config.Digest != "" {
			entries.Config = layout.GetBlobName(current.Config)
			for _, layer := range current.Layers {
				entries.Layers = append(entries.Layers, layout.GetBlobName(layer))
			}
			return entries, nil
		}
		candidates := slices.CompactFunc(current.Manifests, func(a, b ocispec.Descriptor) bool { return a.Digest == b.Digest })
		if len(candidates) > 1 {
			candidates = slices.DeleteFunc(candidates, s.isAbsentOrAttestation)
		}
		if len(candidates) != 1 {
			return entries, newImageCountError(len(candidates))
		}
		if name == ocispec.ImageIndexFile {
			entries.annotations = candidates[0].Annotations
		}
		name = layout.GetBlobName(candidates[0])
	}
	return entries, fmt.Errorf("image indexes are nested more than %d deep", layout.MaxIndexDepth)
}

// isAbsentOrAttestation selects what docker save lists beside the one platform that it exported.
func (s *source) isAbsentOrAttestation(entry ocispec.Descriptor) bool {
	_, err := s.readJSON(layout.GetBlobName(entry), &struct{}{})
	return err != nil || entry.Annotations["vnd.docker.reference.type"] == "attestation-manifest"
}
