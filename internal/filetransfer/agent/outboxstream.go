package agent

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// partBytes is the most of a file that one stream carries. A confirmed part is not sent again after a reboot.
const partBytes = 16 << 20

// confirmation gets one value: nil once the gateways have saved a whole stream.
type confirmation chan error

func newFailedConfirmation(err error) confirmation {
	result := make(confirmation, 1)
	result <- err
	return result
}

// sendStream returns once write's bytes have left the agent. The inbox's FIN confirms them.
func (o *outbox) sendStream(ctx context.Context, write func(io.Writer) error, onConfirmed func()) confirmation {
	connection, err := o.Dial(ctx, netip.AddrPortFrom(fleet.InboxAddress, protocol.Port))
	if err != nil {
		return newFailedConfirmation(err)
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = cmp.Or(write(connection), closeWrite(connection))
	result := make(confirmation, 1)
	o.confirmations.Go(func() error {
		defer connection.Close()
		defer stopClosing()
		if err == nil {
			_, err = io.Copy(io.Discard, connection)
		}
		if err == nil {
			onConfirmed()
		}
		result <- err
		return nil
	})
	return result
}

func (o *outbox) checkUnchanged(file *outboxFile) error {
	latest, err := o.root.Lstat(file.name)
	if err == nil && !isUnchanged(file.info, latest) {
		err = fmt.Errorf("%s changed during its transfer", file.name)
	}
	return err
}

// sendSmallFiles sends one batch. A file that has changed since the scan, or cannot be read, is left for a later one.
func (o *outbox) sendSmallFiles(ctx context.Context, files []*outboxFile) {
	failures := map[*outboxFile]error{}
	result := o.sendStream(ctx, func(output io.Writer) error {
		return o.sendBatch(output, protocol.Receipt{}, outboxDirectory, func(addFile func(string) error) error {
			for _, file := range files {
				if failures[file] = o.checkUnchanged(file); failures[file] == nil {
					failures[file] = addFile(file.name)
				}
			}
			return nil
		})
	}, func() {})
	var sentFiles []*outboxFile
	for _, file := range files {
		if err := failures[file]; err != nil {
			o.finishTransfer(ctx, []confirmation{newFailedConfirmation(err)}, file)
		} else {
			sentFiles = append(sentFiles, file)
		}
	}
	if len(sentFiles) > 0 {
		o.finishTransfer(ctx, []confirmation{result}, sentFiles...)
	}
}

// sendLargeFile sends each part that is not confirmed yet.
func (o *outbox) sendLargeFile(ctx context.Context, file *outboxFile) (streams []confirmation) {
	content, header, err := o.openDownload(protocol.Request{File: protocol.File{Path: file.name}})
	if err != nil {
		return []confirmation{newFailedConfirmation(err)}
	}
	defer content.Close()
	if header.Path = protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/")); header.Bytes > partBytes {
		header.Status, header.Message = protocol.StatusPart, "a part of a file, which needs a later passvpn"
	}
	progress := o.loadProgress(file.name, header)
	confirmedOffsets := slices.Clone(progress.ConfirmedOffsets)
	var progressMutex sync.Mutex
	for offset := int64(0); offset < max(header.Bytes, 1); offset += partBytes {
		if err := o.checkUnchanged(file); err != nil {
			return append(streams, newFailedConfirmation(err))
		}
		if slices.Contains(confirmedOffsets, offset) {
			continue
		}
		header.Offset, header.PartBytes = offset, min(partBytes, header.Bytes-offset)
		isWritten := false
		streams = append(streams, o.sendStream(ctx, func(output io.Writer) error {
			err := o.sendPart(output, file, content, header)
			isWritten = err == nil
			return err
		}, func() {
			progressMutex.Lock()
			defer progressMutex.Unlock()
			if progress.ConfirmedOffsets = append(progress.ConfirmedOffsets, offset); progress.File.Bytes > partBytes {
				o.saveProgress(file.name, progress)
			}
		}))
		if !isWritten {
			break
		}
	}
	return streams
}

// sendPart withholds the last byte of a file that has changed, so that the ground discards the part.
func (o *outbox) sendPart(output io.Writer, file *outboxFile, content io.ReaderAt, header protocol.Receipt) error {
	return writeCompressedReply(output, header, func(encoder io.Writer) error {
		part := io.NewSectionReader(content, header.Offset, header.PartBytes)
		_, err := io.CopyN(encoder, part, header.PartBytes-1)
		if err = cmp.Or(err, o.checkUnchanged(file)); err == nil {
			_, err = io.CopyN(encoder, part, 1)
		}
		return err
	})
}

// outboxProgress is the record of a file's confirmed parts. Losing it only repeats them.
type outboxProgress struct {
	File protocol.File
	// ModifiedAt and StartedAt are in Unix nanoseconds.
	ModifiedAt, StartedAt int64
	ConfirmedOffsets      []int64
}

func getProgressName(name string) string {
	return path.Join(partialDirectory, protocol.HashNames(outboxDirectory, name))
}

// loadProgress ignores the record of other content, and one that is old enough for the inbox to expire its first parts soon.
func (o *outbox) loadProgress(name string, header protocol.Receipt) (progress outboxProgress) {
	encoded, _ := o.root.ReadFile(getProgressName(name))
	err := wire.DecodeFile(encoded, &progress)
	if err != nil || progress.File != header.File || progress.ModifiedAt != header.ModifiedAt || time.Since(time.Unix(0, progress.StartedAt)).Abs() > partialRetention {
		return outboxProgress{File: header.File, ModifiedAt: header.ModifiedAt, StartedAt: time.Now().UnixNano()}
	}
	return progress
}

func (o *outbox) saveProgress(name string, progress outboxProgress) {
	if err := protocol.WriteAtomically(o.root, partialDirectory, getProgressName(name), 0, protocol.CopyFrom(bytes.NewReader(wire.EncodeFile(progress)))); err != nil {
		o.Logger.Warn("cannot record the progress of an outbox file", "path", name, "error", err)
	}
}
