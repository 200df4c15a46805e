package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/netip"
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
	var checksums partChecksums
	content, header, err := o.openDownload(protocol.Request{File: protocol.File{Path: file.name}}, &checksums)
	if err != nil {
		return newFailedConfirmation(err).waitForResult
	}
	defer content.Close()
	file.digest, header.Path = header.Digest, protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/"))
	progress := o.loadProgress(ctx, file.name, header)
	if header.Bytes > partBytes {
		header.Status, header.TransferID, file.transferID = protocol.StatusPart, progress.TransferID, progress.TransferID
	}
	confirmedOffsets, partCount := slices.Clone(progress.ConfirmedOffsets), max((header.Bytes+partBytes-1)/partBytes, 1)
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
		streams = append(streams, o.sendStream(ctx, port, func(output io.Writer) error {
			err = o.sendPart(output, file, content, header, checksums)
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
func (o *outbox) sendPart(output io.Writer, file *outboxFile, content io.ReaderAt, header protocol.Receipt, checksums partChecksums) error {
	return writeCompressedReply(output, header, func(encoder io.Writer) error {
		checksum := crc32.NewIEEE()
		part := io.TeeReader(io.NewSectionReader(content, header.Offset, header.PartBytes), checksum)
		_, copyErr := io.CopyN(encoder, part, header.PartBytes-1)
		lastByte, err := io.ReadAll(part)
		if err = cmp.Or(copyErr, err, o.checkUnchanged(file)); err != nil {
			return err
		}
		if header.PartBytes == 0 || checksum.Sum32() != checksums.values[header.Offset/partBytes] {
			return fmt.Errorf("the content of %s changed during its transfer", file.name)
		}
		_, err = encoder.Write(lastByte)
		return err
	})
}

// partChecksums has the CRC-32 of each part of the content that is written to it.
type partChecksums struct {
	values    []uint32
	byteCount int64
}

func (c *partChecksums) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if c.byteCount%partBytes == 0 {
			c.values = append(c.values, 0)
		}
		length, last := min(int64(len(remaining)), partBytes-c.byteCount%partBytes), &c.values[len(c.values)-1]
		*last = crc32.Update(*last, crc32.IEEETable, remaining[:length])
		remaining, c.byteCount = remaining[length:], c.byteCount+length
	}
	return len(data), nil
}
