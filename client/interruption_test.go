package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// newInterceptedClient returns a client whose requests to path go through intercept.
func newInterceptedClient(t *testing.T, cluster *apitest.Cluster, path string, intercept func(http.Handler, http.ResponseWriter, *http.Request)) *client.Client {
	gateway, mux := cluster.Gateways[0].Config.Handler, http.NewServeMux()
	mux.Handle("/", gateway)
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) { intercept(gateway, writer, request) })
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(func() { _ = server.Config.Close() })
	profile := cluster.NewProfile(apitest.Engineer)
	profile.Gateways = []api.ProfileGateway{{Name: profile.Gateways[0].Name, APIURL: server.URL}}
	c, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func requireState(t *testing.T, c *client.Client, id string, expected api.State) {
	t.Helper()
	if stream, err := c.GetStream(t.Context(), id); err != nil || stream.State != expected {
		t.Fatalf("stream %q is %s with error %v, expected %s", id, stream.State, err, expected)
	}
}

func TestDelayedCancellationReachesNoLaterStream(t *testing.T) {
	delayedAttempts := make(chan func(), 8)
	c := newInterceptedClient(t, apitest.Start(t), "/v1/stream-cancellations", func(gateway http.Handler, writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		delayed := request.Clone(t.Context())
		request.Body, delayed.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
		delayedAttempts <- func() { gateway.ServeHTTP(httptest.NewRecorder(), delayed) }
		gateway.ServeHTTP(writer, request)
	})
	wrong := sendContent(t, c, []byte("wrong"))
	if _, err := c.CancelStreams(t.Context(), client.StreamFilter{IsPending: true}); err != nil {
		t.Fatal(err)
	}
	corrected := sendContent(t, c, []byte("corrected"))
	for len(delayedAttempts) > 0 {
		(<-delayedAttempts)()
	}
	requireState(t, c, wrong, api.StateCancelled)
	requireState(t, c, corrected, api.StateQueued)
}

func TestInterruptedOpenLeavesNoStream(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	c := newInterceptedClient(t, apitest.Start(t), "/v1/streams", func(gateway http.Handler, writer http.ResponseWriter, request *http.Request) {
		gateway.ServeHTTP(writer, request) // The response is buffered until the handler returns.
		interrupt()
		time.Sleep(50 * time.Millisecond)
	})
	stream, err := c.OpenStream(ctx, echoRequest)
	if err == nil {
		t.Error("the interrupted open succeeded")
	}
	requireState(t, c, stream.ID, api.StateCancelled)
}

// startIdleSend returns once Send has saved 7 bytes of an input that stays open.
func startIdleSend(t *testing.T, c *client.Client) (input io.Closer, waitForResult func() (api.Stream, error)) {
	reader, writer := io.Pipe()
	saved, finished := make(chan uint64, 8), make(chan struct{})
	var stream api.Stream
	var err error
	go func() {
		defer close(finished)
		stream, err = c.Send(t.Context(), echoRequest, reader, client.WithProgress(func(savedBytes uint64) { saved <- savedBytes }))
	}()
	_, _ = writer.Write([]byte("command"))
	<-saved
	return writer, func() (api.Stream, error) {
		<-finished
		return stream, err
	}
}

func TestIdleUploadSurvivesRestartsThatAreFurtherApartThanTheRetryTimeout(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Engineer)
	c.RetryTimeout = time.Second
	input, waitForResult := startIdleSend(t, c)
	for range 2 {
		index, err := c.SelectGateway(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		cluster.Gateways[index].Kill()
		time.Sleep(2 * c.RetryTimeout)
	}
	input.Close()
	if stream, err := waitForResult(); err != nil || !stream.IsComplete {
		t.Errorf("Send = %+v, %v; expected a complete stream", stream, err)
	}
}

func TestOutageReportsTheSavedBytesOfAnIdleUpload(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Engineer)
	c.RetryTimeout = time.Second
	_, waitForResult := startIdleSend(t, c)
	for _, gateway := range cluster.Gateways {
		gateway.Kill()
	}
	if stream, err := waitForResult(); stream.SavedBytes != 7 || !client.HasCode(err, api.CodeOutcomeUnknown) {
		t.Errorf("Send = %d saved bytes, %v; expected 7 and outcome_unknown", stream.SavedBytes, err)
	}
}
