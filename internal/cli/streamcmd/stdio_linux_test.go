package streamcmd_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// startCommand returns a channel for the exit code.
func startCommand(ctx context.Context, line string, stdin io.Reader, stdout io.Writer) <-chan int {
	exitCodes := make(chan int, 1)
	go func() { exitCodes <- cli.Run(ctx, strings.Fields(line), stdin, stdout, io.Discard) }()
	return exitCodes
}

func waitForSavedStream(t *testing.T, cluster *apitest.Cluster) api.Stream {
	for engineer := cluster.NewClient(apitest.Engineer); ; time.Sleep(5 * time.Millisecond) {
		if streams := clitest.RequireResult(engineer.ListStreams(t.Context(), client.StreamFilter{})).Streams; len(streams) > 0 && streams[0].SavedBytes > 0 {
			return streams[0]
		}
	}
}

func openSocketPair(t *testing.T) (local, remote *os.File) {
	descriptors := clitest.RequireResult(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0))
	local, remote = os.NewFile(uintptr(descriptors[0]), "local"), os.NewFile(uintptr(descriptors[1]), "remote")
	clitest.RequireSuccess(local.SetDeadline(time.Now().Add(20 * time.Second)))
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return local, remote
}

func TestInterruptThatAlsoEndsTheProducerSendsNoFIN(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	producer, stdin := openSocketPair(t)
	ctx, interrupt := context.WithCancel(t.Context())
	exitCodes := startCommand(ctx, "send sat-001:7", stdin, io.Discard)
	clitest.RequireResult(producer.WriteString("partial"))
	waitForSavedStream(t, cluster)
	producer.Close()
	time.Sleep(5 * time.Millisecond)
	interrupt()
	if exitCode, stream := <-exitCodes, waitForSavedStream(t, cluster); exitCode != 1 || stream.IsComplete {
		t.Errorf("send exited with %d, and is_complete is %t; expected 1 and false", exitCode, stream.IsComplete)
	}
}

func TestReplyThatCannotBePrintedStaysInCustody(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	full := clitest.RequireResult(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	exitCode := <-startCommand(t.Context(), "send sat-001:7 --wait --json", bytes.NewReader(make([]byte, 2<<20)), full)
	if stream := waitForSavedStream(t, cluster); exitCode != 1 || stream.ReplyDeliveredBytes != 0 {
		t.Errorf("send exited with %d and freed %d bytes, expected 1 and 0", exitCode, stream.ReplyDeliveredBytes)
	}
}

func TestProxyPassesTheFINOnToASocketThatIsAlsoItsInput(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer).SetContact(true)
	tool, stdin := openSocketPair(t)
	stdout := os.NewFile(uintptr(clitest.RequireResult(syscall.Dup(int(stdin.Fd())))), "stdout")
	exitCodes := startCommand(t.Context(), "proxy sat-001 7", strings.NewReader("echo"), stdout)
	if reply, err := io.ReadAll(tool); string(reply) != "echo" || err != nil || <-exitCodes != 0 {
		t.Errorf("the tool read %q with error %v, expected the echo and its end", reply, err)
	}
}

func TestEmptyConditionIsAUsageError(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer)
	for _, line := range []string{"send sat-001:7 --after=", "send sat-001:7 --idempotency-key=", "stream cancel --port 7 --label="} {
		if exitCode := <-startCommand(t.Context(), line, strings.NewReader("x"), io.Discard); exitCode != 2 {
			t.Errorf("%q exited with %d, expected 2", line, exitCode)
		}
	}
}

func TestSendPrintsTheReplyBeforeTheOutcome(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	reader, stdout := openSocketPair(t)
	ctx, interrupt := context.WithCancel(t.Context())
	exitCodes := startCommand(ctx, "send sat-001:10 --wait", strings.NewReader("unread"), stdout)
	if _, err := io.ReadFull(reader, make([]byte, len(apitest.Banner))); err != nil {
		t.Errorf("reading the banner failed: %v", err)
	}
	interrupt()
	<-exitCodes
}
