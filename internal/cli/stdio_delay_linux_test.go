package cli

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestShortPipelineEndsWithoutDelayAfterTheOpen(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireSuccess(err)
	defer reader.Close()
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(signalDelay/2, func() {
			for requireSuccess(writer.Close()); !hasWriterGone(reader); { // A process that another test forks has the descriptor until its exec.
			}
		})
		input := guardPipeEndAfterDelay(t.Context(), reader)
		openedAt := time.Now()
		if requireResult(io.ReadAll(input)); time.Since(openedAt) > 0 {
			t.Errorf("the EOF came %s after the open, expected no delay", time.Since(openedAt))
		}
	})
}
