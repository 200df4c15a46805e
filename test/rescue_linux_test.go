package test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

func (f *fixture) isInRescueMode() bool {
	status, err := f.operator.GetStatus(f.ctx)
	return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
		return problem.Code == "rescue_mode" && strings.Contains(problem.Message, "sat-001")
	})
}

func TestBuildThatConvertsTheDataAndFailsIsReplacedInRescueMode(t *testing.T) {
	f, payload, requireSavedData := startClusterWithSavedData(t)
	spacecraftNode, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	laterFormat, _ := hex.DecodeString("5056437f000000000000000046661451") // Version 127, position 0 and the CRC-32C.
	checkpoint := filepath.Join(spacecraftNode.DataDirectory, "checkpoint")
	if _, err := os.Stat(checkpoint); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the checkpoint gives %v, expected none that the build would overwrite", err)
	}
	converting := f.writeWrapper(fmt.Sprintf(`case "$*" in *"--update-step run"*) cp '%s' '%s'; exit 7;; esac`, writeFile(t, t.TempDir(), "checkpoint", laterFormat), checkpoint))
	f.requireUpdateState(f.startScriptUpdate("sat-001", converting), api.JobFailed, "rescue mode")
	waitUntil(f.ctx, t, "status reports rescue mode", f.isInRescueMode)
	requireText(t, f.getSpacecraftVersion(), "rescue: it ended with exit status 7")
	readDataFiles := func() string {
		paths, _ := filepath.Glob(filepath.Join(spacecraftNode.DataDirectory, "*"))
		var contents []byte
		for _, path := range paths {
			contents = append(append(contents, path...), readFile(t, path)...)
		}
		return string(contents)
	}
	dataFiles := readDataFiles()

	content := generateContent(50_000)
	listener, waiting := f.listenOnHost(payload, 9001), f.sendStream("sat-001:9001", content)
	socket, err := f.connectHost(cluster.DemoEngineer, 0).DialUDP(f.getPayloadAddress(9000))
	requireSuccess(t, err)
	_, err = socket.Write([]byte("datagram"))
	requireSuccess(t, err)
	hasDatagram := func() bool {
		list, _ := f.operator.ListQueues(f.ctx)
		return slices.ContainsFunc(list.Queues, func(queue api.Queue) bool {
			return slices.ContainsFunc(queue.Customers, func(usage api.QueueUsage) bool { return usage.DatagramCount == 1 })
		})
	}
	waitUntil(f.ctx, t, "the datagram is saved", hasDatagram)
	// A new leader stages traffic before its own handshake.
	leader := f.findShardLeader()
	f.applyToNodes(f.KillNode, leader)
	f.applyToNodes(f.RestartNode, leader)
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	f.requireUpdateState(f.startScriptUpdate("sat-001", f.writeWrapper("")), api.JobRolledBack, "read the saved data")
	if latest, err := f.operator.GetStream(f.ctx, waiting.ID); err != nil || latest.State != "queued" || !f.isInRescueMode() {
		t.Fatalf("the customer's stream is %q (%v), expected that it is queued during rescue mode", latest.State, err)
	} else if !hasDatagram() {
		t.Fatal("the datagram has left the ground during rescue mode")
	} else if readDataFiles() != dataFiles {
		t.Fatal("rescue mode has changed the data directory")
	}

	// Without the checkpoint, the real executable stands for a build that reads the later format.
	f.requireUpdateState(f.startScriptUpdate("sat-001", f.writeWrapper(fmt.Sprintf("rm -f '%s'", checkpoint))), api.JobInstalled, "")
	requireSavedData()
	requireRest(t, f.acceptConnection(listener), content, nil)
	if f.isInRescueMode() {
		t.Error("status still reports rescue mode")
	}
}

func TestStartThatWaitsForItsDiskIsNoHang(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	spacecraftNode, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	// The start reads this file, and the open of a FIFO blocks until it has a writer.
	stall := fmt.Sprintf(`rm -f '%[1]s'; mkfifo '%[1]s'; (sleep 19; : > '%[1]s') &`, filepath.Join(spacecraftNode.DataDirectory, "time"))
	build := f.writeWrapper(`case "$*" in *"--update-step run"*) ` + stall + " ;; esac")
	f.requireUpdateState(f.startScriptUpdate("sat-001", build, "--timeout", "15s"), api.JobInstalled, "")
}
