package filetransfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// partStore is an inbox.PartStore on this machine.
type partStore struct {
	root      *os.Root
	directory string
}

// openPartStore uses the destination if that is a directory, and otherwise the state directory.
func (r *Receiver) openPartStore() partStore {
	if destination, isLocal := r.options.Destination.(Directory); isLocal {
		return partStore{destination.root, inbox.PartDirectory}
	}
	return partStore{r.client.state, path.Join(inbox.PartDirectory, protocol.HashNames(r.location))}
}

func (p partStore) ListParts(context.Context) (map[string]int64, error) {
	entries, err := fs.ReadDir(p.root.FS(), p.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	lengths := map[string]int64{}
	for _, entry := range entries {
		if info, statErr := p.root.Stat(path.Join(p.directory, entry.Name())); statErr == nil {
			lengths[entry.Name()] = info.Size()
		}
	}
	return lengths, err
}

func (p partStore) CreatePart(_ context.Context, name string, _ int64, content io.Reader) error {
	if err := p.root.MkdirAll(p.directory, 0o755); err != nil {
		return err
	}
	return writeTemporaryFile(p.root, p.directory, 0o644, content, func(temporaryName string) error {
		return protocol.RenameDurably(p.root, temporaryName, path.Join(p.directory, name))
	})
}

func (p partStore) CopyPart(_ context.Context, name string, _ int64, output io.Writer) error {
	file, err := protocol.OpenForReading(p.root, path.Join(p.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	return protocol.CopyFrom(file)(output)
}

func (p partStore) RemovePart(_ context.Context, name string) error {
	err := p.root.Remove(path.Join(p.directory, name))
	_ = p.root.Remove(p.directory)      // It fails unless that was the last part.
	if errors.Is(err, fs.ErrNotExist) { // Another process has joined the file too.
		return nil
	}
	return err
}

// tokenPartStore is a partStore in the state directory that also has the parts that other tokens have moved from the same inbox.
type tokenPartStore struct {
	partStore
	client *Client

	mutex sync.Mutex
	// isInInbox caches the results of matchesInboxStream.
	isInInbox map[inbox.Stream]bool
	// otherDirectories has, by name, the state directory of each listed part of another token.
	otherDirectories map[string]string
}

func (p *tokenPartStore) ListParts(ctx context.Context) (map[string]int64, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	allLengths, otherDirectories := map[string]int64{}, map[string]string{}
	for tokenState := range p.client.iterateTokenStates {
		lengths, err := partStore{tokenState.state, p.directory}.ListParts(ctx)
		if err != nil {
			return nil, err
		}
		for name, length := range lengths {
			if tokenState == p.client {
				allLengths[name] = length
			} else if isMatch, err := p.matchesInboxStream(ctx, name, length); err != nil {
				return nil, err
			} else if isMatch {
				allLengths[name], otherDirectories[name] = length, tokenState.state.Name()
			}
		}
	}
	p.otherDirectories = otherDirectories
	return allLengths, nil
}

// matchesInboxStream reports whether the customer has a stream with the ID, payload and length of a part. It requires mutex.
func (p *tokenPartStore) matchesInboxStream(ctx context.Context, name string, length int64) (bool, error) {
	source, isPart := inbox.ParseSourceStream(name, length)
	if _, isKnown := p.isInInbox[source]; isPart && !isKnown {
		stream, err := p.client.api.GetStream(ctx, source.ID)
		if err != nil && !client.HasCode(err, api.CodeNotFound) {
			return false, err
		}
		p.isInInbox[source] = err == nil && stream.Payload == source.Payload && stream.ReplySavedBytes == source.Bytes
	}
	return p.isInInbox[source], nil
}

// visitStore passes visit the store that has the part name.
func (p *tokenPartStore) visitStore(name string, visit func(partStore) error) error {
	p.mutex.Lock()
	directory := p.otherDirectories[name]
	p.mutex.Unlock()
	if directory == "" {
		return visit(p.partStore)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return visit(partStore{root, p.directory})
}

func (p *tokenPartStore) CopyPart(ctx context.Context, name string, byteCount int64, output io.Writer) error {
	return p.visitStore(name, func(store partStore) error { return store.CopyPart(ctx, name, byteCount, output) })
}

func (p *tokenPartStore) RemovePart(ctx context.Context, name string) error {
	return p.visitStore(name, func(store partStore) error { return store.RemovePart(ctx, name) })
}

// movePausedParts moves the waiting parts whose payload's inbox is paused. arriving has the ID of an incomplete stream for each payload.
func (r *Receiver) movePausedParts(ctx context.Context, arriving map[string]string) error {
	isPaused := map[string]bool{}
	for _, part := range r.mover.ListWaitingParts(&r.collector) {
		if id := arriving[part.Payload]; id != "" {
			stream, err := r.client.api.GetStream(ctx, id)
			if err != nil {
				return err
			}
			isPaused[part.Payload], arriving[part.Payload] = stream.IsReplyPaused, ""
		}
		if !isPaused[part.Payload] {
			continue
		}
		if err := r.mover.MovePart(ctx, part); err != nil {
			return err
		}
		r.result.MovedPartCount++
	}
	return nil
}
