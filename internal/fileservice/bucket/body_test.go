package bucket

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

// earlyResponder answers before it reads the request's body, which it keeps.
type earlyResponder struct {
	statusCode int
	body       io.Reader
}

func (r *earlyResponder) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.body = request.Body; r.statusCode == 0 {
		return nil, io.ErrClosedPipe
	}
	return &http.Response{StatusCode: r.statusCode, Body: http.NoBody}, nil
}

func TestNoReadOfABodyOutlastsItsRequest(t *testing.T) {
	for statusCode, isErrorExpected := range map[int]bool{0: true, http.StatusOK: true, http.StatusForbidden: false} {
		content, responder := strings.NewReader("scene"), &earlyResponder{statusCode: statusCode}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://127.0.0.1/imagery/scene", content)
		response, err := revokingTransport{responder}.RoundTrip(request)
		if err == nil {
			_ = response.Body.Close()
		}
		if _, readErr := io.ReadAll(responder.body); (err != nil) != isErrorExpected || !errors.Is(readErr, errBodyRevoked) || content.Len() != len("scene") {
			t.Errorf("status %d gave the error %v, and a later read gave %v and left %d bytes", statusCode, err, readErr, content.Len())
		}
	}
}
