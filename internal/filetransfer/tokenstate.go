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

// findOwnRecord returns the record name of c, or else one of another token that refers to a stream of the same engineer, and its state directory.
// That is "" if there is no record.
func findOwnRecord[Record any](ctx context.Context, c *Client, name string, getStreamID func(Record) string) (own Record, ownDirectory string, _ error) {
	for tokenState := range c.iterateTokenStates {
		record, err := loadRecord[Record](tokenState, name)
		if err != nil {
			continue // Most directories have none.
		}
		directory, id := filepath.Clean(tokenState.state.Name()), getStreamID(record)
		if tokenState == c {
			own, ownDirectory = record, directory
		}
		if id == "" {
			continue
		} else if tokenState == c {
			break
		}
		if isOwner, err := c.ownsStream(ctx, id); isOwner || err != nil {
			return record, directory, err
		}
	}
	return own, ownDirectory, nil
}

// ownsStream reports whether the token's engineer has sent a stream.
func (c *Client) ownsStream(ctx context.Context, id string) (bool, error) {
	if _, err := c.api.GetStream(ctx, id); client.HasCode(err, api.CodeNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// Only the sender may acknowledge a reply, and offset 0 frees nothing.
	switch err := c.api.AcknowledgeReply(ctx, id, 0); {
	case err == nil || isReplyLost(err): // The reply may be stored, and have left custody.
		return true, nil
	case client.HasCode(err, api.CodeForbidden) || client.HasCode(err, api.CodeConflict):
		return false, nil
	default:
		return false, err
	}
}
