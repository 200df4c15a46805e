package filetransfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file stores what the unfinished pulls of releases 0.1 to 0.3 have brought down. Their replies lack a status for
// each file, so a new request always follows. Such a reply is a Receipt, then zstd of one file or of a batch.

// legacyPull is the record of 0.3, for one source. In 0.1 and 0.2, the record is the StreamID alone.
type legacyPull struct {
	StreamID, ClusterID, OmissionMessage string
	SkippedCount                         int
	CursorDigest                         protocol.Digest
	// Files are the stored files of a directory.
	Files []protocol.File
	// CompleteReply describes the content of the partial file, unless it is a directory.
	CompleteReply *struct {
		protocol.Receipt
		StreamID, Payload string
		OpenedAt          int64
		IsDirectory       bool
		FileCount         int
	}
	// KeptReply precedes StreamID.
	KeptReply *struct {
		StreamID             string
		SkippedCount         int
		CursorDigest, Digest protocol.Digest
		OpenedAt, Offset     int64
	}
	// NewerFiles are stored, and newer than the oldest reply.
	NewerFiles map[string]protocol.File
}

// legacyCheckpoint replaces the first Offset bytes of a reply.
type legacyCheckpoint struct {
	Offset  uint64
	Receipt protocol.Receipt
	// Frame is the start of a zstd frame, whose first FrameContentBytes and SkippedBytes are stored.
	Frame                           []byte
	FrameContentBytes, SkippedBytes int64
	// The rest of the content follows Pending, and StoredBytes of the partial file, or of the part file of Entry.
	Pending         []byte
	StoredBytes     int64
	Entry           protocol.File
	Files           []protocol.File
	OmissionMessage string
}

// legacyImport imports the record of one source.
type legacyImport struct {
	*pull
	record      legacyPull
	name        string
	sourceIndex int
	// owner has the state directory of the record.
	owner *Client
}

// listStreamIDs returns the oldest first.
func (r legacyPull) listStreamIDs() []string {
	ids := []string{"", r.StreamID}
	if r.KeptReply != nil {
		ids[0] = r.KeptReply.StreamID
	} else if r.CompleteReply != nil && r.CompleteReply.StreamID != r.StreamID {
		ids[0] = r.CompleteReply.StreamID
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}

func (p *pull) importLegacyPulls(ctx context.Context) error {
	for index, source := range p.store.sources {
		l := legacyImport{pull: p, sourceIndex: index, name: getIndexName("pull", p.open.Target, source.RemotePath, filepath.Join(p.store.absolutePath, source.LocalName))}
		var directory string
		var err error
		if l.record.StreamID, err = loadRecord[string](p.Client, l.name); err == nil {
			directory = p.state.Name()
		} else if l.record, directory, err = findOwnRecord(ctx, p.Client, l.name, func(record legacyPull) string {
			if ids := record.listStreamIDs(); len(ids) > 0 && record.ClusterID == p.ClusterID {
				return ids[len(ids)-1]
			}
			return ""
		}); err != nil {
			return err
		}
		if directory != "" {
			if err := l.importRecord(ctx, directory); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l legacyImport) getPartialName() string { return ".passvpn-" + path.Base(l.name)[:16] }

func (l legacyImport) getPartPrefix(streamID string) string {
	return path.Join(l.store.sources[l.sourceIndex].LocalName, ".passvpn-part-"+protocol.HashNames(l.name, streamID)[:16]+"-")
}

func (l legacyImport) buildEntry(receipt protocol.Receipt, name string) protocol.PullEntry {
	entry := protocol.PullEntry{Kind: protocol.EntryFile, SourceIndex: l.sourceIndex, File: receipt.File}
	if entry.Path = name; !receipt.GetModificationTime().IsZero() {
		entry.ModifiedAt = &receipt.ModifiedAt
	}
	return entry
}

func (l legacyImport) addStoredFiles(files []protocol.File) {
	for _, file := range files {
		l.store.restoreFiles([]pulledFile{{PullEntry: l.buildEntry(protocol.Receipt{File: file}, file.Path), State: stateStored, IsFromEarlierReply: true}})
	}
}

// importRecord removes the record, its files and its streams once the pull's own record has replaced them.
func (l legacyImport) importRecord(ctx context.Context, stateDirectory string) (err error) {
	l.owner = &Client{}
	if l.owner.state, err = os.OpenRoot(stateDirectory); err != nil {
		return err
	}
	defer l.owner.Close()
	root, key := l.store.root, fileKey{l.sourceIndex, protocol.RootPath}
	partial, _ := protocol.OpenForReading(root, l.getPartialName()) // Without it, a reply that omits its start fails its verification.
	defer partial.Close()
	adoptPartial := func(file pulledFile) {
		if info, err := partial.Stat(); err == nil && info.Size() > 0 && root.Rename(l.getPartialName(), l.store.getPartialName(&file)) == nil {
			file.Offset = info.Size()
			l.store.restoreFiles([]pulledFile{file})
		}
	}
	if reply := l.record.CompleteReply; reply != nil && !reply.IsDirectory {
		adoptPartial(pulledFile{PullEntry: l.buildEntry(reply.Receipt, key.path), State: stateUnnamed})
	}
	l.addStoredFiles(l.record.Files)
	for _, id := range l.record.listStreamIDs() {
		if err := l.importReply(ctx, id, partial); err != nil {
			return describeStorageError(err, id)
		}
		l.record.NewerFiles = nil
	}
	if l.store.files[key] == nil {
		adoptPartial(pulledFile{PullEntry: l.buildEntry(protocol.Receipt{}, key.path), State: statePartial})
	}
	if err := l.saveProgress(); err != nil {
		return err
	}
	// Whatever cannot be removed only takes space.
	_, _ = l.owner.state.Remove(l.name), root.Remove(l.getPartialName())
	removeAbandonedFiles(root, l.store.sources[l.sourceIndex].LocalName)
	for _, id := range l.record.listStreamIDs() {
		_, _ = l.api.CancelStream(ctx, id)
		_, _, _ = l.owner.state.Remove(getSpoolName(id)), l.owner.state.Remove(getSpoolName(id)+".rest"), l.owner.state.Remove(getIndexName("checkpoint", l.name, id))
		directory, prefix := path.Split(l.getPartPrefix(id))
		subdirectory, _ := fs.Sub(root.FS(), path.Clean(directory))
		parts, _ := fs.Glob(subdirectory, prefix+"*")
		for _, name := range parts {
			_ = root.Remove(directory + name)
		}
		_ = root.Remove(l.getKeptPrefixName(id))
	}
	l.progress.ReplacesEarlierReply = l.store.countBytes() > 0
	return nil
}

func getSpoolName(streamID string) string { return path.Join("replies", protocol.HashNames(streamID)) }

// getKeptPrefixName returns the name that the partial file of a kept reply has while a newer reply is written.
func (l legacyImport) getKeptPrefixName(streamID string) string {
	return l.getPartialName() + "-" + protocol.HashNames(streamID)[:16]
}

// completeSpool appends to spool, which starts at startOffset of a reply, whatever else the stream has or gets.
func (l legacyImport) completeSpool(ctx context.Context, id string, spool *os.File, startOffset uint64) error {
	stream, err := l.api.GetStream(ctx, id)
	if err == nil && stream.State != api.StateQueued && stream.IsComplete { // No agent of this release answers a queued request.
		l.report(PullProgress{Stream: stream})
		var byteCount int64
		if byteCount, err = spool.Seek(0, io.SeekEnd); err == nil {
			_, err = l.api.ReadReplyWithPauseHandler(ctx, id, startOffset+uint64(byteCount), spool, func(offset uint64) error {
				if err := cmp.Or(spool.Sync(), protocol.SyncDirectory(l.owner.state, "replies")); err != nil {
					return err
				}
				return l.api.AcknowledgeReply(ctx, id, offset)
			})
		}
	}
	if isReplyLost(err) || client.HasCode(err, api.CodeConflict) {
		return nil
	}
	return err
}

// importReply fails only if a repeat could store more of the reply.
func (l legacyImport) importReply(ctx context.Context, id string, start *os.File) error {
	name := getSpoolName(id)
	checkpoint, _ := loadRecord[legacyCheckpoint](l.owner, getIndexName("checkpoint", l.name, id)) // Most replies have none.
	if info, err := l.owner.state.Stat(name); checkpoint.Offset == 0 || err == nil && uint64(info.Size()) >= checkpoint.Offset {
		checkpoint = legacyCheckpoint{}
	} else {
		name += ".rest"
	}
	_ = l.owner.state.MkdirAll(path.Dir(name), 0o700) // The next call reports a failure.
	spool, err := protocol.OpenFile(l.owner.state, name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := l.completeSpool(ctx, id, spool, checkpoint.Offset); err != nil {
		return err
	}
	l.addStoredFiles(checkpoint.Files)
	startName := l.getKeptPrefixName(id)
	if entry := checkpoint.Entry; entry.Path != "" {
		startName = l.getPartPrefix(id) + protocol.HashNames(entry.Path, entry.Digest.String())[:16]
	}
	if file, err := protocol.OpenForReading(l.store.root, startName); err == nil {
		defer file.Close()
		start = file
	} else if entry := checkpoint.Entry; entry.Path != "" { // The part file was completed.
		l.addStoredFiles([]protocol.File{entry})
		checkpoint.SkippedBytes, checkpoint.StoredBytes, checkpoint.Pending = entry.Bytes-checkpoint.StoredBytes, 0, nil
	}
	var storeErr error
	_ = l.decodeReply(io.NewSectionReader(spool, 0, 1<<62), checkpoint, start, func(entry protocol.PullEntry) error { // The new request gets the rest.
		if _, isNewer := l.record.NewerFiles[entry.Path]; !isNewer {
			storeErr = l.store.storeEntry(entry)
		}
		return storeErr
	})
	_, err = l.store.syncFiles()
	if l.store.endReply(); isLocalError(storeErr) {
		return storeErr
	}
	return err
}

func (l legacyImport) decodeReply(reply io.Reader, checkpoint legacyCheckpoint, start io.ReaderAt, store func(protocol.PullEntry) error) (err error) {
	header := checkpoint.Receipt
	if checkpoint.Offset == 0 {
		header, err = protocol.ReadMessage[protocol.Receipt](reply)
		checkpoint.StoredBytes = header.Offset
	}
	if err != nil || header.Status != protocol.StatusOK && header.Status != protocol.StatusBatch {
		return cmp.Or(err, header.BuildError())
	}
	return protocol.Decompress(io.MultiReader(bytes.NewReader(checkpoint.Frame), reply), func(content io.Reader) error {
		if _, err := io.CopyN(io.Discard, content, checkpoint.FrameContentBytes+checkpoint.SkippedBytes); err != nil {
			return err
		}
		content = io.MultiReader(bytes.NewReader(checkpoint.Pending), io.NewSectionReader(start, 0, checkpoint.StoredBytes), content)
		if header.Status == protocol.StatusOK {
			return protocol.WriteChunks(l.buildEntry(header, protocol.RootPath), io.LimitReader(content, header.Bytes), store)
		}
		err := store(protocol.PullEntry{Kind: protocol.EntryDirectory, SourceIndex: l.sourceIndex, File: protocol.File{Path: protocol.RootPath}})
		for err == nil {
			if header, err = protocol.ReadMessage[protocol.Receipt](content); err == nil && header.Status != protocol.StatusOK {
				return errors.New("the batch has ended")
			} else if err == nil {
				err = protocol.WriteChunks(l.buildEntry(header, header.Path), io.LimitReader(content, header.Bytes), store)
			}
		}
		return err
	})
}
