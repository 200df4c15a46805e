// Package filetransfer is the client of the file agent: push, pull and the inbox.
//
// A transfer is an ordinary stream, so it queues without a round trip. Jobs are
// kept on the gateways (package fileservice). The state directory has copies of pushed
// files as bases for deltas, and the progress of pulls. Losing it costs link
// bytes, never a file or a job. A Client is safe for concurrent use.
package filetransfer

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/singleflight"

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

	api         *client.Client
	state       *os.Root
	encodings   singleflight.Group
	encoderSlot chan struct{}
}

// NewClient creates stateDirectory if it is absent.
func NewClient(apiClient *client.Client, stateDirectory string) (*Client, error) {
	if err := os.MkdirAll(path.Join(stateDirectory, contentDirectory), 0o700); err != nil {
		return nil, err
	}
	state, err := os.OpenRoot(stateDirectory)
	return &Client{api: apiClient, state: state, encoderSlot: make(chan struct{}, 1)}, err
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

// ResolveTargets returns the sorted names of the payloads that targets stand for.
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
		for _, payload := range matches {
			names = append(names, payload.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
