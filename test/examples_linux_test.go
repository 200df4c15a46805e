package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

// exampleBlock matches a shell example. One that needs a real server or a fixed port is marked "sh untested".
var exampleBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

func TestEngineersExamplesRunOnALocalCluster(t *testing.T) {
	t.Parallel()
	findTool(t, "curl")
	findTool(t, "jq")
	directory := createUnprivilegedDirectory(t)
	plan, start := "station,spacecraft,start,end,uplink_bps,downlink_bps\n", time.Now()
	for number := 1; number <= 3; number++ {
		plan += fmt.Sprintf("gs-%02d,sat-%03[1]d,%s,%s,%d,%[4]d\n", number, start.Format(time.RFC3339), start.Add(time.Hour).Format(time.RFC3339), fastBPS)
	}
	f, _ := runUp(t, filepath.Join(directory, "cluster"), "--plan", writeFile(t, directory, "plan.csv", []byte(plan)))

	// The pages run as one script, because the first sets PASSVPN_PROFILE.
	script := "set -euxo pipefail\n"
	for _, page := range []string{"engineers.md", "rollouts.md", "images.md", "api.md"} {
		blocks := exampleBlock.FindAllSubmatch(readFile(t, filepath.Join("../docs", page)), -1)
		if len(blocks) == 0 {
			t.Fatalf("%s has no example", page)
		}
		for _, block := range blocks {
			script += string(block[1])
		}
	}
	command := exec.CommandContext(f.ctx, findTool(t, "bash"), "-c", script+"passvpn job show greeting-1 --wait")
	command.Dir = directory
	command.Env = []string{"PATH=" + filepath.Dir(getExecutable(t)) + ":" + os.Getenv("PATH"), "HOME=" + directory, "GORACE=atexit_sleep_ms=0"}
	shell := startUnprivileged(t, command)
	if <-shell.exited; !shell.ProcessState.Success() {
		trace := shell.stderr.String()
		t.Fatalf("the examples ended with %s after:\n%s", shell.ProcessState, trace[max(0, len(trace)-2000):])
	}

	firmware := readFile(t, filepath.Join(directory, "firmware.bin"))
	expectedCopies := []string{filepath.Join(directory, "copy.bin"), filepath.Join(directory, "fleet/demo.sat-001/firmware/main.bin")}
	for _, spacecraft := range f.manifest.Spacecraft {
		expectedCopies = append(expectedCopies, filepath.Join(spacecraft.PayloadDirectory, "firmware/main.bin"))
	}
	for _, path := range expectedCopies {
		requireEqualBytes(t, path, readFile(t, path), firmware)
	}
	requireEqualBytes(t, "greeting.txt", readFile(t, filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "greeting.txt")), []byte("hello\n"))
}
