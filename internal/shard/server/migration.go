package server

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
)

// migration is a replica's position relative to the migration barrier, which is the first entry in this release's format.
// Before it, the replica's machine is empty, and the replica serves nothing. See journal/frozen-migration.md.
type migration struct {
	// isInitial says that no entry has been applied, so one of any release may follow.
	isInitial bool
	// oldMachine has the state while all applied entries are from earlier releases.
	oldMachine *migrate.Machine
}

var errOldEntry = errors.New("an entry of release 0.3 or earlier follows one of a later release")

// migrateEntry applies an entry of an earlier release to oldMachine. Before any other entry, it converts oldMachine.
func (r *replica) migrateEntry(entry replication.Entry) (err error) {
	isOld := migrate.IsOldFormat(entry.Command)
	if isOld && r.isInitial {
		r.oldMachine = migrate.NewMachine(r.id, r.host.isOnBoard())
	}
	var freedReferences []uint64
	switch r.isInitial = false; {
	case isOld && r.oldMachine == nil:
		return errOldEntry
	case isOld:
		var bodyCount int
		bodyCount, freedReferences, err = r.oldMachine.ApplyEntry(entry.Index, entry.Command, entry.BodyBytes)
		r.log.RetainBodies(entry.Index, bodyCount)
	case r.oldMachine != nil:
		machine, droppedReferences, err := r.oldMachine.Convert()
		if err != nil {
			return err
		}
		r.installMachine(machine, migration{})
		freedReferences = droppedReferences
	}
	for _, reference := range freedReferences {
		r.log.FreeBody(reference)
	}
	return err
}

// finishMigration reports whether the machine has the shard's state. If not, it commits the barrier, and runs startServing again.
func (r *replica) finishMigration() bool {
	if r.oldMachine == nil {
		return true
	}
	r.group.Propose(commandlog.EncodeEmptyEntry(), nil, func(_ any, err error) {
		if err == nil {
			r.startTimer.Reset(0)
		}
	})
	return false
}
