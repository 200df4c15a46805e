package client_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

func TestRelaySavesACompleteSourceAfterItsDestinationFails(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t)
	cluster.SetContact(true)
	c := newInterceptedClient(t, cluster, "/v1/streams/{id}/data", func(gateway http.Handler, writer http.ResponseWriter, request *http.Request) {
		if sleep.For(request.Context(), 2*time.Second) == nil { // The delay exceeds uploadDrainTimeout.
			gateway.ServeHTTP(writer, request)
		}
	})
	stream, err := c.OpenStream(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: apitest.BannerPort})
	if err != nil {
		t.Fatal(err)
	}
	reply, destination := io.Pipe()
	reply.Close()
	if err := c.Relay(t.Context(), stream.ID, strings.NewReader("disconnect"), destination); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Relay returned %v, expected %v", err, io.ErrClosedPipe)
	}
	if stream, err = c.GetStream(t.Context(), stream.ID); err != nil || !stream.IsComplete || stream.SavedBytes != 10 {
		t.Errorf("the stream is %+v with error %v, expected 10 saved bytes and a FIN", stream, err)
	}
}
