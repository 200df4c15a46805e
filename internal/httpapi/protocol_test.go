package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// serveRequest calls the handler directly with a request that modify has changed.
func (c caller) serveRequest(line string, modify func(*http.Request)) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(line, " ")
	request, recorder := httptest.NewRequestWithContext(c.t.Context(), method, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+c.token)
	modify(request)
	c.cluster.Gateways[0].Config.Handler.ServeHTTP(recorder, request)
	return recorder
}

func TestHTTP10ReadHasALengthOrIsRefused(t *testing.T) {
	c := newCaller(t)
	expectResponse := func(path string, expectedStatus int, expectedLength string) {
		t.Helper()
		response := c.serveRequest("GET "+path, func(request *http.Request) { request.ProtoMinor = 0 })
		if length := response.Header().Get("Content-Length"); response.Code != expectedStatus || length != expectedLength {
			t.Fatalf("%s has status %d, length %q and body %q; expected %d and %q", path, response.Code, length, response.Body, expectedStatus, expectedLength)
		}
	}
	stream := c.sendStream(echoRequest, "hello")
	expectResponse(stream+"/reply?wait=false", 200, "0")
	expectResponse(stream+"/reply", 400, "")
	c.cluster.SetContact(true)
	c.waitForStream(stream, "answered", func(stream api.Stream) bool { return stream.IsReplyComplete })
	expectResponse(stream+"/reply?offset=1", 200, "4")
}

func TestRepeatedKeyedRemovalReturnsItsFirstResult(t *testing.T) {
	operator := newCaller(t).withToken(apitest.Operator)
	removeEngineer := func(key string) *httptest.ResponseRecorder {
		return operator.serveRequest("DELETE /v1/fleet/engineers/demo-engineer?retire=true", func(request *http.Request) { request.Header.Set(api.IdempotencyKeyHeader, key) })
	}
	first, repeat := removeEngineer("first"), removeEngineer("first")
	if first.Code != 200 || repeat.Code != 200 || repeat.Body.String() != first.Body.String() {
		t.Errorf("the removal gave %d %s, and its repeat %d %s; expected equal successes", first.Code, first.Body, repeat.Code, repeat.Body)
	}
	if other := removeEngineer("second"); other.Code != 404 {
		t.Errorf("a removal with another key gave %d %s, expected 404", other.Code, other.Body)
	}
}
