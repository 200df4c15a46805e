package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// The inbox's FIN says that the ground had one stream at that time. It permits a removal only of whole files, and only for confirmationLifetime.
// Any other removal needs the ground's answer to a query, which this file sends.

const (
	confirmationLifetime = time.Minute
	minQueryDelay        = 250 * time.Millisecond
	maxQueryDelay        = 30 * time.Second
	// A query has at most maxQueriedStreamCount streams, or one transfer.
	maxQueriedStreamCount = 4096
	// After promptAnswerTimeout, a query is left to the spacecraft, and the next one starts, up to maxOpenQueryCount.
	// From then on a full query is followed by the next at once, because the payload may soon be switched off.
	promptAnswerTimeout = 5 * time.Second
	maxOpenQueryCount   = 128
)

var errMissingOnGround = errors.New("the ground no longer has a stream that it has confirmed")

// transferQueries has the transfers that wait for the next query.
type transferQueries struct {
	mutex   sync.Mutex
	waiting []queriedTransfer
	// isActive says that a goroutine sends the queries.
	isActive  bool
	openCount atomic.Int64
	// earlierAnswers has, by identifyTransfer, the states that the spacecraft has kept for an earlier agent.
	earlierAnswers sync.Map
	// answerKeys has the receipt.Key of the query for each of those with IsSaved.
	answerKeys sync.Map
	// unverifiedIDs has the identifyTransfer of each transfer whose latest answer is an earlier one that a restore may have outdated.
	unverifiedIDs sync.Map
}

type queriedTransfer struct {
	protocol.Transfer
	// result gets an earlier answer, if there is one, and the query's. The first counts.
	result chan protocol.TransferState
}

// findMissingStreams waits until the ground has saved all of transfer, or lacks the streams whose indexes it returns with errMissingOnGround.
func (o *outbox) findMissingStreams(ctx context.Context, transfer protocol.Transfer) (indexes []int, err error) {
	if len(transfer.Streams) == 0 {
		return nil, errMissingOnGround
	}
	for delay := minQueryDelay; ; delay = min(2*delay, maxQueryDelay) {
		switch state := o.queryTransfer(ctx, transfer); {
		case len(state.MissingIndexes) > 0:
			return state.MissingIndexes, errMissingOnGround
		case state.IsSaved:
			return nil, nil
		}
		if err := sleep.For(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// queryTransfer returns the zero state if the query fails.
func (o *outbox) queryTransfer(ctx context.Context, transfer protocol.Transfer) protocol.TransferState {
	queries, result := &o.queries, make(chan protocol.TransferState, 2)
	queries.mutex.Lock()
	if queries.waiting = append(queries.waiting, queriedTransfer{transfer, result}); !queries.isActive {
		queries.isActive = true
		o.confirmations.Go(func() { o.sendQueries(ctx) })
	}
	queries.mutex.Unlock()
	return <-result // Each query ends with ctx.
}

// takeBatch returns nil, and clears isActive, if no transfer waits. isDelayed says that an earlier query is.
func (a *agent) takeBatch(isDelayed bool) (batch []queriedTransfer, isFull bool) {
	q := &a.queries
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isDelayed {
		q.waiting = a.useEarlierAnswers(q.waiting)
	}
	for streamCount := 0; len(q.waiting) > 0 && len(batch) < protocol.MaxQueriedTransferCount; q.waiting = q.waiting[1:] {
		if streamCount += len(q.waiting[0].Streams); streamCount > maxQueriedStreamCount && batch != nil {
			break
		}
		batch = append(batch, q.waiting[0])
	}
	q.isActive = batch != nil
	return batch, len(q.waiting) > 0
}

func (o *outbox) sendQueries(ctx context.Context) {
	for {
		isDelayed := o.queries.openCount.Load() > 0
		batch, isFull := o.takeBatch(isDelayed)
		if batch == nil {
			return
		}
		isNextDue, openCount := make(chan struct{}, 2), o.queries.openCount.Add(1)
		o.confirmations.Go(func() {
			o.queryBatch(ctx, batch, func() {
				if o.useEarlierAnswers(batch); o.queries.openCount.Load() < maxOpenQueryCount {
					isNextDue <- struct{}{}
				}
			})
			o.queries.openCount.Add(-1)
			isNextDue <- struct{}{}
		})
		if !isDelayed || !isFull || openCount >= maxOpenQueryCount {
			<-isNextDue
		}
	}
}

func (o *outbox) queryBatch(ctx context.Context, batch []queriedTransfer, onDelayed func()) {
	transfers := make([]protocol.Transfer, len(batch))
	for index, queried := range batch {
		transfers[index] = queried.Transfer
	}
	states, err := o.sendQuery(ctx, transfers, onDelayed)
	if err == nil && len(states) != len(batch) {
		err = fmt.Errorf("the answer has %d states, expected %d", len(states), len(batch))
	}
	if err != nil {
		if states = make([]protocol.TransferState, len(batch)); ctx.Err() == nil {
			o.Logger.Warn("sent outbox files are kept until the gateways answer", "transfer_count", len(batch), "error", err)
			_ = sleep.For(ctx, inboxRedialDelay) // Each refusal is an event.
		}
	}
	for index, queried := range batch {
		transferID := identifyTransfer(queried.Transfer)
		if o.queries.earlierAnswers.Delete(transferID); states[index].IsSaved {
			o.queries.unverifiedIDs.Delete(transferID)
		}
		queried.result <- states[index]
	}
}

// sendQuery calls onDelayed once it has left the query to the spacecraft, and goes on waiting.
func (o *outbox) sendQuery(ctx context.Context, transfers []protocol.Transfer, onDelayed func()) (states []protocol.TransferState, err error) {
	connection, key, err := o.openInboxStream(ctx, fleet.InboxReportPort, true)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	sendFIN := sync.OnceValue(func() error { return closeWrite(connection) })
	readCtx, finishRead := context.WithCancel(ctx)
	if _, err = connection.Write(protocol.EncodeTransferMessage(transfers)); err == nil {
		o.confirmations.Go(func() {
			answerCtx, cancel := context.WithTimeout(readCtx, promptAnswerTimeout)
			defer cancel()
			if o.queries.openCount.Load() == 1 { // Otherwise an earlier query is delayed, so this one will be too.
				<-answerCtx.Done()
			}
			if readCtx.Err() != nil {
				return
			}
			name := o.saveQueryRecord(key, transfers)
			if name == "" || sendFIN() != nil {
				return
			}
			if <-answerCtx.Done(); readCtx.Err() == nil {
				onDelayed()
			}
			if <-readCtx.Done(); ctx.Err() == nil {
				_ = o.root.Remove(name) // Otherwise the next agent does.
			}
		})
		states, err = protocol.ReadTransferMessage[protocol.TransferState](connection)
	}
	finishRead()
	isAnswered := err == nil
	o.confirmations.Go(func() { // A close before the inbox's FIN could fail the stream, with an event.
		defer stopClosing()
		defer connection.Close()
		if isAnswered && sendFIN() == nil {
			_, _ = io.Copy(io.Discard, connection)
		}
	})
	return states, err
}

// renewConfirmations queries the files whose removal is due, and whose confirmation is too old for it. A missing one is sent again.
func (o *outbox) renewConfirmations(ctx context.Context, scan *outboxScan) {
	filesByStream := map[protocol.StreamKey][]*outboxFile{}
	renewFiles := func(files ...*outboxFile) {
		o.confirmations.Go(func() {
			_, err := o.findMissingStreams(ctx, files[0].transfer)
			for _, file := range files {
				file.finishQuery(err, o.latestScan.Load().time)
			}
		})
	}
	for _, file := range scan.stale {
		switch {
		case !file.startQuery(scan.time):
		case len(file.transfer.Streams) == 1:
			stream := file.transfer.Streams[0]
			filesByStream[stream] = append(filesByStream[stream], file)
		default:
			renewFiles(file)
		}
	}
	for _, files := range filesByStream {
		renewFiles(files...)
	}
}

// startQuery returns false if the file needs no query, or has one.
func (f *outboxFile) startQuery(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state != fileConfirmed || f.isQueried || f.isConfirmationCurrent(now) {
		return false
	}
	f.isQueried = true
	return true
}

func (f *outboxFile) finishQuery(err error, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isQueried = false; err == nil {
		f.confirmedAt = now
	} else if errors.Is(err, errMissingOnGround) && f.state == fileConfirmed {
		f.state, f.mayHaveArrived = fileIdle, true
	}
}

func (f *outboxFile) isConfirmationCurrent(now time.Time) bool {
	return !f.confirmedAt.IsZero() && now.Sub(f.confirmedAt) < confirmationLifetime
}

// listStreams follows the confirmation of all parts.
func (t *partedTransfer) listStreams() (transfer protocol.Transfer) {
	for offset := int64(0); offset < max(t.progress.File.Bytes, 1); offset += partBytes {
		transfer.Streams = append(transfer.Streams, t.progress.Streams[offset])
	}
	return transfer
}

// confirmWholeFile follows the confirmation of all parts. It forgets those that the ground lacks, so that the next attempt sends them.
func (t *partedTransfer) confirmWholeFile(ctx context.Context) error {
	header := protocol.Receipt{File: t.progress.File, TransferID: t.progress.TransferID}
	header.SetModificationTime(time.Unix(0, t.progress.ModifiedAt))
	header.ClockOffset = t.getClockOffset()
	transfer := t.listStreams()
	transfer.Header = &header
	indexes, err := t.findMissingStreams(ctx, transfer)
	if t.file.transfer = transfer; !errors.Is(err, errMissingOnGround) {
		return err
	}
	t.updateProgress(func(progress *outboxProgress) {
		progress.ConfirmedOffsets = slices.DeleteFunc(progress.ConfirmedOffsets, func(offset int64) bool {
			return slices.Contains(indexes, int(offset/partBytes))
		})
	})
	return fmt.Errorf("%w, so %d parts are sent again; %w", err, len(indexes), errInDoubt)
}
