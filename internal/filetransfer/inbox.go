package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// receivedDirectory has an empty file for each stream that was copied to a destination and left in the inbox.
const receivedDirectory = "received"

// ReceiveOptions describes a Receiver.
type ReceiveOptions struct {
	Destination inbox.Destination
	Lane        inbox.Lane
	// StoreEndpoint distinguishes equally named buckets of different object stores.
	StoreEndpoint string
	// Target, unless empty, selects one spacecraft.
	Target string
	// IsRemoving removes stored files from the inbox, for all of the customer's engineers.
	IsRemoving bool
	// IncludesReceived also copies the files that an earlier call copied to Destination.
	IncludesReceived bool
}

// ReceiveResult is the effect of one ReceiveFiles call.
type ReceiveResult struct {
	Files []inbox.StoredFile
	// EndedAt is the cluster time after Files were stored, or 0 if that is unknown.
	EndedAt fleet.Time
	// Discarded are the copies that an agent did not complete. It sends their files again.
	Discarded []inbox.Stream
	// IncompleteCount counts the streams and files that have only partly come down.
	IncompleteCount int
	// KeptBytes are those of the received files that stay in the inbox.
	KeptBytes uint64
	// MovedPartCount counts the parts of incomplete files that have left the inbox for this machine, because the inbox was full.
	MovedPartCount int
}

// Receiver copies one lane of the customer's inbox to a destination. It is not safe for concurrent use.
type Receiver struct {
	client    *Client
	options   ReceiveOptions
	collector inbox.Collector
	mover     inbox.PartMover
	// location identifies the destination from any working directory.
	location string
	// stateDirectories is the result of listStateDirectories.
	stateDirectories []string
	// finished has the streams that this Receiver has copied.
	finished map[string]bool
	mutex    sync.Mutex
	result   ReceiveResult
}

// NewReceiver returns a Receiver that records in the state directory what it has copied.
func (c *Client) NewReceiver(options ReceiveOptions) (r *Receiver, err error) {
	r = &Receiver{client: c, options: options, location: options.Destination.GetLocation(""), finished: map[string]bool{}}
	if destination, isLocal := options.Destination.(Directory); isLocal {
		r.location, err = filepath.Abs(r.location)
		removeAbandonedFiles(destination.root, ".")
	}
	parts := r.openPartStore()
	removeAbandonedFiles(parts.root, parts.directory)
	r.mover.Inbox, r.mover.Store, r.mover.FreeStream, r.mover.Lane = r, parts, r.freeStream, options.Lane
	r.stateDirectories = c.listStateDirectories()
	if parts.root == c.state {
		r.mover.Store = &tokenPartStore{partStore: parts, client: c, isInInbox: map[inbox.Stream]bool{}}
	}
	r.collector.Source, r.collector.Destination, r.collector.CanMovedPartsChange = &r.mover, options.Destination, true
	protocol.PruneDirectory(c.state, receivedDirectory, 0, fleet.InboxRetention)
	return r, cmp.Or(err, c.state.MkdirAll(receivedDirectory, 0o700))
}

func (r *Receiver) getMarkerName(id string) string {
	return path.Join(receivedDirectory, protocol.HashNames(r.client.ClusterID, r.options.StoreEndpoint, r.location, id))
}

// hasMarker reports whether any token has a marker for the stream id that is within the inbox's retention.
func (r *Receiver) hasMarker(id string) bool {
	return slices.ContainsFunc(r.stateDirectories, func(directory string) bool {
		info, err := os.Stat(filepath.Join(directory, r.getMarkerName(id)))
		return err == nil && time.Since(info.ModTime()) < fleet.InboxRetention
	})
}

// ReceiveFiles stores the complete files. Files is nil if the inbox cannot be listed.
func (r *Receiver) ReceiveFiles(ctx context.Context) (ReceiveResult, error) {
	listed, err := listInbox(ctx, r.client.api, r.options.Target, r.options.Lane)
	if err != nil {
		return ReceiveResult{}, err
	}
	r.result = ReceiveResult{Files: []inbox.StoredFile{}}
	if err := r.reopenDestination(ctx); err != nil {
		return r.result, err
	}
	if _, err := r.mover.LoadMovedParts(ctx); err != nil {
		return r.result, err
	}
	var streams []inbox.Stream
	arriving := map[string]string{}
	for _, stream := range inbox.PutBulkLast(listed, func(stream listedStream) bool { return stream.isBulk }) {
		if !stream.isComplete {
			arriving[stream.Payload] = stream.ID
		}
		switch {
		case stream.Bytes == 0:
		case !stream.isComplete:
			r.result.IncompleteCount++
		case r.wasReceived(stream.ID):
			r.result.KeptBytes += stream.Bytes
		default:
			streams = append(streams, stream.Stream)
		}
	}
	incompleteCount, err := r.collector.CollectStreams(ctx, r.mover.AddMovedParts(streams))
	if r.result.IncompleteCount += incompleteCount; r.options.IsRemoving {
		err = errors.Join(err, r.movePausedParts(ctx, arriving))
	}
	err = errors.Join(err, r.mover.RemoveLeftoverParts(ctx))
	if len(r.result.Files) > 0 {
		if passes, err := r.client.api.ListPasses(ctx, r.options.Target, 1); err == nil {
			r.result.EndedAt = fleet.FromTime(passes.Time.Add(-passes.UTCOffset))
		}
	}
	return r.result, cmp.Or(ctx.Err(), err)
}

// reopenDestination follows the path of a Directory that has been renamed or removed. The part store follows once it has no part of an incomplete file.
func (r *Receiver) reopenDestination(ctx context.Context) (err error) {
	destination, isLocal := r.options.Destination.(Directory)
	if !isLocal {
		return nil
	}
	if destination.isMoved() {
		// The other lane may still use the earlier root, which is closed when it is garbage collected.
		if destination, err = OpenDirectory(destination.root.Name()); err != nil {
			return err
		}
		r.options.Destination, r.collector.Destination = destination, destination
	}
	if parts := r.openPartStore(); r.mover.Store != parts {
		if _, err = r.mover.LoadMovedParts(ctx); r.mover.IsStoreFinished() {
			r.mover.Store = parts
		}
	}
	return err
}

// wasReceived ignores the markers before a removal, because the destination may have lost the file since.
func (r *Receiver) wasReceived(id string) bool {
	if r.finished[id] || r.options.IsRemoving || r.options.IncludesReceived {
		return r.finished[id]
	}
	return r.hasMarker(id)
}

// CopyStream implements inbox.Source.
func (r *Receiver) CopyStream(ctx context.Context, stream inbox.Stream, output io.Writer) error {
	_, err := r.client.api.ReadReply(ctx, stream.ID, 0, output)
	return err
}

// FinishStreams implements inbox.Source.
func (r *Receiver) FinishStreams(ctx context.Context, streams []inbox.Stream, files []inbox.StoredFile) (err error) {
	var keptBytes uint64
	for _, stream := range streams {
		if r.options.IsRemoving {
			err = cmp.Or(err, r.freeStream(ctx, stream))
		} else {
			err, keptBytes = cmp.Or(err, r.client.state.WriteFile(r.getMarkerName(stream.ID), nil, 0o600)), keptBytes+stream.Bytes
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range streams {
		r.finished[stream.ID] = err == nil
	}
	r.result.Files, r.result.KeptBytes = append(r.result.Files, files...), r.result.KeptBytes+keptBytes
	return err
}

// DiscardStream implements inbox.Source.
func (r *Receiver) DiscardStream(ctx context.Context, stream inbox.Stream) error {
	err := r.freeStream(ctx, stream)
	if client.HasCode(err, api.CodeForbidden) { // An account that may only read the inbox skips the copy from now on.
		return r.client.state.WriteFile(r.getMarkerName(stream.ID), nil, 0o600)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Discarded = append(r.result.Discarded, stream)
	return err
}

func (r *Receiver) freeStream(ctx context.Context, stream inbox.Stream) error {
	return r.client.api.AcknowledgeReply(ctx, stream.ID, stream.Bytes)
}
