package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// interceptPath has handle answer the gateway's requests whose path ends with suffix.
func interceptPath(gateway *apitest.Gateway, suffix string, handle http.HandlerFunc) {
	original := gateway.Config.Handler
	gateway.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, suffix) {
			handle(response, request)
		} else {
			original.ServeHTTP(response, request)
		}
	})
}

func TestSourceErrorThatWrapsEOFIsNotRetried(t *testing.T) {
	c, failure := apitest.Start(t).NewClient(apitest.Engineer), fmt.Errorf("get: %w", io.EOF)
	stream, err := c.Send(t.Context(), echoRequest, io.MultiReader(strings.NewReader("part"), iotest.ErrReader(failure)))
	if !errors.Is(err, failure) || client.HasCode(err, api.CodeOutcomeUnknown) || stream.IsComplete || stream.SavedBytes != 4 {
		t.Errorf("Send = %+v, %v; expected 4 saved bytes without a FIN, and only the source's error", stream, err)
	}
}

func TestWaitingReadLeavesGatewaysAtTheRequestLimit(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	for index, gateway := range cluster.Gateways {
		interceptPath(gateway, "/reply", func(response http.ResponseWriter, _ *http.Request) {
			if index < 2 {
				response.Header().Set("Content-Type", "application/json")
				response.WriteHeader(http.StatusTooManyRequests)
				_, _ = io.WriteString(response, `{"code":"too_many_requests","message":"limit"}`)
			} else {
				_, _ = io.WriteString(response, "reply")
			}
		})
	}
	var reply strings.Builder
	if _, err := cluster.NewClient(apitest.Engineer).ReadReply(t.Context(), "1-2", 0, &reply); err != nil || reply.String() != "reply" {
		t.Errorf("ReadReply gave %q and %v, expected the third gateway's reply", reply.String(), err)
	}
}

func TestRelayOfACutStreamLeavesAToolThatOnlyWrites(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	for _, gateway := range cluster.Gateways {
		interceptPath(gateway, "/reply", func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "reply") })
	}
	c := cluster.NewClient(apitest.Engineer)
	c.RetryTimeout = 2 * time.Second
	stream, err := c.OpenStream(t.Context(), echoRequest)
	if err == nil {
		_, err = c.CancelStream(t.Context(), stream.ID)
	}
	if err != nil {
		t.Fatal(err)
	}
	source, toolOutput := io.Pipe()
	toolInput, destination := io.Pipe()
	defer func() { _, _ = toolOutput.Close(), toolInput.Close() }()
	go func() { _, _ = toolOutput.Write(make([]byte, 16<<20)) }()
	if err := c.Relay(t.Context(), stream.ID, source, destination); !client.HasCode(err, api.CodeStreamCut) {
		t.Errorf("Relay = %v, expected stream_cut", err)
	}
}
