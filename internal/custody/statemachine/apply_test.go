package statemachine

import (
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestEveryOperationHasOneRule(t *testing.T) {
	for _, kind := range custody.OperationKinds[1:] {
		machine, operation := NewMachine(1, false), reflect.New(reflect.TypeOf(kind).Elem()).Interface()
		id := machine.Apply(1, &custody.Command{Now: 1, Stream: fleet.StreamID{Spacecraft: 1}, Operation: &custody.Open{}}, 0).Stream.ID
		transaction := machine.beginTransaction(&custody.Result{}, 2, &custody.Command{Now: 1, Stream: id}, 0)
		if transaction.applyStreamOperation(transaction.loadStream(id.Number), operation) == transaction.applyQueueOperation(operation) {
			t.Errorf("%T must have a case in one of applyStreamOperation and applyQueueOperation", operation)
		}
	}
}
