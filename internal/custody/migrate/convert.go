package migrate

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
)

// This file turns the state of release 0.3 into the current one. Each function gets the old value, and a current
// one whose fields of the same name are already copied. Its result must depend on nothing but its arguments.
// TestEveryChangedFieldIsAccountedFor lists the fields that only one side has.

// convertStream completes a stream of a snapshot or of a history batch.
func convertStream(old *frozen.Stream, stream *custody.Stream, isOnBoard bool) {
}

// convertSnapshot runs after convertStream. state.Queues has the order of old.Queues.
func convertSnapshot(old *frozen.Snapshot, state *custody.Snapshot, isOnBoard bool) {
}
