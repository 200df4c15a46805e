// Package ocitest builds container images for tests, and calls a registry.
package ocitest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// Node is a blob, or a manifest with what it lists.
type Node struct {
	ocispec.Descriptor
	Content  []byte
	Children []Node
}

// NewBlob describes content.
func NewBlob(mediaType string, content []byte) Node {
	return Node{Descriptor: ocispec.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(content), Size: int64(len(content))}, Content: content}
}

// GenerateText returns words that compress about as well as a program does.
func GenerateText(seed uint64, byteCount int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	var text []byte
	for words := rand.NewZipf(random, 1.1, 2, 1<<16); len(text) < byteCount; {
		text = fmt.Appendf(text, "%x ", (words.Uint64()+seed<<20)*0x9e3779b97f4a7c15>>32)
	}
	return text[:byteCount]
}

// BuildTar returns an archive with one file. Like the other builders, it writes to memory, which cannot fail.
func BuildTar(content []byte) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	_ = writer.WriteHeader(&tar.Header{Name: "program", Mode: 0o755, Size: int64(len(content))})
	_, _ = writer.Write(content)
	_ = writer.Close()
	return archive.Bytes()
}

// NewLayer returns a layer with one file, compressed as docker does.
func NewLayer(content []byte) Node {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(BuildTar(content))
	_ = writer.Close()
	return NewBlob(ocispec.MediaTypeImageLayerGzip, compressed.Bytes())
}

// NewManifest encodes fields, which list children.
func NewManifest(fields manifest.Manifest, children ...Node) Node {
	fields.SchemaVersion = 2
	encoded, _ := json.Marshal(fields)
	node := NewBlob(fields.MediaType, encoded)
	node.Children = children
	return node
}

func listDescriptors(nodes []Node) []ocispec.Descriptor {
	descriptors := []ocispec.Descriptor{}
	for _, node := range nodes {
		descriptors = append(descriptors, node.Descriptor)
	}
	return descriptors
}

// NewImage returns an image for Linux on architecture.
func NewImage(architecture string, layers ...Node) Node {
	platform := ocispec.Platform{OS: "linux", Architecture: architecture}
	encoded, _ := json.Marshal(ocispec.Image{Platform: platform})
	config := NewBlob(ocispec.MediaTypeImageConfig, encoded)
	image := NewManifest(manifest.Manifest{MediaType: ocispec.MediaTypeImageManifest, Config: config.Descriptor, Layers: listDescriptors(layers)}, append([]Node{config}, layers...)...)
	image.Platform = &platform
	return image
}

// NewIndex lists images.
func NewIndex(images ...Node) Node {
	return NewManifest(manifest.Manifest{MediaType: ocispec.MediaTypeImageIndex, Manifests: listDescriptors(images)}, images...)
}

// NewReferrer returns an artifact that is attached to subject.
func NewReferrer(subject Node, content []byte) Node {
	config := NewBlob("application/vnd.example.signature", content)
	return NewManifest(manifest.Manifest{MediaType: ocispec.MediaTypeImageManifest, Config: config.Descriptor, Subject: &subject.Descriptor}, config)
}

// Client calls one registry with one password.
type Client struct {
	T testing.TB
	*http.Client
	URL, Password string
}

// Response has the whole body.
type Response struct {
	*http.Response
	Content []byte
}

// SendRequest takes pairs of a header's name and value.
func (c Client) SendRequest(method, path string, body io.Reader, headers ...string) Response {
	c.T.Helper()
	request, err := http.NewRequestWithContext(c.T.Context(), method, c.URL+path, body)
	if err != nil {
		c.T.Fatal(err)
	}
	request.SetBasicAuth("test", c.Password)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := c.Do(request)
	if err != nil {
		c.T.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		c.T.Fatal(err)
	}
	return Response{response, content}
}

// RequireStatus also checks the code of an error, unless code is empty.
func (c Client) RequireStatus(response Response, status int, code string) Response {
	c.T.Helper()
	if response.StatusCode != status || code != "" && !strings.Contains(string(response.Content), `"code":"`+code+`"`) {
		c.T.Fatalf("%s %s gave %s %.500s, expected %d %s", response.Request.Method, response.Request.URL.Path, response.Status, response.Content, status, code)
	}
	return response
}

// GetPath returns the path of a node in a repository.
func GetPath(repository string, node Node) string {
	if manifest.IsManifest(node.MediaType) {
		return fmt.Sprintf("/v2/%s/manifests/%s", repository, node.Digest)
	}
	return fmt.Sprintf("/v2/%s/blobs/%s", repository, node.Digest)
}

// PushNode uploads node and all that it lists. tag may be empty.
func (c Client) PushNode(repository, tag string, node Node) {
	c.T.Helper()
	for _, child := range node.Children {
		c.PushNode(repository, "", child)
	}
	method, path := http.MethodPut, GetPath(repository, node)
	if tag != "" {
		path = fmt.Sprintf("/v2/%s/manifests/%s", repository, tag)
	} else if !manifest.IsManifest(node.MediaType) {
		method, path = http.MethodPost, fmt.Sprintf("/v2/%s/blobs/uploads/?digest=%s", repository, node.Digest)
	}
	c.RequireStatus(c.SendRequest(method, path, bytes.NewReader(node.Content), "Content-Type", node.MediaType), http.StatusCreated, "")
}

// RequireNode downloads node and all that it lists. Unless tag is empty, that must name node.
func (c Client) RequireNode(repository, tag string, node Node) {
	c.T.Helper()
	path := GetPath(repository, node)
	if tag != "" {
		path = fmt.Sprintf("/v2/%s/manifests/%s", repository, tag)
	}
	if response := c.RequireStatus(c.SendRequest(http.MethodGet, path, nil), http.StatusOK, ""); !bytes.Equal(response.Content, node.Content) {
		c.T.Fatalf("%s has the digest %s, expected %s", path, digest.FromBytes(response.Content), node.Digest)
	}
	for _, child := range node.Children {
		c.RequireNode(repository, "", child)
	}
}
