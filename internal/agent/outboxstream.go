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
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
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

// outboxStream is the content of one stream to the inbox.
type outboxStream struct {
	port  fleet.InboxPort
	write func(io.Writer) error
	// listContents, unless nil, is called after write. It returns what a later agent need not send again.
	listContents func() []sentContent
	// onWritten, unless nil, is called once: with nil if write's bytes have left the agent, and otherwise with the cause.
	onWritten func(error)
	// onConfirmed, unless nil, is called after the inbox's FIN.
	onConfirmed func(protocol.StreamKey)
}

// sendStream returns once the stream is connected, and writes it in the background. So streams keep their order on the spacecraft.
func (o *outbox) sendStream(ctx context.Context, stream outboxStream) confirmation {
	result := make(confirmation, 1)
	o.writeSlots <- struct{}{} // Each write ends with ctx.
	connection, key, err := o.dialInbox(ctx, stream)
	previous, written := o.lastWritten, make(chan struct{})
	o.lastWritten = written
	o.confirmations.Go(func() {
		if err == nil {
			defer func() { <-o.streamSlots }()
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			err = cmp.Or(stream.write(&followingWriter{Writer: connection, previous: previous}), closeWrite(connection))
		}
		var contents []sentContent
		if err == nil && stream.listContents != nil {
			contents = stream.listContents()
		}
		if close(written); stream.onWritten != nil {
			stream.onWritten(err)
		}
		if <-o.writeSlots; err == nil {
			err = o.readConfirmation(ctx, connection, stream, key, contents)
		}
		result <- err
	})
	return result
}

// readConfirmation leaves a streamRecord if ctx ends first.
func (o *outbox) readConfirmation(ctx context.Context, connection net.Conn, stream outboxStream, key receipt.Key, contents []sentContent) error {
	if key.Number != 0 {
		o.saveRecord(getStreamRecordName(key), streamRecord{key, contents})
	}
	answer, err := io.ReadAll(connection)
	if err == nil && stream.onConfirmed != nil {
		stream.onConfirmed(o.selectStreamKey(key, answer))
	}
	if key.Number != 0 && (err == nil || ctx.Err() == nil) {
		_ = o.root.Remove(getStreamRecordName(key)) // Otherwise it lasts for partialRetention.
	}
	// Only a stream with a schedule can have a lifetime, and so needs the query.
	if err != nil && (key.Number == 0 || ctx.Err() != nil || !stream.port.HasSchedule || !o.isStreamUnsent(key)) {
		return fmt.Errorf("%w; %w", err, errInDoubt)
	}
	return err
}

// followingWriter blocks after overlapBytes until previous is closed. previous may be nil.
type followingWriter struct {
	io.Writer
	previous  <-chan struct{}
	byteCount int64
}

func (w *followingWriter) Write(data []byte) (int, error) {
	if w.byteCount += int64(len(data)); w.byteCount > overlapBytes && w.previous != nil {
		<-w.previous
	}
	return w.Writer.Write(data)
}

// dialInbox takes one of streamSlots, unless it fails.
func (o *outbox) dialInbox(ctx context.Context, stream outboxStream) (net.Conn, receipt.Key, error) {
	select {
	case o.streamSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, receipt.Key{}, ctx.Err()
	}
	connection, key, err := o.openInboxStream(ctx, stream.port, stream.listContents != nil)
	if err != nil {
		<-o.streamSlots
		_ = sleep.For(ctx, inboxRedialDelay) // Each refusal is an event, and the next file would get one too.
	}
	return connection, key, err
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
	failures, written := map[*outboxFile]error{}, make(chan struct{})
	header, port := o.buildHeader(files...)
	listContents := func() (contents []sentContent) {
		for _, file := range files {
			if failures[file] == nil {
				contents = append(contents, sentContent{file.describeContent("", 0), file.digest})
			}
		}
		return contents
	}
	var transfer protocol.Transfer
	var writeErr error
	onConfirmed := func(key protocol.StreamKey) { transfer.Streams = []protocol.StreamKey{key} }
	onWritten := func(err error) {
		writeErr = err
		close(written)
	}
	result := o.sendStream(ctx, outboxStream{port: port, listContents: listContents, onWritten: onWritten, onConfirmed: onConfirmed, write: func(output io.Writer) error {
		return o.sendBatch(output, protocol.Receipt{OutboxHeader: header}, func(addFile addFileFunc) {
			for _, file := range files {
				if failures[file] = o.checkUnchanged(file); failures[file] == nil {
					file.digest, failures[file] = addFile(file.name)
				}
			}
		})
	}})
	o.confirmations.Go(func() {
		<-written
		var sentFiles []*outboxFile
		for _, file := range files {
			if err := failures[file]; err != nil {
				o.finishTransfer(ctx, newFailedConfirmation(err).waitForResult, file)
			} else if sentFiles = append(sentFiles, file); writeErr == nil {
				file.markWritten()
			}
		}
		if len(sentFiles) == 0 {
			return
		}
		o.finishTransfer(ctx, func() error {
			err := result.waitForResult()
			for _, file := range sentFiles {
				file.transfer = transfer
			}
			return err
		}, sentFiles...)
	})
}

// partedTransfer is one attempt to send a file that has streams of its own.
type partedTransfer struct {
	*outbox
	file    *outboxFile
	content *os.File
	// writes counts the parts that are being written, and streams has the confirmations of all.
	writes  sync.WaitGroup
	streams []confirmation

	mutex    sync.Mutex
	progress outboxProgress
	// writeErr says why a part has not left the agent.
	writeErr error
}

// sendLargeFile sends each part that is not confirmed yet. The result waits until the gateways have all parts at once.
func (o *outbox) sendLargeFile(ctx context.Context, file *outboxFile) (waitForConfirmation func() error) {
	content, err := protocol.OpenForReading(o.root, file.name)
	if err != nil {
		return newFailedConfirmation(err).waitForResult
	}
	header, parts, err := hashParts(content)
	if err != nil {
		return newFailedConfirmation(errors.Join(err, content.Close())).waitForResult
	}
	file.digest, header.Path = header.Digest, protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/"))
	t := &partedTransfer{outbox: o, file: file, content: content, progress: o.loadProgress(ctx, file.name, header)}
	if t.updateConfirmedBytes(); header.Bytes > partBytes {
		header.Status, header.TransferID, file.transferID = protocol.StatusPart, t.progress.TransferID, t.progress.TransferID
		if t.progress.isNew {
			o.saveProgress(file.name, t.progress) // A later agent needs the TransferID of the parts that wait on board.
		}
	}
	confirmedOffsets := slices.Clone(t.progress.ConfirmedOffsets)
	for index := 0; index < len(parts) && t.addWriteError(o.checkUnchanged(file)) == nil; index++ {
		if header.Offset = int64(index) * partBytes; !slices.Contains(confirmedOffsets, header.Offset) {
			t.startPart(ctx, header, parts[:index+1])
		}
	}
	return func() error { return t.waitForParts(ctx, len(parts)) }
}

// startPart sends the last of parts, which starts at header.Offset.
func (t *partedTransfer) startPart(ctx context.Context, header protocol.Receipt, parts []partDigest) {
	part, stream := parts[len(parts)-1], outboxStream{onConfirmed: func(key protocol.StreamKey) { t.confirmPart(header.Offset, key) }}
	content := t.file.describeContent(header.TransferID, header.Offset)
	for _, earlier := range t.takeEarlierContents(content) {
		if earlier.digest == header.Digest {
			t.streams = append(t.streams, t.awaitEarlierStream(ctx, earlier.stream, func(key protocol.StreamKey) (err error) {
				if header.Status != protocol.StatusPart {
					_, err = t.findMissingStreams(ctx, protocol.Transfer{Streams: []protocol.StreamKey{key}})
				}
				if err == nil {
					stream.onConfirmed(key)
				}
				return err
			}))
			return
		}
	}
	stream.listContents = func() []sentContent { return []sentContent{{content, header.Digest}} }
	if header.OutboxHeader, stream.port = t.buildHeader(t.file); header.Lifetime == endedLifetime {
		_ = t.addWriteError(fmt.Errorf("the lifetime of %s has ended", t.file.name))
		return
	}
	if header.PartBytes, header.EndState = min(partBytes, header.Bytes-header.Offset), part.endState; len(parts) > 1 {
		header.StartState = parts[len(parts)-2].endState
	}
	stream.write = func(output io.Writer) error { return t.sendPart(output, t.file, t.content, header, part.checksum) }
	stream.onWritten = func(err error) {
		_ = t.addWriteError(err)
		t.writes.Done()
	}
	t.writes.Add(1)
	t.streams = append(t.streams, t.sendStream(ctx, stream))
}

// addWriteError returns the first error that it was given.
func (t *partedTransfer) addWriteError(err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeErr = cmp.Or(t.writeErr, err)
	return t.writeErr
}

func (t *partedTransfer) confirmPart(offset int64, key protocol.StreamKey) {
	t.updateProgress(func(progress *outboxProgress) {
		if progress.Streams == nil {
			progress.Streams = map[int64]protocol.StreamKey{}
		}
		progress.ConfirmedOffsets, progress.Streams[offset] = append(progress.ConfirmedOffsets, offset), key
	})
}

func (t *partedTransfer) updateProgress(change func(*outboxProgress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change(&t.progress); t.progress.File.Bytes > partBytes && !t.file.isReplaced.Load() {
		t.saveProgress(t.file.name, t.progress)
	}
	t.updateConfirmedBytes()
}

func (t *partedTransfer) updateConfirmedBytes() {
	t.file.confirmedBytes.Store(min(int64(len(t.progress.ConfirmedOffsets))*partBytes, t.file.size))
}

func (t *partedTransfer) waitForParts(ctx context.Context, partCount int) (streamErr error) {
	t.writes.Wait()
	_ = t.content.Close() // It was only read.
	writeErr := t.addWriteError(nil)
	if writeErr == nil {
		t.unfinishedTransfers.Delete(t.file.name)
		t.file.markWritten()
	} else if t.progress.isNew && t.progress.File.Bytes > partBytes {
		t.unfinishedTransfers.Store(t.file.name, t.progress.TransferID)
	}
	for _, result := range t.streams {
		if err := <-result; streamErr == nil || errors.Is(err, errInDoubt) {
			streamErr = err
		}
	}
	switch err := cmp.Or(streamErr, writeErr); {
	case err != nil || t.file.isReplaced.Load():
		return err
	case len(t.progress.ConfirmedOffsets) < partCount:
		return fmt.Errorf("%d parts are confirmed, expected %d", len(t.progress.ConfirmedOffsets), partCount)
	case partCount > 1:
		return t.confirmWholeFile(ctx)
	}
	t.file.transfer = t.listStreams()
	return nil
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
