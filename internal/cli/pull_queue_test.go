package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestPullQueuesEverySourceOnceInAGap(t *testing.T) {
	const sourceCount = maxConcurrentPulls + 2
	f := startTransferFixture(t)
	line, contents := "pull", map[string][]byte{}
	for index := range sourceCount {
		name := fmt.Sprint("scene-", index)
		line, contents[name] = line+" sat-001:"+name, writeRandomFile("payload/"+name, 10, byte(index))
	}
	apiClient := f.NewClient(apitest.Engineer)
	countRequests := func() (count int) {
		for _, stream := range requireResult(apiClient.ListStreams(t.Context(), client.StreamFilter{Limit: 2 * sourceCount})).Streams {
			if stream.IsComplete {
				count++
			}
		}
		return count
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	exitCode := startCommand(ctx, line+" .", strings.NewReader(""), io.Discard)
	for countRequests() < sourceCount && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	f.SetContact(true)
	if code, count := <-exitCode, countRequests(); code != 0 || count != sourceCount {
		t.Fatalf("the pull exited with %d after %d requests, expected 0 after %d", code, count, sourceCount)
	}
	for name, content := range contents {
		expectFileContent(t, name, content)
	}
}
