package client

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// A read without progress checks for a pause after minPauseCheckInterval, and then less and less often.
const minPauseCheckInterval, maxPauseCheckInterval = time.Second, time.Minute

// ReadReplyWithPauseHandler is ReadReply. While destination has all saved bytes and the rest waits at the customer's downlink limit,
// it repeatedly calls handlePause, on another goroutine, with the end of those bytes. AcknowledgeReply of them lets the reply continue.
// An error of handlePause ends the read.
func (c *Client) ReadReplyWithPauseHandler(ctx context.Context, id string, offset uint64, destination io.Writer, handlePause func(offset uint64) error) (uint64, error) {
	var writtenEnd atomic.Uint64
	writtenEnd.Store(offset)
	group, ctx := errgroup.WithContext(ctx)
	watchCtx, stopWatching := context.WithCancel(ctx)
	group.Go(func() error { return c.watchReplyPause(watchCtx, id, &writtenEnd, handlePause) })
	group.Go(func() error {
		defer stopWatching()
		_, err := c.ReadReply(ctx, id, offset, writerFunc(func(data []byte) error {
			byteCount, err := destination.Write(data)
			writtenEnd.Add(uint64(byteCount))
			return err
		}))
		return err
	})
	err := group.Wait()
	return writtenEnd.Load(), err
}

func (c *Client) watchReplyPause(ctx context.Context, id string, writtenEnd *atomic.Uint64, handlePause func(offset uint64) error) error {
	interval, idleTime := minPauseCheckInterval, time.Duration(0)
	for offset := writtenEnd.Load(); sleep.For(ctx, minPauseCheckInterval) == nil; {
		if current := writtenEnd.Load(); current != offset {
			offset, interval, idleTime = current, minPauseCheckInterval, 0
			continue
		}
		if idleTime += minPauseCheckInterval; idleTime < interval {
			continue
		}
		interval, idleTime = min(2*interval, maxPauseCheckInterval), 0
		// The read reports a lasting error.
		if stream, err := c.GetStream(ctx, id); err == nil && stream.IsReplyPaused && stream.ReplySavedBytes == offset {
			if err := handlePause(offset); err != nil {
				return err
			}
		}
	}
	return nil
}
