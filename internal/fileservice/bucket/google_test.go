package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The expected value is from curl 7.88.1, with --aws-sigv4 goog:goog:auto:storage.
func TestGoogleSignatureMatchesCurl(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "http://storage.googleapis.com/imagery/a%20b.raw", nil)
	request.Header = http.Header{
		"X-Goog-Date": {"20270110T011035Z"}, "X-Goog-Content-Sha256": {"UNSIGNED-PAYLOAD"}, "X-Goog-If-Generation-Match": {"0"}, "X-Goog-Meta-Sha256": {"00"},
	}
	const expected = "GOOG4-HMAC-SHA256 Credential=key/20270110/auto/storage/goog4_request, SignedHeaders=host;x-goog-content-sha256;x-goog-date;x-goog-if-generation-match;x-goog-meta-sha256, Signature=259fef4c0946191a6fe5e04773e4ffcf872be7caccfddca6d78dfba238a7ee7e"
	if actual := (googleTransport{accessKeyID: "key", secret: "secret"}).buildAuthorization(request); actual != expected {
		t.Errorf("the authorization is %q, expected %q", actual, expected)
	}
}

// Like Google Cloud Storage, the mock ignores If-None-Match, and refuses x-goog-if-generation-match beside an x-amz header.
func TestUploadReplacesNoObjectOfGoogleCloudStorage(t *testing.T) {
	var digests sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.Header.Get("X-Goog-If-Generation-Match") != "0" {
			return
		}
		for name := range request.Header {
			if strings.HasPrefix(name, "X-Amz-") || !strings.HasPrefix(request.Header.Get("Authorization"), "GOOG4-HMAC-SHA256 ") {
				writer.WriteHeader(http.StatusBadRequest)
				return
			}
		}
		if _, isPresent := digests.LoadOrStore(request.Host+request.URL.Path, request.Header.Get("X-Goog-Meta-Sha256")); isPresent {
			writer.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	defer server.Close()
	store, err := New(fleet.Bucket{URL: "s3://imagery", Endpoint: "http://storage.googleapis.com", AccessKeyID: "key", SecretAccessKey: "secret"}, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	// Every connection goes to the mock.
	store.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}
	for name, fileBytes := range map[string]int64{"empty": 0, "large": 2*minPartBytes + 1} {
		header := protocol.Receipt{File: protocol.File{Bytes: fileBytes, Digest: protocol.Digest{1}}}
		for _, expectedErr := range []error{nil, fs.ErrExist} {
			if err := store.CreateFile(t.Context(), name, header, bytes.NewReader(make([]byte, fileBytes))); !errors.Is(err, expectedErr) {
				t.Errorf("an upload of %d bytes gave %v, expected %v", fileBytes, err, expectedErr)
			}
		}
		if digest, _ := digests.Load("imagery.storage.googleapis.com/" + name); digest != header.Digest.String() {
			t.Errorf("%s has the digest %v, expected %s", name, digest, header.Digest)
		}
	}
}
