package edge

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestRefusedConnectionHasNoCancelledEvent(t *testing.T) {
	f, _ := startLossyFixture(t, func(service testService) testService {
		return abandonedOpens{service, service.(*hostService).host.(shard.Service)}
	})
	if _, err := f.engineer.DialTCP(f.ctx, payloadService); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dialling gave %v, expected a refusal", err)
	}
	f.expectOutcome(custody.StateCancelled, 0)
	events, _, err := f.Ground.ListEvents(f.ctx, shard.EventFilter{})
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		if event.Kind == custody.EventKind(custody.StateCancelled) {
			t.Errorf("the refused stream %s has a cancelled event", event.Stream)
		}
	}
}
