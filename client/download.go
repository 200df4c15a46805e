package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// writerFunc adapts a function that consumes all of data to io.Writer.
type writerFunc func(data []byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }

// ReadReply copies the payload's bytes from offset on to destination, waiting
// across passes, and returns the offset that it reached. The error is nil only
// after the payload's FIN; after a RST it has api.CodeStreamCut. The bytes stay in custody.
func (c *Client) ReadReply(ctx context.Context, id string, offset uint64, destination io.Writer) (uint64, error) {
	return c.downloadBytes(ctx, buildStreamPath(id)+"/reply?", offset, destination, retryForever)
}

// ReadSavedReply is ReadReply, but stops at the end of what is saved now.
func (c *Client) ReadSavedReply(ctx context.Context, id string, offset uint64, destination io.Writer) (uint64, error) {
	return c.downloadBytes(ctx, buildStreamPath(id)+"/reply?wait=false&", offset, destination, c.RetryTimeout)
}

// ReadUndelivered reads back the sender's own bytes. offset is at least the stream's DeliveredBytes.
func (c *Client) ReadUndelivered(ctx context.Context, id string, offset uint64, destination io.Writer) (uint64, error) {
	return c.downloadBytes(ctx, buildStreamPath(id)+"/data?", offset, destination, c.RetryTimeout)
}

func (c *Client) downloadBytes(ctx context.Context, pathPrefix string, offset uint64, destination io.Writer, timeout time.Duration) (uint64, error) {
	err := c.retryCall(ctx, timeout, func(ctx context.Context, server *gateway, markProgress func()) error {
		call := operation{method: http.MethodGet, path: fmt.Sprintf("%soffset=%d", pathPrefix, offset)}
		return c.sendRequest(ctx, server, call, func(body io.Reader) error {
			_, err := io.Copy(writerFunc(func(data []byte) error {
				markProgress()
				byteCount, err := destination.Write(data)
				if offset += uint64(byteCount); err != nil {
					return localError{err}
				}
				return nil
			}), body)
			return err
		})
	})
	return offset, err
}
