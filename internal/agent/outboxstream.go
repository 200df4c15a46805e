package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// partBytes is the most of a file that one stream carries. A confirmed part is not sent again after a reboot.
	partBytes        = 16 << 20
	copyBufferBytes  = 128 << 10
	inboxRedialDelay = time.Second
	// endedLifetime is the protocol.OutboxHeader.Lifetime of an overdue file, because 0 means none.
	endedLifetime = time.Nanosecond
)

// confirmation gets one value: nil once the gateways have saved a whole stream.
type confirmation chan error

func (c confirmation) waitForResult() error { return <-c }

func newFailedConfirmation(err error) confirmation {
	result := make(confirmation, 1)
	result <- err
	return result
}

// sendStream returns once write's bytes have left the agent. The inbox's FIN confirms them, and onConfirmed gets the bytes before that FIN.
func (o *outbox) sendStream(ctx context.Context, port fleet.InboxPort, write func(io.Writer) error, onConfirmed func(answer []byte)) confirmation {
	select {
	case o.streamSlots <- struct{}{}:
	case <-ctx.Done():
		return newFailedConfirmation(ctx.Err())
	}
	connection, err := o.Dial(ctx, netip.AddrPortFrom(fleet.InboxAddress, port.Encode()))
	if err != nil {
		<-o.streamSlots
		_ = sleep.For(ctx, inboxRedialDelay) // Each refusal is an event, and the next file would get one too.
		return newFailedConfirmation(err)
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = cmp.Or(write(connection), closeWrite(connection))
	result := make(confirmation, 1)
	o.confirmations.Go(func() {
		defer func() { <-o.streamSlots }()
		defer connection.Close()
		defer stopClosing()
		var answer []byte
		if err == nil {
			answer, err = io.ReadAll(connection)
		}
		if err == nil {
			onConfirmed(answer)
		}
		result <- err
	})
	return result
}

// buildHeader returns the header and port of a stream with files, which have one rule.
func (o *outbox) buildHeader(files ...*outboxFile) (protocol.OutboxHeader, fleet.InboxPort) {
	header, rule := protocol.OutboxHeader{ClockOffset: o.getClockOffset()}, files[0].rule
	if rule.isNewestFirst {
		header.NewestAt = max(files[0].writtenAt.UnixMilli(), 1)
	}
	if rule.lifetime > 0 {
		oldest := slices.MinFunc(files, func(a, b *outboxFile) int { return a.writtenAt.Compare(b.writtenAt) })
		header.Lifetime = max(rule.lifetime-time.Since(oldest.writtenAt), endedLifetime)
	}
	return header, fleet.InboxPort{Priority: o.priority, HasSchedule: rule.isNewestFirst || rule.lifetime > 0}
}

func (o *outbox) checkUnchanged(file *outboxFile) error {
	latest, err := o.root.Lstat(file.name)
	if err == nil && !isUnchangedExceptCtime(file.info, latest) {
		err = fmt.Errorf("%s changed during its transfer", file.name)
	}
	return err
}

// sendSmallFiles sends one batch. A file that has changed since the scan, or cannot be read, is left for a later one.
func (o *outbox) sendSmallFiles(ctx context.Context, files []*outboxFile) {
	failures := map[*outboxFile]error{}
	header, port := o.buildHeader(files...)
	result := o.sendStream(ctx, port, func(output io.Writer) error {
		return o.sendBatch(output, protocol.Receipt{OutboxHeader: header}, func(addFile addFileFunc) {
			for _, file := range files {
				if failures[file] = o.checkUnchanged(file); failures[file] == nil {
					file.digest, failures[file] = addFile(file.name)
				}
			}
		})
	}, func([]byte) {})
	var sentFiles []*outboxFile
	for _, file := range files {
		if err := failures[file]; err != nil {
			o.finishTransfer(ctx, newFailedConfirmation(err).waitForResult, file)
		} else {
			sentFiles = append(sentFiles, file)
		}
	}
	if len(sentFiles) > 0 {
		o.finishTransfer(ctx, result.waitForResult, sentFiles...)
	}
}

// sendLargeFile sends each part that is not confirmed yet. The result waits until the gateways have saved all parts.
func (o *outbox) sendLargeFile(ctx context.Context, file *outboxFile) (waitForConfirmation func() error) {
	content, err := protocol.OpenForReading(o.root, file.name)
	if err != nil {
		return newFailedConfirmation(err).waitForResult
	}
	defer content.Close()
	header, parts, err := hashParts(content)
	if err != nil {
		return newFailedConfirmation(err).waitForResult
	}
	file.digest, header.Path = header.Digest, protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/"))
	progress := o.loadProgress(ctx, file.name, header)
	if header.Bytes > partBytes {
		header.Status, header.TransferID, file.transferID = protocol.StatusPart, progress.TransferID, progress.TransferID
	}
	confirmedOffsets, partCount := slices.Clone(progress.ConfirmedOffsets), int64(len(parts))
	updateConfirmedBytes := func() { file.confirmedBytes.Store(min(int64(len(progress.ConfirmedOffsets))*partBytes, file.size)) }
	updateConfirmedBytes()
	var progressMutex sync.Mutex
	var streams []confirmation
	for offset := int64(0); offset < partCount*partBytes && err == nil; offset += partBytes {
		if err = o.checkUnchanged(file); err != nil || slices.Contains(confirmedOffsets, offset) {
			continue
		}
		header.Offset, header.PartBytes, err = offset, min(partBytes, header.Bytes-offset), net.ErrClosed
		var port fleet.InboxPort
		if header.OutboxHeader, port = o.buildHeader(file); header.Lifetime == endedLifetime {
			err = fmt.Errorf("the lifetime of %s has ended", file.name)
			break
		}
		if header.EndState = parts[offset/partBytes].endState; offset > 0 {
			header.StartState = parts[offset/partBytes-1].endState
		}
		streams = append(streams, o.sendStream(ctx, port, func(output io.Writer) error {
			err = o.sendPart(output, file, content, header, parts[offset/partBytes].checksum)
			return err
		}, func(answer []byte) {
			progressMutex.Lock()
			defer progressMutex.Unlock()
			if progress.Generation != string(answer) { // A restore or a recovery override may have lost the earlier parts.
				progress.Generation, progress.ConfirmedOffsets = string(answer), nil
			}
			if progress.ConfirmedOffsets = append(progress.ConfirmedOffsets, offset); progress.File.Bytes > partBytes {
				o.saveProgress(file.name, progress)
			}
			updateConfirmedBytes()
		}))
	}
	if err == nil {
		delete(o.unfinishedTransfers, file.name)
	} else if progress.isNew && header.Bytes > partBytes {
		o.unfinishedTransfers[file.name] = header.TransferID
	}
	return func() error {
		var streamErr error
		for _, result := range streams {
			streamErr = cmp.Or(streamErr, <-result)
		}
		if int64(len(progress.ConfirmedOffsets)) < partCount {
			return cmp.Or(streamErr, err, errors.New("the gateways may have lost the earlier parts in a restore or a recovery override"))
		}
		return cmp.Or(streamErr, err)
	}
}

// sendPart withholds the last byte of a file that has changed, so that the ground discards the part.
func (o *outbox) sendPart(output io.Writer, file *outboxFile, content io.ReaderAt, header protocol.Receipt, expectedChecksum uint32) error {
	return writeCompressedReply(output, header, func(encoder io.Writer) error {
		checksum, lastByte := crc32.NewIEEE(), make([]byte, 1)
		copyErr := copyRange(io.MultiWriter(encoder, checksum), content, header.Offset, max(header.PartBytes-1, 0))
		_, err := content.ReadAt(lastByte, header.Offset+header.PartBytes-1)
		if err = cmp.Or(copyErr, err, o.checkUnchanged(file)); err != nil {
			return err
		}
		if crc32.Update(checksum.Sum32(), crc32.IEEETable, lastByte) != expectedChecksum {
			return fmt.Errorf("the content of %s changed during its transfer", file.name)
		}
		_, err = encoder.Write(lastByte)
		return err
	})
}

// partDigest describes one part of a file.
type partDigest struct {
	checksum uint32
	// endState is protocol.OutboxHeader.EndState.
	endState []byte
}

// hashParts reads all of a regular file. It returns the header of its parts, and at least one part.
func hashParts(content *os.File) (header protocol.Receipt, parts []partDigest, err error) {
	info, err := content.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return header, nil, cmp.Or(err, fmt.Errorf("%s is not a regular file", content.Name()))
	}
	fileHash := sha256.New()
	for offset := int64(0); offset < info.Size() || len(parts) == 0; offset += partBytes {
		checksum := crc32.NewIEEE()
		if err := copyRange(io.MultiWriter(fileHash, checksum), content, offset, min(partBytes, info.Size()-offset)); err != nil {
			return header, nil, err
		}
		parts = append(parts, partDigest{checksum.Sum32(), protocol.EncodeHashState(fileHash)})
	}
	parts[len(parts)-1].endState = nil
	header.Status, header.File = protocol.StatusOK, protocol.File{Bytes: info.Size(), Mode: info.Mode().Perm(), Digest: protocol.Digest(fileHash.Sum(nil))}
	header.SetModificationTime(info.ModTime())
	return header, parts, nil
}

// copyRange fails if content ends before byteCount bytes.
func copyRange(output io.Writer, content io.ReaderAt, offset, byteCount int64) error {
	copiedBytes, err := io.CopyBuffer(output, io.NewSectionReader(content, offset, byteCount), make([]byte, copyBufferBytes))
	if err == nil && copiedBytes < byteCount {
		return io.ErrUnexpectedEOF
	}
	return err
}
