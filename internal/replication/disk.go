package replication

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file defines what is stored in the segment log, and reads it at start.

// copyStream is the log stream of all copied bodies, so that they delay no group's commits.
const copyStream = ^uint64(0)

// record is the metadata of a log record. With nothing but Group set, the record only holds a body.
type record struct {
	Group fleet.GroupID
	Vote  *raftlog.Vote  `cbor:",omitempty"`
	Entry *raftlog.Entry `cbor:",omitempty"`
	// Writer, if not 0, accompanies Vote, and is a new storage.Writer.
	Writer uint64 `cbor:",omitempty"`
	// Commit, if not 0, is an index that is committed and in the log.
	Commit uint64 `cbor:",omitempty"`
	// OmittedChecksum is that of the body of Entry, if the record lacks it.
	OmittedChecksum uint32 `cbor:",omitempty"`
	// Repaired, if not 0, is the index of the entry whose damaged or missing body this one replaces.
	Repaired uint64 `cbor:",omitempty"`
	// IsImage says that the body is an image, which replaces everything but the vote and the writer.
	IsImage   bool `cbor:",omitempty"`
	IsDropped bool `cbor:",omitempty"`
}

// locateBody returns the location of the body of r.Entry, given that of the record's.
func (r *record) locateBody(stored wal.Location) wal.Location {
	if length := r.Entry.CountBodyBytes(); length > 0 && stored.Length == 0 {
		return bodystore.BuildMissingLocation(uint32(length), r.OmittedChecksum)
	}
	return stored
}

// encode returns the result of wire.Encode. Nearly all records have only an entry and a commit index, and skip the reflection.
func (r *record) encode() []byte {
	entry := r.Entry
	if entry == nil || entry.Data == nil || entry.Type < 0 || r.Commit == 0 || *r != (record{Group: r.Group, Entry: entry, Commit: r.Commit}) {
		return wire.Encode(new(*r))
	}
	const maxOverheadBytes = 72
	encoded := append(make([]byte, 0, maxOverheadBytes+len(entry.Data)), wire.Version)
	encoded = append(encoded, "\xa3\x65Entry\x83\x82"...) // A map of 3, a key of 5 bytes, and arrays of 3 and 2.
	for _, value := range [...]uint64{entry.Position.Term, entry.Position.Index, uint64(entry.Type)} {
		encoded = wire.AppendCBORNumber(encoded, value)
	}
	encoded = wire.AppendCBORNumber(append(wire.AppendCBORBytes(encoded, entry.Data), "\x65Group"...), uint64(r.Group))
	return wire.AppendCBORNumber(append(encoded, "\x66Commit"...), r.Commit)
}

// image is a replica: its state machine as of Storage.Base, and the entries after it.
type image struct {
	Storage *raftlog.Storage
	Machine []byte
	// MemberNames are those of Storage.Members.
	MemberNames []string `cbor:",omitempty"`
}

// checkpoint is stored as a sequence of values with one group each, so that encoding needs no large buffer.
type checkpoint struct {
	Groups    map[fleet.GroupID]*image
	PeerNames []string
}

// captureImage passes done a function that builds, off the loop, the image of the replica as it is now.
func (g *group) captureImage(done func(buildImage func() *image)) {
	saved := *g.storage
	saved.DetachBodies()
	saved.TrimLog(saved.GetAppliedIndex())
	saved.Log = slices.Clone(saved.Log)
	names := g.host.listNames(saved.Members.ListAll())
	g.runner.captureState(&saved, func(encodeMachine func() []byte) {
		saved.TrimLog(saved.GetAppliedIndex())
		done(func() *image { return &image{Storage: &saved, Machine: encodeMachine(), MemberNames: names} })
	})
}

// buildInitialImage returns the replica of a new group.
func buildInitialImage(voters []uint64) *image {
	initial := raftlog.NewStorage()
	initial.Base, initial.Members.Voters = bootstrapPosition, voters
	initial.SetAppliedIndex(bootstrapPosition.Index)
	return &image{Storage: initial}
}

// completeDecoding completes a decoded image, and reports whether it is whole.
func (i *image) completeDecoding() bool {
	if i == nil || i.Storage == nil || i.Storage.Bodies == nil {
		return false
	}
	i.Storage.SetAppliedIndex(i.Storage.Base.Index)
	return true
}

func decodeImage(encoded []byte) (*image, error) {
	decoded := &image{}
	if _, err := wire.DecodeStored(encoded, decoded); err != nil {
		return nil, err
	}
	if !decoded.completeDecoding() {
		return nil, fmt.Errorf("%w: incomplete image", wire.ErrMalformed)
	}
	return decoded, nil
}

func (h *Host) loadFromDisk() error {
	h.loadOnlyCopyMarker()
	state, err := h.replayLog()
	if errors.Is(err, wal.ErrCorrupt) {
		if h.config.IsOnlyCopy && !h.config.MayRollBack {
			return fmt.Errorf("%w; no other gateway is known to have all its data, so nothing was erased: repair the data directory, or move it away and restore a backup", err)
		}
		h.config.Logger.Error("erasing a corrupt log", "error", err)
		if err = wal.Erase(h.config.FS); err == nil {
			state, err = h.replayLog()
		}
	}
	if err != nil {
		return fmt.Errorf("open the log: %w", err)
	}
	for _, name := range state.PeerNames {
		h.addPeer(name)
	}
	for _, id := range slices.Sorted(maps.Keys(state.Groups)) {
		g := h.addGroup(id, state.Groups[id].Storage)
		if err := g.runner.machine.Restore(state.Groups[id].Machine); err != nil {
			return fmt.Errorf("restore group %d: %w", id, err)
		}
		if err := g.checkStoredCommands(); err != nil {
			return err
		}
		if err := g.previewCommittedCommands(); err != nil {
			return fmt.Errorf("preview group %d: %w", id, err)
		}
		g.checkStoredBodies()
		g.checkWitness()
		h.addImagePeers(state.Groups[id])
	}
	return nil
}

// checkStoredCommands finds an unknown command before the replica votes or writes.
func (g *group) checkStoredCommands() error {
	for _, entry := range g.storage.Log {
		if _, command := entry.SplitData(); len(command) > 0 {
			if err := g.runner.machine.CheckCommand(command); err != nil {
				return fmt.Errorf("entry %d of group %d: %w", entry.Position.Index, g.id, err)
			}
		}
	}
	return nil
}

// addImagePeers lets recovery reach the members that joined after the last checkpoint.
func (h *Host) addImagePeers(stored *image) {
	for _, name := range stored.MemberNames {
		h.addPeer(name)
	}
	for _, entry := range stored.Storage.Log {
		if entry.Type != raftpb.EntryConfChange {
			continue
		}
		if name := entry.DecodeChange().GetContext(); len(name) > 0 {
			h.addPeer(string(name))
		}
	}
}

func (h *Host) replayLog() (*checkpoint, error) {
	log, recovered, err := wal.Open(wal.Config{
		Loop: h.config.Loop, FS: h.config.FS, SegmentBytes: h.config.SegmentBytes, OnFatal: h.config.OnFatal, OnDiskFull: h.reclaimSpace,
		IsOnlyCopy: h.config.IsOnlyCopy, MayRollBack: h.config.MayRollBack, WaitForDisk: h.config.WaitForDisk,
	})
	if err != nil {
		return nil, err
	}
	if recovered.Damage != nil {
		h.config.Logger.Error("rolled the log back to its last valid record", "error", recovered.Damage)
	}
	if recovered.RestoredCount > 0 {
		h.config.Logger.Error("restored damaged records from their mirror; their payloads may be lost", "record_count", recovered.RestoredCount)
	}
	state := &checkpoint{Groups: map[fleet.GroupID]*image{}}
	h.log = log
	for rest := recovered.State; len(rest) > 0; {
		var part checkpoint
		if rest, err = wire.DecodeStored(rest, &part); err != nil {
			return nil, err
		}
		maps.Copy(state.Groups, part.Groups)
		state.PeerNames = append(state.PeerNames, part.PeerNames...)
	}
	maps.DeleteFunc(state.Groups, func(_ fleet.GroupID, saved *image) bool { return !saved.completeDecoding() })
	for index, stored := range recovered.Records {
		if err := h.replayRecord(state, stored); errors.Is(err, wal.ErrCorrupt) && h.config.MayRollBack {
			h.config.Logger.Error("rolling the log back to a record that cannot be replayed", "error", err)
			if rollbackErr := log.RollBack(recovered.Records, index); rollbackErr != nil {
				return nil, errors.Join(err, rollbackErr)
			}
			return h.replayLog()
		} else if err != nil {
			return nil, err
		}
		h.checkpoints.writtenBytes += int64(len(stored.Metadata)) + int64(stored.Body.Length)
	}
	return state, nil
}

func (h *Host) replayRecord(state *checkpoint, stored wal.Record) error {
	var next record
	if _, err := wire.DecodeStored(stored.Metadata, &next); err != nil {
		return err
	}
	if state.Groups[next.Group] == nil && next != (record{Group: next.Group}) {
		state.Groups[next.Group] = &image{Storage: raftlog.NewStorage()}
	}
	if next.Commit > 0 {
		stored := state.Groups[next.Group].Storage
		stored.Commit = max(stored.Commit, next.Commit)
	}
	switch current := state.Groups[next.Group]; {
	case next.IsDropped:
		delete(state.Groups, next.Group)
	case next.Vote != nil:
		current.Storage.Vote, current.Storage.Writer = *next.Vote, cmp.Or(next.Writer, current.Storage.Writer)
	case next.Entry != nil && !current.Storage.AppendEntry(*next.Entry, next.locateBody(stored.Body)):
		return fmt.Errorf("%w: entry %d does not continue group %d", wal.ErrCorrupt, next.Entry.Position.Index, next.Group)
	case next.Repaired != 0:
		if damaged := current.Storage.Bodies.GetLocation(next.Repaired); damaged.Length == stored.Body.Length && damaged.Checksum == stored.Body.Checksum {
			current.Storage.Bodies.SetLocation(next.Repaired, stored.Body)
		}
	case next.IsImage:
		encoded, err := wal.ReadBody(h.config.FS, stored.Body)
		if initial := wire.Encode(buildInitialImage([]uint64{h.id})); errors.Is(err, wal.ErrCorrupt) &&
			(stored.Body.Matches(initial) || h.config.MayRollBack && h.config.Network == nil) { // Such a host writes no other image.
			encoded, err = initial, nil
		}
		if err != nil {
			return err
		}
		if state.Groups[next.Group], err = decodeImage(encoded); err != nil {
			return err
		}
		replaced := state.Groups[next.Group].Storage
		replaced.Vote, replaced.Writer = current.Storage.Vote, current.Storage.Writer
	}
	return nil
}

// writeRecord calls done once the record is durable, unless the replica has been dropped by then.
func (g *group) writeRecord(next record, body []byte, done func(wal.Location)) {
	next.Group = g.id
	stream, metadata := uint64(g.id), next.encode()
	if next == (record{Group: g.id}) {
		stream = copyStream
	}
	g.host.log.Append(stream, metadata, body, func(location wal.Location) {
		if !g.isDropped {
			done(location)
		}
		g.host.countWrittenBytes(len(metadata), len(body))
	})
}
