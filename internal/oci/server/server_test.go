package server_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/oci"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

type fixture struct {
	*apitest.Cluster
	ocitest.Client
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startSerialFixture(t)
}

// startSerialFixture is for long manifests, for which all gateways of one process share a budget.
func startSerialFixture(t *testing.T) *fixture {
	cluster := apitest.Start(t)
	return &fixture{cluster, ocitest.Client{T: t, Client: cluster.Gateways[0].Client(), URL: cluster.Gateways[0].URL, Password: apitest.Engineer}}
}

func (f *fixture) withPassword(password string) ocitest.Client {
	client := f.Client
	client.Password = password
	return client
}

func (f *fixture) requireSuccess(err error) {
	f.T.Helper()
	if err != nil {
		f.T.Fatal(err)
	}
}

// collectAllUnused returns the bytes that the store still uses.
func (f *fixture) collectAllUnused() uint64 {
	time.Sleep(2 * time.Millisecond)
	f.requireSuccess(f.Blobs.CollectGarbage(f.T.Context(), 1, 0))
	usedBytes, _, err := f.Blobs.GetUsage(f.T.Context(), 1)
	f.requireSuccess(err)
	return usedBytes
}

func (f *fixture) startUpload(repository string) (location string) {
	return f.RequireStatus(f.SendRequest("POST", "/v2/"+repository+"/blobs/uploads/", nil), http.StatusAccepted, "").Header.Get("Location")
}

func newImage(seed uint64) ocitest.Node {
	return ocitest.NewImage("amd64", ocitest.NewLayer(ocitest.GenerateText(seed, 1000)))
}

func TestConformanceSuitePasses(t *testing.T) {
	program, err := exec.LookPath("conformance")
	if err != nil {
		skiptest.SkipOutsideCI(t, "run make tools: %v", err)
	}
	f := startSerialFixture(t)
	plain := httptest.NewServer(f.Gateways[0].Config.Handler) // The fixture's certificate lacks the gateway's address.
	defer plain.Close()
	suite := exec.CommandContext(t.Context(), program)
	suite.Dir = t.TempDir()
	suite.Env = append(os.Environ(), "OCI_VERSION=1.1", "OCI_REGISTRY="+plain.Listener.Addr().String(), "OCI_TLS=disabled", "OCI_USERNAME=test", "OCI_PASSWORD="+f.Password,
		"OCI_API_BLOBS_UPLOAD_CANCEL=true", "OCI_API_BLOBS_DIGEST_HEADER=true", "OCI_API_MANIFESTS_DIGEST_HEADER=true",
		"OCI_API_BLOBS_DELETE=false", "OCI_DATA_SHA512=false") // The specification makes both optional.
	output, err := suite.CombinedOutput()
	// The suite exits 0 after an error in its configuration, and skips what a registry does not support.
	for _, name := range []string{"Blob push", "Blob chunked", "Blob mount", "Blob get range", "Manifest put with subject", "Manifest get by tag", "Tag listing", "Tag delete", "Referrers"} {
		if !regexp.MustCompile(`(?m)^ *` + name + `\.*: +Pass$`).Match(output) {
			t.Errorf("%q has not passed", name)
		}
	}
	if err != nil || t.Failed() {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestEmptyListIsAnArray(t *testing.T) {
	f, image := startFixture(t), newImage(1)
	requireEmptyArray := func(path, key string) {
		t.Helper()
		var fields map[string]json.RawMessage
		f.requireSuccess(json.Unmarshal(f.SendRequest("GET", "/v2/"+path, nil).Content, &fields))
		if string(fields[key]) != "[]" {
			t.Errorf("%s has the %s %s, expected []", path, key, fields[key])
		}
	}
	requireEmptyArray("_catalog", "repositories")
	f.PushNode("detector", "", image)
	requireEmptyArray("detector/tags/list", "tags")
	requireEmptyArray("detector/referrers/"+image.Digest.String(), "manifests")
	f.PushNode("detector", "7", image)
	requireEmptyArray("detector/tags/list?n=0", "tags")
}

func TestTagKeepsItsIndexImagesAndReferrersUntilItIsDeleted(t *testing.T) {
	f, shared := startFixture(t), ocitest.NewLayer([]byte("shared"))
	index := ocitest.NewIndex(ocitest.NewImage("amd64", shared, ocitest.NewLayer([]byte("amd64"))), ocitest.NewImage("arm64", shared))
	signature, replaced, other := ocitest.NewReferrer(index, []byte("signature")), newImage(1), ocitest.NewImage("riscv64", shared)
	f.PushNode("detector", "7", replaced)
	f.PushNode("detector", "", signature)
	f.PushNode("detector", "7", index)
	f.PushNode("other", "1", other)
	f.collectAllUnused()
	f.RequireNode("detector", "7", index)
	f.RequireNode("detector", "", signature)
	f.RequireStatus(f.SendRequest("GET", ocitest.GetPath("detector", replaced), nil), http.StatusNotFound, "MANIFEST_UNKNOWN")
	var referrers ocispec.Index
	f.requireSuccess(json.Unmarshal(f.SendRequest("GET", "/v2/detector/referrers/"+index.Digest.String(), nil).Content, &referrers))
	if len(referrers.Manifests) != 1 || referrers.Manifests[0].Digest != signature.Digest {
		t.Errorf("the referrers are %+v, expected %s", referrers.Manifests, signature.Digest)
	}

	f.RequireStatus(f.SendRequest("DELETE", "/v2/detector/manifests/7", nil), http.StatusAccepted, "")
	f.collectAllUnused()
	f.RequireStatus(f.SendRequest("GET", ocitest.GetPath("detector", signature), nil), http.StatusNotFound, "MANIFEST_UNKNOWN")
	f.RequireNode("other", "1", other)
	f.RequireStatus(f.SendRequest("DELETE", ocitest.GetPath("other", other), nil), http.StatusAccepted, "") // skopeo and crane delete by digest.
	if usedBytes := f.collectAllUnused(); usedBytes != 0 {
		t.Errorf("the store uses %d bytes without a tag", usedBytes)
	}
}

func TestReferrerMayPrecedeItsSubjectThroughACollection(t *testing.T) {
	f, image := startFixture(t), newImage(1)
	signature := ocitest.NewReferrer(image, []byte("signature"))
	f.PushNode("detector", "", signature)
	f.requireSuccess(f.Blobs.CollectGarbage(t.Context(), 1, time.Hour))
	f.PushNode("detector", "7", image)
	f.collectAllUnused()
	f.RequireNode("detector", "", signature)
}

// requireHidden checks that client can neither read nor use the image in the repository "secret".
func requireHidden(client ocitest.Client, image ocitest.Node) {
	layer := image.Children[1]
	client.RequireStatus(client.SendRequest("POST", "/v2/own/blobs/uploads/?from=secret&mount="+layer.Digest.String(), nil), http.StatusAccepted, "")
	location := client.SendRequest("POST", "/v2/own/blobs/uploads/", nil).Header.Get("Location")
	client.RequireStatus(client.SendRequest("PUT", location+"?digest="+layer.Digest.String(), nil), http.StatusBadRequest, "DIGEST_INVALID")
	client.RequireStatus(client.SendRequest("PUT", "/v2/own/manifests/1", bytes.NewReader(image.Content), "Content-Type", image.MediaType), http.StatusBadRequest, "MANIFEST_BLOB_UNKNOWN")
	client.RequireStatus(client.SendRequest("GET", ocitest.GetPath("own", layer), nil), http.StatusNotFound, "BLOB_UNKNOWN")
	client.RequireStatus(client.SendRequest("GET", ocitest.GetPath("own", image), nil), http.StatusNotFound, "MANIFEST_UNKNOWN")
	if catalog := client.RequireStatus(client.SendRequest("GET", "/v2/_catalog", nil), http.StatusOK, "").Content; bytes.Contains(catalog, []byte("secret")) {
		client.T.Errorf("the catalog is %s", catalog)
	}
}

func TestNothingCrossesCustomers(t *testing.T) {
	f, image := startFixture(t), newImage(1)
	f.PushNode("secret", "1", image)
	other := f.withPassword(apitest.OtherCustomer)
	requireHidden(other, image)
	other.RequireStatus(other.SendRequest("GET", "/v2/secret/manifests/1", nil), http.StatusNotFound, "MANIFEST_UNKNOWN")
	other.RequireStatus(other.SendRequest("GET", "/v2/secret/tags/list", nil), http.StatusNotFound, "NAME_UNKNOWN")
	other.RequireStatus(other.SendRequest("GET", f.startUpload("secret"), nil), http.StatusNotFound, "BLOB_UPLOAD_UNKNOWN")
	other.PushNode("secret", "1", newImage(2))
	f.withPassword(apitest.Colleague).RequireNode("secret", "1", image)
	f.RequireStatus(f.withPassword(apitest.Operator).SendRequest("GET", "/v2/", nil), http.StatusForbidden, "DENIED")
	f.RequireStatus(f.withPassword("unknown").SendRequest("GET", "/v2/secret/manifests/1", nil), http.StatusUnauthorized, "UNAUTHORIZED")
}

func TestGrantsLimitRepositories(t *testing.T) {
	f, image, public := startFixture(t), newImage(1), newImage(2)
	f.PushNode("secret", "1", image)
	f.PushNode("public", "1", public)
	row, err := grant.Normalize(fleet.Grant{Customer: 1, Engineer: 3, Targets: []string{"*"}, ReadPaths: []string{"registry://public"}, WritePaths: []string{"registry://own"}})
	f.requireSuccess(err)
	_, err = f.Control.ChangeRegistry(t.Context(), "", control.RegistryChange{Add: fleet.Records{Grants: []fleet.Grant{row}}})
	f.requireSuccess(err)
	restricted := f.withPassword(apitest.Colleague)
	requireHidden(restricted, image)
	restricted.RequireNode("public", "1", public)
	restricted.PushNode("own", "1", newImage(3))
	for _, request := range []string{
		"GET /v2/secret/manifests/1", "GET " + ocitest.GetPath("secret", image.Children[1]), "GET /v2/secret/tags/list", "GET /v2/secret/referrers/" + image.Digest.String(),
		"POST /v2/public/blobs/uploads/", "PATCH " + f.startUpload("public"), "DELETE /v2/public/manifests/1", "DELETE " + ocitest.GetPath("public", public),
		"PUT /v2/public/manifests/2", "POST /v2/public/blobs/uploads/?from=public&mount=" + public.Children[1].Digest.String(),
	} {
		method, path, _ := strings.Cut(request, " ")
		f.RequireStatus(restricted.SendRequest(method, path, bytes.NewReader(public.Content), "Content-Type", public.MediaType), http.StatusForbidden, "DENIED")
	}
}

func TestUploadContinuesOnAnotherGateway(t *testing.T) {
	f, layer := startFixture(t), ocitest.NewBlob("", ocitest.GenerateText(1, 1<<20))
	location := f.startUpload("detector")
	f.RequireStatus(f.SendRequest("PATCH", location, bytes.NewReader(layer.Content[:300_000])), http.StatusAccepted, "")
	f.Gateways[0].Kill()
	f.Client.Client, f.URL = f.Gateways[1].Client(), f.Gateways[1].URL
	if saved := f.SendRequest("GET", location, nil).Header.Get("Range"); saved != "0-299999" {
		t.Fatalf("the upload has the range %q", saved)
	}
	f.RequireStatus(f.SendRequest("PATCH", location, bytes.NewReader(layer.Content[:10]), "Content-Range", "0-9"), http.StatusRequestedRangeNotSatisfiable, "BLOB_UPLOAD_INVALID")
	f.RequireStatus(f.SendRequest("PUT", location+"?digest="+layer.Digest.String(), bytes.NewReader(layer.Content[300_000:])), http.StatusCreated, "")
	f.RequireNode("detector", "", layer)
}

func TestInvalidManifestsGetTheSpecifiedErrors(t *testing.T) {
	f, image := startSerialFixture(t), newImage(1)
	f.PushNode("detector", "7", image)
	oversized := append(bytes.Repeat([]byte(" "), manifest.MaxBytes), image.Content...)
	for _, invalid := range []struct {
		reference, mediaType string
		body                 io.Reader
		status               int
		code                 string
	}{
		{"7", image.MediaType, bytes.NewReader(oversized), http.StatusRequestEntityTooLarge, "MANIFEST_INVALID"},
		{"7", image.MediaType, io.MultiReader(bytes.NewReader(oversized)), http.StatusRequestEntityTooLarge, "MANIFEST_INVALID"},
		{"7", image.MediaType, strings.NewReader("{"), http.StatusBadRequest, "MANIFEST_INVALID"},
		{"7", "text/html", bytes.NewReader(image.Content), http.StatusBadRequest, "MANIFEST_INVALID"},
		{"7", image.MediaType, strings.NewReader(strings.Replace(string(image.Content), `"size":`, `"size":1`, 1)), http.StatusBadRequest, "MANIFEST_INVALID"},
		{"7", image.MediaType, bytes.NewReader(newImage(2).Content), http.StatusBadRequest, "MANIFEST_BLOB_UNKNOWN"},
		{newImage(2).Digest.String(), image.MediaType, bytes.NewReader(image.Content), http.StatusBadRequest, "DIGEST_INVALID"},
	} {
		f.RequireStatus(f.SendRequest("PUT", "/v2/detector/manifests/"+invalid.reference, invalid.body, "Content-Type", invalid.mediaType), invalid.status, invalid.code)
	}
	f.RequireStatus(f.SendRequest("POST", "/v2/"+strings.Repeat("a", 256)+"/blobs/uploads/", nil), http.StatusBadRequest, "NAME_INVALID")
	f.RequireNode("detector", "7", image)
}

func TestStalledLongManifestDoesNotRefuseAShortOne(t *testing.T) {
	f := startSerialFixture(t)
	body, bodyWriter := io.Pipe()
	request := httptest.NewRequest(http.MethodPut, "/v2/detector/manifests/1", body)
	request.SetBasicAuth("test", f.Password)
	var group sync.WaitGroup
	defer group.Wait()
	defer bodyWriter.Close()
	group.Go(func() { f.Gateways[0].Config.Handler.ServeHTTP(httptest.NewRecorder(), request) })
	_, err := bodyWriter.Write(make([]byte, 1<<20))
	f.requireSuccess(err)
	f.PushNode("detector", "2", newImage(1))
}

func TestFullQuotaDeniesAnUploadUntilATagIsDeleted(t *testing.T) {
	f := startFixture(t)
	_, err := f.NewClient(apitest.Operator).SetQuota(t.Context(), "demo", api.Quota{BlobBytes: 3 << 20})
	f.requireSuccess(err)
	first, second := ocitest.NewBlob("", ocitest.GenerateText(1, 2<<20)), ocitest.NewBlob("", ocitest.GenerateText(2, 2<<20))
	f.PushNode("detector", "1", ocitest.NewImage("amd64", first))
	usedBytes := f.collectAllUnused()
	for _, body := range []io.Reader{bytes.NewReader(second.Content), io.MultiReader(bytes.NewReader(second.Content))} {
		f.RequireStatus(f.SendRequest("PUT", fmt.Sprint(f.startUpload("detector"), "?digest=", second.Digest), body), http.StatusForbidden, "DENIED")
		if actual, _, _ := f.Blobs.GetUsage(t.Context(), 1); actual != usedBytes {
			t.Errorf("the store uses %d bytes after the refusal, expected %d", actual, usedBytes)
		}
	}
	f.RequireStatus(f.SendRequest("DELETE", "/v2/detector/manifests/1", nil), http.StatusAccepted, "")
	f.collectAllUnused()
	f.PushNode("detector", "2", ocitest.NewImage("amd64", second))
}

func TestInterruptedUploadFreesItsQuota(t *testing.T) {
	f, layer := startFixture(t), ocitest.NewBlob("", ocitest.GenerateText(1, 2<<20))
	waitForUsage := func(isExpected func(uint64) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
			if usedBytes, _, err := f.Blobs.GetUsage(t.Context(), 1); err == nil && isExpected(usedBytes) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the store uses %d bytes, with error %v", usedBytes, err)
			}
		}
	}
	for _, method := range []string{"PUT", "PATCH"} {
		body, writer := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), method, fmt.Sprint(f.URL, f.startUpload("detector"), "?digest=", layer.Digest), body)
		f.requireSuccess(err)
		request.ContentLength = layer.Size
		request.SetBasicAuth("test", f.Password)
		go func() {
			if response, err := f.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		_, err = writer.Write(layer.Content[:100_000])
		f.requireSuccess(err)
		waitForUsage(func(usedBytes uint64) bool { return usedBytes >= uint64(layer.Size) })
		_ = writer.CloseWithError(io.ErrClosedPipe)
		waitForUsage(func(usedBytes uint64) bool { return usedBytes == 0 })
	}
}

func TestImageHasOnlyTheForeignLayersOfItsRepository(t *testing.T) {
	f, layer := startFixture(t), ocitest.NewLayer(ocitest.GenerateText(1, 1000))
	layer.URLs = []string{"https://example.com/layer"}
	image := ocitest.NewImage("amd64", layer)
	f.PushNode("complete", "7", image)
	image.Children = image.Children[:1]
	f.PushNode("other", "7", image)
	for repository, omittedBytes := range map[string]int64{"complete": 0, "other": layer.Size} {
		_, actual, err := oci.ResolveImage(t.Context(), f.Blobs, 1, manifest.Reference{Repository: repository, Tag: "7"})
		if expected := image.Size + image.Children[0].Size + layer.Size - omittedBytes; actual != expected {
			t.Errorf("the image of %s has %d bytes, with error %v, expected %d", repository, actual, err, expected)
		}
	}
}
