package filetransfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"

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
	_ = p.root.Remove(p.directory) // It fails unless that was the last part.
	return err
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
