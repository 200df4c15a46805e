package streamcmd_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func createOutputFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "reply")
	if err := os.WriteFile(path, []byte("previous content"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expectOutputFile(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Fatalf("ReadFile(%s) = %q, %v; expected %q", path, actual, err, expected)
	}
}

func TestRepeatedCommandKeepsOutputFile(t *testing.T) {
	cluster, path := clitest.StartAPICluster(t, apitest.Engineer), createOutputFile(t)
	const sendLine = "send sat-001:7 --idempotency-key dump-1"
	readLine := "stream read " + clitest.RunForStreamID(t, sendLine, "hello") + " --release -o " + path
	cluster.SetContact(true)
	for _, command := range []clitest.Case{
		{Line: readLine},
		{Line: sendLine + " -o " + path, Stdin: "hello", Code: session.ExitFailure},
		{Line: readLine, Code: session.ExitFailure, Stderr: "is unchanged"},
	} {
		clitest.RunCases(t, command)
		expectOutputFile(t, path, "hello")
	}
}

func TestEmptyOutputTruncatesFileOnlyOnSuccess(t *testing.T) {
	for expected, writeErr := range map[string]error{"": nil, "previous content": io.ErrUnexpectedEOF} {
		path := createOutputFile(t)
		if err := streamcmd.WriteOutput(t.Context(), path, nil, func(io.Writer) error { return writeErr }); !errors.Is(err, writeErr) {
			t.Fatalf("writeOutput = %v, expected %v", err, writeErr)
		}
		expectOutputFile(t, path, expected)
	}
}

func TestSendOpensOutputFileFirst(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "send sat-001:7 -o " + filepath.Join(t.TempDir(), "absent", "reply"), Stdin: "hello", Code: session.ExitFailure, Stderr: "absent"})
	if list := clitest.RequireResult(cluster.NewClient(apitest.Engineer).ListStreams(t.Context(), client.StreamFilter{})); len(list.Streams) > 0 {
		t.Errorf("the streams are %+v, expected none", list.Streams)
	}
}

func TestReadContinuesAFileWhoseBytesWereFreed(t *testing.T) {
	cluster, path := clitest.StartAPICluster(t, apitest.Engineer), createOutputFile(t)
	id := clitest.RunForStreamID(t, "send sat-001:7", "hello")
	cluster.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "stream read " + id, Stdout: "hello"})
	clitest.RequireSuccess(cluster.NewClient(apitest.Engineer).AcknowledgeReply(t.Context(), id, 2))
	for previous, expected := range map[string]string{"": "llo", "he": "", "hel": "hello", "hell": "hello", "hello": "hello", "h": "", "heX": "", "hello!": ""} {
		clitest.RequireSuccess(os.WriteFile(path, []byte(previous), 0o600))
		command := clitest.Case{Line: "stream read " + id + " -o " + path}
		if expected == "" {
			command.Code, command.Stderr, expected = session.ExitFailure, "is unchanged", previous
		}
		clitest.RunCases(t, command)
		expectOutputFile(t, path, expected)
	}
}

func TestReadContinuesAFileOfTheFreedLengthOnlyIfItWroteIt(t *testing.T) {
	cluster, path := clitest.StartAPICluster(t, apitest.Engineer), createOutputFile(t)
	t.Setenv(session.StateVariable, t.TempDir())
	apiClient := cluster.NewClient(apitest.Engineer)
	input, inputWriter := io.Pipe()
	defer inputWriter.Close()
	cluster.SetContact(true)
	go func() {
		_, _ = apiClient.Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: 7}, input)
	}()
	clitest.RequireResult(io.WriteString(inputWriter, "first"))
	var id string
	for deadline := time.Now().Add(time.Minute); id == ""; time.Sleep(10 * time.Millisecond) {
		if list := clitest.RequireResult(apiClient.ListStreams(t.Context(), client.StreamFilter{})); len(list.Streams) > 0 && list.Streams[0].ReplySavedBytes == 5 {
			id = list.Streams[0].ID
		} else if time.Now().After(deadline) {
			t.Fatal("timeout waiting for the first 5 bytes of the reply")
		}
	}
	readLine := "stream read " + id + " --release -o " + path
	clitest.RunCases(t, clitest.Case{Line: readLine + " --no-wait"})
	clitest.RequireResult(io.WriteString(inputWriter, "second"))
	clitest.RequireSuccess(inputWriter.Close())
	clitest.RequireSuccess(os.WriteFile(path, []byte("other"), 0o600))
	clitest.RunCases(t, clitest.Case{Line: readLine, Code: session.ExitFailure, Stderr: "is unchanged"})
	expectOutputFile(t, path, "other")
	clitest.RequireSuccess(os.WriteFile(path, []byte("first"), 0o600))
	clitest.RunCases(t, clitest.Case{Line: readLine})
	expectOutputFile(t, path, "firstsecond")
}
