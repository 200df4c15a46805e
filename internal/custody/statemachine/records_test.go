package statemachine

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const testRecordLimitBytes = 32 << 10

var testScope = recordtable.RecordScope{Kind: "job", Customer: 1, Spacecraft: 1}

func putTestRecord(machine *Machine, now fleet.Time, record recordtable.Record) custody.Failure {
	record.Value = make([]byte, 1024-recordtable.RecordOverheadBytes-len(record.Key))
	put := &custody.PutRecord{Record: record, LimitBytes: testRecordLimitBytes, Events: []custody.Event{{Kind: custody.EventInstalled}}}
	return machine.Apply(0, &custody.Command{Now: now, Stream: fleet.StreamID{Spacecraft: 1}, Operation: put}, 0).Failure
}

func TestRepeatedPutPublishesOneEventAndSurvivesSnapshot(t *testing.T) {
	machine, record := NewMachine(1, false), recordtable.Record{RecordScope: testScope, Key: "a", IsPending: true}
	if first, repeat := putTestRecord(machine, 1, record), putTestRecord(machine, 2, record); first != custody.FailureNone || repeat != custody.FailureConflict {
		t.Fatalf("the failures are %d and %d, expected none and a conflict", first, repeat)
	}
	restored, err := RestoreMachine(1, false, machine.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	pending := restored.GetRecordView().ListPendingRecords()
	if len(pending) != 1 || len(restored.history.Events) != 1 || !reflect.DeepEqual(pending, machine.GetRecordView().ListPendingRecords()) {
		t.Fatalf("the restored records are %+v with %d events, expected one of each", pending, len(restored.history.Events))
	}
	if first, repeat := putTestRecord(restored, 3, pending[0]), putTestRecord(restored, 4, pending[0]); first != custody.FailureNone || repeat != custody.FailureConflict {
		t.Errorf("after the restore, the failures are %d and %d, expected none and a conflict", first, repeat)
	}
}

func TestEvictionSparesPendingRecordsAndOtherCustomers(t *testing.T) {
	machine := NewMachine(1, false)
	putTestRecord(machine, 1, recordtable.Record{RecordScope: recordtable.RecordScope{Kind: "job", Customer: 2, Spacecraft: 1}, Key: "other"})
	refusedCount := 0
	for index := range 300 {
		if putTestRecord(machine, 1, recordtable.Record{RecordScope: testScope, Key: fmt.Sprint("pending", index), IsPending: true}) == custody.FailureFull {
			refusedCount++
		}
		putTestRecord(machine, 1, recordtable.Record{RecordScope: testScope, Key: fmt.Sprint("settled", index)})
	}
	requireCounts := func(expected map[string]int) {
		t.Helper()
		for prefix, expectedCount := range expected {
			if count := len(machine.GetRecordView().ListRecords(recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: "job"}, KeyPrefix: prefix})); count != expectedCount {
				t.Errorf("%d records start with %q, expected %d", count, prefix, expectedCount)
			}
		}
	}
	requireCounts(map[string]int{"other": 1, "pending": 257, "settled": 33, "settled299": 1})
	putTestRecord(machine, fleet.Time(1).Add(custody.Retention), recordtable.Record{RecordScope: testScope, Key: "new"})
	requireCounts(map[string]int{"other": 1, "pending": 300 - refusedCount, "settled": 2, "new": 1})
}

func TestLatestCountIncludesAllRecordsOfTheSameCreationTime(t *testing.T) {
	machine := NewMachine(1, false)
	for index, createdAt := range []fleet.Time{1, 2, 2, 2, 3} {
		putTestRecord(machine, createdAt, recordtable.Record{RecordScope: testScope, Key: fmt.Sprint(index)})
	}
	for latestCount, expected := range map[int]int{1: 1, 2: 4, 4: 4, 9: 5} {
		if actual := len(machine.GetRecordView().ListRecords(recordtable.RecordFilter{RecordScope: testScope, LatestCount: latestCount})); actual != expected {
			t.Errorf("LatestCount %d selected %d records, expected %d", latestCount, actual, expected)
		}
	}
}
