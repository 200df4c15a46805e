package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"path"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has what the outbox remembers across restarts. Losing a record only repeats bytes.

// outboxProgress is the record of a file's confirmed parts.
type outboxProgress struct {
	File protocol.File
	// ModifiedAt and StartedAt are in Unix nanoseconds.
	ModifiedAt, StartedAt int64
	ConfirmedOffsets      []int64
	// Generation is the inbox's answer to each of those parts. See fleet.EncodeInboxAnswer.
	Generation string `cbor:",omitempty"`
	TransferID string `cbor:",omitempty"`
	// isNew says that no part has had TransferID yet.
	isNew bool
}

func getProgressName(name string) string {
	return path.Join(partialDirectory, protocol.HashNames(outboxDirectory, name))
}

// loadProgress drops the record of other content, and one that is old enough for the inbox to expire its first parts soon.
func (o *outbox) loadProgress(ctx context.Context, name string, header protocol.Receipt) (progress outboxProgress) {
	err := o.loadRecord(getProgressName(name), &progress)
	if err != nil || progress.File != header.File || progress.ModifiedAt != header.ModifiedAt || time.Since(time.Unix(0, progress.StartedAt)).Abs() > partialRetention {
		o.dropProgress(ctx, name)
		return outboxProgress{File: header.File, ModifiedAt: header.ModifiedAt, StartedAt: time.Now().UnixNano(), TransferID: rand.Text(), isNew: true}
	}
	return progress
}

// dropProgress ends the transfer of a file that has no stream in progress. If one of its parts never left
// the agent, it tells the ground, which then discards the others. Without that message they expire.
func (o *outbox) dropProgress(ctx context.Context, name string) {
	transferID := o.unfinishedTransfers[name]
	delete(o.unfinishedTransfers, name)
	if o.root.Remove(getProgressName(name)) == nil && transferID != "" && protocol.SyncDirectory(o.root, partialDirectory) == nil {
		o.sendStream(ctx, func(output io.Writer) error {
			return o.sendBatch(output, protocol.Receipt{TransferID: transferID}, func(addFileFunc) {})
		}, func([]byte) {})
	}
}

func (o *outbox) saveProgress(name string, progress outboxProgress) {
	o.saveRecord(getProgressName(name), progress)
}

func (o *outbox) loadRecord(name string, record any) error {
	encoded, _ := o.root.ReadFile(name)
	return wire.DecodeFile(encoded, record)
}

func (o *outbox) saveRecord(name string, record any) {
	if err := protocol.WriteAtomically(o.root, partialDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(wire.EncodeFile(record)))); err != nil {
		o.Logger.Warn("cannot record the progress of the outbox", "error", err)
	}
}

const (
	// confirmedFilesName has a confirmedFile, by protocol.EncodePath of its name, for each file whose removal is delayed.
	confirmedFilesName         = protocol.StateDirectory + "/confirmed"
	confirmedFilesSaveInterval = time.Minute
)

// confirmedFile has a digest, because a payload without a real-time clock repeats its file times after a reboot.
type confirmedFile struct {
	Digest     protocol.Digest
	ModifiedAt int64
	// Age is for how long agents have seen the file unchanged.
	Age time.Duration
}

// restoreConfirmation marks a file that the gateways confirmed to an earlier agent.
func (o *outbox) restoreConfirmation(file *outboxFile, record confirmedFile) {
	if file.info.ModTime().UnixNano() == record.ModifiedAt && o.hasDigest(file.name, record.Digest) {
		file.digest = record.Digest
		file.isConfirmed.Store(true)
		file.firstSeenAt = file.firstSeenAt.Add(-record.Age)
	}
}

// saveConfirmedFiles writes the record when the number of files changes, and otherwise once in confirmedFilesSaveInterval.
func (o *outbox) saveConfirmedFiles(now time.Time) {
	record := map[string]confirmedFile{}
	for name, file := range o.files {
		if !file.isSending.Load() && file.isConfirmed.Load() {
			record[protocol.EncodePath(name)] = confirmedFile{file.digest, file.info.ModTime().UnixNano(), now.Sub(file.firstSeenAt)}
		}
	}
	if len(record) != o.savedFileCount || len(record) > 0 && now.Sub(o.savedAt) >= confirmedFilesSaveInterval {
		o.saveRecord(confirmedFilesName, record)
		o.savedFileCount, o.savedAt = len(record), now
	}
}
