package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// The gateway is a stub whose reply pauses after each byte, until the handler has run.
func TestReplyThatPausesAfterEachWindowContinuesWithoutAnIdleSecond(t *testing.T) {
	const windowCount = 40
	var savedBytes atomic.Uint64
	freed, mux := make(chan struct{}, windowCount), http.NewServeMux()
	cluster := apitest.Start(t)
	mux.Handle("/", cluster.Gateways[0].Config.Handler)
	mux.HandleFunc("GET /v1/streams/1-2", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Stream{IsReplyPaused: true, ReplySavedBytes: savedBytes.Load()})
	})
	mux.HandleFunc("GET /v1/streams/1-2/reply", func(writer http.ResponseWriter, request *http.Request) {
		for savedBytes.Load() < windowCount {
			savedBytes.Add(1)
			_, _ = writer.Write([]byte{0})
			_ = http.NewResponseController(writer).Flush()
			select {
			case <-freed:
			case <-request.Context().Done():
				return
			}
		}
	})
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	profile := cluster.NewProfile(apitest.Engineer)
	profile.Gateways = []api.ProfileGateway{{Name: profile.Gateways[0].Name, APIURL: server.URL}}
	c, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), windowCount*time.Second)
	defer cancel()
	if offset, err := c.ReadReplyWithPauseHandler(ctx, "1-2", 0, io.Discard, func(uint64) error {
		freed <- struct{}{}
		return nil
	}); err != nil || offset != windowCount {
		t.Errorf("the read gave %v at offset %d, expected %d bytes", err, offset, windowCount)
	}
}
