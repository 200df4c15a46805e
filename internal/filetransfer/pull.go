package filetransfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// Download is the progress or result of a file that comes from a payload.
type Download struct {
	Stream api.Stream
	protocol.File
	LocalPath    string
	WrittenBytes int64
	// For a directory, FileCount and Bytes count what this call has written.
	IsDirectory bool
	FileCount   int
	// IsEarlierReply says that the payload may have sent the content before this call, in answer to an interrupted one.
	IsEarlierReply bool
	// DiscardedStreamIDs had earlier replies that this machine could not store, and that a newer reply has replaced.
	DiscardedStreamIDs []string
}

// ErrExpired reports that a request reached its deadline.
var ErrExpired = errors.New("the request expired before a pass could carry it")

var errInterrupted = errors.New("the transfer was interrupted")

// HasUnfinishedDirectory reports whether PullToName has created localPath for the directory remotePath, and has not ended.
func (c *Client) HasUnfinishedDirectory(target, remotePath, localPath string) bool {
	absolutePath, pathErr := filepath.Abs(localPath)
	_, err := os.Lstat(getMarkerPath(localPath, getIndexName("pull", target, remotePath, absolutePath)))
	return cmp.Or(pathErr, err) == nil
}

// getMarkerPath returns the empty file that tells the directory of an unfinished pull from a later one of the same name.
func getMarkerPath(localPath, recordName string) string {
	return filepath.Join(localPath, ".passvpn-unfinished-"+filepath.Base(recordName)[:16])
}

// Pull fetches remotePath from open.Target to localPath. A repeated call
// continues from the same stream, or from the bytes that have arrived.
func (c *Client) Pull(ctx context.Context, open api.OpenStreamRequest, remotePath, localPath string, report func(Download)) (Download, error) {
	return c.runPull(ctx, open, remotePath, localPath, report, false)
}

// PullToName is Pull for a localPath that the caller takes for the parent directory if it exists, unless HasUnfinishedDirectory holds.
func (c *Client) PullToName(ctx context.Context, open api.OpenStreamRequest, remotePath, localPath string, report func(Download)) (Download, error) {
	return c.runPull(ctx, open, remotePath, localPath, report, true)
}

func (c *Client) runPull(ctx context.Context, open api.OpenStreamRequest, remotePath, localPath string, report func(Download), needsMarker bool) (Download, error) {
	absolutePath, pathErr := filepath.Abs(localPath)
	directory, err := os.OpenRoot(filepath.Dir(absolutePath))
	if err := cmp.Or(pathErr, err); err != nil {
		return Download{}, err
	}
	defer directory.Close()
	p := &pull{Client: c, open: open, parentDirectory: directory, report: report, needsMarker: needsMarker, recordName: getIndexName("pull", open.Target, remotePath, absolutePath)}
	p.open.Port, p.download.Path, p.download.LocalPath = protocol.Port, remotePath, localPath
	partialName := p.getPartialName()
	if p.partial, err = openPartialFile(directory, partialName); errors.Is(err, errLocked) {
		return Download{}, fmt.Errorf("another pull of %s:%s is writing %s; wait for it or stop it", open.Target, remotePath, localPath)
	} else if err != nil {
		return Download{}, err
	}
	defer func() { _ = p.partial.Close() }()
	other, err := c.findOtherTokenState(ctx, p.recordName)
	if other != nil {
		defer other.Close()
		p.Client = other
	}
	if err == nil {
		p.loadProgress(ctx)
		p.progress.ClusterID = c.ClusterID
		err = p.fetchWithRetries(ctx)
	}
	if err == nil && !p.download.IsDirectory {
		err = cmp.Or(directory.Chtimes(partialName, time.Time{}, p.modifiedAt), protocol.RenameDurably(directory, partialName, filepath.Base(absolutePath)))
	} else if info, statErr := p.partial.Stat(); p.download.IsDirectory && p.storageErr == nil && p.progress.KeptReply == nil || statErr == nil && info.Size() == 0 {
		_ = directory.Remove(partialName)
	} else {
		err = fmt.Errorf("%w; the bytes that have arrived are in %s", err, filepath.Join(directory.Name(), partialName))
	}
	if err == nil {
		_, _ = p.state.Remove(p.recordName), os.Remove(getMarkerPath(localPath, p.recordName))
		_ = directory.Remove(getMarkerPath(filepath.Base(absolutePath), p.recordName)) // The parent may have been renamed.
	}
	p.download.DiscardedStreamIDs = p.discardedStreamIDs
	return p.download, cmp.Or(err, errors.Join(p.collisions.checkCollisions(), p.checkRevalidation()))
}

func (p *pull) getPartialName() string { return ".passvpn-" + filepath.Base(p.recordName)[:16] }

// openPartialFile returns the locked file that name refers to.
func openPartialFile(directory *os.Root, name string) (*os.File, error) {
	for {
		file, err := protocol.OpenFile(directory, name, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return nil, err
		}
		lockErr := lockFile(file)
		locked, statErr := file.Stat()
		named, nameErr := directory.Stat(name)
		if errors.Is(nameErr, fs.ErrNotExist) {
			nameErr = nil // The lock's previous holder has renamed the file.
		}
		if err = cmp.Or(lockErr, statErr, nameErr); err == nil && os.SameFile(locked, named) {
			return file, nil
		}
		if _ = file.Close(); err != nil {
			return nil, err
		}
	}
}

type pull struct {
	*Client
	open       api.OpenStreamRequest
	recordName string
	progress   pullProgress
	// parentDirectory contains partial. It may be renamed during the pull.
	parentDirectory *os.Root
	// areFilesCurrent says that the payload has sent or confirmed progress.Files during this call.
	areFilesCurrent bool
	partial         *os.File
	download        Download
	modifiedAt      time.Time
	collisions      collisionGuard
	report          func(Download)
	// revalidationErr, unless nil, is why the payload has not confirmed the earlier reply that is stored.
	revalidationErr error
	// storageErr, unless nil, is why this call could not store progress.KeptReply.
	storageErr error
	// hasUnrecordedFiles says that the saved record lacks some of progress.NewerFiles.
	hasUnrecordedFiles bool
	// replyOffset is the length of the start of partial that the latest reply omits.
	replyOffset int64
	// needsMarker says that a directory gets the file of getMarkerPath until the pull has succeeded.
	needsMarker bool
	// discardedStreamIDs becomes Download.DiscardedStreamIDs.
	discardedStreamIDs []string
}

// pullProgress is the record of an unfinished pull.
type pullProgress struct {
	// StreamID, unless empty, is the latest request. It skips the first SkippedCount of Files, and has CursorDigest.
	StreamID     string
	SkippedCount int
	CursorDigest protocol.Digest
	// Files are the first files of a directory, which have arrived.
	Files []protocol.File
	// OmissionMessage, unless empty, is the payload's error for a file that precedes the last of Files, and was not sent.
	OmissionMessage string `cbor:",omitempty"`
	// CompleteReply, unless nil, is stored whole and may have left custody. No later reply has begun to replace it.
	CompleteReply *completeReply `cbor:",omitempty"`
	// KeptReply, unless nil, precedes StreamID, whose reply has not replaced it.
	KeptReply *keptReply `cbor:",omitempty"`
	// NewerFiles has, by path, what the replies after a kept one have stored. The kept reply does not overwrite it.
	NewerFiles map[string]protocol.File `cbor:",omitempty"`
	// ClusterID is Client.ClusterID.
	ClusterID string `cbor:",omitempty"`
}

// loadProgress omits the record's files if they have changed on this machine, but keeps its streams, which may have the only copy of others.
// It removes the temporary files of a killed call.
func (p *pull) loadProgress(ctx context.Context) {
	progress, err := loadRecord[pullProgress](p.Client, p.recordName)
	if err != nil {
		return
	}
	if info, err := os.Stat(p.download.LocalPath); err == nil && info.IsDir() {
		if root, err := os.OpenRoot(p.download.LocalPath); err == nil {
			removeAbandonedFiles(root, ".")
			_ = root.Close()
		}
	}
	if !p.hasFiles(ctx, progress.Files) {
		progress.CompleteReply, progress.Files = nil, progress.Files[:min(progress.SkippedCount, len(progress.Files))]
		if !p.hasFiles(ctx, progress.Files) {
			progress.Files = nil
		}
	}
	if reply := progress.CompleteReply; reply != nil && !reply.IsDirectory {
		if digest, _, _ := p.hashPartial(); digest != reply.Digest {
			progress.CompleteReply = nil
		}
	}
	p.progress = progress
}

// hasFiles reports whether each of files is unchanged in the pulled directory.
func (p *pull) hasFiles(ctx context.Context, files []protocol.File) bool {
	if len(files) == 0 {
		return true
	}
	root, err := os.OpenRoot(p.download.LocalPath)
	if err != nil {
		return false
	}
	defer root.Close()
	return !slices.ContainsFunc(files, func(file protocol.File) bool {
		digest, _, _ := Directory{root}.FindDigest(ctx, file.Path)
		return digest != file.Digest
	})
}

func (p *pull) fetchWithRetries(ctx context.Context) error {
	p.removeLostKeptReply(ctx)
	for stalledCount, writtenBytes := 0, int64(0); ; stalledCount++ {
		if err := p.sendRequest(ctx); err != nil {
			if p.storageErr != nil && ctx.Err() == nil {
				return cmp.Or(p.restoreKeptReply(ctx), p.describeKeptReply(err))
			}
			return err
		}
		p.report(p.download)
		err := p.waitForRevalidation(ctx)
		if err == nil {
			err = p.readReply(ctx, p.download.Stream.ID, p.progress.KeptReply != nil)
		}
		if err == nil {
			err = p.replaceKeptReply(ctx)
		}
		if err == nil && p.progress.OmissionMessage != "" {
			err = protocol.Receipt{Message: p.progress.OmissionMessage}.BuildError()
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if client.HasCode(err, api.CodeUnauthenticated) {
			return fmt.Errorf("%w; repeat the command with a valid token to collect the reply", err)
		}
		if p.progress.KeptReply != nil {
			if isStorageError(err) && p.removeLostKeptReply(ctx) {
				continue // The newer reply may fit now.
			}
			if errors.Is(err, errReplyPaused) || isStorageError(err) && !errors.Is(err, errReplyStartLost) && !p.isDuplicateReply(ctx) {
				return p.describeBothReplies(err) // The payload may no longer have the content of either.
			}
			if err := p.restoreKeptReply(ctx); err != nil {
				return err
			}
			if p.storageErr != nil {
				return p.describeKeptReply(err)
			}
			continue
		}
		if p.storageErr = nil; isStorageError(err) && !errors.Is(err, errReplyStartLost) {
			if !p.download.IsEarlierReply || !p.mustRevalidate(ctx) {
				return describeStorageError(err)
			}
			p.storageErr = err
			p.keepReply()
			continue
		}
		if err != nil {
			_, _ = p.api.CancelStream(ctx, p.download.Stream.ID) // Otherwise the rest of the reply expires.
		} else if !p.download.IsEarlierReply || !p.mustRevalidate(ctx) {
			return nil
		}
		if p.progress.CompleteReply != nil && (errors.Is(err, errUnreachable) ||
			errors.Is(err, protocol.ErrPayloadReported) && (!p.download.IsEarlierReply || !p.mustRevalidate(ctx))) {
			p.restoreCompleteReply() // It may be the only copy.
			p.revalidationErr = err
			return nil
		}
		p.progress.StreamID = ""
		_ = p.saveRecord(p.recordName, p.progress) // Otherwise the files are fetched again.
		if p.download.WrittenBytes > writtenBytes {
			stalledCount, writtenBytes = 0, p.download.WrittenBytes
		}
		isOutdatedError := p.download.IsEarlierReply && errors.Is(err, protocol.ErrPayloadReported)
		if err != nil && !isOutdatedError && (!errors.Is(err, errInterrupted) && !errors.Is(err, protocol.ErrCorrupt) || stalledCount == maxStalledAttempts) {
			return err
		}
		if err := sleep.For(ctx, time.Duration(stalledCount)*time.Second); err != nil {
			return err
		}
	}
}

// sendRequest opens a stream, unless an earlier call left one that can still be read.
func (p *pull) sendRequest(ctx context.Context) (err error) {
	if p.download.IsEarlierReply = false; p.progress.StreamID != "" {
		stream, err := p.api.GetStream(ctx, p.progress.StreamID)
		switch {
		case client.HasCode(err, api.CodeNotFound):
		case err != nil:
			return err
		case !stream.IsComplete && stream.ReplySavedBytes == 0: // The earlier call ended before its request was saved.
			_, _ = p.api.CancelStream(ctx, stream.ID) // Otherwise it expires.
		case stream.EndedAt.IsZero() || stream.State == api.StateDelivered:
			p.download.Stream, p.download.IsEarlierReply = stream, stream.State != api.StateQueued
			return p.updatePriority(ctx)
		default:
			p.removeCheckpoint(p.progress.StreamID) // A full disk may need its space for the record.
		}
	}
	request := protocol.Request{Operation: protocol.OperationPull, File: protocol.File{Path: p.download.Path}}
	if files := p.progress.Files; len(files) > 0 {
		if request.Cursor = files[len(files)-1].Path; !p.areFilesCurrent {
			request.CursorDigest = protocol.HashFiles(files)
		}
	}
	if request.Digest, request.Offset, err = p.hashPartial(); err != nil {
		return err
	}
	p.download.Stream, err = p.api.Send(ctx, p.open, bytes.NewReader(protocol.EncodeMessage(request)), client.WithOpenHandler(func(opened api.Stream) error {
		return p.recordRequest(ctx, opened.ID, request.CursorDigest)
	}))
	return err
}

// updatePriority gives the stream of an earlier call the priority of this one, if that is set and the request is still queued.
// The reply has the priority that the request had at its release.
func (p *pull) updatePriority(ctx context.Context) error {
	stream := &p.download.Stream
	if p.open.Priority == "" || p.open.Priority == stream.Priority || stream.State != api.StateQueued {
		return nil
	}
	updated, err := p.api.SetPriority(ctx, stream.ID, p.open.Priority)
	if err == nil && updated.State == api.StateQueued {
		stream.Priority = updated.Priority
	} else if client.HasCode(err, api.CodeConflict) { // The request has just been delivered.
		return nil
	}
	return err
}

// recordRequest precedes the request's first byte, because a reply that no repeat can find would count towards the downlink limit until it expires.
func (p *pull) recordRequest(ctx context.Context, streamID string, cursorDigest protocol.Digest) (err error) {
	_ = p.state.Remove(getSpoolName(streamID)) // A rebuilt cluster can reuse the ID.
	p.removeCheckpoint(streamID)
	p.removeCheckpoint(p.progress.StreamID)
	if p.progress.KeptReply == nil {
		p.progress.NewerFiles = nil
	}
	p.progress.StreamID, p.progress.SkippedCount, p.progress.CursorDigest = streamID, len(p.progress.Files), cursorDigest
	if err = p.saveRecord(p.recordName, p.progress); err != nil {
		_, _ = p.api.CancelStream(ctx, streamID) // Otherwise the empty stream expires.
	}
	return err
}

func (p *pull) hashPartial() (protocol.Digest, int64, error) {
	return protocol.CopyWithDigest(io.Discard, io.NewSectionReader(p.partial, 0, 1<<62))
}

// storeDirectory adds the complete files of a batch to the progress, after which the next request continues.
func (r *replyReader) storeDirectory(ctx context.Context, header protocol.Receipt, batch io.Reader) error {
	r.download.IsDirectory, r.areFilesCurrent, r.progress.Files = true, !r.download.IsEarlierReply, r.progress.Files[:min(r.progress.SkippedCount, len(r.progress.Files))]
	if r.progress.SkippedCount == 0 || !r.progress.CursorDigest.IsZero() { // This reply covers every file.
		r.progress.OmissionMessage = ""
	}
	lacksSkippedFiles := header.Digest == r.progress.CursorDigest && len(r.progress.Files) < r.progress.SkippedCount
	if header.Digest != r.progress.CursorDigest {
		if r.progress.Files, r.download.FileCount, r.download.Bytes = nil, 0, 0; header.Digest.IsZero() {
			return fmt.Errorf("%w: the agent cannot verify the files of an earlier pull", errInterrupted)
		}
	}
	directory, err := OpenDirectory(r.download.LocalPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	if r.needsMarker {
		if err := os.WriteFile(getMarkerPath(r.download.LocalPath, r.recordName), nil, 0o666); err != nil {
			return err
		}
	}
	r.progress.OmissionMessage = cmp.Or(r.progress.OmissionMessage, r.resumed.OmissionMessage)
	for _, file := range r.resumed.Files {
		_ = r.collisions.createFile(directory, file.Path, func() error { return nil })
		r.download.countFile(file)
	}
	stored, err := r.readBatch(ctx, directory, batch)
	if lacksSkippedFiles || !r.hasFiles(ctx, r.resumed.Files) { // The rest is stored first, because it may be the only copy.
		r.download.FileCount, r.download.Bytes = 0, 0
		return cmp.Or(err, fmt.Errorf("%w: the files of an earlier pull have changed on this machine", errInterrupted))
	}
	stored = append(stored, r.resumed.Files...)
	slices.SortFunc(stored, func(a, b protocol.File) int { return protocol.ComparePaths(a.Path, b.Path) })
	r.progress.Files = append(r.progress.Files, stored...)
	return err
}

// receiveReply stores a reply, and records that before the reply leaves custody.
func (r *replyReader) receiveReply(ctx context.Context, receipt protocol.Receipt, content io.Reader) error {
	if err := r.checkNewerReply(receipt); err != nil {
		return err
	}
	if err := r.storeReply(ctx, receipt, content); err != nil || r.progress.OmissionMessage != "" {
		return err
	}
	r.recordCompleteReply()
	_ = r.saveRecord(r.recordName, r.progress) // Only the repeat of an interrupted call needs it.
	return nil
}

func (r *replyReader) storeReply(ctx context.Context, receipt protocol.Receipt, content io.Reader) error {
	if r.progress.CompleteReply = nil; receipt.Status == protocol.StatusBatch {
		return r.storeDirectory(ctx, receipt, content)
	}
	r.modifiedAt, r.download.IsDirectory, r.progress.Files, r.progress.OmissionMessage = receipt.GetModificationTime(), false, nil, ""
	r.replyOffset = receipt.Offset
	if info, err := r.partial.Stat(); err == nil {
		// The read bits show the umask. Some file systems have no modes.
		_ = r.partial.Chmod(info.Mode()&0o666 | info.Mode()>>2&receipt.Mode&0o111)
	}
	r.download.Bytes, r.download.Digest, r.download.WrittenBytes = receipt.Bytes, receipt.Digest, receipt.Offset
	if err := r.partial.Truncate(receipt.Offset); err != nil {
		return err
	}
	err := receipt.VerifyContent(func(verifier io.Writer) error {
		if err := protocol.CopyFrom(io.NewSectionReader(r.partial, 0, receipt.Offset))(verifier); err != nil {
			return err
		}
		return protocol.CopyFrom(content)(io.MultiWriter(verifier, io.NewOffsetWriter(r.partial, receipt.Offset), r.download.countProgress(r.report)))
	})(io.Discard)
	return cmp.Or(err, r.partial.Sync())
}

type writerFunc func(data []byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }

func (d *Download) countFile(file protocol.File) {
	d.FileCount, d.Bytes, d.WrittenBytes = d.FileCount+1, d.Bytes+file.Bytes, d.Bytes+file.Bytes
}

func (d *Download) countProgress(report func(Download)) io.Writer {
	return writerFunc(func(data []byte) error {
		d.WrittenBytes += int64(len(data))
		report(*d)
		return nil
	})
}

// readReply stores a stream's reply. The bytes that were read leave custody, unless this machine cannot store them.
// None leaves earlier except at the downlink limit, after a checkpoint.
// If followsKeptReply is set, a pause that outlasts the freeing of those bytes gives errReplyPaused, and the checkpoint stays.
func (p *pull) readReply(ctx context.Context, id string, followsKeptReply bool) error {
	readContext, stopReading := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	stored := make(chan error, 1)
	spool := p.openReplySpool(id)
	reply := p.newReplyReader(id, spool)
	keepsCopy := false
	defer func() {
		isKept := keepsCopy || ctx.Err() != nil
		if spool.closeFile(isKept); !isKept {
			p.removeCheckpoint(id)
		}
	}()
	go func() {
		defer stopReading()
		defer reader.Close()
		stored <- reply.storeContent(ctx, reader, spool.newSpaceGuard())
	}()
	replayedBytes, readErr := spool.replayBytes(writer)
	offset, hasReplayed := reply.resumed.Offset+replayedBytes, replayedBytes > 0
	if readErr == nil {
		pauseCounts := map[uint64]int{}
		_, readErr = p.api.ReadReplyWithPauseHandler(readContext, id, offset, io.MultiWriter(writer, spool, writerFunc(func(data []byte) error {
			offset += uint64(len(data))
			return nil
		})), func(pausedOffset uint64) error {
			if pauseCounts[pausedOffset]++; followsKeptReply && pauseCounts[pausedOffset] > maxPauseCount {
				return errReplyPaused
			}
			checkpointOffset, err := reply.saveCheckpoint()
			if err == nil && checkpointOffset > 0 {
				_ = p.api.AcknowledgeReply(readContext, id, min(checkpointOffset, pausedOffset)) // Otherwise the next call repeats it.
			}
			return err
		})
	}
	_ = writer.CloseWithError(readErr)
	err := <-stored
	if isStorageError(err) {
		stream, streamErr := p.api.GetStream(ctx, id)
		if keepsCopy = streamErr != nil || stream.ReplyDeliveredBytes > 0; !keepsCopy && hasReplayed && errors.Is(err, syscall.ENOSPC) {
			spool.closeFile(false) // The gateways have the same bytes, and the copy's space may suffice.
			keepsCopy = true       // The next attempt decides on its own checkpoint.
			return p.readReply(ctx, id, followsKeptReply)
		}
		if spool.file == nil && stream.ReplyDeliveredBytes > reply.saved.Offset {
			return fmt.Errorf("%w; %w", err, errReplyStartLost)
		}
		if spool.file == nil && keepsCopy && !p.download.IsDirectory {
			p.replyOffset = max(p.replyOffset, reply.saved.StoredBytes)
		}
		return err
	}
	if keepsCopy = err != nil && (client.HasCode(readErr, api.CodeUnauthenticated) || errors.Is(readErr, errReplyPaused)); keepsCopy {
		return readErr
	}
	if ctx.Err() == nil && offset > 0 {
		_ = p.api.AcknowledgeReply(ctx, id, offset) // Otherwise the reply expires.
	}
	if !isReplyLost(err) && !protocol.IsTruncated(err) {
		return err
	}
	switch stream, _ := p.api.GetStream(ctx, id); {
	case stream.State == api.StateExpired:
		return ErrExpired
	case stream.State == api.StateCancelled || stream.State == api.StateUnconfirmed || !protocol.IsTransient(stream.Reason):
		return fmt.Errorf("stream %s is %s %s", id, stream.State, stream.Reason)
	default:
		return fmt.Errorf("%w: %s", errInterrupted, cmp.Or(protocol.DescribeFailure(stream.Reason), err.Error()))
	}
}

func decodeReply(reply io.Reader, store func(protocol.Receipt, io.Reader) error) error {
	receipt, err := readReceipt(reply)
	if err != nil {
		return err
	}
	return protocol.Decompress(reply, func(content io.Reader) error { return store(receipt, content) })
}

func isReplyLost(err error) bool {
	return client.HasCode(err, api.CodeStreamCut) || client.HasCode(err, api.CodeReleased)
}

// isStorageError reports whether err is a fault of a local file system, such as a full disk, after which the same reply can be stored.
// A name that cannot be created is none, because it would fail each repeat, even once the payload has renamed the file.
func isStorageError(err error) bool {
	nameErrs := []error{fs.ErrExist, syscall.EISDIR, syscall.ENOTDIR, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ}
	return errors.As(err, new(syscall.Errno)) && (errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))) &&
		!slices.ContainsFunc(nameErrs, func(nameErr error) bool { return errors.Is(err, nameErr) })
}
