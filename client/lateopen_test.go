package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func writeError(writer http.ResponseWriter, status int, failure api.Error) {
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(failure)
}

func TestOpenWhoseClientWasRefusedNeverReachesThePayload(t *testing.T) {
	cluster, lateResponses := apitest.Start(t), make(chan []byte, 1)
	refused := newInterceptedClient(t, cluster, "/v1/streams", func(gateway http.Handler, writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		gateway.ServeHTTP(recorder, request)
		lateResponses <- recorder.Body.Bytes()
		writeError(writer, http.StatusInsufficientStorage, api.Error{Code: api.CodeRefused})
	})
	if _, err := refused.Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort}, strings.NewReader("command")); !client.HasCode(err, api.CodeRefused) {
		t.Fatalf("Send returned %v, expected %s", err, api.CodeRefused)
	}
	var late api.Stream
	if err := json.Unmarshal(<-lateResponses, &late); err != nil {
		t.Fatal(err)
	}
	c := cluster.NewClient(apitest.Engineer)
	cluster.SetContact(true)
	if stream, err := c.WaitForOutcome(t.Context(), sendContent(t, c, []byte("later"))); err != nil || stream.State != api.StateDelivered {
		t.Fatalf("the later stream is %s with error %v, expected %s", stream.State, err, api.StateDelivered)
	}
	requireState(t, c, late.ID, api.StateQueued)
}

func TestUploadWithoutBytesConnectsAStreamThatAwaitsIt(t *testing.T) {
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Engineer)
	cluster.SetContact(true)
	stream, err := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.BannerPort, AwaitsUpload: true})
	if err != nil {
		t.Fatal(err)
	}
	source, input := io.Pipe()
	reply, destination := io.Pipe()
	var relay sync.WaitGroup
	t.Cleanup(relay.Wait)
	defer input.Close()
	relay.Go(func() { destination.CloseWithError(c.Relay(t.Context(), stream.ID, source, destination)) })
	banner := make([]byte, len(apitest.Banner))
	if _, err := io.ReadFull(reply, banner); err != nil || string(banner) != apitest.Banner {
		t.Errorf("read %q with error %v, expected %q", banner, err, apitest.Banner)
	}
}

func TestUnusedStreamIsNotListedButCanBeCancelledByFilter(t *testing.T) {
	c, filter := apitest.Start(t).NewClient(apitest.Engineer), client.StreamFilter{Label: "x", IsPending: true}
	stream, err := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort, Label: "x"})
	if err != nil {
		t.Fatal(err)
	}
	if list, err := c.ListStreams(t.Context(), filter); err != nil || len(list.Streams) != 0 {
		t.Errorf("the list is %+v with error %v, expected no stream", list, err)
	}
	if list, err := c.CancelStreams(t.Context(), filter); err != nil || len(list.Streams) != 1 {
		t.Errorf("the cancelled streams are %+v with error %v, expected stream %s", list, err, stream.ID)
	}
	if _, err := c.Upload(t.Context(), stream.ID, 0, strings.NewReader("command")); !client.HasCode(err, api.CodeStreamCut) {
		t.Errorf("Upload returned %v, expected %s", err, api.CodeStreamCut)
	}
}

func TestStreamThatFailedBeforeItsFirstUseIsListedWithOneEvent(t *testing.T) {
	c := apitest.Start(t).NewClient(apitest.Engineer)
	dependency := sendContent(t, c, []byte("firmware"))
	openDependent := func(after string) string {
		stream, err := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort, Label: "x", After: after})
		if err != nil {
			t.Fatal(err)
		}
		return stream.ID
	}
	failedAfterOpen := openDependent(dependency)
	if _, err := c.CancelStream(t.Context(), dependency); err != nil {
		t.Fatal(err)
	}
	unused := openDependent(dependency)
	used := []string{failedAfterOpen, openDependent(unused)}
	for _, id := range slices.Repeat(used, 2) {
		if _, err := c.Upload(t.Context(), id, 0, strings.NewReader("command")); !client.HasCode(err, api.CodeStreamCut) {
			t.Fatalf("Upload returned %v, expected %s", err, api.CodeStreamCut)
		}
	}
	page, eventsErr := c.ListEvents(t.Context(), client.EventFilter{})
	list, listErr := c.ListStreams(t.Context(), client.StreamFilter{Label: "x"})
	var reported []string
	for _, event := range page.Events {
		if event.Kind == string(api.StateFailed) {
			reported = append(reported, event.StreamID)
		}
	}
	if err := errors.Join(eventsErr, listErr); err != nil || !slices.Equal(reported, used) || len(list.Streams) != len(used) {
		t.Errorf("streams %v have a failed event and %d are listed, with error %v, expected %v", reported, len(list.Streams), err, used)
	}
}

func TestStreamIsConnectedOnlyByItsFirstUse(t *testing.T) {
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Engineer)
	cluster.SetContact(true)
	banner, bannerErr := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.BannerPort})
	agent, agentErr := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: protocol.Port})
	_, readErr := c.ReadSavedReply(t.Context(), agent.ID, 0, io.Discard)
	_, laterErr := c.WaitForOutcome(t.Context(), sendContent(t, c, []byte("later")))
	if err := errors.Join(bannerErr, agentErr, readErr, laterErr); err != nil {
		t.Fatal(err)
	}
	requireState(t, c, banner.ID, api.StateQueued)
	requireState(t, c, agent.ID, api.StateQueued)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reply := &hookedBuffer{onWrite: cancel}
	if _, err := c.ReadReply(ctx, banner.ID, 0, reply); len(reply.data) == 0 {
		t.Errorf("ReadReply returned %v, expected the banner", err)
	}
}

func TestStreamThatAwaitsItsUploadEndsOnlyByItsLifetime(t *testing.T) {
	c := apitest.Start(t).NewClient(apitest.Engineer)
	stream, err := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort, LifetimeSeconds: 5, AwaitsUpload: true})
	if err != nil {
		t.Fatal(err)
	}
	if stream, err = c.WaitForOutcome(t.Context(), stream.ID); err != nil || stream.State != api.StateExpired {
		t.Errorf("the stream is %s (%s) with error %v, expected %s", stream.State, stream.Reason, err, api.StateExpired)
	}
}
