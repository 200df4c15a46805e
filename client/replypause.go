package client

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A read without progress checks for a pause after minPauseCheckInterval, and then less and less often.
const minPauseCheckInterval, maxPauseCheckInterval = time.Second, time.Minute

// A reply that was paused may get only a short window, because other replies fill the limit. From then on, a read without
// progress first checks after minPauseRecheckInterval. Each check that finds no pause doubles that, up to minPauseCheckInterval.
const minPauseRecheckInterval = 20 * time.Millisecond

// ReadReplyWithPauseHandler is ReadReply. While destination has all saved bytes and the rest waits at the customer's downlink limit,
// it repeatedly calls handlePause, on another goroutine, with the end of those bytes. AcknowledgeReply of them lets the reply continue.
// An error of handlePause ends the read.
func (c *Client) ReadReplyWithPauseHandler(ctx context.Context, id string, offset uint64, destination io.Writer, handlePause func(offset uint64) error) (uint64, error) {
	var writtenEnd atomic.Uint64
	writtenEnd.Store(offset)
	progressed := make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	watchCtx, stopWatching := context.WithCancel(ctx)
	group.Go(func() error { return c.watchReplyPause(watchCtx, id, &writtenEnd, progressed, handlePause) })
	group.Go(func() error {
		defer stopWatching()
		_, err := c.ReadReply(ctx, id, offset, writerFunc(func(data []byte) error {
			byteCount, err := destination.Write(data)
			writtenEnd.Add(uint64(byteCount))
			select {
			case progressed <- struct{}{}:
			default:
			}
			return err
		}))
		return err
	})
	err := group.Wait()
	return writtenEnd.Load(), err
}

// watchReplyPause gets a value from progressed after each change of writtenEnd.
func (c *Client) watchReplyPause(ctx context.Context, id string, writtenEnd *atomic.Uint64, progressed <-chan struct{}, handlePause func(offset uint64) error) error {
	firstInterval := minPauseCheckInterval
	for interval := firstInterval; ; {
		offset := writtenEnd.Load()
		select {
		case <-ctx.Done():
			return nil
		case <-progressed:
			interval = firstInterval
			continue
		case <-time.After(interval):
		}
		firstInterval, interval = min(2*firstInterval, minPauseCheckInterval), min(2*interval, maxPauseCheckInterval)
		// The read reports a lasting error.
		if stream, err := c.GetStream(ctx, id); err == nil && stream.IsReplyPaused && stream.ReplySavedBytes == offset {
			if err := handlePause(offset); err != nil {
				return err
			}
			firstInterval, interval = minPauseRecheckInterval, max(interval, 2*minPauseCheckInterval)
		}
	}
}
