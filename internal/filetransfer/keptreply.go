package filetransfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file asks the payload again if an earlier reply cannot be stored, and keeps that reply until a newer one is stored.

// recordReserveBytes is taken from the end of the partial file, so that a full disk can hold the record of the new request.
const recordReserveBytes = 1 << 20

// maxPauseCount is how often a newer reply may be found paused at one offset before the kept reply counts as the cause.
const maxPauseCount = 3

var (
	errReplyPaused    = errors.New("the reply is paused at the downlink limit, towards which an older reply counts, and can continue only in a pass")
	errUnchanged      = errors.New("the payload has the content of the kept reply")
	errReplyStartLost = errors.New("the start of the reply was freed at the downlink limit, so a repeat asks the payload for the rest")
)

// keptReply is the record of an earlier reply in custody that this machine could not store. The first fields are those of pullProgress.
type keptReply struct {
	StreamID     string
	SkippedCount int
	CursorDigest protocol.Digest
	// OpenedAt is in Unix nanoseconds.
	OpenedAt int64
	// Digest is that of the file, or zero for a directory.
	Digest protocol.Digest
	// Offset is the length of the start of the partial file that the reply omits.
	Offset int64 `cbor:",omitempty"`
}

func describeStorageError(err error) error {
	return fmt.Errorf("%w; the reply is kept, so correct that and repeat the command", err)
}

// describeKeptReply follows restoreKeptReply. newerErr is why the new request did not replace the kept reply.
func (p *pull) describeKeptReply(newerErr error) error {
	return fmt.Errorf("%w\nA new request did not replace the kept reply: %s\nTo discard the kept reply instead, run `passvpn stream cancel %s`",
		describeStorageError(p.storageErr), fmt.Sprint(newerErr), p.progress.StreamID)
}

// describeBothReplies reports that the reply after the kept one cannot be stored either, and stays in custody.
func (p *pull) describeBothReplies(newerErr error) error {
	return fmt.Errorf("%w\nAn older reply is kept too, and no repeat asks the payload again while there are two. To discard the older one, run `passvpn stream cancel %s`; to discard the newer one, run `passvpn stream cancel %s`",
		describeStorageError(newerErr), p.progress.KeptReply.StreamID, p.progress.StreamID)
}

// keepReply makes the next request a new one.
func (p *pull) keepReply() {
	kept := &keptReply{StreamID: p.progress.StreamID, SkippedCount: p.progress.SkippedCount, CursorDigest: p.progress.CursorDigest, OpenedAt: p.download.Stream.OpenedAt.UnixNano()}
	if info, err := p.partial.Stat(); err == nil && !p.download.IsDirectory {
		kept.Digest, kept.Offset = p.download.Digest, p.replyOffset
		checkpoint, _ := loadRecord[replyCheckpoint](p.Client, p.getCheckpointName(kept.StreamID)) // Most replies have none.
		_ = p.partial.Truncate(min(info.Size(), max(p.replyOffset, checkpoint.StoredBytes, info.Size()-recordReserveBytes)))
	}
	p.progress.KeptReply, p.progress.StreamID = kept, ""
}

// restoreKeptReply cancels the current request, whose reply has not replaced the kept one.
func (p *pull) restoreKeptReply(ctx context.Context) error {
	kept, newerStreamID := p.progress.KeptReply, p.progress.StreamID
	if err := p.restoreKeptPrefix(); err != nil {
		return err
	}
	p.progress.CompleteReply = nil
	p.progress.StreamID, p.progress.SkippedCount, p.progress.CursorDigest, p.progress.KeptReply = kept.StreamID, kept.SkippedCount, kept.CursorDigest, nil
	if err := p.saveRecord(p.recordName, p.progress); err != nil && p.hasUnrecordedFiles {
		return nil // The previous record has both replies, so the repeat finds those files in the newer one.
	}
	if newerStreamID != "" {
		_, _ = p.api.CancelStream(ctx, newerStreamID) // Otherwise its reply expires.
		_ = p.state.Remove(getSpoolName(newerStreamID))
		p.removeCheckpoint(newerStreamID)
	}
	return nil
}

// getKeptPrefixName returns the name, in parentDirectory, of the bytes that the kept reply omits, while a newer reply has the partial file.
func (p *pull) getKeptPrefixName() string {
	return p.getPartialName() + "-" + protocol.HashNames(p.progress.KeptReply.StreamID)[:16]
}

// moveKeptPrefix renames the partial file to getKeptPrefixName, and opens an empty one.
func (p *pull) moveKeptPrefix() error {
	if _, err := p.parentDirectory.Lstat(p.getKeptPrefixName()); !errors.Is(err, fs.ErrNotExist) {
		return err // It is nil if an earlier attempt has moved the prefix.
	}
	prefixBytes := p.progress.KeptReply.Offset
	if info, err := p.partial.Stat(); err != nil || info.Size() < prefixBytes {
		return err // It is nil if the user has removed the prefix.
	}
	if err := p.partial.Truncate(prefixBytes); err != nil {
		return err
	}
	if err := protocol.RenameDurably(p.parentDirectory, p.getPartialName(), p.getKeptPrefixName()); err != nil {
		return err
	}
	empty, err := openPartialFile(p.parentDirectory, p.getPartialName())
	if err == nil {
		_, p.partial = p.partial.Close(), empty
	}
	return err
}

// restoreKeptPrefix reverses moveKeptPrefix, if that has run.
func (p *pull) restoreKeptPrefix() error {
	if _, err := p.parentDirectory.Lstat(p.getKeptPrefixName()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	prefix, err := openPartialFile(p.parentDirectory, p.getKeptPrefixName())
	if errors.Is(err, errLocked) { // moveKeptPrefix could not open an empty file, so partial is still the prefix.
		return protocol.RenameExclusively(p.parentDirectory, p.getKeptPrefixName(), p.getPartialName())
	} else if err != nil {
		return err
	}
	if err := protocol.RenameDurably(p.parentDirectory, p.getKeptPrefixName(), p.getPartialName()); err != nil {
		_ = prefix.Close()
		return err
	}
	_, p.partial = p.partial.Close(), prefix
	return nil
}

// recordNewerFiles runs before the reply that stored files leaves custody.
func (p *pull) recordNewerFiles(files []protocol.File) error {
	if p.progress.KeptReply == nil || len(files) == 0 {
		return nil
	}
	if p.progress.NewerFiles == nil {
		p.progress.NewerFiles = map[string]protocol.File{}
	}
	for _, file := range files {
		p.progress.NewerFiles[file.Path] = file
	}
	err := p.saveRecord(p.recordName, p.progress)
	p.hasUnrecordedFiles = err != nil
	return err
}

// findNewerFile returns the stored version of remotePath, if it came in a later reply than the current one.
func (p *pull) findNewerFile(ctx context.Context, remotePath string) (_ protocol.File, isFound bool) {
	file, isRecorded := p.progress.NewerFiles[remotePath]
	return file, isRecorded && p.progress.KeptReply == nil && p.hasFiles(ctx, []protocol.File{file})
}

// checkNewerReply runs before the reply with receipt is stored.
func (p *pull) checkNewerReply(receipt protocol.Receipt) error {
	switch kept := p.progress.KeptReply; {
	case kept == nil || receipt.Status != protocol.StatusOK:
	case receipt.Digest == kept.Digest:
		return errUnchanged
	case receipt.Offset < kept.Offset: // The kept reply lacks the start of its file, which this reply would overwrite.
		return p.moveKeptPrefix()
	}
	return nil
}

// replaceKeptReply runs once a newer reply is stored. It frees any kept reply, unless that may have the only copy of a file.
func (p *pull) replaceKeptReply(ctx context.Context) error {
	kept := p.progress.KeptReply
	if kept == nil || p.removeLostKeptReply(ctx) {
		return nil
	}
	if kept.Digest.IsZero() || p.download.IsDirectory {
		files, err := p.listReplyFiles(ctx, kept.StreamID)
		if err != nil {
			return fmt.Errorf("its reply is stored, but may lack files of the kept reply: %w", err)
		}
		if name, isMissing := p.findMissingFile(ctx, files, time.Unix(0, kept.OpenedAt)); isMissing {
			return fmt.Errorf("its reply is stored, but lacks %s", name)
		}
	}
	p.discardKeptReply(ctx)
	return nil
}

func (p *pull) discardKeptReply(ctx context.Context) {
	streamID := p.progress.KeptReply.StreamID
	p.discardedStreamIDs = append(p.discardedStreamIDs, streamID)
	p.removeKeptReply()
	_, _ = p.api.CancelStream(ctx, streamID) // Otherwise its reply expires.
}

// removeKeptReply removes the kept reply's record and files from this machine.
func (p *pull) removeKeptReply() {
	streamID := p.progress.KeptReply.StreamID
	_ = p.parentDirectory.Remove(p.getKeptPrefixName())
	p.progress.KeptReply, p.progress.NewerFiles, p.storageErr = nil, nil, nil
	_ = p.state.Remove(getSpoolName(streamID))
	p.removeCheckpoint(streamID)
	_ = p.saveRecord(p.recordName, p.progress) // The previous record also has the current stream.
}

// removeLostKeptReply calls removeKeptReply if the gateways answer that the rest of that reply has left custody, by cancellation or expiry.
func (p *pull) removeLostKeptReply(ctx context.Context) (isRemoved bool) {
	if p.progress.KeptReply == nil {
		return false
	}
	stream, err := p.api.GetStream(ctx, p.progress.KeptReply.StreamID)
	if err == nil {
		_, err = p.api.ReadSavedReply(ctx, stream.ID, stream.ReplyDeliveredBytes, writerFunc(func([]byte) error { return io.ErrClosedPipe })) // One byte suffices.
	}
	if isRemoved = isReplyLost(err) || client.HasCode(err, api.CodeNotFound); isRemoved {
		p.removeKeptReply()
	}
	return isRemoved
}

// isDuplicateReply reports whether the kept reply is known to have each file of the current one, with the same content.
// checkNewerReply has already compared the replies for a single file.
func (p *pull) isDuplicateReply(ctx context.Context) bool {
	if !p.download.IsDirectory {
		return false
	}
	keptFiles, err := p.listReplyFiles(ctx, p.progress.KeptReply.StreamID)
	if err != nil {
		return false
	}
	waitCtx, cancel := context.WithTimeout(ctx, p.RevalidationTimeout)
	defer cancel()
	if stream, err := p.api.GetStream(waitCtx, p.progress.StreamID); err == nil && !stream.IsReplyComplete {
		_, _ = p.api.ReadReply(waitCtx, stream.ID, stream.ReplySavedBytes, io.Discard) // listReplyFiles fails if the rest has not arrived.
	}
	newerFiles, err := p.listReplyFiles(ctx, p.progress.StreamID)
	maps.DeleteFunc(newerFiles, func(name string, file protocol.File) bool { return keptFiles[name] == file })
	return err == nil && len(newerFiles) == 0
}

// listReplyFiles returns the files in a stream's reply, by their paths relative to the pulled path. The reply stays in custody.
func (p *pull) listReplyFiles(ctx context.Context, streamID string) (map[string]protocol.File, error) {
	if stream, err := p.api.GetStream(ctx, streamID); err != nil {
		return nil, err
	} else if !stream.IsReplyComplete {
		return nil, fmt.Errorf("the gateways have only %d bytes of it", stream.ReplySavedBytes)
	}
	ctx, stopReading := context.WithCancel(ctx)
	defer stopReading()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := p.api.ReadReply(ctx, streamID, 0, writer)
		_ = writer.CloseWithError(err)
	}()
	var mutex sync.Mutex
	files := map[string]protocol.File{}
	err := decodeReply(reader, func(receipt protocol.Receipt, batch io.Reader) error {
		if receipt.Status != protocol.StatusBatch {
			files["."] = receipt.File
			return nil
		}
		_, err := protocol.ReadBatch(batch, func(entry protocol.Receipt, content io.Reader) error {
			_, err := io.Copy(io.Discard, content)
			mutex.Lock()
			defer mutex.Unlock()
			files[entry.Path] = entry.File
			return err
		})
		return err
	})
	return files, err
}

// findMissingFile returns the remote path of one of files that the stored reply lacks, and that no job has deleted since requestedAt.
func (p *pull) findMissingFile(ctx context.Context, files map[string]protocol.File, requestedAt time.Time) (remotePath string, isMissing bool) {
	isStored := map[string]bool{}
	for _, file := range p.progress.Files {
		isStored[file.Path] = true
	}
	deleted := pathSet{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if remotePath = path.Join(p.download.Path, name); isStored[name] || deleted.overlapsPath(remotePath) {
			continue
		}
		job, err := p.findLatestChange(ctx, p.download.Stream.Payload, newPathSet([]string{remotePath}), newLaterJobFilter(requestedAt))
		if err != nil || job.Operation != "delete" {
			return remotePath, true
		}
		deleted[job.Path] = true
	}
	return "", false
}
