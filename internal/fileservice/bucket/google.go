package bucket

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// googleTransport translates a create-only upload for Google Cloud Storage, which ignores If-None-Match in a PUT.
// It refuses its own precondition beside any x-amz header, so the request also needs Google's variant of the V4 signature.
// See https://cloud.google.com/storage/docs/request-preconditions and https://cloud.google.com/storage/docs/authentication/signatures.
type googleTransport struct {
	http.RoundTripper
	accessKeyID, secret string
}

func (t googleTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || request.Header.Get("If-None-Match") != "*" {
		return t.RoundTripper.RoundTrip(request)
	}
	translated := request.Clone(request.Context())
	translated.Header = http.Header{"X-Goog-If-Generation-Match": {"0"}}
	for name, values := range request.Header {
		if name != "If-None-Match" {
			translated.Header[strings.Replace(name, "X-Amz-", "X-Goog-", 1)] = values
		}
	}
	translated.Header.Set("Authorization", t.buildAuthorization(translated))
	return t.RoundTripper.RoundTrip(translated)
}

// buildAuthorization signs the host and the x-goog headers of a request without a query.
func (t googleTransport) buildAuthorization(request *http.Request) string {
	const algorithm = "GOOG4-HMAC-SHA256"
	headers := map[string]string{"host": request.URL.Host}
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Goog-") {
			headers[strings.ToLower(name)] = request.Header.Get(name)
		}
	}
	names, canonical := slices.Sorted(maps.Keys(headers)), []string{request.Method, s3utils.EncodePath(request.URL.Path), ""}
	for _, name := range names {
		canonical = append(canonical, name+":"+headers[name])
	}
	canonical = append(canonical, "", strings.Join(names, ";"), headers["x-goog-content-sha256"])
	date, _, _ := strings.Cut(headers["x-goog-date"], "T")
	scope := []string{date, "auto", "storage", "goog4_request"}
	text := fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, headers["x-goog-date"], strings.Join(scope, "/"), sha256.Sum256([]byte(strings.Join(canonical, "\n"))))
	signature := []byte("GOOG4" + t.secret)
	for _, part := range append(slices.Clone(scope), text) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(part))
		signature = mac.Sum(nil)
	}
	return fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%x", algorithm, t.accessKeyID, strings.Join(scope, "/"), strings.Join(names, ";"), signature)
}
