package replication

import (
	"errors"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
)

// A corrupt log cannot say whether its peers have its commits, and a placement names a gateway before that has
// any data. So an empty file marks a log from the time when it may be a group's only copy until every group has another.

const (
	onlyCopyMarkerName = "only-copy"
	markerRetryTicks   = 200
)

type onlyCopyState struct {
	isMarked, isWriting bool
	retryAtTick         int
}

// loadOnlyCopyMarker blocks, and precedes the replay.
func (h *Host) loadOnlyCopyMarker() error {
	names, err := h.config.FS.ListFiles()
	h.onlyCopy.isMarked = slices.Contains(names, onlyCopyMarkerName)
	h.config.IsOnlyCopy = h.config.IsOnlyCopy || h.onlyCopy.isMarked
	return err
}

// isOnlyReplica reports whether this replica commits alone, or is about to.
func (g *group) isOnlyReplica() bool {
	own := []uint64{g.host.id}
	return slices.Equal(g.storage.Members.Voters, own) || slices.Equal(g.listPlacedIDs(), own)
}

// hasOtherCopy reports whether another voter is known to have every commit. A promotion alone does not show that.
func (g *group) hasOtherCopy() bool {
	if g.storage.getLast().Index == 0 {
		return true
	} else if g.node == nil || g.isOnlyReplica() {
		return false
	}
	status := g.node.BasicStatus()
	if status.Lead != g.host.id {
		return status.Lead != raft.None
	}
	return slices.ContainsFunc(g.storage.Members.Voters, func(id uint64) bool { return id != g.host.id && g.getProgress(id).Match >= status.GetCommit() })
}

func (h *Host) tickOnlyCopyMarker() {
	state := &h.onlyCopy
	needsMarker := slices.ContainsFunc(h.listGroups(), func(g *group) bool { return g.isOnlyReplica() || state.isMarked && !g.hasOtherCopy() })
	if needsMarker == state.isMarked || state.isWriting || h.tickCount < state.retryAtTick {
		return
	}
	state.isWriting = true
	var err error
	h.config.Loop.RunInBackground(func() { err = h.saveOnlyCopyMarker(needsMarker) }, func() {
		// After an error the file may be absent, so it is written again if it is needed.
		if state.isWriting, state.isMarked = false, needsMarker && err == nil; err != nil {
			h.config.Logger.Warn("cannot update the marker of a log without another copy", "file", onlyCopyMarkerName, "error", err)
			state.retryAtTick = h.tickCount + markerRetryTicks
		}
	})
}

// saveOnlyCopyMarker blocks.
func (h *Host) saveOnlyCopyMarker(isMarked bool) error {
	if isMarked {
		writer, err := h.config.FS.OpenWriter(onlyCopyMarkerName, 0)
		if err != nil {
			return err
		}
		return errors.Join(writer.Close(), h.config.FS.SyncDirectory())
	}
	if err := h.config.FS.Remove(onlyCopyMarkerName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return h.config.FS.SyncDirectory()
}
