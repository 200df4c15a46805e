package webhook

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func TestRetryDelayCountsFromTheStartOfTheAttempt(t *testing.T) {
	receivedAt := make(chan time.Time, 1)
	endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		receivedAt <- time.Now()
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer endpoint.Close()
	state, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	s := eventSender{Endpoint: Endpoint{URL: endpoint.URL}, state: state, logger: slog.New(slog.DiscardHandler)}
	s.backlog = backlog{directory: ".", sequenceNumbers: []uint64{0}, retryDelay: maxRetryDelay}
	if err := state.WriteFile(s.backlog.getFileName(0), []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	} else if err := s.retryBacklog(t.Context()); err != nil {
		t.Fatal(err)
	}
	if interval := s.backlog.retryAt.Sub(<-receivedAt); interval > maxRetryDelay {
		t.Errorf("the next attempt is %s after this one, expected at most %s", interval, maxRetryDelay)
	}
}
