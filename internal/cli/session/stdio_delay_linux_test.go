package session_test

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestShortPipelineEndsWithoutDelayAfterTheOpen(t *testing.T) {
	reader, writer, err := os.Pipe()
	clitest.RequireSuccess(err)
	defer reader.Close()
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(session.SignalDelay/2, func() {
			for clitest.RequireSuccess(writer.Close()); !session.HasWriterGone(reader); { // A process that another test forks has the descriptor until its exec.
			}
		})
		input := session.GuardPipeEndAfterDelay(t.Context(), reader)
		openedAt := time.Now()
		if clitest.RequireResult(io.ReadAll(input)); time.Since(openedAt) > 0 {
			t.Errorf("the EOF came %s after the open, expected no delay", time.Since(openedAt))
		}
	})
}
