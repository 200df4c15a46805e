package replication

import (
	"errors"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// A corrupt log cannot say whether its peers have its commits, and a placement names a gateway before that has
// any data. So a file marks a log from the time when it may be a group's only copy until every group has another.

const (
	onlyCopyMarkerName = "only-copy"
	markerRetryTicks   = 200
)

// MarkerFile is a file that is replaced whole. It marks the log unless it is missing or empty.
type MarkerFile interface {
	Load() ([]byte, error)
	Save(data []byte) error
}

type onlyCopyState struct {
	isMarked, isWriting bool
	retryAtTick         int
}

// loadOnlyCopyMarker blocks, and precedes the replay. An unreadable file counts as a mark.
func (h *Host) loadOnlyCopyMarker() {
	if h.config.OnlyCopyMarker == nil {
		h.config.OnlyCopyMarker = vfs.AtomicFile{FS: h.config.FS, Name: onlyCopyMarkerName}
	}
	content, err := h.config.OnlyCopyMarker.Load()
	h.onlyCopy.isMarked = len(content) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	h.config.IsOnlyCopy = h.config.IsOnlyCopy || h.onlyCopy.isMarked
}

// isOnlyReplica reports whether this replica commits alone, or is about to. An old disk can name one voter too, but does not lead.
func (g *group) isOnlyReplica() bool {
	own := []uint64{g.host.id}
	return g.leadingTerm != 0 && slices.Equal(g.storage.Members.Voters, own) || slices.Equal(g.listPlacedIDs(), own)
}

// hasOtherCopy reports whether another voter is known to have every commit. A promotion alone does not show that.
func (g *group) hasOtherCopy() bool {
	if g.storage.GetLast().Index == 0 {
		return true
	} else if g.node == nil || g.isOnlyReplica() {
		return false
	}
	status := g.node.BasicStatus()
	if status.Lead != g.host.id {
		return status.Lead != raft.None && g.host.peers[status.Lead] != nil && g.host.peers[status.Lead].completeGroups[g.id]
	}
	return slices.ContainsFunc(g.storage.Members.Voters, func(id uint64) bool {
		return id != g.host.id && g.getProgress(id).Match >= status.GetCommit() && g.host.peers[id].completeGroups[g.id]
	})
}

func (h *Host) tickOnlyCopyMarker() {
	state := &h.onlyCopy
	needsMarker := slices.ContainsFunc(h.listGroups(), func(g *group) bool { return g.isOnlyReplica() || state.isMarked && !g.hasOtherCopy() })
	if needsMarker == state.isMarked || state.isWriting || h.tickCount < state.retryAtTick {
		return
	}
	state.isWriting = true
	var content []byte
	if needsMarker {
		content = []byte("This gateway's log may be the only copy of a group.\n")
	}
	var err error
	h.config.Loop.RunInBackground(func() { err = h.config.OnlyCopyMarker.Save(content) }, func() {
		// After an error the file may be empty, so it is written again if it is needed.
		if state.isWriting, state.isMarked = false, needsMarker && err == nil; err != nil {
			h.config.Logger.Warn("cannot update the marker of a log without another copy", "error", err)
			state.retryAtTick = h.tickCount + markerRetryTicks
		}
	})
}
