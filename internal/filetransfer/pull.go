package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// A pull is one stream to the agent. Its reply has a status for each file, and never changes. A byte of it leaves
// custody only once it is durable on this machine. The payload is asked again only after the previous reply has left custody.

// maxStalledRequestCount limits consecutive requests that bring no new byte.
const maxStalledRequestCount = 6

// ErrExpired reports that a request reached its deadline.
var ErrExpired = errors.New("the request expired before a pass could carry it")

var errInterrupted = errors.New("the transfer was interrupted")

// PullSource is a file or directory on a payload, and its name in the local directory.
type PullSource struct {
	RemotePath, LocalName string
	// NeedsMarker says that the caller takes an existing LocalName for the parent directory, unless HasUnfinishedDirectory holds.
	NeedsMarker bool
	// IsAppending fetches only what follows the content of each local file, and keeps a local file that the payload's no longer starts with.
	IsAppending bool
}

// PullProgress describes a pull whose request is saved.
type PullProgress struct {
	Stream api.Stream
	// Bytes counts the files that have begun to arrive.
	Bytes, WrittenBytes int64
	// ReplacesEarlierReply says that the reply to an interrupted call is stored, and that Stream asks for the changes since.
	ReplacesEarlierReply bool
}

// Download is the result for one PullSource. For a directory, Bytes and FileCount count the stored files.
type Download struct {
	Stream api.Stream
	protocol.File
	LocalPath   string
	IsDirectory bool
	FileCount   int
	// IsEarlierReply says that the payload may have sent the content before this call, in answer to an interrupted one.
	IsEarlierReply bool
	// Failed has the files that are not stored, and Skipped the entries that are no files.
	Failed, Skipped []Omission
	// NewBytes and Replaced are those of PullSource.IsAppending.
	NewBytes int64
	Replaced []ReplacedFile
}

// Omission is a path on the payload, and why it is not stored.
type Omission struct {
	Path    string `json:"path"`
	Message string `json:"message"`
}

// pullRecord is what a repeated pull needs. It is kept until every file of the command is stored.
type pullRecord struct {
	// StreamID, unless empty, is the request whose result has not been reported.
	StreamID string `cbor:",omitempty"`
	// Decoder has decoded the bytes of the reply whose effects Files has.
	Decoder protocol.PullDecoder
	// IsComplete says that the whole reply is decoded.
	IsComplete bool `cbor:",omitempty"`
	Files      []pulledFile
	// IsAppending is that of the sources when StreamID was opened.
	IsAppending bool `cbor:",omitempty"`
}

type pull struct {
	*Client
	open       api.OpenStreamRequest
	recordName string
	store      *pullStore
	report     func(PullProgress)
	progress   PullProgress
	// isEarlierReply is Download.IsEarlierReply.
	isEarlierReply bool
	// isEarlierRequest says that an earlier call has opened the stream, which later jobs therefore follow.
	isEarlierRequest bool

	// mutex guards record and store while a reply is read.
	mutex  sync.Mutex
	record pullRecord
}

// HasUnfinishedDirectory reports whether a pull with NeedsMarker has created localPath for the directory remotePath, and has not succeeded, or was appending.
func HasUnfinishedDirectory(target, remotePath, localPath string) bool {
	absolutePath, pathErr := filepath.Abs(localPath)
	_, err := os.Lstat(filepath.Join(localPath, getMarkerName(target, remotePath, absolutePath)))
	return cmp.Or(pathErr, err) == nil
}

func getMarkerName(target, remotePath, absolutePath string) string {
	return ".passvpn-unfinished-" + protocol.HashNames("pull", target, remotePath, absolutePath)[:16]
}

// Pull fetches sources from open.Target into localDirectory. A repeated call continues the same stream.
// Without an error, there is a Download for each source, sorted by LocalName, which names the files that are not stored.
// Once it has stored every file, it calls waitForOthers, which reports whether the other pulls of the same command have too.
func (c *Client) Pull(
	ctx context.Context, open api.OpenStreamRequest, sources []PullSource, localDirectory string, report func(PullProgress), waitForOthers func() bool,
) ([]Download, error) {
	sources = slices.SortedFunc(slices.Values(sources), func(a, b PullSource) int { return cmp.Compare(a.LocalName, b.LocalName) })
	store, err := openPullStore(c.ClusterID, open.Target, sources, localDirectory)
	if err != nil {
		return nil, err
	}
	defer store.close()
	p := &pull{Client: c, open: open, recordName: path.Join(indexDirectory, store.id), store: store, report: report}
	if err := p.loadRecord(ctx); err != nil {
		return nil, err
	}
	if err := p.fetchResult(ctx); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	downloads := store.listDownloads(Download{Stream: p.progress.Stream, IsEarlierReply: p.isEarlierReply})
	hasFailed := slices.ContainsFunc(downloads, func(download Download) bool { return len(download.Failed) > 0 })
	switch {
	case !hasFailed && waitForOthers():
		store.removeMarkers()
		_ = c.state.Remove(p.recordName)
	case hasFailed || ctx.Err() == nil || p.isEarlierReply: // The repeat asks for what has changed. After an interruption, it can take this reply once.
		p.record = pullRecord{}
		_ = p.saveProgress() // Otherwise the next call reports the same result as an earlier one.
	}
	return downloads, nil
}

// loadRecord also takes over the record of another token, and those of earlier releases.
func (p *pull) loadRecord(ctx context.Context) error {
	record, directory, err := findOwnRecord(ctx, p.Client, p.recordName, func(record pullRecord) string { return record.StreamID })
	if err != nil {
		return err
	}
	p.record = record
	for index := range p.store.sources {
		p.store.sources[index].IsAppending = p.store.sources[index].IsAppending || record.IsAppending
	}
	if p.store.restoreFiles(record.Files); directory != "" && directory != filepath.Clean(p.state.Name()) {
		if err := p.saveProgress(); err != nil {
			return err
		}
		_ = os.Remove(filepath.Join(directory, p.recordName)) // Otherwise that token finds the reply freed.
	}
	if record.StreamID == "" {
		return p.importLegacyPulls(ctx)
	}
	if p.store.hasLostFiles() { // The gateways may still have what this machine has lost.
		if stream, err := p.api.GetStream(ctx, record.StreamID); err == nil && stream.ReplyDeliveredBytes == 0 {
			p.record.Decoder, p.record.IsComplete = protocol.PullDecoder{}, false
		}
	}
	return nil
}

// saveProgress makes everything durable that the decoder has got.
func (p *pull) saveProgress() (err error) {
	if p.record.Files, err = p.store.syncFiles(); err != nil {
		return err
	}
	return p.saveRecord(p.recordName, p.record)
}

func (p *pull) fetchResult(ctx context.Context) error {
	for stalledCount, storedBytes := 0, int64(0); ; stalledCount++ {
		if err := p.findOrSendRequest(ctx); err != nil {
			return err
		}
		p.report(p.progress)
		err := p.readReply(ctx)
		switch {
		case err == nil && p.store.hasLostFiles():
			err = fmt.Errorf("%w: files that had arrived have changed on this machine", errInterrupted)
		case err == nil && p.isEarlierRequest && p.mayBeOutdated(ctx):
			p.progress.ReplacesEarlierReply, err = true, errInterrupted
		}
		if !errors.Is(err, errInterrupted) {
			return err
		}
		if p.record = (pullRecord{}); p.store.countBytes() > storedBytes {
			stalledCount, storedBytes = 0, p.store.countBytes()
		} else if stalledCount == maxStalledRequestCount {
			return err
		}
		if err := sleep.For(ctx, time.Duration(stalledCount)*time.Second); err != nil {
			return err
		}
	}
}

// findOrSendRequest opens a stream, unless an earlier call has left one that has, or can get, a reply.
func (p *pull) findOrSendRequest(ctx context.Context) (err error) {
	if p.isEarlierRequest, p.isEarlierReply = false, false; p.record.StreamID != "" {
		stream, err := p.api.GetStream(ctx, p.record.StreamID)
		switch {
		case client.HasCode(err, api.CodeNotFound):
		case err != nil:
			return err
		case !stream.IsComplete && stream.ReplySavedBytes == 0: // The earlier call ended before its request was saved.
			_, _ = p.api.CancelStream(ctx, stream.ID) // Otherwise it expires.
		case stream.EndedAt.IsZero() || stream.State == api.StateDelivered || stream.ReplySavedBytes > 0 && stream.State != api.StateCancelled:
			p.progress.Stream, p.isEarlierRequest, p.isEarlierReply = stream, true, stream.State != api.StateQueued
			return p.updatePriority(ctx)
		}
	}
	p.store.endReply()
	request := p.store.buildRequest()
	opened, err := p.api.OpenPull(ctx, api.OpenPullRequest{
		Target: p.open.Target, Sources: request.Sources, Priority: p.open.Priority, LifetimeSeconds: p.open.LifetimeSeconds, Label: p.open.Label, IsUnstaged: p.open.IsUnstaged,
	})
	if err != nil {
		return err
	}
	// The record precedes the request, because a reply that no repeat can find counts towards the downlink limit until it expires.
	p.record = pullRecord{StreamID: opened.ID, IsAppending: slices.ContainsFunc(p.store.sources, func(source PullSource) bool { return source.IsAppending })}
	if err := p.saveProgress(); err != nil {
		_, _ = p.api.CancelStream(ctx, opened.ID) // Otherwise the empty stream expires.
		return err
	}
	p.progress.Stream, err = p.api.SavePullRequest(ctx, opened, request)
	return err
}

// updatePriority gives the stream of an earlier call the priority of this one, if that is set.
func (p *pull) updatePriority(ctx context.Context) error {
	stream := &p.progress.Stream
	if p.open.Priority == "" || p.open.Priority == stream.Priority {
		return nil
	}
	updated, err := p.api.SetPriority(ctx, stream.ID, p.open.Priority)
	if err == nil {
		stream.Priority = updated.Priority
	} else if client.HasCode(err, api.CodeConflict) { // All of the reply has arrived.
		return nil
	}
	return err
}

var errReplyEnded = errors.New("the reply has ended")

// readReply stores the rest of the reply, and frees it. If this machine cannot store it, it stays in custody.
func (p *pull) readReply(ctx context.Context) error {
	id := p.record.StreamID
	var readErr, decodeErr error
	freeReply := func(uint64) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if decodeErr != nil {
			return decodeErr
		}
		err := p.saveProgress()
		if err == nil {
			_ = p.api.AcknowledgeReply(ctx, id, p.record.Decoder.Offset) // Otherwise the next call repeats it, or the reply expires.
		}
		return err
	}
	if !p.record.IsComplete {
		_, readErr = p.api.ReadReplyWithPauseHandler(ctx, id, p.record.Decoder.Offset, writerFunc(func(data []byte) error {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if decodeErr = p.record.Decoder.DecodeBytes(data, p.storeEntry); decodeErr == nil && p.record.IsComplete {
				return errReplyEnded
			}
			return decodeErr
		}), freeReply)
	}
	switch {
	case decodeErr != nil && !isLocalError(decodeErr): // No repeat could decode the reply.
		p.discardReply(ctx)
		return decodeErr
	case decodeErr != nil || isLocalError(readErr):
		return describeStorageError(cmp.Or(decodeErr, readErr), id)
	case !p.record.IsComplete && readErr != nil && !isReplyLost(readErr):
		_ = p.saveProgress() // Otherwise the repeat reads more of the reply again.
		if client.HasCode(readErr, api.CodeUnauthenticated) {
			return fmt.Errorf("%w; repeat the command with a valid token to collect the reply", readErr)
		}
		return readErr
	}
	// A complete reply needs no record, for which the disk may have no space.
	if _, err := p.store.syncFiles(); err == nil && p.record.IsComplete {
		_, _ = p.saveProgress(), p.api.AcknowledgeReply(ctx, id, p.record.Decoder.Offset)
		return ctx.Err()
	}
	if err := freeReply(0); err != nil {
		return describeStorageError(err, id)
	}
	stream, err := p.api.GetStream(ctx, id)
	if err != nil {
		return err
	}
	p.discardReply(ctx)
	switch {
	case stream.State == api.StateExpired && stream.ReplySavedBytes == 0:
		return ErrExpired
	case stream.State == api.StateCancelled || stream.State == api.StateUnconfirmed || !protocol.IsTransient(stream.Reason):
		return fmt.Errorf("stream %s is %s %s", id, stream.State, stream.Reason)
	default:
		return fmt.Errorf("%w: %s", errInterrupted, cmp.Or(protocol.DescribeFailure(stream.Reason), "the reply is incomplete"))
	}
}

// discardReply ends a reply of which no more can be stored.
func (p *pull) discardReply(ctx context.Context) {
	_, _ = p.api.CancelStream(ctx, p.record.StreamID) // Otherwise it expires.
	p.record = pullRecord{}
	_ = p.saveProgress() // Otherwise the next call finds the reply lost.
}

func (p *pull) storeEntry(entry protocol.PullEntry) error {
	if entry.Kind == protocol.EntryEnd {
		p.record.IsComplete = true
		return nil
	}
	err := p.store.storeEntry(entry)
	p.progress.Bytes, p.progress.WrittenBytes = p.store.announcedBytes, p.store.writtenBytes
	p.report(p.progress)
	return err
}

// mayBeOutdated reports whether the payload is asked again after an earlier request: it may have answered before this call and is in contact,
// or a job may have changed a source since.
func (p *pull) mayBeOutdated(ctx context.Context) bool {
	if p.isEarlierReply {
		if list, err := p.api.ListPasses(ctx, p.open.Target, 1); err != nil || len(list.Passes) > 0 && !list.Passes[0].Start.After(list.Time) {
			return true
		}
	}
	for _, source := range p.store.sources {
		manifest, err := p.api.GetManifestSince(ctx, p.progress.Stream.Payload, source.RemotePath, p.progress.Stream.OpenedAt)
		if err != nil || len(manifest.LaterJobs)+manifest.HiddenJobCount > 0 {
			return true
		}
	}
	return false
}

func describeStorageError(err error, streamID string) error {
	return fmt.Errorf("%w; the reply stays on the gateways, so correct that and repeat the command, or discard it with `passvpn stream cancel %s`", err, streamID)
}

func isReplyLost(err error) bool {
	return client.HasCode(err, api.CodeStreamCut) || client.HasCode(err, api.CodeReleased) || client.HasCode(err, api.CodeNotFound)
}

type writerFunc func(data []byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }
