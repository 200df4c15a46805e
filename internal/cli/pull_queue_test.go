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

func TestInterruptedPullReportsTheSourcesAboveItsLimit(t *testing.T) {
	const sourceCount = maxConcurrentPulls + 2
	apiClient := startTransferFixture(t).NewClient(apitest.Engineer)
	arguments := []string{"pull"}
	for index := range sourceCount {
		arguments = append(arguments, fmt.Sprint("sat-001:scene-", index))
	}
	countStreams := func() int {
		return len(requireResult(apiClient.ListStreams(t.Context(), client.StreamFilter{Limit: 2 * sourceCount})).Streams)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var stderr strings.Builder
	exitCode := make(chan int)
	go func() { exitCode <- Run(ctx, append(arguments, "."), strings.NewReader(""), io.Discard, &stderr) }()
	for countStreams() < maxConcurrentPulls && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(200 * time.Millisecond) // A pull without the limit opens the other streams.
	cancel()
	if code, count := <-exitCode, countStreams(); code == 0 || count != maxConcurrentPulls {
		t.Errorf("the pull exited with %d after %d requests, expected a failure after %d", code, count, maxConcurrentPulls)
	}
	if expected := fmt.Sprintf("of %d sources have no confirmed request", sourceCount); !strings.Contains(stderr.String(), expected) {
		t.Errorf("stderr is %q, expected %q", stderr.String(), expected)
	}
}

func TestPullAboveItsLimitRequestsEverySourceOnce(t *testing.T) {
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
	for countRequests() < maxConcurrentPulls && ctx.Err() == nil {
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
