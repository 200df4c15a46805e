package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// testTimeout ends a hung test. It is not a speed target.
const testTimeout = 3 * time.Minute

var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "passvpn-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

var releaseExecutable = flag.String("executable", "", "the absolute path of a passvpn to test instead of this source")

// buildExecutable builds passvpn, with the race detector if the tests have it.
var buildExecutable = sync.OnceValues(func() (string, error) {
	if *releaseExecutable != "" {
		return *releaseExecutable, nil
	}
	info, _ := debug.ReadBuildInfo()
	isRace := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	path := filepath.Join(buildDirectory, "passvpn")
	if output, err := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", isRace), "-o", path, "github.com/kovarra-orbital/passvpn/cmd/passvpn").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, os.Chmod(buildDirectory, 0o755)
})

func getExecutable(t testing.TB) string {
	t.Helper()
	skipUnless(t, runtime.GOOS == "linux", "Linux")
	path, err := buildExecutable()
	requireSuccess(t, err)
	return path
}

func skipUnless(t testing.TB, isAvailable bool, requirement string) {
	t.Helper()
	if !isAvailable {
		skiptest.SkipOutsideCI(t, "the test needs %s", requirement)
	}
}

// findTool also searches the directories in which packages and `make tools` install.
func findTool(t *testing.T, name string) string {
	t.Helper()
	home, _ := os.UserHomeDir()
	for _, candidate := range []string{name, "/usr/sbin/" + name, filepath.Join(home, "go", "bin", name)} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	skipUnless(t, false, "the program "+name)
	return ""
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqualBytes(t testing.TB, subject string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s has %d bytes (%.60q), expected %d (%.60q)", subject, len(actual), actual, len(expected), expected)
	}
}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	rand.Read(content)
	return content
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return content
}

func writeFile(t *testing.T, directory, name string, content []byte) (path string) {
	t.Helper()
	path = filepath.Join(directory, name)
	requireSuccess(t, os.WriteFile(path, content, 0o644))
	return path
}

func createContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(ctx context.Context, t *testing.T, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// lockedBuffer is a buffer that is safe for concurrent use.
type lockedBuffer struct {
	mutex   sync.Mutex
	content strings.Builder
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.String()
}

// child is a process that is killed when its test ends. Its stdout may be read only after its exit.
type child struct {
	*exec.Cmd
	stdout bytes.Buffer
	stderr lockedBuffer
	exited chan struct{}
}

func startChild(t *testing.T, command *exec.Cmd) *child {
	t.Helper()
	started := &child{Cmd: command, exited: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout = &started.stdout
	}
	command.Stderr, command.WaitDelay = &started.stderr, time.Second
	requireSuccess(t, command.Start())
	go func() {
		_ = command.Wait() // ProcessState holds the result.
		close(started.exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		if <-started.exited; t.Failed() && started.stderr.String() != "" {
			t.Logf("stderr of %q:\n%.3000s", command.Args, &started.stderr)
		}
	})
	return started
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *child) requireExitCode(t *testing.T, expected int) *child {
	t.Helper()
	if <-c.exited; c.ProcessState.ExitCode() != expected {
		t.Fatalf("%q ended with %s, expected exit status %d\n%.1000s", c.Args, c.ProcessState, expected, &c.stdout)
	}
	return c
}

func runCommand(ctx context.Context, t *testing.T, arguments ...string) *child {
	t.Helper()
	return startChild(t, exec.CommandContext(ctx, arguments[0], arguments[1:]...)).requireExitCode(t, 0)
}
