package custody

import "github.com/kovarra-orbital/passvpn/internal/custody/recordtable"

// PutRecord writes Record and publishes Events, if the stored record has Record.Version (0 for none).
// Otherwise it gives FailureConflict. A new pending record in a scope that has too many gives FailureFull.
type PutRecord struct {
	Record recordtable.Record
	// LimitBytes is the size from which the scope's oldest records are evicted.
	LimitBytes int
	Events     []Event `cbor:",omitempty"`
}

func (t *transaction) putRecord(command *PutRecord) {
	switch t.records.StoreRecord(command.Record, command.LimitBytes, Retention, t.now) {
	case recordtable.OutcomeConflict:
		t.result.Failure = FailureConflict
	case recordtable.OutcomeFull:
		t.result.Failure = FailureFull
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
