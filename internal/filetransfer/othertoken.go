package filetransfer

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

// This file finds an unfinished pull in the state directory of another token.

// getLatestStreamID returns "" if the record refers to no stream.
func (p pullProgress) getLatestStreamID() string {
	if p.StreamID == "" && p.CompleteReply != nil {
		return p.CompleteReply.StreamID
	}
	return p.StreamID
}

// findOtherTokenState returns a Client with the token of c, and the sibling state directory in which recordName has a stream of the same engineer.
// It returns nil if there is none, or if the record of c has a stream.
func (c *Client) findOtherTokenState(ctx context.Context, recordName string) (other *Client, err error) {
	var entries []os.DirEntry
	parent := filepath.Dir(c.state.Name())
	if own, _ := loadRecord[pullProgress](c, recordName); c.ClusterID != "" && own.getLatestStreamID() == "" {
		entries, _ = os.ReadDir(parent) // Otherwise the pull asks the payload.
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		state, openErr := os.OpenRoot(filepath.Join(parent, entry.Name()))
		if openErr != nil {
			continue
		}
		candidate := &Client{RevalidationTimeout: c.RevalidationTimeout, ClusterID: c.ClusterID, api: c.api, state: state}
		var isOwner bool
		if isOwner, err = candidate.ownsPull(ctx, recordName); isOwner {
			return candidate, nil
		}
		if _ = state.Close(); err != nil {
			break
		}
	}
	return nil, err
}

// ownsPull reports whether the token's engineer has sent the stream in recordName.
func (c *Client) ownsPull(ctx context.Context, recordName string) (bool, error) {
	progress, _ := loadRecord[pullProgress](c, recordName) // Most directories have none.
	if progress.ClusterID != c.ClusterID || progress.getLatestStreamID() == "" {
		return false, nil
	}
	if _, err := c.api.GetStream(ctx, progress.getLatestStreamID()); client.HasCode(err, api.CodeNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// Only the sender may acknowledge a reply, and offset 0 frees nothing.
	switch err := c.api.AcknowledgeReply(ctx, progress.getLatestStreamID(), 0); {
	case err == nil || isReplyLost(err) || client.HasCode(err, api.CodeNotFound): // The reply may be stored, and have left custody.
		return true, nil
	case client.HasCode(err, api.CodeForbidden) || client.HasCode(err, api.CodeConflict):
		return false, nil
	default:
		return false, err
	}
}
