package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
)

func (t *transaction) putRecord(command *custody.PutRecord) {
	switch t.records.StoreRecord(command.Record, command.LimitBytes, custody.Retention, t.now) {
	case recordtable.OutcomeConflict:
		t.result.Failure = custody.FailureConflict
	case recordtable.OutcomeFull:
		t.result.Failure = custody.FailureFull
	default:
		for _, event := range command.Events {
			t.addEvent(event)
		}
	}
}

// GetRecordView takes constant time.
func (m *Machine) GetRecordView() recordtable.RecordView {
	return m.records.GetView()
}

// GetRecord returns a read-only record, or nil.
func (m *Machine) GetRecord(scope recordtable.RecordScope, key string) *recordtable.Record {
	return m.records.GetRecord(scope, key)
}
