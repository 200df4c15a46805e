package layout

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
)

func listNodes(node ocitest.Node) []ocitest.Node {
	nodes := []ocitest.Node{node}
	for _, child := range node.Children {
		nodes = append(nodes, listNodes(child)...)
	}
	return nodes
}

// nodeSource has each layer whose Content is not nil.
type nodeSource []ocitest.Node

func (s nodeSource) findContent(descriptor ocispec.Descriptor) []byte {
	return s[slices.IndexFunc(s, func(node ocitest.Node) bool { return node.Digest == descriptor.Digest })].Content
}

func (s nodeSource) ReadManifest(descriptor ocispec.Descriptor) (*manifest.Manifest, error) {
	return manifest.Parse(s.findContent(descriptor), descriptor.MediaType)
}

func (s nodeSource) HasForeignLayer(_, layer ocispec.Descriptor) (bool, error) {
	return s.findContent(layer) != nil, nil
}

func selectNodes(root ocitest.Node, platform string) (Selection, error) {
	return SelectBlobs(root.Descriptor, platform, nodeSource(listNodes(root)))
}

func packNode(t testing.TB, name string, root ocitest.Node, platform string) []byte {
	directory := t.TempDir()
	selection, err := selectNodes(root, platform)
	for _, node := range listNodes(root) {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, node.Digest.Encoded()), node.Content, 0o600))
	}
	var archive bytes.Buffer
	reference, referenceErr := manifest.ParseReference(name)
	if err := errors.Join(err, referenceErr, Image{Name: reference, Selection: selection}.Pack(&archive, directory)); err != nil {
		t.Fatal(err)
	}
	return archive.Bytes()
}

func openRoot(t *testing.T) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = root.Close() })
	return root
}

func unpackBytes(root *os.Root, archive []byte, directory string) error {
	return errors.Join(root.WriteFile("archive", archive, 0o600), unpackArchive(root, "archive", directory))
}

func TestEachPlatformGetsItsBestImage(t *testing.T) {
	images := map[string]ocitest.Node{}
	for _, name := range []string{"arm/v6", "arm/v7", "arm64/v8", "amd64", "unknown"} {
		architecture, variant, _ := strings.Cut(name, "/")
		images[name] = ocitest.NewImage(architecture, ocitest.NewLayer([]byte(name)))
		images[name].Platform.Variant = variant
	}
	index := ocitest.NewIndex(ocitest.NewIndex(images["unknown"], images["arm/v6"], images["arm/v7"], images["arm64/v8"], images["amd64"]))
	for platform, expected := range map[string]string{"": "amd64", "linux/arm64": "arm64/v8", "linux/arm/v7": "arm/v7", "linux/arm/v6": "arm/v6", "linux/amd64/v3": "amd64"} {
		if selection, err := selectNodes(index, platform); err != nil || len(selection.Blobs) != 5 || selection.Blobs[2].Digest != images[expected].Digest {
			t.Errorf("%q got %+v with error %v, expected %s", platform, selection, err, expected)
		}
	}
	if _, err := selectNodes(index, "linux/riscv64"); !errors.Is(err, ErrUnsupported) {
		t.Errorf("a missing platform gave %v", err)
	}
	if selection, err := selectNodes(images["amd64"], "linux/arm64"); err != nil || selection.Platform != "" {
		t.Errorf("a single image is only for %q, with error %v", selection.Platform, err)
	}
	if _, err := selectNodes(ocitest.NewIndex(ocitest.NewIndex(ocitest.NewIndex(index))), ""); !errors.Is(err, ErrUnsupported) {
		t.Errorf("five nested indexes gave %v", err)
	}
}

func TestOnlyReproducibleLayersWithinTheLimitAreExpanded(t *testing.T) {
	text := ocitest.GenerateText(1, 100_000)
	expandable := ocitest.NewLayer(text)
	verbatim := []ocitest.Node{
		ocitest.NewLayer(make([]byte, 8<<20)), ocitest.NewBlob("text/plain", []byte("no layer")), ocitest.NewBlob("", nil),
		ocitest.NewBlob(expandable.MediaType, slices.Concat(expandable.Content, expandable.Content)), ocitest.NewBlob(expandable.MediaType, expandable.Content[:5000]),
	}
	image, root := ocitest.NewImage("amd64", append(verbatim, expandable, expandable)...), openRoot(t)
	archive := packNode(t, "detector:7", image, "")
	if bytes.Count(archive, text) != 1 || len(archive) > 1<<20 {
		t.Errorf("the archive has %d bytes, and the text %d times", len(archive), bytes.Count(archive, text))
	}
	if err := unpackBytes(root, archive, "layout"); err != nil {
		t.Fatal(err)
	}
	for _, node := range listNodes(image) {
		if actual, err := root.ReadFile("layout/" + GetBlobName(node.Descriptor)); err != nil || !bytes.Equal(actual, node.Content) {
			t.Errorf("%s was not restored: %v", node.Digest, err)
		}
	}
}

func TestLayerThatIsNotReproducedLeavesThePreviousImage(t *testing.T) {
	root, text := openRoot(t), ocitest.GenerateText(1, 100_000)
	previous := ocitest.NewImage("amd64")
	if err := unpackBytes(root, packNode(t, "detector:6", previous, ""), "layout"); err != nil {
		t.Fatal(err)
	}
	archive := bytes.Replace(packNode(t, "detector:7", ocitest.NewImage("amd64", ocitest.NewLayer(text)), ""), text[5000:5100], text[:100], 1)
	if err := unpackBytes(root, archive, "layout"); !errors.Is(err, ErrNotReproduced) {
		t.Errorf("the error is %v", err)
	}
	if installed, _ := FindInstalled(root, "layout"); installed.root.Digest != previous.Digest {
		t.Errorf("the layout has %+v", installed)
	}
}

func TestLayoutsAreServedReadOnly(t *testing.T) {
	root, layer := openRoot(t), ocitest.NewLayer(ocitest.GenerateText(1, 10_000))
	own, other, older := ocitest.NewImage("arm64", layer), ocitest.NewImage("amd64"), ocitest.NewImage("386")
	index := ocitest.NewIndex(other, own)
	signature := ocitest.NewReferrer(index, []byte("signature"))
	var layouts []Installed
	for number, archive := range [][]byte{packNode(t, "a/detector:7", index, "linux/arm64"), packNode(t, "a/detector:7", older, ""), packNode(t, "a/detector@"+signature.Digest.String(), signature, "")} {
		directory := string(rune('a' + number))
		err := unpackBytes(root, archive, directory)
		installed, isFound := FindInstalled(root, directory)
		if layouts = append(layouts, installed); err != nil || !isFound {
			t.Fatalf("layout %d was not found: %v", number, err)
		}
	}
	server := httptest.NewServer(NewHandler(root, func() []Installed { return layouts }))
	defer server.Close()
	client := ocitest.Client{T: t, Client: server.Client(), URL: server.URL}
	index.Children = []ocitest.Node{own}
	client.RequireNode("a/detector", "7", index)
	client.RequireNode("a/detector", "", older)
	for path, expected := range map[string]string{"_catalog": `["a/detector"]`, "a/detector/tags/list": `["7"]`, "a/detector/referrers/" + index.Digest.String(): signature.Digest.String()} {
		if actual := client.SendRequest("GET", "/v2/"+path, nil).Content; !strings.Contains(string(actual), expected) {
			t.Errorf("%s has %s, expected %s", path, actual, expected)
		}
	}
	if actual := client.SendRequest("GET", ocitest.GetPath("a/detector", layer), nil, "Range", "bytes=5-9").Content; !bytes.Equal(actual, layer.Content[5:10]) {
		t.Errorf("the range has %q", actual)
	}
	client.RequireStatus(client.SendRequest("GET", ocitest.GetPath("a/detector", other), nil), http.StatusNotFound, "MANIFEST_UNKNOWN")
	client.RequireStatus(client.SendRequest("GET", ocitest.GetPath("other", layer), nil), http.StatusNotFound, "BLOB_UNKNOWN")
	client.RequireStatus(client.SendRequest("DELETE", "/v2/a/detector/manifests/7", nil), http.StatusMethodNotAllowed, "UNSUPPORTED")
}

func FuzzUnpack(f *testing.F) {
	f.Add(packNode(f, "detector:7", ocitest.NewImage("amd64", ocitest.NewLayer(ocitest.GenerateText(1, 2000))), ""))
	f.Fuzz(func(t *testing.T, archive []byte) {
		root := openRoot(t)
		if unpackBytes(root, archive, "layout") != nil {
			return
		}
		sizes, err := ListEntries(root, "archive")
		for name := range sizes {
			if _, statErr := root.Stat("layout/" + name); statErr != nil || err != nil || !IsLayoutName(name) {
				t.Fatalf("entry %q: %v", name, errors.Join(err, statErr))
			}
		}
	})
}

func unpackArchive(root *os.Root, archiveName, directory string) error {
	_, err := Unpack(root, archiveName, directory, func(name string, write func(io.Writer) error) error {
		return protocol.WriteAtomically(root, ".", name, 0o644, write)
	})
	return err
}

func TestSelectionHasAllThatAClientOfItsPlatformPulls(t *testing.T) {
	stored, absent := ocitest.NewLayer([]byte("stored")), ocitest.NewLayer([]byte("absent"))
	stored.URLs, absent.URLs, absent.Content = []string{"https://example.com/1"}, []string{"https://example.com/2"}, nil
	gzipImage, zstdImage, otherImage := ocitest.NewImage("amd64", stored, absent), ocitest.NewImage("amd64", ocitest.NewLayer([]byte("zstd"))), ocitest.NewImage("arm64")
	newAttestation := func(subject ocitest.Node) ocitest.Node {
		attestation := ocitest.NewImage("unknown", ocitest.NewBlob("application/vnd.in-toto+json", []byte(subject.Digest)))
		attestation.Annotations = map[string]string{"vnd.docker.reference.digest": subject.Digest.String()}
		return attestation
	}
	attestation, otherAttestation := newAttestation(gzipImage), newAttestation(otherImage)
	selection, err := selectNodes(ocitest.NewIndex(gzipImage, otherImage, zstdImage, attestation, otherAttestation), "linux/amd64")
	for index, node := range []ocitest.Node{gzipImage, stored, zstdImage, attestation, absent, otherImage, otherAttestation} {
		if isSelected := slices.ContainsFunc(selection.Blobs, func(blob ocispec.Descriptor) bool { return blob.Digest == node.Digest }); err != nil || isSelected != (index < 4) {
			t.Errorf("node %d has isSelected %t, with error %v", index, isSelected, err)
		}
	}
}

func TestAlteredCopyDoesNotHideAnIntactBlob(t *testing.T) {
	root, layer := openRoot(t), ocitest.NewLayer(ocitest.GenerateText(1, 1000))
	image := ocitest.NewImage("amd64", layer)
	var layouts []Installed
	for _, directory := range []string{"copy", "original"} {
		if err := unpackBytes(root, packNode(t, "detector:7", image, ""), directory); err != nil {
			t.Fatal(err)
		}
		installed, _ := FindInstalled(root, directory)
		layouts = append(layouts, installed)
	}
	server := httptest.NewServer(NewHandler(root, func() []Installed { return layouts }))
	defer server.Close()
	client := ocitest.Client{T: t, Client: server.Client(), URL: server.URL}
	client.RequireNode("detector", "7", image)
	if err := errors.Join(root.WriteFile("altered", make([]byte, layer.Size), 0o600), root.Rename("altered", "copy/"+GetBlobName(layer.Descriptor))); err != nil {
		t.Fatal(err)
	}
	client.RequireNode("detector", "7", image)
}
