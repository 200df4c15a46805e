package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func rejectDryRun(gateway http.Handler, writer http.ResponseWriter, request *http.Request) {
	if !request.URL.Query().Has("dry_run") {
		gateway.ServeHTTP(writer, request)
		return
	}
	request.URL.RawQuery = "dry_run=true&dry_run=true" // The gateway has one message for an unknown and a repeated parameter.
	gateway.ServeHTTP(writer, request)
}

func TestFilteredCancellationWorksWithoutDryRun(t *testing.T) {
	c := newInterceptedClient(t, apitest.Start(t), "/v1/stream-cancellations", rejectDryRun)
	id := sendContent(t, c, []byte("command"))
	if list, err := c.CancelStreams(t.Context(), client.StreamFilter{Port: apitest.EchoPort}); err != nil || len(list.Streams) != 1 {
		t.Fatalf("CancelStreams = %+v, %v; expected one stream", list, err)
	}
	requireState(t, c, id, api.StateCancelled)
}

func TestFilteredRetryIsCheckedWithoutDryRun(t *testing.T) {
	cluster := apitest.Start(t)
	c := newInterceptedClient(t, cluster, "/v1/stream-retries", rejectDryRun)
	const closedPort = 9
	stream, err := c.Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: closedPort}, strings.NewReader("command"))
	cluster.SetContact(true)
	if _, waitErr := c.WaitForOutcome(t.Context(), stream.ID); err != nil || waitErr != nil {
		t.Fatal(err, waitErr)
	}
	filter, errInDoubt := client.StreamFilter{Port: closedPort}, errors.New("in doubt")
	if _, err := c.RetryCheckedStreams(t.Context(), filter, func(api.Stream) error { return errInDoubt }); !errors.Is(err, errInDoubt) {
		t.Fatalf("RetryCheckedStreams = %v, expected %v", err, errInDoubt)
	}
	if list, err := c.RetryStreams(t.Context(), filter); err != nil || len(list.Streams) != 1 {
		t.Fatalf("RetryStreams = %+v, %v; expected one stream", list, err)
	}
}
