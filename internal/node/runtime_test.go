package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestRunReturnsDespiteAHungDataLoop(t *testing.T) {
	runtime := &Runtime{Loop: loop.NewReal(), Transport: &transport.TLS{}, Logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runtime.AddLoops(1)[0].Post(func() {
		cancel()
		<-t.Context().Done()
	})
	if !WaitForTask(StartTask(func() { runtime.Run(ctx) }), time.Minute) {
		t.Error("Run waits for a callback that does not return")
	}
}
