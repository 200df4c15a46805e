package agent

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func newExecutingAgent(directory string) *agent {
	return &agent{Config: Config{Directory: directory, IsExecutionAllowed: true}}
}

func TestLinuxProgramResults(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		arguments              []string
		ending, stdout, stderr string
	}{
		{[]string{"printf", `%s|`, "a b", "$HOME", "", "*"}, "exit code 0", "a b|$HOME||*|", ""},
		{[]string{"sh", "-c", `cat; printf '\377\0'; echo error >&2; exit 3`}, "exit code 3", "\xff\x00", "error\n"},
		{[]string{"sh", "-c", "kill 0"}, "signal: terminated", "", ""},
		{[]string{"./missing"}, "not started: fork/exec ./missing: no such file or directory", "", ""},
	} {
		result := newExecutingAgent(t.TempDir()).executeProgram(t.Context(), test.arguments, 0)
		if result.DescribeEnding() != test.ending || string(result.Stdout.Data) != test.stdout || string(result.Stderr.Data) != test.stderr {
			t.Errorf("%q: result is %+v, expected %+v", test.arguments, result, test)
		}
	}
}

func TestLinuxProgramNeedsAllowExec(t *testing.T) {
	t.Parallel()
	a := &agent{Config: Config{Directory: t.TempDir()}}
	result := a.executeProgram(t.Context(), []string{"touch", "marker"}, 0)
	if _, err := os.Stat(filepath.Join(a.Directory, "marker")); err == nil || result.Ending != protocol.EndingNotStarted || !strings.Contains(result.Reason, "allow_exec") {
		t.Fatalf("result is %+v and the marker's error is %v, expected a refusal", result, err)
	}
}

func TestLinuxProgramOutputIsBounded(t *testing.T) {
	t.Parallel()
	result := newExecutingAgent(t.TempDir()).executeProgram(t.Context(), []string{"head", "-c", "50000000", "/dev/zero"}, 0)
	if !result.IsSuccess() || len(result.Stdout.Data) != protocol.MaxOutputBytes || result.Stdout.TotalBytes != 50000000 {
		t.Fatalf("%s, with %d of %d bytes", result.DescribeEnding(), len(result.Stdout.Data), result.Stdout.TotalBytes)
	}
}

// holdFIFO starts a grandchild of the agent that keeps the file "fifo" open until it is killed.
var holdFIFO = []string{"sh", "-c", "sleep 600 >fifo & wait"}

// requireGroupKill calls start, then stop once holdFIFO runs in directory, and returns when its grandchild has died.
func requireGroupKill(t *testing.T, start func(directory string), stop func()) {
	directory := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600); err != nil {
		t.Fatal(err)
	}
	start(directory)
	fifo, err := os.Open(filepath.Join(directory, "fifo"))
	if err != nil {
		t.Fatal(err)
	}
	defer fifo.Close()
	stop()
	_ = fifo.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(fifo); err != nil {
		t.Fatalf("the program's child is alive: %v", err)
	}
}

func TestLinuxProcessGroupIsKilledAtTheTimeoutAndAtAStop(t *testing.T) {
	t.Parallel()
	for ending, timeout := range map[protocol.Ending]time.Duration{protocol.EndingTimedOut: 3 * time.Second, protocol.EndingInterrupted: time.Hour} {
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan protocol.ExecutionResult, 1)
		requireGroupKill(t, func(directory string) {
			go func() { results <- newExecutingAgent(directory).executeProgram(ctx, holdFIFO, timeout) }()
		}, func() {
			if ending == protocol.EndingInterrupted {
				cancel()
			}
		})
		if result := <-results; result.Ending != ending {
			t.Errorf("result is %+v, expected ending %d", result, ending)
		}
		cancel()
	}
}

func TestLinuxProcessGroupIsKilledWhenTheAgentDies(t *testing.T) {
	t.Parallel()
	const variable = "PASSVPN_TEST_EXECUTION_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		newExecutingAgent(directory).executeProgram(t.Context(), holdFIFO, 0)
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	requireGroupKill(t, func(directory string) {
		child.Env = append(os.Environ(), variable+"="+directory)
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
	}, func() { _, _ = child.Process.Kill(), child.Wait() })
}

func TestLinuxBackgroundProcessSurvivesItsProgram(t *testing.T) {
	t.Parallel()
	a := newExecutingAgent(t.TempDir())
	if result := a.executeProgram(t.Context(), []string{"sh", "-c", "mkfifo fifo; echo alive >fifo &"}, 0); !result.IsSuccess() {
		t.Fatalf("result is %+v", result)
	}
	if result := a.executeProgram(t.Context(), []string{"cat", "fifo"}, time.Minute); string(result.Stdout.Data) != "alive\n" {
		t.Fatalf("result is %+v, expected the background process's line", result)
	}
}

// The agent is a child process, which exits before the background process writes.
func TestLinuxBackgroundProcessCanWriteAfterTheAgentHasExited(t *testing.T) {
	t.Parallel()
	const variable = "PASSVPN_TEST_SERVICE_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		service := `exec 3<>start 4>report; (trap '' PIPE; read line <&3; head -c 1000000 /dev/zero && echo log >&2; echo "status $?" >&4) &`
		newExecutingAgent(directory).executeProgram(t.Context(), []string{"sh", "-c", service}, 0)
		return
	}
	directory := t.TempDir()
	for _, name := range []string{"start", "report"} {
		requireSuccess(t, syscall.Mkfifo(filepath.Join(directory, name), 0o600))
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+directory)
	requireSuccess(t, child.Start())
	report, err := os.Open(filepath.Join(directory, "report"))
	requireSuccess(t, err)
	defer report.Close()
	requireSuccess(t, child.Wait())
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "start"), []byte("\n"), 0o600))
	if actual, err := io.ReadAll(report); string(actual) != "status 0\n" {
		t.Errorf("the background process reports %q, %v, expected that its writes succeed", actual, err)
	}
}

func TestLinuxFailedCheckReportsTheEndOfItsOutput(t *testing.T) {
	t.Parallel()
	check := protocol.Check{Command: "seq 100000; echo FAILED; seq 100000 >&2; echo error >&2; false"}
	output := string(testPush{protocol.OperationPush, []byte("1")}.send(t, newCheckingAgent(t, t.TempDir()), 1, check).CommandReply)
	if !strings.HasSuffix(output, "FAILED\n") || !strings.Contains(output, "error\n") || strings.Count(output, "were discarded") != 2 || len(output) > protocol.MaxCommandBytes {
		t.Errorf("the output has %d bytes and starts with %.100q, expected the end of stdout and stderr, each with a notice", len(output), output)
	}
}
