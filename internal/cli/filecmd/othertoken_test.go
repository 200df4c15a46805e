package filecmd_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// selectNewToken makes the following commands use a new token of the engineer.
func selectNewToken(t *testing.T, f *transferFixture) {
	clitest.SelectProfile(t, f.Cluster, clitest.RequireResult(f.NewClient(apitest.Operator).AddToken(t.Context(), api.Token{Name: "second", Engineer: apitest.Engineer, DeviceID: 1})).Secret)
}

func TestInterruptedPushWithACommandIsRefusedWithAnotherToken(t *testing.T) {
	f := startTransferFixture(t)
	job := interruptPushWithCommand(t, f)
	f.SetContact(true)
	waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsInstalled() })
	clitest.SelectProfile(t, f.Cluster, apitest.Operator)
	runForJob(t, "job show "+job.ID, "command_failed")
	selectNewToken(t, f)
	const push = "push table sat-001: --then 9001=run --wait"
	clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stderr: "job show " + job.ID})
	runForJob(t, "job show "+job.ID, "command_failed")
	clitest.RunCases(t, clitest.Case{Line: push, Code: session.ExitFailure, Stdout: "command_failed"})
}

func TestRetryFindsTheContentThatAnotherTokenPushed(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("table", 1000, 1)
	job := runForJob(t, "push table sat-001:", "queued")
	runForJob(t, "job cancel "+job.ID, "cancelled")
	selectNewToken(t, f)
	f.SetContact(true)
	runForJob(t, "job retry --wait "+job.ID, "installed")
	expectFileContent(t, "payload/table", content)
}

func TestReceiveSkipsWhatAnotherTokenHasCopied(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("payload/outbox/scene", 10, 1)
	waitForFileCount(t, "payload/outbox/scene", 0)
	clitest.RunCases(t, clitest.Case{Line: "receive inbox", Stdout: "scene"})
	clitest.RequireSuccess(os.Remove("inbox/demo-payload/scene"))
	selectNewToken(t, f)
	clitest.RunCases(t, clitest.Case{Line: "receive inbox --json", Stdout: `"files": []`},
		clitest.Case{Line: "receive other", Stdout: "scene"}, clitest.Case{Line: "receive inbox --all", Stdout: "scene"})
}

func TestReceiveCopiesToEquallyNamedBucketsOfTwoStores(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("payload/outbox/scene", 10, 1)
	waitForFileCount(t, "payload/outbox/scene", 0)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for range 2 {
		store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodHead && strings.Contains(request.URL.Path, "demo-payload") {
				writer.WriteHeader(http.StatusNotFound)
			} else if request.URL.Query().Has("list-type") {
				_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
			}
		}))
		defer store.Close()
		line := "receive s3://imagery --endpoint " + store.URL
		clitest.RunCases(t, clitest.Case{Line: line, Stdout: "scene"}, clitest.Case{Line: line + "/ --json", Stdout: `"files": []`})
	}
}

// remoteDestination has its moved parts in the state directory, as a bucket does.
type remoteDestination struct{ filetransfer.Directory }

func describeInbox(t *testing.T, f *transferFixture) (description []string) {
	engineer := f.NewClient(apitest.Engineer)
	for _, listed := range clitest.RequireResult(engineer.ListStreams(t.Context(), client.StreamFilter{DeviceID: uint32(fleet.InboxDevice), IsPending: true, IncludesAll: true})).Streams {
		stream := clitest.RequireResult(engineer.GetStream(t.Context(), listed.ID))
		description = append(description, fmt.Sprintf("%s (%d bytes, complete %t, paused %t)", stream.ID, stream.ReplySavedBytes, stream.IsReplyComplete, stream.IsReplyPaused))
	}
	return description
}

func TestReceiveJoinsThePartsThatAnotherTokenHasMoved(t *testing.T) {
	f := startTransferFixture(t)
	setDownlinkShare(f.Cluster, 20<<20)
	f.outboxNanosecondsPerByte.Store(10)
	f.SetContact(true)
	clitest.RequireSuccess(os.MkdirAll("payload/outbox", 0o755))
	destination := remoteDestination{clitest.RequireResult(filetransfer.OpenDirectory("inbox"))}
	defer destination.Close()
	receiveUntil := func(token string, isExpected func(filetransfer.ReceiveResult) bool) {
		transfers := newPullWithToken(t, f, token, token, nil).transfers
		receiver := clitest.RequireResult(transfers.NewReceiver(filetransfer.ReceiveOptions{Destination: destination, IsRemoving: true}))
		for deadline := time.Now().Add(2 * time.Minute); !isExpected(clitest.RequireResult(receiver.ReceiveFiles(t.Context()))); time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout waiting for the result of the token %s; the inbox has %s", token, describeInbox(t, f))
			}
		}
	}
	var content []byte
	// The fixture's link has no rate limit, so a whole file can precede the inbox's pause. No part is moved then.
	for seed, hasMovedParts := byte(1), false; !hasMovedParts; seed++ {
		if seed > 10 {
			t.Fatal("ten files arrived without a moved part")
		}
		clitest.RequireSuccess(os.RemoveAll("inbox/demo-payload/scene"))
		content = writeRandomFile("scene", 80<<20, seed)
		clitest.RequireSuccess(os.Rename("scene", "payload/outbox/scene"))
		receiveUntil(apitest.Engineer, func(result filetransfer.ReceiveResult) bool {
			hasMovedParts = result.MovedPartCount > 0
			return hasMovedParts || len(result.Files) > 0
		})
		if !hasMovedParts {
			expectFileContent(t, "inbox/demo-payload/scene", content)
			waitForFileCount(t, "payload/outbox/scene", 0)
		}
	}
	receiveUntil(apitest.OtherCustomer, func(result filetransfer.ReceiveResult) bool { return result.IncompleteCount == 0 })
	receiveUntil(apitest.Colleague, func(result filetransfer.ReceiveResult) bool { return len(result.Files) > 0 })
	expectFileContent(t, "inbox/demo-payload/scene", content)
	waitForFileCount(t, filepath.Join("state", "*", ".passvpn-parts", "*", "*"), 0)
}
