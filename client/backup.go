package client

import (
	"context"
	"io"
	"net/http"
	"os"
	"time"
)

// DownloadBackup writes the JSON of GetBackup with the plan to file, without holding it in memory. After a failure of a gateway it starts again.
func (c *Client) DownloadBackup(ctx context.Context, file *os.File) error {
	return c.retryCall(ctx, c.RetryTimeout, func(ctx context.Context, server *gateway, _ func()) error {
		if err := file.Truncate(0); err != nil {
			return localError{err}
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		output := backupOutput{io.NewOffsetWriter(file, 0), time.AfterFunc(callTimeout, func() { cancel(context.DeadlineExceeded) })}
		defer output.idleTimer.Stop()
		return c.sendRequest(ctx, server, operation{method: http.MethodGet, path: "/v1/cluster/backup"}, func(body io.Reader) error {
			_, err := io.Copy(output, body)
			return err
		})
	})
}

// backupOutput restarts idleTimer at each write.
type backupOutput struct {
	file      io.Writer
	idleTimer *time.Timer
}

func (o backupOutput) Write(data []byte) (int, error) {
	byteCount, err := o.file.Write(data)
	if o.idleTimer.Reset(callTimeout); err != nil {
		return byteCount, localError{err}
	}
	return byteCount, nil
}
