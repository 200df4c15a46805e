package filetransfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file lets a pull continue in the middle of a reply, whose start was freed at the downlink limit.

// replyCheckpoint has all that a pull needs, besides the stored content, to read a reply from Offset.
type replyCheckpoint struct {
	// Offset is zero if there is no checkpoint.
	Offset  uint64
	Receipt protocol.Receipt
	// Frame is the part of a compression frame that precedes Offset. Its first FrameContentBytes were consumed.
	Frame             []byte
	FrameContentBytes int64
	// StoredBytes is the length of the partial file, or of the part file of Entry.
	StoredBytes int64
	// Files are a directory's stored files. Pending follows them in the batch, and precedes the part file.
	Files           []protocol.File
	OmissionMessage string
	Pending         []byte
	// Entry, unless its path is empty, is the file of a directory that has a part file.
	Entry protocol.File
	// SkippedBytes of the batch follow, and are the rest of the last of Files.
	SkippedBytes int64
}

// replyReader is the state of one attempt to store a reply.
type replyReader struct {
	*pull
	streamID string
	// resumed is the checkpoint at which the attempt starts, if any.
	resumed replyCheckpoint

	// mutex guards the fields below, and the pull. storeContent holds it except while it waits for input.
	mutex sync.Mutex
	// saved is the checkpoint in the state directory. Its Frame and Pending are not valid.
	saved replyCheckpoint
	// offset counts the consumed bytes of the reply.
	offset   uint64
	hasEnded bool
	receipt  protocol.Receipt
	decoder  frameDecoder
	// skipped reads the rest of a batch's file that needs no write.
	skipped io.LimitedReader
	// pending has the bytes of a batch's current entry that are not in partFile.
	pending  recording
	entry    protocol.File
	partFile *os.File
	// partDirectory contains partFile.
	partDirectory *os.Root
	// listStoredFiles waits for a batch's concurrent writes. It is nil for a single file.
	listStoredFiles func() ([]protocol.File, error)
}

func (p *pull) getCheckpointName(streamID string) string {
	return getIndexName("checkpoint", p.recordName, streamID)
}

func (p *pull) getPartPrefix(streamID string) string {
	return ".passvpn-part-" + protocol.HashNames(p.recordName, streamID)[:16] + "-"
}

// getPartName returns the name, in the pulled directory, of a large file that is being written.
func (p *pull) getPartName(streamID string, entry protocol.File) string {
	return p.getPartPrefix(streamID) + protocol.HashNames(entry.Path, entry.Digest.String())[:16]
}

func (p *pull) getPartPath(streamID string, entry protocol.File) string {
	return filepath.Join(p.download.LocalPath, p.getPartName(streamID, entry))
}

// loadCheckpoint also renames a part file of 733a6d77, whose name lacks the prefix.
func (p *pull) loadCheckpoint(streamID string) (replyCheckpoint, error) {
	checkpoint, err := loadRecord[replyCheckpoint](p.Client, p.getCheckpointName(streamID))
	if entry := checkpoint.Entry; err == nil && entry.Path != "" {
		oldName := ".passvpn-part-" + protocol.HashNames(streamID, entry.Path, entry.Digest.String())[:16]
		_ = os.Rename(filepath.Join(p.download.LocalPath, oldName), p.getPartPath(streamID, entry))
	}
	return checkpoint, err
}

// removeCheckpoint also removes the stream's part files, including one that a killed call began after its last checkpoint.
func (p *pull) removeCheckpoint(streamID string) {
	_, _ = p.loadCheckpoint(streamID)
	entries, _ := os.ReadDir(p.download.LocalPath) // It fails for a single file.
	prefix := p.getPartPrefix(streamID)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			_ = os.Remove(filepath.Join(p.download.LocalPath, entry.Name()))
		}
	}
	_ = p.state.Remove(p.getCheckpointName(streamID))
}

// newReplyReader starts at the stream's checkpoint if spool lacks the bytes before it, unless the partial file has lost bytes.
func (p *pull) newReplyReader(streamID string, spool *replySpool) *replyReader {
	r := &replyReader{pull: p, streamID: streamID}
	checkpoint, err := p.loadCheckpoint(streamID)
	if err != nil {
		return r
	}
	if r.saved = checkpoint; spool.hasBytes(checkpoint.Offset) {
		return r
	}
	if entry := checkpoint.Entry; entry.Path == "" {
		if info, err := p.partial.Stat(); err != nil || info.Size() < checkpoint.StoredBytes {
			return r
		}
	} else if info, err := os.Stat(p.getPartPath(streamID, entry)); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < checkpoint.StoredBytes {
		// The part file was completed and renamed, or else storeDirectory finds its file missing.
		checkpoint.Files, checkpoint.SkippedBytes = append(checkpoint.Files, entry), entry.Bytes-checkpoint.StoredBytes
		checkpoint.Entry, checkpoint.Pending = protocol.File{}, nil
	}
	spool.closeFile(false)
	r.resumed, r.offset, r.receipt = checkpoint, checkpoint.Offset, checkpoint.Receipt
	return r
}

// storeContent stores the reply, of which input has the bytes from r.resumed.Offset. spaceGuard gets the content that follows the checkpoint.
func (r *replyReader) storeContent(ctx context.Context, input io.Reader, spaceGuard io.Writer) (err error) {
	buffered := bufio.NewReader(input)
	_, err = buffered.Peek(1) // A checkpoint of a reply that has left custody must not replace what is stored.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() { r.hasEnded = true }()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	reply := readerFunc(func(buffer []byte) (int, error) {
		r.mutex.Unlock()
		byteCount, err := buffered.Read(buffer)
		r.mutex.Lock()
		r.offset += uint64(byteCount)
		return byteCount, err
	})
	if r.resumed.Offset == 0 {
		if r.receipt, err = readReceipt(reply); err != nil {
			return err
		}
	} else if r.receipt.Status == protocol.StatusOK {
		r.receipt.Offset = r.resumed.StoredBytes
	}
	return r.decoder.decodeFrames(io.MultiReader(bytes.NewReader(r.resumed.Frame), reply), r.resumed.FrameContentBytes, func(content io.Reader) error {
		return r.receiveReply(ctx, r.receipt, io.TeeReader(content, writerFunc(func(data []byte) (err error) {
			if r.offset > r.saved.Offset {
				_, err = spaceGuard.Write(data)
			}
			return err
		})))
	})
}

// saveCheckpoint returns the offset up to which the reply may be freed. It may run concurrently with storeContent.
func (r *replyReader) saveCheckpoint() (_ uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEnded || r.offset <= r.saved.Offset {
		return r.saved.Offset, nil
	}
	if r.decoder.current == nil || r.decoder.frame.isTruncated || r.pending.isTruncated {
		// Only the spool can restore this state, which includes the single frame of an agent of 73b1aa6 or 90501a9.
		r.saved, _ = replyCheckpoint{}, r.state.Remove(r.getCheckpointName(r.streamID))
		return r.offset, nil
	}
	checkpoint := replyCheckpoint{Offset: r.offset, Receipt: r.receipt, Frame: r.decoder.frame.data, FrameContentBytes: r.decoder.contentBytes, SkippedBytes: r.skipped.N}
	if r.listStoredFiles == nil {
		checkpoint.StoredBytes, err = r.download.WrittenBytes, syncWithDirectory(r.partial, r.parentDirectory)
	} else if checkpoint.Files, err = r.listStoredFiles(); err == nil {
		if checkpoint.OmissionMessage, checkpoint.Pending = r.progress.OmissionMessage, r.pending.data; r.partFile != nil {
			checkpoint.StoredBytes, err = r.partFile.Seek(0, io.SeekCurrent)
			checkpoint.Entry, err = r.entry, cmp.Or(err, syncWithDirectory(r.partFile, r.partDirectory))
		}
	}
	if err == nil {
		err = r.saveRecord(r.getCheckpointName(r.streamID), checkpoint)
	}
	if err == nil {
		r.saved = checkpoint
	}
	return r.saved.Offset, err
}

func syncWithDirectory(file *os.File, directory *os.Root) error {
	return cmp.Or(file.Sync(), protocol.SyncDirectory(directory, "."))
}

// readBatch stores the files that follow r.resumed.Files, and returns those up to which all are stored.
func (r *replyReader) readBatch(ctx context.Context, directory Directory, batch io.Reader) ([]protocol.File, error) {
	r.listStoredFiles = func() ([]protocol.File, error) { return r.resumed.Files, nil }
	if err := r.skipBytes(batch, r.resumed.SkippedBytes); err != nil {
		return nil, err
	}
	if entry := r.resumed.Entry; entry.Path != "" {
		start, err := protocol.OpenForReading(directory.root, r.getPartName(r.streamID, entry))
		if err != nil {
			return nil, err
		}
		defer start.Close()
		batch = io.MultiReader(io.NewSectionReader(start, 0, r.resumed.StoredBytes), batch)
	}
	batch = io.TeeReader(io.MultiReader(bytes.NewReader(r.resumed.Pending), batch), writerFunc(func(data []byte) error {
		if r.partFile == nil && r.skipped.N == 0 {
			r.pending.appendBytes(data)
		}
		return nil
	}))
	var mutex sync.Mutex
	var stored []protocol.File
	lastPath, err := protocol.ReadBatchWithEntryHandler(batch, func(entry protocol.Receipt, content io.Reader) error {
		file, isLarge, unreadBytes := entry.File, entry.Bytes > protocol.MaxSmallFileBytes, entry.Bytes
		err := r.collisions.createFile(directory, entry.Path, func() error {
			if newer, isFound := r.findNewerFile(ctx, entry.Path); isFound {
				file = newer
				return nil
			}
			if !isLarge {
				return directory.writeFile(entry.Path, entry, content, protocol.RenameDurably)
			}
			if r.offset <= r.saved.Offset && slices.Contains(r.saved.Files, file) && r.hasFiles(ctx, []protocol.File{file}) {
				return nil // The spool repeats this file, and the checkpoint's part file may leave no space for a second copy.
			}
			unreadBytes = 0
			return r.writeLargeFile(directory, entry, content)
		})
		if err != nil {
			return err
		}
		mutex.Lock()
		stored, r.progress.OmissionMessage = append(stored, file), cmp.Or(r.progress.OmissionMessage, entry.Message)
		r.download.countFile(file)
		r.report(r.download)
		mutex.Unlock()
		if !isLarge {
			return nil
		}
		return r.skipBytes(content, unreadBytes)
	}, func(waitForStores func() error) {
		r.pending.resetBytes()
		r.listStoredFiles = func() ([]protocol.File, error) {
			err := waitForStores()
			return slices.Concat(r.resumed.Files, stored), err
		}
	})
	err = cmp.Or(r.recordNewerFiles(slices.Concat(r.resumed.Files, stored)), err)
	return slices.DeleteFunc(stored, func(file protocol.File) bool { return protocol.ComparePaths(file.Path, lastPath) > 0 }), err
}

// skipBytes discards the last byteCount bytes of a file that already counts as stored.
func (r *replyReader) skipBytes(content io.Reader, byteCount int64) error {
	r.pending.resetBytes()
	r.skipped = io.LimitedReader{R: content, N: byteCount}
	return protocol.CopyFrom(&r.skipped)(io.Discard)
}

// writeLargeFile writes through a part file, which outlasts an error if the checkpoint refers to it.
func (r *replyReader) writeLargeFile(directory Directory, entry protocol.Receipt, content io.Reader) error {
	name, storedBytes := r.getPartName(r.streamID, entry.File), int64(0)
	if entry.Path == r.resumed.Entry.Path {
		storedBytes = r.resumed.StoredBytes
	}
	file, err := protocol.OpenFile(directory.root, name, os.O_WRONLY|os.O_CREATE, 0o666|entry.Mode&0o111)
	if err != nil {
		return err
	}
	r.entry, r.partFile, r.partDirectory = entry.File, file, directory.root
	if _, err = io.CopyN(newSeekingWriter(file), content, storedBytes); err == nil {
		_, err = io.Copy(struct{ io.Writer }{file}, content)
	}
	r.partFile = nil
	if err = cmp.Or(err, file.Sync(), file.Close(), directory.root.Chtimes(name, time.Time{}, entry.GetModificationTime())); err == nil {
		err = protocol.RenameDurably(directory.root, name, LocalizePath(entry.Path))
	}
	if err != nil && entry.Path != r.saved.Entry.Path {
		_ = directory.root.Remove(name)
	}
	return err
}

// newSeekingWriter returns a writer for bytes that file already has, which only advances its offset.
func newSeekingWriter(file *os.File) io.Writer {
	return writerFunc(func(data []byte) error {
		_, err := file.Seek(int64(len(data)), io.SeekCurrent)
		return err
	})
}
