package client_test

import (
	"errors"
	"io"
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

func TestJobIsCreatedWithoutFileSizes(t *testing.T) {
	var hasFileSizes []bool
	c := newInterceptedClient(t, apitest.Start(t), "/v1/jobs", func(_ http.Handler, writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		hasFileSizes = append(hasFileSizes, strings.Contains(string(body), "file_sizes"))
		if writer.Header().Set("Content-Type", "application/json"); hasFileSizes[len(hasFileSizes)-1] {
			writer.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(writer, `{"code": "invalid_request", "message": "invalid JSON body: json: unknown field \"file_sizes\""}`)
			return
		}
		_, _ = io.WriteString(writer, `{"job_id": "job-1"}`)
	})
	if job, err := c.CreateJob(t.Context(), api.CreateJobRequest{ID: "job-1", FileSizes: map[string]int64{"a": 1}}); err != nil || job.ID != "job-1" || !hasFileSizes[0] {
		t.Errorf("CreateJob = %+v, %v after requests with file_sizes %v; expected a second request without it", job, err, hasFileSizes)
	}
}
