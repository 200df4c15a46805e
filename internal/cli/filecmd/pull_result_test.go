package filecmd_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/filecmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestPullFollowsAnAbsoluteLinkOnlyInsideTheAgentsDirectory(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/scenes/1.raw", 10, 1)
	writeRandomFile("secret", 10, 2)
	clitest.RequireSuccess(errors.Join(os.Mkdir("payload/selected", 0o700), os.Symlink(clitest.RequireResult(filepath.Abs("payload/scenes/1.raw")), "payload/selected/1.raw")))
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:selected copy", Stdout: "1 file"})
	expectFileContent(t, "copy/1.raw", content)

	clitest.RequireSuccess(os.Symlink(clitest.RequireResult(filepath.Abs("secret")), "payload/selected/0.raw"))
	var result filecmd.DownloadResult
	clitest.RequireSuccess(json.Unmarshal([]byte(clitest.RunCases(t, clitest.Case{Line: "pull sat-001:selected second --json", Code: session.ExitFailure, Stderr: "selected/0.raw is not stored"})), &result))
	if _, err := os.Lstat("second/0.raw"); err == nil || *result.FileCount != 1 || len(result.Failed) != 1 || result.Failed[0].Path != "selected/0.raw" {
		t.Errorf("the result is %+v, and the outside link gave %v; expected one stored file, and that link as failed", result, err)
	}
}

func TestChangingFileFailsOnlyItself(t *testing.T) {
	f := startTransferFixture(t)
	database := writeRandomFile("payload/data/catalog.db", 24<<20, 1)
	scene := writeRandomFile("payload/data/scene", 4<<20, 2)
	file := clitest.RequireResult(os.OpenFile("payload/data/catalog.db", os.O_WRONLY, 0))
	defer file.Close()
	changeFile := func() {
		if byteCount := f.agentBytes.Load(); byteCount > 1<<20 {
			clitest.RequireResult(file.WriteAt(fmt.Append(nil, byteCount), int64(len(database)-100)))
		}
	}
	f.throttleAgent.Store(&changeFile)
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:data copy", Code: session.ExitFailure, Stdout: "1 file", Stderr: "data/catalog.db is not stored: the payload reports: it changed"})
	expectFileContent(t, "copy/scene", scene)

	f.throttleAgent.Store(nil)
	f.agentBytes.Store(0)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:data copy", Stdout: "2 files"})
	expectFileContent(t, "copy/catalog.db", clitest.RequireResult(os.ReadFile("payload/data/catalog.db")))
	if byteCount, names := f.agentBytes.Load(), clitest.RequireResult(os.ReadDir("copy")); byteCount > 25<<20 || len(names) != 2 {
		t.Errorf("the repeat took %d bytes and left %v, expected only the changed file's bytes, and two files", byteCount, names)
	}
}

func TestPullOfAGrowingFileStoresItsStart(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/log", 4<<20, 1)
	file := clitest.RequireResult(os.OpenFile("payload/log", os.O_WRONLY|os.O_APPEND, 0))
	defer file.Close()
	appendLine := sync.OnceFunc(func() { clitest.RequireResult(file.WriteString("line\n")) })
	appendLater := func() {
		if f.agentBytes.Load() > 1<<20 {
			appendLine()
		}
	}
	f.throttleAgent.Store(&appendLater)
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:log"})
	expectFileContent(t, "log", content)
}

func TestInterruptedPullQueuesEverySource(t *testing.T) {
	f := startTransferFixture(t)
	line, contents := "pull", map[string][]byte{}
	for index := range 300 {
		name := fmt.Sprint("scene-", index)
		line, contents[name] = line+" sat-001:"+name, writeRandomFile("payload/"+name, index, byte(index))
	}
	line += " sat-001:absent ."
	ctx, cancel := context.WithCancel(t.Context())
	if code := cli.Run(ctx, strings.Fields(line), nil, io.Discard, cancellingWriter{"request saved", cancel}); code != session.ExitFailure {
		t.Fatalf("exit code is %d, expected %d", code, session.ExitFailure)
	}
	f.SetContact(true)
	f.waitForReplies(t)
	f.SetContact(false)
	clitest.RunCases(t, clitest.Case{Line: line, Code: session.ExitFailure, Stdout: "scene-299", Stderr: "demo-payload:absent is not stored"})
	for name, content := range contents {
		expectFileContent(t, name, content)
	}
}

func TestResumedPullOfADirectoryRepeatsNoFile(t *testing.T) {
	f := startTransferFixture(t)
	contents := map[string][]byte{}
	for index := range 12 {
		name := fmt.Sprintf("data/%02d", index)
		contents[name] = writeRandomFile("payload/"+name, 2<<20, byte(index))
	}
	clitest.RequireSuccess(os.Symlink("../../outside", "payload/data/0"))
	f.bytesUntilReset.Store(21 << 20)
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:data", Code: session.ExitFailure, Stdout: "12 files", Stderr: "data/0 is not stored"})
	for name, content := range contents {
		expectFileContent(t, name, content)
	}
	if byteCount := f.agentBytes.Load(); byteCount > 40<<20 {
		t.Errorf("the agent exchanged %d bytes for files of %d", byteCount, 24<<20)
	}
}
