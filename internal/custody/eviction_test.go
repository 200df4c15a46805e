package custody

import (
	"testing"
	"time"

	"passvpn/internal/fleet"
)

func TestTCPConnectionsDoNotEvictAnIdempotencyKey(t *testing.T) {
	machine := NewMachine(1, false)
	finishStream := func(index int, key string) {
		now, open := fleet.Time(index), &Open{Spec: Spec{Customer: 1, Lifetime: time.Hour}, Engineer: 1, Key: key}
		id := machine.Apply(0, &Command{Now: now, Stream: fleet.StreamID{Spacecraft: 1}, Open: open}, 0).Stream.ID
		machine.Apply(0, &Command{Now: now, Stream: id, Cancel: true}, 0)
	}
	finishStream(1, "api:command-42")
	for index := range MaxHistoryCount {
		finishStream(2+index, formatHistoryKey(index))
	}
	queue := machine.GetQueue(1)
	if command, oldest := queue.GetStreamByKey(1, "api:command-42"), queue.GetStreamByKey(1, formatHistoryKey(0)); command == nil || oldest != nil {
		t.Fatalf("the command's stream is %+v and the oldest connection's is %+v, expected only the first", command, oldest)
	}
}
