package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// startClusterWithSpacecraftDisk gives sat-001 a data disk of its own.
func startClusterWithSpacecraftDisk(t *testing.T) *fixture {
	skipUnless(t, os.Geteuid() == 0, "root")
	return startCluster(t, func(options *cluster.Options) {
		directory := filepath.Join(options.Directory, "data", "sat-001")
		requireSuccess(t, os.MkdirAll(directory, 0o700))
		skipUnless(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", int64(ampleDiskBytes))) == nil, "permission to mount a tmpfs")
		t.Cleanup(func() { requireSuccess(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	})
}

func TestStatusNamesTheSpacecraftWithAFullDisk(t *testing.T) {
	f := startClusterWithSpacecraftDisk(t)
	hasProblem := func() bool {
		var status api.Status
		output, err := f.buildCLICommand(f.manifest.OperatorProfile, "status", "--json").Output()
		requireSuccess(t, err)
		requireSuccess(t, json.Unmarshal(output, &status))
		return slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
			return problem.Code == "spacecraft_disk_full" && strings.HasSuffix(problem.Message, ": sat-001")
		})
	}
	f.setFreeBytes(80<<20, "sat-001") // Receiving pauses above the reserve of 64 MiB.
	f.openPass()
	waitUntil(f.ctx, t, "status names sat-001", hasProblem)
	f.setFreeBytes(ampleDiskBytes, "sat-001")
	waitUntil(f.ctx, t, "status no longer names sat-001", func() bool { return !hasProblem() })
}

func TestSpacecraftWhoseDiskTakesNoWriteInstallsAnUpdate(t *testing.T) {
	f := startClusterWithSpacecraftDisk(t)
	f.openPass()
	f.requireUpdateState(f.startScriptUpdate("sat-001", f.writeWrapper("")), api.JobInstalled, "")
	spacecraftNode, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	f.setFreeBytes(0, "sat-001")
	// The update frees the space. Its size exceeds the rest of the log's last page.
	script := fmt.Sprintf("mount -o remount,size=%d '%s'\n# %x", int64(ampleDiskBytes), spacecraftNode.DataDirectory, generateContent(64<<10))
	f.requireUpdateState(f.startScriptUpdate("sat-001", f.writeWrapper(script)), api.JobInstalled, "")
	if f.isInRescueMode() {
		t.Error("status still reports rescue mode")
	}
}

func TestSpacecraftLeavesRescueModeOnceItsDiskTakesWrites(t *testing.T) {
	f := startClusterWithSpacecraftDisk(t)
	f.openPass()
	f.requireEcho()
	f.setFreeBytes(0, "sat-001")
	for range 8 { // Together they exceed the rest of the log's last page.
		f.sendStream("sat-001:7", generateContent(2000))
	}
	waitUntil(f.ctx, t, "status reports rescue mode", f.isInRescueMode)
	requireText(t, f.getSpacecraftVersion(), "rescue: the disk of data_dir or counter_file is full")
	f.setFreeBytes(ampleDiskBytes, "sat-001")
	f.requireEcho()
	if version := f.getSpacecraftVersion(); strings.Contains(version, ", ") {
		t.Errorf("the version is %q, expected neither rescue mode nor a fallback", version)
	}
}
