package custody

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
	"github.com/kovarra-orbital/passvpn/internal/wire/wiretest"
)

func TestGoldenEncodings(t *testing.T) {
	operations := map[string]Operation{}
	for kind, operation := range buildFilledOperations() {
		operations[fmt.Sprintf("%d_%s", kind+1, reflect.TypeOf(operation).Elem().Name())] = operation
	}
	wiretest.RequireGoldenEncoding(t, "command", &operations)
	wiretest.RequireGoldenEncoding(t, "snapshot", &Snapshot{})
	wiretest.RequireGoldenEncoding(t, "stream", &Stream{})
	wiretest.RequireGoldenEncoding(t, "constants", &map[string]any{
		"EndFIN": EndFIN, "EndReset": EndReset,
		"StopComplete": StopComplete, "StopCut": StopCut, "StopRefused": StopRefused, "StopReset": StopReset,
		"StopUnreachable": StopUnreachable, "StopStateLost": StopStateLost, "StopForbidden": StopForbidden,
		"PriorityExpedited": fleet.PriorityExpedited, "PriorityNormal": fleet.PriorityNormal, "PriorityBulk": fleet.PriorityBulk,
	})
}

// buildFilledOperations returns an operation of each kind from 1 on, with all fields set.
func buildFilledOperations() (operations []Operation) {
	for _, sample := range OperationKinds[1:] {
		operations = append(operations, reflect.New(reflect.TypeOf(sample).Elem()).Interface())
		wiretest.FillValue(operations[len(operations)-1])
	}
	return operations
}

func TestEveryFieldOfEveryCommandSurvivesItsEncoding(t *testing.T) {
	for _, operation := range buildFilledOperations() {
		_, isForStream := operation.(streamOperation)
		if _, isForQueue := operation.(queueOperation); isForStream == isForQueue {
			t.Errorf("%T must have one of applyToStream and applyToQueue", operation)
		}
		expected, actual := Command{Operation: operation}, Command{}
		wiretest.FillValue(&expected)
		if _, err := wire.Decode(wire.Encode(&expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%T was decoded as %+v with error %v, expected %+v", operation, actual.Operation, err, operation)
		}
	}
}
