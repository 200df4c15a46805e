package filetransfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// A file that exceeds the customer's downlink limit never has all its parts in the inbox.
// A Receiver that removes files then moves the parts to its own disk, and collects them from there.

const (
	partDirectory = ".passvpn-parts"
	// The ID of a moved part is that of its stream, movedSeparator, and random text, because a rebuilt cluster can reuse IDs.
	movedSeparator = "."
)

func isMovedPart(stream inbox.Stream) bool { return strings.Contains(stream.ID, movedSeparator) }

// partStore has whole inbox streams that have left custody, each in a file named ID@PAYLOAD.
type partStore struct {
	root      *os.Root
	directory string
}

// openPartStore uses the destination if that is a directory, and otherwise the state directory.
func (r *Receiver) openPartStore() partStore {
	if destination, isLocal := r.options.Destination.(Directory); isLocal {
		return partStore{destination.root, partDirectory}
	}
	return partStore{r.client.state, path.Join(partDirectory, protocol.HashNames(r.location))}
}

func (p partStore) getName(stream inbox.Stream) string {
	return path.Join(p.directory, stream.ID+"@"+url.QueryEscape(stream.Payload))
}

func (p partStore) listStreams() (streams []inbox.Stream, err error) {
	entries, err := fs.ReadDir(p.root.FS(), p.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		id, escapedPayload, isStream := strings.Cut(entry.Name(), "@")
		payload, nameErr := url.QueryUnescape(escapedPayload)
		if info, statErr := entry.Info(); isStream && strings.Contains(id, movedSeparator) && cmp.Or(nameErr, statErr) == nil {
			streams = append(streams, inbox.Stream{ID: id, Payload: payload, Bytes: uint64(info.Size())})
		}
	}
	return streams, err
}

func (p partStore) copyStream(stream inbox.Stream, output io.Writer) error {
	file, err := protocol.OpenForReading(p.root, p.getName(stream))
	if err != nil {
		return err
	}
	defer file.Close()
	return protocol.CopyFrom(file)(output)
}

func (p partStore) removeStream(stream inbox.Stream) error {
	err := p.root.Remove(p.getName(stream))
	_ = p.root.Remove(p.directory) // It fails unless that was the last stream.
	return err
}

// movePausedParts moves the parts of each payload whose inbox is paused. arriving has an incomplete stream of each payload.
func (r *Receiver) movePausedParts(ctx context.Context, arriving map[string]string) error {
	parts := slices.DeleteFunc(r.collector.ListParts(), func(part inbox.Stream) bool { return isMovedPart(part) || r.finished[part.ID] })
	for payload, id := range arriving {
		if !slices.ContainsFunc(parts, func(part inbox.Stream) bool { return part.Payload == payload }) {
			continue
		}
		if stream, err := r.client.api.GetStream(ctx, id); err != nil {
			return err
		} else if !stream.IsReplyPaused {
			continue
		}
		for _, part := range parts {
			if part.Payload != payload {
				continue
			}
			if err := r.movePart(ctx, part); err != nil {
				return &inbox.StreamError{Stream: part, Err: err}
			}
			r.result.MovedPartCount++
		}
	}
	return nil
}

func (r *Receiver) movePart(ctx context.Context, part inbox.Stream) error {
	store, moved := r.parts, part
	moved.ID += movedSeparator + rand.Text()
	if err := store.root.MkdirAll(store.directory, 0o755); err != nil {
		return err
	}
	err := protocol.WriteAtomically(store.root, store.directory, store.getName(moved), 0o644, func(output io.Writer) error {
		_, err := r.client.api.ReadReply(ctx, part.ID, 0, output)
		return err
	})
	if err != nil {
		return err
	}
	return r.client.api.AcknowledgeReply(ctx, part.ID, part.Bytes)
}
