package call

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestUnreadResponsesAreLimitedAndEndAtARevocation(t *testing.T) {
	listing, shared := strings.Repeat("x", responseBudgetBytes*3/8), &Handler{}
	revoked, revoke := context.WithCancel(t.Context())
	defer revoke()
	results := make(chan error, 3)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		account := &fleet.Engineer{Customer: fleet.CustomerID(len(incoming.URL.Path))}
		results <- (&Request{Handler: shared, Context: revoked, Writer: writer, Incoming: incoming, Account: account}).WriteResponse(listing)
	}))
	defer server.Close()
	var bodies []io.Reader
	for _, path := range []string{"/a", "/a", "/bb"} {
		response, err := server.Client().Get(server.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	if err := <-results; !client.HasCode(err, api.CodeTooManyRequests) || len(results) != 0 {
		t.Fatalf("the first result is %v and %d follow, expected only too_many_requests for the customer's second response", err, len(results))
	}
	isRejectedEarly := func(uri string) bool {
		request := &Request{Handler: shared, Incoming: httptest.NewRequest(http.MethodGet, uri, nil), Account: &fleet.Engineer{Customer: 2}}
		return client.HasCode(request.RejectRepeat(), api.CodeTooManyRequests)
	}
	if !isRejectedEarly("/a") || isRejectedEarly("/a?limit=1") {
		t.Error("expected only the repeat of the rejected request to fail before its response is computed")
	}
	revoke()
	if first, second := <-results, <-results; first == nil || second == nil || shared.responses.totalBytes != 0 {
		t.Fatalf("after the revocation, the writes returned %v and %v, and %d bytes are charged", first, second, shared.responses.totalBytes)
	}
	if isRejectedEarly("/a") {
		t.Error("the repeat is rejected although the customer holds no response")
	}
	if byteCount, _ := io.Copy(io.Discard, bodies[0]); byteCount >= int64(len(listing)) {
		t.Errorf("the revoked client read all %d bytes", byteCount)
	}
}
