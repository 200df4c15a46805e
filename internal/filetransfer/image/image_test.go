package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
)

func buildDockerArchive(layer, listedLayer string) (content []byte, imageID string) {
	var output, compressed bytes.Buffer
	encoder := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(encoder, layer)
	_ = encoder.Close()
	config := fmt.Appendf(nil, `{"rootfs": {"diff_ids": ["sha256:%x"]}}`, sha256.Sum256([]byte(listedLayer)))
	archive := tar.NewWriter(&output)
	addFile := func(name string, content []byte) {
		_ = archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(content))})
		_, _ = archive.Write(content)
	}
	addFile("./layer.tar", compressed.Bytes())
	addFile("config.json", config)
	addFile(dockerManifest, []byte(`[{"Config": "config.json", "Layers": ["layer.tar"], "RepoTags": ["detector:7"]}]`))
	_ = archive.Close()
	return output.Bytes(), fmt.Sprintf("sha256:%x", sha256.Sum256(config))
}

func TestUnpackKeepsImageIDAndRemovesOldBlobs(t *testing.T) {
	t.Chdir(t.TempDir())
	root, err := os.OpenRoot(".")
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	for _, layer := range []string{"first", "second"} {
		var packed, repacked bytes.Buffer
		content, expectedID := buildDockerArchive(layer, layer)
		writeErr := root.WriteFile("source", content, 0o600)
		_, packErr := Pack(&packed, "source")
		unpackErr := errors.Join(root.WriteFile("packed", packed.Bytes(), 0o600), unpackArchive(root, "packed", "layout"))
		imageID, err := Pack(&repacked, "layout")
		blobs, _ := os.ReadDir("layout/blobs/sha256")
		if err := errors.Join(writeErr, packErr, unpackErr, err); err != nil || imageID != expectedID || len(blobs) != 3 || packed.String() != repacked.String() {
			t.Fatalf("layout has ID %s and %d blobs with error %v, expected %s and 3", imageID, len(blobs), err, expectedID)
		}
	}
	if !IsImage("source") || !IsImage("packed") || !IsImage("layout") || IsImage(".") || IsImage("layout/index.json") {
		t.Error("IsImage misclassified a path")
	}
	content, _ := buildDockerArchive("corrupt", "first")
	writeErr := root.WriteFile("source", content, 0o600)
	if _, err := Pack(io.Discard, "source"); writeErr != nil || err == nil {
		t.Error("a layer with the wrong digest was accepted")
	}
}

func FuzzPack(f *testing.F) {
	content, _ := buildDockerArchive("layer", "layer")
	f.Add(content)
	f.Add(content[:len(content)/2])
	f.Fuzz(func(t *testing.T, content []byte) {
		name := filepath.Join(t.TempDir(), "source")
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if imageID, err := Pack(io.Discard, name); err == nil && imageID == "" {
			t.Fatal("Pack succeeded without an image ID")
		}
	})
}

func TestCompressedArchivesAreImages(t *testing.T) {
	content, expectedID := buildDockerArchive("layer", "layer")
	for format, newEncoder := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gzip": func(output io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(output), nil },
		"xz":   func(output io.Writer) (io.WriteCloser, error) { return xz.NewWriter(output) },
		"zstd": func(output io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(output) },
	} {
		var compressed bytes.Buffer
		encoder, err := newEncoder(&compressed)
		if err != nil {
			t.Fatal(err)
		}
		_, err = encoder.Write(content)
		name := filepath.Join(t.TempDir(), "source")
		if err := errors.Join(err, encoder.Close(), os.WriteFile(name, compressed.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		if imageID, err := Pack(io.Discard, name); !IsImage(name) || imageID != expectedID {
			t.Errorf("%s: IsImage is %t and the ID %q with error %v, expected %s", format, IsImage(name), imageID, err, expectedID)
		}
	}
}

func TestLayerMayHaveALongZstdWindow(t *testing.T) {
	const frame = "\x28\xb5\x2f\xfd\x00\x88\x29\x00\x00layer" // a window of 128 MiB, and one raw block
	var actual bytes.Buffer
	if err := readDecompressed(strings.NewReader(frame), func(content io.Reader) error { return protocol.CopyFrom(content)(&actual) }); err != nil || actual.String() != "layer" {
		t.Errorf("the layer is %q with error %v, expected %q", actual.String(), err, "layer")
	}
}

func TestXZArchiveMayHaveABranchFilter(t *testing.T) {
	const expected = "layer\xe8\x00\x01\x00\x00 with a call"
	// The output of xz --x86 --lzma2=preset=0 --check=crc32.
	compressed := hex.NewDecoder(strings.NewReader("fd377a585a0000016922de360201040021010c00d67c18af0100156c61796572e80a010000207769746820612063616c6c000000e2a82aa700012a1652cc39bb9042990d010000000001595a"))
	var actual bytes.Buffer
	if err := readDecompressed(compressed, func(content io.Reader) error { return protocol.CopyFrom(content)(&actual) }); err != nil || actual.String() != expected {
		t.Errorf("the content is %q with error %v, expected %q", actual.String(), err, expected)
	}
}

// The archive is from xz -T2 --block-size=700 --arm64 --lzma2=preset=0.
func TestArchiveWithAnUnsupportedXZFilterIsRefused(t *testing.T) {
	const path = "testdata/plain-arm64.tar.xz"
	if !IsImage(path) {
		t.Errorf("IsImage is false for %s, expected true, since its entries are unknown", path)
	}
	if _, err := Pack(io.Discard, path); err == nil || !strings.Contains(err.Error(), "--arm64") || !strings.Contains(err.Error(), "--raw") {
		t.Errorf("Pack gave %v, expected an error that names the filter and --raw", err)
	}
}

func TestUnpackRewritesOnlyDamagedBlobs(t *testing.T) {
	t.Chdir(t.TempDir())
	root, err := os.OpenRoot(".")
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	var packed bytes.Buffer
	content, _ := buildDockerArchive("layer", "layer")
	writeErr := root.WriteFile("source", content, 0o600)
	_, packErr := Pack(&packed, "source")
	if err := errors.Join(writeErr, packErr, root.WriteFile("packed", packed.Bytes(), 0o600), unpackArchive(root, "packed", "layout")); err != nil {
		t.Fatal(err)
	}
	blobName := fmt.Sprintf("layout/blobs/sha256/%x", sha256.Sum256([]byte("layer")))
	for _, stored := range []string{"layer", "LAYER", "lay", "layers"} {
		writeErr := root.WriteFile(blobName, []byte(stored), 0o600)
		before, beforeErr := root.Stat(blobName)
		unpackErr := unpackArchive(root, "packed", "layout")
		after, afterErr := root.Stat(blobName)
		actual, readErr := root.ReadFile(blobName)
		if err := errors.Join(writeErr, beforeErr, unpackErr, afterErr, readErr); err != nil {
			t.Fatal(err)
		}
		if isKept := os.SameFile(before, after); string(actual) != "layer" || isKept != (stored == "layer") {
			t.Errorf("blob %q became %q with isKept = %t, expected the layer, and only an intact blob to be kept", stored, actual, isKept)
		}
	}
}

func unpackArchive(root *os.Root, archiveName, directory string) error {
	obsoleteNames, err := layout.Unpack(root, archiveName, directory, func(name string, write func(io.Writer) error) error {
		return protocol.WriteAtomically(root, ".", name, 0o644, write)
	})
	for _, name := range obsoleteNames {
		err = errors.Join(err, root.Remove(name))
	}
	return err
}
