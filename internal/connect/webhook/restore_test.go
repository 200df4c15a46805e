package webhook

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRestoreIsPostedToEveryEndpoint(t *testing.T) {
	cluster, bodies := apitest.Start(t), make(chan string, 1)
	records := cluster.Registry.Load().Records
	records.Recovery.RestoredAt = cluster.Now()
	cluster.SetRecords(records)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
		cancel()
	}))
	defer server.Close()
	config := Config{StateDirectory: t.TempDir(), Endpoints: []Endpoint{{"demo", server.URL, make([]byte, minSecretBytes)}}}
	if err := Run(ctx, cluster.NewClient(apitest.Operator), config, slog.New(slog.DiscardHandler)); err != nil || len(bodies) == 0 || !strings.Contains(<-bodies, `"restored"`) {
		t.Errorf("Run returned %v, and the endpoint got no restored event", err)
	}
}
