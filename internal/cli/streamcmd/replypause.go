package streamcmd

import (
	"context"
	"io"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

// readReply copies a reply to destination. At the customer's downlink limit, it frees the copied bytes if mayFree, and otherwise says why it waits.
func readReply(s *session.Session, ctx context.Context, id string, offset uint64, destination io.Writer, mayFree bool) (uint64, error) {
	var notice sync.Once
	freedEnd := offset
	return s.Client.ReadReplyWithPauseHandler(ctx, id, offset, destination, func(writtenEnd uint64) error {
		if !mayFree || writtenEnd == freedEnd {
			notice.Do(func() {
				s.PrintNotice("stream %s is paused at the customer's downlink limit; 'stream read --release' and 'receive --remove' free space", id)
			})
			return nil
		}
		if err := syncOutput(destination); err != nil {
			return err
		}
		if output, isFile := destination.(*outputFile); isFile {
			recordReplyPrefix(s, id, output.file.Name(), writtenEnd)
		}
		if s.Client.AcknowledgeReply(ctx, id, writtenEnd) == nil { // Otherwise the next call repeats it.
			freedEnd = writtenEnd
		}
		return nil
	})
}

func syncOutput(destination io.Writer) error {
	if output, isFile := destination.(*outputFile); isFile {
		destination = output.file
	}
	return syncRegularFile(destination)
}
