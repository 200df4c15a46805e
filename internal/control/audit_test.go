package control

import "testing"

func TestAuditLogKeepsOtherCustomersEntries(t *testing.T) {
	state := newSeededState(t)
	applyCommand(t, state, Command{Registry: &RegistryChange{Author: "operator", Add: newAccount("engineer-2", 2)}})
	for range 2 * maxAuditEntryCount {
		state.addAuditEntry(AuditEntry{Customer: 2})
	}
	restored, err := RestoreState(state.Snapshot()())
	if err != nil {
		t.Fatal(err)
	}
	if entries := restored.ListAuditEntries(1, 100); len(entries) != 3 || len(restored.auditLog) > maxAuditEntryCount {
		t.Errorf("customer 1 has %v among %d entries, expected 3 among at most %d", entries, len(restored.auditLog), maxAuditEntryCount)
	}
}
