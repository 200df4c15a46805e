package custody_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
	"github.com/kovarra-orbital/passvpn/internal/wire/wiretest"
)

func TestGoldenEncodings(t *testing.T) {
	operations := map[string]custody.Operation{}
	for kind, operation := range buildFilledOperations() {
		operations[fmt.Sprintf("%d_%s", kind+1, reflect.TypeOf(operation).Elem().Name())] = operation
	}
	wiretest.RequireGoldenEncoding(t, "command", &operations)
	wiretest.RequireGoldenEncoding(t, "snapshot", &statemachine.Snapshot{})
	wiretest.RequireGoldenEncoding(t, "stream", &custody.Stream{})
	wiretest.RequireGoldenEncoding(t, "constants", &map[string]any{
		"EndFIN": custody.EndFIN, "EndReset": custody.EndReset,
		"StopComplete": custody.StopComplete, "StopCut": custody.StopCut, "StopRefused": custody.StopRefused, "StopReset": custody.StopReset,
		"StopUnreachable": custody.StopUnreachable, "StopStateLost": custody.StopStateLost, "StopForbidden": custody.StopForbidden,
		"PriorityExpedited": fleet.PriorityExpedited, "PriorityNormal": fleet.PriorityNormal, "PriorityBulk": fleet.PriorityBulk,
	})
}

// buildFilledOperations returns an operation of each kind from 1 on, with all fields set.
func buildFilledOperations() (operations []custody.Operation) {
	for _, sample := range custody.OperationKinds[1:] {
		operations = append(operations, reflect.New(reflect.TypeOf(sample).Elem()).Interface())
		wiretest.FillValue(operations[len(operations)-1])
	}
	return operations
}

func TestEveryFieldOfEveryCommandSurvivesItsEncoding(t *testing.T) {
	for _, operation := range buildFilledOperations() {
		expected, actual := custody.Command{Operation: operation}, custody.Command{}
		wiretest.FillValue(&expected)
		if _, err := wire.Decode(wire.Encode(&expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%T was decoded as %+v with error %v, expected %+v", operation, actual.Operation, err, operation)
		}
	}
}
