package filetransfer

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

// This file finds records in the state directories of other tokens. Those may belong to another customer or cluster.

// listStateDirectories returns the state directory of c, and then those of the other tokens.
func (c *Client) listStateDirectories() []string {
	directories := []string{filepath.Clean(c.state.Name())}
	if c.ClusterID == "" {
		return directories
	}
	parent := filepath.Dir(directories[0])
	entries, _ := os.ReadDir(parent) // Otherwise c acts as on another machine.
	for _, entry := range entries {
		if directory := filepath.Join(parent, entry.Name()); entry.IsDir() && directory != directories[0] {
			directories = append(directories, directory)
		}
	}
	return directories
}

// iterateTokenStates yields c, and then a Client with the token of c for each other state directory that can be opened. That one is valid until yield returns.
func (c *Client) iterateTokenStates(yield func(*Client) bool) {
	isContinuing := yield(c)
	for _, directory := range c.listStateDirectories()[1:] {
		if !isContinuing {
			return
		}
		if state, err := os.OpenRoot(directory); err == nil {
			isContinuing = yield(&Client{api: c.api, state: state})
			_ = state.Close()
		}
	}
}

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
	var directories []string
	if own, _ := loadRecord[pullProgress](c, recordName); own.getLatestStreamID() == "" {
		directories = c.listStateDirectories()[1:]
	}
	for _, directory := range directories {
		state, openErr := os.OpenRoot(directory)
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
