// Package filetransfer is the client of the file agent: push, pull and the inbox.
//
// A push uploads its content to the customer's blob store once, and the gateways do the rest (package job).
// The state directory has copies of pushed content, for a retry after a restore, and the progress of pulls.
// Losing it costs bytes, never a file or a job. A Client is safe for concurrent use.
package filetransfer

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	contentDirectory = "content"
	indexDirectory   = "index"
)

// Client transfers files for one account.
type Client struct {
	// ClusterID, unless empty, identifies the cluster, and says that the siblings of the state directory
	// are those of this user's other tokens, whose unfinished work the Client may continue.
	ClusterID string
	// ReportUpload gets the progress of an upload to the blob store, on any goroutine.
	ReportUpload func(offset, totalBytes int64)

	api   *client.Client
	state *os.Root
}

// NewClient creates stateDirectory if it is absent.
func NewClient(apiClient *client.Client, stateDirectory string) (*Client, error) {
	if err := os.MkdirAll(path.Join(stateDirectory, contentDirectory), 0o700); err != nil {
		return nil, err
	}
	state, err := os.OpenRoot(stateDirectory)
	return &Client{api: apiClient, state: state, ReportUpload: func(int64, int64) {}}, err
}

// Close closes the state directory.
func (c *Client) Close() error { return c.state.Close() }

func (c *Client) saveRecord(name string, record any) error {
	return protocol.WriteAtomically(c.state, contentDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(wire.EncodeFile(record))))
}

func loadRecord[Record any](c *Client, name string) (record Record, err error) {
	encoded, err := c.state.ReadFile(name)
	if err == nil {
		err = wire.DecodeFile(encoded, &record)
	}
	return record, err
}

func getIndexName(key ...string) string { return path.Join(indexDirectory, protocol.HashNames(key...)) }

// ResolveTargets returns the distinct names of the payloads that targets stand for, in their order.
// A target may be a pattern such as sat-0*, for the names of payloads and spacecraft.
func (c *Client) ResolveTargets(ctx context.Context, targets []string) (names []string, err error) {
	for _, target := range targets {
		if !strings.ContainsAny(target, "*?[") {
			payload, err := c.api.ResolveTarget(ctx, target)
			if err != nil {
				return nil, err
			}
			names = append(names, payload.Name)
			continue
		}
		registry, err := c.api.GetFleet(ctx)
		if err != nil {
			return nil, err
		}
		matches := slices.DeleteFunc(registry.Payloads, func(payload api.Payload) bool {
			matchesPayload, _ := path.Match(target, payload.Name)
			matchesSpacecraft, _ := path.Match(target, payload.Spacecraft)
			return !matchesPayload && !matchesSpacecraft
		})
		if len(matches) == 0 {
			return nil, fmt.Errorf("pattern %q matches no payload or spacecraft", target)
		}
		slices.SortFunc(matches, func(a, b api.Payload) int { return strings.Compare(a.Name, b.Name) })
		for _, payload := range matches {
			names = append(names, payload.Name)
		}
	}
	isListed := map[string]bool{}
	return slices.DeleteFunc(names, func(name string) bool {
		wasListed := isListed[name]
		isListed[name] = true
		return wasListed
	}), nil
}
