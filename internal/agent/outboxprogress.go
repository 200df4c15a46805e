package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"path"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has what the outbox remembers across restarts. Losing a record only repeats bytes.

// outboxProgress is the record of a file's confirmed parts.
type outboxProgress struct {
	File protocol.File
	// ModifiedAt is in Unix nanoseconds.
	ModifiedAt       int64
	ConfirmedOffsets []int64
	// Streams has the stream of each of those parts, except in a record of release 0.4.
	Streams map[int64]protocol.StreamKey `cbor:",omitempty"`
	// StartedAt and Generation have no effect. A record of release 0.4 has them.
	StartedAt  int64  `cbor:",omitempty"`
	Generation string `cbor:",omitempty"`
	TransferID string `cbor:",omitempty"`
	// IsExpedited is that of the parts. The ground joins expedited parts apart from others.
	IsExpedited bool `cbor:",omitempty"`
	// isNew says that no part has had TransferID yet.
	isNew bool
}

func getProgressName(name string) string {
	return path.Join(partialDirectory, protocol.HashNames(outboxDirectory, name))
}

// loadProgress drops the record of other content.
func (o *outbox) loadProgress(ctx context.Context, name string, header protocol.Receipt) (progress outboxProgress) {
	err := o.loadRecord(getProgressName(name), &progress)
	isExpedited := o.priority == fleet.PriorityExpedited
	if err != nil || progress.File != header.File || progress.IsExpedited != isExpedited || progress.ModifiedAt != header.ModifiedAt {
		o.dropProgress(ctx, name)
		return outboxProgress{File: header.File, ModifiedAt: header.ModifiedAt, TransferID: rand.Text(), IsExpedited: isExpedited, isNew: true}
	}
	return progress
}

// dropProgress ends the transfer of a file that has no stream in progress. If one of its parts never left
// the agent, it tells the ground, which then discards the others. Without that message they expire.
func (o *outbox) dropProgress(ctx context.Context, name string) {
	transferID, isUnfinished := o.unfinishedTransfers.LoadAndDelete(name)
	if o.root.Remove(getProgressName(name)) == nil && isUnfinished && protocol.SyncDirectory(o.root, partialDirectory) == nil {
		o.sendStream(ctx, outboxStream{port: fleet.InboxPort{Priority: o.priority}, write: func(output io.Writer) error {
			return o.sendBatch(output, protocol.Receipt{TransferID: transferID.(string)}, func(addFileFunc) {})
		}})
	}
}

func (o *outbox) saveProgress(name string, progress outboxProgress) {
	o.saveRecord(getProgressName(name), progress)
}

func (a *agent) loadRecord(name string, record any) error {
	encoded, _ := a.root.ReadFile(name)
	return wire.DecodeFile(encoded, record)
}

func (a *agent) saveRecord(name string, record any) {
	writeFile := func() error {
		return protocol.WriteAtomically(a.root, partialDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(wire.EncodeFile(record))))
	}
	err := writeFile() // Without reserveMutex, so that records are synced concurrently.
	if isDiskFull(err) {
		err = a.runWithReserveAbove(removalReserveBytes, writeFile)
	}
	if err != nil {
		a.Logger.Warn("cannot record the progress of the outbox", "error", err)
	}
}

const keptFilesSaveInterval = time.Minute

// getKeptFilesName returns the record that has a keptFile, by protocol.EncodePath of its name, for each file
// whose removal is delayed, or whose expiry the gateways have confirmed.
func (o *outbox) getKeptFilesName() string {
	if o.priority == fleet.PriorityNormal {
		return protocol.StateDirectory + "/confirmed"
	}
	return protocol.StateDirectory + "/confirmed-" + o.priority.String()
}

// keptFile has a digest, because a payload without a real-time clock repeats its file times after a reboot.
type keptFile struct {
	Digest     protocol.Digest
	ModifiedAt int64
	// Age is for how long agents have seen the file unchanged.
	Age time.Duration
	// Transfer has no streams in a record of release 0.4.
	Transfer protocol.Transfer `cbor:",omitzero"`
	// EndedLifetime, unless 0, is the lifetime with which the file has expired. It then has no Digest.
	EndedLifetime time.Duration `cbor:",omitempty"`
	// OpenBootID, unless empty, is that of the boot in which the file had evidenceOpen.
	OpenBootID string `cbor:",omitempty"`
}

// restoreState marks a file that the gateways confirmed to an earlier agent.
func (o *outbox) restoreState(file *outboxFile, record keptFile) {
	if record.OpenBootID != "" && record.OpenBootID == o.bootID {
		o.writers.markOpen(file.name)
	}
	switch {
	case file.info.ModTime().UnixNano() != record.ModifiedAt:
	case record.EndedLifetime != 0:
		if file.rule.lifetime == record.EndedLifetime {
			file.state = fileReported
		}
	case o.hasDigest(file.name, record.Digest):
		file.state, file.digest, file.transfer, file.removalAge = fileConfirmed, record.Digest, record.Transfer, o.findRemovalAge(file.name)
		file.firstSeenAt = file.firstSeenAt.Add(-record.Age)
	}
}

// saveKeptFiles writes the record when the number of files changes, and otherwise once in keptFilesSaveInterval.
func (o *outbox) saveKeptFiles(scan *outboxScan) {
	files := slices.DeleteFunc(slices.Clone(scan.kept), func(file *outboxFile) bool { return file.getState() == fileExpired })
	if len(files) == o.savedFileCount && (len(files) == 0 || scan.time.Sub(o.savedAt) < keptFilesSaveInterval) {
		return
	}
	record := map[string]keptFile{}
	for _, file := range files {
		if state := file.getState(); state != fileConfirmed && state != fileReported {
			continue // A query has just found it missing.
		}
		kept := keptFile{Digest: file.digest, Transfer: file.transfer, ModifiedAt: file.info.ModTime().UnixNano(), Age: scan.time.Sub(file.firstSeenAt)}
		if file.getState() == fileReported {
			kept = keptFile{ModifiedAt: kept.ModifiedAt, EndedLifetime: file.rule.lifetime}
		}
		if o.writers.getEvidence(file.name) == evidenceOpen {
			kept.OpenBootID = o.bootID
		}
		record[protocol.EncodePath(file.name)] = kept
	}
	o.saveRecord(o.getKeptFilesName(), record)
	o.savedFileCount, o.savedAt = len(files), scan.time
}
