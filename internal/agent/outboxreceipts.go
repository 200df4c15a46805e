package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file lets a restarted agent wait for the streams that an earlier one left on the spacecraft, instead of sending their files again.

const (
	streamRecordPrefix  = partialDirectory + "/stream-"
	receiptPollInterval = time.Second
	// After receiptTimeout without an answer, the files of earlier streams are sent again.
	receiptTimeout = 5 * time.Minute
)

var (
	errNoReceipt = errors.New("the spacecraft no longer has the stream that an earlier agent sent")
	errInDoubt   = errors.New("the gateways may have saved the stream")
)

// streamContent identifies a whole file, or with TransferID one part.
type streamContent struct {
	// Path is protocol.EncodePath of the file's name.
	Path       string
	ModifiedAt int64
	TransferID string `cbor:",omitempty"`
	Offset     int64  `cbor:",omitempty"`
}

func (f *outboxFile) describeContent(transferID string, offset int64) streamContent {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return streamContent{protocol.EncodePath(f.name), f.info.ModTime().UnixNano(), transferID, offset}
}

// sentContent has the digest of the whole file.
type sentContent struct {
	streamContent
	Digest protocol.Digest
}

// streamRecord exists from a stream's last write until its confirmation.
type streamRecord struct {
	Key      receipt.Key
	Contents []sentContent
}

func getStreamRecordName(key receipt.Key) string {
	return fmt.Sprintf("%s%x-%x", streamRecordPrefix, key.Number, key.Port)
}

// earlierStream is one that an earlier agent has recorded.
type earlierStream struct {
	key receipt.Key
	// isSettled is closed once receipt is no longer waiting.
	isSettled chan struct{}
	receipt   receipt.Receipt
}

type earlierContent struct {
	stream *earlierStream
	digest protocol.Digest
}

// queryReceipts sets the Nonce of query.
func (a *agent) queryReceipts(query receipt.Query) (answer receipt.Answer, err error) {
	query.Nonce = rand.Uint64()
	encoded, err := a.querySpacecraft(wire.Encode(query))
	if err == nil {
		_, err = wire.Decode(encoded, &answer)
	}
	if err == nil && (answer.Nonce != query.Nonce || len(answer.Receipts) != len(query.Keys)) {
		err = fmt.Errorf("the answer has nonce %d and %d receipts, expected %d and %d", answer.Nonce, len(answer.Receipts), query.Nonce, len(query.Keys))
	}
	return answer, err
}

// openInboxStream returns the zero key if the spacecraft does not name the stream. It asks before the next connection to inboxPort,
// because behind a NAT the source port identifies only the latest one. Each port for files has one writer, and reportDialMutex orders the others.
func (a *agent) openInboxStream(ctx context.Context, inboxPort fleet.InboxPort, needsKey bool) (net.Conn, receipt.Key, error) {
	if inboxPort.IsReport {
		a.reportDialMutex.Lock()
		defer a.reportDialMutex.Unlock()
	}
	connection, err := a.Dial(ctx, netip.AddrPortFrom(fleet.InboxAddress, inboxPort.Encode()))
	if err != nil || !needsKey {
		return connection, receipt.Key{}, err
	}
	source, _ := netip.ParseAddrPort(connection.LocalAddr().String()) // Port 0 has no stream.
	answer, err := a.queryReceipts(receipt.Query{SourcePort: source.Port(), InboxPort: inboxPort.Encode(), IsLatest: true})
	if err == nil && answer.Key.Number != 0 {
		return connection, answer.Key, nil
	}
	if !inboxPort.IsReport {
		a.keys.signalUnnamedStream()
	}
	return connection, receipt.Key{}, nil
}

func convertStreamKey(key receipt.Key) protocol.StreamKey {
	return protocol.StreamKey{Number: key.Number, Port: key.Port}
}

// isStreamUnsent reports whether the spacecraft says that the end of a stream never left it.
func (a *agent) isStreamUnsent(key receipt.Key) bool {
	answer, err := a.queryReceipts(receipt.Query{Keys: []receipt.Key{key}})
	return err == nil && answer.Receipts[0].State == receipt.StateUnsent
}

// loadEarlierStreams fills earlierContents, and returns the streams that may still wait on board.
func (a *agent) loadEarlierStreams() (waiting []*earlierStream) {
	names, _ := fs.Glob(a.root.FS(), streamRecordPrefix+"*") // Without a record, its files are sent again.
	contents := map[*earlierStream][]sentContent{}
	for _, name := range names {
		if record := new(streamRecord); a.loadRecord(name, record) == nil {
			contents[&earlierStream{key: record.Key, isSettled: make(chan struct{})}] = record.Contents
		}
	}
	waiting, _ = a.pollReceipts(slices.Collect(maps.Keys(contents)))
	for stream, sent := range contents {
		if stream.receipt.State != receipt.StateConfirmed && stream.hasSettled() {
			continue
		}
		for _, content := range sent {
			a.earlierContents.Store(content.streamContent, append(a.takeEarlierContents(content.streamContent), earlierContent{stream, content.Digest}))
		}
	}
	return waiting
}

// listEarlierFiles returns the whole files of which earlierContents has a part.
func (a *agent) listEarlierFiles() map[streamContent]bool {
	files := map[streamContent]bool{}
	for key := range a.earlierContents.Range {
		content := key.(streamContent)
		files[streamContent{Path: content.Path, ModifiedAt: content.ModifiedAt}] = true
	}
	return files
}

func (s *earlierStream) hasSettled() bool {
	select {
	case <-s.isSettled:
		return true
	default:
		return false
	}
}

// pollReceipts settles streams, and returns the others.
func (a *agent) pollReceipts(streams []*earlierStream) (waiting []*earlierStream, err error) {
	for batch := range slices.Chunk(streams, receipt.MaxKeyCount) {
		var query receipt.Query
		for _, stream := range batch {
			query.Keys = append(query.Keys, stream.key)
		}
		var answer receipt.Answer
		if err == nil {
			answer, err = a.queryReceipts(query)
		}
		for index, stream := range batch {
			if err != nil || answer.Receipts[index].State == receipt.StateWaiting {
				waiting = append(waiting, stream)
			} else {
				a.settleStream(stream, answer.Receipts[index])
			}
		}
	}
	return waiting, err
}

func (a *agent) settleStream(stream *earlierStream, final receipt.Receipt) {
	if stream.receipt = final; final.State != receipt.StateConfirmed {
		_ = a.root.Remove(getStreamRecordName(stream.key)) // The next agent would get the same receipt.
	}
	close(stream.isSettled)
}

// watchEarlierStreams returns once all of waiting have settled, or ctx has ended.
func (a *agent) watchEarlierStreams(ctx context.Context, waiting []*earlierStream) {
	for answeredAt := time.Now(); len(waiting) > 0 && sleep.For(ctx, receiptPollInterval) == nil; {
		var err error
		if waiting, err = a.pollReceipts(waiting); err == nil {
			answeredAt = time.Now()
		} else if time.Since(answeredAt) >= receiptTimeout {
			for _, stream := range waiting {
				a.settleStream(stream, receipt.Receipt{})
			}
			return
		}
	}
}

// takeEarlierContents can return several, because a payload without a real-time clock repeats its file times.
func (a *agent) takeEarlierContents(content streamContent) []earlierContent {
	stored, _ := a.earlierContents.LoadAndDelete(content)
	candidates, _ := stored.([]earlierContent)
	return candidates
}

// awaitEarlierStream is sendStream for a stream that the spacecraft has already. Its record lasts until onConfirmed has returned the result.
func (o *outbox) awaitEarlierStream(ctx context.Context, stream *earlierStream, onConfirmed func(protocol.StreamKey) error) confirmation {
	result := make(confirmation, 1)
	o.confirmations.Go(func() {
		select {
		case <-ctx.Done():
			result <- ctx.Err()
			return
		case <-stream.isSettled:
		}
		if stream.receipt.State != receipt.StateConfirmed {
			result <- errNoReceipt
			return
		}
		err := onConfirmed(convertStreamKey(stream.key))
		if err == nil || ctx.Err() == nil {
			_ = o.root.Remove(getStreamRecordName(stream.key)) // Otherwise it lasts for partialRetention.
		}
		result <- err
	})
	return result
}

// adoptFiles starts to wait for the due files that earlier streams have whole.
func (o *outbox) adoptFiles(ctx context.Context, scan *outboxScan) {
	adopted := map[*earlierStream][]*outboxFile{}
	for _, file := range scan.due {
		content := file.describeContent("", 0)
		if _, wasSent := o.earlierContents.Load(content); !wasSent || !o.claimFile(ctx, file, scan) {
			continue
		}
		candidates := o.takeEarlierContents(content)
		if index := slices.IndexFunc(candidates, func(earlier earlierContent) bool { return o.hasDigest(file.name, earlier.digest) }); index >= 0 {
			earlier := candidates[index]
			file.digest, adopted[earlier.stream] = earlier.digest, append(adopted[earlier.stream], file)
			file.transfer = protocol.Transfer{Streams: []protocol.StreamKey{convertStreamKey(earlier.stream.key)}}
			file.markWritten()
		} else {
			file.changeState(fileSending, fileIdle) // The next scan checks its lifetime.
		}
	}
	for stream, files := range adopted {
		o.finishTransfer(ctx, o.awaitEarlierStream(ctx, stream, func(protocol.StreamKey) error {
			_, err := o.findMissingStreams(ctx, files[0].transfer)
			return err
		}).waitForResult, files...)
	}
}
